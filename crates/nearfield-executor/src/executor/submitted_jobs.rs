//! Connects the registers of submitted jobs to this node's jobs: it starts one for a pending record,
//! reads the record again before a run, and ends it after an outcome.

use nearfield_replication::{
    CancellationRecord, JobEvent, JobInputs, JobRecord, JobRequest, JobState, JobUpdate,
    ResetResult, Storage,
};
use nearfield_wire::binding::{list_callees, strip_binding};
use nearfield_wire::{ErrorCode, Failure, Identity, Key, Outbox, Time, format_name};

use super::Executor;
use super::admission::Preparation;
use crate::job::{Job, Phase, RunnableJob};
use crate::peer_message::{PeerMessage, VersionName};
use crate::reply::Reply;
use crate::submissions::{Conclusion, Continuation};
use crate::waiters::Waiter;
use crate::{Action, RetirementLease};

impl<S: Storage> Executor<S> {
    /// Cancels those of a backup's `records` that are pending, now or when their disks return.
    pub fn restore_cancellations(&mut self, now: Time, records: &[CancellationRecord]) {
        (self.submissions.register).add_cancelled_ids(records.iter().map(|record| record.id));
        for job in records
            .iter()
            .filter_map(|record| self.jobs.find_job(record.key))
        {
            let continuation = Continuation::Start {
                expects_outcome: false,
            };
            let register = &mut self.submissions.register;
            register.start_read(now, job.identity.clone(), continuation, &mut self.engine);
        }
    }

    /// Returns whether this replica has a pending record that a backup lists as cancelled.
    pub fn has_restored_cancellation(&self) -> bool {
        (self.submissions.table.iter_ids(&self.engine))
            .any(|(_, id)| self.submissions.register.is_cancelled(id))
    }

    /// Lists the accepted jobs that have not ended. Of a job's live replicas, only the first lists it.
    pub fn iter_pending_submissions(&self) -> impl Iterator<Item = &Identity> {
        let (table, engine) = (&self.submissions.table, &self.engine);
        let local_node = engine.get_incarnation().node;
        (table.iter_jobs(engine))
            .filter(move |(key, ..)| {
                table.is_pending(*key, engine)
                    && (engine.iter_other_replicas(*key)).all(|node| node > local_node)
            })
            .map(|(_, identity, _)| identity)
    }

    /// Lists the submitted jobs that this node queues or runs, or follows at another node.
    pub fn iter_scheduled_submissions(&self) -> impl Iterator<Item = &Identity> {
        (self.jobs.iter_jobs())
            .filter(|(_, job)| {
                job.waiters.is_submitted()
                    && matches!(
                        job.phase,
                        Phase::Queued(_)
                            | Phase::Running(_)
                            | Phase::Saving
                            | Phase::HandedOff { .. }
                            | Phase::Attached(_)
                    )
            })
            .map(|(_, job)| &job.identity)
    }

    /// Returns the keys of the submitted jobs that run or call the version of `lease`, and of the
    /// requests that it asks for.
    pub fn set_retirement_lease(&mut self, now: Time, lease: RetirementLease) -> Vec<Key> {
        let submitted = (self.submissions.table.iter_jobs(&self.engine))
            .filter_map(|(key, identity, _)| lease.covers_identity(identity).then_some(key));
        let callers = (self.jobs.iter_jobs())
            .filter(|(_, job)| lease.lists_callers && lease.is_callee_of(&job.identity));
        let keys = submitted.chain(callers.map(|(key, _)| key)).collect();
        self.submissions.retirement_leases.set_lease(now, lease);
        keys
    }

    pub(super) fn handle_job_event(&mut self, now: Time, event: JobEvent, out: &mut impl Outbox) {
        match event {
            JobEvent::Concluded {
                key,
                result,
                inputs,
            } => (self.submissions.register).handle_result(
                now,
                key,
                result,
                inputs,
                &mut self.engine,
            ),
            JobEvent::Stored {
                key,
                identity,
                id,
                description,
            } => (self.submissions.table).add_job(now, key, identity, id, description),
            JobEvent::Removed { key } => {
                self.submissions.table.remove_job(key);
                self.drop_submitted_job(now, key, out);
            }
        }
        self.schedule_sweep(now);
    }

