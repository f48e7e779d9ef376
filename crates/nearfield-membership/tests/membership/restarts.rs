//! Planned restarts, which keep the node's shards.

use nearfield_membership::*;
use nearfield_wire::limits::PROTOCOL_VERSION;

use crate::cluster::*;

fn list_placement(map: &ClusterMap) -> Vec<Vec<NodeId>> {
    let list_nodes = |members: &Members| Vec::from_iter(members.iter().map(|member| member.node));
    Vec::from_iter(
        map.get_copysets()
            .iter()
            .map(|copyset| list_nodes(copyset.get_target_members())),
    )
}

fn wait_for_exit(cluster: &mut Cluster, index: usize) {
    cluster.run_until(seconds(1), |cluster| {
        cluster.hosts[index].exit_reason == Some(ExitReason::Left)
    });
}

#[test]
fn a_rolling_restart_moves_no_shard() {
    let mut cluster = Cluster::start(9, 3);
    let expected = list_placement(cluster.get_map());
    for index in 0..9 {
        cluster.hosts[index].agent.start_drain(cluster.now);
        wait_for_exit(&mut cluster, index);
        cluster.run_for(seconds(5));
        assert_eq!(list_placement(cluster.get_map()), expected);
        cluster.restart_host(index);
        cluster.run_until_healthy(seconds(1));
    }
    assert_eq!(list_placement(cluster.get_map()), expected);
}

#[test]
fn a_node_checks_its_quorums_after_its_work_has_finished() {
    let mut cluster = Cluster::start(3, 3);
    cluster.hosts[0].agent.set_has_work(true);
    cluster.hosts[0].agent.start_drain(cluster.now);
    cluster.run_for(seconds(60));
    cluster.stop_hosts(&[1]);
    cluster.run_for(seconds(5));
    cluster.hosts[0].agent.set_has_work(false);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.hosts[0].exit_reason, None);
    cluster.restart_host(1);
    wait_for_exit(&mut cluster, 0);
    assert_eq!(cluster.get_map().count_unavailable_shards(), 0);
}

#[test]
fn a_node_that_returns_during_its_repair_keeps_its_shards() {
    let mut cluster = Cluster::start(9, 3);
    let expected = list_placement(cluster.get_map());
    cluster.is_copying_stalled = true;
    cluster.stop_hosts(&[0]);
    cluster.run_for(seconds(70));
    assert_ne!(list_placement(cluster.get_map()), expected);
    cluster.restart_host(0);
    cluster.run_for(seconds(1));
    assert_eq!(list_placement(cluster.get_map()), expected);
    cluster.resume_copying();
    cluster.run_until_healthy(seconds(1));
}

#[test]
fn a_zone_that_returns_node_by_node_shares_map_versions() {
    let mut cluster = Cluster::start(150, 3);
    let zone = Vec::from_iter((0..150).step_by(3));
    cluster.stop_hosts(&zone);
    cluster.run_for(seconds(17));
    let first_version = cluster.get_map().get_version();
    for index in zone {
        cluster.restart_host(index);
        cluster.run_for(std::time::Duration::from_millis(40));
    }
    cluster.run_until_healthy(seconds(1));
    // Each restart takes four versions by itself.
    let version_count = cluster.get_map().get_version() - first_version;
    assert!(version_count < 30, "{version_count} versions");
}

#[test]
fn a_serving_node_keeps_a_witness_for_its_runs_while_other_groups_serve() {
    let mut cluster = Cluster::start(30, 3);
    for index in 0..30 {
        (cluster.controller).record_protocol_version(&index.to_string(), PROTOCOL_VERSION);
    }
    cluster.hosts[0].agent.set_has_runs(true);
    cluster.run_for(seconds(2));
    let record = &cluster.get_map().get_nodes()[0].records[0];
    let group = record.witness_sets.last().unwrap().members.clone();
    let witnesses = Vec::from_iter(group[1..].iter().map(|witness| witness.node.to_index()));
    for index in &witnesses {
        cluster.hosts[*index].agent.start_drain(cluster.now);
    }
    cluster.run_for(seconds(50));
    cluster.is_controller_running = false;
    cluster.run_for(seconds(60));
    assert!(cluster.hosts[0].agent.get_lease_expiry() > Some(cluster.now));

    cluster.hosts[0].agent.set_has_runs(false);
    cluster.run_until(seconds(10), |cluster| {
        (witnesses.iter()).all(|index| cluster.hosts[*index].exit_reason == Some(ExitReason::Left))
    });
}
