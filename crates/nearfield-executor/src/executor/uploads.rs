//! Pulls the inputs that did not come with a job's Interest, unless another node pulls them.
//!
//! An upload holds neither a slot nor a claim.

use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::{Storage, UploadEvent};
use nearfield_wire::transfer::{FetchEvent, send_to};
use nearfield_wire::{ErrorCode, FaceId, Key, Outbox, SegmentedBytes, Sha256Digest, Time};

use super::Executor;
use super::admission::Preparation;
use crate::inputs::{BlobFetch, check_params_reference, convert_fetch_error};
use crate::job::{Job, Phase, RunnableJob, UploadStep};
use crate::reply::Reply;
use crate::task::{Task, TaskKind, TaskValue};
use crate::{Action, TaskOutput};

/// Other nodes do not wait for an upload whose mean time for a segment is longer, which is 2 Mbit/s.
const MAX_AWAITED_SEGMENT_TIME: Duration = Duration::from_millis(250);

impl<S: Storage> Executor<S> {
    /// The driver has carried out an [`Action::RunTask`].
    pub fn handle_task_output(&mut self, now: Time, output: TaskOutput, out: &mut impl Outbox) {
        self.apply_task_output(now, output, out);
        self.process_events(now, out);
    }

    pub(super) fn start_task(&mut self, now: Time, task: Task, out: &mut impl Outbox) {
        match task.is_small() {
            true => self.apply_task_output(now, task.run(), out),
            false => self.actions.push_back(Action::RunTask(task)),
        }
    }

    fn apply_task_output(&mut self, now: Time, output: TaskOutput, out: &mut impl Outbox) {
        let TaskOutput { key, value } = output;
        let digests = match value {
            TaskValue::BlobDigests(digests) => digests,
            TaskValue::HashedResult(reference, content) => {
                self.replier.end_hashing(&content);
                return match self.jobs.get_job(key).phase {
                    Phase::Hashing {
                        may_be_deleted: true,
                    } => self.readmit_job(now, key, out),
                    _ => self.finish_job(now, key, Reply::LargeResult(reference, content), out),
                };
            }
        };
        // The job may have been cancelled meanwhile. A later one has the same parameters.
        let Some(step @ UploadStep::Parsing(_)) = self.jobs.find_upload_step(key) else {
            return;
        };
        let result = digests.map_err(Reply::Failure).map(|digests| {
            if let UploadStep::Parsing(inputs) = std::mem::replace(step, UploadStep::FetchingParams)
            {
                *step = UploadStep::FetchingBlobs(BlobFetch::new(*inputs, digests).into());
            }
        });
        let result = result.and_then(|()| self.request_blobs(now, key, out));
        self.handle_upload_result(now, key, result, out);
    }

    pub(super) fn start_upload(&mut self, now: Time, key: Key, function_index: usize) {
        let step = UploadStep::Electing { failure: None };
        self.set_phase(
            key,
            Phase::Uploading {
                function_index,
                step,
            },
        );
        self.engine.join_upload_election(now, key);
        self.start_lookup(now, key);
    }

    /// Continues a job whose lookup has found nothing, or whose own pull has failed.
    pub(super) fn acquire_inputs(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let waiters = &self.jobs.get_job(key).waiters;
        // Pulling from another compute node costs no device an upload, and a submitter needs a copy.
        let skips_election = waiters.has_handoff() || waiters.has_submitter();
        let Some(step) = self.jobs.find_upload_step(key) else {
            unreachable!("only an uploading job acquires inputs");
        };
        let failure = step.take_failure();
        let must_pull = skips_election && failure.is_none();
        if !must_pull && self.engine.try_wait_for_upload(now, key) {
            *step = UploadStep::AwaitingPeer { failure };
            return;
        } else if let Some(failure) = failure {
            return self.reject_inputs(now, key, failure, out);
        }
        self.pull_inputs(now, key, out);
    }

    fn pull_inputs(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let step = self.jobs.find_upload_step(key);
        *step.expect("only an uploading job pulls inputs") = UploadStep::FetchingParams;
        self.engine.report_upload_start(now, key);
        let Job {
            identity, waiters, ..
        } = self.jobs.get_job(key);
        let params = (self.inputs).request_params(now, key, identity.as_ref(), waiters, out);
        let result = params.and_then(|params| {
            params.map_or(Ok(()), |params| self.accept_params(now, key, params, out))
        });
        self.handle_upload_result(now, key, result, out);
    }

    /// Lets an upload in progress use a waiter that has joined its job.
    pub(super) fn add_input_source(
        &mut self,
        now: Time,
        key: Key,
        face: FaceId,
        token: u64,
        out: &mut impl Outbox,
    ) {
        let Some(step) = self.jobs.find_upload_step(key) else {
            return;
        };
        // The new waiter may have what the earlier ones lacked.
        if step.take_failure().is_some() {
            self.engine.restore_upload_candidacy(now, key);
        }
        if matches!(step, UploadStep::AwaitingPeer { .. })
            && self.jobs.get_job(key).waiters.has_handoff()
        {
            return self.acquire_inputs(now, key, out);
        }
        (self.inputs.fetcher).add_source(now, &key, face, token, &mut send_to(out));
    }

