//! Recovery while one disk is missing, and another one may be stale. `History` rejects a second run.

use nearfield_membership::Operation;
use nearfield_replication::{Event, FailureReason};

use crate::harness::{Call, Cluster};
use crate::scenario::Scenario;

/// How the third replica misses an outcome, and what happens to it afterwards.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Absence {
    Isolation,
    IsolationAndCrash,
    IsolationAndCrashOfEveryNode,
    Crash,
    /// It is dead in the map, and its successor has not joined.
    Restart,
    Eviction,
}

#[test]
fn stale_disk_and_replica_with_a_gap_wait_for_the_intact_disk() {
    use Absence::*;
    for node_count in [3, 4, 9] {
        for absence in [
            Isolation,
            IsolationAndCrash,
            IsolationAndCrashOfEveryNode,
            Crash,
            Restart,
            Eviction,
        ] {
            println!("{node_count} nodes, {absence:?}");
            let mut cluster = Cluster::start(node_count);
            cluster.run_for_millis(2000);
            let [absent, restored, intact] = cluster.get_replicas(0)[..] else {
                panic!("a shard has three replicas")
            };
            let snapshot = cluster.get_engine(restored).get_storage().clone();
            cluster.set_isolated(absent, absence != Restart);
            match absence {
                Crash | Eviction => cluster.kill_node(absent),
                Restart => {
                    cluster.restart_node(absent);
                    cluster
                        .network
                        .blocked_links
                        .extend((0..node_count).map(|node| (node, absent)));
                }
                _ => {}
            }
            cluster.run_for_millis(if absence == Eviction { 15_000 } else { 200 });
            let outcome = cluster.expect_outcome(Call::Claim, intact, 0);

            cluster.kill_node(intact);
            cluster.replace_disk(restored, snapshot);
            cluster.network.close_connections(absent);
            cluster.set_isolated(absent, false);
            for node in (0..node_count).filter(|node| ![restored, intact].contains(node)) {
                if absence == IsolationAndCrashOfEveryNode
                    || (node == absent && absence != Isolation)
                {
                    cluster.restart_node(node);
                }
            }
            cluster.run_for_millis(75_000);
            cluster.expect_failure(absent, 0, FailureReason::Unavailable);
            let waits = cluster.get_map().describe_shard_waits();
            assert!(
                waits[0].contains(&format!("`nearfield node remove --force {intact}`")),
                "{waits:?}"
            );

            cluster.start_node(intact);
            cluster.wait_until_replicated();
            assert_eq!(cluster.expect_outcome(Call::Claim, absent, 0), outcome);
        }
    }
}

/// Cuts the power of every compute node, but not of the controller, and starts all but `destroyed`.
fn destroy_node_in_power_loss(cluster: &mut Cluster, destroyed: usize) {
    let node_count = cluster.nodes.len();
    (0..node_count).for_each(|node| cluster.cut_power(node, 0));
    (0..node_count)
        .filter(|node| *node != destroyed)
        .for_each(|node| cluster.start_node(node));
}

#[test]
fn power_loss_that_spares_the_controller_recovers_from_two_disks() {
    for node_count in [4, 6, 9] {
        let mut scenario = Scenario::assign_roles(Cluster::start(node_count));
        let (cluster, survivor, [destroyed, _]) = (
            &mut scenario.cluster,
            scenario.survivor,
            scenario.lost_nodes,
        );
        // A gap that has been closed does not count.
        cluster.set_isolated(survivor, true);
        cluster.expect_outcome(Call::Claim, destroyed, scenario.requests[1]);
        cluster.set_isolated(survivor, false);
        cluster.run_for_millis(200);
        cluster.start_execution(survivor, 0, 90);
        cluster.expect_outcomes(Call::Claim, survivor, 1..200);
        destroy_node_in_power_loss(cluster, destroyed);
        cluster.run_for_millis(30_000);
        cluster.expect_failure(survivor, 0, FailureReason::Unavailable);

        cluster.wait_until_replicated();
        cluster.expect_outcomes(Call::Lookup, survivor, 1..200);
        cluster.expect_outcomes(Call::Claim, survivor, 200..300);
        cluster.expect_failure(survivor, 0, FailureReason::InDoubt);
        cluster.force_removal(destroyed);
        assert!(matches!(
            cluster.run_call(Call::Claim, survivor, 0),
            Event::Saved { .. }
        ));
    }
}

