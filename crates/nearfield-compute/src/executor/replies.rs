//! Ends jobs. One function removes a job, and it takes the reply for every waiter.

use bytes::Bytes;
use nearfield_claims::Storage;
use nearfield_config::FunctionClass;
use nearfield_wire::link::MAX_INLINE_RESULT_BYTES;
use nearfield_wire::{
    BlobReference, Content, Data, ErrorCode, Failure, Key, Nack, Outbox, Signature, Time,
    encode_name,
};

use super::{Executor, get_job};
use crate::job::{Job, Phase};
use crate::task::{Task, TaskKind};

pub(super) enum Reply {
    /// Bytes that two replicas have synced.
    Result(Bytes),
    /// The same, for a result that routers pull in segments.
    LargeResult(BlobReference, Bytes),
    Busy(Refusal),
    Failure(Failure),
}

/// Why a node does not accept a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Refusal {
    #[error("every execution slot for the function is in use")]
    NoSlot,
    #[error("compute.max_pending_identities requests are pending")]
    TooManyJobs,
    #[error("the compute node or its replicas are out of CPU time")]
    Overloaded,
    #[error("other requests hold all of compute.input_memory_bytes")]
    NoInputMemory,
    #[error("other results hold all of compute.result_memory_bytes")]
    NoResultMemory,
    #[error("the compute node is draining")]
    Draining,
    #[error("the compute node cannot renew its lease")]
    LeaseLow,
    #[error("disk full: the compute node has no space for new results")]
    DiskFull,
    #[error("disk full: the request's replicas have no space for new results")]
    ReplicaDiskFull,
    #[error("disk full: the compute node has no space for the program's blobs")]
    BlobDiskFull,
}

impl Refusal {
    fn to_failure(self, class: FunctionClass) -> Failure {
        let retry_after_ms = match (self, class) {
            (Self::DiskFull | Self::ReplicaDiskFull | Self::BlobDiskFull, _) => 5000,
            // The node is cut off rather than loaded, so the caller should try another edge router.
            (Self::LeaseLow, _) => return Failure::new(ErrorCode::Unavailable, self.to_string()),
            (Self::NoSlot, FunctionClass::Long) => 1000,
            _ => 100,
        };
        Failure::new_busy(self.to_string(), retry_after_ms)
    }
}

impl<S: Storage> Executor<S> {
    /// Ends a job with a saved result. A large one is hashed first.
    pub(super) fn deliver_result(
        &mut self,
        now: Time,
        key: Key,
        content: Bytes,
        out: &mut impl Outbox,
    ) {
        if content.len() <= MAX_INLINE_RESULT_BYTES {
            return self.finish_job(now, key, Reply::Result(content), out);
        }
        let byte_count = content.len() as u64;
        if self.unhashed_result_bytes + byte_count > self.settings.result_memory_bytes {
            return self.finish_job(now, key, Reply::Busy(Refusal::NoResultMemory), out);
        }
        self.unhashed_result_bytes += byte_count;
        self.release_resources(key, out);
        let job = get_job(&mut self.jobs, key);
        job.set_phase(now, Phase::Hashing);
        job.record_advance(now, None);
        let kind = TaskKind::HashResult;
        self.start_task(now, Task { key, content, kind }, out);
    }

    /// Removes a job that has no claims operation, and answers its waiters.
    pub(super) fn finish_job(&mut self, now: Time, key: Key, reply: Reply, out: &mut impl Outbox) {
        self.release_resources(key, out);
        self.rerun_gate.handle_job_finished(key);
        let job = self.jobs.remove(&key).expect("the job is pending");
        self.send_replies(now, job, reply, out);
    }

    /// Frees a job's slot, queue entry and inputs.
    pub(super) fn release_resources(&mut self, key: Key, out: &mut impl Outbox) {
        let job = get_job(&mut self.jobs, key);
        self.scheduler.release_slot(job.slot.take());
        if job.phase == Phase::Queued {
            self.scheduler.remove_job(key);
        }
        if job.inputs.is_some() {
            self.discard_inputs(key, out);
            self.engine.leave_upload_election(key, false);
        }
    }

    pub(super) fn send_replies(
        &mut self,
        now: Time,
        job: Job,
        reply: Reply,
        out: &mut impl Outbox,
    ) {
        let identity = job.identity.as_ref();
        let class = job
            .function_index
            .map(|index| self.catalog.get_installed(index).class)
            .unwrap_or_default();
        let load = match job.function_index {
            Some(index)
                if self.find_refusal(now).is_none()
                    && self.catalog.get_start_error(index).is_none() =>
            {
                Some(self.scheduler.count_ready_slots(index))
            }
            _ => Some(0),
        };
        for waiter in job.waiters {
            let content = match &reply {
                Reply::Result(bytes) => Ok(Content::Inline(bytes)),
                Reply::LargeResult(reference, bytes) => {
                    match self.offers.insert(
                        now,
                        waiter.face,
                        waiter.token,
                        reference.sha256,
                        bytes,
                    ) {
                        true => Ok(Content::Reference(*reference)),
                        false => Err(Refusal::NoResultMemory.to_failure(class)),
                    }
                }
                Reply::Busy(refusal) => Err(refusal.to_failure(class)),
                Reply::Failure(failure) => Err(failure.clone()),
            };
            self.name_buffer.clear();
            encode_name(&mut self.name_buffer, identity, &waiter.name_digest);
            let (token, name) = (&waiter.token.to_be_bytes(), &self.name_buffer);
            match content {
                Ok(content) => {
                    let data = Data {
                        token,
                        load,
                        trace: None,
                        name,
                        identity,
                        content,
                    };
                    out.send(waiter.face, |buffer| data.encode(buffer, Signature::Null));
                }
                Err(failure) => {
                    match failure.code {
                        ErrorCode::Busy => self.counters.busy += 1,
                        _ => self.counters.failures += 1,
                    }
                    let body = &failure.with_node(&self.name).to_json();
                    let nack = Nack {
                        token,
                        load,
                        name,
                        body,
                    };
                    out.send(waiter.face, |buffer| nack.encode(buffer, Signature::Null));
                }
            }
        }
    }
}
