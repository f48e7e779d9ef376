//! Controllers that are down, cut off, or back with the wrong disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use nearfield_daemon::monitor::status::{ControllerStatus, RoleStatus};
use nearfield_membership::{ClusterMap, FENCING_DELAY};
use nearfield_testkit::local::FaultAction::{
    Heal, Isolate, Kill, Pause, Restart, RestartEmpty, Resume,
};
use nearfield_testkit::local::harness::{
    LocalCluster, build_ocr_params, wait_for_value, wait_until,
};
use nearfield_wire::compute_sha256;
use nearfield_wire::limits::MAX_FRAME_BYTES;

use crate::load::{call_ocr, run_under_load};
use crate::support::*;

const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];
const LONGER_THAN_LEASE: Duration = FENCING_DELAY.saturating_add(Duration::from_secs(1));

fn get_controller_status(cluster: &LocalCluster, name: &str) -> Result<ControllerStatus> {
    match cluster.get_status(name)?.detail {
        RoleStatus::Controller(status) => Ok(status),
        _ => bail!("{name} is not a controller"),
    }
}

fn get_state_path(cluster: &LocalCluster, name: &str) -> Result<PathBuf> {
    Ok(cluster
        .load_config()?
        .get_node_directory(name)
        .join("raft-state"))
}

/// Commits several versions of the map, and returns the last.
fn change_map(cluster: &LocalCluster) -> Result<ClusterMap> {
    cluster.apply_fault(Restart, "compute-0")?;
    cluster.wait_until_ready("compute-0")?;
    wait_until_replicated(cluster)?;
    read_map(cluster)
}

/// Checks that every controller continues `expected`, and that no node has restarted since.
fn check_map_continues(cluster: &LocalCluster, expected: &ClusterMap) -> Result<()> {
    let map = read_map(cluster)?;
    let list_incarnations = |map: &ClusterMap| {
        Vec::from_iter(
            map.iter_records()
                .map(|record| (record.incarnation, record.liveness)),
        )
    };
    assert_eq!(map.get_cluster_id(), expected.get_cluster_id());
    assert_eq!(map.get_copysets(), expected.get_copysets());
    assert_eq!(list_incarnations(&map), list_incarnations(expected));
    CONTROLLERS.iter().try_for_each(|name| {
        wait_until("the controller has the map", TIMEOUT, || {
            Ok(get_controller_status(cluster, name)?.map_version >= map.get_version())
        })
    })
}

