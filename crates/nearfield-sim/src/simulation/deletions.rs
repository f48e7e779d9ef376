//! Deletes outcomes during faults. Each deletion allows one more outcome, and none may return.

use nearfield_membership::Operation;
use nearfield_wire::Selector;
use rand::Rng;

use super::Simulation;
use crate::process::Process;
use crate::test_request::DeletionRequest;
use crate::trace::trace;

impl Simulation {
    pub fn delete_random_outcomes(&mut self) {
        let test_request_count = self.workload.test_requests.len();
        for index in 0..test_request_count {
            if self
                .timeline
                .rng
                .random_ratio(3.min(test_request_count as u32), test_request_count as u32)
            {
                self.delete_outcome(index);
            }
        }
    }

    pub fn delete_outcome(&mut self, test_request_index: usize) {
        let map_version = self.consensus.get_map().get_version();
        let test_request = &mut self.workload.test_requests[test_request_index];
        let key = test_request.key;
        let selector = Selector {
            params_sha256: Some(test_request.identity.params_sha256),
            shard: Some(key.get_shard()),
            ..Selector::new(test_request.request.get_function().clone())
        };
        test_request.is_saved = false;
        test_request.attempts.reset_count += 1;
        test_request.deletions.push(DeletionRequest {
            selector: selector.clone(),
            map_version,
            deleted_execution_ids: test_request.delivered_execution_ids.clone(),
        });
        trace!(self, "fault deletes {key:?}");
        self.submit_operation(Operation::Delete {
            selector,
            map_version,
        });
    }

    /// Does what `nearfield delete` does once every replica has applied the deletion.
    pub fn clear_deleted_results(&mut self) {
        for test_request in self
            .workload
            .test_requests
            .iter()
            .filter(|test_request| !test_request.deletions.is_empty())
        {
            for host in &mut self.hosts {
                if let Some(Process::Router(router)) = &mut host.process {
                    router.clear_cached_results(test_request.request.get_function());
                }
            }
        }
    }

    /// Checks an outcome that a device has received for an identity with deletions. A final call
    /// follows the recovery, so every replica and router has applied them.
    pub fn check_deleted_test_request(
        &mut self,
        test_request_index: usize,
        execution_id: u64,
        is_final: bool,
    ) {
        let test_request = &self.workload.test_requests[test_request_index];
        assert!(
            test_request.delivered_execution_ids.len() <= 1 + test_request.deletions.len(),
            "P3: {:?} had the outcomes of executions {:?}, and {} deletions",
            test_request.key,
            test_request.delivered_execution_ids,
            test_request.deletions.len()
        );
        let map = self.consensus.get_map();
        for deletion in test_request.deletions.iter().filter(|_| is_final) {
            if map
                .find_deletion(&deletion.selector, deletion.map_version)
                .is_some()
            {
                self.recorder.coverage.increment("operator", "delete");
                assert!(
                    !deletion.deleted_execution_ids.contains(&execution_id),
                    "the deleted outcome of {:?}, from execution {execution_id}, has returned",
                    test_request.key
                );
            }
        }
    }
}
