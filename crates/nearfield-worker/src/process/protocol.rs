//! The worker protocol: lines of JSON, some followed by raw bytes.
//! `docs/internals/worker-protocol.md` specifies it.

use std::cell::Cell;
use std::io::{self, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use nearfield_transport::YieldingStream;
use nearfield_wire::limits::MAX_BLOB_BYTES;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader, Interest, ReadBuf};
use tokio::net::unix::pipe;

use super::request::EncodedRequest;

pub(super) const PROTOCOL_VERSION: u32 = 1;
const MAX_LINE_BYTES: u64 = 1 << 20;
/// The kernel doubles this. It bounds the time for which one write occupies the event loop.
const SEND_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub(super) enum WorkerMessage {
    Ready {
        protocol: u32,
        #[serde(default)]
        batch: bool,
        #[serde(default)]
        pipeline: bool,
    },
    /// Without `id`, it applies to every unanswered request.
    Progress {
        id: Option<u64>,
        fraction: Option<f32>,
        heartbeat_ms: Option<u64>,
    },
    /// `length` bytes follow the line.
    Result { id: u64, length: usize },
    Error {
        id: u64,
        message: String,
        #[serde(default)]
        transient: bool,
        #[serde(default)]
        local_fault: bool,
    },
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
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
    // A `UnixStream` would also wait to be writable, and wake the node whenever the worker reads.
    let receiver = pipe::Receiver::from_owned_fd_unchecked(socket.try_clone()?.into())?;
    let reader = MessageReader {
        reader: BufReader::new(YieldingStream::new(SocketReceiver(receiver))),
        line: Vec::new(),
    };
    let writer = RequestWriter {
        socket,
        worker_socket,
        written_bytes: Cell::new(Some(0)),
    };
    Ok((writer, reader))
}

pub(super) struct RequestWriter {
    socket: UnixStream,
    /// A duplicate of the worker's end. It keeps what the worker has not read, even after its death.
    worker_socket: UnixStream,
    /// How much of the current batch has been written, or `None` if it is known to have been read.
    written_bytes: Cell<Option<usize>>,
}

impl RequestWriter {
    /// Writes the batch from `offset` on, with one system call if it fits in the socket's buffer.
    pub async fn write_batch(
        &self,
        requests: &[EncodedRequest],
        mut offset: usize,
    ) -> io::Result<()> {
        let mut slices = Vec::from_iter(requests.iter().flat_map(EncodedRequest::list_slices));
        let mut slices = &mut slices[..];
        IoSlice::advance_slices(&mut slices, offset);
        self.written_bytes.set(Some(offset));
        while !slices.is_empty() {
            match (&self.socket).write_vectored(slices) {
                Ok(byte_count) => {
                    offset += byte_count;
                    self.written_bytes.set(Some(offset));
                    IoSlice::advance_slices(&mut slices, byte_count);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
            if !slices.is_empty() {
                let socket = self.socket.try_clone()?.into();
                pipe::Sender::from_owned_fd_unchecked(socket)?
                    .writable()
                    .await?;
            }
        }
        Ok(())
    }

    /// Returns whether the worker has read everything, in calls that have returned. `FIONREAD`
    /// would not wait for a call that has emptied the socket and is about to look for more.
    pub fn is_drained(&self) -> bool {
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
        recv(&self.worker_socket, &mut [0], flags).err() == Some(rustix::io::Errno::AGAIN)
    }

    /// Writes as much of `request` as the drained socket takes, and returns that byte count.
    pub fn write_early(&self, request: &EncodedRequest) -> usize {
        self.written_bytes.set(None);
        let slices = Vec::from_iter(request.list_slices());
        (&self.socket).write_vectored(&slices).unwrap_or(0)
    }

    /// Empties the socket, which holds at most `max_bytes`, and returns how many bytes it held. The
    /// kernel runs this read wholly before or after each of the worker's.
    pub fn take_back(&self, max_bytes: usize) -> usize {
        let mut buffer = vec![0; max_bytes];
        recv(&self.worker_socket, &mut buffer[..], RecvFlags::DONTWAIT)
            .map_or(0, |(count, _)| count)
    }

    /// Waits for the worker's first byte. Returns a new connection if both ends of one come with it.
    pub async fn receive_replacement(&self) -> io::Result<Option<(RequestWriter, MessageReader)>> {
        let socket = tokio::net::UnixStream::from_std(self.socket.try_clone()?)?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC;
        let peek = || {
            Ok(recvmsg(
                &socket,
                &mut [IoSliceMut::new(&mut [0])],
                &mut control,
                flags,
            )?)
        };
        socket.async_io(Interest::READABLE, peek).await?;
        let Some(RecvAncillaryMessage::ScmRights(mut ends)) = control.drain().next() else {
            return Ok(None);
        };
        // With the byte unread, closing the socket would give its readers an error, not end of file.
        socket.try_read(&mut [0])?;
        (ends.next().zip(ends.next()))
            .map(|(node_end, worker_end)| create_connection(node_end.into(), worker_end.into()))
            .transpose()
    }

    /// Returns whether the worker has read no byte of the current batch.
    pub fn is_unread(&self) -> bool {
        self.written_bytes.get().is_some_and(|written_bytes| {
            rustix::io::ioctl_fionread(&self.worker_socket)
                .is_ok_and(|unread_bytes| unread_bytes >= written_bytes as u64)
        })
    }

    /// Ends reads and writes as the worker's exit would, if the node had no duplicate of its end.
    pub fn disconnect_worker(&self) {
        let _ = self.worker_socket.shutdown(Shutdown::Both);
        // A write that waits for space wakes only when its own end is shut down.
        let _ = self.socket.shutdown(Shutdown::Write);
    }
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
            Some(b'\n') => serde_json::from_slice(&self.line)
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
