//! Starts a function's command under a reaper.

use std::future::poll_fn;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitStatus;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, io};

use nearfield_membership::function::{
    FunctionClass, FunctionConfig, FunctionKind, SECRETS_VARIABLE,
};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::unistd::{Pid, getpgrp};
use tokio::process::{Child, Command};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::timeout;

use super::environment::defer_variables;
use super::resource_monitor::TreeUsage;
use super::sandbox_probe::choose_mechanism;
use super::secrets::wait_for_secrets;
use super::{edited_originals, home, reaper};
use crate::context::FunctionContext;
use crate::file_limit::get_original_limit;
use crate::sandbox::{RuleSnapshot, SANDBOX_VARIABLE, UneditedOriginals};
use crate::startup::CORE_COUNT;

/// Its presence makes the clients mark their calls as nested.
const FUNCTION_VARIABLE: &str = "NEARFIELD_FUNCTION";
/// The node may have inherited an operator's token.
const TOKEN_VARIABLE: &str = "NEARFIELD_TOKEN";
/// Names systemd's socket, through which a function could change the state of its node's unit.
pub const NOTIFY_SOCKET_VARIABLE: &str = "NOTIFY_SOCKET";
/// OpenMP, OpenBLAS, MKL and PyTorch read this variable.
const THREAD_COUNT_VARIABLE: &str = "OMP_NUM_THREADS";
/// Their libraries ignore [`THREAD_COUNT_VARIABLE`].
const OTHER_THREAD_COUNT_VARIABLES: [&str; 3] = [
    "OPENCV_FOR_THREADS_NUM",
    "RAYON_NUM_THREADS",
    "TF_NUM_INTRAOP_THREADS",
];

/// The threads that spawn reapers. A reaper takes its parent thread's exit for the node's death, so
/// these never exit by themselves, and do no disk I/O that could delay their exit after SIGKILL.
static PARENT_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .thread_name("reaper-parent")
        .thread_keep_alive(Duration::MAX)
        .build()
        .expect("a runtime without drivers needs no resources")
});

/// Returns a command that runs the function's command under a reaper. The variables that are set on
/// it reach only the function.
pub(super) fn build_command(function: &FunctionContext) -> Command {
    let (config, options) = (&function.config, &function.runner.options);
    let directory =
        std::path::absolute(&config.directory).unwrap_or_else(|_| config.directory.clone());
    let mut command = Command::new(&options.reaper_executable);
    command
        .arg0("nearfield")
        .arg(reaper::SUBCOMMAND)
        .arg(format!("--node-pid={}", std::process::id()))
        .arg(format!("--process-group={}", getpgrp()))
        .args((config.class == FunctionClass::Long).then_some("--low-priority"))
        .args(get_original_limit().map(|limit| format!("--file-limit={limit}")))
        .arg("--directory")
        .arg(&directory)
        .args(match config.kind {
            FunctionKind::Program => &["--wait-for-stdin", "--wait-for-stdout"][..],
            _ => &[],
        })
        .arg("--")
        .args(&config.command)
        // A relative entry in the node's `LD_LIBRARY_PATH` must not find the function's files.
        .current_dir("/")
        .envs(list_thread_counts(config, options.slot_count))
        .env("PWD", &directory)
        .env("HOME", home::get_directory(function))
        .envs(options.environment.iter().cloned())
        .env(FUNCTION_VARIABLE, config.name.to_string())
        .envs(&config.environment)
        // A signal that stops or kills the node's process group must spare the reaper.
        .process_group(0);
    command
}

/// Numerical libraries start a thread for each core in each process. Their threads spin while they
/// wait for each other, so oversubscription costs most of the throughput.
fn list_thread_counts(
    config: &FunctionConfig,
    slot_count: u32,
) -> impl Iterator<Item = (&'static str, String)> {
    let thread_count = (config.environment.get(THREAD_COUNT_VARIABLE).cloned())
        .or_else(|| env::var(THREAD_COUNT_VARIABLE).ok())
        .unwrap_or_else(|| (*CORE_COUNT / slot_count as usize).max(1).to_string());
    (OTHER_THREAD_COUNT_VARIABLES.into_iter())
        .chain([THREAD_COUNT_VARIABLE])
        .filter(|name| env::var_os(name).is_none())
        .map(move |name| (name, thread_count.clone()))
}

pub(super) fn describe_spawn_error(
    config: &FunctionConfig,
    error: impl std::fmt::Display,
) -> String {
    let (executable, directory) = (&config.command[0], config.directory.display());
    format!("cannot start {executable:?} in {directory}: {error}")
}

/// A command that has its sandbox and its final environment.
pub(super) struct PreparedCommand(Command, RuleSnapshot);

/// A function's process and all of its descendants. Dropping it kills them.
pub(super) struct ProcessTree {
    pub reaper: Reaper,
    pub reaper_pid: Pid,
    pub rule_snapshot: RuleSnapshot,
    usage: Rc<TreeUsage>,
}

impl ProcessTree {
    /// Spawns a command from [`build_command`].
    pub async fn spawn(function: &Rc<FunctionContext>, command: Command) -> Result<Self, String> {
        let command = Self::prepare_command(function, command, None).await?;
        Self::spawn_prepared(function, command).await
    }

