//! A PIT entry: one identity with its waiters.

use std::rc::Rc;

use nearfield_wire::{
    Attachments, FaceId, Failure, IdentityRef, InterestFlags, Method, Sha256Digest, Time,
    compute_parameters_digest,
};

use super::face::{Face, Usage};
use super::inputs::{BlobSearch, InputState};
use super::scheduling::SchedulingOptions;
use super::target::Target;
use super::waiter::{NameDigest, Waiter};
use crate::LocalTrace;

/// What each merged waiter is charged.
pub const WAITER_USAGE: Usage = Usage {
    requests: 1,
    bytes: 0,
};

/// Where an entry may be forwarded. Only requests of equal scope merge.
///
/// An entry that has crossed a zone boundary never crosses again, and only such an entry has another
/// zone router as a waiter, so entries cannot wait on each other in a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The request is from this zone.
    Origin,
    /// The request is from another zone router.
    Crossed,
    /// An overloaded edge router asks only for a saved result or a pending execution.
    Shed,
}

/// An entry's weight in an edge router's limits, negated once it no longer counts against them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowState(i8);

impl WindowState {
    pub const EXEMPT: Self = Self(0);

    #[inline]
    pub fn new_in_flight(weight: usize) -> Self {
        Self(weight.try_into().unwrap_or(i8::MAX))
    }

    #[inline]
    pub fn is_in_flight(self) -> bool {
        self.0 > 0
    }

    #[inline]
    pub fn get_weight(self) -> u32 {
        self.0.unsigned_abs().into()
    }

    #[inline]
    pub fn release(&mut self) {
        self.0 = -self.0.abs();
    }
}

#[derive(Debug)]
pub struct Entry {
    pub target: Rc<Target>,
    pub params: Box<[u8]>,
    pub short_hash: u32,
    pub scope: Scope,
    pub window_state: WindowState,
    /// Charged for the entry until it ends, even if its own waiter leaves earlier.
    pub creator: Rc<Face>,
    pub first_waiter: Option<Waiter>,
    /// The entry's creation, until the first report.
    pub last_progress: Time,
    pub has_progress: bool,
    /// The entry has never had a next hop.
    pub awaits_first_route: bool,
    pub extension: Option<Box<Extension>>,
}

// With its list links, index slot and allocator rounding, an entry must fit in 256 bytes.
const _: () = assert!(size_of::<Entry>() <= 144);

/// State that an entry with one waiter and one next hop does not need.
#[derive(Debug, Default)]
pub struct Extension {
    pub merged: MergedWaiters,
    pub inputs: InputState,
    pub result: PendingResult,
    retries: Option<Box<Retries>>,
    /// `None` while the first waiter alone determines the scheduling options.
    scheduling_state: Option<SchedulingState>,
    expired_waiter: ExpiredWaiter,
}

/// The waiters after the first.
#[derive(Debug, Default)]
pub struct MergedWaiters {
    pub waiters: Vec<Waiter>,
    pub earliest_deadline: Option<Time>,
}

#[derive(Debug, Default)]
pub struct PendingResult {
    /// The trace of the large result that is being fetched.
    pub fetched_trace: Option<LocalTrace>,
    /// It may have been deleted, so it is not cached, and no request merges into the entry.
    pub is_invalidated: bool,
    /// No waiter needs the result's bytes.
    pub omits_content: bool,
}

/// What the entry's Interests still need from a first waiter whose deadline has passed.
#[derive(Debug, Default)]
struct ExpiredWaiter {
    method: Method,
    /// Set if it stated a wrong digest.
    stated_digest: Option<Sha256Digest>,
}

#[derive(Debug)]
pub struct SchedulingState {
    pub current: SchedulingOptions,
    /// What the next hops were last told.
    pub sent: SchedulingOptions,
}

