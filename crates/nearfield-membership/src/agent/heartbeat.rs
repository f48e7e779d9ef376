//! Sends the agent's heartbeats and handles the renewals that answer them.

use std::time::Duration;

use nearfield_wire::Time;

use super::{Agent, AgentAction, ExitReason, get_witnesses};
use crate::map::Incarnation;
use crate::message::*;
use crate::{HEARTBEAT_INTERVAL, LEASE_DURATION};

/// The period of registrations, and of heartbeats that renew no lease.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A draining node stops waiting for its shards to move when no controller answers for this long.
const DRAIN_CONTROLLER_TIMEOUT: Duration = Duration::from_secs(5);

impl Agent {
    pub(super) fn send_heartbeat(&mut self, now: Time) {
        self.last_heartbeat_at = now;
        self.next_heartbeat_at = now + RETRY_INTERVAL;
        let Some((holder, map)) = self.membership.clone() else {
            return self.send_registration();
        };

        let controller_silence = now - *self.unanswered_since.get_or_insert(now);
        if std::mem::take(&mut self.has_new_controller) || controller_silence >= RETRY_INTERVAL {
            self.leader_index = None;
        }
        self.announce_drain(now);
        if controller_silence >= DRAIN_CONTROLLER_TIMEOUT && !self.is_being_removed() {
            match self.intent {
                LifecycleState::Drain if now >= self.needed_until => self.finish_drain(),
                LifecycleState::Serve | LifecycleState::Drain => {}
                LifecycleState::Leave => return self.exit(ExitReason::Left),
            }
        }

        let request = LeaseRequest {
            holder,
            sent_at_nanos: now.as_nanos(),
        };
        self.unsent_steps.clear();
        self.send_to_leader(ControlMessage::Heartbeat(Box::new(Heartbeat {
            request,
            has_lease: self.lease.is_valid(now),
            map_position: map.get_position(),
            outcome_position: self.get_outcome_position(),
            needs_snapshot: self.needs_snapshot,
            intent: self.intent,
            has_work: self.has_work,
            has_runs: self.has_runs,
            refusals: self.witness.list_refusals(now, holder, &map),
            steps: self.steps.iter().copied().collect(),
            is_copy_stalled: self.is_copy_stalled,
            age_report: self.age.create_report(now),
        })));
        if !self.proposals.is_empty() {
            self.send_to_leader(ControlMessage::Proposals(self.proposals.clone()));
        }
        self.send_rollout_reports();
        // The witnesses are asked only once a heartbeat has failed to renew the lease.
        let renewed_at = self.lease.get_expiry().map(|time| time - LEASE_DURATION);
        if renewed_at.is_some_and(|time| now < time + HEARTBEAT_INTERVAL + RETRY_INTERVAL) {
            return;
        }
        for node in get_witnesses(&map, holder)
            .iter()
            .filter_map(|witness| map.get_node(witness.node))
        {
            self.send_to_peer(now, &node.name, ControlMessage::WitnessRequest(request));
        }
    }

    fn send_registration(&mut self) {
        self.leader_index = None;
        self.send_to_leader(ControlMessage::Register(Box::new(Registration {
            descriptor: self.config.descriptor.clone(),
            launch: self.config.launch,
            dead_host_locks: self.config.dead_host_locks.clone(),
            disk_label: self.config.disk_label.clone(),
            map_position: self
                .config
                .stored_map
                .as_ref()
                .map(|map| map.get_position()),
            outcome_position: self.get_outcome_position(),
            is_salvaged: self.config.is_salvaged,
            left_generation: self.config.left_generation,
            age_report: self.config.stored_age,
        })));
    }

    /// Each node is one of its own witnesses.
    pub(super) fn send_to_peer(&mut self, now: Time, name: &str, message: ControlMessage) {
        if name == self.config.descriptor.name {
            self.handle_message(now, name, message);
        } else {
            self.actions.push_back(AgentAction::Send {
                to: name.to_owned(),
                message,
            });
        }
    }

    pub(super) fn handle_renewal(
        &mut self,
        now: Time,
        request: LeaseRequest,
        map_version: u64,
        age_reading: Option<Duration>,
    ) {
        let Some((_, map)) = self
            .membership
            .as_ref()
            .filter(|(holder, _)| *holder == request.holder)
        else {
            return;
        };
        let is_map_behind = map.get_version() < map_version;
        self.unanswered_since = None;
        self.resume_drain();
        self.lease.handle_controller_renewal(now, request);
        self.cancel_retry();
        if is_map_behind {
            self.request_snapshot(now);
        } else if let Some(reading) = age_reading {
            // An outcome's map version then shows that its date is of this epoch or an earlier one.
            (self.age).record_reading(Time::from_nanos(request.sent_at_nanos), reading);
        }
    }

    pub(super) fn handle_witness_request(&mut self, now: Time, from: &str, request: LeaseRequest) {
        let Some((witness, map)) = &self.membership else {
            return;
        };
        if self.intent != LifecycleState::Leave
            && map.is_named(request.holder.node, from)
            && self
                .witness
                .try_renew(now, request.holder, map, &self.lease)
        {
            self.send_to_peer(
                now,
                from,
                ControlMessage::WitnessRenewal {
                    request,
                    witness: *witness,
                },
            );
        }
    }

    pub(super) fn handle_witness_renewal(
        &mut self,
        now: Time,
        from: &str,
        request: LeaseRequest,
        witness: Incarnation,
    ) {
        let Some((holder, map)) = &self.membership else {
            return;
        };
        if request.holder == *holder && map.is_named(witness.node, from) {
            self.lease
                .handle_witness_renewal(now, request, witness, get_witnesses(map, *holder));
            self.cancel_retry();
        }
    }

    /// Returns to the regular period once the latest heartbeat has renewed the lease.
    fn cancel_retry(&mut self) {
        if self.next_heartbeat_at == self.last_heartbeat_at + RETRY_INTERVAL
            && self.lease.get_expiry() >= Some(self.last_heartbeat_at + LEASE_DURATION)
        {
            self.next_heartbeat_at = self.last_heartbeat_at + HEARTBEAT_INTERVAL;
        }
    }
}
