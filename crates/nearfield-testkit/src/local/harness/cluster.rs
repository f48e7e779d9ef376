//! The life cycle of a temporary cluster.

use std::num::NonZero;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use nearfield_daemon::config::ClusterConfig;
use nearfield_wire::config::CLUSTER_FILE_NAME;
use nearfield_wire::{Role, compute_sha256};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::Execution;
use super::executions::compute_params_sha256;
use super::up_process::{self, UpProcess};
use crate::local::isolation::{Isolation, LinkAddresses};
use crate::local::polling::POLL_INTERVAL;
use crate::local::ports::try_reserve_name;
use crate::local::readiness::wait_for_node;
use crate::local::{AddedRole, FaultAction, Inventory, LocalNode, process};

/// Setting this environment variable keeps each cluster's directory, with its logs.
const KEEP_VARIABLE: &str = "NEARFIELD_KEEP_DATA";
/// Set by nextest, which reserves each test's cores by the rules in `.config/nextest.toml`.
const NEXTEST_VARIABLE: &str = "NEXTEST";
/// What the timing tests need to meet the 3 s progress timeout. Other test runners cannot tell
/// those tests from the rest, so every cluster reserves as much.
const CORES_PER_CLUSTER: usize = 4;

/// A cluster of real processes in a temporary directory.
///
/// Dropping it stops the nodes, deletes the directory, and panics if any node has panicked.
pub struct LocalCluster {
    binary: PathBuf,
    up: Option<UpProcess>,
    directory: TempDir,
    permit: Option<Arc<UnixDatagram>>,
}

impl LocalCluster {
    /// Runs `binary up` with the options `arguments`, and returns once the cluster is ready.
    ///
    /// Except under nextest, it first waits until few enough clusters of this `binary` run on the
    /// machine. A test that needs two at once starts the second with
    /// [`start_beside`](Self::start_beside).
    pub fn start(binary: impl AsRef<Path>, arguments: &[&str]) -> Result<Self> {
        let mut cluster = Self::prepare(binary)?;
        cluster.resume(arguments)?;
        Ok(cluster)
    }

    /// Returns a stopped cluster with an empty directory, which a test fills before
    /// [`resume`](Self::resume).
    pub fn prepare(binary: impl AsRef<Path>) -> Result<Self> {
        let binary = binary.as_ref();
        let needs_permit = std::env::var_os(NEXTEST_VARIABLE).is_none();
        let permit = needs_permit.then(|| Arc::new(acquire_permit(binary)));
        Self::prepare_with_permit(binary, permit)
    }

    /// Starts another, independent cluster without waiting for this one to end.
    pub fn start_beside(&self, arguments: &[&str]) -> Result<Self> {
        let mut cluster = Self::prepare_with_permit(&self.binary, self.permit.clone())?;
        cluster.resume(arguments)?;
        Ok(cluster)
    }

    fn prepare_with_permit(binary: &Path, permit: Option<Arc<UnixDatagram>>) -> Result<Self> {
        let mut directory = TempDir::with_prefix("nearfield-")?;
        if std::env::var_os(KEEP_VARIABLE).is_some() {
            directory.disable_cleanup(true);
            eprintln!("keeping {}", directory.path().display());
        }
        Ok(Self {
            binary: binary.into(),
            up: None,
            directory,
            permit,
        })
    }

    /// Sends SIGTERM to `up`, which kills every node at once. The data stays.
    pub fn stop(&mut self) -> Result<()> {
        let status = self
            .up
            .take()
            .context("the cluster is stopped")?
            .stop(Signal::TERM)?;
        ensure!(
            status.success(),
            "`nearfield up` failed ({status}):\n{}",
            self.read_log(up_process::LOG_NAME)
        );
        Ok(())
    }

    /// Sends SIGKILL to `up` alone.
    pub fn kill_up(&mut self) -> Result<()> {
        self.up
            .take()
            .context("the cluster is stopped")?
            .stop(Signal::KILL)?;
        Ok(())
    }

    /// Starts the stopped cluster again, with the options `arguments` added to its earlier ones.
    pub fn resume(&mut self, arguments: &[&str]) -> Result<()> {
        ensure!(self.up.is_none(), "the cluster is running");
        let command = self.build_command(&[&["up"], arguments].concat());
        self.up = Some(UpProcess::start(command, self.get_directory())?);
        Ok(())
    }

    /// Stops the cluster, copies every node's disk to `snapshot`, and resumes.
    pub fn copy_disks_to(&mut self, snapshot: &Path) -> Result<()> {
        self.stop()?;
        replace_directory(&self.get_directory().join("nodes"), snapshot)?;
        self.resume(&[])
    }

    /// Stops the cluster, and resumes it with the disks in `snapshot`.
    pub fn roll_back_disks(&mut self, snapshot: &Path) -> Result<()> {
        self.stop()?;
        replace_directory(snapshot, &self.get_directory().join("nodes"))?;
        self.resume(&[])
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn load_config(&self) -> Result<ClusterConfig> {
        Ok(ClusterConfig::load(
            &self.get_directory().join(CLUSTER_FILE_NAME),
        )?)
    }

    pub fn load_inventory(&self) -> Result<Inventory> {
        Inventory::load(self.get_directory())
    }

    pub fn get_node(&self, name: &str) -> Result<LocalNode> {
        self.load_inventory()?
            .find_node(name)
            .cloned()
            .with_context(|| format!("no node is named {name:?}"))
    }

    pub fn list_nodes(&self, role: Role) -> Result<Vec<LocalNode>> {
        Ok(self
            .load_inventory()?
            .nodes
            .into_iter()
            .filter(|node| node.role == role)
            .collect())
    }

    /// Builds `nearfield ARGUMENTS --data-dir DIR`.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .args(arguments)
            .arg("--data-dir")
            .arg(self.get_directory());
        command
    }

