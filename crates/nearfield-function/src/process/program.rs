//! An unmodified program as a function: parameters as JSON on stdin, the result on stdout.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::rc::Rc;
use std::time::Duration;
use std::{env, fs, io};

use bytes::Bytes;
use nearfield_server::{YieldingStream, grow_buffer, offload_if_large, spawn_task};
use nearfield_wire::limits::MAX_BLOB_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::ChildStdout;
use tokio::task::spawn_blocking;

use super::diagnostics::Diagnostics;
use super::{Launcher, ProcessTree, convert_params_to_json, reaper};
use crate::progress::ProgressReporter;
use crate::{Execution, FunctionResult, StartError};

/// Names the directory that holds each blob of an execution under its hexadecimal digest.
const BLOB_DIRECTORY_VARIABLE: &str = "NEARFIELD_BLOB_DIRECTORY";
const MIN_READ_BYTES: usize = 1024;
const EXECUTABLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Program {
    launcher: Rc<Launcher>,
    scratch_directory: PathBuf,
}

impl Program {
    pub fn new(launcher: Rc<Launcher>, scratch_directory: PathBuf) -> Self {
        spawn_task(report_missing_executable(launcher.clone()));
        Self {
            launcher,
            scratch_directory,
        }
    }

    pub async fn run_execution(
        &self,
        execution: Execution,
        progress: &ProgressReporter,
    ) -> Result<FunctionResult, StartError> {
        let blob_directory = (!execution.blobs.is_empty()).then(|| {
            self.scratch_directory
                .join(format!("{:016x}", rand::random::<u64>()))
        });
        let result = async {
            let startup = self.start_process(execution, blob_directory.clone());
            let (mut process, input) = progress.report_during(startup).await?;
            let exchange = self.exchange_data(&mut process, input, progress);
            let result = progress
                .supervise_execution(&self.launcher.config, exchange)
                .await;
            process.kill_and_wait().await;
            result.unwrap_or_else(|timeout_message| Ok(Err(timeout_message)))
        }
        .await;
        if let Some(blob_directory) = blob_directory {
            spawn_blocking(|| fs::remove_dir_all(blob_directory));
        }
        result
    }

    /// Returns the process and the text for its stdin.
    async fn start_process(
        &self,
        execution: Execution,
        blob_directory: Option<PathBuf>,
    ) -> Result<(ProcessTree, String), StartError> {
        let input = convert_params_to_json(execution.params).await? + "\n";
        let mut command = self.launcher.build_command();
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        if let Some(directory) = blob_directory {
            let directory = spawn_blocking(move || write_blobs(&directory, &execution.blobs))
                .await
                .expect("`write_blobs` does not panic")
                .map_err(convert_write_error)?;
            command.env(BLOB_DIRECTORY_VARIABLE, directory);
        }
        Ok((self.launcher.spawn_process(command).await?, input))
    }

    async fn exchange_data(
        &self,
        process: &mut ProcessTree,
        input: String,
        progress: &ProgressReporter,
    ) -> Result<FunctionResult, StartError> {
        let stdin = process.reaper.stdin.take().expect("stdin is a pipe");
        let stdout = process.reaper.stdout.take().expect("stdout is a pipe");
        let stderr = process.reaper.stderr.take().expect("stderr is a pipe");
        let diagnostics = Diagnostics::default();
        let transfer = tokio::try_join!(
            async move {
                // A program may exit without reading its input.
                let _ = YieldingStream::new(stdin).write_all(input.as_bytes()).await;
                Ok(())
            },
            read_result(stdout),
            async {
                diagnostics
                    .read_output(stderr, &self.launcher.config, Some(progress))
                    .await;
                Ok(())
            },
        );
        let result = match transfer {
            Ok(((), result, ())) => result,
            Err(message) => return Ok(Err(message)),
        };
        match process.wait_for_exit().await {
            Ok(status) if status.success() => Ok(Ok(result)),
            Ok(status) if reaper::is_start_failure(status, &diagnostics.get_tail()) => {
                Err(diagnostics.get_tail().into())
            }
            status => Ok(Err(diagnostics.describe_exit("the program", status))),
        }
    }
}

async fn read_result(stdout: ChildStdout) -> FunctionResult {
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
            Err(error) => return Err(format!("cannot read the program's stdout: {error}")),
        }
    }
    Err(format!(
        "the result exceeds the limit of {MAX_BLOB_BYTES} bytes"
    ))
}

/// Returns the absolute path of `directory`, since the program has another working directory.
fn write_blobs(directory: &Path, blobs: &[([u8; 32], Bytes)]) -> io::Result<PathBuf> {
    fs::create_dir_all(directory)?;
    for (digest, content) in blobs {
        fs::write(directory.join(hex::encode(digest)), content)?;
    }
    std::path::absolute(directory)
}

fn convert_write_error(error: io::Error) -> StartError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StartError::DiskFull,
        _ => format!("cannot write the program's blobs: {error}").into(),
    }
}

/// Marks the function as unavailable until its executable is installed.
async fn report_missing_executable(launcher: Rc<Launcher>) {
    let config = &launcher.config;
    let search_path = config
        .environment
        .get("PATH")
        .map(Into::into)
        .or_else(|| env::var_os("PATH"));
    let find_error = || {
        if let Err(error) = fs::read_dir(&config.directory) {
            return Some(launcher.describe_spawn_error(error));
        }
        let executable =
            which::which_in(&config.command[0], search_path.as_ref(), &config.directory);
        executable
            .is_err()
            .then(|| launcher.describe_spawn_error("no executable file has that name"))
    };
    let Some(error) = find_error() else { return };
    launcher.report_availability(Some(error));
    while find_error().is_some() {
        tokio::time::sleep(EXECUTABLE_CHECK_INTERVAL).await;
    }
    launcher.report_availability(None);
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
