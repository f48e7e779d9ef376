//! Lookups and cancellations that wait for other nodes' answers.
//!
//! A query goes to the identity's replicas. Each answers for its own job, and relays the query
//! to the nodes that have registered one. See `journal/lookup-and-cancel.md`.

mod rounds;

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{Liveness, NodeId};
use nearfield_replication::{Engine, Storage};
use nearfield_wire::link::{LinkMessage, ProgressReport};
use nearfield_wire::{FaceId, Identity, InterestFlags, Key, Outbox, Time};

pub(crate) use self::rounds::{
    CancellationRequest, Round, has_replica_quorum, may_miss_submission,
};
use crate::job_directory::JobDirectory;
use crate::peer_message::{Answer, Fence, JobQuery, PeerMessage, QueryKind, QueryResult};
use crate::waiters::Waiter;

/// A node that has not answered by then counts as silent. Routers move its calls within that time too.
const QUERY_TIMEOUT: Duration = Duration::from_millis(300);

/// Each node that relays a query answers this much earlier than the one that it has it from.
const RELAY_MARGIN: Duration = Duration::from_millis(100);

/// The answer to [`QueryKind::Stop`] waits until the worker has been reaped, or for the next sweep.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// A device confirms its cancellation over its own link. Routers wait 3 s for the whole cancellation.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(2500);

/// Progress reports at this interval prolong that wait, since the device's link may be queued.
const CONFIRMATION_REPORT_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const MAX_CONFIRMATION_WAIT: Duration = Duration::from_secs(30);

/// An exit resets the connections, which discards a reply that is still in flight. This covers one
/// retransmission of it.
const REPLY_DELIVERY_TIME: Duration = Duration::from_millis(300);

/// Further lookups and cancellations are refused.
const MAX_QUERY_COUNT: usize = 256;

/// A query, and the face of the node that has asked it, or `None` for this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Requester {
    pub face: Option<FaceId>,
    pub query_id: u64,
}

/// What this node does with the answer to a query.
#[derive(Debug)]
pub(crate) enum QueryContinuation {
    /// Passes it on to the node that asked.
    Relay(Requester),
    /// Ignores it.
    Notification,
    Lookup(Identity, Waiter),
    /// Ignores it, and repeats the lookup's query.
    Retry(Identity, Waiter),
    /// Tells the submitters that have arrived by this time whether an outcome is saved.
    Submit(Key, Time),
    Cutoff(Key, Fence),
    Cancellation(Box<CancellationRequest>, Round),
}

#[derive(Debug)]
pub(crate) struct Query {
    pub continuation: QueryContinuation,
    pub query_result: QueryResult,
    /// The nodes that have not answered, with `None` for this one.
    pending_faces: Vec<Option<FaceId>>,
    deadline: Time,
    /// Only the node that has the run answers with more than `Absent`.
    is_stop: bool,
    ignores_drained_nodes: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Queries {
    pub directory: JobDirectory,
    pending: BTreeMap<u64, Query>,
    finished: Vec<Query>,
    last_id: u64,
    /// Until then, the latest reply to a confirmed cancellation may be in flight.
    reply_delivery_deadline: Option<Time>,
    /// Until then, routers may still be moving the calls of a node whose link has closed.
    pub failover_deadline: Time,
}

impl Queries {
    /// `other_count` lookups wait for the registers of their jobs.
    pub fn is_full(&self, other_count: usize) -> bool {
        self.pending.len() + other_count >= MAX_QUERY_COUNT
    }

    /// Returns whether this node coordinates a cancellation, or has only just answered one.
    pub fn has_cancellation(&self) -> bool {
        self.reply_delivery_deadline.is_some()
            || (self.pending.values())
                .any(|query| matches!(query.continuation, QueryContinuation::Cancellation(..)))
    }

    pub fn record_cancellation_reply(&mut self, now: Time) {
        self.reply_delivery_deadline = Some(now + REPLY_DELIVERY_TIME);
    }

