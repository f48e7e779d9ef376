//! Checks the history against P1 to P5. No fault excuses a violation of P1, P3 or P4.

use std::collections::BTreeSet;

use nearfield_checker::{RequestRecord, Tolerances, check_history};

use crate::function::FUNCTION_NAMES;
use crate::simulation::Simulation;

impl Simulation {
    pub fn check_promises(&mut self) {
        let history = &mut self.recorder.history;
        history.functions = FUNCTION_NAMES.map(String::from).into();
        history.exits.append(&mut self.recorder.worker_exits);
        // The checker knows of no deletion. `check_deleted_test_request` has seen these identities' outcomes.
        let test_requests = self.workload.test_requests.iter();
        let deleted = BTreeSet::from_iter(
            test_requests
                .filter(|test_request| !test_request.deletions.is_empty())
                .map(|test_request| test_request.identity),
        );
        history
            .requests
            .retain(|request| !deleted.contains(&request.identity));
        // The checker knows of two attempts only. `check_execution_start` has seen every run.
        let mut counted_ids = BTreeSet::new();
        for test_request in &self.workload.test_requests {
            let ids = test_request.attempts.execution_ids.iter().copied();
            counted_ids.extend(ids.filter(|_| test_request.attempts.reset_count == 0));
        }
        let results = history
            .requests
            .iter()
            .filter_map(RequestRecord::get_result);
        counted_ids.extend(results.map(|(result, _)| result.execution_id));
        let executions = history.executions.get_or_insert_default();
        executions.retain(|execution| counted_ids.contains(&execution.execution_id));
        let mut tolerances = Tolerances::default();
        tolerances.early_notice_us += self.recorder.max_progress_delay.as_micros() as u64;
        let verdict = check_history(history, &tolerances);
        assert!(verdict.is_clean(), "{verdict}");
    }
}
