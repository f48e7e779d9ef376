//! Collects a fetch's segments, and hashes those that the driver has not.

mod background;

use sha2::{Digest as _, Sha256};

use self::background::BackgroundAssembly;
pub use self::background::WorkSpawner;
use crate::{Payload, SegmentedBytes, SegmentedBytesBuilder, Sha256Digest};

/// Shorter content is assembled as it arrives, one read at a time. Another thread would cost its
/// wake-ups, and a timer tick before its result is seen.
const MIN_BACKGROUND_BYTES: usize = 4 << 20;

#[derive(Debug, Default)]
pub(crate) struct HashedBuffer {
    builder: SegmentedBytesBuilder,
    hasher: Sha256,
}

impl HashedBuffer {
    /// `hasher` has hashed all the content up to the end of `bytes`.
    fn append_bytes(&mut self, bytes: Payload<'_>, hasher: Option<&Sha256>) {
        match hasher {
            Some(hasher) => self.hasher = hasher.clone(),
            None => self.hasher.update(&*bytes),
        }
        self.builder.append_payload(bytes);
    }

    fn take_content(&mut self) -> (SegmentedBytes, Sha256Digest) {
        let Self { builder, hasher } = std::mem::take(self);
        (builder.build(), hasher.finalize().into())
    }
}

#[derive(Debug)]
pub(crate) enum Assembly {
    Inline(HashedBuffer),
    Background(BackgroundAssembly),
}

impl Assembly {
    /// With `keeps_segments` the content stays in its frames. `is_hashed` says that the driver has
    /// hashed the first one.
    pub fn new(
        total_length: usize,
        keeps_segments: bool,
        is_hashed: bool,
        spawner: Option<&WorkSpawner>,
    ) -> Self {
        let buffer = HashedBuffer {
            builder: match keeps_segments {
                true => SegmentedBytesBuilder::default(),
                false => SegmentedBytesBuilder::new_contiguous(total_length),
            },
            hasher: Sha256::new(),
        };
        let reads_bytes = !(keeps_segments && is_hashed);
        match spawner.filter(|_| reads_bytes && total_length >= MIN_BACKGROUND_BYTES) {
            Some(spawner) => Self::Background(BackgroundAssembly::new(
                buffer,
                total_length,
                spawner.clone(),
            )),
            None => Self::Inline(buffer),
        }
    }

    /// `hasher` has hashed all the content up to the end of `bytes`.
    pub fn append_segment(&mut self, bytes: Payload<'_>, hasher: Option<&Sha256>) {
        match self {
            Self::Inline(buffer) => buffer.append_bytes(bytes, hasher),
            Self::Background(assembly) => assembly.append_segment(bytes, hasher),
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
    pub fn poll_content(&mut self) -> Option<(SegmentedBytes, Sha256Digest)> {
        match self {
            Self::Inline(buffer) => Some(buffer.take_content()),
            Self::Background(assembly) => assembly.poll_content(),
        }
    }
}
