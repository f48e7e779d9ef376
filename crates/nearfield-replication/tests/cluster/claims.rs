//! The claim protocol in a cluster whose shards keep a quorum.

use std::time::Duration;

use nearfield_replication::{Event, FailureReason, Outcome, ResetResult, Settings};
use nearfield_wire::Time;

use crate::harness::{Call, Cluster};
use crate::node::{compute_key, create_identity};

#[track_caller]
fn expect_reset(cluster: &mut Cluster, request: u32, result: ResetResult) {
    assert_eq!(
        cluster.run_call(Call::Reset, 1, request),
        Event::Reset {
            key: compute_key(request),
            result
        }
    );
    if result == ResetResult::Cleared {
        cluster.history.allow_rerun(request);
    }
}

#[test]
fn simultaneous_claims_on_every_node_run_once() {
    for node_count in [2, 3, 7] {
        let mut cluster = Cluster::start(node_count);
        cluster.delay_probability = 0.3;
        let calls = || (0..50).flat_map(|request| (0..node_count).map(move |node| (node, request)));
        calls().for_each(|(node, request)| cluster.start_call(Call::Claim, node, request));
        for (node, request) in calls() {
            let event = cluster.finish_call(node, request);
            assert!(matches!(event, Event::Saved { .. }), "{event:?}");
            assert_eq!(cluster.history.count_executions(request), 1);
        }
        cluster.wait_until(5, |cluster| {
            (0..node_count).all(|node| cluster.get_engine(node).get_statistics().claim_records == 0)
        });
    }
}

fn start_hedging_cluster(hedge_delay_ms: u64) -> Cluster {
    let settings = Settings {
        hedge_delay: Duration::from_millis(hedge_delay_ms),
    };
    Cluster::start_with_settings(3, settings, 0)
}

/// Two of them share later writes: the commits, or one commit and the third copy.
#[test]
fn new_request_on_a_replica_takes_ten_messages_or_six_with_hedging() {
    for (hedge_delay_ms, expected_count) in [(0, 10), (20, 6)] {
        let mut cluster = start_hedging_cluster(hedge_delay_ms);
        let initial_count = count_messages(&mut cluster);
        cluster.expect_outcomes(Call::Claim, 0, 0..1000);
        assert_eq!(
            (count_messages(&mut cluster) - initial_count) / 1000,
            expected_count
        );
    }
}

#[test]
fn attached_replica_gets_its_third_copy_before_it_reads_the_outcome() {
    let mut cluster = start_hedging_cluster(20);
    cluster.expect_outcomes(Call::Claim, 0, 0..1);
    cluster.function.runtime = Duration::from_millis(20);
    for request in 1..20 {
        cluster.start_call(Call::Claim, 0, request);
        cluster.run_for_millis(5);
        cluster.expect_outcome(Call::Claim, 1, request);
        assert!(
            cluster
                .get_engine(1)
                .has_local_outcome(compute_key(request))
        );
    }
}

#[test]
fn duplicate_on_another_replica_adds_three_or_five_messages() {
    let mut cluster = start_hedging_cluster(20);
    cluster.expect_outcomes(Call::Claim, 0, 0..1);
    let initial_count = count_messages(&mut cluster);
    for request in 1..=100 {
        cluster.start_call(Call::Claim, 0, request);
        cluster.run_for_millis(8);
        cluster.expect_outcome(Call::Claim, 1, request);
        assert_eq!(cluster.history.count_executions(request), 1);
    }
    // Polls add 12 messages a second.
    let added_count = count_messages(&mut cluster) - initial_count - 600;
    assert!((300..450).contains(&added_count), "{added_count}");
}

