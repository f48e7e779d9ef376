//! The steps of a scan, and which shards to scan on which peer.
//!
//! The first listing fixes the position that the shards' cursors get. The results are pinned after the last
//! one, because an upgraded store moves results out of the mutable outcomes without logging that.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use nearfield_membership::{NodeId, SHARD_COUNT};
use nearfield_wire::{Key, Shard, Time};

use super::sources::Source;
use crate::database::get_first_key;
use crate::limits::{INITIAL_SCAN_SHARDS, MAX_SCAN_SHARDS, SCAN_DURATION, SCANS_PER_PEER};
use crate::listing::SourceState;
use crate::message::ListRequest;
use crate::result_copy::CopyProgress;
use crate::topology::ShardSet;

/// The most by which one scan changes the size of the next.
const MAX_RESIZE_FACTOR: f64 = 4.0;

pub(super) struct Scan {
    pub shards: Range<Shard>,
    pub start_time: Time,
    /// What the source reported with the first listing, and whether its cursors are usable.
    pub start: Option<(SourceState, bool)>,
    pub phase: Phase,
    pub progress: Arc<CopyProgress>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// The mutable outcomes from this key on have yet to be copied.
    Listing(Key),
    /// The driver copies the results, under this identifier.
    Copying(u64),
    /// The source has yet to report its state after the export. The value is the import's sequence number.
    Confirming(Option<u64>),
}

impl Scan {
    pub fn create_request(&self) -> Option<ListRequest> {
        let start = match self.phase {
            Phase::Listing(key) => key,
            Phase::Copying(_) => return None,
            Phase::Confirming(_) => get_first_key(self.shards.end),
        };
        let shards = self.shards.clone();
        Some(ListRequest::Outcomes { shards, start })
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.progress.received_bytes.load(Relaxed)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.progress.total_bytes.load(Relaxed)
    }
}

/// The scans of one peer.
pub(super) struct Scanner {
    pub scans: [Option<Scan>; SCANS_PER_PEER],
    /// This node is a member of these shards and the peer is not, so one scan may cover them all.
    pub joining_shards: ShardSet,
    /// Damaged shards of this disk, which need a scan although they have a cursor.
    pub damaged_shards: ShardSet,
    /// Damaged shards of the peer's disk, which are not scanned again before the next maintenance.
    pub refused_shards: ShardSet,
    /// No scan starts before this, after a failure.
    pub resume_time: Time,
    shard_count: usize,
}

impl Default for Scanner {
    fn default() -> Self {
        Self {
            scans: Default::default(),
            joining_shards: ShardSet::new(),
            damaged_shards: ShardSet::new(),
            refused_shards: ShardSet::new(),
            resume_time: Time::ZERO,
            shard_count: INITIAL_SCAN_SHARDS,
        }
    }
}

impl Scanner {
    /// Starts a scan of the next shards that need one, except for `reserved_shards`.
    pub fn start_scan(
        &mut self,
        index: usize,
        now: Time,
        source: &Source,
        reserved_shards: &ShardSet,
    ) -> Option<&Scan> {
        let gap = (self
            .damaged_shards
            .iter()
            .cloned()
            .chain(source.iter_gaps()))
        .flat_map(|range| Vec::from_iter(reserved_shards.gaps(&range)))
        .find_map(|range| self.refused_shards.gaps(&range).next())?;
        let end = match self.joining_shards.get(&gap.start) {
            Some(joining) => joining.end,
            None => gap.start + self.shard_count as Shard,
        };
        Some(self.scans[index].insert(Scan {
            shards: gap.start..gap.end.min(end),
            start_time: now,
            start: None,
            phase: Phase::Listing(get_first_key(gap.start)),
            progress: Arc::default(),
        }))
    }

    /// Sizes the next scan so that it takes about `SCAN_DURATION`, like `scan` that has just ended.
    pub fn resize_scans(&mut self, now: Time, scan: &Scan) {
        let ratio = SCAN_DURATION.div_duration_f64(now - scan.start_time);
        let expected_count = ratio * scan.shards.len() as f64;
        let max_count = match scan.phase {
            Phase::Confirming(_) => MAX_SCAN_SHARDS as f64,
            _ => SHARD_COUNT as f64,
        };
        let max_count = max_count.min(self.shard_count as f64 * MAX_RESIZE_FACTOR);
        self.shard_count = expected_count.clamp(1.0, max_count) as usize;
    }

    /// Makes the next scan smaller than `scan`, and returns false if that had only one shard.
    pub fn shrink_scans(&mut self, scan: &Scan) -> bool {
        self.shard_count = scan.shards.len().div_ceil(2);
        scan.shards.len() > 1
    }
}

/// A copy that the driver has yet to take.
pub(in crate::engine) struct CopyRequest {
    pub id: u64,
    pub source: NodeId,
    pub shards: Range<Shard>,
    pub progress: Weak<CopyProgress>,
}
