//! Evidence that a replica may have missed an outcome that was reported as saved.
//!
//! The last replica of a shard cannot tell the death of the other two from a partition behind which
//! they kept serving. So a coordinator bypasses a replica only after a quorum of that replica's
//! observers has recorded the gap, and a survivor asks an intersecting quorum.

mod observers;
mod permits;
mod survivor;

use std::collections::BTreeMap;
use std::ops::Range;

use nearfield_control::{ClusterMap, Incarnation, NodeId};
use nearfield_wire::{Shard, Time};
use rangemap::RangeMap;

use observers::Observers;
use permits::Permits;
pub(super) use survivor::SurvivorCheck;

use super::Engine;

use crate::Storage;
use crate::database::StorageResult;

use crate::message::{Gap, GapHistory, GapMessage, Message};

/// The number of latest incarnations of each peer whose poll times are kept.
const REMEMBERED_GENERATIONS: u32 = 16;

type ShardTimes = RangeMap<Shard, Time>;

pub(super) struct Gaps {
    start_time: Time,
    pub permits: Permits,
    /// As an observer: the number and arrival time of each gap's latest report.
    records: BTreeMap<Gap, (u64, Time)>,
    /// As a replica: the number and end time of each gap that the next poll closes.
    ended_gaps: BTreeMap<Gap, (u64, Time)>,
    /// As a replica: the latest report of each gap that a poll has made irrelevant.
    closed_gaps: BTreeMap<Gap, u64>,
    /// As a replica: when the latest complete poll of each peer started.
    polls: BTreeMap<Incarnation, ShardTimes>,
    /// As a replica: the nodes that record its gaps.
    observers: Observers,
    /// Each earlier set of observers, with the time at which it was replaced.
    former_observers: Vec<(Time, Observers)>,
    /// When this node became a replica. The continuing members bypassed it until then.
    join_times: ShardTimes,
    /// The time and map version of the latest join.
    pub last_join: (Time, u64),
}

impl Gaps {
    pub fn new(start_time: Time, map: &ClusterMap, local: NodeId) -> Self {
        Self {
            start_time,
            permits: Permits::default(),
            records: BTreeMap::new(),
            ended_gaps: BTreeMap::new(),
            closed_gaps: BTreeMap::new(),
            polls: BTreeMap::new(),
            observers: Observers::select_for_replica(map, local),
            former_observers: Vec::new(),
            join_times: ShardTimes::new(),
            last_join: (start_time, 0),
        }
    }

    /// Forgets dead replicas, and returns whether `map` makes this node a replica of more shards.
    pub fn handle_map_change(
        &mut self,
        now: Time,
        local: Incarnation,
        previous: &ClusterMap,
        map: &ClusterMap,
    ) -> bool {
        self.records.retain(|gap, _| !map.is_dead(gap.replica));
        let observers = Observers::select_for_replica(map, local.node);
        if observers != self.observers {
            self.former_observers
                .push((now, std::mem::replace(&mut self.observers, observers)));
        }
        let mut has_joined = false;
        for copyset in map
            .get_copysets()
            .iter()
            .filter(|copyset| copyset.has_member(local) && !copyset.shards.is_empty())
        {
            if !previous
                .get_shard_copyset(copyset.shards.start)
                .has_member(local)
            {
                self.join_times.insert(copyset.shards.clone(), now);
                self.last_join = (now, map.get_version());
                has_joined = true;
            }
        }
        has_joined
    }

    /// Returns what this node has observed about `replica` in `shards`.
    pub fn get_history(
        &self,
        now: Time,
        replica: Incarnation,
        shards: &Range<Shard>,
    ) -> GapHistory {
        let records = self.records.iter().filter(|(gap, _)| {
            gap.replica == replica && gap.first_shard < shards.end && shards.start < gap.end_shard
        });
        GapHistory {
            uptime: now - self.start_time,
            reports: records
                .map(|(gap, (number, time))| (*gap, *number, now - *time))
                .collect(),
        }
    }
}

impl<S: Storage> Engine<S> {
    pub(super) fn handle_gap_message(
        &mut self,
        sender: NodeId,
        gap: Gap,
        number: u64,
        message: GapMessage,
    ) -> StorageResult {
        match message {
            GapMessage::Report => {
                let record = self.gaps.records.entry(gap).or_default();
                *record = (number.max(record.0), self.now);
                self.links
                    .send(sender, Message::Gap(gap, number, GapMessage::Recorded));
            }
            GapMessage::Recorded if self.gaps.permits.handle_recorded(sender, gap, number) => {
                self.gaps.permits.schedule_check(self.now, &mut self.wakeup);
                let shards = self
                    .topology
                    .map
                    .get_shard_copyset(gap.first_shard)
                    .shards
                    .clone();
                self.drive_shard_operations(shards, |operation, context| {
                    _ = operation.evaluate_round(context)
                })?;
            }
            GapMessage::Ended if gap.replica == self.topology.local => {
                self.gaps.ended_gaps.insert(gap, (number, self.now));
                let members = &self.topology.get_configuration(gap.first_shard).members;
                self.catch_up
                    .request_polls(|node| members.iter().any(|member| member.node == node));
                self.advance_pulls();
            }

            GapMessage::Recorded | GapMessage::Ended => {}
        }
        Ok(())
    }

    /// Records that this node has everything in `shards` that `peer` had at `start_time`.
    pub(super) fn record_poll(
        &mut self,
        peer: Incarnation,
        shards: &[Range<Shard>],
        start_time: Time,
    ) {
        let (gaps, map) = (&mut self.gaps, &self.topology.map);
        if !gaps.polls.contains_key(&peer) {
            gaps.polls.retain(|known, _| {
                known.node != peer.node
                    || known.generation.saturating_add(REMEMBERED_GENERATIONS) > peer.generation
            });
        }
        gaps.polls
            .entry(peer)
            .or_default()
            .extend(shards.iter().map(|range| (range.clone(), start_time)));
        let closed_gaps = gaps.ended_gaps.extract_if(.., |gap, (_, end_time)| {
            let copyset = map.get_shard_copyset(gap.first_shard);
            *end_time <= start_time
                && copyset.has_member(peer)
                && gap.end_shard <= copyset.shards.end
                && shards
                    .iter()
                    .any(|range| range.start <= gap.first_shard && gap.end_shard <= range.end)
        });
        for (gap, (number, _)) in closed_gaps {
            let closed_number = gaps.closed_gaps.entry(gap).or_default();
            *closed_number = number.max(*closed_number);
        }
    }
}
