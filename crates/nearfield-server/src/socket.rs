//! TCP sockets and their options.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// A link between nodes closes after this long without a TCP acknowledgement. Dialing again
/// recovers from a partition sooner than TCP's exponential backoff, which could outlast a lease.
pub(crate) const NODE_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same limit for devices, which may be on a lossy radio link.
pub(crate) const DEVICE_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A byte stream: TCP, TLS or an in-process pipe.
pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

pub type BoxedStream = Box<dyn Stream + Send>;

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }
}

fn configure_stream(stream: &TcpStream, silence_timeout: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(silence_timeout)
            .with_interval(silence_timeout / 2),
    )?;
    socket.set_tcp_user_timeout(Some(silence_timeout))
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
) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, address)) if configure_stream(&stream, silence_timeout).is_ok() => {
                return (stream, address);
            }
            Ok(_) => {}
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
) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other(format!("{address} resolves to no address"));
    for resolved in tokio::net::lookup_host(address).await? {
        let socket = create_socket(resolved)?;
        if let Some(source_ip) = source_ip {
            socket.bind(SocketAddr::new(source_ip, 0))?;
        }
        match socket.connect(resolved).await {
            Ok(stream) => return configure_stream(&stream, silence_timeout).map(|()| stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}
