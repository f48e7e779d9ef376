//! Checks P3 and P4 against the disks and processes, where a violation shows before a device sees it.

use nearfield_wire::Role;

use crate::faults::Trigger;
use crate::simulation::Simulation;
use crate::workload::{Call, Subject};

impl Simulation {
    /// Checks the state of the cluster when a device has received an outcome.
    pub fn check_delivered_outcome(&mut self, call: Call, execution_id: u64) {
        let subject_index = call.subject_index;
        let subject = &mut self.workload.subjects[subject_index];
        if !subject.delivered_execution_ids.contains(&execution_id) {
            subject.delivered_execution_ids.push(execution_id);
        }
        if !subject.deletions.is_empty() {
            return self.check_deleted_subject(subject_index, execution_id, call.is_final);
        }
        if std::mem::replace(&mut subject.is_saved, true) {
            return;
        }
        let subject = &self.workload.subjects[subject_index];
        let key = subject.key;
        let replicas = self.list_replicas(key.get_shard());
        let others = self
            .list_hosts(Role::Compute)
            .filter(|host| !replicas.contains(host));
        let copies = (replicas.iter().copied().chain(others))
            .filter(|host| self.hosts[*host].disk.has_ever_synced(&key));
        let copy_count = copies.take(2).count();
        assert!(
            copy_count >= 2,
            "P3: a device saw the outcome of {key:?} with {copy_count} synced copies"
        );
        assert!(
            !self.is_running(key),
            "P4: a device saw the outcome of {key:?} while its function runs"
        );
        self.check_copies(subject);
        let shard = key.get_shard();
        self.fire_trigger(Trigger::FirstReply, Some(shard), None);
        let mut replicas = self.list_replicas(shard).into_iter();
        if let Some(host) = replicas.find(|&host| !self.hosts[host].disk.has_outcome(&key)) {
            self.fire_trigger(Trigger::ReplyWithTwoCopies, Some(shard), Some(host));
        }
    }

    /// Requires that a reconfiguration has kept two copies of every delivered outcome.
    pub fn check_all_copies(&self) {
        let subjects = self.workload.subjects.iter();
        subjects
            .filter(|subject| subject.is_saved)
            .for_each(|subject| self.check_copies(subject));
    }

    /// A shard that continues from a survivor has one copy, or none and a doubt.
    fn check_copies(&self, subject: &Subject) {
        let shard = subject.key.get_shard();
        let copyset = self.consensus.get_map().get_shard_copyset(shard);
        if !copyset.missing_disks.is_empty() || !copyset.incomplete_members.is_empty() {
            return;
        }
        let copy_count = self
            .list_replicas(shard)
            .into_iter()
            .filter(|host| {
                self.hosts[*host].disk.has_outcome(&subject.key)
                    || self.faults.lost_disks.contains(host)
            })
            .count();
        assert!(
            copy_count >= 2,
            "P3: the delivered outcome of {:?} has {copy_count} copies in {copyset:?}",
            subject.key
        );
    }
}
