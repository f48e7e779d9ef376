//! How much of one peer's disk this node has copied, and what to list next.

use std::ops::Range;

use nearfield_membership::Incarnation;
use nearfield_wire::{Key, Shard};
use rangemap::RangeMap;

use crate::database::get_first_key;
use crate::listing::{Listing, LogPosition};
use crate::message::{ListRequest, ShardSet, covers_range};

/// For each shard, a position in the peer's change log. This disk has every outcome that the peer
/// had written by then, or one with a higher ballot.
pub(in crate::engine) type Cursors = RangeMap<Shard, LogPosition>;

/// A comparison of all keys of shards that have no cursor.
struct Scan {
    next_key: Key,
    end_shard: Shard,
    /// The end of the peer's change log before it listed the first key of the current shard.
    shard_position: Option<LogPosition>,
}

pub(in crate::engine) struct Source {
    pub incarnation: Incarnation,
    pub cursors: Cursors,
    /// The shards to copy.
    shards: ShardSet,
    /// The shards whose cursors have reached the end of this incarnation's log at some time.
    copied_shards: ShardSet,
    scan: Option<Scan>,
}

impl Source {
    pub fn new(incarnation: Incarnation, cursors: Cursors) -> Self {
        Self {
            incarnation,
            cursors,
            shards: ShardSet::new(),
            copied_shards: ShardSet::new(),
            scan: None,
        }
    }

    /// Sets the shards to copy, and returns whether any were removed.
    pub fn set_shards(&mut self, shards: ShardSet) -> bool {
        let has_shrunk = !self.shards.iter().all(|range| covers_range(&shards, range));
        if has_shrunk {
            self.copied_shards = self.copied_shards.intersection(&shards).collect();
            self.scan = None;
        }
        self.shards = shards;
        has_shrunk
    }

    pub fn has_copied(&self, shards: &Range<Shard>) -> bool {
        covers_range(&self.copied_shards, shards)
    }

    /// Returns whether a shard has a cursor that has never reached the end of the peer's log.
    pub fn has_lagging_cursor(&self) -> bool {
        self.iter_cursors(self.shards.iter())
            .any(|(range, _)| !self.has_copied(&range))
    }

    pub fn has_reached(&self, shards: &Range<Shard>, target: LogPosition) -> bool {
        self.cursors.gaps(shards).next().is_none()
            && self
                .cursors
                .overlapping(shards)
                .all(|(_, cursor)| cursor.has_reached(target))
    }

    /// Returns the shards that the scan in progress has yet to complete.
    pub fn get_scanned_shards(&self) -> Option<Range<Shard>> {
        self.scan
            .as_ref()
            .map(|scan| scan.next_key.get_shard()..scan.end_shard)
    }

    /// Returns the next request for shards without a cursor. A new scan avoids `excluded_shards`.
    pub fn create_scan_request(&mut self, excluded_shards: &ShardSet) -> Option<ListRequest> {
        if self.scan.is_none() {
            let mut gaps = self
                .shards
                .iter()
                .flat_map(|range| self.cursors.gaps(range));
            let shards = gaps.find(|gap| !excluded_shards.overlaps(gap))?;
            self.scan = Some(Scan {
                next_key: get_first_key(shards.start),
                end_shard: shards.end,
                shard_position: None,
            });
        }
        self.scan.as_ref().map(|scan| ListRequest::Outcomes {
            start: scan.next_key,
            end_shard: scan.end_shard,
        })
    }

    /// Returns the request that advances the oldest cursors. Positions of different generations
    /// may belong to different disks, so one request covers one generation.
    pub fn create_changes_request(&self) -> Option<ListRequest> {
        let position = self
            .iter_cursors(self.shards.iter())
            .map(|(_, cursor)| cursor)
            .min()?;
        let cursors = self
            .iter_cursors(self.shards.iter())
            .filter(|(_, cursor)| cursor.generation == position.generation);
        let shards: ShardSet = cursors.map(|(range, _)| range).collect();
        Some(ListRequest::Changes {
            shards: shards.into_iter().collect(),
            position,
        })
    }

    /// Advances the cursors past `listing`, all of whose outcomes this disk now has.
    pub fn complete_listing(&mut self, request: &ListRequest, listing: &Listing) {
        match request {
            ListRequest::Changes { shards, .. } => {
                let cursors = self
                    .iter_cursors(shards.iter())
                    .filter(|(_, cursor)| !cursor.has_reached(listing.position));
                let advanced: Vec<_> = cursors
                    .map(|(range, _)| (range, listing.position))
                    .collect();
                self.cursors.extend(advanced);
                if listing.is_complete {
                    self.copied_shards.extend(shards.iter().cloned());
                }
            }
            ListRequest::Outcomes { .. } => {
                let Some(mut scan) = self.scan.take() else {
                    return;
                };
                let position = *scan.shard_position.get_or_insert(listing.position);
                let resume_key = listing
                    .get_resume_key()
                    .filter(|key| key.get_shard() < scan.end_shard);
                let completed = scan.next_key.get_shard()
                    ..resume_key.map_or(scan.end_shard, |key| key.get_shard());
                if !completed.is_empty() {
                    self.cursors.insert(completed, position);
                    scan.shard_position = Some(listing.position);
                }
                self.scan = resume_key.map(|next_key| Scan { next_key, ..scan });
            }
        }
    }

    /// Forgets the cursors of `shards`, so that they are scanned again.
    pub fn discard_cursors(&mut self, shards: Range<Shard>) {
        self.cursors.remove(shards.clone());
        self.copied_shards.remove(shards);
    }

    pub fn cancel_scan(&mut self) {
        self.scan = None;
    }

    fn iter_cursors<'a>(
        &'a self,
        shards: impl Iterator<Item = &'a Range<Shard>>,
    ) -> impl Iterator<Item = (Range<Shard>, LogPosition)> {
        shards.flat_map(|outer| {
            self.cursors.overlapping(outer).map(|(range, cursor)| {
                (
                    range.start.max(outer.start)..range.end.min(outer.end),
                    *cursor,
                )
            })
        })
    }
}
