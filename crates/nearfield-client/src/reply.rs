//! What a call, a lookup or a submission returns.

use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::binding::get_site;
use nearfield_wire::{BlobReference, FunctionName, Reference, Sha256Digest, Source, StageTimes};

use crate::request::Request;

/// A function's output, with the identity that it was computed from.
#[derive(Clone, Debug, Eq)]
pub struct CallResult {
    /// The function's output, or the text of its reference after [`Request::with_content`]`(false)`.
    pub content: Bytes,
    /// The function that computed it.
    pub function: FunctionName,
    /// The function's version, with those of the functions that it may call, and its site.
    pub version: String,
    /// The SHA-256 of the canonical parameters.
    pub params_sha256: Sha256Digest,
    /// Whether this request ran the function, shared a run, or got a saved result.
    pub source: Source,
    /// The node that ran the function, read the stored result, or had it cached.
    pub node: String,
    /// They describe the execution if `source` is `Run` or `Merged`, and are zero otherwise.
    pub stage_times: StageTimes,
}

/// Two deliveries of one result are equal, whatever their sources and times.
impl PartialEq for CallResult {
    fn eq(&self, other: &Self) -> bool {
        (&self.function, &self.version, self.params_sha256)
            == (&other.function, &other.version, other.params_sha256)
            && self.content == other.content
    }
}

impl CallResult {
    /// Returns the site that computed the result, if the function has `scope = "site"`.
    pub fn get_site(&self) -> Option<&str> {
        get_site(&self.version)
    }

    /// Hashes the content, and returns the reference of this result of `request`.
    pub fn to_reference(&self, request: &Request) -> Reference {
        let text = request
            .omits_content
            .then(|| String::from_utf8_lossy(&self.content));
        text.and_then(|text| text.parse().ok()).unwrap_or_else(|| {
            request.create_reference(&self.version, BlobReference::from_content(&self.content))
        })
    }
}

/// What a lookup has found, or a submission or a cancellation has done.
#[derive(Clone, Debug, PartialEq)]
pub enum RequestStatus {
    /// The request waits for a worker.
    Queued,
    /// The function is running.
    Running {
        /// The completed fraction, from 0 to 1, if the function reports one.
        fraction: Option<f32>,
    },
    /// The result is saved.
    Finished(CallResult),
    /// The work was cancelled.
    Cancelled,
}

/// A [`RequestStatus`] with the version whose work it describes.
#[derive(Clone, Debug, PartialEq)]
pub struct VersionedStatus {
    /// The state of the work.
    pub status: RequestStatus,
    /// Empty for pending or cancelled work if the edge router is of release 0.4.0.
    pub version: String,
}

impl From<CallResult> for VersionedStatus {
    fn from(result: CallResult) -> Self {
        Self {
            version: result.version.clone(),
            status: RequestStatus::Finished(result),
        }
    }
}

/// A sign that a request's execution is advancing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Progress {
    /// The completed fraction, from 0 to 1, if the function reports one.
    pub fraction: Option<f32>,
    /// How long ago the execution advanced. The 3 s progress timeout counts from then.
    pub age: Duration,
}
