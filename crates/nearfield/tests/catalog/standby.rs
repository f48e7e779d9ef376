//! Versions that get no requests, and commands that compete for the traffic.

use anyhow::Result;
use nearfield_daemon::monitor::status::RoleStatus;
use nearfield_testkit::local::FaultAction::Restart;
use nearfield_testkit::local::harness::{LocalCluster, send_post, wait_for_value, wait_until};

use crate::support::*;

fn wait_for_worker_counts(cluster: &LocalCluster, expected: [u64; 5]) -> Result<()> {
    wait_until(
        &format!("the versions have {expected:?} workers"),
        TIMEOUT,
        || {
            let versions = list_versions(cluster)?;
            Ok(versions
                .iter()
                .map(|row| row["ready_workers"].as_u64())
                .eq(expected.map(Some)))
        },
    )
}

#[test]
fn an_unused_version_stops_its_workers_until_it_is_called_deployed_or_activated() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let delay_path = project.get_path("delay");
    project.write_file(
        "worker.sh",
        format!("[ -e {delay_path:?} ] && sleep 6\n{script}"),
    )?;
    for version in ["1", "2", "3", "4", "5"] {
        project.deploy_model(&cluster, version, version)?;
        if version != "5" {
            cluster.run_command(&["function", "activate", FUNCTION, version])?;
            assert_answers(&cluster, 0..3, version, version);
        }
    }
    wait_for_worker_counts(&cluster, [0, 0, 3, 3, 3])?;
    cluster.apply_fault(Restart, NODES[0])?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    wait_for_worker_counts(&cluster, [0, 0, 3, 3, 3])?;

    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 3..6, "2", "2");
    wait_for_worker_counts(&cluster, [0, 3, 0, 3, 3])?;
    project.deploy_model(&cluster, "3", "3")?;
    wait_for_worker_counts(&cluster, [0, 3, 3, 3, 3])?;

    // The call outlasts the start of a slow worker.
    project.write_file("delay", "")?;
    let path = format!("/v1/call{FUNCTION}?version=1");
    let reply = send_post(&cluster.get_node("edge-0")?.http_address, &path, b"{}")?;
    assert_eq!(reply.get_text(), "1");
    Ok(())
}

#[test]
fn an_activation_waits_for_the_workers_that_a_call_has_started() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let (delay_path, starts_path) = (project.get_path("delay"), project.get_path("starts"));
    project.write_file(
        "worker.sh",
        format!("[ -e {delay_path:?} ] && echo >> {starts_path:?} && sleep 4\n{script}"),
    )?;
    for version in ["1", "2", "3", "4", "5"] {
        project.deploy_model(&cluster, version, version)?;
    }
    wait_for_worker_counts(&cluster, [3, 0, 0, 0, 3])?;
    project.write_file("delay", "")?;
    let address = cluster.get_node("edge-0")?.http_address;
    let path = format!("/v1/call{FUNCTION}?version=2&deadline_ms=200");
    let mut indexes = 0..;
    wait_until("every node starts a worker", TIMEOUT, || {
        let params = format!(r#"{{"call":{}}}"#, indexes.next().unwrap());
        send_post(&address, &path, params.as_bytes())?;
        Ok(std::fs::read_to_string(&starts_path).is_ok_and(|text| text.lines().count() == 3))
    })?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 0..3, "2", "2");
    Ok(())
}

/// Calls `run_later_commands` while version 1 is active and `activate` of version 2 waits for workers.
/// Returns the cluster and the result of that activation.
fn run_during_activation(
    run_later_commands: impl FnOnce(&LocalCluster) -> Result<()>,
) -> Result<(LocalCluster, Result<String>)> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let (hold_path, starts_path) = (project.get_path("hold"), project.get_path("starts"));
    project.write_file(
        "worker.sh",
        format!(
            "while [ -e {hold_path:?} ]; do echo >> {starts_path:?}; sleep 0.1; done\n{script}"
        ),
    )?;
    for version in ["1", "2", "3", "4", "5"] {
        project.deploy_model(&cluster, version, version)?;
    }
    wait_for_worker_counts(&cluster, [3, 0, 0, 0, 3])?;
    project.write_file("hold", "")?;
    let result = std::thread::scope(|scope| {
        let earlier = scope.spawn(|| activate_version(&cluster, "2", "100%"));
        let later = wait_until("a worker starts", TIMEOUT, || Ok(starts_path.exists()))
            .and_then(|()| run_later_commands(&cluster));
        std::fs::remove_file(&hold_path)?;
        later?;
        anyhow::Ok(earlier.join().unwrap())
    })?;
    Ok((cluster, result))
}

