//! Controllers that are replaced while every other node keeps its cluster file and its process.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;

use anyhow::{Result, ensure};
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::controller::ControllerClient;
use nearfield_daemon::monitor::status::RoleStatus;
use nearfield_membership::{ClusterMap, FENCING_DELAY};
use nearfield_testkit::local::FaultAction::{Kill, Restart};
use nearfield_testkit::local::harness::{LocalCluster, wait_for_value, wait_until};
use nearfield_transport::create_runtime;
use tempfile::TempDir;

use crate::load::run_under_load;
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
        let node = self
            .config
            .nodes
            .iter_mut()
            .find(|node| node.name == name)
            .unwrap();
        node.name = new_name.into();
        for address in [&mut node.ndn_address, &mut node.http_address] {
            *address = address.replace("127.0.0.1", "127.0.0.2");
        }
        std::fs::write(self.get_config_path(), self.config.to_toml()?)?;
        let mut command = Command::new(BINARY);
        command
            .args(["controller", "--node", new_name, "--config"])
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
}

impl Drop for Operator {
    fn drop(&mut self) {
        for child in &mut self.children {
            _ = child.kill();
            _ = child.wait();
        }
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
            wait_until("the map has the new address", TIMEOUT, || {
                let map = operator.read_map()?;
                let address = map.get_controllers().addresses.get(&new_name);
                Ok(address.is_some_and(|address| address.starts_with("127.0.0.2")))
            })?;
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
