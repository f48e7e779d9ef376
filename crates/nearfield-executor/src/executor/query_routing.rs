//! Takes a query to the nodes that may have a job of an identity, and answers for this node's.

use nearfield_replication::Storage;
use nearfield_wire::{
    Channel, FaceId, Identity, InterestFlags, Key, Method, Outbox, Time, encode_message,
};

use super::Executor;
use crate::job::Phase;
use crate::job_directory::{REGISTRATION_INTERVAL, compute_directory_key};
use crate::peer_message::PeerMessage;
use crate::queries::{Answer, JobQuery, Purpose, QueryKind, QueryResult, Requester, Round};
use crate::waiters::Waiter;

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
            if !self.queries.legacy_faces.contains(&face) {
                out.send_lazy(face, |buffer| {
                    encode_message(buffer, Channel::Executor, &message)
                });
            }
        }
    }

    /// Asks this node and the replicas of `identity`. While some node keeps no directory, it asks all.
    pub(super) fn query_replicas(
        &mut self,
        now: Time,
        identity: Identity,
        waiter: Waiter,
        round: Round,
        out: &mut impl Outbox,
    ) {
        let (key, caller) = (identity.compute_key(), waiter.caller);
        let (kind, job_ids) = match &round {
            Round::Suspension { job_ids } => {
                let is_privileged = waiter.may_cancel_running();
                (
                    QueryKind::Cancel {
                        caller,
                        is_privileged,
                    },
                    Some(job_ids.clone()),
                )
            }
            Round::Completion { job_ids, .. } => (QueryKind::EndSuspended, Some(job_ids.clone())),
            _ if waiter.method == Method::Cancel => (QueryKind::MayCancel { caller }, None),
            _ => (QueryKind::Lookup, None),
        };
        let (faces, includes_directory) = self.list_query_faces(key);
        let query = JobQuery {
            key,
            directory_key: compute_directory_key(identity.as_ref()),
            kind,
            includes_other_versions: job_ids.is_none()
                && waiter.flags.contains(InterestFlags::ANY_VERSION),
            job_ids,
            includes_directory,
        };
        let purpose = Purpose::Request(identity, waiter, round);
        self.spread_query(now, purpose, query, faces, out);
    }

    /// Returns the nodes to ask about `key`, and whether they keep a directory.
    pub(super) fn list_query_faces(&self, key: Key) -> (Vec<Option<FaceId>>, bool) {
        let legacy_faces = &self.queries.legacy_faces;
        let includes_directory = legacy_faces.is_empty()
            || !(self.work_stealer.iter_peers()).any(|face| legacy_faces.contains(&face));
        let faces = match includes_directory {
            true => self
                .engine
                .iter_other_replicas(key)
                .map(|node| self.engine.find_face(node))
                .collect(),
            false => self.work_stealer.iter_peers().map(Some).collect(),
        };
        (faces, includes_directory)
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
        let requester = Requester {
            face: Some(face),
            query_id,
        };
        self.spread_query(now, Purpose::Relay(requester), query, Vec::new(), out);
    }

    /// Puts `query` to this node, to `replica_faces`, and to the other nodes that this one knows to
    /// have a job. `None` stands for a node without a link.
    pub(super) fn spread_query(
        &mut self,
        now: Time,
        purpose: Purpose,
        query: JobQuery,
        replica_faces: Vec<Option<FaceId>>,
        out: &mut impl Outbox,
    ) {
        let JobQuery { key, kind, .. } = query;
        let registered = (self.directory.iter_nodes(now, query.directory_key))
            .filter(|_| query.includes_directory);
        let mut faces = Vec::from_iter(registered.map(|node| self.engine.find_face(node)));
        // The receiver of a hand-off may not have registered yet.
        if let Some(Phase::HandedOff { face, .. }) = self.jobs.find_job(key).map(|job| &job.phase) {
            faces.push(Some(*face));
        }
        faces.extend(&replica_faces);
        faces.sort_unstable();
        faces.dedup();
        if matches!(kind, QueryKind::EndSuspended) {
            faces.retain(|face| face.is_none_or(|face| !self.queries.legacy_faces.contains(&face)));
        }
        let id = (self.queries).start_query(now, purpose, kind, faces.iter().flatten().copied());
        for &face in faces.iter().flatten() {
            let includes_directory =
                query.includes_directory && replica_faces.contains(&Some(face));
            let message = match self.queries.legacy_faces.contains(&face) {
                true => PeerMessage::Query { id, key, kind },
                false => PeerMessage::JobQuery {
                    id,
                    query: JobQuery {
                        includes_directory,
                        ..query.clone()
                    },
                },
            };
            message.send(face, out);
        }
        if faces.contains(&None) {
            self.queries.record_unreachable_node(id);
        }
        let requester = Requester {
            face: None,
            query_id: id,
        };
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
        let query_result = match query.kind {
            QueryKind::Lookup => Some(self.find_local_state(query.key).into()),
            QueryKind::MayCancel { caller } => {
                self.prepare_cancellation(now, query, (caller, false), requester, out)
            }
            QueryKind::Cancel {
                caller,
                is_privileged,
            } => self.prepare_cancellation(now, query, (caller, is_privileged), requester, out),
            QueryKind::StopOrphan => self.answer_orphan_query(now, query, requester, out),
            QueryKind::EndSuspended => {
                let job_ids = query.job_ids.as_deref().unwrap_or_default();
                Some(self.complete_cancellation(now, query.key, job_ids, out))
            }
        };
        // A node of release 0.4.0 names no jobs, and has no third round.
        if matches!(query.kind, QueryKind::Cancel { .. })
            && query.job_ids.is_none()
            && query_result
                .as_ref()
                .is_none_or(|query_result| query_result.answer == Answer::Cancelled)
        {
            let mut job_ids = self.submissions.list_ids(query.key);
            job_ids.extend(self.jobs.find_job(query.key).map(|job| job.id));
            self.complete_cancellation(now, query.key, &job_ids, out);
        }
        if let Some(mut query_result) = query_result {
            if query.includes_other_versions {
                self.search_other_versions(query, &mut query_result);
            }
            self.send_answer(requester, query_result, out);
        }
    }

    fn find_local_state(&self, key: Key) -> Answer {
        let job = self.jobs.find_job(key);
        match job.map(|job| Answer::from_state(job.get_request_state(), job.fraction)) {
            None | Some(Answer::Absent)
                if self.submissions.iter_by_key(key).next().is_some()
                    && !self.engine.has_local_outcome(key) =>
            {
                Answer::Queued
            }
            answer => answer.unwrap_or_default(),
        }
    }

    /// Takes time in proportion to the number of jobs, since an index would cost every call.
    fn search_other_versions(&self, query: &JobQuery, query_result: &mut QueryResult) {
        let jobs = self.jobs.iter_jobs().map(|(key, job)| (key, &job.identity));
        let submissions = (self.submissions.iter_submissions())
            .map(|submission| (submission.key, &submission.description.identity));
        for (key, identity) in jobs.chain(submissions) {
            if key.get_shard() == query.key.get_shard()
                && key != query.key
                && compute_directory_key(identity.as_ref()) == query.directory_key
                && let answer = self.find_local_state(key)
                && answer != Answer::Absent
            {
                query_result.merge(QueryResult {
                    other_version: Some((answer, identity.as_ref().version.into())),
                    ..QueryResult::default()
                });
            }
        }
    }

    pub(super) fn send_answer(
        &mut self,
        requester: Requester,
        query_result: QueryResult,
        out: &mut impl Outbox,
    ) {
        let (id, answer) = (requester.query_id, query_result.answer);
        match requester.face {
            Some(face) if self.queries.legacy_faces.contains(&face) => {
                PeerMessage::Answer { id, answer }.send(face, out)
            }
            Some(face) => PeerMessage::JobAnswer { id, query_result }.send(face, out),
            None => self.queries.record_answer(id, None, query_result),
        }
    }
}
