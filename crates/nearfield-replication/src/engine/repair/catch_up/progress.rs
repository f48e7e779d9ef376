//! Estimates how far the copying of results has come.

use std::time::Duration;

use nearfield_wire::Time;
use serde::{Deserialize, Serialize};

use super::CatchUp;
use super::scan::Scan;
use crate::topology::ShardSet;

/// A bulk copy to one node. It covers the shards that the map has assigned to the node so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairProgress {
    pub copied_bytes: u64,
    /// Extrapolated from the shards that have been compared.
    pub remaining_bytes: u64,
    /// The mean since the start.
    pub bytes_per_second: u64,
}

impl RepairProgress {
    pub fn estimate_remaining_time(&self) -> Option<Duration> {
        (self.bytes_per_second > 0)
            .then(|| Duration::from_secs(self.remaining_bytes.div_ceil(self.bytes_per_second)))
    }
}

/// The scans that have ended since the node last had nothing to copy.
#[derive(Default)]
pub(super) struct Tally {
    start_time: Option<Time>,
    shard_count: u64,
    byte_count: u64,
}

impl Tally {
    pub fn record_scan(&mut self, scan: &Scan) {
        if scan.get_received_bytes() > 0 {
            self.start_time.get_or_insert(scan.start_time);
            self.shard_count += scan.shards.len() as u64;
            self.byte_count += scan.get_received_bytes();
        }
    }
}

impl CatchUp {
    /// Returns `None` unless results are being copied in bulk.
    pub fn estimate_progress(&self, now: Time) -> Option<RepairProgress> {
        let mut pending_shards: ShardSet = (self
            .sources
            .iter_sources()
            .flat_map(|source| source.iter_gaps()))
        .collect();
        let mut start_time = self.tally.start_time;
        let (mut shard_count, mut total_bytes) = (self.tally.shard_count, self.tally.byte_count);
        let mut copied_bytes = self.tally.byte_count;
        let scans = (self.peers.values()).flat_map(|peer| peer.scanner.scans.iter().flatten());
        for scan in scans.filter(|scan| scan.get_total_bytes() > 0) {
            pending_shards.remove(scan.shards.clone());
            start_time = Some(start_time.map_or(scan.start_time, |time| time.min(scan.start_time)));
            shard_count += scan.shards.len() as u64;
            total_bytes += scan.get_total_bytes().max(scan.get_received_bytes());
            copied_bytes += scan.get_received_bytes();
        }
        let seconds = (now - start_time?).as_secs_f64().max(0.001);
        let pending_count: usize = pending_shards.iter().map(|range| range.len()).sum();
        let pending_bytes = total_bytes / shard_count * pending_count as u64;
        Some(RepairProgress {
            copied_bytes,
            remaining_bytes: total_bytes.saturating_sub(copied_bytes) + pending_bytes,
            bytes_per_second: (copied_bytes as f64 / seconds) as u64,
        })
    }

    /// Starts a new tally if no shard lacks a cursor.
    pub fn reset_finished_tally(&mut self) {
        if (self.sources.iter_sources()).all(|source| source.iter_gaps().next().is_none()) {
            self.tally = Tally::default();
        }
    }
}
