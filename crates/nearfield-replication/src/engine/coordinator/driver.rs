//! Drives the operations: their timers and their actions.

use std::ops::Range;
use std::time::Duration;

use nearfield_membership::NodeId;
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Key, Shard, Time};
use rand::Rng;

use super::Coordinator;
use crate::engine::shared::Shared;
use crate::limits::{
    HOLDER_TIMEOUT, MAX_BACKOFF, MAX_CLAIM_OMISSION, MIN_BACKOFF, PROBE_TIMEOUT, QUORUM_TIMEOUT,
    RETRANSMIT_INTERVAL, TIMER_GRANULARITY,
};
use crate::message::{ClaimMessage, Message};
use crate::operation::{Action, Context, Operation, OperationResult, Timer};
use crate::topology::VoterSet;
use crate::{Event, FailureReason};

impl Coordinator {
    pub(super) fn expire_operation_timers(&mut self, shared: &mut Shared) {
        let (mut expired, mut overdue_keys) = (Vec::new(), Vec::new());
        for (key, entry) in &mut self.operations {
            if entry.operation.get_omitted_node().is_some()
                && entry.operation.get_held_claim().is_some()
                && entry.content.is_empty()
                && shared
                    .wakeup
                    .check_deadline(shared.now, entry.hedge_deadline)
            {
                overdue_keys.push(*key);
            }
            if shared.wakeup.check_deadline(shared.now, entry.deadline) {
                entry.quorum_wait = if entry.operation.may_time_out() {
                    entry.quorum_wait + entry.timer_duration
                } else {
                    Duration::ZERO
                };
                expired.push((
                    *key,
                    entry.quorum_wait >= entry.operation.get_quorum_timeout(),
                ));
            }
        }
        for key in overdue_keys {
            self.send_withheld_request(shared, key);
        }
        expired.into_iter().for_each(|(key, has_timed_out)| {
            let is_unavailable = has_timed_out || self.is_in_outage(shared, key.get_shard());
            self.drive_operation(shared, key, |operation, context| {
                if is_unavailable && operation.may_time_out() {
                    operation.emit_operation_result(
                        context,
                        OperationResult::Failed(FailureReason::Unavailable),
                    );
                } else {
                    operation.handle_timeout(context);
                }
            })
        })
    }

    pub fn drive_all_operations(
        &mut self,
        shared: &mut Shared,
        drive: impl Fn(&mut Operation, &mut Context),
    ) {
        self.drive_shard_operations(shared, 0..SHARD_COUNT as Shard, drive)
    }

    pub(super) fn drive_shard_operations(
        &mut self,
        shared: &mut Shared,
        shards: Range<Shard>,
        drive: impl Fn(&mut Operation, &mut Context),
    ) {
        let keys = self
            .operations
            .keys()
            .filter(|key| shards.contains(&key.get_shard()));
        let keys: Vec<Key> = keys.copied().collect();
        keys.into_iter()
            .for_each(|key| self.drive_operation(shared, key, &drive))
    }

    /// Calls `drive` on the operation on `key`, if there is one, and performs its actions.
    pub fn drive_operation(
        &mut self,
        shared: &mut Shared,
        key: Key,
        drive: impl FnOnce(&mut Operation, &mut Context),
    ) {
        self.drive_hedged_operation(shared, key, None, drive)
    }

