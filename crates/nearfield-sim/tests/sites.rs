//! Several sites. `nearfield-sim replay SEED --suite sites` prints the events of a failing seed.

use nearfield_sim::sites::{SiteLoad, measure_capacity};
use nearfield_sim::{Coverage, Mutation, Suite, run_suite_seed};
use rayon::prelude::*;

const SEED_COUNT: u64 = 100;

#[test]
fn sites_keep_every_promise_through_cuts_and_failovers() {
    let reports: Vec<_> = (0..SEED_COUNT)
        .into_par_iter()
        .map(|seed| run_suite_seed(Suite::Sites, seed, false))
        .collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.failure, None, "seed {seed}");
    }
    let coverage: Coverage = reports.iter().map(|report| &report.coverage).sum();
    for (category, name) in [
        ("site fault", "cut"),
        ("site fault", "loss"),
        ("site fault", "compute-loss"),
        ("site call", "served by its own site"),
        ("site call", "failed over"),
        ("reply", "unavailable"),
    ] {
        assert!(
            coverage.get_count(category, name) >= 10,
            "{category}: {name} is rare in\n{coverage}"
        );
    }
}

#[test]
fn identities_without_their_sites_break_the_promises() {
    for violation in ["changed_result", "duplicate_execution"] {
        let detection = Mutation::DropSites.find_detection(&[Suite::Sites], 10, violation);
        assert!(detection.is_some(), "no seed has a {violation}");
    }
}

#[test]
fn four_sites_carry_four_times_the_load_of_one() {
    let [one, four] = [1, 4].map(|sites| {
        measure_capacity(SiteLoad {
            sites,
            compute_nodes: 6,
            rate: 200,
            seconds: 2,
            round_trip_ms: 200,
        })
    });
    assert_eq!(one.local_result_count, one.request_count);
    assert_eq!(four.local_result_count, 4 * one.request_count);
    assert!(four.p99 <= one.p99.mul_f64(1.1), "{one:?} {four:?}");
}
