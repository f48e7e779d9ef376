//! A TCP stream that reports when its input arrived and how much of its output is unacknowledged.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use nix::libc;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use socket2::SockRef;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::net::UnixStream;

use super::connection_table::Entry;
use super::last_arrival::LastArrival;
use super::output::{OutputState, get_unacknowledged_bytes};
use super::timestamp::{ClockSample, TimestampConverter, limit_age};
use crate::read_turn::{BytesHandler, poll_unbuffered_turn};

/// Room for one `SCM_TIMESTAMPNS` message.
const CONTROL_BUFFER_BYTES: usize = 64;

/// A byte stream: TCP, TLS or an in-process pipe.
pub trait Stream: AsyncRead + AsyncWrite + Unpin {
    /// Returns the socket underneath, which a pipe lacks.
    fn get_socket(&self) -> Option<&Socket> {
        None
    }

    /// Lets the calling thread's runtime wait for that socket.
    fn move_to_current_runtime(&mut self) {}

    /// Reads about 128 KiB at most. Becomes ready with `false` when the stream has ended, or `true` when
    /// it may have more.
    fn poll_read_turn(
        &mut self,
        context: &mut Context<'_>,
        handle_bytes: BytesHandler<'_>,
    ) -> Poll<io::Result<bool>> {
        poll_unbuffered_turn(context, self, handle_bytes)
    }
}

pub type BoxedStream = Box<dyn Stream + Send>;

impl Stream for DuplexStream {}

impl Stream for UnixStream {}

impl<S: Stream + ?Sized> Stream for Box<S> {
    fn get_socket(&self) -> Option<&Socket> {
        (**self).get_socket()
    }

    fn move_to_current_runtime(&mut self) {
        (**self).move_to_current_runtime()
    }

    fn poll_read_turn(
        &mut self,
        context: &mut Context<'_>,
        handle_bytes: BytesHandler<'_>,
    ) -> Poll<io::Result<bool>> {
        (**self).poll_read_turn(context, handle_bytes)
    }
}

pub struct Socket {
    /// It precedes `stream`, so that the descriptor leaves the table before it is closed.
    pub(crate) table_entry: Option<Entry>,
    /// The registration of `stream` with a runtime, which it precedes for the same reason.
    readiness: AsyncFd<RawFd>,
    pub(crate) stream: TcpStream,
    pub(crate) last_arrival: LastArrival,
    pub(crate) output: Arc<OutputState>,
    pub(super) timestamps: TimestampConverter,
    is_write_blocked: bool,
}

impl Socket {
    /// `stream` must have `SO_TIMESTAMPNS`.
    pub(super) fn new(stream: tokio::net::TcpStream) -> io::Result<Self> {
        let (stream, now) = (stream.into_std()?, ClockSample::read_clocks());
        Ok(Self {
            table_entry: None,
            // SAFETY: a socket never replaces `stream`, and drops `readiness` first.
            readiness: unsafe { AsyncFd::register(stream.as_raw_fd()) }?,
            stream,
            last_arrival: LastArrival::new(now.time),
            output: Arc::default(),
            timestamps: TimestampConverter::new(now),
            is_write_blocked: false,
        })
    }

    /// Returns the bytes in the kernel that the peer's TCP has not acknowledged.
    pub(crate) fn get_unacknowledged_bytes(&self) -> usize {
        get_unacknowledged_bytes(self.stream.as_raw_fd())
    }

    /// Makes the close a reset, after which the kernel retransmits nothing.
    pub(crate) fn discard_output_on_close(&self) {
        let _ = SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
    }

