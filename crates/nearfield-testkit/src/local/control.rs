//! The protocol between `up` and the commands that act on its nodes: one JSON request and one JSON
//! response per connection to a Unix socket in the data directory.

use std::fs::File;
use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use nearfield_daemon::config::ClusterConfig;
use nearfield_wire::config::CLUSTER_FILE_NAME;
use serde::{Deserialize, Serialize};

use crate::local::LocalNode;
use crate::local::inventory::describe_missing_cluster;
use crate::local::polling::wait_until;
use crate::local::process::format_log_tail;
use crate::local::readiness::wait_for_node;

const LISTEN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultAction {
    /// Send SIGKILL to the node and its supervisor, so that it stays down
    Kill,
    /// Kill the node if it is running, and start it with the same data
    Restart,
    /// Kill the node if it is running, delete its data, and start it
    RestartEmpty,
    /// Send SIGSTOP to every process of the node
    Pause,
    /// Send SIGCONT to every process of the node
    Resume,
    /// Silently drop the node's NDN traffic in both directions; its HTTP port stays reachable
    Isolate,
    /// End the node's isolation
    Heal,
}

/// The roles that can join without a restart of other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum AddedRole {
    Compute,
    Edge,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Fault {
        action: FaultAction,
        node: String,
    },
    AddNode {
        role: AddedRole,
        zone: Option<String>,
    },
}

/// The node that the request affected, or an error message.
pub type Response = Result<LocalNode, String>;

/// Applies `action` to `node`. A restart returns once the node listens, which is before it is ready.
pub fn apply_fault(data_directory: &Path, action: FaultAction, node: &str) -> Result<()> {
    let node = send_request(
        data_directory,
        &Request::Fault {
            action,
            node: node.into(),
        },
    )?;
    if matches!(action, FaultAction::Restart | FaultAction::RestartEmpty) {
        let is_listening = || Ok(TcpStream::connect(&node.http_address).is_ok());
        wait_until(
            &format!("{} listens", node.name),
            LISTEN_TIMEOUT,
            is_listening,
        )
        .map_err(|error| anyhow!("{error}\n{}", format_log_tail(data_directory, &node.name)))?;
    }
    Ok(())
}

/// Adds a node to the cluster file, starts it and waits until it is ready.
pub fn add_node(data_directory: &Path, role: AddedRole, zone: Option<&str>) -> Result<LocalNode> {
    let node = send_request(
        data_directory,
        &Request::AddNode {
            role,
            zone: zone.map(Into::into),
        },
    )?;
    wait_for_node(
        &ClusterConfig::load(&data_directory.join(CLUSTER_FILE_NAME))?,
        &node.name,
    )?;
    Ok(node)
}

/// Names the socket through the open `data_directory`, because a socket path holds only 107 bytes.
pub fn get_socket_path(data_directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}/control.sock", data_directory.as_raw_fd()).into()
}

fn send_request(data_directory: &Path, request: &Request) -> Result<LocalNode> {
    let mut stream = File::open(data_directory)
        .and_then(|directory| UnixStream::connect(get_socket_path(&directory)))
        .with_context(|| describe_missing_cluster(data_directory))?;
    stream.write_all(&serde_json::to_vec(request)?)?;
    stream.shutdown(Shutdown::Write)?;
    let response: Response = serde_json::from_str(&std::io::read_to_string(stream)?)
        .context("`nearfield up` stopped before it answered")?;
    response.map_err(anyhow::Error::msg)
}