#[test]
fn omitted_replica_learns_of_a_claim_whose_execution_lasts() {
    let mut cluster = start_hedging_cluster(20);
    cluster.expect_outcomes(Call::Claim, 0, 0..1);
    cluster.function.runtime = Duration::from_millis(900);
    cluster.wait_until(5, |cluster| count_claim_records(cluster) == 0);
    cluster.start_call(Call::Claim, 0, 1);
    cluster.wait_until(1, |cluster| cluster.history.count_executions(1) == 1);
    assert_eq!(count_claim_records(&mut cluster), 2);
    let delay = cluster.wait_until(1, |cluster| count_claim_records(cluster) == 3);
    assert!(delay < Duration::from_millis(100), "{delay:?}");
}

#[test]
fn replica_that_missed_a_long_claim_learns_of_it_after_reconnecting() {
    let mut cluster = Cluster::start(3);
    cluster.set_isolated(2, true);
    cluster.start_execution(0, 1, 60);
    // The silent link closes meanwhile, which drops the queued claim.
    let heal_time = cluster.now + Duration::from_secs(7);
    cluster.wait_until(8, |cluster| cluster.now >= heal_time);
    assert_eq!(count_claim_records(&mut cluster), 2);
    cluster.set_isolated(2, false);
    cluster.wait_until(3, |cluster| count_claim_records(cluster) == 3);
}

fn count_messages(cluster: &mut Cluster) -> u64 {
    (0..3)
        .map(|node| cluster.get_engine(node).get_statistics().messages_sent)
        .sum()
}

fn count_claim_records(cluster: &mut Cluster) -> usize {
    (0..3)
        .map(|node| cluster.get_engine(node).get_statistics().claim_records)
        .sum()
}

#[test]
fn hedged_store_turns_to_the_third_replica_when_a_disk_stalls() {
    let mut cluster = start_hedging_cluster(20);
    cluster.expect_outcomes(Call::Claim, 0, 0..1);
    cluster.nodes[1].is_sync_stalled = true;
    cluster.expect_outcomes(Call::Claim, 0, 1..50);
    assert!((0..50).all(|request| cluster.history.count_executions(request) == 1));
}

#[test]
fn outcome_is_reported_only_after_two_syncs() {
    let mut cluster = Cluster::start(3);
    cluster.start_call(Call::Claim, 0, 1);
    cluster.wait_until(1, |cluster| cluster.history.count_executions(1) == 1);
    cluster.nodes[1].is_sync_stalled = true;
    cluster.nodes[2].is_sync_stalled = true;
    cluster.run_for_millis(100);
    cluster.start_call(Call::Claim, 1, 1);
    cluster.run_for_millis(8000);
    assert!(cluster.history.outcomes.is_empty());
    assert!(cluster.get_engine(0).holds_claims());

    cluster.nodes[2].is_sync_stalled = false;
    assert!(matches!(cluster.finish_call(0, 1), Event::Saved { .. }));
    assert_eq!(cluster.history.count_executions(1), 1);
    assert!(!cluster.get_engine(0).holds_claims());
}

/// Each contender's own replica grants its claim, and neither disk completes a second sync.
#[test]
fn third_replica_decides_between_two_claims_on_slow_disks() {
    let mut cluster = Cluster::start(3);
    let run_with_stalled_disks = |cluster: &mut Cluster, stalled: [bool; 3], duration_ms| {
        for (node, is_stalled) in cluster.nodes.iter_mut().zip(stalled) {
            node.is_sync_stalled = is_stalled;
        }
        cluster.run_for_millis(duration_ms);
    };
    cluster.start_call(Call::Claim, 0, 1);
    cluster.start_call(Call::Claim, 1, 1);
    run_with_stalled_disks(&mut cluster, [true; 3], 200);
    run_with_stalled_disks(&mut cluster, [false, false, true], 2);
    run_with_stalled_disks(&mut cluster, [true; 3], 10);
    assert_eq!(cluster.history.count_executions(1), 0);
    run_with_stalled_disks(&mut cluster, [true, true, false], 20);
    assert_eq!(cluster.history.count_executions(1), 1);
}

