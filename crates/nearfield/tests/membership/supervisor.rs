//! The host's proof that a node is dead.

use std::process::Command;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Restart, RestartEmpty};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use crate::support::*;

#[test]
fn a_new_supervisor_proves_the_predecessor_dead_with_or_without_its_disk() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    for action in [Restart, RestartEmpty] {
        let predecessor = read_map(&cluster)?.get_nodes()[0].get_latest_incarnation();
        cluster.apply_fault(Kill, "compute-0")?;
        cluster.apply_fault(action, "compute-0")?;
        wait_for_map(&cluster, "the node has registered", |map| {
            let has_registered = map[predecessor.node].generation > predecessor.generation;
            assert_eq!(map.is_dead(predecessor), has_registered);
            has_registered
        })?;
    }
    Ok(())
}

#[test]
fn a_second_start_of_a_running_node_is_refused() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let output = Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args(["compute", "--node", "compute-0", "--config"])
        .arg(cluster.get_directory().join("cluster.toml"))
        .output()?;
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr)?.contains("may already be running"));
    assert_eq!(read_map(&cluster)?.get_nodes()[0].generation, 1);
    Ok(())
}

#[test]
fn a_node_and_its_supervisor_survive_sighup_to_their_process_group() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    killpg(
        Pid::from_raw(cluster.get_node("compute-0")?.pid.cast_signed()),
        Signal::SIGHUP,
    )?;
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.wait_until_ready("compute-0")?;
    assert!(cluster.get_node("compute-0")?.running);
    assert_eq!(read_map(&cluster)?.get_nodes()[0].generation, 1);
    Ok(())
}