    /// Sends `query` to `replicas`, to `handoff_face` and to the nodes that have registered or
    /// claimed its identity. This node owes its own answer to the returned requester.
    pub fn send_query(
        &mut self,
        now: Time,
        engine: &Engine<impl Storage>,
        continuation: QueryContinuation,
        query: &JobQuery,
        (replicas, handoff_face): (&[NodeId], Option<FaceId>),
        out: &mut impl Outbox,
    ) -> Requester {
        let (key, local) = (query.key, engine.get_incarnation());
        let holders = (engine.iter_claim_holders(key)).filter(|holder| !engine.is_dead(*holder));
        let registered = (self.directory.iter_nodes(now, query.directory_key))
            .chain(holders.map(|holder| holder.node))
            .filter(|node| query.includes_directory && *node != local.node);
        let find_face = |node| match engine.find_face(node) {
            None if query.kind.ignores_drained_nodes() && is_drained(engine, node) => None,
            face => Some(face),
        };
        let replica_faces = Vec::from_iter(replicas.iter().copied().filter_map(find_face));
        let mut faces = Vec::from_iter(registered.filter_map(find_face));
        faces.extend(handoff_face.map(Some));
        faces.extend(&replica_faces);
        faces.sort_unstable();
        faces.dedup();
        let id = self.start_query(now, continuation, query, faces.iter().flatten().copied());
        for &face in faces.iter().flatten() {
            let query = JobQuery {
                includes_directory: query.includes_directory && replica_faces.contains(&Some(face)),
                ..query.clone()
            };
            PeerMessage::JobQuery { id, query }.send(face, out);
        }
        let mut implied_result = match faces.contains(&None) {
            true => QueryResult::from(Answer::Silent),
            false => QueryResult::default(),
        };
        implied_result.answered_nodes = vec![local];
        self.record_implied_answer(id, implied_result);
        Requester {
            face: None,
            query_id: id,
        }
    }

    pub fn send_answer(
        &mut self,
        requester: Requester,
        query_result: QueryResult,
        out: &mut impl Outbox,
    ) {
        let id = requester.query_id;
        match requester.face {
            Some(face) => PeerMessage::JobAnswer { id, query_result }.send(face, out),
            None => self.record_answer(id, None, query_result),
        }
    }

    /// Returns the identifier of a query that waits for this node and for those behind `faces`.
    fn start_query(
        &mut self,
        now: Time,
        continuation: QueryContinuation,
        query: &JobQuery,
        faces: impl Iterator<Item = FaceId>,
    ) -> u64 {
        let timeout = match query.kind {
            QueryKind::Stop => STOP_TIMEOUT,
            _ => QUERY_TIMEOUT,
        };
        let relay_count = match continuation {
            QueryContinuation::Relay(_) => 2 - u32::from(query.includes_directory),
            _ => 0,
        };
        self.insert_query(Query {
            continuation,
            query_result: QueryResult::default(),
            pending_faces: faces.map(Some).chain([None]).collect(),
            deadline: now + (timeout - relay_count * RELAY_MARGIN),
            is_stop: matches!(query.kind, QueryKind::Stop) && query.includes_directory,
            ignores_drained_nodes: query.kind.ignores_drained_nodes(),
        })
    }

    /// Starts a query that waits only for the router behind `face`, or else for this node's engine.
    pub fn start_single_query(
        &mut self,
        now: Time,
        continuation: QueryContinuation,
        face: Option<FaceId>,
    ) -> u64 {
        self.insert_query(Query {
            continuation,
            query_result: QueryResult::default(),
            pending_faces: vec![face],
            deadline: now + face.map_or(STOP_TIMEOUT, |_| CONFIRMATION_TIMEOUT),
            is_stop: false,
            ignores_drained_nodes: false,
        })
    }

    /// Starts a query that nobody answers, and that ends at `deadline`.
    pub fn start_timer(&mut self, deadline: Time, continuation: QueryContinuation) {
        let id = self.start_single_query(deadline, continuation, None);
        (self.pending.entry(id)).and_modify(|query| query.deadline = deadline);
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
        let is_decided = match query_result.answer {
            answer if query.is_stop => answer > Answer::Silent,
            // Any node but the executor may lag behind the end of the run.
            Answer::Running { .. } => !query_result.claim_holders.is_empty(),
            Answer::Cutoff { .. } => true,
            _ => false,
        };
        query.query_result.merge(query_result);
        if is_decided || query.pending_faces.is_empty() {
            self.finished.extend(self.pending.remove(&id));
        }
    }

