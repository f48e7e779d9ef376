//! Answers a canonical request from the content store, merges it, or creates its PIT entry.

use std::collections::btree_map;
use std::hash::BuildHasher;
use std::rc::Rc;

use bytes::Bytes;
use nearfield_wire::{
    Attachments, ErrorCode, IdentityRef, InterestFlags, Method, Outbox, Sha256Digest, Source, Time,
    Trace,
};

use super::Forwarder;
use super::invalidation::compute_cached_age;
use crate::Observer;
use crate::blobs::Inputs;
use crate::replier::{Reply, Request};
use crate::table::entry::{Entry, Scope, WAITER_USAGE, WindowState};
use crate::table::entry_id::EntryId;
use crate::table::face::Face;
use crate::table::inputs::Upload;
use crate::table::waiter::{MAX_WAITERS, Waiter};

/// What a request brings besides its identity.
pub struct IncomingRequest<'a> {
    pub waiter: Waiter,
    pub scope: Scope,
    /// Content that the router must serve for the requester.
    pub uploads: Vec<(Sha256Digest, Bytes)>,
    pub attachments: Attachments<'a>,
    /// As [`InterestOptions::references`](nearfield_wire::InterestOptions::references).
    pub references: &'a [u8],
    /// The progress timeout of a new entry counts from here.
    pub last_progress: Time,
    /// The result of [`Forwarder::prepare_lookup`], if admission has called it for this identity.
    pub short_hash: Option<u32>,
}

impl IncomingRequest<'_> {
    #[inline]
    pub fn new(now: Time, waiter: Waiter) -> Self {
        Self {
            waiter,
            scope: Scope::Origin,
            uploads: Vec::new(),
            attachments: Attachments::default(),
            references: &[],
            last_progress: now,
            short_hash: None,
        }
    }
}

