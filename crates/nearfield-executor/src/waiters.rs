//! The Interests that wait for one job, and what they ask of the scheduler together.

use std::time::Duration;

use nearfield_replication::JobDescription;
use nearfield_wire::link::{InterestUpdate, decode_token};
use nearfield_wire::{
    FaceId, Interest, InterestFlags, Lineage, Method, Priority, Reference, Sha256Digest, Time,
    Traceparent,
};
use smallvec::SmallVec;

use crate::reply::Reply;
use crate::scheduler::{DEFAULT_RANK, Flow, Rank, SchedulingOptions};

/// The flags that an [`InterestUpdate`] replaces.
const UPDATED_FLAGS: InterestFlags = InterestFlags::DETACH
    .union(InterestFlags::CHILD)
    .union(InterestFlags::SHARED)
    .union(InterestFlags::ABANDONED)
    .union(InterestFlags::SUBMITTED);

/// An Interest that has had no reply. Sending the reply consumes it.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub face: FaceId,
    pub token: u64,
    /// The last component of the Interest's name, which the reply repeats.
    pub name_digest: Sha256Digest,
    pub method: Method,
    pub flags: InterestFlags,
    pub priority: Priority,
    pub caller: u64,
    pub depth: u8,
    pub traceparent: Option<Box<Traceparent>>,
    /// The edge router has checked that the caller may use them.
    pub references: Box<[Reference]>,
    /// Another compute node has handed the job off, and has its inputs.
    pub is_handoff: bool,
    /// The call may have been answered on another path since its Interest was sent.
    pub is_delayed: bool,
    /// The Interest's timestamp on this node's clock, or zero if it has none.
    pub timestamp: Time,
    pub received_at: Time,
    pub deadline: Time,
    /// The job's last advance that was reported to this waiter.
    pub reported_advance: Option<Time>,
    /// For a lookup: no other node has the work, so only a saved outcome can answer it.
    pub has_queried_peers: bool,
    /// For a lookup: a node was silent, and the others have been asked again since its calls have moved.
    pub has_repeated_query: bool,
    /// For a lookup: the replicas have had no saved outcome at some time since it arrived.
    pub was_found_unsaved: bool,
    /// For a lookup: what the register of its job gives it unless an outcome is saved.
    pub job_reply: Option<Box<Reply>>,
    /// For a call of cancelled work: when its sender was first asked to confirm it.
    pub checked_at: Option<Time>,
}

impl Waiter {
    /// Returns `None` if `interest` has no PIT token, no digest or invalid references.
    pub fn new(now: Time, face: FaceId, interest: &Interest<'_>, is_handoff: bool) -> Option<Self> {
        Some(Self {
            face,
            token: decode_token(interest.token)?,
            name_digest: *interest.digest?,
            method: interest.options.method,
            flags: interest.flags,
            priority: interest.options.priority,
            caller: interest.options.caller,
            depth: interest.options.depth,
            traceparent: interest.options.traceparent.map(Box::new),
            references: Reference::decode_list(interest.options.references)
                .ok()?
                .into(),
            is_handoff,
            is_delayed: false,
            timestamp: Time::ZERO,
            received_at: now,
            deadline: now + Duration::from_millis(interest.lifetime_ms),
            reported_advance: None,
            has_queried_peers: false,
            has_repeated_query: false,
            was_found_unsaved: false,
            job_reply: None,
            checked_at: None,
        })
    }

    pub fn is_call(&self) -> bool {
        self.method.may_start_work()
    }

    pub fn has_arrived_by(&self, time: Option<Time>) -> bool {
        Some(self.received_at) <= time
    }

    pub fn is_detached_call(&self) -> bool {
        self.method == Method::Call && self.flags.contains(InterestFlags::DETACH)
    }

    pub fn is_submitter(&self) -> bool {
        self.method == Method::Submit
    }

    pub fn omits_content(&self) -> bool {
        self.flags.contains(InterestFlags::NO_CONTENT)
    }

