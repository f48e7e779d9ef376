use std::collections::BTreeSet;

use nearfield_membership::*;

use crate::cluster::*;

fn create_map(node_count: usize, zone_count: usize, width: usize) -> Result<ClusterMap, MapError> {
    ClusterMap::new_running(
        (0..node_count)
            .map(|index| describe_node(index, index % zone_count))
            .collect(),
        width,
    )
}

#[test]
fn initial_placement_is_even_and_spans_zones() {
    for (node_count, zone_count) in [
        (2, 1),
        (2, 2),
        (3, 3),
        (6, 2),
        (7, 1),
        (12, 4),
        (20, 5),
        (150, 3),
        (999, 3),
    ] {
        let map = create_map(node_count, zone_count, DEFAULT_COPYSET_WIDTH).unwrap();
        assert_eq!(get_minimum_zone_count(&map), zone_count.min(REPLICA_COUNT));
        assert!((0..node_count).all(|index| count_node_shards(&map, index) > 0));
        let (minimum, maximum) = get_load_range(&map);
        assert!(
            maximum <= minimum * 5 / 4 + 3,
            "{node_count} nodes hold {minimum} to {maximum} shards"
        );
        for shard in 0..SHARD_COUNT as u16 {
            let copyset = map.get_shard_copyset(shard);
            assert!(copyset.shards.contains(&shard));
            assert_eq!(
                BTreeSet::from_iter(&copyset.current.members).len(),
                node_count.min(REPLICA_COUNT)
            );
        }
    }
}

#[test]
fn copyset_width_sets_the_number_of_peers() {
    for width in [2, 10, 40] {
        let map = create_map(150, 3, width).unwrap();
        for node in map.get_nodes() {
            let copysets = map
                .get_copysets()
                .iter()
                .filter(|copyset| copyset.depends_on(node.id));
            let peer_count =
                BTreeSet::from_iter(copysets.flat_map(|copyset| &copyset.current.members)).len()
                    - 1;
            assert!(
                (width * 4 / 5..=width).contains(&peer_count),
                "width {width} gives {peer_count} peers"
            );
        }
    }
}

#[test]
fn one_node_is_refused() {
    assert_eq!(create_map(1, 1, 10), Err(MapError::InvalidNodeCount(1)));
}

#[test]
fn invalid_deltas_leave_the_map_unchanged() {
    let original = create_map(3, 3, 10).unwrap();
    let mut map = original.clone();
    let gap = MapDelta {
        version: 3,
        ..MapDelta::default()
    };
    assert_eq!(
        map.apply_delta(&gap),
        Err(MapError::VersionGap {
            map_version: 1,
            delta_version: 3
        })
    );
    let node = Node {
        id: NodeId(4),
        ..original[NodeId(0)].clone()
    };
    let sparse = MapDelta {
        version: 2,
        nodes: vec![node.into()],
        ..MapDelta::default()
    };
    assert_eq!(map.apply_delta(&sparse), Err(MapError::IndexOutOfRange(2)));
    assert_eq!(map, original);
}

#[test]
fn an_idle_cluster_stops_changing_its_map() {
    for (node_count, zone_count) in [(2, 1), (3, 3), (4, 3), (5, 2), (7, 3), (12, 4), (150, 3)] {
        let mut cluster = Cluster::start(node_count, zone_count);
        let version = cluster.get_map().get_version();
        cluster.run_for(seconds(20));
        assert_eq!(
            cluster.get_map().get_version(),
            version,
            "{node_count} nodes"
        );
        assert_eq!(
            cluster.sealed.len(),
            cluster.get_map().get_copysets().len(),
            "{node_count} nodes moved shards"
        );
    }
}

/// Returns the bytes sent per node in ten seconds during which one node restarts.
fn measure_traffic(node_count: usize) -> usize {
    let mut cluster = Cluster::start(node_count, 3);
    cluster.sent_bytes = 0;
    cluster.restart_host(0);
    cluster.run_for(seconds(10));
    println!(
        "{node_count} nodes: {} bytes per node in 10 s",
        cluster.sent_bytes / node_count
    );
    cluster.sent_bytes / node_count
}

#[test]
fn control_traffic_per_node_is_flat_up_to_1000_nodes() {
    let [small, _, large] = [30, 150, 1002].map(measure_traffic);
    // Larger identifiers take more bytes; nothing else may grow.
    assert!(large < small * 5 / 4);
}
