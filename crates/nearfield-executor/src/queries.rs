//! Lookups and cancellations that wait for other nodes' answers.
//!
//! A query goes to the identity's replicas. Each answers for its own job, and relays the query
//! to the nodes that have registered one. See `journal/lookup-and-cancel.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::link::RequestState;
use nearfield_wire::{FaceId, Identity, Key, Time};
use serde::{Deserialize, Serialize};

use crate::waiters::Waiter;

/// A node that has not answered a lookup by then counts as not having the work.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(300);

/// The answer to a cancellation waits until the worker has been reaped.
pub(crate) const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);

/// Further lookups and cancellations are refused.
const MAX_QUERY_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum QueryKind {
    Lookup,
    /// Precedes a cancellation, names the jobs that it may end, and changes nothing. Several nodes
    /// may have queued the work for different devices, and a refusal by one leaves all alone.
    MayCancel {
        caller: u64,
    },
    /// Stops a run, and suspends and names the work that has not started.
    Cancel {
        caller: u64,
        is_privileged: bool,
    },
    /// Ends and names the suspended work, once no node has refused. Requires `REPLICA_QUERIES`.
    EndSuspended,
    /// Finds the run of a cancelled parent's child, or with `job_ids` stops it.
    StopOrphan,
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
    /// Outranks `Shared`, which can then only be due to a request that came after `MayCancel`.
    Cancelled,
    /// The work runs, and either the caller may cancel only queued work or it has batch mates.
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
    /// The jobs and submissions that the answers have named.
    pub job_ids: Vec<u64>,
    /// Some answer was [`Answer::Silent`].
    pub has_silent_node: bool,
    pub has_submission: bool,
    /// The state and the version of pending work that differs only in its version.
    pub other_version: Option<(Answer, Vec<u8>)>,
}

impl QueryResult {
    pub fn merge(&mut self, other: Self) {
        self.job_ids.extend(other.job_ids);
        self.has_silent_node |= other.has_silent_node;
        self.has_submission |= other.has_submission;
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
    /// The only jobs that a cancellation may end, or `None` for any.
    pub job_ids: Option<Vec<u64>>,
    /// The receiver also asks the nodes that have registered a job with it.
    pub includes_directory: bool,
}

impl JobQuery {
    pub fn covers_id(&self, id: u64) -> bool {
        self.job_ids.as_ref().is_none_or(|ids| ids.contains(&id))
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
    /// Stops the run that was found, unless some node has a caller for it.
    OrphanSearch(Identity),
    OrphanStop,
    /// Continues a router's lookup or cancellation.
    Request(Identity, Waiter, Round),
}

#[derive(Debug)]
pub(crate) enum Round {
    /// Finds the work.
    Search,
    /// Asks the waiter's router whether a device still waits for the cancellation.
    Confirmation,
    /// Stops or suspends `job_ids`.
    Suspension { job_ids: Vec<u64> },
    /// Ends `job_ids`. The cancellation has succeeded if all of `suspended_ids` have ended.
    Completion {
        job_ids: Vec<u64>,
        suspended_ids: Vec<u64>,
    },
}

#[derive(Debug)]
pub(crate) struct Query {
    pub purpose: Purpose,
    pub query_result: QueryResult,
    /// The nodes that have not answered, with `None` for this one.
    pending_faces: Vec<Option<FaceId>>,
    deadline: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Queries {
    pending: BTreeMap<u64, Query>,
    finished: Vec<Query>,
    last_id: u64,
    /// The faces of the peers that lack `REPLICA_QUERIES`.
    pub legacy_faces: Vec<FaceId>,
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
        kind: QueryKind,
        faces: impl Iterator<Item = FaceId>,
    ) -> u64 {
        let timeout = match kind {
            QueryKind::Cancel { .. } => CANCEL_TIMEOUT,
            _ => LOOKUP_TIMEOUT,
        };
        let query = Query {
            purpose,
            query_result: QueryResult::default(),
            pending_faces: faces.map(Some).chain([None]).collect(),
            deadline: now + timeout,
        };
        self.last_id += 1;
        self.pending.insert(self.last_id, query);
        self.last_id
    }

    pub fn record_answer(&mut self, id: u64, face: Option<FaceId>, query_result: QueryResult) {
        let Some(query) = self.pending.get_mut(&id) else {
            return;
        };
        query.pending_faces.retain(|pending| *pending != face);
        let is_decided = matches!(query_result.answer, Answer::Running { fraction: Some(_) });
        query.query_result.merge(query_result);
        let has_ended_all = matches!(
            &query.purpose,
            Purpose::Request(_, _, Round::Completion { suspended_ids, .. })
                if suspended_ids.iter().all(|id| query.query_result.job_ids.contains(id))
        );
        if has_ended_all {
            query.query_result.answer = Answer::Cancelled;
        }
        if is_decided || has_ended_all || query.pending_faces.is_empty() {
            self.finished.extend(self.pending.remove(&id));
        }
    }

    /// Must precede every answer to the query `id`.
    pub fn record_unreachable_node(&mut self, id: u64) {
        (self.pending.entry(id))
            .and_modify(|query| query.query_result.merge(Answer::Silent.into()));
    }

    /// The router behind `face` has confirmed its cancellation with the PIT token `token`.
    pub fn record_confirmation(&mut self, face: FaceId, token: u64) {
        let confirmed = self.pending.iter().find(|(_, query)| {
            matches!(&query.purpose, Purpose::Request(_, waiter, Round::Confirmation) if (waiter.face, waiter.token) == (face, token))
        });
        if let Some((id, _)) = confirmed {
            self.record_answer(*id, Some(face), Answer::Queued.into());
        }
    }

    pub fn remove_face(&mut self, face: FaceId) {
        self.legacy_faces.retain(|other| *other != face);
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