#[test]
fn contender_attaches_and_receives_progress() {
    let mut cluster = Cluster::start(3);
    let key = compute_key(1);
    cluster.start_execution(0, 1, 20);
    cluster.start_call(Call::Claim, 1, 1);
    cluster.run_for_millis(20);
    assert_eq!(cluster.events[&(1, 1)][0], Event::Attached { key });
    assert!(!cluster.get_engine(1).holds_claims());

    assert!(matches!(cluster.finish_call(1, 1), Event::Saved { .. }));
    let progress = Event::Progress {
        key,
        fraction: Some(0.5),
    };
    assert!(
        cluster.events[&(1, 1)]
            .iter()
            .filter(|event| **event == progress)
            .count()
            >= 79
    );
}

#[test]
fn paused_holder_keeps_its_claim_and_reports_no_progress() {
    let mut cluster = Cluster::start(3);
    cluster.start_execution(0, 1, 1);
    cluster.nodes[0].is_paused = true;
    cluster.start_call(Call::Claim, 1, 1);
    cluster.run_for_millis(7000);
    assert_eq!(
        cluster.events[&(1, 1)],
        [Event::Attached {
            key: compute_key(1)
        }]
    );

    cluster.nodes[0].is_paused = false;
    assert!(matches!(cluster.finish_call(1, 1), Event::Saved { .. }));
    assert_eq!(cluster.history.count_executions(1), 1);
}

#[test]
fn silent_replica_delays_only_the_first_request() {
    let mut cluster = Cluster::start(3);
    cluster.nodes[2].is_paused = true;
    for (request, max_millis) in [(1, 100), (2, 30)] {
        let start = cluster.now;
        cluster.expect_outcome(Call::Claim, 0, request);
        assert!(cluster.now - start <= Duration::from_millis(max_millis));
    }
}

#[test]
fn replica_with_a_slow_disk_delays_only_the_first_requests() {
    for slow_node in 0..3 {
        let mut cluster = Cluster::start(3);
        let measure_latency = |cluster: &mut Cluster, request| {
            let start = cluster.now;
            cluster.expect_outcome(Call::Claim, 0, request);
            cluster.now - start
        };
        let normal_latency = (0..20)
            .map(|request| measure_latency(&mut cluster, request))
            .min()
            .unwrap();
        cluster.nodes[slow_node].sync_interval_ms = Some(45);
        cluster.expect_outcomes(Call::Claim, 0, 20..25);
        cluster.expect_outcomes(Call::Claim, 0, 25..30);
        for request in 30..100 {
            let latency = measure_latency(&mut cluster, request);
            assert!(
                latency <= normal_latency,
                "request {request} took {latency:?}"
            );
        }
    }
}

#[test]
fn two_crashed_attempts_exhaust_an_identity_until_it_is_reset() {
    let mut cluster = Cluster::start(3);
    for attempt in [1, 2] {
        cluster.start_execution(0, 1, 60);
        assert_eq!(
            cluster.events[&(0, 1)],
            [Event::Granted {
                key: compute_key(1),
                attempt
            }]
        );
        expect_reset(&mut cluster, 1, ResetResult::Running);
        cluster.restart_node(0);
        cluster.wait_until_replicated();
    }
    cluster.expect_failure(2, 1, FailureReason::Exhausted);

    expect_reset(&mut cluster, 1, ResetResult::Cleared);
    cluster.expect_outcome(Call::Claim, 2, 1);
}

#[test]
fn attempts_count_across_power_losses_at_the_start_of_each_run() {
    let mut cluster = Cluster::start(3);
    cluster.function.runtime = Duration::from_millis(500);
    for execution_count in [1, 2] {
        cluster.start_call(Call::Claim, 0, 1);
        cluster.wait_until(1, |cluster| {
            cluster.history.count_executions(1) == execution_count
        });
        (0..3).for_each(|node| cluster.cut_power(node, 0));
        (0..3).for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
    }
    cluster.expect_failure(0, 1, FailureReason::Exhausted);
}

