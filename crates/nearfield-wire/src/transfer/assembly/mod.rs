//! Joins a fetch's segments into one buffer, and hashes them as they arrive.

mod background;

use bytes::Bytes;
use sha2::{Digest as _, Sha256};

use self::background::BackgroundAssembly;
pub use self::background::WorkSpawner;
use crate::Sha256Digest;

/// Shorter content is assembled as it arrives, one read at a time. Another thread would cost a copy,
/// its wake-ups, and a timer tick before its result is seen.
const MIN_BACKGROUND_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub(crate) struct HashedBuffer {
    bytes: Vec<u8>,
    hasher: Sha256,
}

impl HashedBuffer {
    fn new(capacity: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(capacity),
            hasher: Sha256::new(),
        }
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.hasher.update(bytes);
    }

    fn take_content(&mut self) -> (Bytes, Sha256Digest) {
        (
            std::mem::take(&mut self.bytes).into(),
            self.hasher.finalize_reset().into(),
        )
    }
}

#[derive(Debug)]
pub(crate) enum Assembly {
    Inline(HashedBuffer),
    Background(BackgroundAssembly),
}

impl Assembly {
    pub fn new(total_length: usize, spawner: Option<&WorkSpawner>) -> Self {
        match spawner.filter(|_| total_length >= MIN_BACKGROUND_BYTES) {
            Some(spawner) => {
                Self::Background(BackgroundAssembly::new(total_length, spawner.clone()))
            }
            None => Self::Inline(HashedBuffer::new(total_length)),
        }
    }

    pub fn append_segment(&mut self, bytes: &[u8]) {
        match self {
            Self::Inline(buffer) => buffer.append_bytes(bytes),
            Self::Background(assembly) => assembly.append_segment(bytes),
        }
    }

    /// The memory of the segments that await another thread.
    pub fn get_queued_bytes(&self) -> usize {
        match self {
            Self::Inline(_) => 0,
            Self::Background(assembly) => assembly.get_queued_bytes(),
        }
    }

    /// Takes the content and its SHA-256 once they are ready. Every segment must be appended.
    pub fn poll_content(&mut self) -> Option<(Bytes, Sha256Digest)> {
        match self {
            Self::Inline(buffer) => Some(buffer.take_content()),
            Self::Background(assembly) => assembly.poll_content(),
        }
    }
}
