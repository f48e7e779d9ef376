//! Changes of the active version's settings that are unfinished or interrupted.

use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_daemon::monitor::functions::{FUNCTIONS_PATH, FunctionsStatus, VersionStatus};
use nearfield_testkit::local::FaultAction::{Kill, Restart};
use nearfield_testkit::local::harness::{LocalCluster, send_get, wait_until};

use crate::support::*;

fn get_functions(cluster: &LocalCluster, node: &str) -> Result<FunctionsStatus> {
    let reply = send_get(&cluster.get_node(node)?.http_address, FUNCTIONS_PATH)?;
    Ok(serde_json::from_value(reply.into_result()?)?)
}

fn start_deployment(project: &Project, cluster: &LocalCluster) -> Result<Child> {
    let path = project.get_path("functions.toml");
    let mut command = cluster.build_command(&["function", "deploy", &path.to_string_lossy()]);
    Ok(command
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?)
}

fn format_worker_keys(node: &str) -> String {
    format!("version = '1'\nconcurrency = 1\nnodes = ['{node}']\n{WORKER_KEYS}")
}

/// Deploys to compute-0 a worker that runs the shell text `startup` before it is ready.
fn deploy_worker(startup: &str) -> Result<(Project, LocalCluster)> {
    let project = Project::new(&format_worker_keys(NODES[0]))?;
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    project.write_file("worker.sh", format!("{startup}\n{script}"))?;
    let cluster = start_cluster(&[])?;
    project.deploy(&cluster)?;
    ensure!(wait_for_answer(&cluster, 0)? == "old");
    Ok((project, cluster))
}

