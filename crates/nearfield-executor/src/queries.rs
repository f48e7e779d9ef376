//! Lookups and cancellations that wait for other nodes' answers.
//!
//! A query goes to the identity's replicas. Each answers for its own job, and relays the query
//! to the nodes that have registered one. See `journal/lookup-and-cancel.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::Incarnation;
use nearfield_wire::link::RequestState;
use nearfield_wire::{FaceId, Identity, Key, Time};
use serde::{Deserialize, Serialize};

use crate::cancellations::{Cancellation, LockedJob};
use crate::waiters::Waiter;

/// A node that has not answered by then counts as silent.
const QUERY_TIMEOUT: Duration = Duration::from_millis(300);

/// Each node that relays a query answers this much earlier than the one that it has it from.
const RELAY_MARGIN: Duration = Duration::from_millis(100);

/// The answer to [`QueryKind::Stop`] waits until the worker has been reaped.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// Further lookups and cancellations are refused.
const MAX_QUERY_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum QueryKind {
    Lookup,
    /// This and the next are the two rounds of a cancellation in release 0.4.0. The others require
    /// `REPLICA_QUERIES`.
    MayCancel {
        caller: u64,
    },
    Cancel {
        caller: u64,
        is_privileged: bool,
    },
    Prepare,
    Stop,
    Commit,
    /// Releases the locks of a cancellation that does not commit.
    Abort,
}

/// One node's answer. The greatest of all nodes' answers is the reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Answer {
    #[default]
    Absent,
    /// Stands for the nodes that are unreachable, or have not answered in time.
    Silent,
    Queued,
    Running {
        fraction: Option<f32>,
    },
    /// Other devices have requested the queued work too.
    Shared,
    Cancelled,
    /// The work runs. As the answer to `Stop`: the caller lacks the right, or it has batch mates.
    Started,
    /// The outcome is being saved.
    Finished,
}

impl Answer {
    pub fn from_state(state: Option<RequestState>, fraction: Option<f32>) -> Self {
        match state {
            None => Self::Absent,
            Some(RequestState::Queued) => Self::Queued,
            Some(RequestState::Running) => Self::Running { fraction },
            Some(RequestState::Cancelled) => Self::Cancelled,
        }
    }
}

/// The answers of one or more nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct QueryResult {
    pub answer: Answer,
    pub jobs: Vec<LockedJob>,
    pub submission_ids: Vec<u64>,
    /// That of the latest cancellation.
    pub epoch: u64,
    pub answered_nodes: Vec<Incarnation>,
    /// The live and dead nodes that have a grant from one of `answered_nodes`.
    pub claim_holders: Vec<Incarnation>,
    /// Some answer was [`Answer::Silent`].
    pub has_silent_node: bool,
    /// Some node has a caller of an orphan.
    pub has_caller: bool,
    /// Some disk has an outcome.
    pub has_outcome: bool,
    /// The state and the version of pending work that differs only in its version.
    pub other_version: Option<(Answer, Vec<u8>)>,
}

impl QueryResult {
    /// Makes `cancellation` end the work that the answers have named.
    pub fn complete_cancellation(&self, cancellation: &mut Cancellation) {
        cancellation.fence.epoch = self.epoch + 1;
        cancellation.jobs.clone_from(&self.jobs);
        cancellation.submission_ids.clone_from(&self.submission_ids);
    }

    pub fn merge(&mut self, other: Self) {
        self.jobs.extend(other.jobs);
        self.submission_ids.extend(other.submission_ids);
        self.epoch = self.epoch.max(other.epoch);
        self.answered_nodes.extend(other.answered_nodes);
        self.claim_holders.extend(other.claim_holders);
        self.has_silent_node |= other.has_silent_node;
        self.has_caller |= other.has_caller;
        self.has_outcome |= other.has_outcome;
        if other.answer > self.answer {
            self.answer = other.answer;
        }
        if other.other_version > self.other_version {
            self.other_version = other.other_version;
        }
    }
}

impl From<Answer> for QueryResult {
    fn from(answer: Answer) -> Self {
        Self {
            answer,
            has_silent_node: answer == Answer::Silent,
            ..Self::default()
        }
    }
}

/// A query about one identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobQuery {
    pub key: Key,
    pub directory_key: Key,
    pub kind: QueryKind,
    pub includes_other_versions: bool,
    /// Unused in a lookup.
    pub cancellation: Cancellation,
    /// The receiver also asks the nodes that have registered a job with it.
    pub includes_directory: bool,
}

impl JobQuery {
    /// Returns what a node of release 0.4.0 is asked instead, if anything.
    pub fn to_legacy_kind(&self) -> Option<QueryKind> {
        let caller = self.cancellation.fence.caller.unwrap_or_default();
        let is_privileged = self.cancellation.is_privileged();
        match self.kind {
            QueryKind::Prepare => Some(QueryKind::MayCancel { caller }),
            QueryKind::Stop => Some(QueryKind::Cancel {
                caller,
                is_privileged,
            }),
            QueryKind::Commit | QueryKind::Abort => None,
            kind => Some(kind),
        }
    }
}

