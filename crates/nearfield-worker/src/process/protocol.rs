//! The worker protocol: lines of JSON, some followed by raw bytes.
//! `docs/reference/worker-protocol.md` specifies it.

use std::io;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::Once;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use nearfield_transport::YieldingStream;
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_CHECKPOINT_BYTES};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader, ReadBuf};
use tokio::net::unix::pipe;

use super::request_writer::RequestWriter;

pub(super) const PROTOCOL_VERSION: u32 = 1;
const MAX_LINE_BYTES: u64 = 1 << 20;

#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub(super) enum WorkerMessage {
    Ready {
        protocol: u32,
        #[serde(default)]
        batch: bool,
        #[serde(default)]
        pipeline: bool,
        #[serde(default)]
        shared_memory: bool,
        #[serde(default)]
        multiplex: bool,
    },
    Progress(Progress),
    /// `length` bytes follow the line.
    Result {
        id: u64,
        length: usize,
        #[serde(default)]
        retained: bool,
    },
    Error {
        id: u64,
        message: String,
        #[serde(default)]
        transient: bool,
        #[serde(default)]
        local_fault: bool,
        #[serde(default)]
        unfinished_work: bool,
        #[serde(default)]
        retained: bool,
    },
    /// The worker no longer reads the shared memory of a request whose reply had `retained`.
    Release {
        id: u64,
    },
}

/// Without `id`, it applies to every unanswered request.
#[derive(Debug, Deserialize)]
pub(super) struct Progress {
    pub id: Option<u64>,
    pub fraction: Option<f32>,
    pub heartbeat_ms: Option<u64>,
    /// Text for a request line, which [`parse_message`] sets.
    #[serde(skip)]
    pub checkpoint: Option<Bytes>,
}

/// A tagged enum first decodes every value, which is slow and refuses deep or unusual JSON. So a line
/// that may have a checkpoint is read as this, which only scans that value.
#[derive(Deserialize)]
struct CheckpointLine<'a> {
    r#type: &'a str,
    id: Option<u64>,
    fraction: Option<f32>,
    heartbeat_ms: Option<u64>,
    #[serde(borrow)]
    checkpoint: Option<&'a RawValue>,
    #[serde(borrow)]
    encoded_checkpoint: Option<&'a RawValue>,
}

impl CheckpointLine<'_> {
    /// Returns what follows `"checkpoint":` in the rerun's request. Every release inserts that unchanged,
    /// so a worker that does not know `encoded_checkpoint` gets no checkpoint, on any node.
    fn format_checkpoint(&self) -> Option<String> {
        match self.encoded_checkpoint {
            Some(value) => Some(format!(r#"null,"encoded_checkpoint":{value}"#)),
            None => self.checkpoint.map(|value| value.get().into()),
        }
    }
}

fn parse_message(line: &[u8]) -> serde_json::Result<WorkerMessage> {
    if memchr::memmem::find(line, br#"checkpoint""#).is_some()
        && let Ok(line) = serde_json::from_slice::<CheckpointLine<'_>>(line)
        && line.r#type == "progress"
    {
        let checkpoint = line.format_checkpoint().filter(|text| {
            let is_allowed = text.len() <= MAX_CHECKPOINT_BYTES;
            if !is_allowed {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| {
                    tracing::warn!("ignoring checkpoints above {MAX_CHECKPOINT_BYTES} bytes")
                });
            }
            is_allowed
        });
        return Ok(WorkerMessage::Progress(Progress {
            id: line.id,
            fraction: line.fraction,
            heartbeat_ms: line.heartbeat_ms,
            checkpoint: checkpoint.map(Bytes::from),
        }));
    }
    serde_json::from_slice(line)
}

pub(super) enum ProtocolError {
    /// The socket closed, normally because the worker exited.
    Disconnected,
    Violation(String),
    /// The function's own fault, which a rerun would repeat.
    OversizedResult(usize),
}

pub(super) fn describe_oversized_result(length: usize) -> String {
    format!("the result of {length} bytes exceeds the limit of {MAX_BLOB_BYTES} bytes")
}

impl From<io::Error> for ProtocolError {
    fn from(_: io::Error) -> Self {
        Self::Disconnected
    }
}

/// Takes both ends of a worker's socket, and returns the halves of the node's end.
pub(super) fn create_connection(
    socket: UnixStream,
    worker_socket: UnixStream,
) -> io::Result<(RequestWriter, MessageReader)> {
    // A `UnixStream` would also wait to be writable, and wake the node whenever the worker reads.
    let receiver = pipe::Receiver::from_owned_fd_unchecked(socket.try_clone()?.into())?;
    let reader = MessageReader {
        reader: BufReader::new(YieldingStream::new(SocketReceiver(receiver))),
        line: Vec::new(),
    };
    Ok((RequestWriter::new(socket, worker_socket)?, reader))
}

/// Treats a short read as having emptied the socket, which saves a failing read after each reply.
struct SocketReceiver(pipe::Receiver);

impl AsyncRead for SocketReceiver {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        if buffer.remaining() > 0 {
            // Events are polled on this thread, so none has arrived since the read.
            let _ = (self.0).try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
        Poll::Ready(Ok(()))
    }
}

pub(super) struct MessageReader {
    reader: BufReader<YieldingStream<SocketReceiver>>,
    line: Vec<u8>,
}

impl MessageReader {
    pub async fn read_message(&mut self) -> Result<WorkerMessage, ProtocolError> {
        nearfield_transport::consume_budget().await;
        self.line.clear();
        let mut reader = (&mut self.reader).take(MAX_LINE_BYTES);
        reader.read_until(b'\n', &mut self.line).await?;
        match self.line.last() {
            Some(b'\n') => parse_message(&self.line)
                .map_err(|error| ProtocolError::Violation(format!("invalid message: {error}"))),
            _ if reader.limit() == 0 => Err(ProtocolError::Violation(format!(
                "a line exceeds {MAX_LINE_BYTES} bytes"
            ))),
            _ => Err(ProtocolError::Disconnected),
        }
    }

    pub async fn read_result(&mut self, length: usize) -> Result<Bytes, ProtocolError> {
        if length > MAX_BLOB_BYTES {
            return Err(ProtocolError::OversizedResult(length));
        }
        // Zeroing the buffer first would touch all of it at once.
        let mut result = Vec::with_capacity(length);
        let mut reader = (&mut self.reader).take(length as u64);
        while result.len() < length {
            if reader.read_buf(&mut result).await? == 0 {
                return Err(ProtocolError::Disconnected);
            }
        }
        Ok(result.into())
    }

    pub async fn skip_result(&mut self, length: usize) -> Result<(), ProtocolError> {
        let mut reader = (&mut self.reader).take(length as u64);
        tokio::io::copy_buf(&mut reader, &mut tokio::io::sink()).await?;
        match reader.limit() {
            0 => Ok(()),
            _ => Err(ProtocolError::Disconnected),
        }
    }

    pub fn has_buffered_input(&self) -> bool {
        !self.reader.buffer().is_empty()
    }

    /// Completes when an idle worker disconnects or sends anything. It may be cancelled.
    pub async fn wait_for_idle_failure(&mut self) -> ProtocolError {
        match self.reader.fill_buf().await {
            Ok([]) | Err(_) => ProtocolError::Disconnected,
            Ok(_) => ProtocolError::Violation("it sent data without a request".into()),
        }
    }
}
