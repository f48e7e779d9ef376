//! Idle workers take the requests that would wait elsewhere. `nearfield-sim balance` prints more.

use std::time::Duration;

use nearfield_sim::balancing::{BalancingLoad, BalancingReport, Runtimes, measure_balancing};

const STEADY_LOAD: BalancingLoad = BalancingLoad {
    node_count: 12,
    workers_per_node: 8,
    utilization: 0.5,
    zone_weights: Vec::new(),
    runtimes: Runtimes::Fixed,
    request_count: 5000,
    seed: 0,
};

fn measure_load(utilization: f64, zone_weights: [u32; 3], runtimes: Runtimes) -> BalancingReport {
    measure_balancing(&BalancingLoad {
        utilization,
        zone_weights: zone_weights.into(),
        runtimes,
        ..STEADY_LOAD
    })
}

#[test]
fn high_uneven_load_adds_at_most_30_ms_to_the_p99() {
    let steady = measure_load(0.5, [1, 1, 1], Runtimes::Fixed);
    assert!(steady.handoffs_per_request < 0.005, "{steady:?}");
    // In the second case, at least 26% of the requests must move.
    for (zone_weights, max_handoffs) in [([4, 3, 3], 0.12), ([1, 1, 0], 0.36)] {
        let report = measure_load(0.9, zone_weights, Runtimes::Fixed);
        let max_p99 = steady.delays[1] + Duration::from_millis(30);
        assert!(
            report.failure_count == 0 && report.delays[1] <= max_p99,
            "{report:?}"
        );
        assert!(report.handoffs_per_request <= max_handoffs, "{report:?}");
    }
}

#[test]
fn batches_and_varied_runtimes_wait_little_while_workers_are_idle() {
    for runtimes in [Runtimes::Batched, Runtimes::HeavyTailed, Runtimes::Spread] {
        let report = measure_load(0.7, [4, 3, 3], runtimes);
        let is_prompt = report.delays[1] <= Duration::from_millis(80);
        assert!(
            report.failure_count == 0 && is_prompt,
            "{runtimes:?}: {report:?}"
        );
    }
}