    /// Creates the directories and the sandbox of a command. It may be cancelled.
    pub async fn prepare_command(
        function: &FunctionContext,
        mut command: Command,
        blob_directory: Option<PathBuf>,
    ) -> Result<PreparedCommand, String> {
        let home_directory = home::create_directory(function).await?;
        let mut sandbox = function.runner.options.sandbox.clone();
        let secrets_directory = wait_for_secrets(function).await?;
        if let Some(directory) = &secrets_directory {
            command.env(SECRETS_VARIABLE, directory);
        }
        if let Some(sandbox) = &mut sandbox {
            (sandbox.hidden_paths).extend(sandbox.secrets_directory.take());
            sandbox.mechanism = choose_mechanism(&function.runner).await?;
            sandbox.read_only_paths.extend(secrets_directory);
            (sandbox.redirections_file).clone_from(&function.config.redirections_file);
            edited_originals::separate_bytecode_prefix(sandbox, &mut command);
        }
        home::share_python_user_base(function, &mut command, sandbox.as_mut()).await;
        let mut unedited_originals = UneditedOriginals::default();
        if let Some(sandbox) = sandbox.as_mut().filter(|sandbox| sandbox.uses_landlock()) {
            unedited_originals =
                edited_originals::deny_originals(sandbox, &mut command, &home_directory).await?;
        }
        defer_variables(command.as_std_mut());
        // The function's own value, if it has one, is among the deferred variables.
        command
            .env_remove(TOKEN_VARIABLE)
            .env_remove(SANDBOX_VARIABLE)
            .env_remove(NOTIFY_SOCKET_VARIABLE);
        let mut rule_snapshot = RuleSnapshot::default();
        if let Some(mut sandbox) = sandbox {
            sandbox.writable_directories.push(home_directory);
            sandbox.writable_directories.extend(blob_directory);
            if !sandbox.configuration_directories.is_empty() {
                let directory = function.config.directory.clone();
                let task = tokio::task::spawn_blocking(move || {
                    sandbox.hide_configuration(&directory);
                    sandbox
                });
                sandbox = task.await.expect("`hide_configuration` does not panic");
            }
            command.env(SANDBOX_VARIABLE, sandbox.to_json()?);
            if sandbox.uses_landlock() {
                rule_snapshot = RuleSnapshot::record(
                    sandbox,
                    unedited_originals,
                    function.retried_requests.clone(),
                )
                .await;
            }
        }
        Ok(PreparedCommand(command, rule_snapshot))
    }

    /// It may be cancelled only for a program, whose reaper starts nothing without its input.
    pub async fn spawn_prepared(
        function: &Rc<FunctionContext>,
        PreparedCommand(mut command, rule_snapshot): PreparedCommand,
    ) -> Result<Self, String> {
        let runtime = Handle::current();
        let reaper = PARENT_THREADS.spawn_blocking(move || {
            let _context = runtime.enter();
            command.spawn().map(Reaper)
        });
        let reaper = (reaper.await.expect("spawning does not panic"))
            .map_err(|error| describe_spawn_error(&function.config, error))?;
        let reaper_pid = reaper.get_pid().expect("nothing has waited for the reaper");
        Ok(Self {
            reaper,
            reaper_pid,
            rule_snapshot,
            usage: TreeUsage::register(function, reaper_pid),
        })
    }

    /// Waits until the function's process has exited and no descendant can run.
    pub async fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        let mut exit = pin!(self.reaper.0.wait());
        poll_fn(|context| {
            // Tokio discards the child's usage, but the poll that reaps it adds that to this total.
            let earlier_time = read_children_cpu_time();
            let status = std::task::ready!(exit.as_mut().poll(context));
            (self.usage).record_exit(read_children_cpu_time().saturating_sub(earlier_time));
            status.into()
        })
        .await
    }

    /// Unlike dropping the tree, this lets a process such as Python's resource tracker clean up.
    pub async fn kill_and_wait(&mut self) {
        let Some(pid) = self.reaper.get_pid() else {
            return;
        };
        reaper::request_stop(pid);
        if (timeout(reaper::CLEANUP_TIMEOUT, self.wait_for_exit()).await).is_err() {
            self.reaper.request_kill();
            let _ = self.wait_for_exit().await;
        }
    }

    /// Returns why the node has killed the tree for its use of memory, if it has.
    pub fn get_kill_reason(&self) -> Option<String> {
        self.usage.get_kill_reason()
    }
}

impl Drop for ProcessTree {
    fn drop(&mut self) {
        self.usage.record_exit(Duration::ZERO);
    }
}

fn read_children_cpu_time() -> Duration {
    getrusage(UsageWho::RUSAGE_CHILDREN).map_or(Duration::ZERO, |usage| {
        Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
    })
}

/// Dropping it kills the reaper's descendants.
pub(super) struct Reaper(pub Child);

impl Reaper {
    /// Returns `None` once the process has been reaped.
    fn get_pid(&self) -> Option<Pid> {
        Some(Pid::from_raw(self.0.id()?.cast_signed()))
    }

    fn request_kill(&self) {
        if let Some(pid) = self.get_pid() {
            reaper::request_kill(pid);
        }
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        self.request_kill();
    }
}