    /// Like [`drive_operation`](Self::drive_operation), but withholds a request for `spare`.
    pub(super) fn drive_hedged_operation(
        &mut self,
        shared: &mut Shared,
        key: Key,
        spare: Option<NodeId>,
        drive: impl FnOnce(&mut Operation, &mut Context),
    ) {
        let Some(entry) = self.operations.get_mut(&key) else {
            return;
        };
        self.claiming_count -= usize::from(entry.operation.is_claiming());
        let copyset = shared.topology.index.get_copyset_id(key.get_shard());
        let map_version = shared.topology.map.get_version();
        let mut context = Context {
            topology: &mut shared.topology,
            clock: &mut self.clock,
            may_claim: shared.now < self.claim_deadline,
            spare_node: spare,
            is_suspected: &|node| shared.links.is_suspected(node),
            may_bypass: &|replica| {
                self.permits
                    .may_bypass(shared.now, map_version, replica, copyset)
            },
            actions: &mut self.actions,
        };
        drive(&mut entry.operation, &mut context);
        self.claiming_count += usize::from(entry.operation.is_claiming());

        if spare.is_some() && entry.operation.get_omitted_node() == spare {
            let is_store = entry.operation.get_held_claim().is_some();
            entry.hedge_deadline = self.hedges[usize::from(is_store)]
                .add_round(key, shared.now + self.settings.hedge_delay);
        }
        // To the protocol, the messages are lost. They are repeated if the lease is renewed.
        let is_stopped = shared.now >= self.stop_time && entry.operation.is_claiming();
        for action in self.actions.drain(..) {
            match action {
                Action::Send(..) | Action::Suspect(_) | Action::ReportGap(_) if is_stopped => {}
                Action::Send(node, message) => {
                    if let ClaimMessage::Request(request) = &message {
                        self.latencies.record_request(shared.now, node, request);
                    }
                    shared.links.send(node, Message::Claim(key, message));
                }
                Action::Suspect(node) => shared.links.suspect_node(shared.now, node),
                Action::ReportGap(replica) => self.permits.report_gap(
                    shared.now,
                    &shared.topology,
                    replica,
                    key.get_shard(),
                    &mut shared.links,
                ),
                Action::SetTimer(timer) => {
                    entry.timer_duration = choose_duration(timer, &mut self.random);
                    entry.deadline = shared.now + entry.timer_duration;
                    if !matches!(timer, Timer::Backoff { .. }) {
                        entry.deadline = entry.deadline.round_up(TIMER_GRANULARITY);
                    }
                }
                Action::Run { attempt } => {
                    if entry.operation.get_omitted_node().is_some() {
                        entry.hedge_deadline = shared.wakeup.schedule(
                            (shared.now + MAX_CLAIM_OMISSION).round_up(TIMER_GRANULARITY),
                        );
                    }
                    self.last_attempts
                        .extend((attempt == crate::MAX_ATTEMPTS).then_some(key));
                    shared.counters.claims_granted += 1;
                    shared.events.push_back(Event::Granted { key, attempt });
                }
                Action::ReportAttached => {
                    if !std::mem::replace(&mut entry.is_attached, true) {
                        shared.events.push_back(Event::Attached { key });
                    }
                }
                Action::Conclude(value) => self.operation_results.push_back((key, value)),
            }
        }
        shared.wakeup.schedule(entry.deadline);
    }

    /// Returns whether `shard` has had no quorum for `QUORUM_TIMEOUT`. An operation then fails at its
    /// first timeout, after its requests have served as probes.
    pub(super) fn is_in_outage(&self, shared: &Shared, shard: Shard) -> bool {
        let is_overdue =
            |start: Option<Time>| start.is_some_and(|start| start + QUORUM_TIMEOUT <= shared.now);
        let members = &shared.topology.get_configuration(shard).members;
        let copyset = shared.topology.index.get_copyset_id(shard);
        is_overdue(self.outage_starts.get(&copyset).copied())
            || !VoterSet::select(members, |member| {
                !is_overdue(shared.links.get_suspicion_start(member.node))
            })
            .is_quorum()
    }
}

fn choose_duration(timer: Timer, random: &mut impl Rng) -> Duration {
    match timer {
        Timer::Probe => PROBE_TIMEOUT,
        Timer::Retransmit => RETRANSMIT_INTERVAL,
        Timer::Holder => HOLDER_TIMEOUT,
        Timer::Never => Duration::MAX,
        Timer::Backoff { retry_count } => {
            let limit = MIN_BACKOFF.saturating_mul(2_u32.saturating_pow(retry_count.into()));
            limit
                .min(MAX_BACKOFF)
                .mul_f64(random.random_range(0.1..1.0))
        }
    }
}
