//! Controllers that start with an old, forked or empty disk.

mod forks;

use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::*;

use self::forks::rejoin_refused_host;
use crate::cluster::*;

fn copy_map(cluster: &Cluster) -> Option<Arc<ClusterMap>> {
    cluster.controller.get_map().cloned()
}

fn activate_version(cluster: &mut Cluster, version: &str) {
    let operation = Operation::Activate {
        function: "/f".into(),
        version: version.into(),
    };
    cluster.submit_operation(operation).unwrap();
    cluster.run_for(seconds(1));
}

fn list_incarnations(cluster: &Cluster) -> Vec<Option<Incarnation>> {
    Vec::from_iter(
        cluster
            .hosts
            .iter()
            .map(|host| host.agent.get_incarnation()),
    )
}

fn recover_map(cluster: &mut Cluster, offline_nodes: &[String]) -> Result<(), RecoveryError> {
    let options = RecoveryOptions {
        offline_nodes: offline_nodes.into(),
        force: false,
    };
    run_recovery(cluster, &options)
}

fn run_recovery(cluster: &mut Cluster, options: &RecoveryOptions) -> Result<(), RecoveryError> {
    for _ in 0..3 {
        _ = cluster.controller.recover_map(cluster.now, options);
        cluster.run_for(seconds(1));
    }
    cluster.controller.recover_map(cluster.now, options)
}

fn restart_exited_hosts(cluster: &mut Cluster) {
    for index in 0..cluster.hosts.len() {
        if cluster.hosts[index].exit_reason.is_some() {
            cluster.restart_host(index);
        }
    }
}

#[test]
fn a_recovery_succeeds_only_once_every_member_has_reported_or_is_offline() {
    for running_count in [0, 5] {
        let mut cluster = Cluster::start(6, 3);
        let stale_map = copy_map(&cluster);
        cluster.stop_hosts(&[0, 1, 2, 3, 4]);
        activate_version(&mut cluster, "2");
        cluster.stop_hosts(&[5]);
        cluster.run_for(seconds(1));
        cluster.restart_controller(stale_map);
        cluster.hosts[5].side = 1;
        (0..running_count).for_each(|index| cluster.restart_host(index));
        let names = Vec::from_iter((running_count..6).map(|index| index.to_string()));
        let expected = Err(RecoveryError::AwaitingNodes(names.clone()));
        assert_eq!(recover_map(&mut cluster, &[]), expected);
        assert_eq!(recover_map(&mut cluster, &names), Ok(()));
    }
}

/// A copy of a running node of release 0.6.0 can have outcomes of later versions than any copied map.
#[test]
fn deletions_cover_the_versions_that_an_earlier_release_has_lost() {
    let mut cluster = Cluster::start(3, 3);
    let mut json = serde_json::to_value(cluster.get_map()).unwrap();
    (json["age"], json["age_origin"]) = Default::default();
    let copied_map: ClusterMap = serde_json::from_value(json).unwrap();
    let lost_version = copied_map.get_version() + 50;
    let selector = nearfield_wire::Selector::new("/f".parse().unwrap());
    let record = DeletionRecord {
        predates_age_counter: true,
        ..DeletionRecord::new(
            selector.clone(),
            lost_version + 1,
            &History::without_terms(copied_map.get_cluster_id()),
        )
    };
    (0..3).for_each(|index| cluster.restart_host(index));
    cluster.restart_controller(Some(Arc::new(copied_map.clone())));
    cluster.run_until_healthy(seconds(2));
    let upgrade_version = cluster.get_map().get_age_origin().unwrap().map_version;
    for (selector, restoration) in cluster.get_map().list_missing_deletions([&record]) {
        (cluster.submit_operation(Operation::RestoreDeletion {
            selector,
            restoration,
        }))
        .unwrap();
    }
    cluster.run_for(seconds(1));

    let map = cluster.get_map();
    assert!(map.find_deletion(&selector, lost_version).is_some());
    assert!(map.find_deletion(&selector, upgrade_version).is_none());
    assert!(map.has_ancestor(copied_map.get_position()));
    let lost_position = MapPosition {
        version: lost_version,
        ..copied_map.get_position()
    };
    assert!(!map.has_ancestor(lost_position));
}

