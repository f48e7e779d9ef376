//! Connections between compute nodes for bulk data, which no event loop reads or writes.
//!
//! One begins like any link between nodes, and then moves to a thread of its own with a low priority.

mod pacing;

use std::io;
use std::net::{Shutdown, TcpStream};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::future::LocalBoxFuture;
use nearfield_wire::Role;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::timeout;

pub use self::pacing::BulkPacing;
use self::pacing::{PIECE_BYTES, RoundTrips, set_receiver_busy};
use crate::handshake::{self, HANDSHAKE_TIMEOUT, NodeConnection};
use crate::{BoxedStream, LocalNode, Runtime, create_runtime};

/// Either end may compare or write many files between two frames. Keepalives notice a dead host sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_FRAME_BYTES: usize = 256 << 20;
/// Added to the thread's nice value, so that it does not take a core from a request.
const NICE_INCREMENT: i32 = 10;

pub(crate) type BulkHandler = Box<dyn Fn(BulkConnection) -> LocalBoxFuture<'static, ()>>;

/// An authenticated connection that has yet to leave the event loop.
pub struct BulkConnection(NodeConnection);

impl LocalNode {
    /// Runs `handler` for each bulk connection that a compute node opens. Only the first call counts.
    pub fn accept_bulk_connections(&self, handler: impl AsyncFn(BulkConnection) + 'static) {
        let handler = Rc::new(handler);
        self.bulk_handler.get_or_init(|| {
            Box::new(move |connection| {
                let handler = handler.clone();
                Box::pin(async move { handler(connection).await })
            })
        });
    }

    pub async fn connect_bulk(&self, name: &str, address: &str) -> io::Result<BulkConnection> {
        let stream = Box::new(handshake::dial_node(self, address).await?);
        let handshake = handshake::connect_node(self, name, address, stream, true);
        Ok(BulkConnection(
            timeout(HANDSHAKE_TIMEOUT, handshake).await??,
        ))
    }

    /// Returns when the handler has ended, or the peer's certificate is revoked.
    pub(crate) async fn serve_bulk(&self, mut connection: NodeConnection) -> io::Result<()> {
        let Some(handler) =
            (self.bulk_handler.get()).filter(|_| connection.peer.role == Role::Compute)
        else {
            return Err(io::Error::other("only compute nodes exchange bulk data"));
        };
        let certificate = connection.certificate.take();
        let revocation = async {
            match self.authenticator.as_ref().zip(certificate) {
                Some((authenticator, certificate)) => {
                    authenticator.wait_until_revoked(&certificate).await
                }
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            error = revocation => Err(io::Error::other(error)),
            () = handler(BulkConnection(connection)) => Ok(()),
        }
    }
}

/// Ends the connection when it is dropped, whichever thread uses that.
struct ShutdownGuard(Arc<TcpStream>);

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

impl BulkConnection {
    /// Runs `work` on a new thread. Dropping the future ends the connection.
    pub async fn run_on_thread<T: Send + 'static>(
        self,
        pacing: Arc<BulkPacing>,
        work: impl FnOnce(BulkStream) -> T + Send + 'static,
    ) -> io::Result<T> {
        let NodeConnection {
            mut stream, peer, ..
        } = self.0;
        let socket = (stream.get_socket()).expect("a link between nodes has a socket");
        let guard = ShutdownGuard(Arc::new(socket.stream.try_clone()?));
        let socket = guard.0.clone();
        // The timeout of a link would also end a connection whose receiver pauses.
        SockRef::from(&*socket).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
        let (sender, receiver) = oneshot::channel();
        let run = move || {
            // SAFETY: `nice` takes no pointer. On Linux it affects only the calling thread.
            unsafe { nix::libc::nice(NICE_INCREMENT) };
            let runtime = create_runtime()?;
            runtime.block_on(async { stream.move_to_current_runtime() });
            Ok(work(BulkStream {
                stream,
                runtime,
                socket,
                pacing,
                peer_name: peer.name,
                round_trips: RoundTrips::default(),
            }))
        };
        std::thread::Builder::new()
            .name("bulk".into())
            .spawn(move || sender.send(run()).is_ok())?;
        receiver.await.expect("a panic aborts the process")
    }
}

/// Exchanges frames with blocking calls, at the rate that [`BulkPacing`] allows.
pub struct BulkStream {
    stream: BoxedStream,
    runtime: Runtime,
    /// The socket under `stream`.
    socket: Arc<TcpStream>,
    pacing: Arc<BulkPacing>,
    peer_name: String,
    round_trips: RoundTrips,
}

impl BulkStream {
    pub fn send_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let header = (u32::try_from(frame.len()).map_err(io::Error::other)?).to_be_bytes();
        let mut bytes = Buf::chain(&header[..], frame);
        while bytes.has_remaining() {
            let mut piece = Buf::take(&mut bytes, PIECE_BYTES);
            let (name, length) = (&self.peer_name, piece.remaining());
            (self.pacing).wait_to_send(name, &self.socket, &mut self.round_trips, length)?;
            let write = async {
                self.stream.write_all_buf(&mut piece).await?;
                self.stream.flush().await
            };
            (self.runtime).block_on(async { timeout(IDLE_TIMEOUT, write).await? })?;
        }
        Ok(())
    }

    pub fn receive_frame(&mut self) -> io::Result<Bytes> {
        set_receiver_busy(&self.socket, false)?;
        let (stream, socket) = (&mut self.stream, SockRef::from(&*self.socket));
        let read = async {
            let length = stream.read_u32().await? as usize;
            if length > MAX_FRAME_BYTES {
                let message = format!("a frame has {length} bytes; the limit is {MAX_FRAME_BYTES}");
                return Err(io::Error::other(message));
            }
            let mut frame = Vec::with_capacity(length);
            while frame.len() < length {
                let mut remainder = (&mut *stream).take((length - frame.len()) as u64);
                if remainder.read_buf(&mut frame).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                // The sender would take a delayed acknowledgement for a queue in the network.
                socket.set_tcp_quickack(true)?;
            }
            Ok(frame)
        };
        let frame = (self.runtime).block_on(async { timeout(IDLE_TIMEOUT, read).await? })?;
        set_receiver_busy(&self.socket, true)?;
        self.pacing.wait_after_receive(frame.len());
        Ok(frame.into())
    }
}
