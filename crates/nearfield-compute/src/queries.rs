//! Lookups and cancellations that wait for other nodes' answers.
//!
//! The replicas know only saved and running work. Queued work is known to the node that queues it,
//! which may be any node.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::link::RequestState;
use nearfield_wire::{FaceId, Identity, InterestFlags, Method, Time};
use serde::{Deserialize, Serialize};

use crate::waiters::Waiter;

/// A node that has not answered a lookup by then counts as not having the work.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(300);

/// The answer to a cancellation waits until the worker has been reaped.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);

/// Each query costs a message to every node, so a flood of them is refused.
const MAX_QUERY_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Lookup,
    /// Precedes a cancellation without the privilege, and changes nothing. Several nodes may have
    /// queued the work for different devices, and a refusal by one must leave all of them alone.
    MayCancel {
        caller: u64,
    },
    Cancel {
        caller: u64,
        is_privileged: bool,
    },
}

impl Question {
    pub fn new(waiter: &Waiter) -> Self {
        let caller = waiter.caller;
        let is_privileged = waiter.flags.contains(InterestFlags::MAY_CANCEL_RUNNING);
        match waiter.method {
            Method::Cancel if is_privileged || waiter.has_asked_peers => Self::Cancel {
                caller,
                is_privileged,
            },
            Method::Cancel => Self::MayCancel { caller },
            _ => Self::Lookup,
        }
    }
}

/// One node's answer. The greatest of all nodes' answers is the reply.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Answer {
    Absent,
    /// Stands for the nodes that have not answered in time.
    Silent,
    Queued,
    Running {
        fraction: Option<f32>,
    },
    /// Other devices have requested the queued work too.
    Shared,
    /// Outranks `Shared`, which can then only be due to a request that came after `MayCancel`.
    Cancelled,
    /// The work runs, and the caller may cancel only queued work.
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

/// A query, and the face of the node that has asked it, or `None` for this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Requester {
    pub face: Option<FaceId>,
    pub query_id: u64,
}

#[derive(Debug)]
pub(crate) struct Query {
    pub identity: Identity,
    pub waiter: Waiter,
    pub answer: Answer,
    /// The nodes that have not answered, with `None` for this one.
    pending_faces: Vec<Option<FaceId>>,
    deadline: Time,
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
        identity: Identity,
        waiter: Waiter,
        faces: impl Iterator<Item = FaceId>,
    ) -> u64 {
        let timeout = match Question::new(&waiter) {
            Question::Cancel { .. } => CANCEL_TIMEOUT,
            _ => LOOKUP_TIMEOUT,
        };
        let query = Query {
            identity,
            waiter,
            answer: Answer::Absent,
            pending_faces: faces.map(Some).chain([None]).collect(),
            deadline: now + timeout,
        };
        self.last_id += 1;
        self.pending.insert(self.last_id, query);
        self.last_id
    }

    pub fn record_answer(&mut self, id: u64, face: Option<FaceId>, answer: Answer) {
        let Some(query) = self.pending.get_mut(&id) else {
            return;
        };
        query.pending_faces.retain(|pending| *pending != face);
        if answer > query.answer {
            query.answer = answer;
        }
        let is_decided = matches!(answer, Answer::Running { fraction: Some(_) });
        if is_decided || query.pending_faces.is_empty() {
            self.finished.extend(self.pending.remove(&id));
        }
    }

    pub fn remove_face(&mut self, face: FaceId) {
        for id in Vec::from_iter(self.pending.keys().copied()) {
            self.record_answer(id, Some(face), Answer::Absent);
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