fn activate_version(cluster: &LocalCluster, version: &str, share: &str) -> Result<String> {
    cluster.run_command(&["function", "activate", FUNCTION, version, "--share", share])
}

#[test]
fn an_activation_that_waits_for_workers_does_not_undo_a_later_one() -> Result<()> {
    let (cluster, result) =
        run_during_activation(|cluster| activate_version(cluster, "1", "100%").map(drop))?;
    assert_fails_with(result, "superseded");
    assert_answers(&cluster, 0..3, "1", "1");
    Ok(())
}

#[test]
fn a_change_of_leader_does_not_let_a_waiting_activation_undo_a_later_one() -> Result<()> {
    let (cluster, result) = run_during_activation(|cluster| {
        activate_version(cluster, "1", "100%")?;
        let leader = wait_for_value("there is a leader", TIMEOUT, || {
            Ok(match cluster.get_status("controller-0")?.detail {
                RoleStatus::Controller(status) => status.leader,
                _ => None,
            })
        })?;
        cluster.apply_fault(Restart, &leader)
    })?;
    assert_fails_with(result, "superseded");
    assert_answers(&cluster, 0..3, "1", "1");
    activate_version(&cluster, "2", "100%")?;
    assert_answers(&cluster, 3..6, "2", "2");
    Ok(())
}

#[test]
fn a_share_of_zero_supersedes_only_an_activation_of_the_same_version() -> Result<()> {
    let (cluster, result) =
        run_during_activation(|cluster| activate_version(cluster, "5", "0%").map(drop))?;
    result?;
    assert_answers(&cluster, 0..3, "2", "2");
    drop(cluster);

    let (cluster, result) =
        run_during_activation(|cluster| activate_version(cluster, "2", "0%").map(drop))?;
    assert_fails_with(result, "superseded");
    assert_answers(&cluster, 0..3, "1", "1");
    Ok(())
}

#[test]
fn of_concurrent_activations_the_last_wins_and_the_others_end() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    let versions = ["0", "1", "2", "3", "4"];
    for version in versions {
        project.write_declaration(&format!(
            "version = '{version}'\nkind = 'program'\ncommand = ['true']"
        ))?;
        project.deploy(&cluster)?;
    }
    let get_map_version = || cluster.get_metric("controller-0", "nearfield_map_version");
    let initial_map_version = get_map_version()?;
    let results = std::thread::scope(|scope| {
        let cluster = &cluster;
        let commands = ["1", "2", "3", "4"].map(|version| {
            scope.spawn(move || {
                (
                    version,
                    cluster.run_command(&["function", "activate", FUNCTION, version]),
                )
            })
        });
        commands.map(|command| command.join().unwrap())
    });
    // Each command starts and ends one rollout.
    assert!(get_map_version()? - initial_map_version <= 2.0 * 4.0);
    let active = call_model(&cluster, 0)?.0;
    for (version, result) in results {
        match result {
            Err(error) => assert!(
                version != active && error.to_string().contains("superseded"),
                "{error}"
            ),
            // It may have ended before the next one began.
            Ok(output) => assert!(output.contains("is active"), "{output}"),
        }
    }
    Ok(())
}

#[test]
fn a_cluster_without_functions_is_ready() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for name in ["/port/ocr-container-id", "/port/stack-plan"] {
        cluster.run_command(&["function", "retire", name, "1", "--force"])?;
    }
    cluster.run_command(&["status", "--wait", "60s"]).map(drop)
}
