//! Lookups and cancellations that wait for other nodes' answers.
//!
//! A question goes to the identity's replicas. Each answers for its own job, and relays the question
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
const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);

/// Further lookups and cancellations are refused.
const MAX_QUERY_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Lookup,
    /// Precedes a cancellation, names the jobs that it may end, and changes nothing. Several nodes
    /// may have queued the work for different devices, and a refusal by one leaves all alone.
    MayCancel {
        caller: u64,
    },
    Cancel {
        caller: u64,
        is_privileged: bool,
    },
}

/// One node's answer. The greatest of all nodes' answers is the reply.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Answer {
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

/// A question about one identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobQuery {
    pub key: Key,
    pub question: Question,
    /// The only jobs that a cancellation may end, or `None` for any.
    pub job_ids: Option<Vec<u64>>,
    /// The receiver also asks the nodes that have registered a job with it.
    pub includes_directory: bool,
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
    /// Answers a lookup, or continues a cancellation.
    Inquiry(Identity, Waiter),
    /// Cancels the named jobs, once the waiter's router has confirmed that a device still waits.
    Confirmation(Identity, Waiter),
    /// Answers a cancellation.
    Cancellation(Identity, Waiter),
}

#[derive(Debug)]
pub(crate) struct Query {
    pub purpose: Purpose,
    pub answer: Answer,
    /// The jobs that the answers have named.
    pub job_ids: Vec<u64>,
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
        question: Question,
        faces: impl Iterator<Item = FaceId>,
    ) -> u64 {
        let timeout = match question {
            Question::Cancel { .. } => CANCEL_TIMEOUT,
            _ => LOOKUP_TIMEOUT,
        };
        let query = Query {
            purpose,
            answer: Answer::Absent,
            job_ids: Vec::new(),
            pending_faces: faces.map(Some).chain([None]).collect(),
            deadline: now + timeout,
        };
        self.last_id += 1;
        self.pending.insert(self.last_id, query);
        self.last_id
    }

    pub fn record_answer(
        &mut self,
        id: u64,
        face: Option<FaceId>,
        answer: Answer,
        job_ids: &[u64],
    ) {
        let Some(query) = self.pending.get_mut(&id) else {
            return;
        };
        query.pending_faces.retain(|pending| *pending != face);
        query.job_ids.extend(job_ids);
        if answer > query.answer {
            query.answer = answer;
        }
        let is_decided = matches!(answer, Answer::Running { fraction: Some(_) });
        if is_decided || query.pending_faces.is_empty() {
            self.finished.extend(self.pending.remove(&id));
        }
    }

    /// Must precede every answer to the query `id`.
    pub fn record_unreachable_node(&mut self, id: u64) {
        (self.pending.entry(id)).and_modify(|query| query.answer = Answer::Silent);
    }

    /// The router behind `face` has confirmed its cancellation with the PIT token `token`.
    pub fn record_confirmation(&mut self, face: FaceId, token: u64) {
        let confirmed = self.pending.iter().find(|(_, query)| {
            matches!(&query.purpose, Purpose::Confirmation(_, waiter) if (waiter.face, waiter.token) == (face, token))
        });
        if let Some((id, _)) = confirmed {
            self.record_answer(*id, Some(face), Answer::Queued, &[]);
        }
    }

    pub fn remove_face(&mut self, face: FaceId) {
        self.legacy_faces.retain(|other| *other != face);
        let queries = self.pending.iter();
        let affected = queries.filter(|(_, query)| query.pending_faces.contains(&Some(face)));
        for id in Vec::from_iter(affected.map(|(id, _)| *id)) {
            self.record_answer(id, Some(face), Answer::Silent, &[]);
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        for (_, mut query) in self
            .pending
            .extract_if(.., |_, query| query.deadline <= now)
        {
            if query.answer == Answer::Absent {
                query.answer = Answer::Silent;
            }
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
