//! Reads the results that a job's references name, before the job uploads, queues or claims.
//!
//! A job tries one waiter's references at a time, so an invalid one fails only those who sent it.

use nearfield_replication::{ReadEvent, ReadId, Storage};
use nearfield_wire::{Attachments, Failure, Key, Outbox, Time};

use super::Executor;
use super::admission::Preparation;
use crate::job::Phase;
use crate::reply::Reply;
use crate::waiters::Waiter;

impl<S: Storage> Executor<S> {
    /// Starts the next phase of an admitted job that lacks inputs.
    pub(super) fn request_inputs(
        &mut self,
        now: Time,
        key: Key,
        function_index: usize,
        preparation: Preparation,
        out: &mut impl Outbox,
    ) {
        let needs_lookup = preparation.needs_lookup();
        let job = self.jobs.get_job_mut(key);
        match (&job.referenced, job.waiters.find_references()) {
            (Some(results), _) if let Some(failure) = results.failure.clone() => {
                if !needs_lookup {
                    return self.reject_inputs(now, key, failure, out);
                }
            }
            (None, Some(_)) if needs_lookup && self.engine.may_know_key(key) => {}
            (None, Some(references)) => {
                let results = match self.inputs.reserve_results(references) {
                    Ok(results) => results,
                    Err(refusal) => {
                        return self.refuse_job(now, key, None, refusal.into(), needs_lookup, out);
                    }
                };
                job.referenced = Some(results);
                self.set_phase(key, Phase::Reading { function_index });
                return self.start_reads(now, key);
            }
            _ => return self.start_upload(now, key, function_index),
        }
        // A saved outcome or a running holder needs no inputs.
        self.enter_lookup_phase(now, key, None);
    }

    fn start_reads(&mut self, now: Time, key: Key) {
        let results = self.jobs.get_job_mut(key).referenced.as_mut();
        let results = results.expect("a reading job has references");
        while let Some(id) = results.poll_read(self.engine.get_map()) {
            self.reads.join_read(now, key, id, &mut self.engine);
        }
    }

    pub(super) fn handle_read_event(
        &mut self,
        now: Time,
        id: ReadId,
        event: ReadEvent,
        out: &mut impl Outbox,
    ) {
        for key in self.reads.iter_jobs(id) {
            self.jobs.get_job_mut(key).record_advance(now, None);
        }
        let ReadEvent::Finished(result) = event else {
            return;
        };
        for key in self.reads.remove_read(id) {
            let results = self.jobs.get_job_mut(key).referenced.as_mut();
            let results = results.expect("a reading job has references");
            results.finish_read(id, result.clone());
            if !results.has_ended() {
                self.start_reads(now, key);
                continue;
            }
            self.leave_phase(now, key, out);
            let work = result
                .is_ok()
                .then(|| self.assemble_work(key, Attachments::default()));
            self.admit_job(now, key, work.flatten(), Preparation::Read, out);
        }
    }

    /// Ends the reads of a job that leaves [`Phase::Reading`].
    pub(super) fn end_reads(&mut self, key: Key) {
        let referenced = &mut self.jobs.get_job_mut(key).referenced;
        if let Some(results) = referenced {
            self.reads.leave_reads(key, results, &mut self.engine);
        }
        referenced.take_if(|results| !results.has_ended());
    }

    /// Gives `failure` to the waiters whose references or uploads have not supplied the inputs. The
    /// job, which has no operation, continues if another waiter may supply them.
    pub(super) fn reject_inputs(
        &mut self,
        now: Time,
        key: Key,
        failure: Failure,
        out: &mut impl Outbox,
    ) {
        let job = self.jobs.get_job_mut(key);
        let has_pulled = matches!(job.phase, Phase::Uploading { .. });
        let tried_references = job.referenced.take().map(|results| results.references);
        let has_failed = |waiter: &Waiter| match waiter.references.is_empty() {
            true => has_pulled,
            false => Some(&waiter.references) == tried_references.as_ref(),
        };
        let reply = Reply::Failure(failure);
        if job.waiters.iter_calls().all(has_failed) {
            return self.finish_job(now, key, reply, out);
        }
        self.answer_waiters(now, key, has_failed, &reply, out);
        self.leave_phase(now, key, out);
        self.engine.leave_upload_election(key, false);
        self.admit_job(now, key, None, Preparation::LookedUp, out);
    }
}