#[test]
fn restarted_nodes_wait_for_the_recovery_of_a_stale_map() {
    let mut cluster = Cluster::start(6, 3);
    let stale_map = copy_map(&cluster);
    activate_version(&mut cluster, "2");
    cluster.add_host(0);
    cluster.run_until_healthy(seconds(5));
    (0..7).for_each(|index| cluster.restart_host(index));
    cluster.restart_controller(stale_map.clone());
    cluster.run_for(seconds(90));
    assert_eq!(copy_map(&cluster), stale_map);
    assert_eq!(list_incarnations(&cluster), [None; 7]);
    assert!(
        cluster.hosts[0]
            .agent
            .get_map_problem()
            .unwrap()
            .contains("bootstrap --recover")
    );

    recover_map(&mut cluster, &[]).unwrap();
    cluster.run_until_healthy(seconds(5));
    assert_eq!(cluster.get_map().get_active_versions()["/f"], "2");
    assert_eq!(cluster.count_claiming_hosts(), 7);
    assert_eq!(cluster.hosts[0].agent.get_map_problem(), None);
}

#[test]
fn running_nodes_keep_their_incarnations_and_leases_through_a_recovery() {
    let mut cluster = Cluster::start(6, 3);
    let incarnations = list_incarnations(&cluster);
    cluster.restart_controller(None);
    cluster.run_for(seconds(30));
    assert!(matches!(
        cluster.controller.find_map_problem(),
        Some(MapProblem::Lost { .. })
    ));
    recover_map(&mut cluster, &[]).unwrap();
    cluster.run_for(seconds(30));
    assert_eq!(list_incarnations(&cluster), incarnations);
    assert_eq!(cluster.count_claiming_hosts(), 6);
    assert_eq!(
        cluster.hosts[5].agent.get_map().unwrap().get_position(),
        cluster.get_map().get_position()
    );
}

#[test]
fn a_fork_is_detected_although_it_has_a_higher_version() {
    let mut cluster = Cluster::start(6, 3);
    let stale_map = copy_map(&cluster);
    // Only node 0 learns of the activation.
    (1..6).for_each(|index| cluster.hosts[index].side = 1);
    activate_version(&mut cluster, "lost");
    cluster.stop_hosts(&[0]);
    (1..6).for_each(|index| cluster.hosts[index].side = 0);
    cluster.restart_controller(stale_map);
    cluster.run_for(seconds(1));
    ["2", "3", "4"]
        .iter()
        .for_each(|version| activate_version(&mut cluster, version));

    cluster.restart_host(0);
    cluster.controller.handle_peer_up(cluster.now, "0");
    cluster.run_for(seconds(5));
    assert_eq!(cluster.hosts[0].agent.get_incarnation(), None);
    assert!(matches!(
        cluster.controller.find_map_problem(),
        Some(MapProblem::Stale { .. })
    ));
    recover_map(&mut cluster, &[]).unwrap();
    rejoin_refused_host(&mut cluster, 0);
    assert_eq!(cluster.get_map().get_active_versions()["/f"], "4");
}

fn set_retention(cluster: &mut Cluster, function: &str, retention_seconds: u64) {
    deploy_version(cluster, function, [1; 32], retention_seconds);
}

fn deploy_version(cluster: &mut Cluster, function: &str, digest: [u8; 32], retention_seconds: u64) {
    let version = FunctionVersion {
        version: "1".into(),
        digest,
        declaration: String::new(),
        files_digest: None,
        retention: Some(seconds(retention_seconds)),
        error_retention: Some(seconds(1)),
        attempt_retention: Some(seconds(1)),
        source: CodeSource::Package,
        state: VersionState::Published,
    };
    let operation = Operation::ChangeFunction {
        function: function.into(),
        change: FunctionChange::Deploy(version.into()),
    };
    cluster.submit_operation(operation).unwrap();
    cluster.run_for(seconds(1));
}

