//! The typed face for callers inside the edge router's process, such as its HTTP server.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::{Failure, Sha256Digest};

slotmap::new_key_type! {
    /// A device that calls [`Forwarder::submit`](crate::Forwarder::submit) instead of sending
    /// frames.
    pub struct LocalFace;
}

/// A blob that is served while it arrives. See
/// [`Forwarder::start_partial_upload`](crate::Forwarder::start_partial_upload).
#[derive(Clone, Copy, Debug)]
pub struct PartialUploadId(pub(crate) u64);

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
    pub timeout: Duration,
    pub wants_progress: bool,
}

/// A whole result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalResult {
    pub version: Rc<str>,
    pub params_sha256: Sha256Digest,
    pub content: Bytes,
}

/// The one reply to a [`LocalRequest`].
pub type LocalReply = Result<LocalResult, Failure>;

/// Output for a pending [`LocalRequest`].
#[derive(Clone, Debug, PartialEq)]
pub enum LocalEvent {
    Progress { token: u64, fraction: Option<f32> },
    Reply { token: u64, reply: LocalReply },
}
