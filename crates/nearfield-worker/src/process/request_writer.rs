//! Writes requests to a worker's socket, and finds out how much of them it has read.

use std::io::{self, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use nix::poll::{PollFd, PollFlags, poll};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};
use tokio::io::Interest;
use tokio::net::unix::pipe;
use tokio::task::spawn_blocking;

use super::request::{EncodedRequest, MAX_EVENT_LOOP_COPY_BYTES};

/// The kernel doubles this.
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// How long a thread waits for a full socket. A stopped worker thus holds none.
const WRITE_TIMEOUT_MS: u8 = 5;

pub(super) struct RequestWriter {
    socket: UnixStream,
    /// A duplicate of the worker's end. It keeps what the worker has not read, even after its death.
    worker_socket: UnixStream,
    /// How much of the current batch has been written, or `None` if it is known to have been read.
    /// A write holds the lock, so that [`Self::is_unread`] never sees bytes that are not counted.
    written_bytes: Mutex<Option<usize>>,
    /// The total of all batches and lines, without early requests. It changes under the same lock.
    sent_bytes: AtomicU64,
}

impl RequestWriter {
    pub fn new(socket: UnixStream, worker_socket: UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
        Ok(Self {
            socket,
            worker_socket,
            written_bytes: Mutex::new(Some(0)),
            sent_bytes: AtomicU64::new(0),
        })
    }

    /// Prepares the requests, and writes them from `offset` on. A large batch gets a thread of
    /// its own, so it delays neither the event loop nor another batch.
    pub async fn write_batch(
        self: &Arc<Self>,
        mut requests: Vec<EncodedRequest>,
        offset: usize,
    ) -> io::Result<()> {
        *self.lock_written_bytes() = Some(offset);
        let parts = requests.iter().flat_map(EncodedRequest::list_parts);
        let byte_count = (parts.map(<[u8]>::len))
            .chain(requests.iter().map(EncodedRequest::count_unshared_bytes))
            .sum::<usize>();
        loop {
            let is_complete;
            if byte_count - offset <= MAX_EVENT_LOOP_COPY_BYTES {
                is_complete = self.continue_batch(&mut requests, 0)?;
            } else {
                let writer = self.clone();
                let write = spawn_blocking(move || {
                    let is_complete = writer.continue_batch(&mut requests, WRITE_TIMEOUT_MS)?;
                    io::Result::Ok((is_complete, requests))
                });
                (is_complete, requests) = write.await??;
            }
            if is_complete {
                return Ok(());
            }
            self.wait_for_space().await?;
        }
    }

    /// Writes a short message that is no request.
    pub async fn write_line(&self, line: &str) -> io::Result<()> {
        let mut remainder = line.as_bytes();
        while !remainder.is_empty() {
            match self.write_counted(&[IoSlice::new(remainder)]) {
                Ok(byte_count) => remainder = &remainder[byte_count..],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.wait_for_space().await?
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn wait_for_space(&self) -> io::Result<()> {
        let socket = self.socket.try_clone()?.into();
        (pipe::Sender::from_owned_fd_unchecked(socket)?.writable()).await
    }

    /// Returns true at the end of the batch, or false once the socket has been full for `timeout_ms`.
    fn continue_batch(&self, requests: &mut [EncodedRequest], timeout_ms: u8) -> io::Result<bool> {
        requests.iter_mut().for_each(EncodedRequest::prepare);
        let parts = requests.iter().flat_map(EncodedRequest::list_parts);
        let mut slices = Vec::from_iter(parts.map(IoSlice::new));
        let mut slices = &mut slices[..];
        IoSlice::advance_slices(&mut slices, self.lock_written_bytes().unwrap_or(0));
        while !slices.is_empty() {
            match self.write_counted(slices) {
                Ok(byte_count) => IoSlice::advance_slices(&mut slices, byte_count),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let mut sources = [PollFd::new(self.socket.as_fd(), PollFlags::POLLOUT)];
                    if poll(&mut sources, timeout_ms) != Ok(1) {
                        return Ok(false);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn write_counted(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let mut written_bytes = self.lock_written_bytes();
        let byte_count = (&self.socket).write_vectored(slices)?;
        *written_bytes = written_bytes.map(|offset| offset + byte_count);
        (self.sent_bytes).fetch_add(byte_count as u64, Ordering::Relaxed);
        Ok(byte_count)
    }

    /// Sends an idle worker the descriptor of its function's shared memory.
    pub fn send_descriptor(&self, descriptor: BorrowedFd<'_>) -> io::Result<()> {
        let descriptors = [descriptor];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let slices = [IoSlice::new(b"\n")];
        sendmsg(&self.socket, &slices, &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// Returns whether the worker has read everything, in calls that have returned. `FIONREAD`
    /// would not wait for a call that has emptied the socket and is about to look for more.
    pub fn is_drained(&self) -> bool {
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
        recv(&self.worker_socket, &mut [0], flags).err() == Some(rustix::io::Errno::AGAIN)
    }

    /// Writes as much of the prepared `request` as the drained socket takes and the event
    /// loop may copy. Returns that byte count.
    pub fn write_early(&self, request: &EncodedRequest) -> usize {
        *self.lock_written_bytes() = None;
        let mut remaining_bytes = MAX_EVENT_LOOP_COPY_BYTES;
        let slices = Vec::from_iter(request.list_parts().map(|part| {
            let length = part.len().min(remaining_bytes);
            remaining_bytes -= length;
            IoSlice::new(&part[..length])
        }));
        (&self.socket).write_vectored(&slices).unwrap_or(0)
    }

    /// Empties the socket, which holds at most `max_bytes`, and returns how many bytes it held. The
    /// kernel runs this read wholly before or after each of the worker's.
    pub fn take_back(&self, max_bytes: usize) -> usize {
        let mut buffer = vec![0; max_bytes];
        recv(&self.worker_socket, &mut buffer[..], RecvFlags::DONTWAIT)
            .map_or(0, |(count, _)| count)
    }

    /// Waits for the worker's first byte. Returns both ends of a new socket if they come with it.
    pub async fn receive_replacement(&self) -> io::Result<Option<(UnixStream, UnixStream)>> {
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
        Ok((ends.next().map(Into::into)).zip(ends.next().map(Into::into)))
    }

    /// Returns whether the worker has read no byte of the current batch.
    pub fn is_unread(&self) -> bool {
        self.lock_written_bytes().is_some_and(|written_bytes| {
            rustix::io::ioctl_fionread(&self.worker_socket)
                .is_ok_and(|unread_bytes| unread_bytes >= written_bytes as u64)
        })
    }

    pub fn count_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Returns how many of [`Self::count_sent_bytes`] a worker without early requests may have read.
    pub fn count_read_bytes(&self) -> u64 {
        let _guard = self.lock_written_bytes();
        let unread_bytes = rustix::io::ioctl_fionread(&self.worker_socket).unwrap_or(0);
        self.count_sent_bytes().saturating_sub(unread_bytes)
    }

    /// Ends reads and writes as the worker's exit would, if the node had no duplicate of its end.
    pub fn disconnect_worker(&self) {
        let _ = self.worker_socket.shutdown(Shutdown::Both);
        // A write that waits for space wakes only when its own end is shut down.
        let _ = self.socket.shutdown(Shutdown::Write);
    }

    fn lock_written_bytes(&self) -> MutexGuard<'_, Option<usize>> {
        self.written_bytes.lock().expect("a write does not panic")
    }
}
