//! The packets between compute nodes that move queued jobs to idle workers.
//!
//! A node hands a job off as a router would forward it: with an Interest. It
//! keeps the job's waiters and queue position, and relays the progress and the reply.

use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::Storage;
use nearfield_wire::link::{
    InterestUpdate, LinkMessage, RangeRequest, TransferMessage, decode_token,
};
use nearfield_wire::transfer::{send_to, serve_shared_range};
use nearfield_wire::{
    Attachments, Channel, Content, Data, ErrorCode, FaceId, Frame, InterestFlags, InterestOptions,
    Key, Nack, Outbox, OutgoingInterest, Packet, SegmentedBytes, Stage, Time,
    compute_parameters_digest, decode_message,
};

use super::Executor;
use crate::job::Phase;
use crate::lookup_batches::answer_batch;
use crate::peer_message::{PeerMessage, SubmissionMessage, VersionName};
use crate::reply::Reply;
use crate::waiters::Waiters;
use crate::work_stealer::Offer;

impl<S: Storage> Executor<S> {
    /// Handles a packet from another compute node's executor.
    pub(crate) fn handle_peer_packet(
        &mut self,
        now: Time,
        face: FaceId,
        frame: &Frame,
        packet: &Packet<'_>,
        out: &mut impl Outbox,
    ) {
        match packet {
            Packet::Interest(interest) => {
                let identity = interest.get_identity();
                if let Some(index) = identity.and_then(|name| self.catalog.find_installed(name)) {
                    self.work_stealer.get_receiver(index).end_reservation(face);
                }
                self.handle_interest(now, face, interest, true, out)
            }
            Packet::Data(data) => self.handle_handoff_result(now, face, data, out),
            Packet::Nack(nack) => self.handle_handoff_failure(now, face, nack, out),
            Packet::Message(Channel::Executor, payload) => {
                if let Ok(message) = decode_message(payload) {
                    self.handle_peer_message(now, face, message, out);
                }
            }
            Packet::Message(Channel::Link, payload) => {
                match LinkMessage::decode_in_frame(frame, payload) {
                    Ok(LinkMessage::Progress(reports)) => {
                        for report in reports {
                            if let Some(key) = self.find_handoff(face, Some(report.token)) {
                                let age = Duration::from_millis(report.age_ms.into());
                                (self.jobs.get_job_mut(key))
                                    .record_advance(now - age, report.fraction);
                            }
                        }
                    }
                    Ok(LinkMessage::Probe(value)) => {
                        self.interest_ages.record_probe(now, face, value);
                    }
                    // A job that is blocked has ended its hand-off.
                    Ok(LinkMessage::CheckWaiter(token)) => {
                        let answer = match self.find_handoff(face, Some(token)) {
                            Some(_) => LinkMessage::ConfirmWaiter(token),
                            None => LinkMessage::Update(InterestUpdate::new_withdrawal(token)),
                        };
                        answer.send(face, out);
                        // Peers send no periodic probe that would correct their clocks' offset.
                        LinkMessage::Probe(now.as_nanos()).send(face, out)
                    }
                    Ok(LinkMessage::ConfirmWaiter(token)) => {
                        self.handle_confirmation(now, face, token, out)
                    }
                    Ok(LinkMessage::Update(update)) => {
                        if let Some(key) = self.jobs.apply_update(now, face, &update) {
                            self.handle_options_change(now, key, out);
                        }
                    }
                    Ok(LinkMessage::Transfer(TransferMessage::Request(request))) => {
                        let content = self.find_handoff_input(face, &request);
                        serve_shared_range(face, &request, content.as_ref(), &mut send_to(out));
                    }
                    Ok(LinkMessage::Transfer(message)) => {
                        (self.inputs.fetcher).handle_message(
                            now,
                            face,
                            &message,
                            &mut send_to(out),
                        );
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn handle_peer_message(
        &mut self,
        now: Time,
        face: FaceId,
        message: PeerMessage<'_>,
        out: &mut impl Outbox,
    ) {
        match message {
            PeerMessage::Backlog { name, has_jobs } => {
                if let Some(index) = self.register_version(name).filter(|_| has_jobs) {
                    self.work_stealer.get_receiver(index).add_donor(face);
                }
            }
            // A submitted job waits in the queue by its priority, so it needs no spare capacity.
            PeerMessage::HolderQuery { name } => {
                if self.find_runnable_function(now, name.to_identity()).is_ok()
                    && self.load.reaches_replicas
                {
                    PeerMessage::Offer {
                        name,
                        job_count: 0,
                        overhead: Duration::ZERO,
                    }
                    .send(face, out);
                }
            }
            PeerMessage::Offer {
                name,
                job_count,
                overhead,
            } => {
                for identity in self.submissions.table.take_offer(now, name) {
                    SubmissionMessage::Assignment(identity).send(face, out);
                }
                if let Some(index) = self.register_version(name) {
                    self.work_stealer.get_donor(index).record_offer(Offer {
                        face,
                        job_count: job_count as usize,
                        received_at: now,
                        overhead,
                    });
                }
            }
            PeerMessage::Checkpoint(segment) => (self.checkpoints).handle_segment(
                now,
                face,
                segment,
                &self.jobs,
                self.engine.get_map(),
            ),
            PeerMessage::DiscardCheckpoint(key) => drop(self.checkpoints.take_checkpoint(key)),
            PeerMessage::Runtime { name, runtime } => {
                if let Some(index) = self.register_version(name) {
                    self.scheduler.suggest_runtime(index, runtime);
                }
            }
            PeerMessage::JobQuery { id, query } => self.relay_query(now, face, id, query, out),
            PeerMessage::JobAnswer { id, query_result } => {
                self.queries.record_answer(id, Some(face), query_result)
            }
            PeerMessage::Registration { key, directory_key } => {
                if let Some(node) = self.engine.find_node(face) {
                    (self.queries.directory).register_job(now, directory_key, node);
                    self.cancellations.relay_locks(now, key, face, out);
                }
                self.cancellations.send_fence(key, face, out);
            }
            PeerMessage::BatchedLookup { id, keys } => {
                answer_batch(face, id, &keys, &mut self.engine, out)
            }
            PeerMessage::BatchedAnswer { id, are_absent } => {
                self.finish_lookup_batch(now, id, &are_absent, out)
            }
            PeerMessage::Fence(key, cancellation) => {
                self.handle_fence(now, key, &cancellation, out)
            }
            PeerMessage::CutoffMargin(key, fence, margin) => {
                (self.cancellations).record_cutoff_margin(key, fence, margin)
            }
            PeerMessage::RerunQuery { name, key } => {
                self.answer_rerun_query(now, face, name, key, out)
            }
            PeerMessage::RerunAnswer { key, is_offer } => {
                self.handle_rerun_answer(now, face, key, is_offer, out)
            }
            PeerMessage::PoolQuery { name, index } => {
                let report = self.register_version(name).map(|own_index| {
                    let can_claim = self.can_claim(now);
                    (self.scaler).create_report(now, own_index, &self.scheduler, can_claim)
                });
                PeerMessage::PoolAnswer { index, report }.send(face, out);
            }
            PeerMessage::PoolAnswer { index, report } => {
                self.scaler.record_answer(index, face, report)
            }
            PeerMessage::PoolPlan {
                name,
                worker_count,
                can_grow,
            } => {
                let action = self.register_version(name).and_then(|index| {
                    (self.scaler).apply_plan(now, index, worker_count, can_grow, &self.scheduler)
                });
                self.actions.extend(action);
            }
            PeerMessage::PackageQuery => self.packages.send_report(face, out),
            PeerMessage::PackageReport { digests, is_stored } => {
                self.packages.handle_report(face, &digests, is_stored)
            }
            PeerMessage::Submission(message) => {
                self.schedule_sweep(now);
                if let Some(identity) =
                    (self.submissions).handle_message(now, face, message, &mut self.engine, out)
                {
                    self.request_start(now, identity, out);
                }
            }
        }
    }

    pub(super) fn register_version(&mut self, name: VersionName<'_>) -> Option<usize> {
        let index = self.catalog.find_installed(name.to_identity())?;
        (self.scheduler).register_function(index, self.catalog.get_installed(index));
        Some(index)
    }

    pub(super) fn hand_off_job(
        &mut self,
        now: Time,
        key: Key,
        face: FaceId,
        out: &mut impl Outbox,
    ) {
        self.engine.cancel_operation(now, key);
        let work = self.take_work(now, key, out);
        let token = self.work_stealer.begin_handoff(key, work.function_index);
        // The move is no advance: the job may duplicate a stalled execution.
        let job = self.jobs.get_job(key);
        let (identity, options) = (job.identity.as_ref(), job.waiters.compute_options());
        let inputs = self.inputs.list_attachments(&work.inputs, identity);
        let mut flags = InterestFlags::NATIVE | InterestFlags::PROGRESS | InterestFlags::MAY_QUEUE;
        flags |= compute_scheduling_flags(now, &job.waiters);
        let lineage = job
            .waiters
            .compute_lineage(work.inputs.are_private(&job.waiters));
        flags.set(InterestFlags::PRIVATE_INPUTS, lineage.has_private_inputs);
        let interest = OutgoingInterest {
            token: &token.to_be_bytes(),
            flags,
            options: InterestOptions {
                priority: options.flow.rank.priority,
                caller: options.flow.caller,
                depth: lineage.depth,
                traceparent: lineage.traceparent,
                attachments: Attachments::new(&inputs).unwrap_or_default(),
                timestamp_ns: now.as_nanos(),
                ..InterestOptions::default()
            },
            identity,
            digest: &compute_parameters_digest(identity.params),
            lifetime_ms: Some((options.deadline - now).as_millis() as u64),
        };
        interest.send(face, out);
        self.replier.counters.handoffs += 1;
        self.set_phase(key, Phase::HandedOff { work, face, token });
    }

    /// Passes the merged options of the waiters of `key` to the node that has the job.
    pub(super) fn update_handoff(
        &self,
        now: Time,
        key: Key,
        face: FaceId,
        token: u64,
        out: &mut impl Outbox,
    ) {
        let waiters = &self.jobs.get_job(key).waiters;
        // Without a caller, the other node keeps its last deadline.
        if !waiters.is_abandoned(now) {
            let options = waiters.compute_options();
            let update = InterestUpdate {
                token,
                lifetime_ms: (options.deadline - now).as_millis() as u64,
                priority: options.flow.rank.priority,
                flags: compute_scheduling_flags(now, waiters),
            };
            LinkMessage::Update(update).send(face, out);
        }
    }

    fn find_handoff(&self, face: FaceId, token: Option<u64>) -> Option<Key> {
        let key = self.work_stealer.find_handoff(token?)?;
        self.jobs
            .get_job(key)
            .phase
            .is_handed_to(face)
            .then_some(key)
    }

    fn find_handoff_input(&self, face: FaceId, request: &RangeRequest) -> Option<SegmentedBytes> {
        let job = self
            .jobs
            .get_job(self.find_handoff(face, Some(request.token))?);
        let inputs = &job.phase.get_work()?.inputs;
        let reference = job.identity.as_ref().get_params_reference();
        if reference.is_some_and(|reference| reference.sha256 == request.digest) {
            return Some(inputs.params.clone().into());
        }
        let (_, content) = (inputs.blobs.iter()).find(|(digest, _)| *digest == request.digest)?;
        Some(content.clone())
    }

    fn handle_handoff_result(
        &mut self,
        now: Time,
        face: FaceId,
        data: &Data<'_>,
        out: &mut impl Outbox,
    ) {
        let Some(key) = self.find_handoff(face, decode_token(data.token)) else {
            return;
        };
        let job = self.jobs.get_job_mut(key);
        job.record_advance(now, None);
        match data.content {
            Content::Inline(content) if data.identity == job.identity.as_ref() => {
                if let Some(trace) = data.trace {
                    // The other node's stages replace the time for which this one waited.
                    for stage in Stage::ALL {
                        (job.stage_times)
                            .add_duration(stage, trace.stage_times.get_duration(stage));
                    }
                    job.phase_started_at = now;
                    (job.source, job.remote_executor) = (trace.source, Some(trace.node.into()));
                    job.result_age_seconds = trace.age_seconds;
                }
                self.finish_job(
                    now,
                    key,
                    Reply::Result(Bytes::copy_from_slice(content)),
                    out,
                );
            }
            // A large result is read from its replicas.
            _ => self.look_up_handoff(now, key, out),
        }
    }

    fn handle_handoff_failure(
        &mut self,
        now: Time,
        face: FaceId,
        nack: &Nack<'_>,
        out: &mut impl Outbox,
    ) {
        let Some(key) = self.find_handoff(face, decode_token(nack.token)) else {
            return;
        };
        let failure = nack.parse_failure();
        let is_final = match failure.code {
            ErrorCode::FunctionError | ErrorCode::AttemptsExhausted | ErrorCode::Cancelled => true,
            ErrorCode::Unavailable => failure.retry_after_ms.is_some(),
            _ => false,
        };
        if is_final {
            self.finish_job(now, key, Reply::Failure(failure), out);
        } else {
            let index = self.jobs.get_job(key).phase.get_function_index();
            let retry_after = (failure.retry_after_ms).map(|ms| Duration::from_millis(ms.into()));
            let donor = self
                .work_stealer
                .get_donor(index.expect("the job has its inputs"));
            donor.record_failure(now, face, retry_after);
            self.readmit_job(now, key, out);
        }
    }

    /// Stops waiting for the other node's reply, and follows the job through its replicas.
    pub(super) fn look_up_handoff(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let work = self.take_work(now, key, out);
        self.enter_lookup_phase(now, key, Some(work));
    }
}

fn compute_scheduling_flags(now: Time, waiters: &Waiters) -> InterestFlags {
    let flow = waiters.compute_options().flow;
    let mut flags = InterestFlags::empty();
    flags.set(InterestFlags::DETACH, waiters.has_detached_call());
    flags.set(InterestFlags::SUBMITTED, waiters.is_only_submitted(now));
    flags.set(InterestFlags::CHILD, flow.rank.is_child);
    flags.set(
        InterestFlags::SHARED,
        !waiters.is_requested_only_by(flow.caller),
    );
    flags
}
