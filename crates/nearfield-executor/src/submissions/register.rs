//! This node's requests to the registers of jobs. Those of one job run in turn, so each sees every
//! update that was complete when it was made.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use nearfield_replication::{
    Engine, FailureReason, JobInputs, JobRecord, JobRequest, JobUpdate, ResetResult, Storage,
};
use nearfield_wire::{Identity, Key, Time};

use crate::peer_message::QueryResult;
use crate::queries::CancellationRequest;
use crate::waiters::Waiter;

/// What the executor does with the record.
#[derive(Debug)]
pub(crate) enum Continuation {
    /// Answers the submitters.
    Acceptance,
    /// Gives this node a job of the identity, if it is pending. With `expects_outcome`, that job
    /// needs no inputs.
    Start {
        expects_outcome: bool,
    },
    /// Lets the granted claim with `claim_id` run, if the job is pending.
    Grant {
        claim_id: u64,
        attempt: u8,
    },
    /// Starts the job again if a later submit has kept it pending.
    Completion,
    /// Answers a lookup that has found no job in any node's memory.
    Lookup(Waiter, QueryResult),
    /// Plans a cancellation, whose first round has had this result. The record is locked or only read.
    Preparation(Box<CancellationRequest>, QueryResult),
    Cancellation(Box<CancellationRequest>),
    /// Clears the job's error, and reports the reset of its outcome.
    Reset(ResetResult),
}

pub(crate) struct Conclusion {
    pub identity: Identity,
    pub continuation: Continuation,
    pub result: Result<Option<JobRecord>, FailureReason>,
    pub inputs: Option<JobInputs>,
}

struct Queue {
    identity: Identity,
    /// The first is in progress.
    requests: VecDeque<(JobRequest, Vec<Continuation>)>,
}

#[derive(Default)]
pub(crate) struct RegisterClient {
    queues: BTreeMap<Key, Queue>,
    conclusions: VecDeque<Conclusion>,
    /// The completions that have found no quorum. The outcome may expire before one is back.
    failed_completions: Vec<(Identity, JobRequest)>,
    /// The jobs that a backup lists as cancelled. Older disks may have them as pending.
    cancelled_ids: BTreeSet<u64>,
    lookup_count: usize,
}

impl RegisterClient {
    pub fn is_idle(&self) -> bool {
        self.queues.is_empty() && self.failed_completions.is_empty()
    }

    pub fn has_request(&self, key: Key) -> bool {
        self.queues.contains_key(&key)
    }

    pub fn count_lookups(&self) -> usize {
        self.lookup_count
    }

    /// Returns whether an exit would interrupt an update or a cancellation.
    pub fn has_update(&self) -> bool {
        let mut requests = self.queues.values().flat_map(|queue| &queue.requests);
        requests.any(|(request, continuations)| {
            matches!(request, JobRequest::Update(..))
                || (continuations.iter()).any(|next| matches!(next, Continuation::Preparation(..)))
        })
    }

    pub fn iter_cancellations_mut(&mut self) -> impl Iterator<Item = &mut CancellationRequest> {
        let requests = self
            .queues
            .values_mut()
            .flat_map(|queue| &mut queue.requests);
        (requests.flat_map(|(_, continuations)| continuations)).filter_map(|next| match next {
            Continuation::Preparation(request, _) | Continuation::Cancellation(request) => {
                Some(&mut **request)
            }
            _ => None,
        })
    }

    /// Returns whether this node has found the job pending, and is transferring its inputs.
    pub fn is_loading(&self, key: Key) -> bool {
        (self.queues.get(&key)).is_some_and(|queue| queue.requests[0].0 == JobRequest::Load)
    }

    pub fn iter_loading_keys(&self) -> impl Iterator<Item = Key> {
        (self.queues.keys().copied()).filter(|key| self.is_loading(*key))
    }

    /// From now on, a request that finds one of these jobs pending cancels it before it concludes.
    pub fn add_cancelled_ids(&mut self, ids: impl Iterator<Item = u64>) {
        self.cancelled_ids.extend(ids);
    }

    pub fn is_cancelled(&self, id: u64) -> bool {
        self.cancelled_ids.contains(&id)
    }

    pub fn start_read(
        &mut self,
        now: Time,
        identity: Identity,
        continuation: Continuation,
        engine: &mut Engine<impl Storage>,
    ) {
        self.start_request(now, identity, JobRequest::Read, continuation, engine);
    }

    pub fn start_update(
        &mut self,
        now: Time,
        identity: Identity,
        update: JobUpdate,
        continuation: Continuation,
        engine: &mut Engine<impl Storage>,
    ) {
        let request = JobRequest::Update(update, JobInputs::default());
        self.start_request(now, identity, request, continuation, engine);
    }

    pub fn start_request(
        &mut self,
        now: Time,
        identity: Identity,
        request: JobRequest,
        continuation: Continuation,
        engine: &mut Engine<impl Storage>,
    ) {
        self.lookup_count += usize::from(matches!(continuation, Continuation::Lookup(..)));
        let queue = self.queues.entry(identity.compute_key()).or_insert(Queue {
            identity,
            requests: VecDeque::new(),
        });
        let has_started_last = queue.requests.len() == 1;
        match queue.requests.back_mut() {
            Some((JobRequest::Read, continuations))
                if request == JobRequest::Read && !has_started_last =>
            {
                continuations.push(continuation)
            }
            Some(_) => queue.requests.push_back((request, vec![continuation])),
            None => {
                engine.start_job_request(now, queue.identity.clone(), request.clone());
                queue.requests.push_back((request, vec![continuation]));
            }
        }
    }

    /// The request in progress for `key` has ended.
    pub fn handle_result(
        &mut self,
        now: Time,
        key: Key,
        result: Result<Option<JobRecord>, FailureReason>,
        inputs: Option<JobInputs>,
        engine: &mut Engine<impl Storage>,
    ) {
        let queue = self.queues.get_mut(&key).expect("the job has a request");
        if let Ok(Some(job)) = &result
            && job.is_pending()
            && self.cancelled_ids.contains(&job.id)
        {
            let generation = job.generation;
            let update = JobUpdate::Cancel { generation };
            queue.requests[0].0 = JobRequest::Update(update, JobInputs::default());
        } else if let Some((request, continuations)) = queue.requests.pop_front() {
            if result.is_err() && matches!(continuations[..], [Continuation::Completion]) {
                (self.failed_completions).push((queue.identity.clone(), request));
            }
            for continuation in continuations {
                self.lookup_count -= usize::from(matches!(continuation, Continuation::Lookup(..)));
                self.conclusions.push_back(Conclusion {
                    identity: queue.identity.clone(),
                    continuation,
                    result: result.clone(),
                    inputs: inputs.clone(),
                });
            }
        }
        match queue.requests.front() {
            Some((next, _)) => engine.start_job_request(now, queue.identity.clone(), next.clone()),
            None => _ = self.queues.remove(&key),
        }
    }

    pub fn poll_conclusion(&mut self) -> Option<Conclusion> {
        self.conclusions.pop_front()
    }

    pub(super) fn retry_completions(&mut self, now: Time, engine: &mut Engine<impl Storage>) {
        for (identity, request) in std::mem::take(&mut self.failed_completions) {
            self.start_request(now, identity, request, Continuation::Completion, engine);
        }
    }
}
