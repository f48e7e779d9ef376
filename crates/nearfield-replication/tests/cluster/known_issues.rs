//! Open bugs. Each test asserts the correct behavior, and is expected to fail.

use std::time::Duration;

use nearfield_membership::Operation;
use nearfield_replication::{Event, Settings};

use crate::harness::{Call, Cluster};
use crate::node::Node;
use crate::scenario::Scenario;

/// Five of nine nodes are given up. They return with stale controllers and the survivor's stale disk.
#[test]
#[should_panic(expected = "the saved result is missing")]
fn result_outlasts_the_return_of_force_removed_nodes_with_stale_controllers() {
    let scenario = Scenario::assign_roles(Cluster::start(9));
    let (mut cluster, survivor) = (scenario.cluster, scenario.survivor);
    cluster.run_for_millis(2000);
    let stale_map = cluster.get_map().clone();
    let stale_disk = cluster.get_engine(survivor).get_storage().clone();
    let observers =
        (0..9).filter(|node| node % 3 != survivor % 3 && !scenario.lost_nodes.contains(node));
    let minority = Vec::from_iter(observers.take(3).chain([survivor]));
    let majority = Vec::from_iter((0..9).filter(|node| !minority.contains(node)));
    majority.iter().for_each(|node| cluster.kill_node(*node));
    majority
        .iter()
        .for_each(|node| cluster.force_removal(*node));
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Claim, survivor, 0);

    minority.iter().for_each(|node| cluster.kill_node(*node));
    cluster.restart_controller(stale_map);
    cluster.replace_disk(survivor, stale_disk);
    majority.iter().for_each(|node| cluster.start_node(*node));
    for _ in 0..30 {
        for node in minority[..3].iter().map(usize::to_string) {
            _ = cluster.submit_operation(Operation::ConfirmDead { node });
        }
        cluster.run_for_millis(1000);
    }
    let event = cluster.run_call(Call::Lookup, survivor, 0);
    assert!(
        !matches!(event, Event::NotFound { .. }),
        "the saved result is missing"
    );
}

/// The clocks of two hosts have never agreed since their nodes started, so the later one dates the result.
#[test]
#[should_panic(expected = "the result has outlived its retention")]
fn wrong_clock_of_one_of_two_hosts_does_not_postdate_a_result() {
    let mut cluster = Cluster::start(2);
    cluster.set_retention(Some(Duration::from_secs(2)));
    cluster.nodes[0].clock_offset_seconds = 86_400;
    (0..2).for_each(|node| cluster.restart_node(node));
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.nodes[0].clock_offset_seconds = 0;
    cluster.run_for_millis(20_000);
    let event = cluster.run_call(Call::Lookup, 0, 0);
    assert!(
        matches!(event, Event::NotFound { .. }),
        "the result has outlived its retention"
    );
}

/// Two replicas share a host whose clock is behind, and start while the only other host is down.
#[test]
#[should_panic(expected = "the result has expired early")]
fn only_reachable_clock_does_not_end_a_result_early() {
    let mut cluster = Cluster::bootstrap(3, Settings::default(), 0);
    cluster.set_retention(Some(Duration::from_secs(3600)));
    for node in 0..2 {
        cluster.nodes.push(Node {
            clock_offset_seconds: -86_400,
            shared_host_index: Some(0),
            ..Node::default()
        });
        cluster.start_node(node);
    }
    cluster.run_for_millis(20_000);
    cluster.expect_outcome(Call::Claim, 0, 0);
    (0..2).for_each(|node| cluster.nodes[node].clock_offset_seconds = 0);
    cluster.start_node(2);
    cluster.run_for_millis(20_000);
    let event = cluster.run_call(Call::Lookup, 0, 0);
    assert!(
        !matches!(event, Event::NotFound { .. }),
        "the result has expired early"
    );
}
