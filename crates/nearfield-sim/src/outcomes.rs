//! Checks P3 and P4 against the disks and processes, where a violation shows before a device sees it.

use nearfield_wire::Role;

use crate::fault_kind::Trigger;
use crate::simulation::Simulation;
use crate::test_request::{Call, TestRequest};

impl Simulation {
    /// Checks the state of the cluster when a device has received an outcome.
    pub fn check_delivered_outcome(&mut self, call: Call, execution_id: u64) {
        let test_request_index = call.test_request_index;
        let test_request = &mut self.workload.test_requests[test_request_index];
        if !test_request.delivered_execution_ids.contains(&execution_id) {
            test_request.delivered_execution_ids.push(execution_id);
        }
        if !test_request.deletions.is_empty() {
            return self.check_deleted_test_request(
                test_request_index,
                execution_id,
                call.is_final,
            );
        }
        if std::mem::replace(&mut test_request.is_saved, true) {
            return;
        }
        let test_request = &self.workload.test_requests[test_request_index];
        let key = test_request.key;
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
        self.check_copies(test_request);
        let shard = key.get_shard();
        self.fire_trigger(Trigger::FirstReply, Some(shard), None);
        let mut replicas = self.list_replicas(shard).into_iter();
        if let Some(host) = replicas.find(|&host| !self.hosts[host].disk.has_outcome(&key)) {
            self.fire_trigger(Trigger::ReplyWithTwoCopies, Some(shard), Some(host));
        }
    }

    /// Requires that a reconfiguration has kept two copies of every delivered outcome.
    pub fn check_all_copies(&self) {
        let test_requests = self.workload.test_requests.iter();
        test_requests
            .filter(|test_request| test_request.is_saved)
            .for_each(|test_request| self.check_copies(test_request));
    }

    /// A shard that continues from a survivor has one copy, or none and a doubt.
    fn check_copies(&self, test_request: &TestRequest) {
        let shard = test_request.key.get_shard();
        let copyset = self.consensus.get_map().get_shard_copyset(shard);
        if !copyset.missing_disks.is_empty() || !copyset.incomplete_members.is_empty() {
            return;
        }
        let copy_count = self
            .list_replicas(shard)
            .into_iter()
            .filter(|host| {
                self.hosts[*host].disk.has_outcome(&test_request.key)
                    || self.faults.lost_disks.contains(host)
            })
            .count();
        assert!(
            copy_count >= 2,
            "P3: the delivered outcome of {:?} has {copy_count} copies in {copyset:?}",
            test_request.key
        );
    }
}
