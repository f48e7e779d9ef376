//! Computes how many workers one function needs in the cluster, and which nodes start them.

use std::cmp::Reverse;
use std::time::Duration;

use crate::peer_message::PoolReport;

/// Workers are added until steady demand keeps at most this share of them busy.
const TARGET_UTILIZATION: f64 = 0.7;

/// A backlog that the present workers finish within this time never justifies another.
const MIN_HORIZON: Duration = Duration::from_secs(1);

/// Returns the time over which demand is averaged and a backlog is spread. A worker that is started
/// for less than that would be ready only after the work has ended.
pub(super) fn compute_horizon(startup_duration: Duration) -> Duration {
    startup_duration.max(MIN_HORIZON)
}

/// Returns the number of workers that each node of `reports` should have. It does not depend on
/// their order, so nodes that plan at the same time start the same workers.
pub(super) fn plan_workers(reports: &[PoolReport]) -> Vec<u32> {
    let mut counts = Vec::from_iter(reports.iter().map(PoolReport::count_workers));
    let usable_counts = (reports.iter()).map(|report| report.count_workers().min(report.max_count));
    for _ in usable_counts.sum()..count_needed_workers(reports) {
        let Some(index) = select_node(reports, &counts) else {
            break;
        };
        counts[index] += 1;
    }
    counts
}

fn count_needed_workers(reports: &[PoolReport]) -> u32 {
    let sum = |get_count: fn(&PoolReport) -> u32| reports.iter().map(get_count).sum::<u32>();
    let Some(best_informed) = (reports.iter())
        .max_by_key(|report| (report.is_cost_reliable, report.ready_count, report.job_cost))
    else {
        return 0;
    };
    let startup_duration = reports.iter().map(|report| report.startup_duration).max();
    let horizon = compute_horizon(startup_duration.unwrap_or_default());
    let jobs_per_second: f64 = reports.iter().map(|report| report.jobs_per_second).sum();
    let load = jobs_per_second * best_informed.job_cost.as_secs_f64();
    let backlog_load = f64::from(sum(|report| report.waiting_count))
        * best_informed.job_cost.div_duration_f64(horizon);
    let mut needed_count = (load / TARGET_UTILIZATION).max(load + backlog_load).ceil() as u32;
    if !best_informed.is_cost_reliable {
        needed_count = needed_count.min(2 * sum(|report| report.ready_count));
    }
    (needed_count.max(1)).min(sum(|report| report.occupiable_count))
}

/// Selects the node of one more worker. Nodes that have a worker fill up before another loads the
/// function, and the one with the most requests for each worker goes first.
pub(super) fn select_node(reports: &[PoolReport], counts: &[u32]) -> Option<usize> {
    let candidates = (0..reports.len()).filter(|&index| counts[index] < reports[index].max_count);
    candidates.max_by_key(|&index| {
        let (report, count) = (&reports[index], counts[index]);
        let jobs_per_worker = (count > 0).then(|| report.jobs_per_second / f64::from(count));
        (
            // Floats without a sign are ordered like their bits.
            jobs_per_worker.map(f64::to_bits),
            Reverse(report.is_memory_short),
            report.rank,
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the reports of four nodes without workers, whose jobs take 20 ms.
    fn create_reports(jobs_per_second: f64, waiting_count: u32) -> [PoolReport; 4] {
        [2, 4, 1, 3].map(|rank| PoolReport {
            jobs_per_second,
            waiting_count,
            occupiable_count: waiting_count,
            job_cost: Duration::from_millis(20),
            is_cost_reliable: true,
            max_count: 4,
            startup_duration: Duration::from_secs(5),
            rank,
            ..PoolReport::default()
        })
    }

    #[test]
    fn small_burst_starts_one_worker_and_no_demand_starts_none() {
        assert_eq!(plan_workers(&create_reports(5.0, 25)), [0, 1, 0, 0]);
        assert_eq!(plan_workers(&create_reports(5.0, 0)), [0; 4]);
    }

    #[test]
    fn nodes_fill_up_in_the_order_of_their_ranks() {
        assert_eq!(plan_workers(&create_reports(50.0, 10)), [0, 4, 0, 2]);
    }

    #[test]
    fn starting_workers_count_unless_their_node_has_no_slots_for_them() {
        let mut reports = create_reports(5.0, 25);
        reports[0].starting_count = 1;
        assert_eq!(plan_workers(&reports), [1, 0, 0, 0]);
        reports[0].max_count = 0;
        assert_eq!(plan_workers(&reports), [1, 1, 0, 0]);
    }

    #[test]
    fn loaded_nodes_grow_in_proportion_to_their_requests() {
        let mut reports = create_reports(40.0, 10);
        reports.iter_mut().for_each(|report| report.ready_count = 1);
        reports[2].jobs_per_second = 110.0;
        reports[3].jobs_per_second = 50.0;
        assert_eq!(plan_workers(&reports), [1, 1, 3, 2]);
    }

    #[test]
    fn node_that_is_short_of_memory_loads_the_function_last() {
        let mut reports = create_reports(5.0, 25);
        reports[1].is_memory_short = true;
        assert_eq!(plan_workers(&reports), [0, 0, 0, 1]);
    }

    #[test]
    fn slow_first_call_at_most_doubles_the_workers() {
        let mut reports = create_reports(50.0, 100);
        for report in &mut reports {
            (report.job_cost, report.is_cost_reliable) = (Duration::from_secs(3), false);
        }
        assert_eq!(plan_workers(&reports), [0, 1, 0, 0]);
        reports[1].ready_count = 1;
        assert_eq!(plan_workers(&reports), [0, 2, 0, 0]);
    }
}