#[test]
fn power_loss_under_load_that_spares_the_controller_recovers_from_two_disks() {
    lose_power_under_load(|_, _| {});
}

#[test]
fn power_loss_of_the_whole_site_waits_until_the_destroyed_machine_is_given_up() {
    lose_power_under_load(|cluster, destroyed| {
        let request = (1_000_000..)
            .find(|request| cluster.get_replicas(*request).contains(&destroyed))
            .unwrap();
        cluster.restart_controller(cluster.get_map().clone());
        cluster.run_for_millis(90_000);
        cluster.start_call(Call::Claim, (destroyed + 1) % cluster.nodes.len(), request);
        cluster.run_for_millis(3000);
        assert_eq!(cluster.history.count_executions(request), 0);
        let status = match cluster.controller.find_map_problem() {
            Some(problem) => problem.to_string(),
            None => cluster.get_map().describe_shard_waits().concat(),
        };
        assert!(status.contains("nearfield node remove --force"), "{status}");
        cluster.force_removal(destroyed);
    });
}

/// Every node starts a request in each millisecond, so the power loss interrupts every protocol step.
/// `after_power_loss` gets the destroyed node, before any other has registered again.
fn lose_power_under_load(after_power_loss: impl Fn(&mut Cluster, usize)) {
    for (node_count, destroyed) in [(4, 0), (4, 3), (6, 1)] {
        let mut cluster = Cluster::start(node_count);
        cluster.run_for_millis(2000);
        let request_count = 150 * node_count as u32;
        for request in 0..request_count {
            let node = request as usize % node_count;
            cluster.start_call(Call::Claim, node, request);
            cluster.run_for_millis(u64::from(node == 0));
        }
        let delivered = cluster.history.outcomes.clone();
        let interrupted_count = request_count as usize - delivered.len();
        assert!(
            delivered.len() > 300 && interrupted_count > 20,
            "{interrupted_count}"
        );
        destroy_node_in_power_loss(&mut cluster, destroyed);
        after_power_loss(&mut cluster, destroyed);
        cluster.wait_until_replicated();

        let reader = (destroyed + 1) % node_count;
        for request in 0..request_count {
            match cluster.run_call(Call::Claim, reader, request) {
                Event::Saved { .. } => {}
                Event::Failed {
                    reason: FailureReason::InDoubt,
                    ..
                } if !delivered.contains_key(&request) => {}
                event => panic!("request {request} ended with {event:?}"),
            }
        }
        cluster.expect_outcomes(Call::Claim, reader, request_count..request_count + 100);
    }
}

#[test]
fn recovery_from_two_disks_is_retried_when_its_observers_start() {
    let mut cluster = Cluster::start(6);
    cluster.run_for_millis(100);
    cluster.expect_outcome(Call::Claim, 0, 0);
    let replicas = cluster.get_replicas(0);
    (0..6).for_each(|node| cluster.cut_power(node, 0));
    replicas[1..]
        .iter()
        .for_each(|node| cluster.start_node(*node));
    let operation = Operation::ConfirmDead {
        node: replicas[0].to_string(),
    };
    cluster.run_for_millis(20_000);
    _ = cluster.submit_operation(operation);
    cluster.run_for_millis(50_000);
    cluster.expect_failure(replicas[1], 0, FailureReason::Unavailable);
    (0..6)
        .filter(|node| *node != replicas[0])
        .for_each(|node| cluster.start_node(node));
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Lookup, replicas[1], 0);
}

/// The only observers of each remaining node are the missing one and the one that may be stale.
#[test]
fn two_disks_of_three_nodes_recover_after_a_forced_removal() {
    let mut cluster = Cluster::start(3);
    cluster.set_isolated(0, true);
    cluster.expect_outcomes(Call::Claim, 2, 0..100);
    destroy_node_in_power_loss(&mut cluster, 2);
    cluster.set_isolated(0, false);
    cluster.run_for_millis(90_000);
    cluster.expect_failure(0, 0, FailureReason::Unavailable);
    cluster.force_removal(2);
    cluster.expect_outcomes(Call::Lookup, 0, 0..100);
}