fn has_stale_map(cluster: &Cluster) -> bool {
    let problem = cluster.controller.find_map_problem();
    matches!(problem, Some(MapProblem::Stale { .. }))
}

fn reconnect_host(cluster: &mut Cluster, index: usize) {
    cluster.restart_host(index);
    (cluster.controller).handle_peer_up(cluster.now, &index.to_string());
    cluster.run_for(seconds(5));
}

fn copy_disks(cluster: &Cluster) -> Vec<AgentConfig> {
    Vec::from_iter(cluster.hosts.iter().map(|host| host.config.clone()))
}

/// Gives the controller `map`, and the nodes 1 to 5 `disks`. Node 0 keeps its disk, and stays off.
fn restore_disks(cluster: &mut Cluster, map: Option<Arc<ClusterMap>>, disks: &[AgentConfig]) {
    cluster.stop_hosts(&[0, 1, 2, 3, 4, 5]);
    for (index, disk) in disks.iter().enumerate().skip(1) {
        let config = &mut cluster.hosts[index].config;
        config.stored_map.clone_from(&disk.stored_map);
        config.disk_label.clone_from(&disk.disk_label);
        cluster.restart_host(index);
    }
    cluster.restart_controller(map);
    cluster.run_for(seconds(5));
}

#[test]
fn a_fork_with_a_recovery_does_not_replace_the_map_of_most_nodes() {
    let mut cluster = Cluster::start(6, 3);
    let (map, disks) = (copy_map(&cluster), copy_disks(&cluster));
    activate_version(&mut cluster, "lost");
    cluster.restart_controller(None);
    recover_map(&mut cluster, &[]).unwrap();
    restore_disks(&mut cluster, map, &disks);
    activate_version(&mut cluster, "restored");

    reconnect_host(&mut cluster, 0);
    assert!(has_stale_map(&cluster));
    recover_map(&mut cluster, &[]).unwrap();
    rejoin_refused_host(&mut cluster, 0);
    assert_eq!(cluster.get_map().get_active_versions()["/f"], "restored");
}

#[test]
fn controllers_with_an_abandoned_recovery_do_not_replace_the_map_of_the_nodes() {
    let mut cluster = Cluster::start(6, 3);
    let (map, disks) = (copy_map(&cluster), copy_disks(&cluster));
    cluster.restart_controller(None);
    recover_map(&mut cluster, &[]).unwrap();
    let abandoned_map = copy_map(&cluster);
    restore_disks(&mut cluster, map, &disks);
    activate_version(&mut cluster, "restored");

    cluster.restart_controller(abandoned_map);
    cluster.run_for(seconds(5));
    assert!(has_stale_map(&cluster));
    recover_map(&mut cluster, &["0".into()]).unwrap();
    assert_eq!(cluster.get_map().get_active_versions()["/f"], "restored");
}

#[test]
fn controllers_with_an_abandoned_recovery_refuse_no_map_of_most_nodes() {
    let mut cluster = Cluster::start(6, 3);
    let (map, disks) = (copy_map(&cluster), copy_disks(&cluster));
    cluster.restart_controller(None);
    recover_map(&mut cluster, &[]).unwrap();
    let abandoned_map = copy_map(&cluster);
    cluster.stop_hosts(&[0, 1, 2, 3, 4, 5]);
    let mut newer_map = ClusterMap::clone(&map.unwrap());
    let delta = MapDelta {
        version: newer_map.get_version() + 1,
        parent_branch: newer_map.get_position().branch,
        active_versions: [("/f".into(), "newer".into())].into(),
        ..MapDelta::default()
    };
    newer_map.apply_delta(&delta).unwrap();
    let disks = Vec::from_iter(disks.into_iter().map(|disk| AgentConfig {
        stored_map: Some(Arc::new(newer_map.clone())),
        ..disk
    }));
    restore_disks(&mut cluster, abandoned_map, &disks);
    assert!(has_stale_map(&cluster));
    assert_eq!(list_exited_hosts(&cluster), Vec::<usize>::new());
}

