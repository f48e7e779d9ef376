//! Chooses the replica that a round omits at first, and the time at which it is asked after all.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_membership::{ClusterMap, Incarnation, NodeId, NodeState, REPLICA_COUNT};
use nearfield_wire::{Key, Time};
use rand::seq::IteratorRandom;

use super::Coordinator;
use crate::engine::shared::Shared;
use crate::limits::TIMER_GRANULARITY;
use crate::operation::Operation;

const DELAY_STEP: Duration = Duration::from_micros(100);
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(20);

/// The hedged rounds of one kind, claims or stores.
#[derive(Default)]
pub(super) struct HedgeQueue {
    /// The deadline and key of each round, oldest first. Some rounds may have ended.
    rounds: VecDeque<(Time, Key)>,
    /// Added to the configured delay. If every replica is slow, as under overload, asking the third
    /// each time would add load and gain little.
    extra_delay: Duration,
}

impl HedgeQueue {
    /// Returns the round's deadline, which is not before `earliest_deadline`.
    pub(super) fn add_round(&mut self, key: Key, earliest_deadline: Time) -> Time {
        let deadline = earliest_deadline + self.extra_delay;
        self.rounds.push_back((deadline, key));
        deadline
    }

    /// Moves the delay toward the one that a fifth of the rounds exceed.
    fn adjust_delay(&mut self, was_overdue: bool) {
        self.extra_delay = match was_overdue {
            true => MAX_EXTRA_DELAY.min(self.extra_delay + 4 * DELAY_STEP),
            false => self.extra_delay.saturating_sub(DELAY_STEP),
        };
    }
}

/// Returns whether `member` is the only one of `members` that would outlast the other room, in a cluster
/// with a witness. An open gap would then make the shard wait, so it is bypassed only while it is silent.
/// See `journal/two-rooms.md`.
fn is_sole_replica_of_room(map: &ClusterMap, members: &[Incarnation], member: Incarnation) -> bool {
    let get_zone = |member: &Incarnation| map.get_node(member.node).map(|node| &node.zone);
    let mut other_zones = members
        .iter()
        .filter(|other| **other != member)
        .map(get_zone);
    let other_zone = other_zones.next().flatten();
    other_zone != get_zone(&member)
        && other_zones.all(|zone| zone == other_zone)
        && (map.get_nodes().iter()).any(|node| node.is_witness && node.state == NodeState::Member)
}

impl Coordinator {
    /// Returns whether a replica of `key` is slow, after asking for the right to bypass it. That
    /// arrives during the run, so neither round waits for the replica.
    pub(super) fn bypass_slow_replica(&mut self, shared: &mut Shared, key: Key) -> bool {
        let shard = key.get_shard();
        let members = &shared.topology.get_configuration(shard).members;
        let slow_member = self.latencies.find_slow_member(shared.now, members);
        if let Some(member) = slow_member
            && !shared.topology.is_excluded_from_recovery(shard, member)
            && !is_sole_replica_of_room(&shared.topology.map, members, member)
        {
            self.permits.report_gap(
                shared.now,
                &shared.topology,
                member,
                shard,
                &mut shared.links,
            );
        }
        slow_member.is_some()
    }

    /// Selects a replica other than `required` that a round on `key` can do without.
    pub(super) fn select_spare_replica(
        &mut self,
        shared: &mut Shared,
        key: Key,
        required: Option<NodeId>,
    ) -> Option<NodeId> {
        let shard = key.get_shard();
        let (members, local) = (
            &shared.topology.get_configuration(shard).members,
            shared.topology.local.node,
        );
        let peers = members
            .iter()
            .map(|member| member.node)
            .filter(|node| *node != local);
        let is_stable = members.len() == REPLICA_COUNT
            && shared.topology.get_reconfiguration(shard).is_none()
            && !shared.topology.may_have_unknown_attempts(shard)
            && peers.clone().all(|node| shared.links.is_responsive(node));
        if !is_stable || self.settings.hedge_delay.is_zero() {
            return None;
        }
        peers
            .filter(|node| Some(*node) != required)
            .choose(&mut self.random)
    }

    /// Sends the withheld request of `key` if it is overdue, and returns whether it was.
    pub(super) fn send_withheld_request(&mut self, shared: &mut Shared, key: Key) -> bool {
        let is_due = self.operations.get(&key).is_some_and(|entry| {
            entry.hedge_deadline <= shared.now && entry.operation.get_omitted_node().is_some()
        });
        if is_due {
            self.drive_operation(shared, key, Operation::send_withheld_request);
        }
        is_due
    }

    /// Runs after every batch. The timer is coarse, because a busy node wakes often anyway and an
    /// exact timer would cost the wake-ups that withholding saves.
    pub fn send_overdue_requests(&mut self, shared: &mut Shared) {
        for index in 0..self.hedges.len() {
            while let Some((_, key)) = self.hedges[index]
                .rounds
                .pop_front_if(|(deadline, _)| *deadline <= shared.now)
            {
                let was_overdue = self.send_withheld_request(shared, key);
                self.hedges[index].adjust_delay(was_overdue);
            }
            if let Some((deadline, _)) = self.hedges[index].rounds.front() {
                shared.wakeup.schedule(deadline.round_up(TIMER_GRANULARITY));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 rounds, which take from 0 to `max_ms` ms, are overdue.
    fn count_overdue_rounds(queue: &mut HedgeQueue, max_ms: u64) -> usize {
        let durations = (0..1_000).map(|index| Duration::from_micros(index * 617 % 1_000 * max_ms));
        let overdue_durations = durations.filter(|duration| {
            let is_overdue = *duration > Duration::from_millis(4) + queue.extra_delay;
            queue.adjust_delay(is_overdue);
            is_overdue
        });
        overdue_durations.count()
    }

    #[test]
    fn delay_follows_slow_rounds_within_its_limit_and_recovers() {
        let queue = &mut HedgeQueue::default();
        assert!((180..250).contains(&count_overdue_rounds(queue, 20)));
        assert!(count_overdue_rounds(queue, 1_000) > 950);
        assert_eq!(count_overdue_rounds(queue, 3), 0);
        assert_eq!(queue.extra_delay, Duration::ZERO);
    }
}
