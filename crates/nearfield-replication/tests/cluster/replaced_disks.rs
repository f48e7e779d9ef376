//! Nodes that restart without their disks, which return later. `History` rejects a second run.

use nearfield_membership::Operation;
use nearfield_replication::{FailureReason, MemoryStorage};

use crate::copied_disks::recover_map;
use crate::harness::{Call, Cluster};
use crate::scenario::Scenario;

/// Restarts `node` with `disk`, and returns its previous disk.
fn swap_disk(cluster: &mut Cluster, node: usize, disk: MemoryStorage) -> MemoryStorage {
    cluster.kill_node(node);
    let previous = cluster.nodes[node].disk.clone();
    cluster.replace_disk(node, disk);
    previous
}

#[track_caller]
fn expect_wait_for_disks(cluster: &Cluster, mut nodes: [usize; 2]) {
    nodes.sort_unstable();
    let expected = format!("the previous disks of {}, {},", nodes[0], nodes[1]);
    let waits = cluster.get_map().describe_shard_waits().concat();
    assert!(waits.contains(&expected), "{waits:?}");
}

#[test]
pub fn two_empty_or_old_disks_wait_for_the_previous_ones() {
    for (node_count, old_disk_count) in [(2, 0), (3, 0), (6, 0), (3, 1), (6, 2)] {
        let mut cluster = Cluster::start(node_count);
        let replicas = cluster.get_replicas(0);
        let holders = [replicas[0], replicas[1]];
        let mut disks = [MemoryStorage::new(), MemoryStorage::new()];
        for index in 0..old_disk_count {
            disks[index] = cluster.get_engine(holders[index]).get_storage().clone();
            cluster.restart_node(holders[index]);
            cluster.wait_until_replicated();
        }
        replicas[2..]
            .iter()
            .for_each(|node| cluster.kill_node(*node));
        let outcome = cluster.expect_outcome(Call::Claim, holders[0], 0);

        let originals =
            [0, 1].map(|index| swap_disk(&mut cluster, holders[index], disks[index].clone()));
        // At the second start the empty disks have labels.
        for _ in 0..2 {
            replicas.iter().for_each(|node| cluster.restart_node(*node));
            cluster.run_for_millis(70_000);
            cluster.expect_failure(holders[0], 0, FailureReason::Unavailable);
            expect_wait_for_disks(&cluster, holders);
        }

        for (node, disk) in holders.into_iter().zip(originals) {
            cluster.replace_disk(node, disk);
        }
        cluster.wait_until_replicated();
        assert_eq!(cluster.expect_outcome(Call::Claim, holders[0], 0), outcome);
    }
}

#[test]
pub fn two_missing_nodes_that_return_with_empty_disks_do_not_end_a_doubt() {
    let mut scenario = Scenario::start();
    scenario.lose_both_copies();
    let cluster = &mut scenario.cluster;
    let [original, _] = scenario.lost_nodes.map(|node| {
        let original = swap_disk(cluster, node, MemoryStorage::new());
        cluster.run_for_millis(5000);
        original
    });
    cluster.expect_failure(scenario.survivor, 0, FailureReason::InDoubt);
    expect_wait_for_disks(cluster, scenario.lost_nodes);

    cluster.replace_disk(scenario.lost_nodes[0], original);
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Lookup, scenario.survivor, 0);
    assert!(cluster.get_map().describe_shard_waits().is_empty());
}

#[test]
fn giving_up_one_missing_disk_keeps_the_wait_for_the_other() {
    for (force, is_given_up_first) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut scenario = Scenario::start();
        scenario.lose_both_copies();
        let (cluster, [unmounted, destroyed]) = (&mut scenario.cluster, scenario.lost_nodes);
        let original = cluster.nodes[unmounted].disk.clone();
        if !is_given_up_first {
            cluster.replace_disk(unmounted, MemoryStorage::new());
        }
        let node = destroyed.to_string();
        let operation = if force {
            Operation::Remove { node, force }
        } else {
            cluster.replace_disk(destroyed, MemoryStorage::new());
            Operation::AcceptDisk { node }
        };
        cluster.run_for_millis(2000);
        cluster.submit_operation(operation).unwrap();
        cluster.run_for_millis(2000);
        cluster.replace_disk(unmounted, MemoryStorage::new());
        cluster.run_for_millis(5000);
        cluster.expect_failure(scenario.survivor, 0, FailureReason::InDoubt);
        let waits = cluster.get_map().describe_shard_waits().concat();
        assert!(
            waits.contains(&format!("accept-disk {unmounted}`")),
            "{waits:?}"
        );

        cluster.replace_disk(unmounted, original);
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Lookup, scenario.survivor, 0);
    }
}

