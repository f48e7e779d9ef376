//! Results that are saved while the clocks leave the cluster time open.

use std::time::Duration;

use nearfield_membership::Operation;
use nearfield_replication::{Event, Settings, Table};
use nearfield_wire::Selector;

use crate::harness::{Call, Cluster};
use crate::node::Node;

const RETENTION_SECONDS: u64 = 60;
const DAY_SECONDS: i64 = 86_400;

fn run_for_seconds(cluster: &mut Cluster, seconds: u64) {
    cluster.run_for_millis(1000 * seconds);
}

fn is_saved(cluster: &mut Cluster, node: usize) -> bool {
    match cluster.run_call(Call::Lookup, node, 0) {
        Event::Saved { .. } => true,
        Event::NotFound { .. } => false,
        event => panic!("the lookup ended with {event:?}"),
    }
}

/// Expects request 0 to stay saved for `seconds`, and to be on no running node's disk 6 s later.
#[track_caller]
fn expect_expiry_after(cluster: &mut Cluster, seconds: u64) {
    run_for_seconds(cluster, seconds - 1);
    assert!(is_saved(cluster, 0), "the result has expired early");
    run_for_seconds(cluster, 7);
    for engine in cluster.nodes.iter_mut().filter_map(Node::get_engine) {
        let outcome_count = engine.get_storage().get_entry_count(Table::Outcomes);
        assert_eq!(outcome_count, 0, "the result has outlived its retention");
    }
}

fn set_clock_offsets(cluster: &mut Cluster, offset_seconds: i64) {
    (0..2).for_each(|node| cluster.nodes[node].clock_offset_seconds = offset_seconds);
}

/// Nodes 0 and 1 share a host, and save request 0 before the only other host has started.
fn save_on_only_host(offset_seconds: i64) -> Cluster {
    let mut cluster = Cluster::bootstrap(3, Settings::default(), 0);
    cluster.set_retention(Some(Duration::from_secs(RETENTION_SECONDS)));
    for node in 0..2 {
        cluster.nodes.push(Node {
            clock_offset_seconds: offset_seconds,
            shared_host_index: Some(0),
            ..Node::default()
        });
        cluster.start_node(node);
    }
    run_for_seconds(&mut cluster, 20);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster
}

#[test]
fn correct_or_slow_only_clock_does_not_shift_retention() {
    for offset_seconds in [0, -DAY_SECONDS] {
        let mut cluster = save_on_only_host(offset_seconds);
        run_for_seconds(&mut cluster, 30);
        set_clock_offsets(&mut cluster, 0);
        cluster.start_node(2);
        expect_expiry_after(&mut cluster, RETENTION_SECONDS - 30);
        assert_eq!(cluster.get_map().get_deletions().len(), 1);
    }
}

#[test]
fn slow_only_clock_ends_no_result_early_after_a_restart_of_the_executor() {
    let mut cluster = save_on_only_host(-DAY_SECONDS);
    run_for_seconds(&mut cluster, 1);
    set_clock_offsets(&mut cluster, 0);
    (0..2).for_each(|node| cluster.kill_node(node));
    (0..3).for_each(|node| cluster.start_node(node));
    expect_expiry_after(&mut cluster, RETENTION_SECONDS);
}

#[test]
fn slow_only_clock_ends_no_result_while_it_disagrees_with_the_other_host() {
    let mut cluster = save_on_only_host(-DAY_SECONDS);
    cluster.start_node(2);
    run_for_seconds(&mut cluster, 20);
    assert!(is_saved(&mut cluster, 2));
    set_clock_offsets(&mut cluster, 0);
    expect_expiry_after(&mut cluster, RETENTION_SECONDS - 20);
}

#[test]
fn fast_only_clock_does_not_postdate_a_result_beyond_its_correction() {
    let mut cluster = save_on_only_host(DAY_SECONDS);
    set_clock_offsets(&mut cluster, 0);
    cluster.start_node(2);
    expect_expiry_after(&mut cluster, RETENTION_SECONDS);
}

