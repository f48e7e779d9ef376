//! The exit codes by which systemd decides whether to restart a node.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::Result;
use nearfield_daemon::node::REFUSED_EXIT_CODE;
use nearfield_testkit::local::FaultAction::Kill;
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::{BINARY, TIMEOUT};

struct NodeProcess {
    child: Child,
    log_path: PathBuf,
}

impl NodeProcess {
    fn start(cluster: &LocalCluster, subcommand: &str, name: &str) -> Result<Self> {
        let log_path = cluster.get_directory().join(format!("{name}.stderr"));
        let child = Command::new(BINARY)
            .args([subcommand, "--node", name, "--config"])
            .arg(cluster.get_directory().join("cluster.toml"))
            .stderr(File::create(&log_path)?)
            .spawn()?;
        Ok(Self { child, log_path })
    }

    fn assert_exit(mut self, expected_code: u8, expected_message: &str) -> Result<()> {
        wait_until("the node exits", TIMEOUT, || {
            Ok(self.child.try_wait()?.is_some())
        })?;
        let log = fs::read_to_string(&self.log_path)?;
        assert_eq!(
            self.child.wait()?.code(),
            Some(expected_code.into()),
            "{log}"
        );
        assert!(log.contains(expected_message), "{log}");
        Ok(())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[test]
fn a_revoked_certificate_prevents_restarts_in_every_role() -> Result<()> {
    const EXPECTED_MESSAGE: &str = "is revoked\nTo use this node again";
    let cluster = LocalCluster::start(BINARY, &["--secure", "--compute-nodes", "3"])?;
    cluster.apply_fault(Kill, "compute-0")?;
    let supervisor = NodeProcess::start(&cluster, "compute", "compute-0")?;
    wait_until("the node has started", TIMEOUT, || {
        Ok(fs::read_to_string(&supervisor.log_path)?.contains("compute node started"))
    })?;
    let children = fs::read_to_string(format!(
        "/proc/{0}/task/{0}/children",
        supervisor.child.id()
    ))?;
    cluster.run_command(&[
        "credentials",
        "revoke-node",
        "compute-0",
        "edge-0",
        "controller-0",
    ])?;
    // The kill timer does this to a node that holds a claim.
    kill(Pid::from_raw(children.trim().parse()?), Signal::SIGKILL)?;
    supervisor.assert_exit(REFUSED_EXIT_CODE, EXPECTED_MESSAGE)?;

    for (subcommand, name) in [
        ("compute", "compute-0"),
        ("router", "edge-0"),
        ("controller", "controller-0"),
    ] {
        NodeProcess::start(&cluster, subcommand, name)?
            .assert_exit(REFUSED_EXIT_CODE, EXPECTED_MESSAGE)?;
    }
    Ok(())
}

#[test]
fn an_abandoned_disk_prevents_restarts_but_a_bind_failure_does_not() -> Result<()> {
    let cluster = LocalCluster::start(BINARY, &["--compute-nodes", "3"])?;
    let address = cluster.get_node("compute-0")?.ndn_address;
    cluster.apply_fault(Kill, "compute-0")?;
    cluster.run_command(&["node", "remove", "--force", "compute-0"])?;
    let start_node = || NodeProcess::start(&cluster, "compute", "compute-0");
    start_node()?.assert_exit(REFUSED_EXIT_CODE, "was abandoned")?;

    let _listener = TcpListener::bind(address)?;
    start_node()?.assert_exit(78, "cannot start")
}

#[test]
fn a_node_starts_and_drains_while_the_reader_of_its_log_is_stalled() -> Result<()> {
    let cluster = LocalCluster::start(BINARY, &["--compute-nodes", "3"])?;
    cluster.apply_fault(Kill, "compute-0")?;
    let (_reader, mut writer) = std::io::pipe()?;
    let capacity = fcntl(&writer, FcntlArg::F_GETPIPE_SZ)?;
    writer.write_all(&vec![b'\n'; capacity as usize])?;
    let child = Command::new(BINARY)
        .args(["compute", "--node", "compute-0", "--config"])
        .arg(cluster.get_directory().join("cluster.toml"))
        .stderr(writer)
        .spawn()?;
    let log_path = "/dev/null".into();
    let supervisor = NodeProcess { child, log_path };
    cluster.run_command(&["status", "--wait", "60s"])?;
    kill(
        Pid::from_raw(supervisor.child.id().cast_signed()),
        Signal::SIGTERM,
    )?;
    supervisor.assert_exit(0, "")
}
