use nearfield_membership::*;

use crate::cluster::*;

#[test]
fn a_delayed_registration_does_not_kill_its_successor() {
    let mut cluster = Cluster::start(3, 3);
    let AgentConfig {
        descriptor,
        launch,
        dead_host_locks,
        disk_label,
        ..
    } = cluster.hosts[0].config.clone();
    cluster.restart_host(0);
    cluster.run_until_healthy(seconds(1));
    let registration = Box::new(Registration {
        descriptor,
        launch,
        dead_host_locks,
        disk_label,
        map_position: None,
        outcome_position: None,
        is_salvaged: false,
        age_report: None,
        left_generation: None,
    });
    cluster
        .controller
        .handle_message(cluster.now, "0", ControlMessage::Register(registration));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.get_map()[NodeId(0)].generation, 2);
}

#[test]
fn a_disk_of_another_cluster_or_node_is_refused() {
    let mut cluster = Cluster::start(6, 3);
    cluster.hosts[0]
        .config
        .disk_label
        .as_mut()
        .unwrap()
        .cluster_id = ClusterId(8);
    cluster.hosts[1].config.disk_label = cluster.hosts[2].config.disk_label.clone();
    for (index, expected) in [
        (0, "belongs to cluster 0000000000000008"),
        (1, "belongs to node 2"),
    ] {
        cluster.restart_host(index);
        cluster.run_for(seconds(1));
        assert!(
            matches!(&cluster.hosts[index].exit_reason, Some(ExitReason::Refused(reason)) if reason.contains(expected))
        );
    }
}

/// Force-removes node 0, stalls the log, and returns the label of the node's abandoned disk.
fn start_with_removed_node() -> (Cluster, Option<DiskLabel>) {
    let mut cluster = Cluster::start(6, 3);
    cluster.stop_hosts(&[0]);
    cluster
        .submit_operation(Operation::Remove {
            node: "0".into(),
            force: true,
        })
        .unwrap();
    cluster.run_for(seconds(20));
    cluster.stalled_log = Some(Vec::new());
    let abandoned_label = cluster.hosts[0].config.disk_label.take();
    (cluster, abandoned_label)
}

#[test]
fn a_queued_registration_does_not_add_a_node_that_has_exited() {
    let (mut cluster, _) = start_with_removed_node();
    // This proposal takes the next map version, so the registration has to wait for another.
    cluster
        .submit_operation(Operation::Activate {
            function: "/f".into(),
            version: "2".into(),
        })
        .unwrap();
    cluster.restart_host(0);
    cluster.run_for(seconds(5));
    cluster.stop_hosts(&[0]);
    cluster.controller.handle_peer_down(cluster.now, "0");
    cluster.resume_log();
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get_map()[NodeId(0)].state, NodeState::ForceRemoved);
}

#[test]
fn a_node_is_not_refused_while_its_earlier_registration_can_commit() {
    let (mut cluster, abandoned_label) = start_with_removed_node();
    cluster.restart_host(0);
    cluster.run_for(seconds(1));
    cluster.hosts[0].config.disk_label = abandoned_label;
    cluster.controller.handle_peer_down(cluster.now, "0");
    cluster.restart_host(0);
    // With slow disks, quorum confirmations succeed although proposals do not commit.
    for _ in 0..5 {
        cluster.run_for(seconds(1));
        for request in cluster.stalled_log.iter().flatten() {
            if let ControllerAction::ConfirmQuorum(id) = request {
                cluster.controller.handle_quorum_confirmed(cluster.now, *id);
            }
        }
    }
    cluster.resume_log();
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get_map()[NodeId(0)].state, NodeState::Member);
    assert_eq!(cluster.hosts[0].exit_reason, None);
    assert_eq!(cluster.count_claiming_hosts(), 6);
}

#[test]
fn a_leader_refuses_a_node_only_after_confirming_its_quorum() {
    let (mut cluster, abandoned_label) = start_with_removed_node();
    cluster.hosts[0].config.disk_label = abandoned_label;
    cluster.restart_host(0);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.hosts[0].exit_reason, None);
    cluster.resume_log();
    cluster.run_until(seconds(1), |cluster| {
        matches!(cluster.hosts[0].exit_reason, Some(ExitReason::Refused(_)))
    });
}

#[test]
fn a_node_that_loses_its_label_during_its_removal_stays_removed() {
    for (is_salvaged, has_shards) in [(true, true), (true, false), (false, true)] {
        let mut cluster = Cluster::start(4, 3);
        cluster.is_copying_stalled = has_shards;
        let removal = Operation::Remove {
            node: "0".into(),
            force: false,
        };
        cluster.submit_operation(removal).unwrap();
        cluster.run_for(seconds(5));
        assert_eq!(count_node_shards(cluster.get_map(), 0) > 0, has_shards);
        cluster.restart_without_label(0, is_salvaged);
        cluster.run_for(seconds(1));
        assert_eq!(cluster.get_map()[NodeId(0)].state, NodeState::Removed);
        cluster.resume_copying();
        cluster.run_until(seconds(5), |cluster| {
            cluster.hosts[0].exit_reason == Some(ExitReason::Left)
        });
        assert_eq!(count_node_shards(cluster.get_map(), 0), 0);
    }
}

#[test]
fn an_abandoned_disk_is_refused_after_its_salvage() {
    let (mut cluster, _) = start_with_removed_node();
    cluster.resume_log();
    cluster.restart_without_label(0, true);
    cluster.run_until(seconds(1), |cluster| {
        matches!(cluster.hosts[0].exit_reason, Some(ExitReason::Refused(_)))
    });
}
