//! The node processes that `up` owns, and the operations on them.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use anyhow::{Context, Result};
use nearfield_daemon::config::ClusterConfig;
use nearfield_store::RetainedFile;
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use rustix::process::Signal;
use walkdir::WalkDir;

use crate::local::control::Request;
use crate::local::isolation::{Isolation, LinkAddresses};
use crate::local::ports::PortAllocator;
use crate::local::process::{NodeProcess, reap_child};
use crate::local::readiness::find_node;
use crate::local::{AddedRole, FaultAction, Inventory, LocalNode, UpArguments, topology};

/// Listeners start before the nodes that dial them.
const START_ORDER: [Role; 5] = [
    Role::Controller,
    Role::ZoneRouter,
    Role::Compute,
    Role::Witness,
    Role::Edge,
];

/// Dropping it kills every node and removes `cluster.json`.
pub struct RunningCluster {
    pub config: ClusterConfig,
    pub data_directory: PathBuf,
    binary: PathBuf,
    ports: PortAllocator,
    processes: HashMap<String, NodeProcess>,
    isolation: Isolation,
}

impl RunningCluster {
    pub fn start(arguments: &UpArguments, data_directory: &Path) -> Result<Self> {
        let mut ports = PortAllocator::new()?;
        let config = arguments.prepare_config(data_directory, &mut ports)?;
        let mut cluster = Self {
            config: config.clone(),
            data_directory: data_directory.into(),
            binary: std::env::current_exe()?,
            ports,
            processes: HashMap::new(),
            isolation: Isolation::default(),
        };
        for node in START_ORDER
            .into_iter()
            .flat_map(|role| config.list_nodes(role))
        {
            cluster.start_node(&node.name)?;
        }
        Ok(cluster)
    }

    pub fn save_inventory(&self) -> Result<()> {
        let nodes = self
            .config
            .nodes
            .iter()
            .filter_map(|node| self.describe_node(node))
            .collect();
        Inventory { nodes }
            .save(&self.data_directory)
            .context("cannot write cluster.json")
    }

    pub fn handle_request(&mut self, request: Request) -> Result<LocalNode> {
        let result = match request {
            Request::Fault { action, node } => self.apply_fault(action, &node).map(|()| node),
            Request::AddNode { role, zone } => self.add_node(role, zone),
        };
        self.save_inventory()?;
        self.describe_node(find_node(&self.config, &result?)?)
            .context("the node has never started")
    }

    /// Returns the name and status of one node that has exited by itself.
    pub fn reap_exited_node(&mut self) -> Option<(String, ExitStatus)> {
        loop {
            let (pid, status) = reap_child()?;
            let mut processes = self.processes.iter_mut();
            if let Some((name, process)) =
                processes.find(|(_, process)| process.is_running && process.pid == pid)
            {
                process.kill();
                return Some((name.clone(), status));
            }
        }
    }

    pub fn has_isolated_nodes(&self) -> bool {
        self.isolation.is_active()
    }

    /// Extends the isolation to the sockets of restarted nodes.
    pub fn update_isolation(&mut self) -> Result<()> {
        let mut groups = HashMap::new();
        for node in &self.config.nodes {
            if let Ok(process) = self.get_running_process(&node.name) {
                groups.extend(
                    LinkAddresses::from_config(node).map(|addresses| (process.pid, addresses)),
                );
            }
        }
        // The errors come from missing kernel features, so another attempt would fail too.
        self.isolation
            .update_sockets(&groups)
            .inspect_err(|_| self.isolation = Isolation::default())
    }

    fn apply_fault(&mut self, action: FaultAction, name: &str) -> Result<()> {
        let node = find_node(&self.config, name)?;
        match action {
            FaultAction::Kill => self.kill_node(name),
            FaultAction::Restart | FaultAction::RestartEmpty => {
                self.kill_node(name);
                let directory = self.config.get_node_directory(name);
                if action == FaultAction::RestartEmpty && directory.exists() {
                    erase_directory(&directory)
                        .with_context(|| format!("cannot delete {}", directory.display()))?;
                }
                self.start_node(name)?;
            }
            FaultAction::Pause => self.get_running_process(name)?.send_signal(Signal::STOP),
            FaultAction::Resume => {
                self.get_running_process(name)?.send_signal(Signal::CONT);
                // The node now accepts the connections that were queued during its pause.
                self.isolation.invalidate_scan();
            }
            FaultAction::Isolate | FaultAction::Heal => {
                self.isolation.set_isolated(
                    LinkAddresses::from_config(node)?,
                    action == FaultAction::Isolate,
                );
                self.update_isolation()?;
            }
        }
        Ok(())
    }