    pub(super) fn handle_conclusion(
        &mut self,
        now: Time,
        conclusion: Conclusion,
        out: &mut impl Outbox,
    ) {
        let Conclusion {
            identity,
            continuation,
            result,
            inputs,
        } = conclusion;
        let key = identity.compute_key();
        match (continuation, result) {
            (Continuation::Acceptance, result) => {
                self.finish_acceptance(now, identity, result, out)
            }
            (Continuation::Lookup(waiter, answers), result) => {
                self.finish_job_lookup(now, identity, waiter, answers, result, out)
            }
            (Continuation::Preparation(request, answers), result) => {
                self.add_job_to_preparation(now, request, answers, result, out)
            }
            (Continuation::Cancellation(request), result) => {
                self.finish_job_cancellation(now, request, result, out)
            }
            (Continuation::Grant { claim_id, attempt }, result) => {
                let result = result.map(|record| {
                    record.filter(|record| !self.end_retired_job(now, &identity, record))
                });
                let Some(job) = (self.jobs.find_job_mut(key)).filter(|job| {
                    job.claim_id == claim_id && matches!(job.phase, Phase::Claiming(_))
                }) else {
                    return;
                };
                match result {
                    Ok(Some(record)) if record.is_pending() => {
                        job.generation = Some((record.generation, now));
                        self.handle_grant(now, key, attempt, out);
                    }
                    _ if !job.waiters.is_only_submitted(now) => {
                        self.handle_grant(now, key, attempt, out)
                    }
                    Ok(_) => self.drop_submitted_job(now, key, out),
                    Err(reason) => {
                        self.engine.cancel_operation(now, key);
                        let reply = Reply::new_failure(ErrorCode::Unavailable, reason.to_string());
                        self.fail_or_park_job(now, key, reply, out);
                    }
                }
            }
            (Continuation::Start { expects_outcome }, Ok(Some(record))) if record.is_pending() => {
                self.start_submitted_job(now, identity, &record, inputs, expects_outcome, out)
            }
            (Continuation::Completion, Ok(Some(record))) if record.is_pending() => {
                self.start_submitted_job(now, identity, &record, None, true, out)
            }
            (Continuation::Start { .. }, Ok(_)) => self.drop_submitted_job(now, key, out),
            (Continuation::Start { .. } | Continuation::Completion, _) => {}
            (
                Continuation::Reset(result),
                Ok(Some(JobRecord {
                    generation,
                    state: JobState::Failed(_),
                    ..
                })),
            ) => {
                let continuation = Continuation::Reset(match result {
                    ResetResult::NothingToClear => ResetResult::Cleared,
                    result => result,
                });
                let error = None;
                let update = JobUpdate::Finish { generation, error };
                let register = &mut self.submissions.register;
                register.start_update(now, identity, update, continuation, &mut self.engine);
            }
            (Continuation::Reset(reset_result), result) => {
                let result = (result.map(|_| reset_result))
                    .map_err(|reason| Failure::new(ErrorCode::Unavailable, reason.to_string()));
                self.actions.push_back(Action::FinishReset { key, result });
            }
        }
    }

    pub(super) fn sweep_submissions(&mut self, now: Time, out: &mut impl Outbox) {
        let is_active = |job: &Job| {
            job.waiters.is_submitted()
                && job.get_request_state().is_some()
                && match job.phase {
                    Phase::Parked(_) => false,
                    Phase::Queued(_) => {
                        (self.find_runnable_function(now, job.identity.as_ref())).is_ok()
                    }
                    _ => true,
                }
        };
        let active_keys = Vec::from_iter(
            (self.jobs.iter_jobs()).filter_map(|(key, job)| is_active(job).then_some(key)),
        );
        for identity in (self.submissions).sweep(now, active_keys, &mut self.engine, out) {
            self.request_start(now, identity, out);
        }
    }

    /// Starts the job of `identity` if it is pending.
    pub(super) fn request_start(&mut self, now: Time, identity: Identity, out: &mut impl Outbox) {
        let key = identity.compute_key();
        if self.find_runnable_function(now, identity.as_ref()).is_ok() {
            (self.submissions).send_heartbeat(now, key, &mut self.engine, out);
        }
        let continuation = Continuation::Start {
            expects_outcome: self.engine.has_local_outcome(key),
        };
        (self.submissions.register).start_read(now, identity, continuation, &mut self.engine);
    }

    /// Starts to end `record`, and returns true, if it is a pending job whose version or callee has been retired.
    fn end_retired_job(&mut self, now: Time, identity: &Identity, record: &JobRecord) -> bool {
        let (Some(description), name) = (record.get_description(), identity.as_ref()) else {
            return false;
        };
        let (map, accepted_at) = (self.engine.get_map(), description.map_version);
        let (function, version) = (
            format_name(name.function),
            String::from_utf8_lossy(name.version),
        );
        let label = String::from_utf8_lossy(strip_binding(name.version));
        let mut versions = list_callees(&version).chain([(&*function, &*label)]);
        // Routers refuse a lookup of a version that is not published with `unknown-function`.
        let is_retired = versions
            .any(|(name, label)| map.was_retired_since(name, label, accepted_at))
            || map.get_version() >= accepted_at
                && (self.catalog.has_retired_callee(name)
                    || !self.catalog.is_published(name)
                        && self.find_runnable_function(now, name).is_err());
        if is_retired {
            let (generation, error) = (record.generation, None);
            let update = JobUpdate::Finish { generation, error };
            let (register, engine) = (&mut self.submissions.register, &mut self.engine);
            register.start_update(
                now,
                identity.clone(),
                update,
                Continuation::Completion,
                engine,
            );
        }
        is_retired
    }

