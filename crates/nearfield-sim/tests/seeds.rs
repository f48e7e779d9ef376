//! Fixed seeds. `cargo run -p nearfield-sim -- replay SEED` prints the events of a failing one.

use nearfield_sim::scale::measure_cluster;
use nearfield_sim::{Coverage, Suite, run_seed, run_suite_seed};
use nearfield_wire::Role;
use rayon::prelude::*;

const SEED_COUNT: u64 = 400;

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_recovery_path() {
    let reports: Vec<_> = (0..SEED_COUNT)
        .into_par_iter()
        .map(|seed| run_seed(seed, false))
        .collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.failure, None, "seed {seed}");
    }
    let coverage: Coverage = reports.iter().map(|report| &report.coverage).sum();
    for (category, name) in [
        ("compute exit", "drained"),
        ("compute exit", "evicted"),
        ("compute exit", "failed sync"),
        ("compute exit", "kill timer"),
        ("compute exit", "removed"),
        ("compute exit", "write error"),
        ("disk", "damaged result"),
        ("disk", "import"),
        ("disk", "replaced"),
        ("ending", "cancelled"),
        ("ending", "transient error"),
        ("ending", "worker crash"),
        ("execution", "batch"),
        ("execution", "rerun"),
        ("lease", "killed workers"),
        ("operator", "bootstrap --recover"),
        ("operator", "delete"),
        ("reconfiguration", "from a quorum"),
        ("reconfiguration", "from a survivor"),
        ("reconfiguration", "from disks"),
        ("reply", "attempts-exhausted"),
        ("reply", "busy"),
        ("reply", "progress-timeout"),
    ] {
        assert!(
            coverage.get_count(category, name) >= 10,
            "{category}: {name} is rare in\n{coverage}"
        );
    }
}

#[test]
fn a_seed_replays_every_frame_at_the_same_time() {
    (0..24).into_par_iter().for_each(|seed| {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    });
    assert_ne!(
        run_seed(0, false).fingerprint,
        run_seed(1, false).fingerprint
    );
}

#[test]
fn messages_per_node_do_not_grow_with_the_cluster() {
    let (small, large) = rayon::join(|| measure_cluster(30, 3), || measure_cluster(75, 3));
    // A controller serves every compute node, and a zone router every node of its zone.
    for (small, large) in small
        .roles
        .iter()
        .zip(large.roles)
        .filter(|(small, _)| matches!(small.role, Role::Compute | Role::Edge))
    {
        assert!(
            large.idle_frame_rate.mean <= 1.2 * small.idle_frame_rate.mean
                && large.load_frame_rate.mean <= 1.2 * small.load_frame_rate.mean,
            "{small:?} grew to {large:?}"
        );
    }
}

#[test]
fn no_request_runs_a_third_time_after_its_grantors_are_lost() {
    let reports = (0..300).into_par_iter().map(|seed| {
        let report = run_suite_seed(Suite::Attempts, seed, false);
        assert_eq!(report.failure, None, "seed {seed}");
        report
            .coverage
            .get_count("reconfiguration", "from a survivor")
    });
    assert!(reports.sum::<u64>() >= 150);
}

#[test]
fn lost_and_delayed_replica_messages_break_no_promise() {
    let reports = (0..150).into_par_iter().map(|seed| {
        let report = run_suite_seed(Suite::Interleavings, seed, false);
        assert_eq!(report.failure, None, "seed {seed}");
        report.coverage.get_count("round", "with missing disks")
    });
    assert!(reports.sum::<u64>() >= 20);
}

#[test]
fn zones_share_one_upload_and_take_it_over_after_faults() {
    let reports = (0..200).into_par_iter().map(|seed| {
        let report = run_suite_seed(Suite::Uploads, seed, false);
        assert_eq!(report.failure, None, "seed {seed}");
        report.coverage.get_count("upload", "to several nodes")
    });
    assert!(reports.sum::<u64>() >= 100);
}