/// A query, and the face of the node that has asked it, or `None` for this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Requester {
    pub face: Option<FaceId>,
    pub query_id: u64,
}

/// What this node does with the answer to a query.
#[derive(Debug)]
pub(crate) enum Purpose {
    /// Passes it on to the node that asked.
    Relay(Requester),
    /// Ignores it.
    Notification,
    Lookup(Identity, Waiter),
    Cancellation(Box<CancellationRequest>, Round),
}

/// A cancellation that this node coordinates.
#[derive(Debug)]
pub(crate) struct CancellationRequest {
    pub identity: Identity,
    /// `None` for an orphan.
    pub waiter: Option<Waiter>,
    pub cancellation: Cancellation,
    /// The rounds that are still to come, last first.
    pub remaining_rounds: Vec<Round>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Round {
    Prepare,
    /// Asks the waiter's router whether a device still waits for the cancellation.
    Confirmation,
    Stop,
    /// Settles the grants of dead holders, whose disks may return with an outcome.
    Settlement,
    Commit,
}

#[derive(Debug)]
pub(crate) struct Query {
    pub purpose: Purpose,
    pub query_result: QueryResult,
    /// The nodes that have not answered, with `None` for this one.
    pending_faces: Vec<Option<FaceId>>,
    deadline: Time,
    /// Only the node that has the run answers with more than `Absent`.
    is_stop: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Queries {
    pending: BTreeMap<u64, Query>,
    finished: Vec<Query>,
    last_id: u64,
}

impl Queries {
    pub fn is_full(&self) -> bool {
        self.pending.len() >= MAX_QUERY_COUNT
    }

    /// Returns the identifier of a query that waits for this node and for those behind `faces`.
    pub fn start_query(
        &mut self,
        now: Time,
        purpose: Purpose,
        query: &JobQuery,
        faces: impl Iterator<Item = FaceId>,
    ) -> u64 {
        let timeout = match query.kind {
            QueryKind::Cancel { .. } | QueryKind::Stop => STOP_TIMEOUT,
            _ => QUERY_TIMEOUT,
        };
        let relay_count = match purpose {
            Purpose::Relay(_) => 2 - u32::from(query.includes_directory),
            _ => 0,
        };
        self.insert_query(Query {
            purpose,
            query_result: QueryResult::default(),
            pending_faces: faces.map(Some).chain([None]).collect(),
            deadline: now + (timeout - relay_count * RELAY_MARGIN),
            is_stop: matches!(query.kind, QueryKind::Stop) && query.includes_directory,
        })
    }

    /// Starts a query that waits only for the router behind `face`, or else for this node's engine.
    pub fn start_single_query(&mut self, now: Time, purpose: Purpose, face: Option<FaceId>) -> u64 {
        self.insert_query(Query {
            purpose,
            query_result: QueryResult::default(),
            pending_faces: vec![face],
            deadline: now + face.map_or(STOP_TIMEOUT, |_| QUERY_TIMEOUT),
            is_stop: false,
        })
    }

    fn insert_query(&mut self, query: Query) -> u64 {
        self.last_id += 1;
        self.pending.insert(self.last_id, query);
        self.last_id
    }

    pub fn record_answer(&mut self, id: u64, face: Option<FaceId>, query_result: QueryResult) {
        let Some(query) = self.pending.get_mut(&id) else {
            return;
        };
        query.pending_faces.retain(|pending| *pending != face);
        let is_decided = matches!(query_result.answer, Answer::Running { fraction: Some(_) })
            || query.is_stop && query_result.answer > Answer::Silent;
        query.query_result.merge(query_result);
        if is_decided || query.pending_faces.is_empty() {
            self.finished.extend(self.pending.remove(&id));
        }
    }

    /// Adds `query_result` without waiting for it. Must precede every answer to the query `id`.
    pub fn record_implied_answer(&mut self, id: u64, query_result: QueryResult) {
        (self.pending.entry(id)).and_modify(|query| query.query_result.merge(query_result));
    }

    /// The router behind `face` has confirmed its cancellation with the PIT token `token`.
    pub fn record_confirmation(&mut self, face: FaceId, token: u64) {
        let confirmed = self.pending.iter().find(|(_, query)| {
            matches!(&query.purpose, Purpose::Cancellation(request, Round::Confirmation)
                if request.waiter.as_ref().is_some_and(|waiter| (waiter.face, waiter.token) == (face, token)))
        });
        if let Some((id, _)) = confirmed {
            self.record_answer(*id, Some(face), QueryResult::default());
        }
    }

    pub fn remove_face(&mut self, face: FaceId) {
        let queries = self.pending.iter();
        let affected = queries.filter(|(_, query)| query.pending_faces.contains(&Some(face)));
        for id in Vec::from_iter(affected.map(|(id, _)| *id)) {
            self.record_answer(id, Some(face), Answer::Silent.into());
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        for (_, mut query) in self
            .pending
            .extract_if(.., |_, query| query.deadline <= now)
        {
            query.query_result.merge(Answer::Silent.into());
            self.finished.push(query);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.pending.values().map(|query| query.deadline).min()
    }

    pub fn poll_finished_query(&mut self) -> Option<Query> {
        self.finished.pop()
    }
}