/// Pauses node 0 with digest 1 of `/f`, while the others go back to older disks and deploy `digest`.
fn create_paused_fork(digest: [u8; 32]) -> Cluster {
    let mut cluster = Cluster::start(6, 3);
    let (map, disks) = (copy_map(&cluster), copy_disks(&cluster));
    deploy_version(&mut cluster, "/f", [1; 32], 90);
    restore_disks(&mut cluster, map, &disks);
    deploy_version(&mut cluster, "/f", digest, 90);
    cluster
}

fn resume_fork(cluster: &mut Cluster) {
    cluster.hosts[0].is_running = true;
    (cluster.controller).handle_peer_up(cluster.now, "0");
    cluster.run_for(seconds(5));
}

fn list_exited_hosts(cluster: &Cluster) -> Vec<usize> {
    Vec::from_iter((0..6).filter(|index| cluster.hosts[*index].exit_reason.is_some()))
}

#[test]
fn a_running_fork_exits_after_a_recovery() {
    let mut cluster = create_paused_fork([2; 32]);
    resume_fork(&mut cluster);
    assert!(has_stale_map(&cluster));
    assert_eq!(list_exited_hosts(&cluster), Vec::<usize>::new());

    recover_map(&mut cluster, &[]).unwrap();
    assert_eq!(cluster.hosts[0].exit_reason, Some(ExitReason::Evicted));
    rejoin_refused_host(&mut cluster, 0);
    let version = cluster.get_map().find_version("/f", "1").unwrap();
    assert_eq!(version.digest, [2; 32]);
}

#[test]
fn controllers_on_a_fork_with_other_code_restart_no_node() {
    let mut cluster = create_paused_fork([2; 32]);
    let abandoned_map = cluster.hosts[0].config.stored_map.clone();
    cluster.restart_controller(abandoned_map);
    resume_fork(&mut cluster);
    assert!(has_stale_map(&cluster));
    assert_eq!(list_exited_hosts(&cluster), Vec::<usize>::new());
}

#[test]
fn a_map_keeps_its_ancestors_after_it_has_forgotten_their_terms() {
    let mut map = Cluster::start(3, 3).get_map().clone();
    let ancestor = map.get_position();
    for term in 0..300 {
        let delta = MapDelta {
            version: map.get_version() + 1,
            parent_branch: map.get_position().branch,
            branch: BranchId(term),
            ..MapDelta::default()
        };
        map.apply_delta(&delta).unwrap();
        assert!(map.has_ancestor(ancestor), "term {term}");
    }
}

#[test]
fn a_minority_with_old_maps_does_not_confirm_a_stale_controller() {
    let mut cluster = Cluster::start(6, 3);
    let stale_map = copy_map(&cluster);
    cluster.stop_hosts(&[0, 1]);
    cluster.run_for(seconds(90));
    cluster.stop_hosts(&[2, 3, 4, 5]);
    (0..2).for_each(|index| cluster.restart_host(index));
    cluster.restart_controller(stale_map.clone());
    cluster.run_for(seconds(90));
    assert_eq!(copy_map(&cluster), stale_map);
    assert_eq!(
        cluster.controller.find_map_problem(),
        Some(MapProblem::Unconfirmed {
            connected_count: 2,
            required_count: 5,
            member_count: 6,
            missing_nodes: (2..6).map(|index| index.to_string()).collect(),
        })
    );
}

#[test]
fn a_recovery_waits_for_every_node_that_is_not_named_offline() {
    let mut cluster = Cluster::start(6, 3);
    cluster.stop_hosts(&[5]);
    cluster.restart_controller(None);
    assert_eq!(
        recover_map(&mut cluster, &[]),
        Err(RecoveryError::AwaitingNodes(vec!["5".into()]))
    );
    recover_map(&mut cluster, &["5".into()]).unwrap();
    cluster.restart_host(5);
    cluster.run_until_healthy(seconds(5));
}