/// State of an entry that has needed more than one next hop.
#[derive(Debug, Default)]
pub struct Retries {
    /// The next hops that were asked before the current one.
    pub out_records: Vec<OutRecord>,
    /// The reply for the waiters if no other next hop remains.
    pub last_refusal: Option<Failure>,
    /// The entry has used its one move outside the retry budget.
    pub has_moved: bool,
    /// The current next hop may be applying the entry's cancellation, so no other is asked.
    pub is_pinned: bool,
    /// The next hop that has last asked for a confirmation.
    pub checking_face: Option<FaceId>,
    /// A next hop without a route has been asked for the saved outcome.
    pub has_queried_storage: bool,
}

/// An earlier Interest of an entry.
#[derive(Clone, Copy, Debug)]
pub struct OutRecord {
    pub face: FaceId,
    /// Otherwise the next hop has not answered, and its reply is still accepted.
    pub is_refused: bool,
}

impl Entry {
    #[inline]
    pub fn get_identity(&self) -> IdentityRef<'_> {
        self.target.to_identity(&self.params)
    }

    /// Returns the last name component of the entry's Interests. It only selects next hops.
    ///
    /// It is recomputed unless the first waiter has it, because only a refusal or a failover needs
    /// it a second time, and storing it would enlarge every entry.
    #[inline]
    pub fn compute_digest(&self) -> Sha256Digest {
        match &self.first_waiter {
            Some(Waiter {
                name_digest: NameDigest::Canonical(digest),
                ..
            }) => *digest,
            _ => self
                .extension
                .as_ref()
                .and_then(|extension| extension.expired_waiter.stated_digest)
                .unwrap_or_else(|| compute_parameters_digest(&self.params)),
        }
    }

    /// Removes the first waiter if its deadline has passed.
    pub fn expire_first_waiter(&mut self, now: Time) -> Option<Waiter> {
        self.ensure_scheduling_state();
        let waiter = self
            .first_waiter
            .take_if(|waiter| waiter.get_expiry() <= now)?;
        self.ensure_extension().expired_waiter.method = waiter.method;
        if let NameDigest::Canonical(digest) = waiter.name_digest
            && digest != self.compute_digest()
        {
            self.ensure_extension().expired_waiter.stated_digest = Some(digest);
        }
        Some(waiter)
    }

    /// Each request but a call has its own entry, which nothing merges into.
    #[inline]
    pub fn get_method(&self) -> Method {
        match (&self.first_waiter, &self.extension) {
            (Some(waiter), _) => waiter.method,
            (None, extension) => extension
                .as_ref()
                .map_or(Method::Call, |state| state.expired_waiter.method),
        }
    }

    #[inline]
    pub fn is_invalidated(&self) -> bool {
        self.extension
            .as_ref()
            .is_some_and(|state| state.result.is_invalidated)
    }

    /// Whether the entry's Interests need an execution slot.
    #[inline]
    pub fn may_start_work(&self) -> bool {
        self.get_method().may_start_work() && self.scope != Scope::Shed
    }

    #[inline]
    pub fn get_scheduling_options(&self) -> SchedulingOptions {
        let scheduling_state = self
            .extension
            .as_ref()
            .and_then(|state| state.scheduling_state.as_ref());
        (scheduling_state.map(|scheduling_state| scheduling_state.current))
            .or_else(|| {
                self.first_waiter
                    .as_ref()
                    .map(Waiter::get_scheduling_options)
            })
            .expect("the scheduling options are recorded before the first waiter leaves")
    }

    pub fn ensure_scheduling_state(&mut self) -> &mut SchedulingState {
        let current = self.get_scheduling_options();
        self.ensure_extension()
            .scheduling_state
            .get_or_insert(SchedulingState {
                current,
                sent: current,
            })
    }

    pub fn raise_scheduling_options(&mut self, scheduling: SchedulingOptions) {
        let current = &mut self.ensure_scheduling_state().current;
        *current = current.merge(scheduling);
    }

    #[inline]
    pub fn get_usage(&self) -> Usage {
        Usage {
            requests: 1,
            bytes: self.params.len()
                + self.extension.as_ref().map_or(0, |state| {
                    state.inputs.attached_bytes + state.inputs.references.len()
                }),
        }
    }

    #[inline]
    pub fn get_attachments(&self) -> Attachments<'_> {
        let extension = self.extension.as_ref();
        extension
            .and_then(|state| Attachments::new(&state.inputs.attachments))
            .unwrap_or_default()
    }

    #[inline]
    pub fn get_references(&self) -> &[u8] {
        (self.extension.as_ref()).map_or(&[], |state| &state.inputs.references)
    }

    #[inline]
    pub fn has_private_inputs(&self) -> bool {
        (self.extension.as_ref()).is_some_and(|state| state.inputs.is_private)
    }

    #[inline]
    pub fn omits_content(&self) -> bool {
        (self.extension.as_ref()).is_some_and(|state| state.result.omits_content)
    }

    /// Whether the entry's Interests ask for all that `waiter` needs, and supply its `references`.
    /// Otherwise the two requests merge at the executor, where an invalid reference fails only its own.
    #[inline]
    pub fn can_serve(&self, waiter: &Waiter, references: &[u8]) -> bool {
        waiter.method == Method::Cancel
            || (self.get_references() == references
                && self.has_private_inputs() == waiter.has_private_inputs()
                && (waiter.omits_content() || !self.omits_content()))
    }

    /// Whether the edge router that created the entry has found the identity's replica unusable.
    #[inline]
    pub fn is_replica_suspected(&self) -> bool {
        self.first_waiter
            .as_ref()
            .is_some_and(|waiter| waiter.flags.contains(InterestFlags::SUSPECTED))
    }

    pub fn ensure_extension(&mut self) -> &mut Extension {
        self.extension.get_or_insert_default()
    }

    pub fn ensure_retries(&mut self) -> &mut Retries {
        self.ensure_extension().retries.get_or_insert_default()
    }

    #[inline]
    pub fn get_retries(&self) -> Option<&Retries> {
        self.extension.as_ref()?.retries.as_deref()
    }

    #[inline]
    pub fn get_out_records(&self) -> &[OutRecord] {
        self.get_retries()
            .map_or(&[], |retries| &retries.out_records)
    }

    #[inline]
    pub fn has_used_face(&self, face: FaceId) -> bool {
        (self.get_out_records().iter()).any(|record| record.face == face)
    }

    /// Lists the earlier next hops that still owe a reply.
    #[inline]
    pub fn iter_unanswered_faces(&self) -> impl Iterator<Item = FaceId> {
        let records = self.get_out_records().iter();
        records.filter_map(|record| (!record.is_refused).then_some(record.face))
    }

    pub fn is_pinned(&self) -> bool {
        self.get_retries().is_some_and(|retries| retries.is_pinned)
    }

    pub fn get_checking_face(&self) -> Option<FaceId> {
        self.extension.as_ref()?.retries.as_ref()?.checking_face
    }

    pub fn get_last_refusal(&self) -> Option<&Failure> {
        self.get_retries()?.last_refusal.as_ref()
    }

    /// Whether no caller can use the entry's result, so that a compute node would drop its Interest.
    pub fn is_stale(&self, now: Time) -> bool {
        let SchedulingOptions {
            deadline, flags, ..
        } = self.get_scheduling_options();
        !flags.contains(InterestFlags::DETACH)
            && (flags.contains(InterestFlags::ABANDONED) || deadline <= now)
    }

    /// Returns the latest time at which a caller is known to have waited. A detached request needs no
    /// caller once it is pending on a node, which its progress shows.
    #[inline]
    pub fn compute_timestamp(&self) -> Time {
        let flags = self.get_scheduling_options().flags;
        let progress = (self.has_progress && flags.contains(InterestFlags::DETACH))
            .then_some(self.last_progress);
        let timestamps = self.iter_waiters().map(Waiter::get_timestamp);
        timestamps
            .chain(progress)
            .max()
            .unwrap_or(self.last_progress)
    }

    pub fn get_merged_waiters(&self) -> &[Waiter] {
        self.extension
            .as_ref()
            .map_or(&[], |extension| &extension.merged.waiters)
    }

    pub fn iter_waiters(&self) -> impl Iterator<Item = &Waiter> {
        self.first_waiter.iter().chain(self.get_merged_waiters())
    }

    pub fn iter_waiters_mut(&mut self) -> impl Iterator<Item = &mut Waiter> {
        let merged = self
            .extension
            .iter_mut()
            .flat_map(|state| &mut state.merged.waiters);
        self.first_waiter.iter_mut().chain(merged)
    }

    pub fn merge_waiter(&mut self, mut waiter: Waiter) {
        waiter.is_merged = true;
        self.raise_scheduling_options(waiter.get_scheduling_options());
        let extension = self.ensure_extension();
        extension.merged.earliest_deadline = Some(
            waiter
                .get_expiry()
                .min(extension.merged.earliest_deadline.unwrap_or(Time::MAX)),
        );
        extension.merged.waiters.push(waiter);
    }

    #[inline]
    pub fn get_earliest_deadline(&self) -> Time {
        let first = self
            .first_waiter
            .as_ref()
            .map_or(Time::MAX, Waiter::get_expiry);
        let merged = self
            .extension
            .as_ref()
            .and_then(|extension| extension.merged.earliest_deadline);
        first.min(merged.unwrap_or(Time::MAX))
    }

    pub fn ensure_blob_search(&mut self, digest: Sha256Digest) -> &mut BlobSearch {
        let searches = &mut self.ensure_extension().inputs.blob_searches;
        searches.entry(digest).or_default()
    }

    /// Returns the waiter for the next hop's next sample, if the entry has had a transfer.
    pub fn find_unmeasured_source(&self) -> Option<(FaceId, u64)> {
        let sampler = self.extension.as_ref()?.inputs.sampler.as_ref()?;
        let waiters = self.iter_waiters().filter(|waiter| waiter.is_interested());
        sampler.find_unmeasured_source(waiters.filter_map(Waiter::get_link))
    }

    /// Returns the earliest waiter that is not silent and has not failed to supply the blob `digest`.
    pub fn find_live_source(&self, now: Time, digest: &Sha256Digest) -> Option<(FaceId, u64)> {
        let extension = self.extension.as_ref();
        let search = extension.and_then(|extension| extension.inputs.blob_searches.get(digest));
        (self.iter_waiters())
            .filter(|waiter| !waiter.face.is_silent_device(now))
            .filter_map(Waiter::get_link)
            .find(|link| search.is_none_or(|search| !search.penalties.contains_key(link)))
    }

    /// Selects the earliest waiter among those that have stalled least: on the blob `digest`, and
    /// then on any blob. Among those, devices that have probed since the latest stall began come first.
    pub fn select_blob_source(&self, digest: &Sha256Digest) -> Option<(FaceId, u64)> {
        let inputs = self.extension.as_ref().map(|extension| &extension.inputs);
        let search = inputs.and_then(|inputs| inputs.blob_searches.get(digest));
        let get_penalty =
            |link: &(FaceId, u64)| search.and_then(|search| search.penalties.get(link).copied());
        let get_rank = |link: &(FaceId, u64)| {
            let stall_count = inputs.and_then(|inputs| inputs.stall_counts.get(link).copied());
            (get_penalty(link), stall_count)
        };
        let stall_start = inputs.map_or(Time::ZERO, |inputs| inputs.stall_start);
        let links = || {
            let probing_waiters = (self.iter_waiters())
                .filter(move |waiter| waiter.face.probed_at.get() >= stall_start);
            (probing_waiters.chain(self.iter_waiters())).filter_map(Waiter::get_link)
        };
        let fastest_link = inputs.and_then(|inputs| inputs.sampler.as_ref()?.get_fastest_source());
        (fastest_link.filter(|&fastest| links().any(|link| link == fastest)))
            .into_iter()
            .chain(links())
            .find(|link| get_rank(link) == (None, None))
            .or_else(|| {
                links()
                    .filter(|link| get_penalty(link) != Some(BlobSearch::EXCLUDED))
                    .min_by_key(get_rank)
            })
    }
}
