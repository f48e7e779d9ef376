//! Decides whether a job pulls its inputs or waits for another node that pulls them.

use nearfield_claims::{Storage, UploadEvent};
use nearfield_wire::{Failure, Key, Outbox, Time};

use super::admission::start_lookup;
use super::replies::Reply;
use super::{Executor, get_job};
use crate::job::Phase;

impl<S: Storage> Executor<S> {
    /// Continues a job whose lookup has found nothing, and which has a slot or a failed pull.
    pub(super) fn acquire_inputs(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        if self.engine.try_wait_for_upload(now, key) {
            // The job keeps its slot like a fetch: most waits last one round trip, and a job that
            // lost its slot to each of them could return to the queue for ever.
            get_job(&mut self.jobs, key).set_phase(now, Phase::AwaitingUpload);
        } else if let Some(failure) = self.get_inputs(key).failure.take() {
            self.finish_job(now, key, Reply::Failure(failure), out);
        } else {
            self.engine.report_upload_start(now, key);
            self.start_fetching(now, key, out);
        }
    }

    /// Withholds the `missing-blob` in `failure` while another node's devices may supply the inputs.
    pub(super) fn handle_missing_input(
        &mut self,
        now: Time,
        key: Key,
        failure: Failure,
        out: &mut impl Outbox,
    ) {
        self.discard_inputs(key, out);
        self.get_inputs(key).failure = Some(failure);
        self.engine.report_upload_failure(now, key);
        self.acquire_inputs(now, key, out);
    }

    pub(super) fn handle_upload_event(
        &mut self,
        now: Time,
        key: Key,
        event: UploadEvent,
        out: &mut impl Outbox,
    ) {
        let Some(job) = self.jobs.get_mut(&key) else {
            return;
        };
        if event == UploadEvent::Claimed {
            job.record_advance(now, None);
        }
        match (event, job.phase) {
            (UploadEvent::Advanced(time), _) => job.record_advance(time, None),
            (UploadEvent::WaitEnded | UploadEvent::Claimed, Phase::AwaitingUpload) => {
                start_lookup(&mut self.engine, now, key, job)
            }
            // A job without a fetch in progress waits for a task, and must not end before it.
            (UploadEvent::Claimed, Phase::Fetching) if job.lacks_inputs() => {
                self.release_resources(key, out);
                start_lookup(&mut self.engine, now, key, get_job(&mut self.jobs, key));
            }
            _ => {}
        }
    }
}
