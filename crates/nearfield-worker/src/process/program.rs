//! An unmodified program as a function: parameters as JSON on stdin, the result on stdout.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, io};

use bytes::{Buf, Bytes};
use nearfield_membership::function::{FunctionConfig, ProgressMode};
use nearfield_transport::{YieldingStream, grow_buffer, offload_if_large};
use nearfield_wire::SegmentedBytes;
use nearfield_wire::limits::{MAX_BLOB_BYTES, PROGRESS_TIMEOUT};
use nix::sys::signal::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{ChildStdout, Command};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

use super::calls::open_endpoint;
use super::diagnostics::Diagnostics;
use super::gpus::GpuAssignment;
use super::launch::{PreparedCommand, ProcessTree, build_command, describe_spawn_error};
use super::sandbox_probe::choose_mechanism;
use super::secrets::wait_for_secrets;
use super::watchdog::{Assignment, watch_process};
use super::{convert_params_to_json, reaper};
use crate::context::FunctionContext;
use crate::run::{REPORT_INTERVAL, Run};
use crate::{ExecutionResult, StartError};

/// Names the directory that holds each blob of an execution under its hexadecimal digest.
const BLOB_DIRECTORY_VARIABLE: &str = "NEARFIELD_BLOB_DIRECTORY";
const TRACEPARENT_VARIABLE: &str = "TRACEPARENT";
const MIN_READ_BYTES: usize = 1024;
const AVAILABILITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// `EX_TEMPFAIL` of `sysexits.h`, and the codes with which a shell, `env` or the dynamic loader
/// reports that this host cannot execute a command, or lacks it or its libraries.
const TRANSIENT_EXIT_CODES: [i32; 3] = [75, 126, 127];
/// A shell exits with 128 plus the number of the signal that killed its command.
const SIGNAL_EXIT_CODE_BASE: i32 = 128;
/// The signals that an operator or the host may cause.
const CRASH_SIGNALS: [Signal; 11] = [
    Signal::SIGHUP,
    Signal::SIGINT,
    Signal::SIGQUIT,
    Signal::SIGILL,
    Signal::SIGABRT,
    Signal::SIGBUS,
    Signal::SIGKILL,
    Signal::SIGSEGV,
    Signal::SIGTERM,
    Signal::SIGXCPU,
    Signal::SIGXFSZ,
];

pub(crate) struct Program {
    function: Rc<FunctionContext>,
    start_failed: Notify,
}

/// Dropping it removes the directory. A write that outlasts its run shares the ownership.
struct BlobDirectory(PathBuf);

impl Drop for BlobDirectory {
    fn drop(&mut self) {
        let _ = crate::remove_directory_tree(&self.0);
    }
}

struct ProgramRun<'a> {
    run: &'a Run,
    progress_mode: ProgressMode,
    runtime: Cell<Duration>,
}

impl Assignment for ProgramRun<'_> {
    fn handle_live_process(&self, elapsed: Duration) {
        self.runtime.update(|runtime| runtime + elapsed);
        self.run.record_liveness();
        if self.progress_mode == ProgressMode::Automatic || self.run.has_call_progress(elapsed) {
            self.run.report_progress(None);
        }
    }

    fn get_runtime(&self) -> Duration {
        self.runtime.get()
    }

    fn is_cancelled(&self) -> bool {
        self.run.is_cancelled()
    }

    fn is_unread(&self) -> bool {
        false
    }
}

impl Program {
    pub fn new(function: Rc<FunctionContext>) -> Self {
        Self {
            function,
            start_failed: Notify::new(),
        }
    }

    /// Marks the function as unavailable while it is not installed, or lacks a secret or a sandbox.
    pub async fn monitor_availability(self: Rc<Self>) {
        let mut outcome = check_executable(&self.function.config);
        loop {
            outcome = outcome.and(wait_for_secrets(&self.function).await.map(drop));
            outcome = outcome.and(choose_mechanism(&self.function.runner).await.map(drop));
            self.function.set_start_error(outcome.clone().err());
            match outcome {
                Ok(()) => self.start_failed.notified().await,
                Err(_) => tokio::time::sleep(AVAILABILITY_CHECK_INTERVAL).await,
            }
            // The start may have failed on a hung disk, which must not block the event loop.
            let config = self.function.config.clone();
            outcome = (spawn_blocking(move || check_executable(&config)).await)
                .expect("`check_executable` does not panic");
        }
    }

