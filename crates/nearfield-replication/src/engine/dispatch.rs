//! Routes each message to the part of the engine that it is for.

use nearfield_membership::{Incarnation, NodeId, Step};
use nearfield_wire::{Identity, Key};

use super::Engine;
use super::deferred_inputs::{DeferredMessage, DeferredOperation};
use super::downloads::{Consumer, read_segments};
use crate::database::StorageResult;
use crate::limits::PROBE_TIMEOUT;
use crate::message::{
    ClaimMessage, Gap, GapMessage, HolderStatus, Message, Request, SegmentMessage, StepMessage,
    Vote,
};
use crate::operation::OperationKind;
use crate::outcome::SegmentedBody;
use crate::{Event, Notice, Storage};

impl<S: Storage> Engine<S> {
    pub(super) fn dispatch_or_defer(
        &mut self,
        sender: Incarnation,
        message: Message,
    ) -> StorageResult {
        self.offer_message(DeferredMessage::new(self.shared.now, sender, message))
    }

    pub(super) fn start_or_defer(
        &mut self,
        key: Key,
        identity: Identity,
        kind: OperationKind,
    ) -> StorageResult {
        let deadline = self.shared.now + PROBE_TIMEOUT;
        self.offer_operation(
            key,
            DeferredOperation {
                identity,
                kind,
                deadline,
            },
        )
    }

    pub(super) fn retry_deferred_inputs(&mut self) -> StorageResult {
        let Some((messages, operations)) = self.deferred_inputs.take_inputs() else {
            return Ok(());
        };
        for deferred in messages {
            if !self.shared.topology.is_dead(deferred.sender) {
                self.offer_message(deferred)?;
            }
        }
        (operations.into_iter()).try_for_each(|(key, deferred)| self.offer_operation(key, deferred))
    }

    fn offer_operation(&mut self, key: Key, deferred: DeferredOperation) -> StorageResult {
        let (shared, acceptor) = (&mut self.shared, &mut self.acceptor);
        (self.deferred_inputs).offer_operation(
            key,
            deferred,
            shared,
            acceptor,
            &mut self.coordinator,
        )
    }

    fn offer_message(&mut self, deferred: DeferredMessage) -> StorageResult {
        let (shared, replica) = (&mut self.shared, &mut self.acceptor.replica);
        let (coordinator, pacer) = (&self.coordinator, &self.repair.pacer);
        match (self.deferred_inputs).offer_message(deferred, shared, replica, coordinator, pacer) {
            Some(ready) => self.dispatch_message(ready.sender, ready.message),
            None => Ok(()),
        }
    }

    fn dispatch_message(&mut self, sender: Incarnation, message: Message) -> StorageResult {
        let shared = &mut self.shared;
        match message {
            Message::Claim(key, message) => {
                self.acceptor
                    .update_lagging_peer(shared, sender.node, &message);
                self.dispatch_claim_message(sender, key, message)?
            }
            Message::Progress { key, fraction } => {
                self.coordinator
                    .handle_progress(shared, sender.node, key, fraction)
            }
            Message::Segment(key, body, message) => {
                self.dispatch_segment_message(sender.node, key, body, message)?
            }
            Message::CatchUp(id, message) => self.run_repair(|repair, context| {
                repair.handle_catch_up_message(context, sender, id, message)
            })?,
            Message::Step(step, message) => self.dispatch_step_message(sender, step, message)?,
            Message::Gap(gap, number, message) => {
                self.dispatch_gap_message(sender.node, gap, number, message)?
            }
            Message::Upload(key, message) => {
                self.uploads
                    .handle_upload_message(shared, sender.node, key, message)
            }
            Message::Read(key, message) => (self.reads).handle_message(
                shared,
                &self.acceptor.replica,
                sender.node,
                key,
                message,
            )?,
            Message::Age(notice) => self.acceptor.handle_age_notice(notice)?,
            Message::Draining => self.drain.record_draining_holder(sender),
            Message::RemoteCallee(key, ballot) => self.drain.record_remote_caller(key, ballot),
            Message::Reset(key) => self.handle_reset_notice(key)?,
            Message::Notice(key, notice) => {
                self.coordinator.discard_latency_sample(sender.node);
                self.dispatch_notice(key, notice);
            }
        }
        Ok(())
    }

    pub(super) fn dispatch_request(
        &mut self,
        sender: NodeId,
        key: Key,
        request: Request,
    ) -> StorageResult {
        self.coordinator.clock.observe_ballot(request.get_ballot());
        if matches!(request, Request::Claim { .. })
            && self.drain.ignores_claim(&self.shared.topology, key)
        {
            return Ok(());
        }
        if matches!(request, Request::Claim { .. })
            && sender != self.shared.topology.local.node
            && self
                .coordinator
                .attach_claimant(&mut self.shared, sender, key)
        {
            return Ok(());
        }
        if matches!(request, Request::Lookup(_) | Request::Claim { .. })
            && sender != self.shared.topology.local.node
        {
            let is_rerun = matches!(request, Request::Claim { attempt: 2.., .. });
            self.requesters.push((key, sender, is_rerun));
        }
        if let Some(outcome) =
            self.acceptor
                .handle_request(&mut self.shared, sender, key, request)?
        {
            self.start_download(
                key,
                outcome,
                Consumer::Store {
                    coordinator: sender,
                },
            )?;
        }
        Ok(())
    }

