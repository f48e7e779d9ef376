//! Whether the last replica of a shard knows of every outcome that was reported as saved.

use std::collections::BTreeSet;
use std::ops::Range;

use nearfield_control::{ClusterMap, Copyset, Incarnation, NodeId};
use nearfield_wire::{Shard, Time};

use super::Gaps;
use super::observers::Observers;
use crate::limits::GAP_REPORT_VALIDITY;
use crate::message::GapHistory;

#[derive(Debug)]
pub(in crate::engine) struct SurvivorCheck {
    pub shards: Range<Shard>,
    local_start_time: Time,
    /// This node has every outcome that was saved before this time.
    complete_until: Option<Time>,
    /// Every set of observers that may have recorded a later gap. A quorum of each must deny one.
    observer_sets: Vec<Observers>,
    denying_nodes: BTreeSet<NodeId>,
    has_found_gap: bool,
    /// Whether a source has the disk of a lost member, and so everything saved on both of them.
    has_returned_disk: bool,
}

impl SurvivorCheck {
    /// Starts the check of `local` in `copyset`, and returns it with the observers to ask.
    pub fn start(
        gaps: &Gaps,
        map: &ClusterMap,
        copyset: &Copyset,
        local: Incarnation,
    ) -> (Self, BTreeSet<Incarnation>) {
        let shards = &copyset.shards;
        let mut lost_members = copyset
            .current
            .members
            .iter()
            .filter(|member| **member != local);
        // A poll of either member finds everything that was saved on both.
        let polls = lost_members
            .clone()
            .filter_map(|member| gaps.polls.get(member))
            .filter(|polls| polls.gaps(shards).next().is_none());
        let last_poll = polls
            .filter_map(|polls| polls.overlapping(shards).map(|(_, time)| *time).min())
            .max();
        let is_source = |member: &Incarnation| {
            copyset
                .next
                .iter()
                .flat_map(|next| &next.sources)
                .any(|source| source.node == member.node)
        };
        let join_time = gaps
            .join_times
            .overlapping(shards)
            .map(|(_, time)| *time)
            .max();
        let complete_until = last_poll.filter(|time| Some(*time) >= join_time);
        let observer_sets: Vec<Observers> = gaps
            .former_observers
            .iter()
            .filter(|(end_time, _)| Some(*end_time + GAP_REPORT_VALIDITY) > complete_until)
            .map(|(_, observers)| observers.clone())
            .chain([gaps.observers.clone()])
            .collect();
        let live_observers = observer_sets
            .iter()
            .flat_map(|observers| &observers.nodes)
            .filter_map(|node| map[*node].get_live_incarnation())
            .collect();
        let check = Self {
            shards: shards.clone(),
            local_start_time: gaps.start_time,
            complete_until,
            observer_sets,
            denying_nodes: BTreeSet::new(),
            has_found_gap: false,
            has_returned_disk: lost_members.any(|member| {
                is_source(member)
                    && map[member.node]
                        .disk_generations
                        .contains(&member.generation)
            }),
        };
        (check, live_observers)
    }

    /// Takes an observer's answer. Its delay only makes the times later, which is the safe side.
    pub fn record_history(
        &mut self,
        now: Time,
        gaps: &Gaps,
        observer: Incarnation,
        history: GapHistory,
    ) {
        self.has_found_gap |= history.reports.iter().any(|(gap, number, age)| {
            gaps.closed_gaps.get(gap) < Some(number)
                && Some(now - *age + GAP_REPORT_VALIDITY) > self.complete_until
        });
        // The observer's predecessor must not have taken a relevant report with it.
        let restart_time = now - history.uptime;
        if observer.generation == 1
            || restart_time <= self.local_start_time
            || Some(restart_time + GAP_REPORT_VALIDITY) <= self.complete_until
        {
            self.denying_nodes.insert(observer.node);
        }
    }

    /// Returns whether the shards may continue from this node, once that is known.
    pub fn get_decision(&self, awaits_observers: bool) -> Option<bool> {
        let is_gap_denied = self.observer_sets.iter().all(|observers| {
            observers.nodes.intersection(&self.denying_nodes).count() >= observers.get_read_quorum()
        });
        // Nobody reports a gap of a member that has not joined yet, so only a poll excludes that one.
        if self.has_found_gap || (is_gap_denied && self.complete_until.is_some()) {
            Some(!self.has_found_gap)
        } else {
            (!awaits_observers).then_some(self.has_returned_disk)
        }
    }
}
