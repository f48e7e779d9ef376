//! The replica's side: until when it has every saved outcome, and which gaps that closes.

use std::collections::BTreeMap;
use std::ops::Range;

use nearfield_membership::{ClusterMap, Copyset, Incarnation, NodeId, Observers};
use nearfield_wire::{Shard, Time};
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};

use crate::database::{Database, MetadataTag, StorageResult};
use crate::limits::GAP_REPORT_VALIDITY;
use crate::message::{Gap, GapMessage, Message};
use crate::rule::Rule;
use crate::topology::ShardSet;
use crate::{Storage, Table};

const TAG: u8 = MetadataTag::PolledShards as u8;

fn encode_key(generation: u32) -> Vec<u8> {
    [&[TAG][..], &generation.to_be_bytes()].concat()
}

/// Returns a set that can deny no gap, if `map` has had observers that are neither its own nor
/// those of the map with `holder_change_count`.
pub(super) fn find_unseen_observers(
    map: &ClusterMap,
    holder_change_count: u64,
) -> Option<Observers> {
    let change_count = map.get_holder_change_count().abs_diff(holder_change_count);
    (change_count > 1 && Rule::DistrustUnseenObservers.is_enforced()).then(Observers::default)
}

/// What a later incarnation needs to check for gaps of the one that wrote this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PolledShards {
    /// Only a reported gap can hide an outcome of these shards from the disk.
    pub shards: ShardSet,
    /// Every set of observers that may have a report that is not closed.
    pub observer_sets: Vec<Observers>,
    /// That of the newest map which `observer_sets` covers.
    pub holder_change_count: u64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(in crate::engine) struct Polls {
    local: Incarnation,
    pub(super) start_time: Time,
    /// The number and end time of each gap that the next poll closes.
    ended_gaps: BTreeMap<Gap, (u64, Time)>,
    /// The latest report of each gap that a poll has made irrelevant.
    closed_gaps: BTreeMap<Gap, u64>,
    /// Those that the observers have yet to be told of.
    unannounced_gaps: Vec<(Gap, u64)>,
    /// When the latest complete poll of another member started. It has found everything that was
    /// saved without this node until then.
    poll_times: RangeMap<Shard, Time>,
    /// The shards of this member that have not been polled since [`Self::discard_polls`].
    discarded_shards: RangeSet<Shard>,
    /// The nodes that record this replica's gaps.
    pub(super) observers: Observers,
    /// Each earlier set of observers, with the time at which it was replaced.
    former_observers: Vec<(Time, Observers)>,
    /// When this node last learned that each other had started without its previous disk, and so
    /// without its gap reports.
    pub(super) disk_replacement_times: BTreeMap<NodeId, Time>,
    /// The time and map version of the latest join or change of observers. A peer with an older
    /// map may still save outcomes without a report to the current observers.
    pub last_change: (Time, u64),
    /// A copy of the stored values, by generation.
    pub(super) stored: BTreeMap<u32, PolledShards>,
}

impl Polls {
    pub fn load(
        now: Time,
        local: Incarnation,
        map: &ClusterMap,
        database: &Database<impl Storage>,
    ) -> StorageResult<Self> {
        let entries = database.read_range(Table::Metadata, &[TAG], &[TAG + 1], usize::MAX)?;
        Ok(Self {
            local,
            start_time: now,
            ended_gaps: BTreeMap::new(),
            closed_gaps: BTreeMap::new(),
            unannounced_gaps: Vec::new(),
            poll_times: RangeMap::new(),
            discarded_shards: RangeSet::new(),
            observers: map.select_observers(local.node),
            former_observers: Vec::new(),
            disk_replacement_times: (map.get_nodes().iter())
                .filter(|node| {
                    node.has_absent_generations()
                        || node.lacks_generation(node.generation.saturating_sub(1))
                })
                .map(|node| (node.id, now))
                .collect(),
            last_change: (now, 0),
            stored: entries
                .into_iter()
                .map(|([_, generation @ ..], polled): ([u8; 5], _)| {
                    (u32::from_be_bytes(generation), polled)
                })
                .collect(),
        })
    }

    /// Returns whether `map` gives this node more shards or other observers, which calls for a poll.
    pub fn handle_map_change(
        &mut self,
        now: Time,
        previous: &ClusterMap,
        map: &ClusterMap,
    ) -> bool {
        for (previous_node, node) in previous.get_nodes().iter().zip(map.get_nodes()) {
            if node.lacks_generation(previous_node.generation) {
                self.disk_replacement_times.insert(node.id, now);
            }
        }
        let observers = map.select_observers(self.local.node);
        let mut has_changed = observers != self.observers;
        if has_changed {
            self.former_observers
                .push((now, std::mem::replace(&mut self.observers, observers)));
        }
        if let Some(unseen) = find_unseen_observers(map, previous.get_holder_change_count()) {
            self.former_observers.push((now, unseen));
            has_changed = true;
        }
        for copyset in map
            .get_copysets()
            .iter()
            .filter(|copyset| !copyset.shards.is_empty())
        {
            if !copyset.has_member(self.local) {
                self.poll_times.remove(copyset.shards.clone());
                self.discarded_shards.remove(copyset.shards.clone());
            } else if !previous
                .get_shard_copyset(copyset.shards.start)
                .has_member(self.local)
            {
                has_changed = true;
            }
        }
        if has_changed {
            self.last_change = (now, map.get_version());
        }
        has_changed
    }

