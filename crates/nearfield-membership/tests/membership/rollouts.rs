//! Deployments and activations, which the leader carries out without the command.

use std::sync::Arc;

use nearfield_membership::*;

use crate::cluster::*;

const NAME: &str = "/f";
const ALL_HOSTS: [usize; 4] = [0, 1, 2, 3];

fn create_deployment(map: &ClusterMap, function: &str, version: &str, code: u8) -> Deployment {
    Deployment {
        function: function.into(),
        previous: map.find_version(function, version).cloned(),
        target: FunctionVersion {
            source: CodeSource::Package,
            ..crate::functions::create_version(version, code)
        },
        is_default: true,
    }
}

fn create_plan(deployments: &[Deployment], activations: &[Activation]) -> RolloutPlan {
    RolloutPlan {
        deployments: deployments.into(),
        activations: activations.into(),
        ..RolloutPlan::default()
    }
}

fn start_rollout(cluster: &mut Cluster, command_id: u64, plan: RolloutPlan) -> bool {
    let outcome = cluster.submit_operation(Operation::StartRollout { command_id, plan });
    cluster.run_for(seconds(1));
    outcome.is_ok()
}

fn create_readiness(ready_workers: u32, error: Option<&str>) -> VersionReadiness {
    VersionReadiness {
        ready_workers,
        expected_workers: 1,
        error: error.map(String::from),
        has_package: true,
        ..VersionReadiness::default()
    }
}

/// Makes the hosts report `readiness` for the current phase of each rollout, and runs for a second.
fn report_readiness(cluster: &mut Cluster, host_indexes: &[usize], readiness: VersionReadiness) {
    let rollouts = cluster.get_map().iter_running_rollouts();
    let reports = Vec::from_iter(rollouts.map(|rollout| RolloutReport {
        rollout_id: rollout.get_id(),
        since_version: rollout.since_version,
        versions: vec![readiness.clone(); rollout.list_awaited_versions().len()],
    }));
    for index in host_indexes {
        (cluster.hosts[*index].agent).set_rollout_reports(reports.clone());
    }
    cluster.run_for(seconds(1));
}

fn report_ready_workers(cluster: &mut Cluster) {
    report_readiness(cluster, &ALL_HOSTS, create_readiness(1, None));
}

/// Starts a cluster in which version 1 is active, and version 2 is published.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(ALL_HOSTS.len(), 3);
    let deployments =
        ["1", "2"].map(|version| create_deployment(cluster.get_map(), NAME, version, 1));
    assert!(start_rollout(
        &mut cluster,
        0,
        create_plan(&deployments, &[])
    ));
    report_ready_workers(&mut cluster);
    assert_eq!(find_active(&cluster, NAME), Some("1"));
    cluster
}

fn find_active<'a>(cluster: &'a Cluster, name: &str) -> Option<&'a str> {
    Some(&cluster.get_map().find_active_version(name)?.version)
}

/// Returns the failure of a rollout that has ended.
fn get_failure(cluster: &Cluster, command_id: u64) -> Option<&str> {
    let rollout = cluster.get_map().find_rollout(command_id).unwrap();
    assert!(!rollout.is_running());
    rollout.failure.as_deref()
}

#[test]
fn a_new_leader_publishes_a_callee_and_then_activates_its_caller() {
    let mut cluster = start_cluster();
    let deployments = [(NAME, "3"), ("/callee", "1")]
        .map(|(name, version)| create_deployment(cluster.get_map(), name, version, 1));
    let plan = create_plan(&deployments, &[Activation::new(NAME, "3", FULL_SHARE_PPM)]);
    assert!(start_rollout(&mut cluster, 1, plan));
    report_readiness(&mut cluster, &ALL_HOSTS, create_readiness(0, None));
    cluster.restart_controller(Some(Arc::new(cluster.get_map().clone())));
    report_readiness(&mut cluster, &[0, 1, 2], create_readiness(1, None));
    cluster.run_for(seconds(20));
    assert!(cluster.get_map().require_published(NAME, "3").is_err());

    report_ready_workers(&mut cluster);
    // The reports about the staged versions do not count for the activation.
    cluster.run_for(seconds(20));
    assert_eq!(
        [NAME, "/callee"].map(|name| find_active(&cluster, name)),
        [Some("1"); 2]
    );
    report_ready_workers(&mut cluster);
    assert_eq!(
        (find_active(&cluster, NAME), get_failure(&cluster, 1)),
        (Some("3"), None)
    );
}

