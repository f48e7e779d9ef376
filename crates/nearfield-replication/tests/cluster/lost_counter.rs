//! A replica has expired a result by values of the age counter that the controllers have lost since.

use std::time::Duration;

use nearfield_membership::ControlMessage;
use nearfield_replication::FailureReason;

use crate::harness::{Call, Cluster};
use crate::node::CONTROLLER_NAME;
use crate::retention::has_copy;
use crate::scenario::Scenario;

/// Leaves `node` cut off, after it has expired request 0, which the others keep for an hour.
fn expire_by_lost_counter(cluster: &mut Cluster, node: usize) {
    cluster.set_retention(Some(Duration::from_hours(1)));
    cluster.expect_outcome(Call::Claim, node, 0);
    cluster.run_for_millis(1500);
    cluster.set_isolated(node, true);
    let mut counter = cluster.get_map().get_age().unwrap();
    counter.seconds += 7200;
    let process = cluster.nodes[node].process.as_mut().unwrap();
    (process.control_messages).push((CONTROLLER_NAME.into(), ControlMessage::Age(counter)));
    cluster.controller.handle_leadership(cluster.now, true);
    cluster.wait_until(5, |cluster| !has_copy(cluster, node));
}

fn start_scenario_with_lost_counter() -> Scenario {
    let mut scenario = Scenario::start();
    expire_by_lost_counter(&mut scenario.cluster, scenario.survivor);
    scenario
}

#[test]
fn replica_refetches_what_it_expired_by_a_lost_counter() {
    let mut scenario = start_scenario_with_lost_counter();
    scenario.cluster.set_isolated(scenario.survivor, false);
    scenario.cluster.run_for_millis(5000);
    scenario.kill_lost_nodes();
    scenario.wait_for_recovery(40);
    (scenario.cluster).expect_outcome(Call::Lookup, scenario.survivor, 0);
}

#[test]
fn replica_refetches_after_a_restart_with_the_lower_counter() {
    let mut scenario = start_scenario_with_lost_counter();
    let (cluster, survivor) = (&mut scenario.cluster, scenario.survivor);
    cluster.run_for_millis(200);
    cluster.kill_node(survivor);
    cluster.set_isolated(survivor, false);
    cluster.start_node(survivor);
    cluster.wait_until_replicated();
    assert!(has_copy(cluster, survivor));
}

#[test]
fn replica_that_has_yet_to_refetch_is_no_survivor() {
    let mut scenario = start_scenario_with_lost_counter();
    scenario.kill_lost_nodes();
    scenario.cluster.set_isolated(scenario.survivor, false);
    scenario.expect_wait_for_lost_nodes(40);
}

#[test]
fn one_of_two_voters_continues_alone_only_once_it_has_refetched() {
    for (has_refetched, is_removed) in [(true, false), (false, false), (false, true)] {
        let mut cluster = Cluster::start(6);
        let [survivor, holder, placeholder] = cluster.get_replicas(0)[..] else {
            panic!("request 0 does not have three replicas");
        };
        cluster.kill_node(placeholder);
        cluster.run_for_millis(15_000);
        cluster.restart_node(holder);
        cluster.run_for_millis(3000);
        assert_eq!(cluster.get_copyset(0).iter_voters().count(), 2);
        expire_by_lost_counter(&mut cluster, survivor);
        cluster.set_isolated(survivor, false);
        if has_refetched {
            cluster.run_for_millis(5000);
        }
        cluster.kill_node(holder);
        cluster.run_for_millis(20_000);
        if !has_refetched {
            cluster.expect_failure(survivor, 0, FailureReason::Unavailable);
            if is_removed {
                cluster.force_removal(holder);
                cluster.force_removal(placeholder);
                cluster.wait_until(20, |cluster| {
                    cluster.get_map().count_unavailable_shards() == 0
                });
                continue;
            }
            cluster.start_node(holder);
            cluster.start_node(placeholder);
            cluster.run_for_millis(5000);
        }
        cluster.expect_outcome(Call::Lookup, survivor, 0);
    }
}