fn check_controller_outage(duration: Duration) -> Result<()> {
    let cluster = start_cluster(&[])?;
    let old_state = fs::read(get_state_path(&cluster, CONTROLLERS[0])?)?;
    let expected = change_map(&cluster)?;
    let history = run_under_load(&cluster, || {
        apply_faults(&cluster, Kill, &CONTROLLERS)?;
        sleep(duration);

        // In plain Raft these two would be a majority, and would elect a leader with an old log.
        fs::write(get_state_path(&cluster, CONTROLLERS[0])?, old_state)?;
        cluster.apply_fault(Restart, CONTROLLERS[0])?;
        cluster.apply_fault(RestartEmpty, CONTROLLERS[1])?;
        sleep(Duration::from_secs(7));
        for name in &CONTROLLERS[..2] {
            assert!(
                cluster
                    .get_status(name)?
                    .not_ready_reason
                    .is_some_and(|reason| reason.contains("catch up"))
            );
        }

        cluster.apply_fault(Restart, CONTROLLERS[2])?;
        assert!(
            cluster
                .run_command(&["bootstrap"])?
                .contains("already exists")
        );
        check_map_continues(&cluster, &expected)
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn no_request_notices_a_controller_outage_and_old_or_empty_disks_do_not_fork_the_map() -> Result<()>
{
    check_controller_outage(Duration::from_secs(6))
}

#[test]
#[ignore = "takes five minutes"]
fn no_request_notices_a_controller_outage_of_five_minutes() -> Result<()> {
    check_controller_outage(Duration::from_secs(300))
}

#[test]
fn paused_controllers_evict_no_node_when_they_resume() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let expected = change_map(&cluster)?;
    let history = run_under_load(&cluster, || {
        apply_faults(&cluster, Pause, &CONTROLLERS)?;
        sleep(LONGER_THAN_LEASE);
        apply_faults(&cluster, Resume, &CONTROLLERS)?;
        sleep(Duration::from_secs(2));
        check_map_continues(&cluster, &expected)
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn the_map_survives_the_corruption_of_every_controller_disk_in_turn() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for name in CONTROLLERS {
        // Together, the changes are enough for a snapshot to replace the start of the log.
        change_map(&cluster)?;
        cluster.apply_fault(Kill, name)?;
        let expected = change_map(&cluster)?;
        let path = get_state_path(&cluster, name)?;
        let mut content = fs::read(&path)?;
        content[100] ^= 1;
        fs::write(path, content)?;
        cluster.apply_fault(Restart, name)?;
        check_map_continues(&cluster, &expected)?;
    }
    Ok(())
}

#[test]
fn an_isolated_leader_is_replaced_and_catches_up_from_a_snapshot() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let leader = wait_for_value("there is a leader", TIMEOUT, || {
        Ok(get_controller_status(&cluster, CONTROLLERS[0])?.leader)
    })?;
    cluster.apply_fault(Isolate, &leader)?;
    let follower = CONTROLLERS
        .into_iter()
        .find(|name| *name != leader)
        .unwrap();
    let isolated_version = get_controller_status(&cluster, &leader)?.map_version;
    while get_controller_status(&cluster, follower)?.map_version < isolated_version + 30 {
        cluster.apply_fault(Restart, "compute-0")?;
        cluster.wait_until_ready("compute-0")?;
    }
    let expected = change_map(&cluster)?;
    cluster.apply_fault(Heal, &leader)?;
    check_map_continues(&cluster, &expected)
}

#[test]
fn two_of_three_controllers_start_once_the_operator_trusts_their_disks() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let expected = change_map(&cluster)?;
    apply_faults(&cluster, Kill, &CONTROLLERS)?;
    let mut children = Vec::new();
    for name in &CONTROLLERS[..2] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nearfield"));
        command
            .args(["controller", "--trust-disk", "--node", name, "--config"])
            .arg(cluster.get_directory().join("cluster.toml"));
        children.push(command.stderr(Stdio::null()).spawn()?);
    }
    let map = change_map(&cluster);
    for mut child in children {
        child.kill()?;
        child.wait()?;
    }
    let map = map?;
    assert_eq!(map.get_cluster_id(), expected.get_cluster_id());
    assert!(map.get_version() > expected.get_version());
    Ok(())
}

#[test]
fn a_disk_from_before_a_recovery_does_not_replace_the_recovered_map() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let path = get_state_path(&cluster, CONTROLLERS[0])?;
    let old_state = fs::read(&path)?;
    apply_faults(&cluster, Kill, &CONTROLLERS)?;
    apply_faults(&cluster, RestartEmpty, &CONTROLLERS)?;
    cluster.run_command(&["bootstrap", "--recover"])?;
    let expected = change_map(&cluster)?;
    check_map_continues(&cluster, &expected)?;

    cluster.apply_fault(Kill, CONTROLLERS[0])?;
    fs::write(&path, old_state)?;
    // The earlier group has held more elections than the recovered one.
    edit_state_file(&path, |json| json.replace(r#""term":"#, r#""term":100"#))?;
    cluster.apply_fault(Restart, CONTROLLERS[0])?;
    cluster.wait_until_ready(CONTROLLERS[0])?;
    check_map_continues(&cluster, &expected)
}

#[test]
fn a_controller_rejoins_with_a_higher_vote_for_the_current_leader() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    cluster.apply_fault(Kill, CONTROLLERS[0])?;
    change_map(&cluster)?;
    let content = fs::read(get_state_path(&cluster, CONTROLLERS[1])?)?;
    let peer_state: serde_json::Value = serde_json::from_slice(&content[33..])?;
    let leader = peer_state["vote"]["leader_id"]["node_id"].as_str().unwrap();
    // The catch-up keeps such a vote from a disk that precedes a recovery.
    edit_state_file(&get_state_path(&cluster, CONTROLLERS[0])?, |json| {
        let log_start = json.find(r#""snapshot":"#).unwrap();
        let vote = serde_json::json!({
            "leader_id": {"term": 1000, "node_id": leader},
            "committed": false,
        });
        format!(r#"{{"vote":{vote},{}"#, &json[log_start..])
    })?;
    cluster.apply_fault(Restart, CONTROLLERS[0])?;
    cluster.wait_until_ready(CONTROLLERS[0])?;
    check_map_continues(&cluster, &change_map(&cluster)?)
}

/// Replaces the JSON of the `raft-state` file at `path`, and updates the checksum.
fn edit_state_file(path: &Path, edit: impl FnOnce(&str) -> String) -> Result<()> {
    let content = fs::read(path)?;
    let json = edit(str::from_utf8(&content[33..])?);
    let body = [&content[32..33], json.as_bytes()].concat();
    Ok(fs::write(
        path,
        [&compute_sha256(&body)[..], &body].concat(),
    )?)
}

#[test]
fn every_role_restarts_with_a_map_above_the_frame_limit() -> Result<()> {
    let mut cluster = start_cluster(&["--compute-nodes", "3"])?;
    let params = build_ocr_params(1, 1).to_string();
    let expected = call_ocr(&cluster, &params)?;
    let paths = CONTROLLERS.map(|name| get_state_path(&cluster, name));
    cluster.stop()?;
    // Only an earlier release accepts deployments of this size.
    let padding = format!(
        r#"]],"active_versions":{{"/padding":"{}","#,
        "x".repeat(MAX_FRAME_BYTES)
    );
    for path in paths {
        edit_state_file(&path?, |json| {
            json.replacen(r#"]],"active_versions":{"#, &padding, 1)
                .replace(",}", "}")
        })?;
    }
    cluster.resume(&[])?;
    assert!(
        read_map(&cluster)?
            .get_active_versions()
            .contains_key("/padding")
    );
    assert_eq!(call_ocr(&cluster, &params)?, expected);
    Ok(())
}

#[test]
fn a_controller_is_not_ready_while_it_cannot_save_its_state() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let temporary_path = get_state_path(&cluster, CONTROLLERS[2])?.with_extension("new");
    wait_until("a directory blocks the temporary file", TIMEOUT, || {
        Ok(fs::create_dir(&temporary_path).is_ok())
    })?;
    cluster.apply_fault(Restart, "compute-0")?;
    wait_until("the controller reports its disk", TIMEOUT, || {
        let reason = cluster.get_status(CONTROLLERS[2])?.not_ready_reason;
        Ok(reason.is_some_and(|reason| reason.contains("cannot save its state")))
    })?;
    fs::remove_dir(temporary_path)?;
    cluster.wait_until_ready(CONTROLLERS[2])
}

#[test]
fn large_entries_leave_the_log_before_their_count_requires_it() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let directory = tempfile::tempdir()?;
    let functions_path = directory.path().join("functions.toml");
    let declaration = format!(
        "[[function]]\nname = '/large'\nkind = 'program'\ncommand = ['cat']\nblobs = ['{}']",
        "x".repeat(3 << 20)
    );
    for version in 1..=2 {
        fs::write(
            &functions_path,
            format!("{declaration}\nversion = '{version}'"),
        )?;
        cluster.run_command(&["function", "deploy", &functions_path.to_string_lossy()])?;
    }
    let path = get_state_path(&cluster, CONTROLLERS[0])?;
    wait_until(
        "the entries of both deployments are purged",
        TIMEOUT,
        || Ok(fs::metadata(&path)?.len() < 16 << 20),
    )
}
