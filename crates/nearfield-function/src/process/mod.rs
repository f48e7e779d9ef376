//! Functions that run in child processes.

mod diagnostics;
mod groups;
mod pool;
mod program;
mod protocol;
pub(crate) mod reaper;
mod sentinel;
mod worker;

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use nearfield_config::FunctionConfig;
use nearfield_server::offload_if_large;
use nix::sys::signal::kill;
use nix::unistd::{Pid, getpgrp};
use tokio::process::{Child, Command};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::runner::{Event, EventCallback};
pub(crate) use pool::WorkerPool;
pub(crate) use program::Program;

/// The threads that spawn reapers. A reaper takes its parent thread's exit for the node's death, so
/// these never exit by themselves, and do no disk I/O that could delay their exit after SIGKILL.
static PARENT_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .thread_name("reaper-parent")
        .thread_keep_alive(Duration::MAX)
        .build()
        .expect("a runtime without drivers needs no resources")
});

/// Starts the processes of one function version.
pub(crate) struct Launcher {
    pub config: FunctionConfig,
    pub function_index: usize,
    pub reaper_executable: PathBuf,
    pub on_event: EventCallback,
}

impl Launcher {
    /// Returns a command that runs the function's command under a reaper.
    fn build_command(&self) -> Command {
        let mut command = Command::new(&self.reaper_executable);
        command
            .arg0("nearfield")
            .arg(reaper::SUBCOMMAND)
            .arg(format!("--node-pid={}", std::process::id()))
            .arg(format!("--process-group={}", getpgrp()))
            .arg("--")
            .args(&self.config.command)
            .current_dir(&self.config.directory)
            .envs(&self.config.environment)
            // A signal that stops or kills the node's process group must spare the reaper.
            .process_group(0);
        command
    }

    async fn spawn_process(&self, mut command: Command) -> Result<ProcessTree, String> {
        let runtime = Handle::current();
        let process = PARENT_THREADS.spawn_blocking(move || {
            let _context = runtime.enter();
            command.spawn().map(|reaper| ProcessTree { reaper })
        });
        process
            .await
            .expect("spawning does not panic")
            .map_err(|error| self.describe_spawn_error(error))
    }

    fn describe_spawn_error(&self, error: impl std::fmt::Display) -> String {
        let FunctionConfig {
            command, directory, ..
        } = &self.config;
        format!(
            "cannot start {:?} in {}: {error}",
            command[0],
            directory.display()
        )
    }

    fn report_availability(&self, error: Option<String>) {
        let FunctionConfig { name, version, .. } = &self.config;
        match &error {
            Some(error) => {
                tracing::error!(function = %name, version, error, "function is unavailable")
            }
            None => tracing::info!(function = %name, version, "function is available again"),
        }
        (self.on_event)(Event::Availability {
            function_index: self.function_index,
            error,
        });
    }
}

/// A function's process and all of its descendants. Dropping it kills them.
struct ProcessTree {
    reaper: Child,
}

impl ProcessTree {
    /// Waits until the function's process has exited and no descendant is left.
    async fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        self.reaper.wait().await
    }

    async fn kill_and_wait(&mut self) {
        self.request_kill();
        let _ = self.wait_for_exit().await;
    }

    fn request_kill(&self) {
        if let Some(pid) = self.reaper.id() {
            for signal in reaper::KILL_SIGNALS {
                let _ = kill(Pid::from_raw(pid as i32), signal);
            }
        }
    }
}

impl Drop for ProcessTree {
    fn drop(&mut self) {
        self.request_kill();
    }
}

async fn convert_params_to_json(params: Bytes) -> Result<String, String> {
    let json = offload_if_large(params.len(), move || nearfield_canonical::to_json(&params));
    json.await.map_err(|error| error.to_string())
}