impl<O: Observer> Forwarder<O> {
    pub(super) fn look_up_request(
        &mut self,
        now: Time,
        incoming: IncomingRequest<'_>,
        request: Request<'_>,
        out: &mut impl Outbox,
    ) {
        let IncomingRequest {
            waiter,
            mut scope,
            mut uploads,
            mut attachments,
            references,
            last_progress,
            short_hash,
        } = incoming;
        let identity = request.get_identity();
        let short_hash = short_hash.unwrap_or_else(|| self.compute_short_hash(identity));
        debug_assert_eq!(short_hash, self.compute_short_hash(identity));
        let is_compatible = |entry: &Entry| entry.can_serve(&waiter, references);
        // An Interest for pending work may be a retransmission, whose refusal would fail the call.
        if waiter.face.id.is_some()
            && let Err(failure) = self.check_admission(waiter.arrived_at)
            && (self
                .pit
                .find_identity(short_hash, identity, scope, is_compatible))
            .is_none()
        {
            return (self.replier).send_reply(now, waiter, request, Reply::Failure(&failure), out);
        }
        // Zone routers that answered each other from their content stores could refill one that a
        // deletion has just cleared.
        if scope != Scope::Crossed
            && self.fib.has_fresh_versions(now)
            && waiter.method != Method::Cancel
            && let Some((content, node, expiry)) =
                self.content_store
                    .find(now, short_hash, identity, !waiter.omits_content())
            && !waiter.has_home_search()
        {
            self.replier.statistics.cache_hits += 1;
            let trace = Trace {
                source: Source::Cached,
                node,
                age_seconds: Some(compute_cached_age(now, &self.fib, request.target, expiry)),
                ..Trace::default()
            };
            return self.replier.send_reply(
                now,
                waiter,
                request,
                Reply::Result(content, trace),
                out,
            );
        }

        let pending = self
            .pit
            .find_identity(short_hash, identity, scope, is_compatible);
        if pending.is_some_and(|id| is_forbidden_cancellation(&waiter, self.pit.get(id))) {
            let message = "another device has requested this work, and the caller's token has no right to cancel it";
            let failure = self.replier.create_failure(ErrorCode::Forbidden, message);
            return self
                .replier
                .send_reply(now, waiter, request, Reply::Failure(&failure), out);
        }
        let mut pending = pending.filter(|_| waiter.method == Method::Call);
        if pending.is_none()
            && !(self.shedder).admit_new_work(
                now,
                &mut self.fib,
                &waiter,
                request.target,
                attachments,
            )
        {
            self.replier.statistics.shed += 1;
            // The uploads stay, because the request may join a job whose other sources leave.
            (scope, attachments) = (Scope::Shed, Attachments::default());
            pending = self
                .pit
                .find_identity(short_hash, identity, scope, is_compatible)
                .filter(|_| waiter.method == Method::Call);
        }
        if let Some(extension) = pending.and_then(|id| self.pit.get(id).extension.as_ref()) {
            uploads.retain(|(digest, _)| !extension.inputs.uploads.contains_key(digest));
        }
        let upload_bytes: usize = uploads.iter().map(|(_, content)| content.len()).sum();
        let new_bytes = upload_bytes
            + uploads.len() * Upload::OVERHEAD_BYTES
            + if pending.is_some() {
                0
            } else {
                request.params.len() + attachments.count_bytes() + references.len()
            };
        if let Some((name, limit)) = self.find_exceeded_limit(&waiter.face, pending, new_bytes) {
            let failure = self.replier.create_failure(
                ErrorCode::Busy,
                format!("the request would exceed the router's {name} of {limit}"),
            );
            return self
                .replier
                .send_reply(now, waiter, request, Reply::Failure(&failure), out);
        }

        let inputs = match pending {
            None if waiter.method.may_start_work() && scope != Scope::Shed => {
                let is_private = waiter.has_private_inputs();
                (self.blob_relay.cache).collect_attachments(
                    attachments,
                    &uploads,
                    waiter.caller,
                    is_private,
                )
            }
            _ => Some(Inputs::default()),
        };
        let Some(inputs) = inputs else {
            (self.shedder).record_admitted_offer(now, &mut self.fib, &waiter, request.target);
            return self.replier.request_offered_inputs(waiter, request, out);
        };
        if pending.is_none() && waiter.flags.contains(InterestFlags::SUSPECTED) {
            // Most requests bypass a zone router, so it may not have noticed silent nodes.
            self.liveness.probe_idle_hops(now, &mut self.fib, out);
        }

        self.waiter_count += 1;
        let is_source = waiter.get_link().is_some();
        let owner = (!uploads.is_empty()).then(|| waiter.face.clone());
        let id = match pending {
            Some(id) => self.merge_waiter(id, waiter),
            None => self.create_entry(
                last_progress,
                waiter,
                request,
                short_hash,
                scope,
                (inputs, upload_bytes, references),
            ),
        };
        if let Some(owner) = owner {
            self.store_uploads(id, &owner, uploads);
        }
        if pending.is_none() && scope != Scope::Shed {
            (self.shedder).add_entry(&mut self.fib, self.pit.get_mut(id), new_bytes);
        }
        self.schedule_expiry(now, id);
        match pending {
            Some(_) => {
                self.send_update(now, id, out);
                if is_source {
                    self.announce_source(now, id, out);
                }
            }
            None => self.forward_new_entry(now, id, out),
        }
    }

    /// Returns the short hash of `identity`, and starts loading what its lookup will read.
    #[inline]
    pub(super) fn prepare_lookup(&self, identity: IdentityRef<'_>) -> u32 {
        let short_hash = self.compute_short_hash(identity);
        self.content_store.prefetch_bucket(short_hash);
        short_hash
    }

    #[inline]
    fn compute_short_hash(&self, identity: IdentityRef<'_>) -> u32 {
        self.hasher.hash_one(identity) as u32 & self.config.short_hash_mask
    }

    fn merge_waiter(&mut self, id: EntryId, waiter: Waiter) -> EntryId {
        self.replier.statistics.merged += 1;
        waiter.face.add_request(waiter.get_key(id), id);
        self.faces.add_usage(&waiter.face, WAITER_USAGE);
        self.pit.get_mut(id).merge_waiter(waiter);
        id
    }