/// The disks store a time that is a day ahead, which is the floor of the only host's later dates.
#[test]
fn stored_time_of_a_forward_step_does_not_postdate_a_result() {
    let mut cluster = Cluster::bootstrap(5, Settings::default(), 0);
    cluster.set_retention(Some(Duration::from_secs(RETENTION_SECONDS)));
    for node in 0..5 {
        cluster.nodes.push(Node {
            shared_host_index: (node < 4).then_some(0),
            ..Node::default()
        });
        cluster.start_node(node);
    }
    for offset_seconds in [DAY_SECONDS, 0] {
        (0..5).for_each(|node| cluster.nodes[node].clock_offset_seconds = offset_seconds);
        run_for_seconds(&mut cluster, 20);
    }
    cluster.kill_node(4);
    run_for_seconds(&mut cluster, 20);
    cluster.wait_until_replicated();
    for node in 0..4 {
        cluster.restart_node(node);
        run_for_seconds(&mut cluster, 5);
    }
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.start_node(4);
    expect_expiry_after(&mut cluster, RETENTION_SECONDS);
}

/// Saves request 0 on two hosts whose clocks have never agreed since their nodes started.
fn save_with_disagreeing_clocks(offset_seconds: i64) -> Cluster {
    let mut cluster = Cluster::start(2);
    cluster.set_retention(Some(Duration::from_secs(RETENTION_SECONDS)));
    cluster.nodes[0].clock_offset_seconds = offset_seconds;
    (0..2).for_each(|node| cluster.restart_node(node));
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster
}

#[test]
fn wrong_clock_of_one_of_two_hosts_does_not_postdate_a_result_beyond_its_correction() {
    for offset_seconds in [DAY_SECONDS, -DAY_SECONDS] {
        let mut cluster = save_with_disagreeing_clocks(offset_seconds);
        set_clock_offsets(&mut cluster, 0);
        expect_expiry_after(&mut cluster, RETENTION_SECONDS);
    }
}

#[test]
fn replica_that_missed_the_time_mark_does_not_revive_the_result() {
    let mut cluster = save_on_only_host(-DAY_SECONDS);
    cluster.start_node(2);
    cluster.wait_until_replicated();
    run_for_seconds(&mut cluster, 3);
    cluster.kill_node(2);
    run_for_seconds(&mut cluster, 15);
    set_clock_offsets(&mut cluster, 0);
    run_for_seconds(&mut cluster, RETENTION_SECONDS);
    assert!(!is_saved(&mut cluster, 0));
    cluster.start_node(2);
    cluster.wait_until_replicated();
    assert!(!is_saved(&mut cluster, 2));
}

#[test]
fn cluster_whose_clocks_agree_adds_no_time_mark() {
    let mut cluster = Cluster::start(3);
    cluster.nodes[0].clock_offset_seconds = DAY_SECONDS;
    for node in 0..3 {
        cluster.restart_node(node);
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Claim, node, node as u32);
    }
    run_for_seconds(&mut cluster, 5);
    assert_eq!(cluster.get_map().get_deletions(), []);
}

/// Routers cache a result until its age reaches the retention.
#[test]
fn reported_age_counts_before_the_time_mark() {
    let mut cluster = save_on_only_host(0);
    run_for_seconds(&mut cluster, 35);
    let Event::Saved { age_seconds, .. } = cluster.run_call(Call::Lookup, 0, 0) else {
        panic!("the result is missing");
    };
    assert!(matches!(age_seconds, Some(35..50)), "{age_seconds:?}");
}

/// The executor restarts, so the mark has no lag, as when copies of the disks are put back.
#[test]
fn deletion_by_age_uses_the_provisional_date_if_its_lag_is_unknown() {
    let mut cluster = save_on_only_host(0);
    run_for_seconds(&mut cluster, 5);
    let saved_before = Some(1_800_000_000 + cluster.now.as_millis() / 1000);
    (0..2).for_each(|node| cluster.kill_node(node));
    run_for_seconds(&mut cluster, 10);
    (0..3).for_each(|node| cluster.start_node(node));
    run_for_seconds(&mut cluster, 10);
    assert!(is_saved(&mut cluster, 0));
    let operation = Operation::Delete {
        selector: Selector {
            saved_before,
            ..Selector::new("/ocr".parse().unwrap())
        },
        map_version: cluster.get_map().get_version(),
    };
    cluster.submit_operation(operation).unwrap();
    run_for_seconds(&mut cluster, 1);
    assert!(!is_saved(&mut cluster, 0));
}

