//! Fixed seeds of the suites with operator actions or overload. `nearfield-sim replay SEED --suite SUITE` prints
//! the events of a failing one.

use nearfield_sim::{Coverage, Suite, run_suite_seed};
use rayon::prelude::*;

fn run_seeds(suite: Suite, seed_count: u64) -> Coverage {
    let coverages: Vec<_> = (0..seed_count)
        .into_par_iter()
        .map(|seed| {
            let report = run_suite_seed(suite, seed, false);
            assert_eq!(report.failure, None, "seed {seed} of {suite:?}");
            report.coverage
        })
        .collect();
    coverages.iter().sum()
}

#[test]
fn joins_removals_and_rolling_restarts_fail_no_call_and_rerun_nothing() {
    let coverage = run_seeds(Suite::Planned, 60);
    for (category, name) in [
        ("compute exit", "drained"),
        ("compute exit", "removed"),
        ("reply", "result"),
    ] {
        assert!(coverage.get_count(category, name) >= 10, "{coverage}");
    }
}

#[test]
fn references_supply_the_right_bytes_through_faults() {
    // About one seed in 30 has an unreadable reference.
    let coverage = run_seeds(Suite::Pipelines, 400);
    for name in ["result", "unreadable"] {
        assert!(coverage.get_count("reference", name) >= 4, "{coverage}");
    }
}

#[test]
fn no_call_gets_the_previous_version_after_an_activation() {
    let coverage = run_seeds(Suite::Versions, 60);
    for name in ["checked result", "on every router", "with a silent router"] {
        assert!(coverage.get_count("activation", name) > 0, "{coverage}");
    }
}

#[test]
fn remaining_hosts_keep_serving_through_an_outage() {
    let coverage = run_seeds(Suite::Outages, 12);
    for name in ["zone and host", "zone routers", "cut-off zone"] {
        assert!(coverage.get_count("outage", name) > 0, "{coverage}");
    }
}

#[test]
fn no_outcome_expires_early_or_returns() {
    let coverage = run_seeds(Suite::Retention, 100);
    for name in ["result", "error", "not-found", "changed"] {
        assert!(coverage.get_count("retention", name) >= 10, "{coverage}");
    }
}

#[test]
fn overload_keeps_goodput_and_fairness() {
    let coverage = run_seeds(Suite::Overload, 10);
    for name in [
        "uniform",
        "flooding-device",
        "slow-function",
        "low-priority",
        "plan-burst",
    ] {
        assert_eq!(coverage.get_count("overload", name), 2, "{coverage}");
    }
}

/// In this seed, a closed link ends one entry, whose waiter joins another entry of the same link.
#[test]
fn a_router_survives_a_closed_link_during_a_change_of_version() {
    assert_eq!(run_suite_seed(Suite::Versions, 956, false).failure, None);
}

#[test]
fn submitted_jobs_finish_through_a_fault_or_a_rolling_restart_unless_cancelled() {
    let coverage = run_seeds(Suite::Jobs, 400);
    for (category, name) in [
        ("submitted job", "finished"),
        ("submitted job", "cancelled"),
        ("submitted job", "deleted after a crash"),
        ("operator", "rolling restart"),
        ("fault", "site-power-loss"),
        ("execution", "rerun"),
    ] {
        assert!(coverage.get_count(category, name) >= 10, "{coverage}");
    }
}

#[test]
fn cancellation_around_a_fault_kills_one_run_and_only_a_later_call_restarts_it() {
    let coverage = run_seeds(Suite::Cancellations, 400);
    for (category, name) in [
        ("status", "cancelled"),
        ("submitted job", "after a cancellation"),
        ("reply", "cancelled"),
        ("reply", "unavailable"),
    ] {
        assert!(coverage.get_count(category, name) >= 100, "{coverage}");
    }
}

#[test]
fn submissions_keep_the_promises_under_overlapping_faults() {
    let coverage = run_seeds(Suite::JobFaults, 60);
    assert!(coverage.get_count("status", "pending") >= 60, "{coverage}");
}

#[test]
fn two_rooms_with_a_witness_keep_the_promises_under_every_fault_suite() {
    let coverage = run_seeds(Suite::Rooms, 160);
    assert!(coverage.get_count("disk", "replaced") >= 10, "{coverage}");
}

#[test]
fn either_room_serves_every_request_15_s_after_the_loss_of_the_other() {
    let coverage = run_seeds(Suite::RoomLosses, 12);
    assert_eq!(coverage.get_count("outage", "room, witness or link"), 48);
}

mod known_issues {
    use super::*;

    /// It fails in about 3 of 100 seeds. The test searches, since any protocol change redraws them.
    #[test]
    #[should_panic(expected = "a caller within its share has a p99 of")]
    fn slow_function_at_most_doubles_the_p99_of_another() {
        // Consecutive seeds take the five kinds of overload in turn, and `slow-function` is the third.
        let seeds = (0..1000_usize).into_par_iter().with_max_len(1);
        let failure = (seeds.by_uniform_blocks(16)).find_map_first(|index| {
            run_suite_seed(Suite::Overload, 5 * index as u64 + 2, false).failure
        });
        assert_eq!(failure, None);
    }
}
