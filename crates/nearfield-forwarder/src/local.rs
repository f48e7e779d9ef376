//! The typed face for callers inside the edge router's process, such as its HTTP server.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::link::RequestState;
use nearfield_wire::{
    Failure, Method, Priority, Reference, Sha256Digest, Source, StageTimes, Trace, Traceparent,
};

slotmap::new_key_type! {
    /// A device that calls [`Forwarder::submit`](crate::Forwarder::submit) instead of sending
    /// frames.
    pub struct LocalFace;
}

/// The options of a request that are not part of its parameters.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallOptions<'a> {
    pub method: Method,
    pub priority: Priority,
    /// Keeps queued work after its callers have left.
    pub is_detached: bool,
    /// The device states that a running function makes the call. It is believed only if it may use
    /// high priority, as every device of a cluster without credentials may.
    pub is_child: bool,
    /// The `caller` and `depth` that a compute node's gateway has given a call from a function.
    pub lineage: Option<(u64, u8)>,
    pub traceparent: Option<Traceparent>,
    /// A deployed version, or `None` for the active one.
    pub version: Option<&'a str>,
    /// The reply has the result's reference in place of its content.
    pub omits_content: bool,
    /// The output of [`Reference::encode_list`], for the results that supply blobs.
    pub references: &'a [u8],
    /// As [`InterestFlags::PRIVATE_INPUTS`](nearfield_wire::InterestFlags::PRIVATE_INPUTS).
    pub has_private_inputs: bool,
}

/// The parameters of a [`LocalRequest`].
#[derive(Clone, Debug)]
pub enum Params<'a> {
    /// JSON or CBOR as the device sent it.
    Encoded(&'a [u8]),
    /// The output of `nearfield_canonical` and its SHA-256, for a caller that converts large
    /// parameters on another thread.
    Hashed(Bytes, Sha256Digest),
}

/// One request on a [`LocalFace`].
#[derive(Clone, Debug)]
pub struct LocalRequest<'a> {
    /// Identifies the request in [`LocalEvent`]s. It must be unique over all local faces.
    pub token: u64,
    /// The function's name, such as `/port/stack-plan`.
    pub function: &'a str,
    pub params: Params<'a>,
    /// Attached blobs, each with the SHA-256 that the caller has computed from it.
    pub blobs: Vec<(Sha256Digest, Bytes)>,
    /// When the first part of the request arrived. A later cancellation applies to the request.
    pub started_at: nearfield_wire::Time,
    pub timeout: Duration,
    pub reports_progress: bool,
    pub options: CallOptions<'a>,
}

/// A whole result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalResult {
    pub version: Rc<str>,
    pub params_sha256: Sha256Digest,
    pub content: Bytes,
    /// The SHA-256 of `content`, if it is too large for one packet.
    pub large_content_sha256: Option<Sha256Digest>,
    /// Present with [`CallOptions::omits_content`]. Then `content` is empty.
    pub reference: Option<Box<Reference>>,
    pub trace: LocalTrace,
}

/// An owned [`Trace`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalTrace {
    pub source: Source,
    pub node: String,
    pub stage_times: StageTimes,
    pub age_seconds: Option<u32>,
}

impl LocalTrace {
    pub(crate) fn new(trace: Trace<'_>) -> Self {
        Self {
            source: trace.source,
            node: trace.node.into(),
            stage_times: trace.stage_times,
            age_seconds: trace.age_seconds,
        }
    }

    pub(crate) fn as_trace(&self) -> Trace<'_> {
        Trace {
            source: self.source,
            node: &self.node,
            stage_times: self.stage_times,
            age_seconds: self.age_seconds,
        }
    }
}

/// The one reply to a [`LocalRequest`].
pub type LocalReply = Result<LocalResult, Failure>;

/// Output for a pending [`LocalRequest`].
#[derive(Clone, Debug, PartialEq)]
pub enum LocalEvent {
    Progress {
        token: u64,
        fraction: Option<f32>,
    },
    Reply {
        token: u64,
        reply: LocalReply,
    },
    /// The reply to a lookup of pending work, or to a cancellation or submission that has succeeded.
    Status {
        token: u64,
        state: RequestState,
        fraction: Option<f32>,
        /// The version whose work it is.
        version: String,
    },
}
