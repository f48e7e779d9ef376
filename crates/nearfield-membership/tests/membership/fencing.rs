use nearfield_membership::*;

use crate::cluster::*;

fn list_witnesses(cluster: &Cluster, index: usize) -> Vec<usize> {
    let sets = &cluster.get_map().get_nodes()[index].records[0].witness_sets;
    Vec::from_iter(sets[0].members.iter().map(|member| member.node.to_index()))
}

#[test]
fn a_restart_on_the_same_host_proves_the_predecessor_dead() {
    let mut cluster = Cluster::start(6, 3);
    let predecessor = cluster.hosts[0].agent.get_incarnation().unwrap();
    cluster.restart_host(0);
    cluster.run_until(seconds(1) / 10, |cluster| {
        cluster.get_map().is_dead(predecessor)
    });
    cluster.run_until_healthy(seconds(1));
}

#[test]
fn a_replacement_host_serves_at_once_but_its_predecessor_waits_for_the_lease() {
    let mut cluster = Cluster::start(6, 3);
    let predecessor = cluster.hosts[0].agent.get_incarnation().unwrap();
    cluster.hosts[0].config.launch.host_lock = HostLockId([1; 16]);
    cluster.restart_host(0);
    cluster.run_until_healthy(seconds(1));
    assert!(
        cluster.run_until(seconds(13), |cluster| cluster
            .get_map()
            .is_dead(predecessor))
            > seconds(9)
    );
}

#[test]
fn a_partition_evicts_a_node_only_after_its_lease() {
    for (node_count, zone_count) in [(2, 1), (3, 3), (4, 2), (6, 3)] {
        let mut cluster = Cluster::start(node_count, zone_count);
        cluster.hosts[0].side = 1;
        cluster.run_for(seconds(8));
        assert!(!cluster.hosts[0].agent.may_claim(cluster.now));
        cluster.hosts[0].side = 0;
        cluster.run_for(seconds(15));
        assert_eq!(cluster.count_claiming_hosts(), node_count);

        cluster.hosts[0].side = 1;
        cluster.run_until(seconds(13), |cluster| cluster.is_dead(0));
        cluster.hosts[0].side = 0;
        cluster.run_until(seconds(1), |cluster| {
            cluster.hosts[0].exit_reason == Some(ExitReason::Evicted)
        });
    }
}

#[test]
fn a_partitioned_zone_is_fenced_by_the_others() {
    for zone_count in [2, 3, 4] {
        let mut cluster = Cluster::start(12, zone_count);
        let zone = (0..12).step_by(zone_count);
        zone.clone().for_each(|index| cluster.hosts[index].side = 1);
        cluster.run_until(seconds(13), |cluster| {
            zone.clone().all(|index| cluster.is_dead(index))
        });
    }
}

#[test]
fn witnesses_keep_leases_through_a_controller_outage_and_any_one_death() {
    for node_count in [3, 6, 12] {
        for lost_index in 0..node_count {
            let mut cluster = Cluster::start(node_count, 3);
            cluster.is_controller_running = false;
            cluster.stop_hosts(&[lost_index]);
            for _ in 0..300 {
                cluster.run_for(seconds(1));
                assert_eq!(cluster.count_claiming_hosts(), node_count - 1);
            }
            // The leader was only paused, and must not mistake its own silence for the nodes'.
            cluster.is_controller_running = true;
            cluster.run_until(seconds(15), |cluster| cluster.is_dead(lost_index));
            assert_eq!(cluster.count_claiming_hosts(), node_count - 1);
        }
    }
}

#[test]
fn two_deaths_in_a_controller_outage_expire_no_other_lease() {
    let mut cluster = Cluster::start(150, 3);
    let witnesses = list_witnesses(&cluster, 0);
    cluster.is_controller_running = false;
    cluster.stop_hosts(&witnesses[1..3]);
    cluster.run_for(seconds(300));
    assert_eq!(cluster.count_claiming_hosts(), 148);
}

#[test]
fn loss_of_a_zone_and_a_node_expires_no_other_lease_and_is_fenced_at_once() {
    for node_count in [9, 12, 16, 30, 33, 50] {
        for has_controller in [false, true] {
            let mut cluster = Cluster::start(node_count, 3);
            let lost_indexes = Vec::from_iter((0..node_count).step_by(3).chain([1]));
            cluster.is_controller_running = has_controller;
            cluster.stop_hosts(&lost_indexes);
            for elapsed_seconds in 1..=60 {
                cluster.run_for(seconds(1));
                let survivor_count = node_count - lost_indexes.len();
                assert_eq!(cluster.count_claiming_hosts(), survivor_count);
                if has_controller && elapsed_seconds >= 13 {
                    assert!(lost_indexes.iter().all(|index| cluster.is_dead(*index)));
                }
            }
        }
    }
}

#[test]
fn expiry_stays_within_a_group_that_has_lost_its_majority() {
    let mut cluster = Cluster::start(60, 3);
    let group = list_witnesses(&cluster, 0);
    cluster.is_controller_running = false;
    cluster.stop_hosts(&group[..=group.len() / 2]);
    cluster.run_for(seconds(120));
    assert_eq!(cluster.count_claiming_hosts(), 60 - group.len());
}

#[test]
fn either_of_two_equal_zones_is_fenced_by_the_other() {
    for (node_count, lost_zone) in [(6, 0), (34, 0), (34, 1), (46, 0), (46, 1)] {
        let mut cluster = Cluster::start(node_count, 2);
        let zone = (lost_zone..node_count).step_by(2);
        zone.clone().for_each(|index| cluster.hosts[index].side = 1);
        cluster.run_until(seconds(13), |cluster| {
            zone.clone().all(|index| cluster.is_dead(index))
        });
    }
}

#[test]
fn nodes_lost_with_their_witnesses_wait_for_the_operator() {
    let mut cluster = Cluster::start(3, 3);
    for index in 0..3 {
        cluster.hosts[index].config.launch.host_lock = HostLockId([1; 16]);
        cluster.restart_host(index);
    }
    cluster.run_for(seconds(120));
    assert_eq!(cluster.get_map().count_unavailable_shards(), SHARD_COUNT);
    (0..3).for_each(|index| {
        cluster
            .submit_operation(Operation::ConfirmDead {
                node: index.to_string(),
            })
            .unwrap()
    });
    cluster.run_until_healthy(seconds(1));
}

#[test]
fn a_leader_that_hears_only_a_minority_evicts_only_on_the_operators_word() {
    let mut cluster = Cluster::start(9, 3);
    (1..9).for_each(|index| cluster.hosts[index].side = 1);
    cluster.run_for(seconds(60));
    assert_eq!(cluster.count_claiming_hosts(), 9);
    assert_eq!(cluster.get_map().count_under_replicated_shards(), 0);

    cluster.stop_hosts(&[8]);
    let operation = Operation::ConfirmDead { node: "8".into() };
    for _ in 0..2 {
        cluster.submit_operation(operation.clone()).unwrap();
        cluster.run_for(seconds(1));
    }
    assert!(cluster.is_dead(8));
    assert_eq!(cluster.get_map().iter_records().count(), 8);
}
