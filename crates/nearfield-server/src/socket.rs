//! TCP sockets and their options.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use nix::errno::Errno;
use nix::libc::{self, SO_RCVLOWAT, SOL_SOCKET, c_int};
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, Shutdown};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::runtime::{Direction, Registration};

/// A link between nodes closes after this long without a TCP acknowledgement. Dialing again
/// recovers from a partition sooner than TCP's exponential backoff, which could outlast a lease.
pub(crate) const NODE_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same limit for devices, which may be on a lossy radio link.
pub(crate) const DEVICE_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The kernel accepts no more than this beyond what it has sent. Further segments stay in the face's
/// queue, where small packets overtake them.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// With 64 KiB packets, as on loopback, the default receive window can shrink below one packet. The
/// sender then waits 200 ms for its probe timer. See `journal/one-host-latency.md`.
const MIN_RECEIVE_BUFFER_BYTES: c_int = 1 << 20;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A byte stream: TCP, TLS or an in-process pipe.
pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

pub type BoxedStream = Box<dyn Stream + Send>;

/// A connected TCP or Unix socket. Only the runtime in which it was created may poll it.
pub struct Socket(Registration);

impl Socket {
    /// `socket` must be non-blocking.
    pub fn new(socket: impl Into<OwnedFd>) -> io::Result<Self> {
        Registration::new(socket.into()).map(Self)
    }
}

impl AsyncRead for Socket {
    #[inline]
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.poll_operation(context, Direction::Read, |socket| {
            // SAFETY: `recv` writes only initialized bytes, the first `byte_count` of the slice.
            let byte_count = unsafe {
                let (_, byte_count) =
                    rustix::net::recv(socket, buffer.unfilled_mut(), RecvFlags::empty())?;
                buffer.assume_init(byte_count);
                byte_count
            };
            buffer.advance(byte_count);
            Ok(((), byte_count > 0 && buffer.remaining() > 0))
        })
    }
}

impl AsyncWrite for Socket {
    #[inline]
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_operation(context, Direction::Write, |socket| {
            Ok((
                rustix::net::send(socket, bytes, SendFlags::NOSIGNAL)?,
                false,
            ))
        })
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [bytes] = slices {
            return self.poll_write(context, bytes);
        }
        self.0.poll_operation(context, Direction::Write, |socket| {
            let control = &mut SendAncillaryBuffer::default();
            Ok((
                rustix::net::sendmsg(socket, slices, control, SendFlags::NOSIGNAL)?,
                false,
            ))
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.0, Shutdown::Write)?))
    }
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }
}

/// Raising the low-water mark grows the buffer, and restoring it does not shrink it. `SO_RCVBUF` would
/// end the kernel's automatic tuning, and is capped by `rmem_max`.
fn grow_receive_buffer(stream: &TcpStream) -> io::Result<()> {
    for byte_count in [MIN_RECEIVE_BUFFER_BYTES, 1] {
        let (value, size) = ((&raw const byte_count).cast(), size_of::<c_int>() as _);
        // SAFETY: `value` points to `size` bytes that outlive the call.
        Errno::result(unsafe {
            libc::setsockopt(stream.as_raw_fd(), SOL_SOCKET, SO_RCVLOWAT, value, size)
        })?;
    }
    Ok(())
}

fn configure_stream(stream: TcpStream, silence_timeout: Duration) -> io::Result<Socket> {
    let socket = SockRef::from(&stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    grow_receive_buffer(&stream)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(silence_timeout)
            .with_interval(silence_timeout / 2),
    )?;
    socket.set_tcp_user_timeout(Some(silence_timeout))?;
    Socket::new(stream.into_std()?)
}

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns the next connection, outlasting errors such as a full descriptor table.
pub(crate) async fn accept_stream(
    listener: &TcpListener,
    silence_timeout: Duration,
) -> (Socket, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                if let Ok(socket) = configure_stream(stream, silence_timeout) {
                    return (socket, address);
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

pub(crate) async fn connect_stream(
    address: &str,
    source_ip: Option<IpAddr>,
    silence_timeout: Duration,
) -> io::Result<Socket> {
    let mut last_error = io::Error::other(format!("{address} resolves to no address"));
    for resolved in tokio::net::lookup_host(address).await? {
        let socket = create_socket(resolved)?;
        if let Some(source_ip) = source_ip {
            socket.bind(SocketAddr::new(source_ip, 0))?;
        }
        match socket.connect(resolved).await {
            Ok(stream) => return configure_stream(stream, silence_timeout),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[test]
    fn receive_buffer_is_large_and_one_byte_wakes_its_reader() -> anyhow::Result<()> {
        crate::create_runtime()?.block_on(async {
            let listener = bind_listener("127.0.0.1:0".parse()?)?;
            let address = listener.local_addr()?.to_string();
            let mut writer = connect_stream(&address, None, NODE_SILENCE_TIMEOUT).await?;
            let (mut reader, _) = accept_stream(&listener, NODE_SILENCE_TIMEOUT).await;
            let buffer_bytes = SockRef::from(&reader.0).recv_buffer_size()?;
            assert!(buffer_bytes >= MIN_RECEIVE_BUFFER_BYTES as usize);
            writer.write_u8(7).await?;
            let byte = tokio::time::timeout(DEVICE_SILENCE_TIMEOUT, reader.read_u8()).await??;
            assert_eq!(byte, 7);
            Ok(())
        })
    }
}
