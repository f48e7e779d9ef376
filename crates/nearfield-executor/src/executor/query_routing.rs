//! Takes a query to the nodes that may have a job of an identity, and answers for this node's.

use nearfield_membership::NodeId;
use nearfield_replication::Storage;
use nearfield_wire::{Channel, FaceId, Key, Outbox, Time, encode_message};

use super::Executor;
use crate::job::Phase;
use crate::job_directory::{REGISTRATION_INTERVAL, compute_directory_key};
use crate::peer_message::{Answer, JobQuery, PeerMessage, QueryKind, QueryResult};
use crate::queries::{QueryContinuation, Requester};

impl<S: Storage> Executor<S> {
    /// Tells the replicas of a job on this node, unless this node is one of them. The message
    /// shares a write with the job's lookup or claim.
    pub(super) fn register_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        if self.engine.is_replica(key) {
            return;
        }
        let job = self.jobs.get_job_mut(key);
        job.next_registration = now + REGISTRATION_INTERVAL;
        let directory_key = compute_directory_key(job.identity.as_ref());
        let message = PeerMessage::Registration { key, directory_key };
        let replicas = self.engine.iter_other_replicas(key);
        for face in replicas.filter_map(|node| self.engine.find_face(node)) {
            out.send_lazy(face, |buffer| {
                encode_message(buffer, Channel::Executor, &message)
            });
        }
    }

    /// Asks this node, the identity's replicas, and the live nodes that have recently been replicas.
    pub(super) fn query_replicas(
        &mut self,
        now: Time,
        continuation: QueryContinuation,
        query: JobQuery,
        out: &mut impl Outbox,
    ) {
        let (engine, local_node) = (&self.engine, self.engine.get_incarnation().node);
        // The answer of a missing disk would count as proof that it has no submitted job.
        let copyset = engine.get_map().get_shard_copyset(query.key.get_shard());
        let former = (self.queries.directory.iter_former_replicas(now, query.key)).filter(|node| {
            *node != local_node
                && !copyset.missing_disks.contains(node)
                && engine.find_face(*node).is_some()
                && (engine.get_map().get_node(*node))
                    .is_some_and(|node| node.get_live_incarnation().is_some())
        });
        let replicas = Vec::from_iter(engine.iter_other_replicas(query.key).chain(former));
        self.spread_query(now, continuation, query, &replicas, out);
    }

    /// Answers the query `query_id` of the node behind `face`.
    pub(super) fn relay_query(
        &mut self,
        now: Time,
        face: FaceId,
        query_id: u64,
        query: JobQuery,
        out: &mut impl Outbox,
    ) {
        // The requester may have only the fence from its disk.
        if matches!(query.kind, QueryKind::Cutoff { .. }) {
            self.cancellations.send_fence(query.key, face, out);
        }
        let requester = Requester {
            face: Some(face),
            query_id,
        };
        self.spread_query(now, QueryContinuation::Relay(requester), query, &[], out);
    }

    /// Puts `query` to this node, to `replicas`, and to the other nodes that this one knows to
    /// have a job.
    fn spread_query(
        &mut self,
        now: Time,
        continuation: QueryContinuation,
        query: JobQuery,
        replicas: &[NodeId],
        out: &mut impl Outbox,
    ) {
        // The receiver of a hand-off may not have registered yet.
        let handoff_face = match self.jobs.find_job(query.key).map(|job| &job.phase) {
            Some(Phase::HandedOff { face, .. }) => Some(*face),
            _ => None,
        };
        let targets = (replicas, handoff_face);
        let requester =
            (self.queries).send_query(now, &self.engine, continuation, &query, targets, out);
        self.answer_query(now, &query, requester, out);
    }

    /// The answer to the cancellation of a running job follows the end of its execution.
    fn answer_query(
        &mut self,
        now: Time,
        query: &JobQuery,
        requester: Requester,
        out: &mut impl Outbox,
    ) {
        let (key, cancellation) = (query.key, &query.cancellation);
        let query_result = match query.kind {
            QueryKind::Lookup => Some(QueryResult {
                has_outcome: self.engine.has_local_outcome(key),
                claim_holders: Vec::from_iter(
                    self.is_executing(now, key)
                        .then(|| self.engine.get_incarnation()),
                ),
                ..self.find_local_state(key).into()
            }),
            QueryKind::Prepare => Some(self.prepare_cancellation(now, query, out)),
            QueryKind::Stop => self.stop_run(now, key, cancellation, requester),
            QueryKind::Commit => Some(self.commit_cancellation(now, key, cancellation, out)),
            QueryKind::Cutoff { sent_at_ns } => {
                let process_id = self.jobs.get_process_id();
                let table = &self.cancellations;
                Some(table.answer_cutoff_query(now, key, cancellation, sent_at_ns, process_id))
            }
            QueryKind::Abort => {
                self.release_cancellation_lock(now, key, cancellation, out);
                Some(QueryResult::default())
            }
        };
        if let Some(mut query_result) = query_result {
            if query.includes_other_versions {
                self.search_other_versions(now, query, &mut query_result);
            }
            self.queries.send_answer(requester, query_result, out);
        }
    }

    /// Returns whether this node has a valid claim and no outcome yet, so that none can be saved.
    pub(super) fn is_executing(&self, now: Time, key: Key) -> bool {
        let phase = self.jobs.find_job(key).map(|job| &job.phase);
        now < self.claim_deadline
            && matches!(phase, Some(Phase::Granted { .. } | Phase::Running(_)))
    }

    fn find_local_state(&self, key: Key) -> Answer {
        let job = self.jobs.find_job(key);
        match job.map(|job| Answer::from_state(job.get_request_state(), job.fraction)) {
            None | Some(Answer::Absent) if self.submissions.register.is_loading(key) => {
                Answer::Queued
            }
            answer => answer.unwrap_or_default(),
        }
    }

    fn is_requested_only_by(&self, key: Key, caller: u64) -> bool {
        (self.jobs.find_job(key)).is_none_or(|job| job.waiters.is_requested_only_by(caller))
            && (self.submissions.table.find_pending(key, &self.engine))
                .is_none_or(|description| description.is_requested_only_by(caller))
    }

    /// Takes time in proportion to the number of jobs, since an index would cost every call.
    fn search_other_versions(&self, now: Time, query: &JobQuery, query_result: &mut QueryResult) {
        let (is_cancellation, cancellation) = (
            matches!(query.kind, QueryKind::Prepare),
            &query.cancellation,
        );
        let jobs = self.jobs.iter_jobs().map(|(key, job)| (key, &job.identity));
        let table = &self.submissions.table;
        let submissions = (table.iter_jobs(&self.engine)).map(|(key, identity, _)| (key, identity));
        for (key, identity) in jobs.chain(submissions) {
            if key.get_shard() == query.key.get_shard()
                && key != query.key
                && compute_directory_key(identity.as_ref()) == query.directory_key
                && let answer = match self.find_local_state(key) {
                    Answer::Absent
                        if table.is_pending(key, &self.engine)
                            && !self.engine.has_local_outcome(key) =>
                    {
                        Answer::Queued
                    }
                    answer => answer,
                }
                && answer != Answer::Absent
                && !(is_cancellation
                    && self.cancellations.is_prepared_by(now, key, cancellation.id))
            {
                let is_foreign = is_cancellation
                    && (cancellation.fence.caller)
                        .is_some_and(|caller| !self.is_requested_only_by(key, caller));
                let answer = if is_foreign { Answer::Absent } else { answer };
                query_result.merge(QueryResult {
                    other_version: Some((answer, identity.as_ref().version.into())),
                    ..QueryResult::default()
                });
            }
        }
    }
}