#[test]
fn a_failed_worker_reverts_every_version_of_the_rollout() {
    let mut cluster = start_cluster();
    let function = cluster.get_map().get_functions()[NAME].clone();
    let mut deployments =
        ["1", "3"].map(|version| create_deployment(cluster.get_map(), NAME, version, 1));
    deployments[0].target.declaration = "other settings".into();
    assert!(start_rollout(
        &mut cluster,
        1,
        create_plan(&deployments, &[])
    ));
    report_readiness(&mut cluster, &[0, 1, 2], create_readiness(1, None));
    report_readiness(&mut cluster, &[3], create_readiness(0, Some("no module")));
    assert_eq!(
        get_failure(&cluster, 1),
        Some("version 3 of /f failed on 3: no module")
    );
    assert_eq!(cluster.get_map().get_functions()[NAME], function);
}

#[test]
fn a_name_that_may_have_results_is_never_given_to_other_code() {
    let mut cluster = start_cluster();
    let mut command_ids = 1..;
    let mut deploy_code = |cluster: &mut Cluster, code| {
        let plan = create_plan(
            &[create_deployment(cluster.get_map(), NAME, "3", code)],
            &[],
        );
        start_rollout(cluster, command_ids.next().unwrap(), plan)
    };
    assert!(deploy_code(&mut cluster, 1) && deploy_code(&mut cluster, 2));
    report_ready_workers(&mut cluster);
    assert!(get_failure(&cluster, 1).is_some() && get_failure(&cluster, 2).is_none());
    assert!(!deploy_code(&mut cluster, 3));

    let change = FunctionChange::Retire {
        version: "3".into(),
        force: false,
    };
    let function = NAME.into();
    (cluster.submit_operation(Operation::ChangeFunction { function, change })).unwrap();
    cluster.run_for(seconds(1));
    assert!(!deploy_code(&mut cluster, 3));
    assert!(deploy_code(&mut cluster, 2) && !deploy_code(&mut cluster, 3));
    report_readiness(
        &mut cluster,
        &ALL_HOSTS,
        create_readiness(0, Some("no module")),
    );
    assert!(!deploy_code(&mut cluster, 3));

    assert!(deploy_code(&mut cluster, 2));
    let change = FunctionChange::Discard {
        version: "3".into(),
        digest: [2; 32],
    };
    let function = NAME.into();
    (cluster.submit_operation(Operation::ChangeFunction { function, change })).unwrap();
    cluster.run_for(seconds(1));
    assert!(!deploy_code(&mut cluster, 3));
}

#[test]
fn a_repeated_command_joins_its_rollout_and_a_repeated_operation_does_nothing() {
    let mut cluster = start_cluster();
    let create_activation =
        |version| create_plan(&[], &[Activation::new(NAME, version, FULL_SHARE_PPM)]);
    for command_id in [1, 2] {
        assert!(start_rollout(
            &mut cluster,
            command_id,
            create_activation("2")
        ));
    }
    report_ready_workers(&mut cluster);
    assert_eq!([1, 2].map(|id| get_failure(&cluster, id)), [None; 2]);
    for (command_id, version) in [(3, "1"), (1, "2")] {
        assert!(start_rollout(
            &mut cluster,
            command_id,
            create_activation(version)
        ));
        report_ready_workers(&mut cluster);
        assert_eq!(find_active(&cluster, NAME), Some("1"));
    }
}

