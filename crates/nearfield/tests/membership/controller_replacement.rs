//! Controllers that are replaced while every other node keeps its cluster file and its process.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_admin::control::ControllerClient;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::monitor::status::RoleStatus;
use nearfield_daemon::node::REFUSED_EXIT_CODE;
use nearfield_membership::{ClusterMap, FENCING_DELAY};
use nearfield_testkit::local::FaultAction::{Kill, Restart};
use nearfield_testkit::local::harness::{
    LocalCluster, build_ocr_params, wait_for_value, wait_until,
};
use nearfield_transport::create_runtime;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::load::{call_ocr, run_under_load};
use crate::support::*;

const BINARY: &str = env!("CARGO_BIN_EXE_nearfield");

/// The operator's cluster file, and the controllers that were started from it.
struct Operator {
    config: ClusterConfig,
    directory: TempDir,
    children: Vec<Child>,
}

impl Operator {
    fn new(cluster: &LocalCluster) -> Result<Self> {
        let (mut config, directory) = (cluster.load_config()?, tempfile::tempdir()?);
        let token_path = "nodes/.admin-token";
        std::fs::create_dir(directory.path().join("nodes"))?;
        std::fs::copy(
            config.data_directory.join(token_path),
            directory.path().join(token_path),
        )?;
        config.data_directory = directory.path().into();
        config.functions.clear();
        config.functions_file = None;
        Ok(Self {
            config,
            directory,
            children: Vec::new(),
        })
    }

    fn get_config_path(&self) -> PathBuf {
        self.directory.path().join("cluster.toml")
    }

    /// Starts `new_name` in the place of `name`, with an empty disk and on another IP address.
    fn start_replacement(&mut self, name: &str, new_name: &str) -> Result<()> {
        self.start_replacement_at(name, new_name, "127.0.0.2")
    }

    fn start_replacement_at(&mut self, name: &str, new_name: &str, host: &str) -> Result<()> {
        let node = self
            .config
            .nodes
            .iter_mut()
            .find(|node| node.name == name)
            .unwrap();
        node.name = new_name.into();
        for address in [&mut node.ndn_address, &mut node.http_address] {
            *address = address.replace("127.0.0.1", host);
        }
        std::fs::write(self.get_config_path(), self.config.to_toml()?)?;
        self.start_controller(new_name)
    }

    fn start_controller(&mut self, name: &str) -> Result<()> {
        let mut command = Command::new(BINARY);
        command
            .args(["controller", "--node", name, "--config"])
            .arg(self.get_config_path());
        self.children.push(command.stderr(Stdio::null()).spawn()?);
        Ok(())
    }