    fn dispatch_claim_message(
        &mut self,
        sender: Incarnation,
        key: Key,
        message: ClaimMessage,
    ) -> StorageResult {
        let (shared, coordinator, replica) = (
            &mut self.shared,
            &mut self.coordinator,
            &mut self.acceptor.replica,
        );
        match message {
            ClaimMessage::Request(request) => self.dispatch_request(sender.node, key, request)?,
            ClaimMessage::Reply(mut reply) => {
                // The replica had not applied a deletion or an expiry that this node has.
                if let Vote::Committed(record) | Vote::Outcome { record, .. } = &reply.vote
                    && replica.lifetimes.has_ended(record)
                {
                    reply.vote = Vote::Abstained;
                }
                coordinator.handle_reply(shared, sender, key, reply)
            }
            ClaimMessage::ThirdCopy(request) => {
                _ = replica.handle_request(&shared.topology, key, &request)?
            }
            ClaimMessage::Withdraw(ballot) => {
                replica.update_record(key, |record| record.withdraw_claim(ballot))?
            }
            ClaimMessage::Release(ballot) => {
                replica.update_record(key, |record| record.release_claim(ballot))?
            }
            ClaimMessage::Commit(ballot) => replica.commit_result(key, ballot)?,
            ClaimMessage::QueryHolder(ballot) => {
                if self.drain.is_draining() {
                    shared.links.send(sender.node, Message::Draining);
                }
                coordinator.handle_query(shared, sender.node, key, ballot)
            }
            ClaimMessage::HolderStatus(ballot, status) => {
                coordinator.discard_latency_sample(sender.node);
                if status == HolderStatus::Left && replica.get_record(key).is_some() {
                    replica.update_record(key, |record| record.release_claim(ballot))?;
                }
                if status == HolderStatus::Left {
                    self.drain.remove_claim(key, ballot);
                }
                // The holder's commit or third copy has preceded this message.
                let was_attached = status == HolderStatus::Left
                    && coordinator
                        .get_operation(key)
                        .is_some_and(|operation| operation.is_attached_to(ballot));
                let result = if was_attached {
                    self.acceptor.read_final_result(shared, key)?
                } else {
                    None
                };
                coordinator.drive_operation(shared, key, |operation, context| match result {
                    Some(outcome) => operation.handle_saved_outcome(context, outcome),
                    None => operation.handle_holder_status(context, ballot, status),
                });
            }
        }
        Ok(())
    }

    fn dispatch_segment_message(
        &mut self,
        sender: NodeId,
        key: Key,
        body: SegmentedBody,
        message: SegmentMessage,
    ) -> StorageResult {
        let (shared, database) = (&mut self.shared, &mut self.acceptor.replica.database);
        let is_progress = match message {
            SegmentMessage::Fetch(indexes) => {
                let content = self.coordinator.find_stored_content(key, body);
                for reply in read_segments(database, content, key, body, indexes)? {
                    shared
                        .links
                        .send(sender, Message::Segment(key, body, reply));
                }
                content.is_some()
            }
            SegmentMessage::Content(index, content) => self
                .downloads
                .handle_segment(shared, database, key, body, index, &content)?,
            SegmentMessage::Missing => {
                self.downloads.handle_missing_body(sender, key, body);
                false
            }
        };
        if is_progress {
            self.coordinator.report_transfer_progress(shared, key);
        }
        Ok(())
    }

    fn dispatch_step_message(
        &mut self,
        sender: Incarnation,
        step: Step,
        message: StepMessage,
    ) -> StorageResult {
        let shared = &mut self.shared;
        match message {
            StepMessage::Reassert(claims) => {
                self.acceptor
                    .handle_reassertions(shared, sender.node, step, claims)?
            }
            StepMessage::QueryGaps(member, shards) => {
                let history = self.acceptor.gap_reports.report_history(
                    shared.now,
                    step.number,
                    member,
                    &shards,
                );
                shared.links.send(
                    sender.node,
                    Message::Step(step, StepMessage::GapHistory(history)),
                );
            }
            StepMessage::FetchSnapshot => {
                self.run_repair(|repair, context| repair.send_snapshot(context, sender.node, step))
            }
            reply => self.run_repair(|repair, context| {
                repair.handle_step_reply(context, sender, step, reply)
            })?,
        }
        Ok(())
    }

    fn dispatch_gap_message(
        &mut self,
        sender: NodeId,
        gap: Gap,
        number: u64,
        message: GapMessage,
    ) -> StorageResult {
        let shared = &mut self.shared;
        match message {
            GapMessage::Report => self
                .acceptor
                .handle_gap_report(shared, sender, gap, number)?,
            GapMessage::Recorded => self
                .coordinator
                .handle_gap_recorded(shared, sender, gap, number),
            GapMessage::Expired if self.repair.polls.is_closed(gap, number) => {
                self.acceptor.send_when_durable(
                    shared,
                    sender,
                    Message::Gap(gap, number, GapMessage::Closed),
                );
            }
            GapMessage::Ended | GapMessage::Expired => {
                self.run_repair(|repair, context| repair.handle_gap_ended(context, gap, number))
            }
            GapMessage::Closed => self.acceptor.handle_gap_closed(gap, number)?,
            GapMessage::Probe => {
                (shared.links).send(sender, Message::Gap(gap, number, GapMessage::Reachable))
            }
            // Its arrival has ended the suspicion.
            GapMessage::Reachable => {}
        }
        Ok(())
    }

    fn dispatch_notice(&mut self, key: Key, notice: Notice) {
        self.acceptor
            .transient_errors
            .record_notice(self.shared.now, key, &notice);
        if self
            .coordinator
            .get_operation(key)
            .is_some_and(|operation| operation.awaits_other_node())
        {
            self.abort_operation(key);
            self.shared
                .events
                .push_back(Event::Released { key, notice });
        }
    }
}
