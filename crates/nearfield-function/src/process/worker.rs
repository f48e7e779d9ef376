//! One persistent worker process.

use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_server::{Task, spawn_scoped_task};
use tokio::net::UnixStream;
use tokio::net::unix::pipe;
use tokio::process::Command;
use tokio::time::timeout;

use super::diagnostics::{Diagnostics, MAX_MESSAGE_BYTES};
use super::protocol::{Connection, PROTOCOL_VERSION, ProtocolError, WorkerMessage};
use super::{Launcher, ProcessTree};
use crate::FunctionResult;
use crate::progress::ProgressReporter;

/// How long a worker that shut down its socket has to exit before it is killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Worker {
    process: ProcessTree,
    connection: Connection,
    /// Each reply must repeat this, so that a worker's extra reply never answers the next request.
    request_id: u64,
    diagnostics: Rc<Diagnostics>,
    output_task: Task<()>,
}

impl Worker {
    /// Starts a worker and waits until it is ready.
    pub async fn start(launcher: &Rc<Launcher>) -> Result<Self, String> {
        let mut command = launcher.build_command();
        let (socket, output) =
            redirect_streams(&mut command).map_err(|error| launcher.describe_spawn_error(error))?;
        let diagnostics = Rc::<Diagnostics>::default();
        let mut worker = Self {
            process: launcher.spawn_process(command).await?,
            connection: Connection::new(socket),
            request_id: 0,
            diagnostics: diagnostics.clone(),
            output_task: spawn_scoped_task({
                let launcher = launcher.clone();
                async move {
                    diagnostics
                        .read_output(output, &launcher.config, None)
                        .await
                }
            }),
        };
        let startup_timeout = launcher.config.startup_timeout;
        let error = match timeout(startup_timeout, worker.connection.read_message()).await {
            Ok(Ok(WorkerMessage::Ready {
                protocol: PROTOCOL_VERSION,
            })) => return Ok(worker),
            Ok(Ok(_)) => ProtocolError::Violation(format!(
                r#"the first message must be {{"type":"ready","protocol":{PROTOCOL_VERSION}}}"#
            )),
            Ok(Err(error)) => error,
            Err(_) => ProtocolError::Violation(format!(
                "it was not ready within its startup_timeout of {startup_timeout:?}"
            )),
        };
        Err(worker.stop_after_error(error).await)
    }

    /// Runs one request. After an `Err`, the worker must be stopped.
    pub async fn run_request(
        &mut self,
        params_json: &str,
        blobs: &[([u8; 32], Bytes)],
        progress: &ProgressReporter,
    ) -> Result<FunctionResult, ProtocolError> {
        self.request_id += 1;
        self.diagnostics.clear_tail();
        self.connection
            .write_request(self.request_id, params_json, blobs)
            .await?;
        loop {
            match self.connection.read_message().await? {
                WorkerMessage::Progress { fraction } => progress.report_progress(fraction),
                WorkerMessage::Result { id, length } if id == self.request_id => {
                    return Ok(Ok(self.connection.read_result(length).await?));
                }
                WorkerMessage::Error { id, mut message } if id == self.request_id => {
                    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
                    return Ok(Err(message));
                }
                _ => {
                    return Err(ProtocolError::Violation(format!(
                        "expected a result or an error with id {}",
                        self.request_id
                    )));
                }
            }
        }
    }

    pub async fn wait_for_idle_failure(&mut self) -> ProtocolError {
        self.connection.wait_for_idle_failure().await
    }

    pub async fn kill_and_wait(mut self) {
        self.process.kill_and_wait().await;
    }

    /// Waits until the worker and its descendants are gone, and returns what went wrong.
    pub async fn stop_after_error(mut self, error: ProtocolError) -> String {
        let reason = match error {
            ProtocolError::Violation(reason) => reason,
            ProtocolError::Disconnected => {
                match timeout(EXIT_TIMEOUT, self.process.wait_for_exit()).await {
                    Ok(status) => {
                        let _ = timeout(EXIT_TIMEOUT, self.output_task).await;
                        return self.diagnostics.describe_exit("the worker", status);
                    }
                    Err(_) => "it shut down its socket".into(),
                }
            }
        };
        self.kill_and_wait().await;
        format!("the worker was killed: {reason}")
    }
}

/// Makes stdin the protocol's socket, which leaves stdout and stderr free for any library to print
/// to. Returns the node's end of the socket and of the pipe that those two share.
fn redirect_streams(command: &mut Command) -> io::Result<(UnixStream, pipe::Receiver)> {
    let (node_socket, worker_socket) = std::os::unix::net::UnixStream::pair()?;
    let (output_reader, output_writer) = io::pipe()?;
    command
        .stdin(OwnedFd::from(worker_socket))
        .stdout(output_writer.try_clone()?)
        .stderr(output_writer);
    node_socket.set_nonblocking(true)?;
    Ok((
        UnixStream::from_std(node_socket)?,
        pipe::Receiver::from_owned_fd(output_reader.into())?,
    ))
}