#[test]
fn two_missing_nodes_that_return_with_old_copies_do_not_end_a_doubt() {
    let mut scenario = Scenario::start();
    let copies = scenario.lost_nodes.map(|node| {
        let copy = scenario.cluster.get_engine(node).get_storage().clone();
        scenario.cluster.restart_node(node);
        scenario.cluster.wait_until_replicated();
        (node, copy)
    });
    scenario.cluster.run_for_millis(10_000);
    scenario.lose_both_copies();
    let cluster = &mut scenario.cluster;
    let originals = copies.map(|(node, copy)| (node, swap_disk(cluster, node, copy)));
    cluster.run_for_millis(5000);
    cluster.expect_failure(scenario.survivor, 0, FailureReason::InDoubt);
    expect_wait_for_disks(cluster, scenario.lost_nodes);

    for (node, original) in originals {
        cluster.replace_disk(node, original);
    }
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Lookup, scenario.survivor, 0);
    assert!(cluster.get_map().describe_shard_waits().is_empty());
}

/// Release 0.5.0 listed missing disks without their generations.
#[test]
fn old_copy_does_not_replace_a_missing_disk_of_an_unknown_generation() {
    let mut scenario = Scenario::start();
    let [copied, destroyed] = scenario.lost_nodes;
    let copy = scenario.cluster.get_engine(copied).get_storage().clone();
    scenario.cluster.restart_node(copied);
    scenario.cluster.wait_until_replicated();
    scenario.cluster.run_for_millis(10_000);
    scenario.lose_both_copies();
    let cluster = &mut scenario.cluster;
    let mut map = serde_json::to_value(cluster.get_map()).unwrap();
    for node in scenario.lost_nodes {
        map["nodes"][node]["missing_generations"] = serde_json::json!([]);
    }
    cluster.restart_controller(serde_json::from_value(map).unwrap());
    let original = swap_disk(cluster, copied, copy);
    cluster.run_for_millis(5000);
    cluster.force_removal(destroyed);
    cluster.run_for_millis(20_000);
    cluster.expect_failure(scenario.survivor, 0, FailureReason::InDoubt);

    cluster.replace_disk(copied, original);
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Lookup, scenario.survivor, 0);
}

#[test]
fn two_old_disks_wait_for_the_previous_ones_after_a_recovery_of_the_map() {
    let mut cluster = Cluster::start(6);
    let (stale_map, replicas) = (cluster.get_map().clone(), cluster.get_replicas(0));
    let holders = [replicas[0], replicas[1]];
    let copies = holders.map(|node| {
        let copy = cluster.get_engine(node).get_storage().clone();
        cluster.restart_node(node);
        cluster.wait_until_replicated();
        (node, copy)
    });
    cluster.kill_node(replicas[2]);
    let outcome = cluster.expect_outcome(Call::Claim, holders[0], 0);

    cluster.restart_controller(stale_map);
    let originals = copies.map(|(node, copy)| (node, swap_disk(&mut cluster, node, copy)));
    (0..6).for_each(|node| cluster.restart_node(node));
    cluster.run_for_millis(2000);
    recover_map(&mut cluster);
    cluster.run_for_millis(20_000);
    cluster.expect_failure(holders[0], 0, FailureReason::Unavailable);
    expect_wait_for_disks(&cluster, holders);

    for (node, original) in originals {
        cluster.replace_disk(node, original);
    }
    cluster.wait_until_replicated();
    assert_eq!(cluster.expect_outcome(Call::Claim, holders[0], 0), outcome);
}

/// The lost replicas and three other observers record the survivor's gap. Those three lose their disks.
#[test]
fn observers_with_empty_disks_cannot_deny_a_gap() {
    for restarts_again in [false, true] {
        println!("restarts_again: {restarts_again}");
        let mut scenario = Scenario::assign_roles(Cluster::start(9));
        let (survivor, lost_nodes) = (scenario.survivor, scenario.lost_nodes);
        let cluster = &mut scenario.cluster;
        cluster.run_for_millis(2000);
        let mut observers = cluster.list_observers(survivor);
        observers.retain(|node| !lost_nodes.contains(node));
        for &node in observers[3..].iter().chain([&survivor]) {
            for lost_node in lost_nodes {
                let links = [(node, lost_node), (lost_node, node)];
                cluster.network.blocked_links.extend(links);
            }
        }
        cluster.expect_outcome(Call::Claim, lost_nodes[0], 0);
        scenario.kill_lost_nodes();
        let cluster = &mut scenario.cluster;
        cluster.network.blocked_links.clear();
        for node in &observers[..3] {
            cluster.replace_disk(*node, MemoryStorage::new());
            cluster.run_for_millis(1500);
            if restarts_again {
                cluster.restart_node(*node);
            }
        }
        cluster.run_for_millis(45_000);
        cluster.expect_failure(survivor, 0, FailureReason::Unavailable);
        lost_nodes.iter().for_each(|node| cluster.start_node(*node));
        scenario.wait_for_recovery(40);
        scenario.cluster.expect_outcome(Call::Lookup, survivor, 0);
    }
}
