use nearfield_membership::*;

use crate::cluster::*;

#[test]
fn a_cluster_grows_from_two_nodes_to_150_and_stays_even() {
    let mut cluster = Cluster::start(2, 2);
    for node_count in [3, 6, 9, 30, 150] {
        (cluster.hosts.len()..node_count).for_each(|index| cluster.add_host(index % 3));
        cluster.run_for(seconds(10));
        let map = cluster.get_map();
        assert_eq!(
            map.count_shards(
                |copyset| copyset.next.is_none() && map.count_live_members(copyset) == 3
            ),
            SHARD_COUNT
        );
        assert_eq!(get_minimum_zone_count(map), 3);
        assert!((0..node_count).all(|index| count_node_shards(map, index) > 0));
        let (minimum, maximum) = get_load_range(map);
        println!("{node_count} nodes hold {minimum} to {maximum} shards");
        assert!(maximum <= minimum * 3 / 2);
    }
}

#[test]
fn a_drained_node_hands_over_its_shards_and_gets_a_share_when_it_returns() {
    let mut cluster = Cluster::start(6, 3);
    cluster
        .submit_operation(Operation::Drain { node: "0".into() })
        .unwrap();
    cluster.run_until(seconds(5), |cluster| {
        assert_eq!(cluster.get_map().count_under_replicated_shards(), 0);
        cluster.hosts[0].exit_reason == Some(ExitReason::Left)
    });
    assert!(cluster.is_dead(0));
    cluster.restart_host(0);
    cluster.run_until(seconds(5), |cluster| {
        count_node_shards(cluster.get_map(), 0) > SHARD_COUNT / 3
    });
}

#[test]
fn draining_every_node_at_once_ends_with_or_without_controllers() {
    for is_controller_running in [true, false] {
        let mut cluster = Cluster::start(6, 3);
        cluster.is_controller_running = is_controller_running;
        cluster
            .hosts
            .iter_mut()
            .for_each(|host| host.agent.start_drain(cluster.now));
        cluster.run_until(seconds(8), |cluster| {
            cluster
                .hosts
                .iter()
                .all(|host| host.exit_reason == Some(ExitReason::Left))
        });
        cluster.is_controller_running = true;
        (0..6).for_each(|index| cluster.restart_host(index));
        cluster.run_until_healthy(seconds(2));
    }
}

#[test]
fn removal_shrinks_a_cluster_to_two_nodes_and_no_further() {
    let mut cluster = Cluster::start(4, 1);
    cluster.stop_hosts(&[0]);
    for index in [0, 1] {
        cluster
            .submit_operation(Operation::Remove {
                node: index.to_string(),
                force: false,
            })
            .unwrap();
        cluster.run_until(seconds(15), |cluster| {
            cluster.is_dead(index) && count_node_shards(cluster.get_map(), index) == 0
        });
    }
    assert_eq!(cluster.get_map().count_under_replicated_shards(), 0);
    assert_eq!(
        cluster.submit_operation(Operation::Remove {
            node: "2".into(),
            force: true
        }),
        Err(OperationError::TooFewNodes {
            node: "2".into(),
            remaining_count: 1
        })
    );
    assert_eq!(
        cluster.submit_operation(Operation::Drain { node: "9".into() }),
        Err(OperationError::UnknownNode("9".into()))
    );

    cluster.restart_host(1);
    cluster.run_until(seconds(2), |cluster| {
        cluster.hosts[1].exit_reason == Some(ExitReason::Left)
    });
    cluster.hosts[1].config.disk_label = None;
    cluster.restart_host(1);
    cluster.run_until(seconds(5), |cluster| {
        count_node_shards(cluster.get_map(), 1) == SHARD_COUNT
    });
}

#[test]
fn a_removed_node_stays_until_it_has_handed_over_its_shards() {
    let mut cluster = Cluster::start(3, 3);
    cluster.stop_hosts(&[0]);
    cluster
        .submit_operation(Operation::Remove {
            node: "1".into(),
            force: false,
        })
        .unwrap();
    for is_controller_running in [true, false, true] {
        cluster.is_controller_running = is_controller_running;
        cluster.run_for(seconds(90));
        assert!(cluster.hosts[1].is_running);
    }
    cluster.restart_host(0);
    cluster.run_until(seconds(5), |cluster| cluster.is_dead(1));
    assert_eq!(count_node_shards(cluster.get_map(), 1), 0);
}

#[test]
fn the_second_of_two_drains_waits_before_it_breaks_a_quorum() {
    let mut cluster = Cluster::start(3, 3);
    cluster.hosts[..2]
        .iter_mut()
        .for_each(|host| host.agent.start_drain(cluster.now));
    cluster.run_for(seconds(25));
    assert!(cluster.is_dead(0));
    assert_eq!(cluster.get_map().count_unavailable_shards(), 0);
    cluster.run_until(seconds(10), |cluster| cluster.is_dead(1));
}