#[test]
fn a_node_whose_join_was_lost_gets_a_generation_above_those_on_its_disk() {
    let mut cluster = Cluster::start(4, 3);
    cluster.add_host(0);
    cluster.hosts[4].config.disk_label = Some(DiskLabel {
        cluster_id: cluster.get_map().get_cluster_id(),
        node_name: "4".into(),
        generations: vec![1, 2],
    });
    cluster.restart_host(4);
    cluster.run_until_healthy(seconds(5));
    assert_eq!(
        cluster.hosts[4].agent.get_incarnation(),
        Some(Incarnation::new(NodeId(4), 3))
    );
    assert!(cluster.get_map().is_dead(Incarnation::new(NodeId(4), 2)));
}

#[test]
fn a_recovery_merges_the_receivers_of_a_reconfiguration_that_may_have_opened() {
    let mut cluster = Cluster::start(6, 3);
    cluster.add_host(0);
    cluster.hosts[6].stalled_step = Some(StepKind::Merged);
    cluster.run_until(seconds(5), |cluster| {
        !cluster
            .sealed
            .last()
            .unwrap()
            .receivers
            .iter()
            .all(|receiver| receiver.node != NodeId(6))
    });
    cluster.restart_controller(None);
    cluster.hosts[6].stalled_step = None;
    cluster.sealed.clear();
    recover_map(&mut cluster, &[]).unwrap();
    restart_exited_hosts(&mut cluster);
    cluster.run_until_healthy(seconds(5));
    assert!(cluster.sealed.iter().any(|next| {
        next.returned_disks
            .iter()
            .any(|disk| disk.node == NodeId(6))
    }));
}

#[test]
fn stored_changes_rebuild_the_map() {
    let mut cluster = Cluster::start(3, 3);
    let mut stored = None;
    for _ in 0..4 {
        let record = MapRecord::new(cluster.get_map(), stored.as_deref());
        assert_eq!(record.is_whole(), stored.is_none());
        record.apply_to(&mut stored);
        assert_eq!(stored, copy_map(&cluster));
        cluster.add_host(0);
        cluster.run_for(seconds(2));
    }
}

#[test]
fn a_cluster_that_was_bootstrapped_by_mistake_is_replaced() {
    let mut cluster = Cluster::start(6, 3);
    let descriptors = Vec::from_iter((0..6).map(|index| describe_node(index, index % 3)));
    let other_map = ClusterMap::new(ClusterId(8), descriptors, DEFAULT_COPYSET_WIDTH).unwrap();
    (0..6).for_each(|index| cluster.restart_host(index));
    cluster.restart_controller(Some(Arc::new(other_map)));
    cluster.run_for(seconds(10));
    assert!(matches!(
        cluster.controller.find_map_problem(),
        Some(MapProblem::Lost { .. })
    ));
    recover_map(&mut cluster, &[]).unwrap();
    cluster.run_until_healthy(seconds(5));
    assert_eq!(cluster.get_map().get_cluster_id(), ClusterId(7));
    assert_eq!(cluster.count_claiming_hosts(), 6);
}

/// The new member may be the only node that knew of the opening, and has results of its own.
#[test]
fn a_new_controller_keeps_a_seal_until_it_has_heard_from_the_receivers() {
    let mut cluster = Cluster::start(6, 3);
    cluster.add_host(0);
    cluster.hosts[6].stalled_step = Some(StepKind::Merged);
    let count_sealed_shards = |cluster: &Cluster| {
        (cluster.get_map())
            .count_shards(|copyset| copyset.is_sealed() && copyset.depends_on(NodeId(6)))
    };
    cluster.run_until(seconds(5), |cluster| count_sealed_shards(cluster) > 0);
    let sealed_count = count_sealed_shards(&cluster);
    cluster.stop_hosts(&[6]);
    cluster.run_for(Duration::from_millis(20));
    cluster.restart_controller(copy_map(&cluster));
    cluster.run_for(seconds(90));
    assert_eq!(count_sealed_shards(&cluster), sealed_count);
    let waits = cluster.get_map().describe_shard_waits();
    assert!(
        waits[0].contains("`nearfield node remove --force 6`"),
        "{waits:?}"
    );

    cluster.hosts[6].stalled_step = None;
    cluster.restart_host(6);
    cluster.run_until_healthy(seconds(5));
}

