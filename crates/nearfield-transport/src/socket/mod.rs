//! TCP sockets and their options.

mod acceptor;
mod connection_table;
mod last_arrival;
mod output;
mod resolver;
mod stream;
mod timestamp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use nix::errno::Errno;
use nix::libc::{self, SO_RCVLOWAT, SOL_SOCKET, c_int};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

#[cfg(any(feature = "server", test))]
pub(crate) use self::acceptor::Acceptor;
pub use self::last_arrival::LastArrival;
pub(crate) use self::output::get_unacknowledged_bytes;
pub use self::output::wait_until_output_acknowledged;
#[cfg(feature = "server")]
pub(crate) use self::output::{FlushTracker, OutputState, QueuedOutput};
pub use self::resolver::resolve_address;
pub use self::stream::{BoxedStream, Socket, Stream};

#[derive(Clone, Copy)]
pub(crate) struct TcpSettings {
    /// `TCP_USER_TIMEOUT`: the connection closes after this long without an acknowledgement.
    silence_timeout: Duration,
    /// `TCP_KEEPIDLE`: the kernel probes after this long without input. It repeats a lost probe only
    /// until `silence_timeout` has passed since that input.
    keepalive_delay: Duration,
    /// `None` keeps the host's default.
    congestion_control: Option<&'static str>,
}

/// Dialing again recovers from a partition sooner than TCP's exponential backoff, which could outlast
/// a lease. That leaves no time for a second probe, so the dialer sends keepalives as data, which TCP
/// retransmits. The kernel probes only when those have stopped.
pub(crate) const NODE_TCP_SETTINGS: TcpSettings = TcpSettings {
    silence_timeout: Duration::from_secs(2),
    keepalive_delay: Duration::from_secs(3),
    // BBR can stall a burst for tens of milliseconds. Reno is the only algorithm that every kernel
    // lets an unprivileged process choose. See `journal/idle-links.md`.
    congestion_control: Some("reno"),
};
/// A device may be on a lossy radio link, so it gets ten probes.
pub(crate) const DEVICE_TCP_SETTINGS: TcpSettings = TcpSettings {
    silence_timeout: Duration::from_secs(60),
    keepalive_delay: Duration::from_secs(50),
    // A device may restart slow start after idleness, in which case Reno is slower than BBR.
    congestion_control: None,
};
const KEEPALIVE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel accepts no more than this beyond what it has sent. Further segments stay in the face's
/// queue, where small packets overtake them.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// With 64 KiB packets, as on loopback, the default receive window can shrink below one packet. The
/// sender then waits 200 ms for its probe timer. See `journal/one-host-latency.md`.
const MIN_RECEIVE_BUFFER_BYTES: c_int = 1 << 20;
/// A host name's next address is tried after this long without an answer.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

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

fn configure_stream(stream: TcpStream, settings: TcpSettings) -> io::Result<Socket> {
    let socket = SockRef::from(&stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    grow_receive_buffer(&stream)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(settings.keepalive_delay)
            .with_interval(KEEPALIVE_PROBE_INTERVAL),
    )?;
    socket.set_tcp_user_timeout(Some(settings.silence_timeout))?;
    setsockopt(&stream, sockopt::ReceiveTimestampns, &true)?;
    Socket::new(stream)
}

fn create_socket(address: SocketAddr, settings: TcpSettings) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    // This must precede the handshake. A connection that starts with BBR stays paced under any later
    // algorithm, which arms a kernel timer for each burst and delays its second half.
    if let Some(algorithm) = settings.congestion_control {
        SockRef::from(&socket).set_tcp_congestion(algorithm.as_bytes())?;
    }
    Ok(socket)
}

/// Resolves `address` and connects to one of its IP addresses. `connect_timeout` applies to each of
/// them, and does not cover the name lookup, which the resolver's own timeouts bound.
pub(crate) async fn connect_stream(
    address: &str,
    source_ip: Option<IpAddr>,
    connect_timeout: Duration,
    settings: TcpSettings,
) -> io::Result<Socket> {
    let attempts = resolve_address(address)
        .await?
        .into_iter()
        .map(|address| async move {
            let socket = create_socket(address, settings)?;
            if let Some(ip) = source_ip.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
                socket.bind((ip, 0).into())?;
            }
            timeout(connect_timeout, socket.connect(address)).await?
        });
    configure_stream(race_attempts(attempts).await?, settings)
}