    pub fn may_cancel_running(&self) -> bool {
        self.flags.contains(InterestFlags::MAY_CANCEL_RUNNING)
    }

    /// Returns whether no device but `caller` is behind the Interest.
    pub fn is_only_for(&self, caller: u64) -> bool {
        self.caller == caller && !self.flags.contains(InterestFlags::SHARED)
    }

    /// An overloaded edge router has sent the call only in case it needs no run.
    pub fn is_shed(&self) -> bool {
        self.flags.contains(InterestFlags::NO_NEW_WORK)
    }

    fn get_flow(&self) -> Flow {
        Flow {
            rank: Rank {
                is_child: self.flags.contains(InterestFlags::CHILD),
                priority: self.priority,
            },
            caller: self.caller,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Waiters {
    /// In order of arrival.
    entries: SmallVec<[Waiter; 1]>,
    /// The flow of a submit, or of a call that asked for `detach`. It outlives that call's face.
    detached_flow: Option<Flow>,
    /// Which of the two the job has had.
    is_submitted: bool,
    has_detached_call: bool,
    /// Another device has also asked for `detach`, or has shared a call that did.
    is_detached_shared: bool,
    /// The depth and the trace of that call.
    detached_depth: u8,
    detached_traceparent: Option<Box<Traceparent>>,
    /// A waiter has had [`InterestFlags::PRIVATE_INPUTS`]. Its segments may outlive it in a fetch.
    has_had_private_inputs: bool,
    /// The caller of the job's first call.
    first_caller: Option<u64>,
    /// Another caller has had a call. Its segments, too, may outlive it in a fetch.
    has_had_other_caller: bool,
    /// The job has had a call that was not delayed, a confirmed one, or a pending register.
    pub has_recent_call: bool,
}

impl Waiters {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Waiter> {
        self.entries.iter_mut()
    }

    pub fn iter_all(&self) -> impl Iterator<Item = &Waiter> {
        self.entries.iter()
    }

    pub fn has_lookup(&self) -> bool {
        !self.entries.iter().all(Waiter::is_call)
    }

    pub fn iter_calls(&self) -> impl Iterator<Item = &Waiter> + Clone {
        self.entries.iter().filter(|waiter| waiter.is_call())
    }

    /// Lists the links and tokens from which inputs can be pulled, other nodes before devices.
    pub fn iter_sources(&self) -> impl Iterator<Item = (FaceId, u64)> {
        let handoffs = self.iter_calls().filter(|waiter| waiter.is_handoff);
        let waiters = handoffs.chain(self.iter_calls().filter(|waiter| !waiter.is_handoff));
        waiters.map(|waiter| (waiter.face, waiter.token))
    }

    /// Returns the references of the first call that has any.
    pub fn find_references(&self) -> Option<&[Reference]> {
        let mut lists = self.iter_calls().map(|waiter| &*waiter.references);
        lists.find(|references| !references.is_empty())
    }

    pub fn has_had_private_inputs(&self) -> bool {
        self.has_had_private_inputs
    }

    /// Returns whether every call that the job has ever had was only for `caller`.
    pub fn has_had_only_caller(&self, caller: u64) -> bool {
        self.first_caller == Some(caller) && !self.has_had_other_caller
    }

    pub fn has_submitter(&self) -> bool {
        self.entries.iter().any(Waiter::is_submitter)
    }

    pub fn has_handoff(&self) -> bool {
        self.entries.iter().any(|waiter| waiter.is_handoff)
    }

    /// Returns when another node last handed the job to this one.
    pub fn get_handoff_time(&self) -> Option<Time> {
        let handoff = self.entries.iter().rfind(|waiter| waiter.is_handoff);
        handoff.map(|waiter| waiter.received_at)
    }

    /// Replaces an earlier waiter with the same face and token.
    pub fn add_waiter(&mut self, waiter: Waiter) {
        (self.entries).retain(|other| (other.face, other.token) != (waiter.face, waiter.token));
        self.has_had_private_inputs |= waiter.flags.contains(InterestFlags::PRIVATE_INPUTS);
        if waiter.is_call() {
            self.has_recent_call |= !waiter.is_delayed;
            let first_caller = *self.first_caller.get_or_insert(waiter.caller);
            self.has_had_other_caller |= !waiter.is_only_for(first_caller);
        }
        self.entries.push(waiter);
        self.record_detached_flow();
    }

    pub fn apply_update(&mut self, now: Time, face: FaceId, update: &InterestUpdate) {
        let is_updated = |waiter: &&mut Waiter| (waiter.face, waiter.token) == (face, update.token);
        if let Some(waiter) = self.entries.iter_mut().find(is_updated) {
            waiter.deadline = now + Duration::from_millis(update.lifetime_ms);
            waiter.priority = update.priority;
            waiter.flags = (waiter.flags - UPDATED_FLAGS) | (update.flags & UPDATED_FLAGS);
            self.has_had_other_caller |=
                waiter.is_call() && waiter.flags.contains(InterestFlags::SHARED);
        }
        self.record_detached_flow();
    }

    pub fn remove_waiters(
        &mut self,
        mut is_removed: impl FnMut(&Waiter) -> bool,
    ) -> SmallVec<[Waiter; 1]> {
        if !self.entries.iter().any(&mut is_removed) {
            return SmallVec::new();
        }
        let (removed, kept) = self.entries.drain(..).partition(is_removed);
        self.entries = kept;
        removed
    }

    pub fn has_call(&self) -> bool {
        self.detached_flow.is_some() || self.iter_calls().next().is_some()
    }

    pub fn has_only_delayed_calls(&self) -> bool {
        !self.has_recent_call && self.has_call()
    }

    /// Returns false if there is no call.
    pub fn are_all_calls(&self, predicate: fn(&Waiter) -> bool) -> bool {
        self.iter_calls().next().is_some() && self.iter_calls().all(predicate)
    }

    pub fn is_detached(&self) -> bool {
        self.detached_flow.is_some()
    }

    pub fn is_submitted(&self) -> bool {
        self.is_submitted
    }

    pub fn has_detached_call(&self) -> bool {
        self.has_detached_call
    }

    /// Returns whether only a submitted job needs the work, on this node or on one that has handed it off.
    pub fn is_only_submitted(&self, now: Time) -> bool {
        let is_submitted =
            |call: &Waiter| call.is_handoff && call.flags.contains(InterestFlags::SUBMITTED);
        let has_left = |call: &Waiter| {
            !call.is_submitter()
                && (call.deadline <= now || call.flags.contains(InterestFlags::ABANDONED))
        };
        (self.is_submitted || self.iter_calls().any(is_submitted))
            && !self.has_detached_call
            && self
                .iter_calls()
                .all(|call| is_submitted(call) || has_left(call))
    }

    /// Returns whether no device waits for the result, and none has asked for `detach`.
    pub fn is_abandoned(&self, now: Time) -> bool {
        self.get_deadline() <= now
    }

    /// Returns the latest deadline of the calls that still have a device behind them.
    pub fn get_deadline(&self) -> Time {
        let calls = self.iter_calls();
        let attended = calls.filter(|waiter| !waiter.flags.contains(InterestFlags::ABANDONED));
        match self.detached_flow {
            Some(_) => Time::MAX,
            None => (attended.map(|waiter| waiter.deadline).max()).unwrap_or(Time::ZERO),
        }
    }

    /// Returns for how long a router or a peer may repeat one of the calls. Submitted jobs do not count.
    pub fn compute_wait_duration(&self, now: Time) -> Duration {
        let deadlines = (self.iter_calls())
            .filter(|call| !call.is_submitter() && !call.flags.contains(InterestFlags::SUBMITTED))
            .map(|call| call.deadline);
        deadlines.fold(now, Time::max) - now
    }

    /// The work is charged to the first caller of the highest rank. It is a child if any caller is a
    /// function, whose worker waits for it whatever the other callers' priority.
    pub fn compute_options(&self) -> SchedulingOptions {
        let flows = (self.detached_flow.into_iter()).chain(self.iter_calls().map(Waiter::get_flow));
        let flow = flows.reduce(|best, flow| {
            let mut merged = if flow.rank > best.rank { flow } else { best };
            merged.rank.is_child = best.rank.is_child || flow.rank.is_child;
            merged
        });
        SchedulingOptions {
            flow: flow.unwrap_or(Flow {
                rank: DEFAULT_RANK,
                caller: 0,
            }),
            deadline: self.get_deadline(),
        }
    }

    /// Returns what the calls that the job's function makes inherit.
    pub fn compute_lineage(&self, has_private_inputs: bool) -> Lineage {
        let Flow { rank, caller } = self.compute_options().flow;
        let depths = self.iter_calls().map(|waiter| waiter.depth);
        Lineage {
            has_private_inputs,
            priority: rank.priority,
            caller,
            depth: depths.min().unwrap_or(self.detached_depth),
            traceparent: (self.detached_traceparent.iter())
                .chain(self.iter_calls().flat_map(|call| &call.traceparent))
                .map(|traceparent| **traceparent)
                .next(),
        }
    }

    /// Returns whether no device but `caller` has requested the work.
    pub fn is_requested_only_by(&self, caller: u64) -> bool {
        !self.has_other_detached_caller(Some(caller))
            && self.iter_calls().all(|waiter| waiter.is_only_for(caller))
    }

    /// Returns whether the job is detached for a device other than `caller`. `None` is every device.
    pub fn has_other_detached_caller(&self, caller: Option<u64>) -> bool {
        (self.detached_flow.zip(caller))
            .is_some_and(|(flow, caller)| flow.caller != caller || self.is_detached_shared)
    }

    /// Detaches the job on behalf of the devices that have submitted it.
    pub fn add_submission(&mut self, description: &JobDescription) {
        let rank = Rank {
            priority: description.priority,
            is_child: description.depth > 0,
        };
        if self.detached_flow.is_none() {
            self.detached_depth = description.depth;
            self.detached_traceparent = description.traceparent.map(Box::new);
        }
        let caller = description.caller;
        let flow = self.detached_flow.get_or_insert(Flow { rank, caller });
        flow.rank.priority = flow.rank.priority.max(rank.priority);
        self.is_detached_shared |= !description.is_requested_only_by(flow.caller);
        (self.is_submitted, self.has_recent_call) = (true, true);
    }

    /// Forgets the detached calls that are no longer waiters.
    pub fn reset_detached_flow(&mut self) {
        (self.detached_flow, self.detached_traceparent) = (None, None);
        (self.is_submitted, self.has_detached_call) = (false, false);
        self.is_detached_shared = false;
        self.record_detached_flow();
    }

    fn record_detached_flow(&mut self) {
        let is_detached =
            |call: &&Waiter| call.is_submitter() || call.flags.contains(InterestFlags::DETACH);
        let detached = self.iter_calls().find(is_detached);
        if let Some(call) = detached.filter(|_| self.detached_flow.is_none()) {
            let traceparent = call.traceparent.clone();
            (self.detached_flow, self.detached_depth) = (Some(call.get_flow()), call.depth);
            self.detached_traceparent = traceparent;
        }
        let submitters = self.iter_calls().filter(|call| call.is_submitter());
        if let Some(priority) = submitters.map(|call| call.priority).max()
            && let Some(Flow { rank, .. }) = &mut self.detached_flow
        {
            rank.priority = rank.priority.max(priority);
        }
        if let Some(Flow { caller, .. }) = self.detached_flow {
            self.is_submitted |= self.has_submitter();
            let has_detached_call =
                (self.iter_calls().filter(is_detached)).any(|call| !call.is_submitter());
            self.has_detached_call |= has_detached_call;
            let is_shared =
                (self.iter_calls().filter(is_detached)).any(|call| !call.is_only_for(caller));
            self.is_detached_shared |= is_shared;
        }
    }
}