/// Returns the true Unix second.
fn get_unix_seconds(cluster: &Cluster) -> u64 {
    1_800_000_000 + cluster.now.as_millis() / 1000
}

fn create_deletion(cluster: &Cluster, saved_before: u64) -> Operation {
    Operation::Delete {
        selector: Selector {
            saved_before: Some(saved_before),
            ..Selector::new("/ocr".parse().unwrap())
        },
        map_version: cluster.get_map().get_version(),
    }
}

/// Returns whether request 0 is saved after the deletion of what was saved before `saved_before`.
fn survives_deletion(cluster: &mut Cluster, saved_before: u64) -> bool {
    let operation = create_deletion(cluster, saved_before);
    cluster.submit_operation(operation).unwrap();
    run_for_seconds(cluster, 1);
    is_saved(cluster, 0)
}

/// Node 3 has only earlier outcomes, which cause a time mark while the host with request 0 is down.
#[test]
fn time_mark_for_another_outcome_ends_no_result_of_a_stopped_slow_host_early() {
    let mut cluster = Cluster::bootstrap(4, Settings::default(), 0);
    cluster.set_retention(Some(Duration::from_secs(3600)));
    for node in 0..4 {
        cluster.nodes.push(Node {
            clock_offset_seconds: if node < 3 { -DAY_SECONDS } else { 0 },
            shared_host_index: (node < 3).then_some(0),
            ..Node::default()
        });
        cluster.start_node(node);
    }
    cluster.wait_until_replicated();
    cluster.expect_outcomes(Call::Claim, 3, 1..10);
    run_for_seconds(&mut cluster, 2);
    cluster.kill_node(3);
    for node in 0..3 {
        cluster.wait_until_replicated();
        run_for_seconds(&mut cluster, 5);
        cluster.restart_node(node);
    }
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Claim, 0, 0);
    (0..3).for_each(|node| cluster.kill_node(node));
    (3..7).for_each(|node| cluster.start_node(node));
    run_for_seconds(&mut cluster, 20);
    for node in (0..3).map(|node| node.to_string()) {
        cluster
            .submit_operation(Operation::ConfirmDead { node })
            .unwrap();
    }
    cluster.wait_until(60, |cluster| !cluster.get_map().get_deletions().is_empty());
    for node in 0..3 {
        cluster.nodes[node].clock_offset_seconds = 0;
        cluster.start_node(node);
    }
    cluster.wait_until_replicated();
    assert!(is_saved(&mut cluster, 0));
}

#[test]
fn deletion_by_age_keeps_the_newer_result_of_a_slow_clock_after_a_restart_of_the_executor() {
    let mut cluster = save_on_only_host(-DAY_SECONDS);
    let saved_at = get_unix_seconds(&cluster);
    cluster.restart_node(0);
    run_for_seconds(&mut cluster, 15);
    set_clock_offsets(&mut cluster, 0);
    cluster.start_node(2);
    run_for_seconds(&mut cluster, 10);
    assert!(survives_deletion(&mut cluster, saved_at - 1));
    assert!(!survives_deletion(&mut cluster, saved_at + 3));
}

#[test]
fn deletion_by_age_waits_for_the_time_mark() {
    let mut cluster = save_on_only_host(-DAY_SECONDS);
    let saved_at = get_unix_seconds(&cluster);
    cluster.start_node(2);
    run_for_seconds(&mut cluster, 10);
    set_clock_offsets(&mut cluster, 0);
    let operation = create_deletion(&cluster, saved_at - 1);
    cluster.submit_operation(operation).unwrap();
    run_for_seconds(&mut cluster, 5);
    assert_eq!(cluster.get_map().get_deletions().len(), 2);
    assert!(is_saved(&mut cluster, 0));
}

/// The host's clock is correct when it saves request 0. The other host then starts with a slow one.
#[test]
fn lag_of_another_host_does_not_postdate_a_result() {
    let mut cluster = save_on_only_host(0);
    cluster.nodes.push(Node {
        clock_offset_seconds: -DAY_SECONDS,
        ..Node::default()
    });
    cluster.start_node(2);
    run_for_seconds(&mut cluster, 30);
    cluster.nodes[2].clock_offset_seconds = 0;
    expect_expiry_after(&mut cluster, RETENTION_SECONDS - 30);
}