    fn run_command(&self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(BINARY);
        let output = command
            .args(arguments)
            .arg("--config")
            .arg(self.get_config_path())
            .output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    fn read_map(&self) -> Result<ClusterMap> {
        create_runtime()?.block_on(ControllerClient::new(self.config.clone())?.read_map())
    }

    fn wait_for_address(&self, name: &str, host: &str) -> Result<()> {
        wait_until("the map has the address", TIMEOUT, || {
            let map = self.read_map()?;
            let address = map.get_controllers().addresses.get(name);
            Ok(address.is_some_and(|address| address.starts_with(host)))
        })
    }

    fn kill_controllers(&mut self) {
        for mut child in self.children.drain(..) {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        self.kill_controllers();
    }
}

fn find_leader(cluster: &LocalCluster) -> Result<String> {
    wait_for_value("there is a leader", TIMEOUT, || {
        Ok(match cluster.get_status("controller-0")?.detail {
            RoleStatus::Controller(status) => status.leader,
            _ => None,
        })
    })
}

/// Replaces every controller, the leader first, and then restarts a node with its old cluster file.
fn check_replacements(rename: impl Fn(&str) -> String) -> Result<()> {
    let cluster = start_cluster(&[])?;
    let mut operator = Operator::new(&cluster)?;
    let initial_map = read_map(&cluster)?;
    let leader = find_leader(&cluster)?;
    let mut names = Vec::from_iter((0..3).map(|index| format!("controller-{index}")));
    names.sort_by_key(|name| *name != leader);
    let history = run_under_load(&cluster, || {
        for name in &names {
            let new_name = rename(name);
            if new_name == *name {
                cluster.apply_fault(Kill, name)?;
                operator.start_replacement(name, name)?;
            } else {
                operator.start_replacement(name, &new_name)?;
                operator.run_command(&["node", "update-controllers"])?;
                cluster.apply_fault(Kill, name)?;
            }
            operator.wait_for_address(&new_name, "127.0.0.2")?;
            operator.run_command(&["status", "--wait", "30s"])?;
        }
        sleep(FENCING_DELAY);
        Ok(())
    })?;
    assert_eq!(
        operator.read_map()?.get_copysets(),
        initial_map.get_copysets()
    );
    assert_eq!(operator.read_map()?.count_under_replicated_shards(), 0);
    history.check_no_failures(&cluster)?;
    cluster.apply_fault(Restart, "compute-0")?;
    cluster.wait_until_ready("compute-0")
}

#[test]
fn no_node_notices_controllers_that_move_to_new_addresses() -> Result<()> {
    check_replacements(str::to_owned)
}

#[test]
fn no_node_notices_controllers_that_are_replaced_under_new_names() -> Result<()> {
    check_replacements(|name| format!("new-{name}"))
}

/// Returns the state file of `controller-1`, once that has its address in `config`.
fn wait_for_saved_address(config: &ClusterConfig) -> Result<PathBuf> {
    let state_path = config.get_node_directory("controller-1").join("raft-state");
    let address = &config.find_node("controller-1").unwrap().ndn_address;
    let entry = format!(r#""controller-1":"{address}""#);
    wait_until("the disk has the published address", TIMEOUT, || {
        Ok(String::from_utf8_lossy(&std::fs::read(&state_path)?).contains(&entry))
    })?;
    Ok(state_path)
}

/// Replaces `controller-1` at a new address, and returns the operators of the old host and the new one.
fn replace_controller(cluster: &LocalCluster) -> Result<(Operator, Operator)> {
    let (old, mut new) = (Operator::new(cluster)?, Operator::new(cluster)?);
    std::fs::write(old.get_config_path(), old.config.to_toml()?)?;
    let state_path = wait_for_saved_address(&cluster.load_config()?)?;
    cluster.apply_fault(Kill, "controller-1")?;
    let old_disk = old.config.get_node_directory("controller-1");
    std::fs::create_dir_all(&old_disk)?;
    std::fs::copy(state_path, old_disk.join("raft-state"))?;
    new.start_replacement("controller-1", "controller-1")?;
    new.wait_for_address("controller-1", "127.0.0.2")?;
    Ok((old, new))
}

fn assert_start_is_refused(operator: &mut Operator) -> Result<()> {
    operator.start_controller("controller-1")?;
    assert_exit_is_refusal(operator)
}

fn assert_exit_is_refusal(operator: &mut Operator) -> Result<()> {
    let child = operator.children.last_mut().unwrap();
    let status = wait_for_value("the controller exits", TIMEOUT, || Ok(child.try_wait()?))?;
    assert_eq!(status.code(), Some(REFUSED_EXIT_CODE.into()));
    Ok(())
}

#[test]
fn a_replaced_controller_does_not_start_again() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let (mut old, mut new) = replace_controller(&cluster)?;
    assert_start_is_refused(&mut old)?;
    new.kill_controllers();
    assert_start_is_refused(&mut old)?;
    new.start_controller("controller-1")?;
    new.run_command(&["status", "--wait", "60s"])?;
    new.wait_for_address("controller-1", "127.0.0.2")
}

#[test]
fn a_controller_that_was_paused_during_its_replacement_does_not_take_over_again() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let (_, mut paused) = replace_controller(&cluster)?;
    wait_for_saved_address(&paused.config)?;
    let pid = Pid::from_raw(paused.children[0].id().try_into()?);
    kill(pid, Signal::SIGSTOP)?;
    let mut new = Operator::new(&cluster)?;
    new.start_replacement_at("controller-1", "controller-1", "127.0.0.3")?;
    new.wait_for_address("controller-1", "127.0.0.3")?;
    // A shorter pause cannot be told from an election.
    sleep(Duration::from_secs(3));
    kill(pid, Signal::SIGCONT)?;
    // The leader now has only the links of the resumed controller.
    new.kill_controllers();
    assert_exit_is_refusal(&mut paused)?;
    new.start_controller("controller-1")?;
    new.run_command(&["status", "--wait", "60s"])?;
    new.wait_for_address("controller-1", "127.0.0.3")
}

#[test]
fn a_controller_moves_back_with_an_empty_disk_only_once_its_replacement_has_stopped() -> Result<()>
{
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let (mut old, mut new) = replace_controller(&cluster)?;
    std::fs::remove_dir_all(old.config.get_node_directory("controller-1"))?;
    assert_start_is_refused(&mut old)?;
    new.run_command(&["status", "--wait", "60s"])?;
    new.kill_controllers();
    old.start_controller("controller-1")?;
    old.wait_for_address("controller-1", "127.0.0.1")?;
    old.run_command(&["status", "--wait", "60s"])
}

#[test]
fn status_names_the_recovery_of_a_disk_from_before_two_renames() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let params = build_ocr_params(1, 1).to_string();
    let expected = call_ocr(&cluster, &params)?;
    let mut operator = Operator::new(&cluster)?;
    let old_names = ["controller-0", "controller-1", "controller-2"];
    let new_names = ["controller-3", "controller-4", "controller-2"];
    apply_faults(&cluster, Kill, &old_names)?;
    for (old_name, new_name) in old_names.into_iter().zip(new_names) {
        let mut nodes = operator.config.nodes.iter_mut();
        nodes.find(|node| node.name == old_name).unwrap().name = new_name.into();
        let path = cluster.get_directory().join("cluster.toml");
        std::fs::write(
            &path,
            std::fs::read_to_string(&path)?.replace(old_name, new_name),
        )?;
    }
    apply_faults(
        &cluster,
        Restart,
        &["compute-0", "compute-1", "compute-2", "edge-0"],
    )?;
    std::fs::write(operator.get_config_path(), operator.config.to_toml()?)?;
    // The log on this disk has the old names as its voters.
    let old_disk = operator.config.get_node_directory("controller-2");
    std::fs::create_dir_all(&old_disk)?;
    let source = cluster.load_config()?.get_node_directory("controller-2");
    std::fs::copy(source.join("raft-state"), old_disk.join("raft-state"))?;
    (new_names.iter()).try_for_each(|name| operator.start_controller(name))?;
    wait_until("status advises empty disks", TIMEOUT, || {
        let reason = cluster
            .get_status("controller-2")
            .ok()
            .and_then(|status| status.not_ready_reason);
        Ok(reason
            .is_some_and(|reason| reason.contains("start every controller with an empty disk")))
    })?;

    operator.kill_controllers();
    std::fs::remove_dir_all(old_disk)?;
    (new_names.iter()).try_for_each(|name| operator.start_controller(name))?;
    operator.run_command(&["bootstrap", "--recover"])?;
    operator.run_command(&["status", "--wait", "60s"])?;
    assert_eq!(call_ocr(&cluster, &params)?, expected);
    assert_eq!(cluster.read_executions()?.len(), 1);
    Ok(())
}
