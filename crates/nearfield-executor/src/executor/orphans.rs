//! Cancels the running child of a cancelled parent, unless a caller waits for it on any node.

use nearfield_replication::Storage;
use nearfield_wire::{Identity, InterestFlags, Outbox, Time};

use super::Executor;
use crate::job::Phase;
use crate::job_directory::compute_directory_key;
use crate::queries::{Answer, JobQuery, Purpose, QueryKind, QueryResult, Requester};

impl<S: Storage> Executor<S> {
    /// Stops the run of `identity`, wherever it is, if all of its callers have abandoned it.
    pub fn cancel_orphan(&mut self, now: Time, identity: &Identity, out: &mut impl Outbox) {
        if !self.queries.is_full() {
            let purpose = Purpose::OrphanSearch(identity.clone());
            self.send_orphan_query(now, identity, purpose, None, out);
            self.process_events(now, out);
        }
    }

    /// A node with a caller answers `Shared`, and a silent one may have a caller.
    pub(super) fn stop_orphan(
        &mut self,
        now: Time,
        identity: &Identity,
        query_result: QueryResult,
        out: &mut impl Outbox,
    ) {
        if query_result.answer == Answer::Absent && !query_result.job_ids.is_empty() {
            let job_ids = Some(query_result.job_ids);
            self.send_orphan_query(now, identity, Purpose::OrphanStop, job_ids, out);
        }
    }

    fn send_orphan_query(
        &mut self,
        now: Time,
        identity: &Identity,
        purpose: Purpose,
        job_ids: Option<Vec<u64>>,
        out: &mut impl Outbox,
    ) {
        let key = identity.compute_key();
        let (faces, includes_directory) = self.list_query_faces(key);
        let query = JobQuery {
            key,
            directory_key: compute_directory_key(identity.as_ref()),
            kind: QueryKind::StopOrphan,
            includes_other_versions: false,
            job_ids,
            includes_directory,
        };
        self.spread_query(now, purpose, query, faces, out);
    }

    /// Returns `None` if the end of the run will answer.
    pub(super) fn answer_orphan_query(
        &mut self,
        now: Time,
        query: &JobQuery,
        requester: Requester,
        out: &mut impl Outbox,
    ) -> Option<QueryResult> {
        let job = self.jobs.find_job(query.key);
        // The node that has handed a job off answers for its own callers.
        let has_caller = job.is_some_and(|job| {
            job.waiters.is_detached()
                || (job.waiters.iter_calls())
                    .any(|call| !call.is_handoff && !call.flags.contains(InterestFlags::ABANDONED))
        });
        if has_caller || self.submissions.iter_by_key(query.key).next().is_some() {
            return Some(Answer::Shared.into());
        }
        let running = job.filter(|job| matches!(job.phase, Phase::Running(_)));
        if running.is_some() && query.job_ids.is_some() {
            let (caller, is_privileged) = (0, true);
            return self.prepare_cancellation(now, query, (caller, is_privileged), requester, out);
        }
        Some(QueryResult {
            job_ids: Vec::from_iter(running.map(|job| job.id)),
            ..QueryResult::default()
        })
    }
}