#[test]
fn retention_counts_from_the_save_once_a_wrong_one_of_two_clocks_is_corrected() {
    for offset_seconds in [DAY_SECONDS, -25, -DAY_SECONDS] {
        let mut cluster = save_with_disagreeing_clocks(offset_seconds);
        run_for_seconds(&mut cluster, 40);
        set_clock_offsets(&mut cluster, 0);
        expect_expiry_after(&mut cluster, RETENTION_SECONDS - 40);
    }
}

#[test]
fn deletion_by_age_selects_by_the_correct_one_of_two_clocks_after_every_node_has_restarted() {
    for offset_seconds in [DAY_SECONDS, -DAY_SECONDS] {
        let mut cluster = save_with_disagreeing_clocks(offset_seconds);
        let saved_at = get_unix_seconds(&cluster);
        (0..2).for_each(|node| cluster.kill_node(node));
        run_for_seconds(&mut cluster, 30);
        set_clock_offsets(&mut cluster, 0);
        (0..2).for_each(|node| cluster.start_node(node));
        run_for_seconds(&mut cluster, 10);
        assert!(survives_deletion(&mut cluster, saved_at - 1));
        assert!(!survives_deletion(&mut cluster, saved_at + 3));
    }
}

/// The earlier clock is no better than the later one, which node 1 has measured.
#[test]
fn two_wrong_clocks_end_no_result_early_while_a_node_keeps_running() {
    for restarts_executor in [false, true] {
        let mut cluster = Cluster::start(2);
        cluster.set_retention(Some(Duration::from_secs(RETENTION_SECONDS)));
        cluster.nodes[0].clock_offset_seconds = DAY_SECONDS;
        cluster.nodes[1].clock_offset_seconds = -DAY_SECONDS;
        (0..2).for_each(|node| cluster.restart_node(node));
        run_for_seconds(&mut cluster, 30);
        cluster.expect_outcome(Call::Claim, 0, 0);
        run_for_seconds(&mut cluster, 30);
        set_clock_offsets(&mut cluster, 0);
        if restarts_executor {
            cluster.restart_node(0);
        }
        expect_expiry_after(&mut cluster, RETENTION_SECONDS - 30);
    }
}

/// Stops the only host for 30 s, and starts it with a clock that is corrected 8 s later.
fn reboot_with_wrong_clock(cluster: &mut Cluster, offset_seconds: i64) {
    cluster.set_retention(Some(Duration::from_secs(3600)));
    (0..2).for_each(|node| cluster.kill_node(node));
    run_for_seconds(cluster, 30);
    set_clock_offsets(cluster, offset_seconds);
    (0..2).for_each(|node| cluster.start_node(node));
    run_for_seconds(cluster, 8);
    set_clock_offsets(cluster, 0);
    cluster.start_node(2);
    run_for_seconds(cluster, 10);
}

#[test]
fn clock_that_is_slow_only_after_a_reboot_hides_no_earlier_result_from_a_deletion_by_age() {
    for offset_seconds in [-DAY_SECONDS, -90] {
        let mut cluster = save_on_only_host(0);
        let saved_at = get_unix_seconds(&cluster);
        reboot_with_wrong_clock(&mut cluster, offset_seconds);
        assert!(survives_deletion(&mut cluster, saved_at - 1));
        assert!(!survives_deletion(&mut cluster, saved_at + 3));
    }
}

#[test]
fn deletion_by_age_keeps_the_newer_result_of_a_clock_that_is_still_slow_after_a_reboot() {
    let mut cluster = save_on_only_host(-DAY_SECONDS);
    let saved_at = get_unix_seconds(&cluster);
    reboot_with_wrong_clock(&mut cluster, -DAY_SECONDS);
    assert!(survives_deletion(&mut cluster, saved_at - 1));
    assert!(!survives_deletion(&mut cluster, saved_at + 3));
}