#[test]
#[should_panic(expected = "assertion")]
fn the_seal_is_abandoned_without_that_rule() {
    nearfield_membership::REMOVED_RULE
        .set(Some(nearfield_membership::Rule::KeepSealOfUnheardReceivers));
    a_new_controller_keeps_a_seal_until_it_has_heard_from_the_receivers();
}

#[test]
fn a_leader_without_a_recent_quorum_advises_no_recovery() {
    let mut cluster = Cluster::start(3, 3);
    let map = copy_map(&cluster).unwrap();
    let node = &map.get_nodes()[0];
    let registration = Registration {
        descriptor: NodeDescriptor {
            name: node.name.clone(),
            zone: node.zone.clone(),
            address: node.address.clone(),
            is_witness: false,
        },
        launch: Launch::default(),
        dead_host_locks: Vec::new(),
        disk_label: None,
        outcome_position: None,
        map_position: Some(MapPosition {
            version: map.get_version() + 1,
            ..map.get_position()
        }),
        is_salvaged: false,
        age_report: None,
        left_generation: None,
    };
    let message = ControlMessage::Register(registration.into());
    cluster
        .controller
        .handle_message(cluster.now + seconds(5), &node.name, message);
    while let Some(action) = cluster.controller.poll_action() {
        assert!(!format!("{action:?}").contains("--recover"), "{action:?}");
    }
}

/// Restores the nodes 1 to 5 and applies `edit`. Node 0 then returns with a map that release 0.5.0 has
/// recovered from a higher version than theirs. With `restarts_nodes`, all nodes report from their disks.
fn recover_from_fork_of_0_5_0(restarts_nodes: bool, edit: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::start(6, 3);
    let (map, disks) = (copy_map(&cluster), copy_disks(&cluster));
    (0..20).for_each(|index| activate_version(&mut cluster, &format!("lost-{index}")));
    cluster.restart_controller(None);
    recover_map(&mut cluster, &[]).unwrap();
    restore_disks(&mut cluster, map, &disks);
    edit(&mut cluster);
    let stored_map = &mut cluster.hosts[0].config.stored_map;
    let mut fields = serde_json::json!(stored_map);
    fields["recovery_bases"] = serde_json::json!([]);
    *stored_map = serde_json::from_value(fields).unwrap();
    reconnect_host(&mut cluster, 0);
    if restarts_nodes {
        (1..6).for_each(|index| cluster.restart_host(index));
    }
    recover_map(&mut cluster, &[]).unwrap();
    cluster
}

#[test]
fn a_fork_that_0_5_0_has_recovered_does_not_undo_a_deployment_of_most_nodes() {
    let cluster = recover_from_fork_of_0_5_0(true, |cluster| set_retention(cluster, "/g", 90));
    assert!(cluster.get_map().require_published("/g", "1").is_ok());
}

fn check_activation_after_fork_of_0_5_0(restarts_nodes: bool) {
    let cluster = recover_from_fork_of_0_5_0(restarts_nodes, |cluster| {
        activate_version(cluster, "restored")
    });
    let active_version = &cluster.get_map().get_active_versions()["/f"];
    assert_eq!(active_version, "restored", "the activation is lost");
}

#[test]
fn a_fork_that_0_5_0_has_recovered_does_not_undo_an_activation_of_running_nodes() {
    check_activation_after_fork_of_0_5_0(false);
}

#[test]
fn a_fork_that_0_5_0_has_recovered_does_not_undo_an_activation_of_restarted_nodes() {
    check_activation_after_fork_of_0_5_0(true);
}
