//! Drives this node's operations: their timers, their actions and their conclusions.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_control::NodeId;
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Identity, Key, Shard, Time};
use rand::Rng;

use super::Engine;
use super::downloads::Consumer;
use super::hedging::Hedge;
use crate::database::StorageResult;
use crate::limits::{
    HOLDER_TIMEOUT, MAX_BACKOFF, MAX_CLAIM_OMISSION, MIN_BACKOFF, OUTAGE_PROBE_TIMEOUT,
    PROBE_TIMEOUT, QUORUM_TIMEOUT, RETRANSMIT_INTERVAL, TIMER_GRANULARITY,
};
use crate::message::{ClaimMessage, Message, Request};
use crate::operation::{Action, Conclusion, Context, Goal, LocatedOutcome, Operation, Timer};
use crate::outcome::{Body, OutcomeHeader, SegmentedBody};
use crate::topology::VoterSet;
use crate::{Event, FailureReason, Outcome, Storage};

pub(super) struct Entry {
    pub operation: Operation,
    /// The content of this node's outcome, from which replicas fetch segments.
    pub content: Option<Bytes>,
    deadline: Time,
    timer_duration: Duration,
    /// The sum of the timers that have expired without a quorum. Unlike elapsed time, it does not
    /// count a pause of this process.
    pub quorum_wait: Duration,
    is_attached: bool,
    pub hedge: Hedge,
    pub next_transfer_report: Time,
}

impl Entry {
    /// Returns the content of `body` if this node's execution produced it.
    pub fn get_content(&self, body: SegmentedBody) -> Option<&Bytes> {
        let is_own = self.operation.get_held_claim()?.ballot == body.origin;
        self.content
            .as_ref()
            .filter(|content| is_own && content.len() == body.length as usize)
    }
}

impl<S: Storage> Engine<S> {
    pub(super) fn expire_operation_timers(&mut self) -> StorageResult {
        let (mut expired, mut overdue_keys) = (Vec::new(), Vec::new());
        for (key, entry) in &mut self.operations {
            if let Hedge::Withheld { deadline, .. } = entry.hedge
                && entry.operation.get_held_claim().is_some()
                && entry.content.is_none()
                && self.wakeup.check_deadline(self.now, deadline)
            {
                overdue_keys.push(*key);
            }
            if self.wakeup.check_deadline(self.now, entry.deadline) {
                entry.quorum_wait = if entry.operation.may_time_out() {
                    entry.quorum_wait + entry.timer_duration
                } else {
                    Duration::ZERO
                };
                expired.push((*key, entry.quorum_wait >= QUORUM_TIMEOUT));
            }
        }
        for key in overdue_keys {
            self.send_withheld_request(key, self.now);
        }
        expired.into_iter().try_for_each(|(key, has_timed_out)| {
            let is_unavailable = has_timed_out || self.is_in_outage(key.get_shard());
            self.drive_operation(key, |operation, context| {
                if is_unavailable && operation.may_time_out() {
                    operation
                        .emit_conclusion(context, Conclusion::Failed(FailureReason::Unavailable));
                } else {
                    operation.handle_timeout(context);
                }
            })
        })
    }

    pub(super) fn drive_all_operations(
        &mut self,
        drive: impl Fn(&mut Operation, &mut Context),
    ) -> StorageResult {
        self.drive_shard_operations(0..SHARD_COUNT as Shard, drive)
    }

    pub(super) fn drive_shard_operations(
        &mut self,
        shards: Range<Shard>,
        drive: impl Fn(&mut Operation, &mut Context),
    ) -> StorageResult {
        let keys = self
            .operations
            .keys()
            .filter(|key| shards.contains(&key.get_shard()));
        let keys: Vec<Key> = keys.copied().collect();
        keys.into_iter()
            .try_for_each(|key| self.drive_operation(key, &drive))
    }

    /// Calls `drive` on the operation on `key`, if there is one, and performs its actions.
    pub(super) fn drive_operation(
        &mut self,
        key: Key,
        drive: impl FnOnce(&mut Operation, &mut Context),
    ) -> StorageResult {
        self.drive_hedged_operation(key, None, drive)
    }

