//! Takes a question to the nodes that may have a job of an identity, and answers for this node's.

use nearfield_replication::Storage;
use nearfield_wire::{Channel, FaceId, Key, Outbox, Time, encode_message};

use super::Executor;
use crate::Action;
use crate::job::Phase;
use crate::job_directory::REGISTRATION_INTERVAL;
use crate::peer_message::PeerMessage;
use crate::queries::{Answer, JobQuery, Purpose, Question, Requester};
use crate::reply::Reply;

impl<S: Storage> Executor<S> {
    /// Tells the replicas of a job on this node, unless this node is one of them. The message
    /// shares a write with the job's lookup or claim.
    pub(super) fn register_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        if self.engine.is_replica(key) {
            return;
        }
        self.jobs.get_job_mut(key).next_registration = now + REGISTRATION_INTERVAL;
        let message = PeerMessage::Registration(key);
        let replicas = self.engine.iter_other_replicas(key);
        for face in replicas.filter_map(|node| self.engine.find_face(node)) {
            if !self.queries.legacy_faces.contains(&face) {
                out.send_lazy(face, |buffer| {
                    encode_message(buffer, Channel::Executor, &message)
                });
            }
        }
    }

    /// Asks this node and the replicas of `key`. While some node keeps no directory, it asks all.
    pub(super) fn ask_replicas(
        &mut self,
        now: Time,
        purpose: Purpose,
        key: Key,
        question: Question,
        job_ids: Option<Vec<u64>>,
        out: &mut impl Outbox,
    ) {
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
        let query = JobQuery {
            key,
            question,
            job_ids,
            includes_directory,
        };
        self.spread_query(now, purpose, query, faces, out);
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
    fn spread_query(
        &mut self,
        now: Time,
        purpose: Purpose,
        query: JobQuery,
        replica_faces: Vec<Option<FaceId>>,
        out: &mut impl Outbox,
    ) {
        let JobQuery { key, question, .. } = query;
        let registered = (self.directory.iter_nodes(now, key)).filter(|_| query.includes_directory);
        let mut faces = Vec::from_iter(registered.map(|node| self.engine.find_face(node)));
        // The receiver of a hand-off may not have registered yet.
        if let Some(Phase::HandedOff { face, .. }) = self.jobs.find_job(key).map(|job| &job.phase) {
            faces.push(Some(*face));
        }
        faces.extend(&replica_faces);
        faces.sort_unstable();
        faces.dedup();
        let id =
            (self.queries).start_query(now, purpose, question, faces.iter().flatten().copied());
        for &face in faces.iter().flatten() {
            let includes_directory =
                query.includes_directory && replica_faces.contains(&Some(face));
            let message = match self.queries.legacy_faces.contains(&face) {
                true => PeerMessage::Query { id, key, question },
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
        self.answer_question(now, &query, requester, out);
    }

    /// The answer to the cancellation of a running job follows the end of its execution.
    fn answer_question(
        &mut self,
        now: Time,
        query: &JobQuery,
        requester: Requester,
        out: &mut impl Outbox,
    ) {
        let job = self.jobs.find_job_mut(query.key);
        let Some(job) = job.filter(|job| {
            query
                .job_ids
                .as_ref()
                .is_none_or(|ids| ids.contains(&job.id))
        }) else {
            return self.send_answer(requester, Answer::Absent, Vec::new(), out);
        };
        let (caller, is_privileged) = match query.question {
            Question::Lookup => {
                let answer = Answer::from_state(job.get_request_state(), job.fraction);
                return self.send_answer(requester, answer, Vec::new(), out);
            }
            Question::MayCancel { caller } => (caller, false),
            Question::Cancel {
                caller,
                is_privileged,
            } => (caller, is_privileged),
        };
        let job_id = job.id;
        let answer = match &mut job.phase {
            Phase::Running(running)
                if is_privileged
                    && !(self.scheduler)
                        .has_batch_mates(running.work.function_index, running.run_id) =>
            {
                if running.cancellers.is_empty() {
                    (self.actions).push_back(Action::CancelExecution(running.execution_id));
                }
                return running.cancellers.push(requester);
            }
            Phase::Running(_) => Answer::Started,
            // The caller may repeat the cancellation once the crash has been recorded.
            Phase::Crashed { .. } => Answer::Silent,
            Phase::Saving | Phase::Hashing { .. } => Answer::Finished,
            // The node that runs the work answers, and tells this one.
            Phase::Attached(_) | Phase::HandedOff { .. } | Phase::Resetting => Answer::Absent,
            Phase::LookingUp(None) if !job.waiters.has_call() => Answer::Absent,
            _ if !is_privileged && !job.waiters.is_requested_only_by(caller) => Answer::Shared,
            _ if matches!(query.question, Question::MayCancel { .. }) => Answer::Queued,
            _ => {
                self.abort_job(now, query.key, Reply::new_cancelled(), out);
                Answer::Cancelled
            }
        };
        self.send_answer(requester, answer, vec![job_id], out);
    }

    pub(super) fn send_answer(
        &mut self,
        requester: Requester,
        answer: Answer,
        job_ids: Vec<u64>,
        out: &mut impl Outbox,
    ) {
        let id = requester.query_id;
        match requester.face {
            Some(face) if self.queries.legacy_faces.contains(&face) => {
                PeerMessage::Answer { id, answer }.send(face, out)
            }
            Some(face) => PeerMessage::JobAnswer {
                id,
                answer,
                job_ids,
            }
            .send(face, out),
            None => self.queries.record_answer(id, None, answer, &job_ids),
        }
    }
}