    /// Runs [`build_command`](Self::build_command), and returns its standard output if it succeeds.
    pub fn run_command(&self, arguments: &[&str]) -> Result<String> {
        let output = self.build_command(arguments).output()?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(
            output.status.success(),
            "`nearfield {}` failed ({}):\n{stdout}{stderr}",
            arguments.join(" "),
            output.status
        );
        Ok(stdout.into())
    }

    pub fn apply_fault(&self, action: FaultAction, node: &str) -> Result<()> {
        crate::local::apply_fault(self.get_directory(), action, node)
    }

    /// Silently drops the connections that the nodes with `role` open to `node`, until `node` restarts.
    pub fn cut_incoming_links(&self, node: &str, role: Role) -> Result<()> {
        let (config, mut isolation) = (self.load_config()?, Isolation::default());
        for peer in config.list_nodes(role) {
            isolation.set_isolated(LinkAddresses::from_config(peer)?, true);
        }
        let addresses =
            LinkAddresses::from_config(config.find_node(node).context("no such node")?)?;
        let group = Pid::from_raw(self.get_node(node)?.pid.try_into()?);
        isolation.update_sockets(&[(group.context("the process ID is 0")?, addresses)].into())
    }

    /// Sends SIGKILL to the process that runs `execution`. Its supervisor survives.
    pub fn crash_executor(&self, execution: &Execution) -> Result<()> {
        send_signal(execution.pid, Signal::KILL)
    }

    /// Sends SIGTERM to the main process of `node`, as a service manager would.
    pub fn terminate_node(&self, node: &str) -> Result<()> {
        let node = self.get_node(node)?;
        ensure!(node.running, "{} is not running", node.name);
        send_signal(node.pid, Signal::TERM)
    }

    /// Returns once the new node is ready.
    pub fn add_node(&self, role: AddedRole, zone: Option<&str>) -> Result<LocalNode> {
        crate::local::add_node(self.get_directory(), role, zone)
    }

    /// Waits until `/readyz` succeeds on `node`.
    pub fn wait_until_ready(&self, node: &str) -> Result<()> {
        wait_for_node(&self.load_config()?, node)
    }

    /// Returns the standard output and error of every start of `node`.
    pub fn read_log(&self, node: &str) -> String {
        process::read_log(self.get_directory(), node)
    }

    fn check_logs(&self) -> Result<()> {
        for node in crate::local::topology::read_unresolved_config(self.get_directory())?.nodes {
            let log = self.read_log(&node.name);
            let excerpt = Vec::from_iter(
                log.lines()
                    .skip_while(|line| !line.contains("panicked at"))
                    .take(3),
            );
            ensure!(
                excerpt.is_empty(),
                "{} panicked:\n{}",
                node.name,
                excerpt.join("\n")
            );
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let stop_result = if self.up.is_some() {
            self.stop()
        } else {
            Ok(())
        };
        match stop_result.and_then(|()| self.check_logs()) {
            Ok(()) => {}
            Err(error) if std::thread::panicking() => eprintln!("{error:#}"),
            Err(error) => panic!("{error:#}"),
        }
    }
}

fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        std::fs::remove_dir_all(destination)?;
    }
    let status = (Command::new("cp").arg("-a").args([source, destination])).status()?;
    ensure!(status.success(), "cannot copy {}", source.display());
    Ok(())
}

fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    let pid = Pid::from_raw(pid.try_into()?).context("the process ID is 0")?;
    kill_process(pid, signal).with_context(|| format!("cannot signal process {pid}"))
}

/// The limit holds across all processes that run the same `binary` path.
fn acquire_permit(binary: &Path) -> UnixDatagram {
    let scope = hex::encode(&compute_sha256(binary.as_os_str().as_encoded_bytes())[..8]);
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    loop {
        let mut indices = 0..core_count.div_ceil(CORES_PER_CLUSTER);
        if let Some(permit) =
            indices.find_map(|index| try_reserve_name(&format!("permit/{scope}/{index}")))
        {
            return permit;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

impl LocalCluster {
    /// Returns every execution that has started, in time order.
    pub fn read_executions(&self) -> Result<Vec<Execution>> {
        let config = self.load_config()?;
        let mut executions = Vec::new();
        for node in config.list_nodes(Role::Compute) {
            let path = config
                .get_executions_directory()
                .join(format!("{}.jsonl", node.name));
            if !path.exists() {
                continue;
            }
            let content = std::fs::read_to_string(&path)?;
            // A line without its terminator is still being written.
            for line in content
                .split_inclusive('\n')
                .filter(|line| line.ends_with('\n'))
            {
                let execution = serde_json::from_str(line)
                    .with_context(|| format!("invalid line in {}", path.display()))?;
                executions.push(Execution {
                    node: node.name.clone(),
                    ..execution
                });
            }
        }
        executions.sort_by_key(|execution| execution.unix_us);
        Ok(executions)
    }

    /// Returns the executions of the JSON `params`, in time order.
    pub fn find_executions(&self, params: &str) -> Result<Vec<Execution>> {
        let params_sha256 = compute_params_sha256(params)?;
        let mut executions = self.read_executions()?;
        executions.retain(|execution| execution.params_sha256 == params_sha256);
        Ok(executions)
    }
}