    /// Gives this node a job for the pending `record`. Without `inputs`, it loads them first, unless it
    /// `expects_outcome` or cannot run the function. Such a job only looks for the outcome.
    pub(super) fn start_submitted_job(
        &mut self,
        now: Time,
        identity: Identity,
        record: &JobRecord,
        inputs: Option<JobInputs>,
        expects_outcome: bool,
        out: &mut impl Outbox,
    ) {
        let (key, name) = (identity.compute_key(), identity.as_ref());
        let description = record.get_description().expect("the job is pending");
        let index = self.find_runnable_function(now, name).ok();
        let has_work = (self.jobs.find_job(key))
            .is_some_and(|job| !matches!(job.phase, Phase::LookingUp(None) | Phase::AwaitingBatch));
        if self.end_retired_job(now, &identity, record) {
            return;
        }
        let register = &mut self.submissions.register;
        if index.is_some() && inputs.is_none() && !expects_outcome && !has_work {
            if self.inputs.has_capacity(description.byte_count) {
                let (request, continuation) =
                    (JobRequest::Load, Continuation::Start { expects_outcome });
                register.start_request(now, identity, request, continuation, &mut self.engine);
            }
            return;
        } else if index.is_none() && !expects_outcome && self.submissions.table.await_offer(key) {
            let name = VersionName::from_identity(name);
            for face in self.work_stealer.iter_peers() {
                // A node that cannot run the function yet answers the first one later.
                let has_jobs = true;
                PeerMessage::Backlog { name, has_jobs }.send(face, out);
                PeerMessage::HolderQuery { name }.send(face, out);
            }
        }

        let work = index.zip(inputs).and_then(|(index, inputs)| {
            let mut inputs = self.inputs.restore_inputs(name, inputs)?;
            inputs.is_private = description.has_private_inputs;
            inputs.owner = Some(description.caller);
            Some(RunnableJob::new(index, inputs))
        });
        let is_new = self.jobs.find_job(key).is_none();
        if is_new && self.jobs.is_full() {
            return;
        } else if is_new {
            self.jobs.insert_job(now, key, identity);
        }
        let job = self.jobs.get_job_mut(key);
        job.has_confirmed_caller |= !job.waiters.has_call();
        job.waiters.add_submission(description);
        job.generation = Some((record.generation, now));
        match &mut job.phase {
            Phase::Changing if work.is_none() => self.enter_lookup_phase(now, key, None),
            Phase::Changing => self.admit_job(now, key, work, Preparation::None, out),
            Phase::LookingUp(slot @ None) => *slot = work,
            _ => self.handle_options_change(now, key, out),
        }
        if self.jobs.find_job(key).is_some() {
            self.register_job(now, key, out);
        }
    }

    /// The job of `key`, which is about to end with `reply`, may have been submitted.
    pub(super) fn complete_submitted_job(&mut self, now: Time, key: Key, reply: &Reply) {
        let job = self.jobs.get_job(key);
        if !job.waiters.is_submitted() && job.generation.is_none() {
            return;
        } else if !reply.is_permanent() {
            return self.submissions.table.record_failure(now, key);
        }
        // An outcome that was read earlier may have been reset before that generation was accepted.
        // The reply to a hand-off can have any age, since it may have merged into an older job.
        let generation = job.generation.filter(|(_, read_at)| {
            *read_at <= job.operation_started_at && !matches!(job.phase, Phase::HandedOff { .. })
        });
        let (identity, register) = (job.identity.clone(), &mut self.submissions.register);
        let Some((generation, _)) = generation else {
            let continuation = Continuation::Start {
                expects_outcome: true,
            };
            return register.start_read(now, identity, continuation, &mut self.engine);
        };
        let error = match reply {
            Reply::Failure(failure) if failure.code == ErrorCode::FunctionError => {
                Some(failure.message.clone())
            }
            _ => None,
        };
        let update = JobUpdate::Finish { generation, error };
        let continuation = Continuation::Completion;
        register.start_update(now, identity, update, continuation, &mut self.engine);
    }

    /// Ends a job that has not started, if only a submitted job needs it. That is always safe, since a
    /// replica starts a pending one again.
    pub(super) fn drop_submitted_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        if let Some(job) = self.jobs.find_job(key)
            && job.waiters.is_only_submitted(now)
            && (job.phase.is_waiting()
                || matches!(job.phase, Phase::HandedOff { .. } | Phase::Suspended(_)))
        {
            // A node that has handed the job off queues it again if it has another caller.
            let reply = Reply::new_failure(ErrorCode::Unavailable, "the submitted job has ended");
            self.answer_waiters(now, key, Waiter::is_call, &reply, out);
            let job = self.jobs.get_job_mut(key);
            job.waiters.reset_detached_flow();
            job.generation = None;
            self.interrupt_job(now, key, out);
            self.admit_job(now, key, None, Preparation::None, out);
        }
    }
}