    /// `is_drained` means that the read has emptied the socket, so it includes the latest input.
    pub(super) fn record_arrival(&mut self, timestamp: Option<SystemTime>, is_drained: bool) {
        let now = ClockSample::read_clocks();
        let mut arrival = timestamp.map_or(now.time, |timestamp| {
            self.timestamps.compute_arrival(now, timestamp)
        });
        if is_drained {
            arrival = limit_age(self.stream.as_fd(), now.time, arrival);
        }
        self.last_arrival.set_time(arrival);
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

/// Returns the kernel's timestamp of the last byte.
fn receive_bytes(stream: &TcpStream, output: &mut ReadBuf<'_>) -> io::Result<Option<SystemTime>> {
    // SAFETY: only the kernel accesses the slice, and it only writes.
    let bytes = unsafe { &mut *(output.unfilled_mut() as *mut [MaybeUninit<u8>] as *mut [u8]) };
    let mut slices = [IoSliceMut::new(bytes)];
    let mut control = ControlBuffer([0; CONTROL_BUFFER_BYTES]);
    let (descriptor, flags) = (stream.as_raw_fd(), MsgFlags::empty());
    let message = recvmsg::<()>(descriptor, &mut slices, Some(&mut control.0), flags)?;
    let timestamp = match message.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmTimestampns(timestamp)) => {
            Some(SystemTime::UNIX_EPOCH + Duration::from(timestamp))
        }
        _ => None,
    };
    let byte_count = message.bytes;
    // SAFETY: the kernel has written `byte_count` bytes.
    unsafe { output.assume_init(byte_count) };
    output.advance(byte_count);
    Ok(timestamp)
}

/// Aligned for a `cmsghdr`.
#[repr(align(8))]
struct ControlBuffer([u8; CONTROL_BUFFER_BYTES]);

impl Stream for Socket {
    fn get_socket(&self) -> Option<&Socket> {
        Some(self)
    }

    /// After a failure the previous runtime still waits for the socket, at the cost of a second wake-up.
    fn move_to_current_runtime(&mut self) {
        // SAFETY: as in `new`.
        if let Ok(readiness) = unsafe { AsyncFd::register(self.stream.as_raw_fd()) } {
            (self.readiness, self.is_write_blocked) = (readiness, false);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let capacity = output.remaining();
        loop {
            let mut readiness = ready!(self.readiness.poll_read_ready(context))?;
            if let Ok(timestamp) = readiness.try_io(|_| receive_bytes(&self.stream, output)) {
                // A short read has emptied the socket. Clearing its readiness saves a system call.
                if (1..capacity).contains(&output.remaining()) {
                    readiness.clear_ready();
                }
                self.record_arrival(timestamp?, output.remaining() > 0);
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// `writev` would raise SIGPIPE, which by default ends a C program that uses the client.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let slices = &slices[..slices.len().min(libc::UIO_MAXIOV as usize)];
        let socket = SockRef::from(&self.stream);
        let send = || socket.send_vectored_with_flags(slices, libc::MSG_NOSIGNAL);
        // A runtime learns that a new registration is writable only at its next poll.
        let mut outcome = match self.is_write_blocked {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => send(),
        };
        while (outcome.as_ref()).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            let Poll::Ready(mut readiness) = self.readiness.poll_write_ready(context)? else {
                self.is_write_blocked = true;
                return Poll::Pending;
            };
            outcome = readiness.try_io(|_| send()).unwrap_or(outcome);
        }
        self.is_write_blocked = false;
        Poll::Ready(outcome.map(|count| self.output.record_write(count)))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(match self.stream.shutdown(Shutdown::Write) {
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Ok(()),
            outcome => outcome,
        })
    }
}

#[cfg(test)]
mod tests {
    use nix::sys::signal::{SigSet, Signal};
    use nix::sys::signalfd::{SfdFlags, SignalFd};
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn write_to_a_closed_connection_raises_no_sigpipe() -> anyhow::Result<()> {
        // A blocked signal stays pending, although Rust's runtime ignores it.
        let signals = SigSet::from(Signal::SIGPIPE);
        signals.thread_block()?;
        let pending_signals = SignalFd::with_flags(&signals, SfdFlags::SFD_NONBLOCK)?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut socket =
            Socket::new(tokio::net::TcpStream::connect(listener.local_addr()?).await?)?;
        socket.shutdown().await?;
        let slices = [IoSlice::new(b"head"), IoSlice::new(b"body")];
        let errors = [
            socket.write(b"head").await,
            socket.write_vectored(&slices).await,
        ];
        for error in errors {
            assert_eq!(error.unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        }
        assert!(pending_signals.read_signal()?.is_none());
        Ok(())
    }
}