    pub async fn run_execution(self: Rc<Self>, run: Run) {
        let scratch_directory = &self.function.runner.options.scratch_directory;
        let blob_directory = (!run.blobs.is_empty()).then(|| {
            let name = format!("{:016x}", rand::random::<u64>());
            Arc::new(BlobDirectory(scratch_directory.join(name)))
        });
        let outcome = self.run_process(&run, blob_directory.as_ref()).await;
        if let Some(blob_directory) = blob_directory {
            spawn_blocking(|| drop(blob_directory));
        }
        run.end(outcome.unwrap_or_else(|error| {
            self.start_failed.notify_one();
            ExecutionResult::NotStarted(error)
        }));
    }

    async fn run_process(
        &self,
        run: &Run,
        blob_directory: Option<&Arc<BlobDirectory>>,
    ) -> Result<ExecutionResult, StartError> {
        let mut command = build_command(&self.function);
        let gpus = GpuAssignment::acquire(&self.function);
        gpus.set_variable(&mut command);
        let endpoint = open_endpoint(&self.function, &mut command)?;
        if let Some(endpoint) = &endpoint {
            endpoint.set_execution(run.id);
        }
        let startup = async {
            let (command, input) = self.prepare_process(command, run, blob_directory).await?;
            let process = ProcessTree::spawn_prepared(&self.function, command).await?;
            Ok::<_, StartError>((process, input))
        };
        let (mut process, input) = tokio::select! {
            biased;
            outcome = run.report_during(startup) => outcome?,
            error = watch_startup(run, self.function.config.max_runtime) => return Err(error),
        };
        let (config, reaper_pid) = (&self.function.config, process.reaper_pid);
        let assignment = ProgramRun {
            run,
            progress_mode: config.progress,
            runtime: Cell::default(),
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.exchange_data(&mut process, input, run) => outcome,
            execution_result = watch_process(config, reaper_pid, &assignment) => Ok(execution_result),
        };
        process.kill_and_wait().await;
        outcome.map(|execution_result| {
            process
                .rule_snapshot
                .classify_result(&run.params, execution_result)
        })
    }

    /// Returns the command and the text for its stdin.
    async fn prepare_process(
        &self,
        mut command: Command,
        run: &Run,
        blob_directory: Option<&Arc<BlobDirectory>>,
    ) -> Result<(PreparedCommand, String), StartError> {
        let input = convert_params_to_json(run.params.clone()).await? + "\n";
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        if let Some(traceparent) = run.traceparent {
            command.env(TRACEPARENT_VARIABLE, traceparent.to_string());
        }
        if let Some(directory) = blob_directory.cloned() {
            let blobs = run.blobs.clone();
            let directory = spawn_blocking(move || write_blobs(&directory.0, &blobs))
                .await
                .expect("`write_blobs` does not panic")
                .map_err(convert_write_error)?;
            command.env(BLOB_DIRECTORY_VARIABLE, directory);
        }
        let blob_directory = blob_directory.map(|directory| directory.0.clone());
        let command = ProcessTree::prepare_command(&self.function, command, blob_directory).await?;
        Ok((command, input))
    }

    async fn exchange_data(
        &self,
        process: &mut ProcessTree,
        input: String,
        run: &Run,
    ) -> Result<ExecutionResult, StartError> {
        let stdin = process.reaper.0.stdin.take().expect("stdin is a pipe");
        let stdout = process.reaper.0.stdout.take().expect("stdout is a pipe");
        let stderr = process.reaper.0.stderr.take().expect("stderr is a pipe");
        let diagnostics = Diagnostics::default();
        diagnostics.set_requests([run]);
        let transfer = tokio::try_join!(
            async move {
                let mut input = Buf::chain(&[reaper::START_BYTE][..], input.as_bytes());
                match YieldingStream::new(stdin).write_all_buf(&mut input).await {
                    // A program may exit without reading its input.
                    Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                        Err(convert_pipe_error("stdin", error))
                    }
                    _ => Ok(()),
                }
            },
            read_result(stdout),
            async {
                (diagnostics.read_output(stderr, &self.function, Some(run))).await;
                Ok(())
            },
        );
        let result = match transfer {
            Ok(((), result, ())) => result,
            Err(execution_result) => return Ok(execution_result),
        };
        let status = process.wait_for_exit().await;
        let exit_code = status.as_ref().ok().and_then(|status| status.code());
        if let (None, Some(reason)) = (exit_code, process.get_kill_reason()) {
            return Ok(ExecutionResult::Crashed(format!(
                "the program was killed: {reason}"
            )));
        }
        let create_ending = match exit_code {
            Some(0) => return Ok(ExecutionResult::Result(result)),
            Some(code) if reaper::is_start_failure(code, &diagnostics.get_tail()) => {
                return Err(diagnostics.get_tail().into());
            }
            Some(code) if TRANSIENT_EXIT_CODES.contains(&code) => ExecutionResult::Transient,
            Some(code) if !is_crash_exit_code(code) => ExecutionResult::Error,
            _ => ExecutionResult::Crashed,
        };
        Ok(create_ending(
            diagnostics.describe_exit("the program", status),
        ))
    }
}

