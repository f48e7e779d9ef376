//! An input that the parameters name by its digest.

use bytes::Bytes;
use nearfield_wire::limits::MAX_BLOB_BYTES;
use nearfield_wire::{ErrorCode, Failure, Sha256Digest, compute_sha256};

/// Bytes that a request's parameters name by SHA-256. Up to 256 KiB travel with the request.
/// The executor pulls larger ones, and only if it needs them.
#[derive(Clone, Debug)]
pub struct Blob {
    pub(crate) sha256: Sha256Digest,
    pub(crate) content: Bytes,
}

impl Blob {
    /// Hashes `content`. Fails with `too-large` above 64 MiB.
    pub fn new(content: impl Into<Bytes>) -> Result<Self, Failure> {
        let content = content.into();
        check_blob_size(content.len())?;
        Ok(Self {
            sha256: compute_sha256(&content),
            content,
        })
    }

    /// Like [`new`](Self::new), and copies `content` unless it is too large.
    pub fn copy_from_slice(content: &[u8]) -> Result<Self, Failure> {
        check_blob_size(content.len())?;
        Self::new(Bytes::copy_from_slice(content))
    }

    /// For a binding whose platform hashes faster. Nodes refuse content that has another `sha256`.
    #[doc(hidden)]
    pub fn from_hashed(content: impl Into<Bytes>, sha256: Sha256Digest) -> Self {
        let content = content.into();
        Self { sha256, content }
    }

    /// Fails with `too-large` if one request cannot have `byte_count` bytes of blobs.
    #[doc(hidden)]
    pub fn check_size(byte_count: usize) -> Result<(), Failure> {
        check_blob_size(byte_count)
    }

    /// Returns the SHA-256 in hex, as parameters spell it.
    pub fn to_hex_digest(&self) -> String {
        hex::encode(self.sha256)
    }
}

pub(super) fn check_blob_size(size: usize) -> Result<(), Failure> {
    if size > MAX_BLOB_BYTES {
        let message =
            format!("the blobs of one request exceed the limit of {MAX_BLOB_BYTES} bytes");
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}
