//! A job's parameters and blobs: from its Interest, from the cache, or pulled from its waiters.

mod attached;
mod digests;
mod memory;
mod references;

use std::sync::Arc;

use bytes::Bytes;
use nearfield_replication::JobInputs;
use nearfield_wire::limits::{
    MAX_ATTACHED_BYTES, MAX_BLOB_BYTES, MAX_INLINE_PARAMS_BYTES, MAX_PARAMS_BYTES,
    MAX_REATTACHED_BYTES,
};
use nearfield_wire::transfer::{FetchError, Fetcher, WorkSpawner, send_to};
use nearfield_wire::{
    BlobCache, BlobReference, ErrorCode, FaceId, Failure, IdentityRef, Key, Outbox, Reference,
    RetainedAttachments, SegmentedBytes, Sha256Digest, Time,
};

use self::attached::{cache_attachments, verify_attachment};
pub(crate) use self::digests::list_blob_digests;
use self::memory::{MemoryBudget, Reservation};
pub(crate) use self::references::{ReferencedResults, SharedReads};
use crate::ComputeSettings;
use crate::reply::{Refusal, Reply};
use crate::waiters::Waiters;

/// The blobs of one job that are fetched at once. Each has a window in the routers' queues.
const MAX_PARALLEL_FETCHES: usize = 8;

/// The share of the blob cache for blobs that were used again.
const REUSED_CACHE_SHARE: f64 = 0.97;

/// Transfers of inputs have at least this identifier, and those of packages a lower one. Both use
/// the links between compute nodes, and every message names its transfer.
pub const FIRST_INPUT_TRANSFER_ID: u64 = 1 << 48;

/// The parameters of one job, and the blobs that it has so far.
#[derive(Debug)]
pub(crate) struct Inputs {
    /// The whole canonical parameters, even if the identity holds only a reference to them.
    pub params: Bytes,
    pub blobs: Vec<(Sha256Digest, SegmentedBytes)>,
    /// A blob may be a referenced result. Whatever passes the inputs on sets
    /// [`InterestFlags::PRIVATE_INPUTS`](nearfield_wire::InterestFlags::PRIVATE_INPUTS).
    pub is_private: bool,
    /// The caller that has supplied every blob, if that is certain.
    pub owner: Option<u64>,
    /// Those of `blobs` that came with an Interest.
    attached: RetainedAttachments,
    blob_bytes: usize,
    memory: Reservation,
}

impl Inputs {
    /// Returns whether the blobs that came with the Interest match their digests. Unless the driver has
    /// hashed them, only a job that has won its claim pays for this.
    pub fn verify_attached_blobs(&mut self) -> bool {
        self.attached.inputs.iter_mut().all(verify_attachment)
    }

    /// Returns whether no node may cache the blobs for the caller to which the job of `waiters` is
    /// charged. That caller may have merged with their owner's request.
    pub fn are_private(&self, waiters: &Waiters) -> bool {
        self.is_private || (!self.blobs.is_empty() && self.owner != Some(get_caller(waiters)))
    }

    /// Call it before a blob of `supplier` is added.
    fn record_supplier(&mut self, supplier: Option<u64>) {
        self.owner = supplier.filter(|_| self.blobs.is_empty() || self.owner == supplier);
    }

    /// Like [`Self::verify_attached_blobs`], without recording the result.
    pub fn has_valid_blobs(&self) -> bool {
        (self.attached.inputs.iter().cloned()).all(|mut input| verify_attachment(&mut input))
    }

    /// Lists the blobs, and then the parameters if `identity` has only a reference to them.
    pub fn list_contents(&self, identity: IdentityRef<'_>) -> Vec<(Sha256Digest, Bytes)> {
        let blobs = (self.blobs.iter()).map(|(digest, content)| (*digest, content.to_contiguous()));
        blobs.chain(self.find_referenced_params(identity)).collect()
    }

    fn find_referenced_params(&self, identity: IdentityRef<'_>) -> Option<(Sha256Digest, Bytes)> {
        Some((identity.get_params_reference()?.sha256, self.params.clone()))
    }

    fn add_blob(&mut self, digest: Sha256Digest, content: SegmentedBytes) -> Result<(), Reply> {
        self.memory.add_bytes(content.len())?;
        self.push_blob(digest, content)
    }