#[test]
fn a_rollback_supersedes_a_deployment_that_would_activate() {
    let mut cluster = start_cluster();
    let [deployment, rollback] =
        ["3", "2"].map(|version| [Activation::new(NAME, version, FULL_SHARE_PPM)]);
    let plan = create_plan(
        &[create_deployment(cluster.get_map(), NAME, "3", 1)],
        &deployment,
    );
    assert!(start_rollout(&mut cluster, 1, plan));
    assert!(start_rollout(&mut cluster, 2, create_plan(&[], &rollback)));
    report_ready_workers(&mut cluster);
    assert!(get_failure(&cluster, 1).unwrap().contains("superseded"));
    assert_eq!(cluster.get_map().find_version(NAME, "3"), None);
    assert_eq!(find_active(&cluster, NAME), Some("2"));
}

#[test]
fn an_activation_needs_three_quarters_of_the_workers() {
    for (ready_count, expected) in [(2, "1"), (3, "2")] {
        let mut cluster = start_cluster();
        let plan = create_plan(&[], &[Activation::new(NAME, "2", FULL_SHARE_PPM)]);
        assert!(start_rollout(&mut cluster, 1, plan));
        let (ready, broken) = ALL_HOSTS.split_at(ready_count);
        report_readiness(&mut cluster, broken, create_readiness(0, Some("no module")));
        report_readiness(&mut cluster, ready, create_readiness(1, None));
        assert_eq!(get_failure(&cluster, 1).is_some(), expected == "1");
        assert_eq!(find_active(&cluster, NAME), Some(expected));
    }
}

#[test]
fn a_silent_node_prevents_only_a_shorter_retention_and_only_if_it_may_be_running() {
    for (retention, is_stopped, succeeds) in [
        (None, false, true),
        (Some(9), false, false),
        (Some(9), true, true),
    ] {
        let mut cluster = start_cluster();
        let mut deployment = create_deployment(cluster.get_map(), NAME, "1", 1);
        deployment.target.retention = retention.map(seconds);
        let mut plan = create_plan(&[deployment], &[]);
        let silent_node = cluster.get_map().find_node("3").unwrap();
        (plan.stopped_incarnations)
            .extend(is_stopped.then(|| silent_node.get_latest_incarnation()));
        cluster.stop_hosts(&[3]);
        assert!(start_rollout(&mut cluster, 1, plan));
        report_readiness(&mut cluster, &[0, 1, 2], create_readiness(1, None));
        cluster.run_for(seconds(20));
        assert_eq!(get_failure(&cluster, 1).is_none(), succeeds);
        let entry = cluster.get_map().find_version(NAME, "1").unwrap();
        assert_eq!(entry.retention, retention.filter(|_| succeeds).map(seconds));
    }
}

/// Starts a deployment that shortens a retention, and then restarts the controller and `host_indexes`.
fn restart_during_deployment(host_indexes: &[usize]) -> (Cluster, RolloutPlan) {
    let mut cluster = start_cluster();
    let mut deployment = create_deployment(cluster.get_map(), NAME, "1", 1);
    deployment.target.retention = Some(seconds(9));
    let plan = create_plan(&[deployment], &[]);
    assert!(start_rollout(&mut cluster, 1, plan.clone()));
    for index in host_indexes {
        cluster.restart_host(*index);
    }
    cluster.restart_controller(Some(Arc::new(cluster.get_map().clone())));
    cluster.run_until_healthy(seconds(2));
    (cluster, plan)
}

#[test]
fn a_rollout_that_only_disks_remember_is_reverted() {
    let (mut cluster, _) = restart_during_deployment(&ALL_HOSTS);
    report_ready_workers(&mut cluster);
    let entry = cluster.get_map().find_version(NAME, "1").unwrap();
    assert_eq!(entry.retention, None);
    assert!(get_failure(&cluster, 1).unwrap().contains("restarted"));
}

#[test]
fn a_rollout_continues_while_one_process_remembers_it() {
    let (mut cluster, _) = restart_during_deployment(&[0, 1, 2]);
    report_ready_workers(&mut cluster);
    assert_eq!(get_failure(&cluster, 1), None);
}

#[test]
fn a_rollout_continues_if_its_command_is_repeated_after_the_restart() {
    let (mut cluster, plan) = restart_during_deployment(&ALL_HOSTS);
    assert!(start_rollout(&mut cluster, 2, plan));
    report_ready_workers(&mut cluster);
    assert_eq!(get_failure(&cluster, 2), None);
}
