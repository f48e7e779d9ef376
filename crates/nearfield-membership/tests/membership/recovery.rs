use nearfield_membership::*;

use crate::cluster::*;

fn get_first_copyset(cluster: &Cluster) -> &Copyset {
    cluster.get_map().get_shard_copyset(0)
}

fn is_first_copyset_open(cluster: &Cluster) -> bool {
    cluster
        .get_map()
        .count_live_members(get_first_copyset(cluster))
        >= QUORUM
}

/// Returns a cluster and the members of its first copyset.
fn start_cluster() -> (Cluster, [usize; 3]) {
    let cluster = Cluster::start(12, 3);
    let members = std::array::from_fn(|index| {
        get_first_copyset(&cluster).current.members[index]
            .node
            .to_index()
    });
    (cluster, members)
}

#[test]
fn a_new_cluster_opens_without_a_node_that_never_starts() {
    let mut cluster = Cluster::bootstrap(3, 3);
    cluster.stop_hosts(&[2]);
    cluster.run_until(seconds(7), |cluster| {
        cluster.get_map().count_unavailable_shards() == 0
    });
    cluster.restart_host(2);
    cluster.run_until_healthy(seconds(1));
}

#[test]
fn a_lost_zone_is_repaired_after_the_delay_and_used_again_when_it_returns() {
    let mut cluster = Cluster::start(9, 3);
    cluster.stop_hosts(&[0, 3, 6]);
    cluster.run_for(seconds(55));
    assert_eq!(
        cluster.get_map().count_under_replicated_shards(),
        SHARD_COUNT
    );
    assert_eq!(cluster.get_map().count_unavailable_shards(), 0);
    cluster.run_until_healthy(seconds(10));
    [0, 3, 6]
        .into_iter()
        .for_each(|index| cluster.restart_host(index));
    cluster.run_until(seconds(5), |cluster| {
        get_minimum_zone_count(cluster.get_map()) == 3
    });
}

#[test]
fn any_two_nodes_may_be_lost_with_the_leader_however_long_the_copy_takes() {
    for node_count in [6, 9] {
        for (first, second) in
            (0..node_count).flat_map(|first| (0..first).map(move |second| (first, second)))
        {
            let mut cluster = Cluster::start(node_count, 3);
            cluster.is_copying_stalled = true;
            cluster.stop_hosts(&[first, second]);
            cluster.is_controller_running = false;
            cluster.run_for(seconds(2));
            cluster.is_controller_running = true;
            cluster.controller.handle_leadership(cluster.now, true);
            cluster.run_for(seconds(12));
            assert!(cluster.is_dead(first) && cluster.is_dead(second));
            assert_eq!(cluster.get_map().count_unavailable_shards(), 0);
        }
    }
}

/// Returns a cluster whose first copyset serves from the last of its three original members.
fn start_with_deferred_copy() -> (Cluster, [usize; 3]) {
    let (mut cluster, members) = start_cluster();
    cluster.is_copying_stalled = true;
    cluster.stop_hosts(&members[..2]);
    cluster.run_for(seconds(14));
    assert!(is_first_copyset_open(&cluster) && get_first_copyset(&cluster).has_deferred_copy());
    (cluster, members)
}

#[test]
fn a_deferred_copy_restores_three_replicas_before_the_repair_delay() {
    let (mut cluster, _) = start_with_deferred_copy();
    cluster.resume_copying();
    cluster.run_until(seconds(1), |cluster| {
        cluster
            .get_map()
            .count_live_members(get_first_copyset(cluster))
            == REPLICA_COUNT
    });
    assert!(get_first_copyset(&cluster).incomplete_members.is_empty());
}

#[test]
fn losing_the_survivor_before_the_deferred_copy_waits_for_every_disk() {
    for last_index in 0..3 {
        let (mut cluster, mut members) = start_with_deferred_copy();
        cluster.stop_hosts(&members[2..]);
        cluster.run_for(seconds(14));
        cluster.resume_copying();
        members.swap(last_index, 2);
        for member in members {
            cluster.run_for(seconds(90));
            assert!(!is_first_copyset_open(&cluster));
            cluster.restart_host(member);
        }
        cluster.run_until(seconds(2), |cluster| is_first_copyset_open(cluster));
    }
}

#[test]
fn a_second_fault_during_a_repair_does_not_wait_for_the_copy() {
    for is_restarted in [true, false] {
        let (mut cluster, [emptied, crashed, _]) = start_cluster();
        cluster.is_copying_stalled = true;
        cluster.restart_without_label(emptied, false);
        cluster.run_for(seconds(5));
        cluster.hosts[emptied].stalled_step = is_restarted.then_some(StepKind::Copied);
        cluster.is_copying_stalled = !is_restarted;
        cluster.stop_hosts(&[crashed]);
        if is_restarted {
            cluster.restart_host(crashed);
        }
        cluster.run_for(seconds(13));
        assert!(is_first_copyset_open(&cluster));
        assert_eq!(
            get_first_copyset(&cluster).has_deferred_copy(),
            !is_restarted
        );

        cluster.hosts[emptied].stalled_step = None;
        cluster.resume_copying();
        cluster.restart_host(crashed);
        cluster.run_until_healthy(seconds(5));
    }
}

