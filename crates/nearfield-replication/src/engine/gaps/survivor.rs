//! Whether a member of a shard, or its disk, knows of every outcome that was reported as saved.
//!
//! Any one disk that has been through a restart may be stale. A member that is alive makes the check
//! alone. Of two disks that have returned each makes it, in case the other one is stale. An observer
//! whose disk the map shows as replaced since the last poll never counts.

use std::collections::BTreeSet;
use std::ops::Range;

use nearfield_membership::{ClusterMap, Copyset, Incarnation, NodeId, Observers, Reconfiguration};
use nearfield_wire::{Shard, Time};

use super::polls::{Polls, find_unseen_observers};
use crate::limits::GAP_REPORT_VALIDITY;
use crate::message::{GapHistory, covers_range};
use crate::rule::Rule;

#[derive(Debug)]
pub(in crate::engine) struct SurvivorCheck {
    pub shards: Range<Shard>,
    /// This incarnation, or the predecessor whose disk it has.
    pub member: Incarnation,
    is_member_alive: bool,
    /// Nobody reports a gap of a member that has not joined yet, so only a poll excludes that one.
    has_polled: bool,
    /// A member that is alive has every outcome that was saved before this time.
    poll_time: Option<Time>,
    /// Every set of observers that may have recorded a later gap. A quorum of each must deny one.
    observer_sets: Vec<Observers>,
    /// The observers that have answered, and have run since before any relevant report.
    steady_observers: BTreeSet<NodeId>,
    /// Those that have answered from their disks.
    restarted_observers: BTreeSet<NodeId>,
    /// The other source, which has the disk of a lost member.
    returned_disk: Option<NodeId>,
    has_found_gap: bool,
}

impl SurvivorCheck {
    /// Starts the check of `local` in `copyset`, and returns it with the observers to ask.
    pub fn start(
        polls: &Polls,
        map: &ClusterMap,
        copyset: &Copyset,
        next: &Reconfiguration,
        local: Incarnation,
    ) -> (Self, BTreeSet<Incarnation>) {
        let shards = &copyset.shards;
        let mut members = copyset.current.members.iter().copied();
        let member = members
            .find(|member| member.node == local.node)
            .unwrap_or(local);
        let poll_time = polls.get_poll_time(shards);
        let (has_polled, observer_sets) = if member == local {
            (poll_time.is_some(), polls.list_observer_sets(poll_time))
        } else {
            let mut polled = polls
                .stored
                .get(&member.generation)
                .cloned()
                .unwrap_or_default();
            polled.observer_sets.extend(polls.list_observer_sets(None));
            polled
                .observer_sets
                .extend(find_unseen_observers(map, polled.holder_change_count));
            (covers_range(&polled.shards, shards), polled.observer_sets)
        };
        let live_observers = observer_sets
            .iter()
            .flat_map(|observers| &observers.nodes)
            .filter_map(|node| map.get_node(*node)?.get_live_incarnation())
            .collect();
        let check = Self {
            shards: shards.clone(),
            member,
            is_member_alive: member == local,
            has_polled,
            poll_time,
            observer_sets,
            steady_observers: BTreeSet::new(),
            restarted_observers: BTreeSet::new(),
            returned_disk: next
                .sources
                .iter()
                .map(|source| source.node)
                .find(|node| *node != local.node),
            has_found_gap: false,
        };
        (check, live_observers)
    }

    /// Makes the check fail, because the disk lacks outcomes that its polls had covered.
    pub fn record_local_gap(&mut self) {
        self.has_found_gap = true;
    }

    /// Takes an observer's answer. Its delay only makes the times later, which is the safe side.
    pub fn record_history(
        &mut self,
        now: Time,
        polls: &Polls,
        observer: Incarnation,
        history: GapHistory,
    ) {
        let is_after_poll = |time: Time| Some(time + GAP_REPORT_VALIDITY) > self.poll_time;
        self.has_found_gap |= history
            .reports
            .iter()
            .any(|(gap, number, age)| !polls.is_closed(*gap, *number) && is_after_poll(now - *age));
        let restart_time = now - history.uptime;
        let is_steady = observer.generation == 1
            || (self.is_member_alive
                && (restart_time <= polls.start_time || !is_after_poll(restart_time)));
        let has_lost_reports = (polls.disk_replacement_times.get(&observer.node))
            .is_some_and(|time| !self.is_member_alive || is_after_poll(*time));
        if is_steady {
            self.steady_observers.insert(observer.node);
        } else if Some(observer.node) != self.returned_disk && !has_lost_reports {
            self.restarted_observers.insert(observer.node);
        }
    }

    /// Returns whether the shards may continue from this node, once that is known.
    pub fn get_decision(&self, awaits_observers: bool) -> Option<bool> {
        // If an observer's disk is the stale one, the returned disk is intact and has what this
        // node has missed. Without a returned disk, one restarted observer cannot count.
        let stale_count = usize::from(
            self.returned_disk.is_none() && Rule::DiscountRestartedObserver.is_enforced(),
        );
        let is_gap_denied = self.observer_sets.iter().all(|observers| {
            let count_among = |nodes| observers.nodes.intersection(nodes).count();
            count_among(&self.steady_observers)
                + count_among(&self.restarted_observers).saturating_sub(stale_count)
                >= observers.get_read_quorum()
        });
        if self.has_found_gap || (is_gap_denied && self.has_polled) {
            Some(!self.has_found_gap)
        } else {
            (!awaits_observers).then_some(
                self.returned_disk.is_some() && !Rule::DistrustReturnedDisk.is_enforced(),
            )
        }
    }
}