    #[inline]
    fn create_entry(
        &mut self,
        last_progress: Time,
        waiter: Waiter,
        request: Request<'_>,
        short_hash: u32,
        scope: Scope,
        (inputs, upload_bytes, references): (Inputs, usize, &[u8]),
    ) -> EntryId {
        let (omits_content, is_private) = (waiter.omits_content(), waiter.has_private_inputs());
        let mut entry = Entry {
            target: request.target.clone(),
            params: request.params.into(),
            short_hash,
            scope,
            window_state: WindowState::EXEMPT,
            creator: waiter.face.clone(),
            last_progress,
            has_progress: false,
            awaits_first_route: false,
            first_waiter: Some(waiter),
            extension: None,
        };
        if omits_content || is_private || !references.is_empty() {
            let extension = entry.ensure_extension();
            extension.result.omits_content = omits_content;
            extension.inputs.references = references.into();
            extension.inputs.is_private = is_private;
        }
        if !inputs.attachments.is_empty() {
            entry.ensure_extension().inputs.attachments = inputs.attachments;
            entry.ensure_extension().inputs.attached_bytes =
                entry.get_attachments().count_bytes() - upload_bytes + inputs.slack_bytes;
        }
        (self.retry_budget).record_request(entry.get_attachments().count_bytes());
        self.faces.add_usage(&entry.creator, entry.get_usage());
        let id = self.pit.insert(entry);
        for waiter in self.pit.get(id).iter_waiters() {
            waiter.face.add_request(waiter.get_key(id), id);
        }
        id
    }

    fn store_uploads(
        &mut self,
        id: EntryId,
        owner: &Rc<Face>,
        uploads: Vec<(Sha256Digest, Bytes)>,
    ) {
        let extension = self.pit.get_mut(id).ensure_extension();
        for (digest, content) in uploads {
            if let btree_map::Entry::Vacant(slot) = extension.inputs.uploads.entry(digest) {
                let upload = slot.insert(Upload {
                    content,
                    owner: owner.clone(),
                });
                self.faces.add_usage(owner, upload.get_usage());
            }
        }
    }

    /// Returns the name and value of a limit that one more request with `new_bytes` would exceed.
    #[inline]
    fn find_exceeded_limit(
        &self,
        face: &Face,
        pending: Option<EntryId>,
        new_bytes: usize,
    ) -> Option<(&'static str, usize)> {
        let limits = &self.config.limits;
        let (total, own) = (self.faces.get_total_usage(), face.get_usage());
        if face.is_device() && own.requests >= limits.max_device_requests {
            Some(("max_device_requests", limits.max_device_requests))
        } else if face.is_device() && own.bytes + new_bytes > limits.max_device_bytes {
            Some(("max_device_bytes", limits.max_device_bytes))
        } else if total.requests >= limits.max_pending_requests {
            Some(("max_pending_requests", limits.max_pending_requests))
        } else if total.bytes + new_bytes > limits.max_pending_bytes {
            Some(("max_pending_bytes", limits.max_pending_bytes))
        } else if pending
            .is_some_and(|id| self.pit.get(id).get_merged_waiters().len() >= MAX_WAITERS)
        {
            Some(("waiter limit per identity", MAX_WAITERS))
        } else {
            None
        }
    }
}

/// Whether `waiter` would cancel other callers' work in `entry` without the right to do so. The
/// executor checks this too, but may not yet have heard of the entry's latest waiter.
fn is_forbidden_cancellation(waiter: &Waiter, entry: &Entry) -> bool {
    waiter.method == Method::Cancel
        && !waiter.flags.contains(InterestFlags::MAY_CANCEL_RUNNING)
        && (entry
            .get_scheduling_options()
            .merge(waiter.get_scheduling_options())
            .flags)
            .contains(InterestFlags::SHARED)
}
