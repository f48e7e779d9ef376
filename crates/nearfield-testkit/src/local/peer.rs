//! Keeps the cluster's sandboxed functions from using the control socket, which can erase a node's
//! disk. They run as the socket's owner, and Landlock does not restrict `connect`.

use std::fs;

use anyhow::{Context, Result, ensure};
use tokio::net::UnixStream;

/// Fails if the peer of `stream` is a sandboxed function, or cannot be identified.
///
/// Such a process can neither clear `no_new_privs` nor stop descending from `up`, a subreaper.
pub fn ensure_not_sandboxed(stream: &UnixStream) -> Result<()> {
    let peer_pid = stream.peer_cred()?.pid();
    let mut pid = peer_pid
        .context("the control socket's peer has no process ID")?
        .cast_unsigned();
    // The ID is 0 for a process outside this PID namespace, which is no descendant.
    if pid != 0 && read_status_field(pid, "NoNewPrivs:")? == 0 {
        return Ok(());
    }
    while pid != 0 {
        ensure!(
            pid != std::process::id(),
            "a sandboxed function may not control the cluster's nodes"
        );
        pid = read_status_field(pid, "PPid:")?;
    }
    Ok(())
}

fn read_status_field(pid: u32, label: &str) -> Result<u32> {
    let path = format!("/proc/{pid}/status");
    let status = fs::read(&path)
        .with_context(|| format!("cannot identify the control socket's peer from {path}"))?;
    (String::from_utf8_lossy(&status).lines())
        .find_map(|line| line.strip_prefix(label)?.trim().parse().ok())
        .with_context(|| format!("{path} has no field {label:?}"))
}
