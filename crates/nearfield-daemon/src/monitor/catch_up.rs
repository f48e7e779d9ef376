//! Confirms, for `status --wait`, that a cluster without problems would also survive the next fault.
//!
//! A replica that has been slow, full or cut off votes and counts as a copy while it still lacks outcomes. And
//! it can continue alone only after a poll that follows the last gap report and its observers' last start.
//! Both end with a poll of each peer that begins after the problems have ended, however many outcomes follow.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use nearfield_replication::GAP_REPORT_VALIDITY;

use crate::monitor::overview::{NodeState, Overview, StatusResponse};
use crate::monitor::status::{CatchUpStatus, ControllerStatus, RoleStatus};

/// A poll closes only the gap reports that have expired. The margin covers clock rates and message delays.
const MIN_POLL_DELAY: Duration = GAP_REPORT_VALIDITY.saturating_add(Duration::from_millis(100));

/// Lasts while the cluster shows no problem.
#[derive(Default)]
pub struct CatchUpCheck {
    /// When the compute nodes were first seen with these generations.
    start: Option<(Instant, BTreeMap<String, u32>)>,
}

impl CatchUpCheck {
    /// Describes what `responses` have yet to confirm. No request for them was sent before the start of
    /// `request_times`, and all have arrived by its end.
    pub fn list_waits(
        &mut self,
        responses: &[StatusResponse<'_>],
        overview: &Overview,
        request_times: Range<Instant>,
    ) -> Vec<String> {
        let (mut reports, mut controller_waits) = (BTreeMap::new(), BTreeSet::new());
        for ((node, response), summary) in responses.iter().zip(&overview.nodes) {
            match response.as_ref().map(|status| &status.detail) {
                _ if summary.state == NodeState::Removed => {}
                Ok(RoleStatus::Compute(compute)) => {
                    reports.extend(compute.catch_up.map(|report| (node.name.clone(), report)));
                }
                Ok(RoleStatus::Controller(controller)) => {
                    controller_waits.extend(iter_controller_waits(&node.name, controller))
                }
                _ => {}
            }
        }
        let mut waits = self.list_replica_waits(&reports, request_times);
        waits.extend(controller_waits);
        waits
    }

    fn list_replica_waits(
        &mut self,
        reports: &BTreeMap<String, CatchUpStatus>,
        request_times: Range<Instant>,
    ) -> Vec<String> {
        let generations = (reports.iter()).map(|(name, report)| (name.clone(), report.generation));
        let generations = BTreeMap::from_iter(generations);
        // A node may restart between two requests.
        self.start.take_if(|(_, previous)| *previous != generations);
        let (start_time, _) = self.start.get_or_insert((request_times.end, generations));
        let max_age = (request_times.start).checked_duration_since(*start_time + MIN_POLL_DELAY);
        (reports.iter())
            .filter(|(_, report)| {
                (report.age_ms).is_none_or(|age_ms| Some(Duration::from_millis(age_ms)) >= max_age)
            })
            .map(|(name, _)| format!("{name} has yet to catch up with the other replicas."))
            .collect()
    }
}

/// Any controller may be the next leader.
fn iter_controller_waits(name: &str, status: &ControllerStatus) -> impl Iterator<Item = String> {
    let witness_waits = (status.nodes_changing_witnesses.iter())
        .map(|node| format!("{node} has yet to acknowledge its lease witnesses."));
    let report_waits = (status.unverified_nodes.iter())
        .map(move |node| format!("{node} has yet to connect to {name}."));
    witness_waits.chain(report_waits)
}

#[test]
fn only_a_poll_that_starts_after_the_check_and_the_last_restart_counts() {
    let (start_time, mut check) = (Instant::now(), CatchUpCheck::default());
    let mut is_confirmed = |elapsed_ms, generation, age_ms| {
        let reports = [("compute-0".into(), CatchUpStatus { generation, age_ms })].into();
        let now = start_time + Duration::from_millis(elapsed_ms);
        check.list_replica_waits(&reports, now..now).is_empty()
    };
    assert!(!is_confirmed(0, 1, Some(0)));
    assert!(!is_confirmed(500, 1, Some(0)));
    assert!(!is_confirmed(5000, 1, None));
    assert!(!is_confirmed(5000, 1, Some(4500)));
    assert!(is_confirmed(5000, 1, Some(4000)));
    assert!(!is_confirmed(6000, 2, Some(0)));
    assert!(is_confirmed(7000, 2, Some(0)));
}