    /// Returns whether `referenced` has the blob. Its memory is reserved already.
    fn add_referenced_blob(
        &mut self,
        digest: Sha256Digest,
        referenced: Option<&ReferencedResults>,
    ) -> Result<bool, Reply> {
        let Some(content) = referenced.and_then(|results| results.contents.get(&digest)) else {
            return Ok(false);
        };
        self.is_private = true;
        self.push_blob(digest, content.clone().into())
            .map(|()| true)
    }

    fn push_blob(&mut self, digest: Sha256Digest, content: SegmentedBytes) -> Result<(), Reply> {
        self.blob_bytes += content.len();
        if self.blob_bytes > MAX_BLOB_BYTES {
            let message = format!("the request's blobs exceed {MAX_BLOB_BYTES} bytes in total");
            return Err(Reply::new_failure(ErrorCode::TooLarge, message));
        }
        self.blobs.push((digest, content));
        Ok(())
    }
}

fn get_caller(waiters: &Waiters) -> u64 {
    waiters.compute_options().flow.caller
}

/// Returns the caller behind all `waiters`, which thus supplies whatever they upload.
pub(crate) fn find_sole_caller(waiters: &Waiters) -> Option<u64> {
    Some(get_caller(waiters)).filter(|&caller| waiters.is_requested_only_by(caller))
}

/// Inputs whose blobs are being pulled.
#[derive(Debug)]
pub(crate) struct BlobFetch {
    pub inputs: Inputs,
    /// Blobs whose fetch has not started.
    pending_digests: Vec<Sha256Digest>,
    active_count: usize,
    /// It joins `inputs` in [`InputStore::request_blobs`], which knows its supplier.
    received_blob: Option<(Sha256Digest, SegmentedBytes)>,
}

impl BlobFetch {
    pub fn new(inputs: Inputs, digests: Vec<Sha256Digest>) -> Self {
        Self {
            inputs,
            pending_digests: digests,
            active_count: 0,
            received_blob: None,
        }
    }

    /// Takes a blob whose SHA-256 the fetcher has verified. Call [`InputStore::request_blobs`] next.
    pub fn accept_blob(&mut self, digest: Sha256Digest, content: SegmentedBytes) {
        self.active_count -= 1;
        self.received_blob = Some((digest, content));
    }

    pub fn is_complete(&self) -> bool {
        self.pending_digests.is_empty() && self.active_count == 0
    }
}

pub(crate) struct InputStore {
    pub fetcher: Fetcher<FaceId, Key>,
    cache: BlobCache,
    budget: Arc<MemoryBudget>,
}

impl InputStore {
    pub fn new(settings: &ComputeSettings, spawner: Option<WorkSpawner>) -> Self {
        Self {
            fetcher: Fetcher::new(settings.input_memory_bytes, spawner)
                .with_first_transfer_id(FIRST_INPUT_TRANSFER_ID)
                .with_source_sampling(),
            cache: BlobCache::new(settings.blob_cache_bytes, REUSED_CACHE_SHARE, 0),
            budget: MemoryBudget::new(settings.input_memory_bytes),
        }
    }

    /// Lists the `inputs` that travel with a hand-off. The other node pulls the rest.
    pub fn list_attachments(
        &self,
        inputs: &Inputs,
        identity: IdentityRef<'_>,
    ) -> Vec<(Sha256Digest, Bytes)> {
        if self.are_shared(inputs) {
            Vec::from_iter(inputs.find_referenced_params(identity))
        } else if inputs.blob_bytes > MAX_ATTACHED_BYTES {
            Vec::new()
        } else {
            inputs.list_contents(identity)
        }
    }

    /// Returns whether `inputs` are large and come from the cache, so that another node may have them too.
    fn are_shared(&self, inputs: &Inputs) -> bool {
        inputs.blob_bytes > MAX_REATTACHED_BYTES
            && inputs.attached.inputs.is_empty()
            && inputs.owner.is_some_and(|owner| {
                (inputs.blobs.iter()).all(|(digest, _)| self.cache.contains_blob(&(owner, *digest)))
            })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.budget.get_used_bytes() + self.fetcher.get_reserved_bytes()
    }

    pub fn is_half_full(&self) -> bool {
        self.budget.get_used_bytes() >= self.budget.capacity_bytes / 2
    }

