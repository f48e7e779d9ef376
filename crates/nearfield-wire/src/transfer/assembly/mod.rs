//! Collects the segments of some content, and hashes those that the driver has not.
//!
//! Faulting in a new buffer takes as long as SHA-256, so each has a stage of its own. See
//! `journal/large-result-reads.md`.

mod stage;

use std::time::Duration;

use sha2::{Digest as _, Sha256};

pub use self::stage::WorkSpawner;
use self::stage::{Sink, Stage};
use crate::transfer::MAX_UNASSEMBLED_BYTES;
use crate::{Payload, SegmentedBytes, SegmentedBytesBuilder, Sha256Digest};

impl Sink for SegmentedBytesBuilder {
    fn append_segment(&mut self, segment: Payload<'_>) {
        self.append_payload(segment);
    }
}

impl Sink for Sha256 {
    fn append_segment(&mut self, segment: Payload<'_>) {
        self.update(&*segment);
    }
}

/// Content whose segments arrive in order.
#[derive(Debug)]
pub struct Assembly {
    builder: Stage<SegmentedBytesBuilder>,
    hasher: Stage<Sha256>,
    missing_bytes: usize,
}

impl Assembly {
    /// How often an owner that waits for another thread should check it. That thread hashes 256 KiB meanwhile.
    pub const POLL_INTERVAL: Duration = Duration::from_micros(200);

    /// Copies the content into one buffer. With a `spawner`, other threads do that and hash it.
    pub fn new(total_length: usize, spawner: Option<&WorkSpawner>) -> Self {
        Self::with_options(total_length, false, false, spawner)
    }

    /// With `keeps_segments` the content stays in its frames. `is_hashed` says that the driver has
    /// hashed the first one.
    pub(crate) fn with_options(
        total_length: usize,
        keeps_segments: bool,
        is_hashed: bool,
        spawner: Option<&WorkSpawner>,
    ) -> Self {
        Self {
            builder: match keeps_segments {
                true => Stage::Inline(SegmentedBytesBuilder::default()),
                false => Stage::new(SegmentedBytesBuilder::new_contiguous(total_length), spawner),
            },
            hasher: Stage::new(Sha256::new(), spawner.filter(|_| !is_hashed)),
            missing_bytes: total_length,
        }
    }

    /// `hasher` has hashed all the content up to the end of `segment`.
    pub fn append_segment(&mut self, segment: Payload<'_>, hasher: Option<&Sha256>) {
        self.missing_bytes -= segment.len();
        let is_last = self.missing_bytes == 0;
        // Both stages share one copy of a segment that has no owner.
        let shared = matches!(self.hasher, Stage::Background(..)).then(|| segment.to_bytes());
        let segment = shared.as_ref().map_or(segment, Payload::from);
        match (&mut self.hasher, hasher) {
            (Stage::Inline(state), Some(hasher)) => state.clone_from(hasher),
            (stage, _) => stage.append_segment(segment, is_last),
        }
        self.builder.append_segment(segment, is_last);
    }

    /// The memory of the segments that await another thread.
    pub(crate) fn get_queued_bytes(&self) -> usize {
        (self.builder.get_queued_bytes()).max(self.hasher.get_queued_bytes())
    }

    /// Whether the owner should request no further segment for now.
    pub fn is_backlogged(&self) -> bool {
        self.get_queued_bytes() >= MAX_UNASSEMBLED_BYTES as usize
    }

    /// Takes the content and its SHA-256 once they are ready.
    pub fn poll_content(&mut self) -> Option<(SegmentedBytes, Sha256Digest)> {
        if self.missing_bytes > 0 || self.builder.is_running() || self.hasher.is_running() {
            return None;
        }
        let digest = self.hasher.take_sink().finalize();
        Some((self.builder.take_sink().build(), digest.into()))
    }
}