/// Returns once `run` is cancelled or its start has timed out. It counts ticks, so that a pause of
/// the node costs only one.
async fn watch_startup(run: &Run, max_runtime: Duration) -> StartError {
    // A healthy disk may need longer for large blobs than a fast program's `max_runtime`.
    let timeout = max_runtime.max(PROGRESS_TIMEOUT);
    let mut elapsed = Duration::ZERO;
    while elapsed < timeout && !run.is_cancelled() {
        tokio::time::sleep(REPORT_INTERVAL).await;
        elapsed += REPORT_INTERVAL;
    }
    format!("the node has not prepared the program's files and process after {elapsed:?}").into()
}

fn is_crash_exit_code(code: i32) -> bool {
    Signal::try_from(code - SIGNAL_EXIT_CODE_BASE)
        .is_ok_and(|signal| CRASH_SIGNALS.contains(&signal))
}

fn convert_pipe_error(stream_name: &str, error: io::Error) -> ExecutionResult {
    ExecutionResult::Crashed(format!(
        "the pipe of the program's {stream_name} failed: {error}"
    ))
}

async fn read_result(stdout: ChildStdout) -> Result<Bytes, ExecutionResult> {
    let (mut stdout, mut result) = (YieldingStream::new(stdout), Vec::new());
    while result.len() <= MAX_BLOB_BYTES {
        grow_buffer(&mut result, MIN_READ_BYTES, MAX_BLOB_BYTES + 1);
        match stdout.read_buf(&mut result).await {
            Ok(0) => {
                // The node's limits count length, so spare capacity is returned.
                let shrunk = offload_if_large(result.len(), || result.into_boxed_slice());
                return Ok(shrunk.await.into());
            }
            Ok(_) => {}
            Err(error) => return Err(convert_pipe_error("stdout", error)),
        }
    }
    Err(ExecutionResult::Error(format!(
        "the result exceeds the limit of {MAX_BLOB_BYTES} bytes"
    )))
}

/// Returns the absolute path of `directory`, since the program has another working directory.
fn write_blobs(directory: &Path, blobs: &[([u8; 32], SegmentedBytes)]) -> io::Result<PathBuf> {
    fs::create_dir_all(directory)?;
    for (digest, content) in blobs {
        let mut file = fs::File::create(directory.join(hex::encode(digest)))?;
        for segment in content.get_segments() {
            io::Write::write_all(&mut file, segment)?;
        }
    }
    std::path::absolute(directory)
}

fn convert_write_error(error: io::Error) -> StartError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StartError::DiskFull,
        _ => format!("cannot write the program's blobs: {error}").into(),
    }
}

fn check_executable(config: &FunctionConfig) -> Result<(), String> {
    fs::read_dir(&config.directory).map_err(|error| describe_spawn_error(config, error))?;
    let search_path =
        (config.environment.get("PATH").map(Into::into)).or_else(|| env::var_os("PATH"));
    which::which_in(&config.command[0], search_path, &config.directory)
        .map(drop)
        .map_err(|_| describe_spawn_error(config, "no executable file has that name"))
}

#[cfg(test)]
mod tests {
    use nix::errno::Errno;

    use super::*;

    #[test]
    fn only_a_write_without_space_reports_a_full_disk() {
        let is_disk_full = |errno: Errno| convert_write_error(errno.into()) == StartError::DiskFull;
        assert_eq!(
            [Errno::ENOSPC, Errno::EDQUOT, Errno::EIO].map(is_disk_full),
            [true, true, false]
        );
    }
}
