//! A listening socket.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use tokio::net::TcpListener;

use super::connection_table::register_connection;
use super::timestamp::{ClockSample, TimestampConverter};
use super::{BoxedStream, Socket, TcpSettings, configure_stream, create_socket};

const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Acceptor {
    pub(super) listener: TcpListener,
    settings: TcpSettings,
    /// Precedes the input of every connection in the backlog.
    last_empty_backlog: Cell<ClockSample>,
}

impl AsFd for Acceptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}

impl Acceptor {
    pub(crate) fn bind(address: SocketAddr, settings: TcpSettings) -> io::Result<Self> {
        let socket = create_socket(address, settings)?;
        socket.set_reuseaddr(true)?;
        // The kernel then also stamps the input of a connection that has yet to be accepted.
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        socket.bind(address)?;
        Ok(Self {
            last_empty_backlog: ClockSample::read_clocks().into(),
            listener: socket.listen(LISTEN_BACKLOG)?,
            settings,
        })
    }

    pub(crate) fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Returns the next connection, outlasting errors such as a full descriptor table.
    pub(crate) async fn accept_stream(&self) -> (BoxedStream, SocketAddr) {
        let (mut socket, address) = self.accept_socket().await;
        socket.table_entry = Some(register_connection(address.ip(), &socket).await);
        (Box::new(socket), address)
    }

    pub(super) async fn accept_socket(&self) -> (Socket, SocketAddr) {
        loop {
            let connection = poll_fn(|context| {
                let now = ClockSample::read_clocks();
                let poll = self.listener.poll_accept(context);
                if poll.is_pending() {
                    self.last_empty_backlog.set(now);
                }
                poll
            });
            match connection.await {
                Ok((stream, address)) => {
                    if let Ok(mut socket) = configure_stream(stream, self.settings) {
                        socket.timestamps = TimestampConverter::new(self.last_empty_backlog.get());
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
}
