//! Pulls a job's large parameters and then its blobs from its waiters, before the claim.

use bytes::Bytes;
use nearfield_claims::Storage;
use nearfield_transfer::{FetchError, FetchEvent, send_to};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_INLINE_PARAMS_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::{ErrorCode, Failure, Key, Outbox, Sha256Digest, Time};

use super::admission::Lookup;
use super::replies::{Refusal, Reply};
use super::{Executor, get_job};
use crate::inputs::Inputs;
use crate::job::{Phase, QueuePolicy};
use crate::task::{Task, TaskKind};

/// The blobs of one job that are fetched at once. Each has a window in the routers' queues.
const MAX_PARALLEL_FETCHES: usize = 8;

impl<S: Storage> Executor<S> {
    pub(super) fn start_fetching(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let job = get_job(&mut self.jobs, key);
        job.set_phase(now, Phase::Fetching);
        let identity = job.identity.as_ref();
        let Some(reference) = identity.get_params_reference() else {
            let params = Bytes::copy_from_slice(identity.params);
            return self.accept_params(now, key, params, out);
        };
        // Smaller parameters travel inline, and a second spelling would be a second identity.
        if !(MAX_INLINE_PARAMS_BYTES + 1..=MAX_PARAMS_BYTES).contains(&(reference.length as usize))
        {
            return self.finish_job(now, key, create_reference_error(reference.length), out);
        }
        let sources = job.waiters.iter().map(|waiter| (waiter.face, waiter.token));
        self.fetcher.start(
            now,
            key,
            reference.sha256,
            reference.length.into(),
            sources,
            &mut send_to(out),
        );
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
            } => match result {
                Ok(content) => self.accept_content(now, key, digest, content, out),
                Err(error) => match convert_fetch_error(&digest, error) {
                    Reply::Failure(failure) if failure.code == ErrorCode::MissingBlob => {
                        self.handle_missing_input(now, key, failure, out)
                    }
                    reply => self.finish_job(now, key, reply, out),
                },
            },
        }
    }

    /// Continues a job whose parameters are canonical and name the blobs `digests`.
    pub(super) fn fetch_blobs(
        &mut self,
        now: Time,
        key: Key,
        digests: Vec<Sha256Digest>,
        out: &mut impl Outbox,
    ) {
        self.get_inputs(key).pending_digests = digests;
        self.continue_fetching(now, key, Ok(()), out);
    }

    fn continue_fetching(
        &mut self,
        now: Time,
        key: Key,
        last_step: Result<(), Reply>,
        out: &mut impl Outbox,
    ) {
        if let Err(reply) = last_step.and_then(|()| self.request_blobs(now, key, out)) {
            self.finish_job(now, key, reply, out);
        } else if self.get_inputs(key).is_complete() {
            get_job(&mut self.jobs, key).queue_policy = QueuePolicy::Always;
            self.advance_job(now, key, Lookup::Missed, out);
        }
    }

    fn request_blobs(&mut self, now: Time, key: Key, out: &mut impl Outbox) -> Result<(), Reply> {
        while self.get_inputs(key).fetch_count < MAX_PARALLEL_FETCHES
            && let Some(digest) = self.get_inputs(key).pending_digests.pop()
        {
            if let Some(content) = self.blob_cache.get(&digest) {
                self.accept_blob(key, digest, content.clone())?;
            } else {
                self.get_inputs(key).fetch_count += 1;
                let sources = self.jobs[&key]
                    .waiters
                    .iter()
                    .map(|waiter| (waiter.face, waiter.token));
                self.fetcher.start(
                    now,
                    key,
                    digest,
                    MAX_BLOB_BYTES as u64,
                    sources,
                    &mut send_to(out),
                );
            }
        }
        Ok(())
    }

    /// Takes content whose SHA-256 the fetcher has verified.
    fn accept_content(
        &mut self,
        now: Time,
        key: Key,
        digest: Sha256Digest,
        content: Bytes,
        out: &mut impl Outbox,
    ) {
        self.record_fetch_advance(now, key);
        let inputs = self.get_inputs(key);
        if inputs.params.is_some() {
            inputs.fetch_count -= 1;
            self.blob_cache.insert(digest, content.clone());
            let result = self.accept_blob(key, digest, content);
            return self.continue_fetching(now, key, result, out);
        }
        match self.jobs[&key].identity.as_ref().get_params_reference() {
            Some(reference) if reference.length as usize != content.len() => {
                self.finish_job(now, key, create_reference_error(reference.length), out)
            }
            _ => self.accept_params(now, key, content, out),
        }
    }

    fn accept_params(&mut self, now: Time, key: Key, content: Bytes, out: &mut impl Outbox) {
        if let Err(reply) = self.reserve_input_memory(&content) {
            return self.finish_job(now, key, reply, out);
        }
        self.get_inputs(key).params = Some(content.clone());
        let index = self.jobs[&key]
            .function_index
            .expect("only an installed function fetches inputs");
        let blob_fields = self.catalog.get_installed(index).blobs.clone();
        let kind = TaskKind::ParseParams { blob_fields };
        self.start_task(now, Task { key, content, kind }, out);
    }

    fn accept_blob(&mut self, key: Key, digest: Sha256Digest, content: Bytes) -> Result<(), Reply> {
        let blob_bytes = self.get_inputs(key).blob_bytes + content.len() as u64;
        if blob_bytes > MAX_BLOB_BYTES as u64 {
            let message = format!("the request's blobs exceed {MAX_BLOB_BYTES} bytes in total");
            return Err(Reply::Failure(Failure::new(ErrorCode::TooLarge, message)));
        }
        self.reserve_input_memory(&content)?;
        let inputs = self.get_inputs(key);
        inputs.blob_bytes = blob_bytes;
        inputs.blobs.push((digest, content));
        Ok(())
    }

    fn reserve_input_memory(&mut self, content: &[u8]) -> Result<(), Reply> {
        let input_bytes = self.input_bytes + content.len() as u64;
        if input_bytes > self.settings.input_memory_bytes {
            return Err(Reply::Busy(Refusal::NoInputMemory));
        }
        self.input_bytes = input_bytes;
        Ok(())
    }

    fn record_fetch_advance(&mut self, now: Time, key: Key) {
        get_job(&mut self.jobs, key).record_advance(now, None);
        self.engine.report_upload_progress(now, key);
    }

    /// Frees a job's inputs and ends their fetches.
    pub(super) fn discard_inputs(&mut self, key: Key, out: &mut impl Outbox) {
        if let Some(inputs) = get_job(&mut self.jobs, key).inputs.take() {
            self.input_bytes -= inputs.get_byte_count();
            self.fetcher.cancel(&key, &mut send_to(out));
        }
    }

    pub(super) fn get_inputs(&mut self, key: Key) -> &mut Inputs {
        get_job(&mut self.jobs, key).inputs.get_or_insert_default()
    }
}

fn create_reference_error(length: u32) -> Reply {
    let message = format!(
        "the parameter reference states {length} bytes; it must state the exact length, \
         above {MAX_INLINE_PARAMS_BYTES} and at most {MAX_PARAMS_BYTES}"
    );
    Reply::Failure(Failure::new(ErrorCode::InvalidParams, message))
}

fn convert_fetch_error(digest: &Sha256Digest, error: FetchError) -> Reply {
    let code = match error {
        FetchError::OutOfMemory { .. } => return Reply::Busy(Refusal::NoInputMemory),
        FetchError::TooLarge { .. } => ErrorCode::TooLarge,
        FetchError::Missing | FetchError::Corrupt | FetchError::Stalled => ErrorCode::MissingBlob,
    };
    Reply::Failure(Failure::new(
        code,
        format!("cannot fetch blob {}: {error}", hex::encode(digest)),
    ))
}