#[test]
fn a_survivor_continues_and_remembers_the_missing_disks() {
    let (mut cluster, [returning, removed, _]) = start_cluster();
    cluster.stop_hosts(&[returning, removed]);
    cluster.run_for(seconds(14));
    assert!(is_first_copyset_open(&cluster));
    assert_eq!(get_first_copyset(&cluster).missing_disks.len(), 2);

    cluster.restart_host(returning);
    cluster.run_for(seconds(120));
    let returned = cluster.hosts[returning].agent.get_incarnation().unwrap();
    assert!(
        cluster
            .sealed
            .iter()
            .any(|reconfiguration| reconfiguration.returned_disks.contains(&returned))
    );
    assert_eq!(
        get_first_copyset(&cluster).missing_disks,
        [NodeId(removed as u16)]
    );

    cluster
        .submit_operation(Operation::Remove {
            node: removed.to_string(),
            force: true,
        })
        .unwrap();
    cluster.run_until(seconds(1), |cluster| {
        get_first_copyset(cluster).missing_disks.is_empty()
    });
    cluster.restart_host(removed);
    cluster.run_until(seconds(1), |cluster| {
        matches!(
            cluster.hosts[removed].exit_reason,
            Some(ExitReason::Refused(_))
        )
    });
}

#[test]
fn a_survivor_waits_for_every_executor_to_reassert_its_claims_or_die() {
    let (mut cluster, members) = start_cluster();
    let executor = (0..12).find(|index| !members.contains(index)).unwrap();
    cluster.hosts[executor].stalled_step = Some(StepKind::Reasserted);
    cluster.stop_hosts(&members[..2]);
    cluster.run_for(seconds(40));
    cluster.stop_hosts(&[executor]);
    cluster.run_until(seconds(14), |cluster| is_first_copyset_open(cluster));
    assert!(cluster.is_dead(executor));
}

#[test]
fn an_incomplete_survivor_waits_for_both_disks() {
    let (mut cluster, [first, second, survivor]) = start_cluster();
    cluster.hosts[survivor].is_incomplete_survivor = true;
    cluster.stop_hosts(&[first, second]);
    cluster.run_for(seconds(120));
    assert!(!is_first_copyset_open(&cluster));
    cluster.restart_host(first);
    cluster.run_for(seconds(120));
    assert!(!is_first_copyset_open(&cluster));
    cluster.restart_host(second);
    cluster.run_until(seconds(1), |cluster| is_first_copyset_open(cluster));
}

#[test]
fn a_power_loss_recovers_from_all_disks_without_moving_shards() {
    for (node_count, delay) in [
        (2, seconds(0)),
        (150, seconds(0)),
        (30, seconds(1) / 10),
        (9, seconds(1)),
    ] {
        let mut cluster = Cluster::start(node_count, 3);
        let list_member_nodes = |map: &ClusterMap| {
            Vec::from_iter(
                map.get_copysets()
                    .iter()
                    .flat_map(|copyset| &copyset.current.members)
                    .map(|member| member.node),
            )
        };
        let expected = list_member_nodes(cluster.get_map());
        cluster.stop_hosts(&Vec::from_iter(0..node_count));
        cluster.controller.handle_leadership(cluster.now, true);
        for index in 0..node_count {
            cluster.run_for(delay);
            cluster.restart_host(index);
        }
        cluster.run_until_healthy(seconds(1));
        cluster.run_for(seconds(5));
        assert_eq!(list_member_nodes(cluster.get_map()), expected);
        assert!(
            cluster
                .sealed
                .iter()
                .all(|next| next.recovery == Recovery::Disks && next.sources == next.receivers)
        );
    }
}

#[test]
fn two_disks_suffice_after_the_delay_only_if_both_are_current() {
    for is_disk_old in [false, true] {
        let (mut cluster, [first, second, lost]) = start_cluster();
        let old_label = cluster.hosts[first].config.disk_label.clone();
        cluster.restart_host(first);
        cluster.run_until_healthy(seconds(1));
        cluster.stop_hosts(&[first, second, lost]);
        cluster.run_for(seconds(30));
        if is_disk_old {
            cluster.hosts[first].config.disk_label = old_label;
        }
        cluster.restart_host(first);
        cluster.restart_host(second);
        cluster.run_for(seconds(25));
        assert!(!is_first_copyset_open(&cluster));
        cluster.run_for(seconds(10));
        assert_eq!(is_first_copyset_open(&cluster), !is_disk_old);

        cluster
            .submit_operation(Operation::Remove {
                node: lost.to_string(),
                force: true,
            })
            .unwrap();
        if is_disk_old {
            cluster.run_for(seconds(2));
            assert!(!is_first_copyset_open(&cluster));
            let node = first.to_string();
            cluster
                .submit_operation(Operation::AcceptDisk { node })
                .unwrap();
        }
        cluster.run_until_healthy(seconds(2));
    }
}