    /// Like [`drive_operation`](Self::drive_operation), but withholds a request for `spare`.
    pub(super) fn drive_hedged_operation(
        &mut self,
        key: Key,
        spare: Option<NodeId>,
        drive: impl FnOnce(&mut Operation, &mut Context),
    ) -> StorageResult {
        let Some(entry) = self.operations.get_mut(&key) else {
            return Ok(());
        };
        self.claiming_count -= usize::from(entry.operation.is_claiming());
        let copyset = self.topology.index.get_copyset_id(key.get_shard());
        let mut context = Context {
            topology: &mut self.topology,
            clock: &mut self.clock,
            may_claim: self.now < self.claim_deadline,
            is_suspected: &|node| self.links.is_suspected(node),
            may_bypass: &|replica| self.gaps.permits.may_bypass(self.now, replica, copyset),
            actions: &mut self.actions,
        };
        drive(&mut entry.operation, &mut context);
        self.claiming_count += usize::from(entry.operation.is_claiming());

        // The third copy precedes the messages that make attached nodes read the outcome. It also
        // takes the place of that replica's commit.
        let mut copy_receiver = None;
        if matches!(self.actions.last(), Some(Action::Conclude(_)))
            && let Hedge::Withheld {
                node,
                request: Request::Store { mut record, source },
                ..
            } = std::mem::take(&mut entry.hedge)
        {
            let commit = Action::Send(node, ClaimMessage::Commit(record.header.ballot));
            Arc::make_mut(&mut record).header.is_committed |= self.actions.contains(&commit);
            self.links.send(
                node,
                Message::ThirdCopy(key, Request::Store { record, source }),
            );
            copy_receiver = Some(node);
        }
        let mut conclusion = None;
        let mut withheld_request = None;
        for action in self.actions.drain(..) {
            match action {
                Action::Send(node, ClaimMessage::Request(request)) if Some(node) == spare => {
                    withheld_request = Some((node, request))
                }
                Action::Send(node, ClaimMessage::Commit(_)) if Some(node) == copy_receiver => {}
                Action::Send(node, message) => {
                    if let ClaimMessage::Request(request) = &message {
                        self.latencies.record_request(self.now, node, request);
                    }
                    // The round of a withheld request has been abandoned, or is being repeated.
                    entry.hedge = Hedge::Off;
                    self.links.send(node, Message::Claim(key, message));
                }
                // After a stall of this process, the probe timer may fire before the hedge.
                Action::Suspect(suspect) if matches!(entry.hedge, Hedge::Withheld { node, .. } if node == suspect) =>
                    {}
                Action::Suspect(node) => self.links.suspect_node(self.now, node),
                Action::ReportGap(replica) => self.gaps.permits.report_gap(
                    self.now,
                    &self.topology,
                    replica,
                    key.get_shard(),
                    &mut self.links,
                ),
                Action::SetTimer(timer) => {
                    entry.timer_duration = choose_duration(timer, &mut self.random);
                    entry.deadline = self.now + entry.timer_duration;
                    if !matches!(timer, Timer::Backoff { .. }) {
                        entry.deadline = entry.deadline.round_up(TIMER_GRANULARITY);
                    }
                }
                Action::Run { attempt } => {
                    if let Hedge::Withheld { deadline, .. } = &mut entry.hedge {
                        *deadline = self
                            .wakeup
                            .schedule((self.now + MAX_CLAIM_OMISSION).round_up(TIMER_GRANULARITY));
                    }
                    self.counters.claims_granted += 1;
                    self.events.push_back(Event::Granted { key, attempt });
                }
                Action::ReportAttached => {
                    if !std::mem::replace(&mut entry.is_attached, true) {
                        self.events.push_back(Event::Attached { key });
                    }
                }
                Action::Conclude(value) => conclusion = Some(value),
            }
        }
        if let Some((node, request)) = withheld_request {
            let deadline = self.hedges[usize::from(request.is_store())]
                .add_round(key, self.now + self.settings.hedge_delay);
            entry.hedge = Hedge::Withheld {
                node,
                request,
                deadline,
            };
        }
        self.wakeup.schedule(entry.deadline);
        conclusion.map_or(Ok(()), |conclusion| self.handle_conclusion(key, conclusion))
    }