    /// Adds `query_result` without waiting for it. Must precede every answer to the query `id`.
    fn record_implied_answer(&mut self, id: u64, query_result: QueryResult) {
        (self.pending.entry(id)).and_modify(|query| query.query_result.merge(query_result));
    }

    /// The router behind `face` has confirmed its cancellation with the PIT token `token`.
    pub fn record_confirmation(&mut self, face: FaceId, token: u64) {
        let confirmed = self.pending.iter().find(|(_, query)| {
            matches!(&query.continuation, QueryContinuation::Cancellation(request, Round::Confirmation)
                if request.waiter.as_ref().is_some_and(|waiter| (waiter.face, waiter.token) == (face, token)))
        });
        if let Some((id, _)) = confirmed {
            self.record_answer(*id, Some(face), QueryResult::default());
        }
    }

    /// Answers the cancellations of `key` that wait for this node's engine.
    pub fn record_engine_answer(&mut self, key: Key, answer: Answer) {
        let waiting = self.pending.iter().filter(|(_, query)| {
            matches!(&query.continuation, QueryContinuation::Cancellation(request, Round::Settlement | Round::Lookup)
                if request.identity.compute_key() == key)
        });
        for id in Vec::from_iter(waiting.map(|(id, _)| *id)) {
            self.record_answer(id, None, answer.into());
        }
    }

    /// Must precede the engine's removal of `face`.
    pub fn remove_face(&mut self, now: Time, face: FaceId, engine: &Engine<impl Storage>) {
        if engine.find_node(face).is_some() {
            self.failover_deadline = now + QUERY_TIMEOUT;
        }
        let has_drained = (engine.find_node(face)).is_some_and(|node| is_drained(engine, node));
        let queries = self.pending.iter();
        let affected = queries.filter(|(_, query)| query.pending_faces.contains(&Some(face)));
        let answers =
            affected.map(
                |(id, query)| match has_drained && query.ignores_drained_nodes {
                    true => (*id, Answer::Absent),
                    false => (*id, Answer::Silent),
                },
            );
        for (id, answer) in Vec::from_iter(answers) {
            self.record_answer(id, Some(face), answer.into());
        }
    }

    /// Keeps waiting for devices' overdue confirmations, unless their queries could crowd out others.
    /// An edge router that confirms for its device is late only after a pause, and may then be wrong.
    pub fn prolong_confirmations(&mut self, now: Time, out: &mut impl Outbox) {
        if self.pending.len() > MAX_QUERY_COUNT / 2 {
            return;
        }
        for query in (self.pending.values_mut()).filter(|query| query.deadline <= now) {
            if let QueryContinuation::Cancellation(request, Round::Confirmation) =
                &query.continuation
                && let Some(waiter) = &request.waiter
                && waiter.flags.contains(InterestFlags::CONFIRMS_CALL)
                && now
                    < waiter
                        .deadline
                        .min(waiter.received_at + MAX_CONFIRMATION_WAIT)
            {
                query.deadline = now + CONFIRMATION_REPORT_INTERVAL;
                let report = ProgressReport {
                    token: waiter.token,
                    age_ms: 0,
                    fraction: None,
                };
                LinkMessage::Progress(vec![report]).send(waiter.face, out);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.reply_delivery_deadline
            .take_if(|deadline| *deadline <= now);
        for (_, mut query) in self
            .pending
            .extract_if(.., |_, query| query.deadline <= now)
        {
            query.query_result.merge(Answer::Silent.into());
            self.finished.push(query);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let deadlines = self.pending.values().map(|query| query.deadline);
        deadlines.chain(self.reply_delivery_deadline).min()
    }

    pub fn poll_finished_query(&mut self) -> Option<Query> {
        self.finished.pop()
    }
}

/// Returns whether the map shows that no incarnation of `node` makes a further claim.
fn is_drained(engine: &Engine<impl Storage>, node: NodeId) -> bool {
    (engine.get_map().get_node(node)).is_some_and(|node| {
        (node.records.iter()).all(|record| record.liveness == Liveness::Drained)
    })
}