    fn add_node(&mut self, role: AddedRole, zone: Option<String>) -> Result<String> {
        let role = match role {
            AddedRole::Compute => Role::Compute,
            AddedRole::Edge => Role::Edge,
        };
        let zones = topology::list_zones(&self.config);
        let count_nodes = |zone: &(&str, &str)| {
            self.config
                .list_nodes(role)
                .filter(|node| (&*node.site, &*node.zone) == *zone)
                .count()
        };
        let format_zone = |&(site, name): &(&str, &str)| match self.config.has_several_sites() {
            true => format!("{site}/{name}"),
            false => name.into(),
        };
        let zone = (zones.iter().copied())
            .filter(|other| zone.as_ref().is_none_or(|zone| *zone == format_zone(other)))
            .min_by_key(count_nodes)
            .with_context(|| {
                let names = BTreeSet::from_iter(zones.iter().map(format_zone));
                let zone = zone.unwrap_or_default();
                format!("the cluster has no zone {zone:?}; its zones are {names:?}")
            })?;

        let mut config = topology::read_unresolved_config(&self.data_directory)?;
        let name = topology::append_node(&mut config, role, zone, &mut self.ports)?;
        self.config = topology::save_config(&self.data_directory, &config)?;
        self.start_node(&name)?;
        Ok(name)
    }

    fn start_node(&mut self, name: &str) -> Result<()> {
        let process = NodeProcess::spawn(
            &self.binary,
            &self.data_directory,
            find_node(&self.config, name)?,
        )?;
        self.processes.insert(name.into(), process);
        Ok(())
    }

    fn kill_node(&mut self, name: &str) {
        if let Some(process) = self.processes.get_mut(name) {
            process.kill();
        }
    }

    fn get_running_process(&self, name: &str) -> Result<&NodeProcess> {
        let process = self
            .processes
            .get(name)
            .filter(|process| process.is_running);
        process
            .with_context(|| format!("{name} is not running; `nearfield fault restart` starts it"))
    }

    fn describe_node(&self, node: &NodeConfig) -> Option<LocalNode> {
        let process = self.processes.get(&node.name)?;
        Some(LocalNode {
            name: node.name.clone(),
            role: node.role,
            site: node.site.clone(),
            zone: node.zone.clone(),
            pid: process.pid.as_raw_pid().unsigned_abs(),
            running: process.is_running,
            ndn_address: node.ndn_address.clone(),
            http_address: node.http_address.clone(),
        })
    }
}

impl Drop for RunningCluster {
    /// SIGTERM would make every compute node drain into the others. Stopping all nodes before
    /// killing any keeps them from reacting to each other's exits.
    fn drop(&mut self) {
        for signal in [Signal::STOP, Signal::KILL] {
            self.processes
                .values()
                .for_each(|process| process.send_signal(signal));
        }
        self.processes.values_mut().for_each(NodeProcess::kill);
        let _ = std::fs::remove_file(Inventory::get_path(&self.data_directory));
    }
}

/// Deletes `directory` at once, and frees its large files in the background. The other nodes share
/// the disk, which would otherwise stall their syncs, as no lost disk does.
fn erase_directory(directory: &Path) -> std::io::Result<()> {
    const MAX_RETAINED_FILE_COUNT: usize = 512;
    let entries = WalkDir::new(directory).into_iter().flatten();
    let files = entries.filter_map(|entry| RetainedFile::open(entry.path()));
    let files = Vec::from_iter(files.take(MAX_RETAINED_FILE_COUNT));
    nearfield_worker::remove_directory_tree(directory)?;
    std::thread::spawn(|| files.into_iter().for_each(RetainedFile::free_blocks));
    Ok(())
}
