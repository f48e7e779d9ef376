//! Guards against the collapses of release 0.4.0. `nearfield-sim load` prints the same runs at any size.

use std::time::Duration;

use nearfield_sim::load::{LoadOptions, PhaseReport, Situation, measure_situation};
use rayon::prelude::*;

fn create_options(compute_nodes: u16) -> LoadOptions {
    LoadOptions {
        compute_nodes,
        seed: 0,
        stall_percent: 0,
        every_second: false,
        trace: false,
    }
}

/// Returns the steady phase, or for an overload the highest rate, and the later phases.
fn measure_phases(situation: Situation, compute_nodes: u16) -> (PhaseReport, Vec<PhaseReport>) {
    let mut report = measure_situation(situation, create_options(compute_nodes));
    println!("{report}");
    let steady = report.phases.remove(0);
    assert!(steady.get_result_share() >= 0.999, "{steady:?}");
    (steady, report.phases)
}

fn assert_near_steady(phase: &PhaseReport, steady: &PhaseReport, min_result_share: f64) {
    let name = &phase.name;
    assert!(
        phase.get_result_share() >= min_result_share,
        "results in {name}"
    );
    assert!(
        phase.latencies[1] <= steady.latencies[1] + Duration::from_millis(30),
        "p99 in {name}"
    );
    assert!(
        phase.interests_per_request <= 1.2 * steady.interests_per_request,
        "Interests in {name}"
    );
}

#[test]
fn zone_loss_and_return_stay_near_steady() {
    let (steady, phases) = measure_phases(Situation::ZoneLoss, 6);
    // A request that was running in the zone, and its repeats, wait for that node's lease to end.
    (phases[1..3].iter()).for_each(|phase| assert_near_steady(phase, &steady, 0.999));
    (phases[3..].iter()).for_each(|phase| assert_near_steady(phase, &steady, 1.0));
}

#[test]
fn restart_and_join_fail_no_request() {
    let (steady, phases) = measure_phases(Situation::NodeRestart, 6);
    (phases.iter()).for_each(|phase| assert_near_steady(phase, &steady, 1.0));
}

#[test]
fn high_uneven_utilization_stays_near_steady() {
    let (steady, phases) = measure_phases(Situation::HighUtilization, 6);
    assert!(phases[1].worker_utilization >= 0.88);
    (phases.iter()).for_each(|phase| assert_near_steady(phase, &steady, 0.9999));
}

#[test]
fn one_zone_with_most_requests_stays_near_steady() {
    let (steady, phases) = measure_phases(Situation::BusyZone, 6);
    (phases.iter()).for_each(|phase| assert_near_steady(phase, &steady, 0.9999));
}

#[test]
fn routers_avoid_a_compute_node_with_a_slow_network() {
    let (steady, phases) = measure_phases(Situation::SlowComputeNetwork, 12);
    assert!(phases.iter().all(|phase| phase.failure_counts.is_empty()));
    let max_latency = steady.latencies[1].mul_f64(1.2);
    assert!((phases[1..].iter()).all(|phase| phase.latencies[1] <= max_latency));
}

#[test]
fn claims_that_take_longer_than_runs_do_not_idle_the_workers() {
    let (_, phases) = measure_phases(Situation::SlowReplicas, 3);
    assert!(phases.iter().all(|phase| phase.failure_counts.is_empty()));
    assert!(phases[1].worker_utilization >= 0.75);
}

#[test]
fn goodput_returns_within_3_s_of_a_cpu_shortage() {
    let (steady, phases) = measure_phases(Situation::CpuShortage, 3);
    (phases[2..].iter()).for_each(|phase| assert_near_steady(phase, &steady, 0.999));
}

#[test]
fn stalls_at_a_light_load_fail_no_request() {
    for situation in [
        Situation::DiskStall,
        Situation::SlowDisks,
        Situation::ProcessStall,
    ] {
        for phase in measure_phases(situation, 3).1 {
            assert!(phase.failure_counts.is_empty(), "{situation}: {phase:?}");
        }
    }
}

#[test]
fn goodput_returns_within_3_s_of_a_slow_uplink() {
    let (steady, phases) = measure_phases(Situation::SlowUplink, 3);
    assert!(phases[2].get_result_share() >= 0.999);
    assert_near_steady(&phases[3], &steady, 1.0);
}

#[test]
fn devices_leave_a_slow_edge_router_within_10_s() {
    let situation = Situation::SlowEdgeNetwork;
    let (steady, phases) = measure_phases(situation, 3);
    assert!(phases.iter().all(|phase| phase.failure_counts.is_empty()));
    assert!(
        phases[2].latencies[1] <= steady.latencies[1].mul_f64(1.2),
        "{situation}"
    );
}

#[test]
fn most_devices_leave_an_edge_router_that_is_short_of_cpu() {
    let (steady, phases) = measure_phases(Situation::SlowEdgeCpu, 3);
    assert_near_steady(&phases[2], &steady, 1.0);
}

/// Release 0.4.0 served under 1%. The first seconds drain the backlog that precedes any refusal.
#[test]
fn cpu_overload_does_not_collapse() {
    let (highest, phases) = measure_phases(Situation::CpuOverload, 3);
    for (phase, min_share) in phases.iter().zip([0.5, 0.8, 0.35, 0.8]) {
        let share = phase.result_rate / highest.result_rate;
        assert!(share >= min_share, "{share} in {}", phase.name);
    }
}

fn check_threefold_overload(seed: u64) {
    let options = LoadOptions {
        seed,
        ..create_options(3)
    };
    let phases = measure_situation(Situation::CpuOverload, options).phases;
    let share = phases[4].result_rate / phases[0].result_rate;
    assert!(
        share >= 0.8,
        "the backlog persists with seed {seed}: {share}"
    );
}

/// Release 0.6.0 relapsed with about half of all seeds.
#[test]
fn three_times_the_highest_rate_is_served_at_80_percent_after_6_s() {
    (1..8).into_par_iter().for_each(check_threefold_overload);
}

mod known_issues {
    use super::*;

    /// The backlog that precedes the first refusal takes seconds to drain.
    #[test]
    #[should_panic(expected = "the share of the highest rate is only")]
    fn sudden_overload_is_served_at_90_percent_of_the_highest_rate() {
        let (highest, phases) = measure_phases(Situation::CpuOverload, 3);
        for phase in phases {
            let share = phase.result_rate / highest.result_rate;
            assert!(
                share >= 0.9,
                "the share of the highest rate is only {share} in {}",
                phase.name
            );
        }
    }

    /// Once packets queue for 100 ms, probes and lookups keep the switch saturated.
    #[test]
    #[should_panic(expected = "requests are lost in PhaseReport { name: \"back")]
    fn zone_return_does_not_saturate_a_half_used_switch() {
        for phase in &measure_phases(Situation::ZoneLossOnSwitch, 18).1[1..] {
            assert!(
                phase.get_result_share() >= 0.999,
                "requests are lost in {phase:?}"
            );
        }
    }
}