/// Returns the first failed reply during a move to a node whose worker never becomes ready.
fn find_failure_during_move() -> Result<Option<String>> {
    let (project, cluster) = deploy_worker("[ $NEARFIELD_NODE = compute-0 ] || exec sleep 600")?;
    project.write_declaration(&format_worker_keys(NODES[1]))?;
    let mut deployment = start_deployment(&project, &cluster)?;
    let find_failure = || {
        wait_until("both nodes have the new placement", TIMEOUT, || {
            let target = get_functions(&cluster, NODES[1])?;
            Ok(target.find_version(FUNCTION, "1").is_some()
                && get_functions(&cluster, NODES[0])?.map_version >= target.map_version)
        })?;
        for index in 1..50 {
            let params = format!("{{\"n\": {index}}}");
            let reply =
                cluster.call_with_deadline("edge-0", FUNCTION, &params, Duration::from_secs(3))?;
            if reply.status != 200 {
                return Ok(Some(reply.get_text()));
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(None)
    };
    let failure = find_failure();
    deployment.kill()?;
    deployment.wait()?;
    failure
}

#[test]
fn active_version_serves_until_its_new_placement_is_ready() {
    let failure = find_failure_during_move().unwrap();
    assert_eq!(failure, None, "the active version stopped serving");
}

#[test]
fn active_version_restarts_after_an_interrupted_change_of_settings() -> Result<()> {
    let (project, cluster) = deploy_worker("sleep 3")?;
    let keys = format_worker_keys(NODES[0]);
    project.write_declaration(&format!("{keys}startup_timeout = '100ms'"))?;
    let mut deployment = start_deployment(&project, &cluster)?;
    let staging = wait_until("a worker exceeds startup_timeout", TIMEOUT, || {
        let versions = get_functions(&cluster, NODES[0])?.versions;
        Ok(versions.iter().any(|status| status.dead_workers > 0))
    });
    deployment.kill()?;
    ensure!(!deployment.wait()?.success());
    staging?;

    cluster.apply_fault(Restart, NODES[0])?;
    assert_eq!(wait_for_answer(&cluster, 1)?, "old");
    Ok(())
}

#[test]
fn completed_move_stops_the_previous_workers() -> Result<()> {
    let (project, cluster) = deploy_worker("")?;
    project.write_declaration(&format_worker_keys(NODES[1]))?;
    project.deploy(&cluster)?;
    wait_until("compute-0 has no installation", TIMEOUT, || {
        Ok(get_functions(&cluster, NODES[0])?
            .find_version(FUNCTION, "1")
            .is_none())
    })?;
    assert_eq!(wait_for_answer(&cluster, 1)?, "old");
    Ok(())
}

#[test]
fn deployment_does_not_publish_the_settings_of_an_overlapping_one() -> Result<()> {
    let (project, cluster) = (
        Project::new(&format_worker_keys(NODES[0]))?,
        start_cluster(&[])?,
    );
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let (hold_path, starts_path) = (project.get_path("hold"), project.get_path("starts"));
    project.write_file(
        "worker.sh",
        format!(
            "while [ -e {hold_path:?} ]; do echo >> {starts_path:?}; sleep 0.1; done\n{script}"
        ),
    )?;
    project.write_file("hold", "")?;
    let mut first = start_deployment(&project, &cluster)?;
    wait_until("a worker starts", TIMEOUT, || Ok(starts_path.exists()))?;

    // The second command stages a short retention, and dies.
    project.write_declaration(&format!("{}retention = '4s'", format_worker_keys(NODES[1])))?;
    let mut second = start_deployment(&project, &cluster)?;
    let staging = wait_until("the second command has staged", TIMEOUT, || {
        Ok(get_functions(&cluster, NODES[1])?
            .find_version(FUNCTION, "1")
            .is_some())
    });
    second.kill()?;
    second.wait()?;
    std::fs::remove_file(&hold_path)?;
    let status = first.wait()?;
    staging?;
    assert!(
        !status.success(),
        "it published the other command's settings"
    );
    // The cluster completes the second command, whose settings place the version on one node.
    assert_eq!(wait_for_answer(&cluster, 0)?, "old");
    let metric = "nearfield_executions_started_total";
    assert_eq!(cluster.get_metric(NODES[1], metric)?, 1.0);
    Ok(())
}

/// Deploys the project's file, and kills the command once `condition` holds for an installation on `node`.
fn interrupt_deployment(
    project: &Project,
    cluster: &LocalCluster,
    node: &str,
    condition: fn(&VersionStatus) -> bool,
) -> Result<()> {
    let mut deployment = start_deployment(project, cluster)?;
    let staging = wait_until("the node has the new settings", TIMEOUT, || {
        Ok(get_functions(cluster, node)?.versions.iter().any(condition))
    });
    deployment.kill()?;
    ensure!(!deployment.wait()?.success());
    staging
}

/// Rolls back to version 1 after an interrupted deployment that has given it `keys`, with which no
/// worker starts on `node`.
fn check_rollback(later_versions: &[&str], keys: &str, node: &str) -> Result<()> {
    let (project, cluster) = deploy_worker("[ $NEARFIELD_NODE = compute-0 ] || exit 1; sleep 1")?;
    for version in later_versions {
        project.write_declaration(&format!(
            "version = '{version}'\nkind = 'program'\ncommand = ['true']"
        ))?;
        project.deploy(&cluster)?;
        cluster.run_command(&["function", "activate", FUNCTION, version])?;
    }
    wait_until("only an unused version is stopped", TIMEOUT, || {
        let status = get_functions(&cluster, NODES[0])?;
        Ok((status.find_version(FUNCTION, "1"))
            .is_some_and(|status| status.is_stopped == (later_versions.len() > 1)))
    })?;
    project.write_declaration(keys)?;
    interrupt_deployment(&project, &cluster, node, |status| status.dead_workers > 0)?;

    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    assert_answers(&cluster, 1..4, "1", "old");
    assert_eq!(list_versions(&cluster)?[0]["ready_workers"], 1);
    if node == NODES[0] {
        cluster.run_command(&["status", "--wait", "60s"])?;
    }
    Ok(())
}

#[test]
fn interrupted_change_of_settings_does_not_block_a_rollback() -> Result<()> {
    let keys = format_worker_keys(NODES[0]) + "startup_timeout = '100ms'";
    check_rollback(&["2"], &keys, NODES[0])
}

#[test]
fn unused_version_keeps_its_confirmed_settings() -> Result<()> {
    let keys = format_worker_keys(NODES[0]) + "startup_timeout = '100ms'";
    check_rollback(&["2", "3"], &keys, NODES[0])
}

#[test]
fn interrupted_move_does_not_block_a_rollback() -> Result<()> {
    check_rollback(&["2"], &format_worker_keys(NODES[1]), NODES[1])
}

#[test]
fn shorter_max_runtime_applies_only_once_it_is_confirmed() -> Result<()> {
    let (project, cluster) = deploy_worker("")?;
    let call_slowly = |index: usize| {
        let params = format!("{{\"slow\": {index}}}");
        anyhow::Ok(
            cluster
                .call(&format!("edge-{}", index % 3), FUNCTION, &params)?
                .get_text(),
        )
    };
    let keys = format!(
        "version = '1'\nconcurrency = 1\nnodes = ['compute-0', 'compute-1']\nmax_runtime = '1s'\n{WORKER_KEYS}"
    );
    let other = "[[function]]\nname = '/test/other'\nkind = 'worker'\ncommand = ['sleep', '600']";
    project.write_declaration(&format!("{keys}{other}"))?;
    interrupt_deployment(&project, &cluster, NODES[1], |status| {
        status.function == "/test/other"
    })?;
    for node in &NODES[..2] {
        wait_until("the new worker is ready", TIMEOUT, || {
            let status = get_functions(&cluster, node)?;
            Ok((status.find_version(FUNCTION, "1"))
                .is_some_and(|status| !status.is_fallback && status.ready_workers == 1))
        })?;
    }
    for index in 0..3 {
        assert_eq!(call_slowly(index)?, "old");
    }

    project.write_declaration(&keys)?;
    project.deploy(&cluster)?;
    for index in 3..5 {
        assert!(call_slowly(index)?.contains("max_runtime"));
    }
    Ok(())
}

/// Interrupts a move from compute-0 to compute-1 once the new worker is ready. Each answers with its node.
fn interrupt_move() -> Result<(Project, LocalCluster)> {
    let project = Project::new(&format_worker_keys(NODES[0]))?;
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    project.write_file(
        "worker.sh",
        script.replace("read -r answer < model.txt", "answer=$NEARFIELD_NODE"),
    )?;
    let cluster = start_cluster(&[])?;
    project.deploy(&cluster)?;
    let other = "[[function]]\nname = '/test/other'\nkind = 'worker'\ncommand = ['sleep', '600']";
    project.write_declaration(&(format_worker_keys(NODES[1]) + other))?;
    interrupt_deployment(&project, &cluster, NODES[1], |status| {
        status.function == FUNCTION && status.ready_workers == 1
    })?;
    Ok((project, cluster))
}

#[test]
fn added_node_serves_only_once_its_placement_is_confirmed() -> Result<()> {
    let (project, cluster) = interrupt_move()?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    for index in 0..10 {
        assert_answers(&cluster, index..index + 1, "1", NODES[0]);
        std::thread::sleep(Duration::from_millis(100));
    }

    project.write_declaration(&format_worker_keys(NODES[1]))?;
    project.deploy(&cluster)?;
    assert_answers(&cluster, 10..13, "1", NODES[1]);
    Ok(())
}

#[test]
fn added_node_serves_unconfirmed_settings_if_no_confirmed_node_runs() -> Result<()> {
    let (_project, cluster) = interrupt_move()?;
    cluster.apply_fault(Kill, NODES[0])?;
    assert_eq!(wait_for_answer(&cluster, 1)?, NODES[1]);
    Ok(())
}

#[test]
fn new_settings_replace_confirmed_ones_whose_workers_cannot_start() -> Result<()> {
    let keys = format_worker_keys(NODES[0]);
    let project = Project::new(&format!("{keys}startup_timeout = '10s'"))?;
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let delay_path = project.get_path("delay");
    project.write_file(
        "worker.sh",
        format!("[ -e {delay_path:?} ] && sleep 11\n{script}"),
    )?;
    let cluster = start_cluster(&[])?;
    project.deploy(&cluster)?;
    project.write_file("delay", "")?;
    cluster.apply_fault(Restart, NODES[0])?;
    wait_until("the worker exceeds startup_timeout", TIMEOUT, || {
        let versions = get_functions(&cluster, NODES[0])?.versions;
        Ok(versions.iter().any(|status| status.dead_workers > 0))
    })?;
    project.write_declaration(&keys)?;
    let path = project.get_path("functions.toml");
    cluster.run_command(&["function", "deploy", &path.to_string_lossy(), "--activate"])?;
    assert_answers(&cluster, 0..3, "1", "old");
    Ok(())
}

#[test]
fn node_that_a_version_has_left_takes_no_request_after_the_deployment() -> Result<()> {
    let project = Project::new(&format!(
        "{}max_runtime = '1s'",
        format_worker_keys(NODES[0])
    ))?;
    let cluster = start_cluster(&[])?;
    project.deploy(&cluster)?;
    project.write_declaration(&format_worker_keys(NODES[1]))?;
    project.deploy(&cluster)?;
    let reply = cluster.call("edge-0", FUNCTION, r#"{"slow": 1}"#)?;
    assert_eq!(reply.get_text(), "old");
    Ok(())
}

#[test]
fn node_that_a_version_has_left_finishes_its_queued_requests() -> Result<()> {
    let project = Project::new(&format_worker_keys(NODES[0]))?;
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let hold_path = project.get_path("hold");
    let answer = format!("while [ -e {hold_path:?} ]; do sleep 0.1; done; answer=$NEARFIELD_NODE");
    project.write_file(
        "worker.sh",
        script.replace("read -r answer < model.txt", &answer),
    )?;
    let cluster = start_cluster(&[])?;
    project.deploy(&cluster)?;
    project.write_file("hold", "")?;
    std::thread::scope(|scope| {
        let cluster = &cluster;
        let calls = ["{}", r#"{"n": 0}"#].map(|params| {
            scope.spawn(move || cluster.call_with_deadline("edge-0", FUNCTION, params, TIMEOUT))
        });
        let deployment = wait_until("a request is queued", TIMEOUT, || {
            let versions = get_functions(cluster, NODES[0])?.versions;
            Ok(versions
                .iter()
                .any(|status| (status.running, status.queued) == (1, 1)))
        })
        .and_then(|()| project.write_declaration(&format_worker_keys(NODES[1])))
        .and_then(|()| project.deploy(cluster));
        std::fs::remove_file(&hold_path)?;
        deployment?;
        assert_answers(cluster, 1..2, "1", NODES[1]);
        for call in calls {
            assert_eq!(call.join().unwrap()?.get_text(), NODES[0]);
        }
        anyhow::Ok(())
    })?;
    wait_until("compute-0 has no installation", TIMEOUT, || {
        Ok(get_functions(&cluster, NODES[0])?
            .versions
            .iter()
            .all(|status| status.function != FUNCTION))
    })
}