    /// Fails if one device's incomplete `uploads` hold over half of the budget. They hold their complete
    /// parts for as long as its link needs for the rest.
    pub fn check_device_share<'a>(
        &self,
        uploads: impl Iterator<Item = &'a BlobFetch>,
    ) -> Result<(), Refusal> {
        let lengths =
            uploads.map(|fetch| (fetch.inputs.params.len() + fetch.inputs.blob_bytes) as u64);
        let share_bytes = self.budget.capacity_bytes / 2;
        match self.budget.get_used_bytes() > share_bytes && lengths.sum::<u64>() > share_bytes {
            true => Err(Refusal::NoInputMemory),
            false => Ok(()),
        }
    }

    /// Keeps the usable part of a job's attachments, so that no upload pulls it again.
    pub fn cache_valid_blobs(&mut self, owner: u64, attached: &mut RetainedAttachments) {
        cache_attachments(&mut self.cache, owner, attached);
    }

    /// Like [`Self::cache_valid_blobs`], for the attachments in `inputs`, unless they are private.
    pub fn cache_attached_blobs(&mut self, inputs: &mut Inputs) {
        if let Some(owner) = inputs.owner.filter(|_| !inputs.is_private) {
            cache_attachments(&mut self.cache, owner, &mut inputs.attached);
        }
    }

    /// Returns the inputs of `identity` if `attached` and the cache have them all. Otherwise, or
    /// after any error, the job takes the path of an upload, which reports the error.
    pub fn assemble_inputs(
        &self,
        identity: IdentityRef<'_>,
        waiters: &Waiters,
        blob_fields: &[String],
        attached: &mut RetainedAttachments,
        referenced: Option<&ReferencedResults>,
    ) -> Option<Inputs> {
        let reference = identity.get_params_reference();
        let params = match reference {
            None => identity.params,
            Some(reference) => {
                let mut inputs = attached.inputs.iter_mut();
                let input = inputs.find(|input| input.digest == reference.sha256)?;
                check_params_reference(reference, input.content.len()).ok()?;
                verify_attachment(input).then_some(&input.content)?
            }
        };
        let mut inputs = self.create_inputs(Bytes::copy_from_slice(params)).ok()?;
        // The edge router has made inline parameters canonical.
        if blob_fields.is_empty() && reference.is_none() {
            return Some(inputs);
        }
        let caller = get_caller(waiters);
        inputs.record_supplier(Some(caller));
        for digest in list_blob_digests(params, blob_fields).ok()? {
            if inputs.add_referenced_blob(digest, referenced).ok()? {
                continue;
            }
            let input = (attached.inputs.iter()).find(|input| input.digest == digest);
            if input.is_none_or(|input| input.is_valid != Some(true))
                && let Some(content) = self.cache.extract_blob(&(caller, digest))
            {
                inputs.add_blob(digest, content).ok()?;
            } else {
                let input = input.filter(|input| input.is_valid != Some(false))?;
                inputs.attached.inputs.push(input.clone());
            }
        }
        for index in 0..inputs.attached.inputs.len() {
            let input = inputs.attached.inputs[index].clone();
            inputs.record_supplier(find_sole_caller(waiters));
            inputs.add_blob(input.digest, input.content.into()).ok()?;
            inputs.attached.frame_bytes = attached.frame_bytes;
        }
        (inputs.memory.add_bytes(inputs.attached.count_slack_bytes())).ok()?;
        Some(inputs)
    }

    /// Inverts [`Inputs::list_contents`]. Returns `None` while there is no memory.
    pub fn restore_inputs(
        &self,
        identity: IdentityRef<'_>,
        JobInputs(mut blobs): JobInputs,
    ) -> Option<Inputs> {
        let params = match identity.get_params_reference() {
            Some(_) => blobs.pop()?.1,
            None => Bytes::copy_from_slice(identity.params),
        };
        let mut inputs = self.create_inputs(params).ok()?;
        for (digest, content) in blobs {
            inputs.add_blob(digest, content.into()).ok()?;
        }
        Some(inputs)
    }

    pub fn has_capacity(&self, byte_count: u64) -> bool {
        self.budget.get_used_bytes() + byte_count <= self.budget.capacity_bytes
    }

    pub fn create_inputs(&self, params: Bytes) -> Result<Inputs, Refusal> {
        let mut memory = Reservation::new(&self.budget);
        memory.add_bytes(params.len())?;
        Ok(Inputs {
            params,
            blobs: Vec::new(),
            is_private: false,
            owner: None,
            attached: RetainedAttachments::default(),
            blob_bytes: 0,
            memory,
        })
    }

    pub fn reserve_results(
        &self,
        references: &[Reference],
    ) -> Result<Box<ReferencedResults>, Refusal> {
        let mut memory = Reservation::new(&self.budget);
        for reference in references {
            memory.add_bytes(reference.content.length as usize)?;
        }
        Ok(ReferencedResults::new(references, memory))
    }

    /// Returns the parameters of `identity`, or starts to pull them and returns `None`.
    pub fn request_params(
        &mut self,
        now: Time,
        key: Key,
        identity: IdentityRef<'_>,
        waiters: &Waiters,
        out: &mut impl Outbox,
    ) -> Result<Option<Bytes>, Reply> {
        let Some(reference) = identity.get_params_reference() else {
            return Ok(Some(Bytes::copy_from_slice(identity.params)));
        };
        check_params_reference(reference, reference.length as usize)?;
        let content = (self.cache).extract_blob(&(get_caller(waiters), reference.sha256));
        if content.is_none() {
            let (digest, length) = (reference.sha256, reference.length.into());
            self.start_fetch(now, key, digest, length, waiters, out);
        }
        Ok(content.map(|content| content.to_contiguous()))
    }

    fn start_fetch(
        &mut self,
        now: Time,
        key: Key,
        digest: Sha256Digest,
        max_length: u64,
        waiters: &Waiters,
        out: &mut impl Outbox,
    ) {
        let sources = waiters.iter_sources();
        (self.fetcher).start(now, key, digest, max_length, sources, &mut send_to(out));
        (self.fetcher).set_caller(&key, get_caller(waiters));
    }

    /// Takes pending blobs from the cache, and starts to pull as many of the others as it may.
    pub fn request_blobs(
        &mut self,
        now: Time,
        key: Key,
        fetch: &mut BlobFetch,
        waiters: &Waiters,
        referenced: Option<&ReferencedResults>,
        out: &mut impl Outbox,
    ) -> Result<(), Reply> {
        if let Some((digest, content)) = fetch.received_blob.take() {
            // A caller that has left may have supplied part of the blob.
            let supplier =
                find_sole_caller(waiters).filter(|&caller| waiters.has_had_only_caller(caller));
            let is_private = waiters.has_had_private_inputs();
            fetch.inputs.is_private |= is_private;
            if let Some(owner) = supplier.filter(|_| !is_private) {
                self.cache.insert_blob((owner, digest), content.clone());
            }
            fetch.inputs.record_supplier(supplier);
            fetch.inputs.add_blob(digest, content)?;
        }
        let caller = get_caller(waiters);
        while fetch.active_count < MAX_PARALLEL_FETCHES
            && let Some(digest) = fetch.pending_digests.pop()
        {
            if fetch.inputs.add_referenced_blob(digest, referenced)? {
                continue;
            }
            if let Some(content) = self.cache.extract_blob(&(caller, digest)) {
                fetch.inputs.record_supplier(Some(caller));
                fetch.inputs.add_blob(digest, content)?;
            } else {
                fetch.active_count += 1;
                self.start_fetch(now, key, digest, MAX_BLOB_BYTES as u64, waiters, out);
                // A submitted job's record needs each blob in one buffer.
                if !waiters.has_submitter() {
                    self.fetcher.keep_segments(key, digest);
                }
            }
        }
        Ok(())
    }
}

/// Smaller parameters travel inline, and a second spelling would be a second identity.
pub(crate) fn check_params_reference(
    reference: BlobReference,
    content_length: usize,
) -> Result<(), Reply> {
    let length = reference.length as usize;
    if length == content_length
        && (MAX_INLINE_PARAMS_BYTES + 1..=MAX_PARAMS_BYTES).contains(&length)
    {
        return Ok(());
    }
    let message = format!(
        "the parameter reference states {length} bytes; it must state the exact length, \
         above {MAX_INLINE_PARAMS_BYTES} and at most {MAX_PARAMS_BYTES}"
    );
    Err(Reply::new_failure(ErrorCode::InvalidParams, message))
}

pub(crate) fn convert_fetch_error(digest: &Sha256Digest, error: FetchError) -> Reply {
    let code = match error {
        FetchError::OutOfMemory { .. } => return Refusal::NoInputMemory.into(),
        FetchError::TooLarge { .. } => ErrorCode::TooLarge,
        FetchError::Missing | FetchError::Corrupt | FetchError::Stalled => ErrorCode::MissingBlob,
    };
    let message = format!("cannot fetch blob {}: {error}", hex::encode(digest));
    Reply::Failure(Failure::new(code, message))
}