#[test]
fn a_stalled_receiver_does_not_keep_shards_sealed() {
    let mut cluster = Cluster::start(3, 3);
    cluster.hosts[0].stalled_step = Some(StepKind::Merged);
    cluster.restart_host(0);
    cluster.run_until(seconds(1), |cluster| get_first_copyset(cluster).is_sealed());
    cluster.stop_hosts(&[0]);
    cluster.run_for(seconds(2));
    assert!(!get_first_copyset(&cluster).is_sealed());
}

#[test]
fn a_new_leader_completes_a_pending_reconfiguration() {
    let mut cluster = Cluster::start(3, 3);
    cluster.restart_host(0);
    cluster.run_until(seconds(1), |cluster| get_first_copyset(cluster).is_sealed());
    cluster.is_controller_running = false;
    cluster.run_for(seconds(30));
    cluster.is_controller_running = true;
    cluster.controller.handle_leadership(cluster.now, true);
    cluster.run_until_healthy(seconds(3));
}

#[test]
fn a_drain_ends_although_a_shard_is_waiting_for_lost_disks() {
    let (mut cluster, [first, second, survivor]) = start_cluster();
    cluster.hosts[survivor].is_incomplete_survivor = true;
    cluster.stop_hosts(&[first, second]);
    cluster.hosts[survivor].agent.start_drain(cluster.now);
    cluster.run_until(seconds(35), |cluster| {
        cluster.hosts[survivor].exit_reason == Some(ExitReason::Left)
    });
}

#[test]
fn two_members_that_restart_together_recover_from_their_disks() {
    let (mut cluster, [first, second, _]) = start_cluster();
    cluster.restart_host(first);
    cluster.restart_host(second);
    cluster.run_until_healthy(seconds(1));
    assert!(
        cluster
            .sealed
            .iter()
            .all(|next| next.recovery != Recovery::Survivor)
    );
}

#[test]
fn empty_disks_wait_until_an_operator_has_given_up_each_previous_one() {
    for (node_count, empty_count, force) in
        [(2, 2, false), (3, 3, false), (6, 2, false), (6, 3, true)]
    {
        let mut cluster = Cluster::start(node_count, 3);
        let members = get_first_copyset(&cluster).current.members.clone();
        let indexes = members[..empty_count]
            .iter()
            .map(|member| member.node.to_index());
        for index in indexes.clone() {
            cluster.restart_without_label(index, false);
        }
        for node in indexes.map(|index| index.to_string()) {
            cluster.run_for(seconds(90));
            assert!(!is_first_copyset_open(&cluster));
            let operation = if force {
                Operation::Remove { node, force }
            } else {
                Operation::AcceptDisk { node }
            };
            cluster.submit_operation(operation).unwrap();
        }
        cluster.run_until_healthy(seconds(20));
    }
}

#[test]
fn a_salvaged_disk_is_not_awaited_and_does_not_replace_an_empty_one() {
    let (mut cluster, [first, second, _]) = start_cluster();
    cluster.restart_without_label(first, true);
    cluster.restart_without_label(second, true);
    cluster.run_until_healthy(seconds(1));

    cluster.restart_without_label(first, true);
    let label = cluster.restart_without_label(second, false);
    cluster.run_for(seconds(90));
    assert!(!is_first_copyset_open(&cluster));
    cluster.hosts[second].config.disk_label = label;
    cluster.restart_host(second);
    cluster.run_until(seconds(1), |cluster| is_first_copyset_open(cluster));
}

#[test]
fn one_empty_disk_in_each_power_loss_needs_no_operator() {
    for node_count in [2, 3, 6] {
        let mut cluster = Cluster::start(node_count, 3);
        for empty_index in 0..node_count {
            (0..node_count).for_each(|index| cluster.restart_host(index));
            cluster.restart_without_label(empty_index, false);
            cluster.run_until_healthy(seconds(1));
            assert!(!cluster.get_map().get_nodes()[empty_index].has_absent_generations());
        }
    }
}

#[test]
fn a_voter_recovers_from_its_new_disk_while_its_previous_one_is_missing() {
    let (mut cluster, [first, second, _]) = start_cluster();
    let second_id = get_first_copyset(&cluster).current.members[1].node;
    cluster.stop_hosts(&[first, second]);
    cluster.run_for(seconds(20));
    cluster.restart_without_label(first, true);
    cluster.restart_without_label(second, false);
    cluster.run_for(seconds(5));
    // As the only node left in its zone, it becomes a member again.
    cluster.stop_hosts(&[3, 6, 9].map(|offset| (second + offset) % 12));
    cluster.run_for(seconds(120));
    let copyset = get_first_copyset(&cluster);
    assert!(copyset.iter_voters().any(|voter| voter.node == second_id));
    assert_eq!(copyset.missing_disks, [second_id]);

    (0..12).for_each(|index| cluster.restart_host(index));
    cluster.run_for(seconds(5));
    assert!(is_first_copyset_open(&cluster));
    assert_eq!(get_first_copyset(&cluster).missing_disks, [second_id]);
}
