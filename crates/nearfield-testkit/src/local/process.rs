//! The process group and the log file of one node.

use std::fs::File;
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use nearfield_wire::Role;
use nearfield_wire::config::{CLUSTER_FILE_NAME, NodeConfig};
use nearfield_worker::restore_file_limit;
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, Pid, Signal, WaitOptions};

const LOG_TAIL_LINE_COUNT: usize = 12;

/// Must be created on a thread that outlives it; see [`configure_child`].
pub struct NodeProcess {
    pub pid: Pid,
    pub is_running: bool,
}

impl NodeProcess {
    pub fn spawn(binary: &Path, data_directory: &Path, node: &NodeConfig) -> Result<Self> {
        let subcommand = match node.role {
            Role::Edge | Role::ZoneRouter => "router",
            role => role.as_str(),
        };
        let mut command = Command::new(binary);
        command
            .args([subcommand, "--node", &node.name, "--config"])
            .arg(data_directory.join(CLUSTER_FILE_NAME));
        configure_child(&mut command, &get_log_path(data_directory, &node.name))?;
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {}", node.name))?;
        Ok(Self {
            pid: Pid::from_child(&child),
            is_running: true,
        })
    }

    /// Signals the whole group. Once the group has been reaped, its ID may belong to another.
    pub fn send_signal(&self, signal: Signal) {
        if self.is_running {
            // The only possible error is that the group is already empty.
            let _ = process::kill_process_group(self.pid, signal);
        }
    }

    /// Returns once every process of the group is gone, with its ports and file locks. This relies
    /// on the caller being a subreaper.
    pub fn kill(&mut self) {
        self.send_signal(Signal::KILL);
        while self.is_running {
            self.is_running =
                retry_on_intr(|| process::waitpgid(self.pid, WaitOptions::empty())).is_ok();
        }
    }
}

/// Gives the child its own process group and the log file `log_path`. The kernel kills the child
/// when the spawning thread ends, even by SIGKILL.
pub fn configure_child(command: &mut Command, log_path: &Path) -> Result<()> {
    std::fs::create_dir_all(log_path.parent().expect("a log file is in a directory"))?;
    let log = File::options()
        .create(true)
        .append(true)
        .open(log_path)
        .with_context(|| format!("cannot open {}", log_path.display()))?;
    command
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0);
    let parent = process::getpid();
    let bind_to_parent = move || -> io::Result<()> {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the signal was set.
        if process::getppid() == Some(parent) {
            Ok(())
        } else {
            Err(Errno::SRCH.into())
        }
    };
    // SAFETY: both hooks make only async-signal-safe system calls and do not allocate.
    unsafe {
        command
            .pre_exec(bind_to_parent)
            .pre_exec(restore_file_limit)
    };
    Ok(())
}

/// Reaps one exited child, if there is one.
pub fn reap_child() -> Option<(Pid, ExitStatus)> {
    let (pid, status) = process::wait(WaitOptions::NOHANG).ok()??;
    Some((pid, ExitStatus::from_raw(status.as_raw())))
}

pub fn get_log_path(data_directory: &Path, name: &str) -> PathBuf {
    data_directory.join(format!("logs/{name}.log"))
}

/// Returns an empty string if the node has no log.
pub fn read_log(data_directory: &Path, name: &str) -> String {
    let content = std::fs::read(get_log_path(data_directory, name)).unwrap_or_default();
    String::from_utf8_lossy(&content).into()
}

/// Formats the path and the last lines of a node's log, for error messages.
pub fn format_log_tail(data_directory: &Path, name: &str) -> String {
    let log = read_log(data_directory, name);
    let lines = Vec::from_iter(log.lines());
    let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
    format!(
        "{} ends with:\n{tail}",
        get_log_path(data_directory, name).display()
    )
}
