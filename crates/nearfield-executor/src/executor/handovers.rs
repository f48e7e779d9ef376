//! Keeps a shard from dropping a disk until two of its next replicas have its jobs and cancellations.
//!
//! Each such record is on two disks of its shard. A handover keeps one of them as a receiver, which
//! withholds its `Copied` report, or else merges it as a returned disk or as a source of a recovery,
//! which withholds its snapshot.

use nearfield_membership::{ClusterMap, Recovery, Step, StepKind};
use nearfield_replication::Storage;
use nearfield_wire::Time;

use super::Executor;
use crate::submissions::select_handover_quorum;

impl<S: Storage> Executor<S> {
    /// Passes on a step that the engine has completed, unless it has to wait for copies.
    pub(super) fn report_step(&mut self, now: Time, step: Step) {
        if step.kind == StepKind::Copied && self.must_withhold_step(step, now) {
            self.withheld_steps.insert(step, now);
            self.schedule_sweep(now);
        } else {
            self.steps.push(step);
        }
    }

    /// Must precede the engine's use of `map`, which may answer a request for a snapshot.
    pub(super) fn withhold_returned_disk(&mut self, now: Time, map: &ClusterMap) {
        let local = self.engine.get_incarnation();
        for copyset in map.get_copysets() {
            if let Some(next) = copyset.find_handover()
                && (next.returned_disks.contains(&local)
                    || next.recovery != Recovery::Quorum
                        && next.sources.contains(&local)
                        && !next.receivers.contains(&local))
            {
                let step = Step {
                    copyset: copyset.id,
                    number: next.configuration.number,
                    kind: StepKind::Merged,
                };
                self.withheld_steps.entry(step).or_insert(now);
            }
        }
        (self.engine).withhold_snapshots(self.withheld_steps.keys().copied());
    }

    pub(super) fn release_handover_steps(&mut self, now: Time) {
        for (step, withheld_at) in std::mem::take(&mut self.withheld_steps) {
            if self.must_withhold_step(step, withheld_at) {
                self.withheld_steps.insert(step, withheld_at);
                self.schedule_sweep(now);
            } else if step.kind == StepKind::Copied && self.engine.get_map().is_pending(&step) {
                self.steps.push(step);
            }
        }
        (self.engine).withhold_snapshots(self.withheld_steps.keys().copied());
    }

    /// Ignores records that are younger than `withheld_at`, since a busy shard always has one in
    /// transfer. A `submit` waits for the receivers by itself.
    fn must_withhold_step(&self, step: Step, withheld_at: Time) -> bool {
        let map = self.engine.get_map();
        let copyset = (map.get_copyset(step.copyset)).filter(|_| map.is_pending(&step));
        let Some((copyset, next)) =
            copyset.zip(copyset.and_then(|copyset| copyset.find_handover()))
        else {
            return false;
        };
        let (faces, required_count) = select_handover_quorum(&self.engine, next);
        let (shards, cancelled) = (copyset.shards.clone(), &self.submissions.cancelled);
        self.submissions.iter_submissions().any(|copy| {
            shards.contains(&copy.key.get_shard())
                && copy.created_at <= withheld_at
                && copy.is_complete()
                && copy.may_be_accepted
                && faces
                    .iter()
                    .filter(|face| copy.is_synced_by(**face))
                    .count()
                    < required_count
        }) || !cancelled.are_records_synced(shards, withheld_at, &faces, required_count)
    }
}