#[test]
fn claim_waits_for_slow_syncs_without_starting_over() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|node| cluster.nodes[node].is_sync_stalled = true);
    cluster.start_call(Call::Claim, 0, 1);
    cluster.run_for_millis(1500);
    assert_eq!(cluster.history.count_executions(1), 0);
    (0..3).for_each(|node| cluster.nodes[node].is_sync_stalled = false);
    assert!(matches!(cluster.finish_call(0, 1), Event::Saved { .. }));
}

#[test]
fn reset_clears_an_error_and_never_a_result() {
    let mut cluster = Cluster::start(3);
    expect_reset(&mut cluster, 1, ResetResult::NothingToClear);
    expect_reset(&mut cluster, 1, ResetResult::NothingToClear);
    cluster.function.result_bytes = None;
    cluster.expect_outcome(Call::Claim, 0, 1);
    cluster.function.result_bytes = Some(10);
    assert!(matches!(
        cluster.expect_outcome(Call::Claim, 2, 1),
        Outcome::Error(_)
    ));

    expect_reset(&mut cluster, 1, ResetResult::Cleared);
    let result = cluster.expect_outcome(Call::Claim, 2, 1);
    assert!(matches!(result, Outcome::Result(_)));
    expect_reset(&mut cluster, 1, ResetResult::HasResult);
    assert_eq!(cluster.expect_outcome(Call::Lookup, 0, 1), result);
}

#[test]
fn cancelled_claim_uses_no_attempt() {
    let mut cluster = Cluster::start(3);
    let key = compute_key(1);
    for _ in 0..3 {
        cluster.start_execution(0, 1, 60);
        assert_eq!(
            cluster.events[&(0, 1)],
            [Event::Granted { key, attempt: 1 }]
        );
        let now = cluster.now;
        cluster.get_engine(0).cancel_operation(now, key);
        cluster.history.allow_rerun(1);
        cluster.run_for_millis(5);
        cluster.restart_node(0);
        cluster.wait_until_replicated();
    }
}

#[test]
fn no_claim_is_sent_after_the_claim_deadline() {
    let mut cluster = Cluster::start(3);
    cluster.get_engine(0).set_claim_deadline(Time::ZERO);
    cluster.expect_failure(0, 1, FailureReason::ClaimsSuspended);
    assert_eq!(cluster.get_engine(0).get_statistics().claim_records, 0);
}

#[test]
fn colliding_key_never_returns_another_identitys_outcome() {
    let mut cluster = Cluster::start(3);
    let key = compute_key(1);
    cluster.expect_outcome(Call::Claim, 0, 1);
    let now = cluster.now;
    cluster
        .get_engine(1)
        .start_lookup(now, key, create_identity(2));
    cluster.nodes[1]
        .process
        .as_mut()
        .unwrap()
        .requests
        .insert(key, 1);
    assert_eq!(
        cluster.finish_call(1, 1),
        Event::Failed {
            key,
            reason: FailureReason::IdentityMismatch
        }
    );
}

#[test]
fn full_disks_refuse_claims_and_serve_saved_outcomes() {
    let mut cluster = Cluster::start(3);
    cluster.get_engine(2).get_storage_mut().set_full(true);
    cluster.expect_outcome(Call::Claim, 0, 1);
    cluster.start_execution(0, 2, 1);
    (0..3).for_each(|node| cluster.get_engine(node).get_storage_mut().set_full(true));
    cluster.expect_failure(0, 3, FailureReason::DiskFull);
    assert!(matches!(cluster.finish_call(0, 2), Event::Saved { .. }));

    (0..3).for_each(|node| cluster.restart_node(node));
    cluster.wait_until_replicated();
    cluster.expect_outcomes(Call::Claim, 2, 1..3);
    (0..2).for_each(|node| cluster.get_engine(node).get_storage_mut().set_full(false));
    cluster.expect_outcome(Call::Claim, 0, 3);
}
