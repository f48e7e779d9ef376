//! Placement after many drains, losses and rejoins.

use std::collections::BTreeSet;

use nearfield_membership::*;

use crate::cluster::*;

/// Returns, for each node, the number of nodes that it shares shards with.
fn count_peers(map: &ClusterMap) -> Vec<usize> {
    let mut peers = vec![BTreeSet::<Incarnation>::new(); map.get_nodes().len()];
    for copyset in map.get_copysets() {
        let members = &copyset.current.members;
        for member in members {
            peers[member.node.to_index()].extend(members.iter().filter(|peer| *peer != member));
        }
    }
    peers.iter().map(BTreeSet::len).collect()
}

fn run_until_map_is_stable(cluster: &mut Cluster) {
    for _ in 0..100 {
        let version = cluster.get_map().get_version();
        cluster.run_for(seconds(2));
        if cluster.get_map().get_version() == version {
            return;
        }
    }
    panic!("the map is still changing");
}

fn drain_and_restart(cluster: &mut Cluster, index: usize) {
    let node = index.to_string();
    cluster.submit_operation(Operation::Drain { node }).unwrap();
    cluster.run_until(seconds(10), |cluster| cluster.is_dead(index));
    cluster.restart_host(index);
    run_until_map_is_stable(cluster);
}

fn stop_and_restart_after_repair(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.stop_hosts(indexes);
    // After a double loss the copysets still depend on the missing disks, so only members count.
    let is_stopped = |member: &Incarnation| indexes.contains(&member.node.to_index());
    cluster.run_until(seconds(120), |cluster| {
        let map = cluster.get_map();
        map.count_shards(|copyset| copyset.current.members.iter().any(is_stopped)) == 0
    });
    indexes
        .iter()
        .for_each(|index| cluster.restart_host(*index));
    run_until_map_is_stable(cluster);
}

#[track_caller]
fn assert_placement(map: &ClusterMap, zone_count: usize, min_peer_count: usize) {
    let peer_counts = count_peers(map);
    assert!(
        peer_counts.iter().all(|count| *count >= min_peer_count),
        "peer counts {peer_counts:?}"
    );
    assert_eq!(get_minimum_zone_count(map), zone_count.min(REPLICA_COUNT));
    let (minimum, maximum) = get_load_range(map);
    assert!(
        maximum <= minimum * 11 / 10,
        "{minimum} to {maximum} shards"
    );
}

#[test]
fn restarts_and_repairs_preserve_width_zone_spread_and_balance() {
    for (node_count, zone_count, min_peer_count) in [(9, 3, 6), (12, 1, 7), (12, 4, 7), (30, 3, 8)]
    {
        let mut cluster = Cluster::start(node_count, zone_count);
        for _ in 0..3 {
            (0..node_count).for_each(|index| drain_and_restart(&mut cluster, index));
            assert_placement(cluster.get_map(), zone_count, min_peer_count);
        }
        let mut losses = vec![vec![1], vec![2, 4]];
        if zone_count > 1 {
            losses.push((0..node_count).step_by(zone_count).collect());
        }
        for indexes in losses {
            stop_and_restart_after_repair(&mut cluster, &indexes);
            assert_placement(cluster.get_map(), zone_count, min_peer_count);
        }
    }
}

#[test]
fn a_drain_and_restart_moves_twice_the_copysets_of_the_node() {
    let mut cluster = Cluster::start(30, 3);
    for index in 0..30 {
        cluster.sealed.clear();
        drain_and_restart(&mut cluster, index);
        let copysets_per_node = DEFAULT_COPYSET_WIDTH / (REPLICA_COUNT - 1);
        assert_eq!(cluster.sealed.len(), 2 * copysets_per_node);
    }
}

#[test]
fn a_rolling_restart_widens_copysets_with_two_peers_per_node() {
    for (node_count, min_peer_count) in [(9, 6), (30, 8)] {
        let mut cluster = Cluster::bootstrap(node_count, 3);
        let map = cluster.get_map();
        let groups = map.get_nodes().chunks(REPLICA_COUNT).cycle();
        let copysets = map
            .get_copysets()
            .iter()
            .zip(groups)
            .map(|(copyset, nodes)| {
                let mut copyset = Copyset::clone(copyset);
                copyset.current.members = nodes
                    .iter()
                    .map(|node| node.get_latest_incarnation())
                    .collect();
                copyset.into()
            });
        let delta = MapDelta {
            version: map.get_version() + 1,
            copysets: copysets.collect(),
            ..MapDelta::default()
        };
        cluster
            .controller
            .handle_commit(cluster.now, &Command::Update(delta.into()));
        run_until_map_is_stable(&mut cluster);
        assert_eq!(count_peers(cluster.get_map()), vec![2; node_count]);

        (0..node_count).for_each(|index| drain_and_restart(&mut cluster, index));
        assert_placement(cluster.get_map(), 3, min_peer_count);
    }
}