    /// Records that this node has everything in `shards` that `peer` had at `start_time`, which is
    /// not before `last_change`.
    pub fn record_poll(
        &mut self,
        map: &ClusterMap,
        peer: Incarnation,
        shards: &[Range<Shard>],
        start_time: Time,
    ) {
        // A member that is being replaced lacks what the next configuration saves.
        let copysets = map.get_copysets().iter().filter(|copyset| {
            copyset.has_member(self.local)
                && copyset.has_member(peer)
                && copyset.get_target_members().contains(&peer)
        });
        for Range { start, end } in copysets.map(|copyset| copyset.shards.clone()) {
            if shards
                .iter()
                .any(|polled| polled.start <= start && start < end && end <= polled.end)
                && self.get_poll_time(&(start..end)) < Some(start_time)
            {
                self.poll_times.insert(start..end, start_time);
                self.discarded_shards.remove(start..end);
            }
        }
        for (gap, (number, end_time)) in std::mem::take(&mut self.ended_gaps) {
            if gap
                .iter_copysets(map)
                .all(|copyset| self.get_poll_time(&copyset.shards) >= Some(end_time))
            {
                self.closed_gaps.insert(gap, number);
                self.unannounced_gaps.push((gap, number));
            } else {
                self.ended_gaps.insert(gap, (number, end_time));
            }
        }
    }

    /// Forgets every poll of this incarnation and its predecessors, so that the disk excludes no
    /// gap until it has polled again.
    pub fn discard_polls(
        &mut self,
        map: &ClusterMap,
        database: &mut Database<impl Storage>,
    ) -> StorageResult {
        let copysets = (map.get_copysets().iter())
            .filter(|copyset| copyset.has_member(self.local) && !copyset.shards.is_empty());
        self.discarded_shards = copysets.map(|copyset| copyset.shards.clone()).collect();
        self.poll_times.clear();
        std::mem::take(&mut self.stored)
            .into_keys()
            .try_for_each(|generation| database.delete(Table::Metadata, &encode_key(generation)))
    }

    /// Returns whether this member has yet to refetch what it may have expired early in `shards`.
    pub fn awaits_refetch(&self, shards: &Range<Shard>) -> bool {
        self.discarded_shards.overlaps(shards)
    }

    /// Notes that report `number` no longer allows a bypass. Returns whether that calls for a poll.
    pub fn end_gap(&mut self, now: Time, gap: Gap, number: u64) -> bool {
        let is_new = !self.is_closed(gap, number)
            && self
                .ended_gaps
                .get(&gap)
                .is_none_or(|(ended, _)| *ended < number);
        if is_new {
            self.ended_gaps.insert(gap, (number, now));
        }
        is_new
    }

    /// Removes the news of closed gaps, for each observer. It must be sent only after a sync.
    pub fn drain_announcements(&mut self) -> impl Iterator<Item = (NodeId, Message)> {
        self.unannounced_gaps.drain(..).flat_map(|(gap, number)| {
            self.observers
                .nodes
                .iter()
                .map(move |observer| (*observer, Message::Gap(gap, number, GapMessage::Closed)))
        })
    }

    pub fn is_closed(&self, gap: Gap, number: u64) -> bool {
        self.closed_gaps.get(&gap) >= Some(&number)
    }

    /// Returns the time before which this node has every outcome that was saved in `shards`.
    pub fn get_poll_time(&self, shards: &Range<Shard>) -> Option<Time> {
        let times = self.poll_times.overlapping(shards).map(|(_, time)| *time);
        times
            .min()
            .filter(|_| self.poll_times.gaps(shards).next().is_none())
    }

    /// Returns every set of observers that may have recorded a gap after `poll_time`.
    pub(super) fn list_observer_sets(&self, poll_time: Option<Time>) -> Vec<Observers> {
        self.former_observers
            .iter()
            .filter(|(end_time, _)| Some(*end_time + GAP_REPORT_VALIDITY) > poll_time)
            .map(|(_, observers)| observers)
            .chain([&self.observers])
            .cloned()
            .collect()
    }

    /// Writes this incarnation's [`PolledShards`] if they have changed, and deletes those of
    /// predecessors that are no longer members.
    pub fn store_polled_shards(
        &mut self,
        map: &ClusterMap,
        database: &mut Database<impl Storage>,
    ) -> StorageResult {
        let local = self.local;
        let polled = PolledShards {
            holder_change_count: map.get_holder_change_count(),
            shards: self
                .poll_times
                .iter()
                .map(|(shards, _)| shards.clone())
                .collect(),
            observer_sets: self
                .list_observer_sets(self.poll_times.iter().map(|(_, time)| *time).min()),
        };
        if self.stored.get(&local.generation) != Some(&polled) {
            database.write(Table::Metadata, &encode_key(local.generation), &polled)?;
            self.stored.insert(local.generation, polled);
        }
        let is_member = |generation| {
            let has_member =
                |copyset: &Copyset| copyset.has_member(Incarnation::new(local.node, generation));
            map.count_shards(has_member) > 0
        };
        self.stored
            .extract_if(..local.generation, |generation, _| !is_member(*generation))
            .try_for_each(|(generation, _)| {
                database.delete(Table::Metadata, &encode_key(generation))
            })
    }
}