/// Returns the first success, or else the last error. Each attempt starts when an earlier one has
/// failed, or [`ATTEMPT_DELAY`] after the previous one, as in RFC 8305.
async fn race_attempts<T>(
    mut attempts: impl Iterator<Item = impl Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let mut pending_attempts = FuturesUnordered::new();
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host name has no address");
    loop {
        pending_attempts.extend(attempts.next());
        match timeout(ATTEMPT_DELAY, pending_attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    async fn connect_pair(settings: TcpSettings) -> anyhow::Result<[Socket; 2]> {
        let listener = Acceptor::bind("127.0.0.1:0".parse()?, settings)?;
        let address = listener.get_address()?.to_string();
        let dialer = connect_stream(&address, None, TEST_TIMEOUT, settings).await?;
        Ok([dialer, listener.accept_socket().await.0])
    }

    #[tokio::test]
    async fn node_link_uses_reno() -> anyhow::Result<()> {
        for socket in connect_pair(NODE_TCP_SETTINGS).await? {
            let algorithm = SockRef::from(&socket.stream).tcp_congestion()?;
            assert!(algorithm.starts_with(b"reno"));
        }
        Ok(())
    }

    #[tokio::test]
    async fn node_listener_selects_reno_before_any_handshake() -> anyhow::Result<()> {
        let listener = Acceptor::bind("127.0.0.1:0".parse()?, NODE_TCP_SETTINGS)?;
        let algorithm = SockRef::from(&listener.listener).tcp_congestion()?;
        assert!(algorithm.starts_with(b"reno"));
        Ok(())
    }

    #[tokio::test]
    async fn race_skips_silent_and_refusing_addresses() {
        let attempts = (0..3).map(|index| async move {
            match index {
                0 => std::future::pending().await,
                1 => Err(io::ErrorKind::ConnectionRefused.into()),
                _ => Ok(index),
            }
        });
        assert_eq!(race_attempts(attempts).await.unwrap(), 2);
    }

    #[tokio::test]
    async fn race_returns_the_last_error() {
        let attempts = [io::ErrorKind::TimedOut, io::ErrorKind::ConnectionRefused]
            .map(|kind| async move { io::Result::<()>::Err(kind.into()) });
        let error = race_attempts(attempts.into_iter()).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn device_connection_repeats_keepalive_probes() -> anyhow::Result<()> {
        for socket in connect_pair(DEVICE_TCP_SETTINGS).await? {
            let socket = SockRef::from(&socket.stream);
            let fifth_probe_time =
                socket.tcp_keepalive_time()? + 4 * socket.tcp_keepalive_interval()?;
            assert!(Some(fifth_probe_time) < socket.tcp_user_timeout()?);
        }
        Ok(())
    }

    #[test]
    fn receive_buffer_is_large_and_one_byte_wakes_its_reader() -> anyhow::Result<()> {
        crate::create_runtime()?.block_on(async {
            let listener = Acceptor::bind("127.0.0.1:0".parse()?, NODE_TCP_SETTINGS)?;
            let address = listener.get_address()?.to_string();
            let mut writer =
                connect_stream(&address, None, TEST_TIMEOUT, NODE_TCP_SETTINGS).await?;
            let (mut reader, _) = listener.accept_socket().await;
            for socket in [&reader, &writer] {
                let buffer_bytes = SockRef::from(&socket.stream).recv_buffer_size()?;
                assert!(buffer_bytes >= MIN_RECEIVE_BUFFER_BYTES as usize);
            }
            writer.write_u8(7).await?;
            let byte = tokio::time::timeout(TEST_TIMEOUT, reader.read_u8()).await??;
            assert_eq!(byte, 7);
            Ok(())
        })
    }

    #[test]
    fn arrival_precedes_a_late_read() -> anyhow::Result<()> {
        crate::create_runtime()?.block_on(async {
            let pause = Duration::from_millis(200);
            let listener = Acceptor::bind("127.0.0.1:0".parse()?, DEVICE_TCP_SETTINGS)?;
            let address = listener.get_address()?.to_string();
            let mut writer =
                connect_stream(&address, None, TEST_TIMEOUT, DEVICE_TCP_SETTINGS).await?;
            // The kernel starts its timestamps shortly after the first socket asks for them.
            tokio::time::sleep(pause).await;
            let sent_at = crate::read_clock();
            writer.write_u8(7).await?;
            tokio::time::sleep(pause).await;
            let accepted_at = crate::read_clock();
            let (mut reader, _) = listener.accept_stream().await;
            reader.read_u8().await?;
            let arrival = reader.get_socket().unwrap().last_arrival.get_time();
            assert!((sent_at..accepted_at - pause / 2).contains(&arrival));
            Ok(())
        })
    }
}