    pub(super) fn handle_upload_event(
        &mut self,
        now: Time,
        key: Key,
        event: UploadEvent,
        out: &mut impl Outbox,
    ) {
        let Some(step) = self.jobs.find_upload_step(key) else {
            return;
        };
        match (event, &*step) {
            (UploadEvent::WaitEnded | UploadEvent::Claimed, UploadStep::AwaitingPeer { .. }) => {
                let failure = step.take_failure();
                *step = UploadStep::Electing { failure };
                self.start_lookup(now, key);
            }
            (UploadEvent::Claimed, UploadStep::FetchingParams | UploadStep::FetchingBlobs(_)) => {
                self.leave_phase(now, key, out);
                self.engine.leave_upload_election(key, false);
                self.enter_lookup_phase(now, key, None);
            }
            // A child's parent may hold the slot that the queued job needs.
            (UploadEvent::Queued(priority), UploadStep::AwaitingPeer { failure: None }) => {
                let rank = self.jobs.get_job(key).waiters.compute_options().flow.rank;
                if rank.is_child || rank.priority > priority {
                    self.pull_inputs(now, key, out);
                }
            }
            _ => {}
        }
        match event {
            UploadEvent::Advanced(time) => self.jobs.get_job_mut(key).record_advance(time, None),
            UploadEvent::Claimed => self.jobs.get_job_mut(key).record_advance(now, None),
            UploadEvent::WaitEnded | UploadEvent::Queued(_) => {}
        }
    }

    pub(super) fn handle_fetch_event(
        &mut self,
        now: Time,
        event: FetchEvent<Key>,
        out: &mut impl Outbox,
    ) {
        match event {
            FetchEvent::Advanced { key } => self.record_fetch_advance(now, key),
            FetchEvent::Finished {
                key,
                digest,
                result,
            } => {
                let result = result
                    .map_err(|error| convert_fetch_error(&digest, error))
                    .and_then(|content| self.accept_content(now, key, digest, content, out));
                self.handle_upload_result(now, key, result, out);
            }
        }
    }

    /// Takes content whose SHA-256 the fetcher has verified.
    fn accept_content(
        &mut self,
        now: Time,
        key: Key,
        digest: Sha256Digest,
        content: SegmentedBytes,
        out: &mut impl Outbox,
    ) -> Result<(), Reply> {
        self.record_fetch_advance(now, key);
        let Some(UploadStep::FetchingBlobs(fetch)) = self.jobs.find_upload_step(key) else {
            return self.accept_params(now, key, content.to_contiguous(), out);
        };
        fetch.accept_blob(digest, content);
        self.request_blobs(now, key, out)
    }

    fn accept_params(
        &mut self,
        now: Time,
        key: Key,
        content: Bytes,
        out: &mut impl Outbox,
    ) -> Result<(), Reply> {
        let job = self.jobs.get_job_mut(key);
        if let Some(reference) = job.identity.as_ref().get_params_reference() {
            check_params_reference(reference, content.len())?;
        }
        let Phase::Uploading {
            function_index,
            step,
        } = &mut job.phase
        else {
            unreachable!("fetches end with the upload");
        };
        *step = UploadStep::Parsing(self.inputs.create_inputs(content.clone())?.into());
        let blob_fields = self.catalog.get_installed(*function_index).blobs.clone();
        let kind = TaskKind::ParseParams { blob_fields };
        self.start_task(now, Task { key, content, kind }, out);
        Ok(())
    }

    /// Requests further blobs, and admits the job once it has them all.
    fn request_blobs(&mut self, now: Time, key: Key, out: &mut impl Outbox) -> Result<(), Reply> {
        let Job {
            phase,
            waiters,
            referenced,
            ..
        } = self.jobs.get_job_mut(key);
        if let Phase::Uploading {
            step: UploadStep::FetchingBlobs(fetch),
            ..
        } = phase
        {
            self.inputs
                .request_blobs(now, key, fetch, waiters, referenced.as_deref(), out)?;
            if !fetch.is_complete() {
                return self.check_device_share(key);
            }
            if let Phase::Uploading {
                function_index,
                step: UploadStep::FetchingBlobs(fetch),
            } = self.leave_phase(now, key, out)
            {
                let work = Some(RunnableJob::new(function_index, fetch.inputs));
                self.admit_job(now, key, work, Preparation::Uploaded, out);
            }
        }
        Ok(())
    }

    /// Refuses the incomplete upload of `key` if its device's other ones exceed their share of the memory.
    fn check_device_share(&self, key: Key) -> Result<(), Reply> {
        let get_caller = |job: &Job| job.waiters.compute_options().flow.caller;
        let caller = get_caller(self.jobs.get_job(key));
        let uploads = (self.jobs.iter_jobs()).filter_map(|(other_key, job)| match &job.phase {
            Phase::Uploading {
                step: UploadStep::FetchingBlobs(fetch),
                ..
            } if other_key != key && get_caller(job) == caller => Some(&**fetch),
            _ => None,
        });
        Ok(self.inputs.check_device_share(uploads)?)
    }

    /// Ends a failed upload. `missing-blob` is withheld while another node's devices may supply
    /// the inputs.
    fn handle_upload_result(
        &mut self,
        now: Time,
        key: Key,
        result: Result<(), Reply>,
        out: &mut impl Outbox,
    ) {
        match (result, self.jobs.find_upload_step(key)) {
            (Ok(()), _) => {}
            (Err(Reply::Failure(failure)), Some(step))
                if failure.code == ErrorCode::MissingBlob =>
            {
                let failure = Some(failure);
                *step = UploadStep::Electing { failure };
                self.inputs.fetcher.cancel(&key, &mut send_to(out));
                self.engine.report_upload_failure(now, key);
                self.acquire_inputs(now, key, out);
            }
            (Err(reply), _) => self.finish_job(now, key, reply, out),
        }
    }

    fn record_fetch_advance(&mut self, now: Time, key: Key) {
        self.jobs.get_job_mut(key).record_advance(now, None);
        if self.inputs.fetcher.estimate_segment_time(now, &key) < Some(MAX_AWAITED_SEGMENT_TIME) {
            self.engine.report_upload_progress(now, key);
        }
    }
}
