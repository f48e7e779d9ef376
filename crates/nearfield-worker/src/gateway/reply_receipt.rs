//! Finds out whether a function has read the reply to its latest call on an HTTP connection.
//!
//! An HTTP client does not disclose its timeout. But its socket is on this host, so the kernel knows
//! whether it has unread bytes, and resets the connection if it is closed with any.

use std::cell::RefCell;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::rc::{Rc, Weak};
use std::time::Duration;

use nix::libc;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

use crate::gateway::parent::ChildCall;
use crate::gateway::{ParentRun, UnsettledCall};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct ReplyReceipt {
    /// A duplicate of the gateway's end of the connection.
    socket: TcpStream,
    /// The parent and the callee of the latest call.
    latest_call: RefCell<(Weak<ParentRun>, String)>,
}

impl ReplyReceipt {
    pub fn new(socket: impl AsFd) -> io::Result<Rc<Self>> {
        Ok(Rc::new(Self {
            socket: socket.as_fd().try_clone_to_owned()?.into(),
            latest_call: RefCell::default(),
        }))
    }

    pub fn expect_reply(self: &Rc<Self>, call: &ChildCall) {
        let latest_call = (Weak::clone(&call.parent), call.function.clone());
        let (previous_parent, _) = self.latest_call.replace(latest_call);
        if !previous_parent.ptr_eq(&call.parent)
            && let Some(parent) = call.get_parent()
        {
            parent.calls.add_receipt(self);
        }
    }

    pub fn find_unread_reply(&self) -> Option<UnsettledCall> {
        let (_, callee) = &*self.latest_call.borrow();
        // In this order, a close between the two checks cannot hide unread bytes.
        (self.has_unread_bytes() || self.is_reset()).then(|| {
            UnsettledCall::new(format!("it did not read the whole reply of {callee:.200}"))
        })
    }

    /// Records the final state once the function has read the reply, closed its socket or ended
    /// the run. This must precede a shutdown, which would look like a reset.
    pub async fn wait_until_read(&self) {
        let mut interval = MIN_POLL_INTERVAL;
        while self.get_parent().is_some() && self.has_unread_bytes() {
            tokio::time::sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(2 * interval);
        }
        self.record_final_state();
    }

    fn record_final_state(&self) {
        if let Some(parent) = self.get_parent()
            && let Some(call) = self.find_unread_reply()
        {
            parent.calls.record_unread_reply(call);
        }
        self.latest_call.take();
    }

    fn get_parent(&self) -> Option<Rc<ParentRun>> {
        self.latest_call.borrow().0.upgrade()
    }

    fn is_reset(&self) -> bool {
        self.socket.peer_addr().is_err()
    }

    /// The query fails if the function's socket no longer exists, or the kernel lacks `tcp_diag`.
    fn has_unread_bytes(&self) -> bool {
        query_peer_unread_bytes(&self.socket).is_some_and(|byte_count| byte_count > 0)
    }
}

impl Drop for ReplyReceipt {
    fn drop(&mut self) {
        self.record_final_state();
    }
}

/// Returns the length of the receive queue of `socket`'s local IPv4 peer. See `sock_diag(7)`.
pub(crate) fn query_peer_unread_bytes(socket: &TcpStream) -> Option<u32> {
    const SOCK_DIAG_BY_FAMILY: [u8; 2] = 20_u16.to_ne_bytes();
    const REQUEST_BYTES: u32 = 72;
    const RQUEUE_OFFSET: usize = 72;
    let (SocketAddr::V4(local), SocketAddr::V4(peer)) =
        (socket.local_addr().ok()?, socket.peer_addr().ok()?)
    else {
        return None;
    };
    let request = [
        // `nlmsghdr`: length, type, flags, sequence number and port.
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY,
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        // `inet_diag_req_v2`: family, protocol, extensions, padding and states.
        &[libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &[u8::MAX; 4],
        // `inet_diag_sockid`: ports, addresses of 16 bytes, interface and `INET_DIAG_NOCOOKIE`.
        &peer.port().to_be_bytes(),
        &local.port().to_be_bytes(),
        &peer.ip().octets(),
        &[0; 12],
        &local.ip().octets(),
        &[0; 12],
        &[0; 4],
        &[u8::MAX; 8],
    ];
    let protocol = Some(netlink::SOCK_DIAG);
    let kernel = net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        protocol,
    )
    .ok()?;
    net::send(&kernel, &request.concat(), SendFlags::empty()).ok()?;
    let mut response = [0; RQUEUE_OFFSET + size_of::<u32>()];
    net::recv(&kernel, &mut response, RecvFlags::DONTWAIT).ok()?;
    (response[4..6] == SOCK_DIAG_BY_FAMILY).then_some(u32::from_ne_bytes(*response.last_chunk()?))
}