/// Node 1 was running at the save, so its lag applies although it exceeds that of the date.
#[test]
fn deletion_by_age_keeps_the_newer_result_of_a_slow_clock_that_steps_further_back() {
    let mut cluster = save_on_only_host(-DAY_SECONDS);
    let saved_at = get_unix_seconds(&cluster);
    set_clock_offsets(&mut cluster, -2 * DAY_SECONDS);
    cluster.restart_node(0);
    run_for_seconds(&mut cluster, 15);
    set_clock_offsets(&mut cluster, 0);
    cluster.start_node(2);
    run_for_seconds(&mut cluster, 10);
    assert!(survives_deletion(&mut cluster, saved_at - 1));
}

mod known_issues {
    use super::*;

    /// The disks are the same as if the clock had always been slow, and the result saved 25 s later.
    #[test]
    #[should_panic(expected = "the deletion has missed an older result")]
    fn clock_that_is_slow_by_less_than_the_age_of_a_result_after_a_reboot_does_not_hide_it() {
        let mut cluster = save_on_only_host(0);
        let saved_at = get_unix_seconds(&cluster);
        reboot_with_wrong_clock(&mut cluster, -25);
        let is_kept = survives_deletion(&mut cluster, saved_at + 3);
        assert!(!is_kept, "the deletion has missed an older result");
    }

    /// The disks are the same as if only the fast clock had been wrong, and the hosts down for a day.
    #[test]
    #[should_panic(expected = "the result has expired early")]
    fn two_wrong_clocks_end_no_result_early_if_every_node_restarts() {
        let mut cluster = Cluster::bootstrap(2, Settings::default(), 0);
        cluster.set_retention(Some(Duration::from_secs(RETENTION_SECONDS)));
        for (node, clock_offset_seconds) in [(0, DAY_SECONDS), (1, -DAY_SECONDS)] {
            cluster.nodes.push(Node {
                clock_offset_seconds,
                ..Node::default()
            });
            cluster.start_node(node);
        }
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Claim, 0, 0);
        (0..2).for_each(|node| cluster.kill_node(node));
        set_clock_offsets(&mut cluster, 0);
        (0..2).for_each(|node| cluster.start_node(node));
        expect_expiry_after(&mut cluster, RETENTION_SECONDS);
    }

    #[test]
    #[should_panic(expected = "the result has outlived its retention")]
    fn retention_counts_from_the_save_once_a_fast_only_clock_is_corrected() {
        let mut cluster = save_on_only_host(DAY_SECONDS);
        cluster.start_node(2);
        run_for_seconds(&mut cluster, 40);
        set_clock_offsets(&mut cluster, 0);
        expect_expiry_after(&mut cluster, RETENTION_SECONDS - 40);
    }

    /// The disks are the same as if the clock had been right, and the host down for a day.
    #[test]
    #[should_panic(expected = "the deletion has selected a newer result")]
    fn deletion_by_age_keeps_the_newer_result_of_a_slow_clock_that_a_reboot_corrects() {
        let mut cluster = save_on_only_host(-DAY_SECONDS);
        let saved_at = get_unix_seconds(&cluster);
        (0..2).for_each(|node| cluster.kill_node(node));
        set_clock_offsets(&mut cluster, 0);
        (0..3).for_each(|node| cluster.start_node(node));
        run_for_seconds(&mut cluster, 20);
        let is_kept = survives_deletion(&mut cluster, saved_at - 1);
        assert!(is_kept, "the deletion has selected a newer result");
    }

    /// The disks are the same as if the other clock had been slow, and the result saved 25 s later.
    #[test]
    #[should_panic(expected = "the result has outlived its retention")]
    fn retention_counts_from_the_save_if_the_executor_restarts_after_a_fast_date_has_passed() {
        let mut cluster = save_with_disagreeing_clocks(25);
        (0..2).for_each(|node| cluster.kill_node(node));
        run_for_seconds(&mut cluster, 30);
        set_clock_offsets(&mut cluster, 0);
        (0..2).for_each(|node| cluster.start_node(node));
        expect_expiry_after(&mut cluster, RETENTION_SECONDS - 30);
    }

    /// No node can tell that the later clock is the wrong one until it is corrected.
    #[test]
    #[should_panic(expected = "the result has outlived its retention")]
    fn retention_counts_while_one_of_two_clocks_is_fast() {
        let mut cluster = save_with_disagreeing_clocks(DAY_SECONDS);
        expect_expiry_after(&mut cluster, RETENTION_SECONDS);
    }
}