    /// Returns whether `shard` has had no quorum for `QUORUM_TIMEOUT`. An operation then fails at its
    /// first timeout, after its requests have served as probes.
    fn is_in_outage(&self, shard: Shard) -> bool {
        let is_overdue =
            |start: Option<Time>| start.is_some_and(|start| start + QUORUM_TIMEOUT <= self.now);
        let members = &self.topology.get_configuration(shard).members;
        let copyset = self.topology.index.get_copyset_id(shard);
        is_overdue(self.outage_starts.get(&copyset).copied())
            || !VoterSet::select(members, |member| {
                !is_overdue(self.links.get_suspicion_start(member.node))
            })
            .is_quorum()
    }

    pub(super) fn start_operation(
        &mut self,
        now: Time,
        key: Key,
        identity: Identity,
        goal: Goal,
    ) -> bool {
        // A failed engine ignores every input, cancellations included, so no key counts as busy.
        if self.storage_error.is_some() {
            return true;
        }
        let indexmap::map::Entry::Vacant(slot) = self.operations.entry(key) else {
            return false;
        };
        let is_long = match goal {
            Goal::Claim { is_long, .. } => Some(is_long),
            _ => None,
        };
        let operation = Operation::new(key, identity, goal);
        self.claiming_count += usize::from(operation.is_claiming());
        slot.insert(Entry {
            operation,
            content: None,
            deadline: Time::MAX,
            timer_duration: Duration::ZERO,
            quorum_wait: Duration::ZERO,
            is_attached: false,
            hedge: Hedge::Off,
            next_transfer_report: now,
        });
        self.process_input(now, |engine| {
            if let Some(outcome) = engine.read_final_result(key)? {
                return engine.drive_operation(key, |operation, context| {
                    operation.handle_saved_outcome(context, outcome)
                });
            }
            let spare = match is_long {
                Some(false) => engine.select_spare_replica(key, None),
                Some(true) => {
                    engine.bypass_slow_replica(key);
                    None
                }
                None => None,
            };
            engine.drive_hedged_operation(key, spare, Operation::start_round)
        });
        if self.is_in_outage(key.get_shard())
            && let Some(entry) = self.operations.get_mut(&key)
        {
            entry.deadline = self
                .wakeup
                .schedule(entry.deadline.min(now + OUTAGE_PROBE_TIMEOUT));
        }
        true
    }

    /// Returns this replica's result for `key`, if that needs no vote of another replica.
    fn read_final_result(&self, key: Key) -> StorageResult<Option<LocatedOutcome>> {
        if !self.topology.is_replica(key.get_shard())
            || self.topology.has_deferred_copy(key.get_shard())
        {
            return Ok(None);
        }
        let record = self.replica.database.read_outcome(key)?;
        Ok(record
            .filter(|record| self.replica.lifetimes.is_final(record))
            .map(|record| LocatedOutcome {
                record: Arc::new(record),
                source: self.topology.local.node,
            }))
    }

    fn handle_conclusion(&mut self, key: Key, conclusion: Conclusion) -> StorageResult {
        let event = match conclusion {
            Conclusion::NotFound => Event::NotFound { key },
            Conclusion::Failed(reason) => {
                if reason == FailureReason::Exhausted
                    && let Some(entry) = self.operations.get(&key)
                {
                    let exhaustion = (
                        entry.operation.get_identity().clone(),
                        self.replica.lifetimes.get_unix_seconds(),
                    );
                    self.replica.database.add_failure(key, Some(exhaustion))?;
                }
                Event::Failed { key, reason }
            }
            Conclusion::Reset(result) => {
                let local_header = self.replica.database.read_outcome_header(key)?;
                if !local_header.is_some_and(OutcomeHeader::is_failure) {
                    self.replica.database.remove_failure(key)?;
                }
                Event::Reset { key, result }
            }
            Conclusion::Saved { outcome, is_own } => {
                let content = match &outcome.record.body {
                    Body::Inline(content) => Some(content.clone()),
                    Body::Segmented(_) => self
                        .operations
                        .get_mut(&key)
                        .and_then(|entry| entry.content.take())
                        .filter(|_| is_own),
                };
                let Some(content) = content else {
                    return self.start_download(key, outcome, Consumer::Operation);
                };
                Event::Saved {
                    key,
                    outcome: Outcome::from_parts(outcome.record.header.kind, content),
                }
            }
        };
        self.operations.swap_remove(&key);
        self.events.push_back(event);
        Ok(())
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
