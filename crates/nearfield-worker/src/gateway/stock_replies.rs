//! Tells whether a process's next run could take a reply to an earlier run's call for its own.
//!
//! A stock NDN client matches replies by name, which has no version, and may read its socket only
//! while it waits for a call. No reply can be taken back, so such a process must be replaced.

use std::cell::Cell;
use std::io;
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::rc::Rc;

use nearfield_wire::Packet;

use crate::gateway::reply_receipt::query_peer_unread_bytes;

/// The replies on one NDN connection.
pub(crate) struct StockReplies {
    /// A duplicate of the gateway's end of the connection.
    socket: TcpStream,
    has_reply: Cell<bool>,
    /// The frames for the function that are not yet in its socket.
    pub unsent_frame_count: Cell<usize>,
    has_failure: Cell<bool>,
}

impl StockReplies {
    pub fn new(socket: impl AsFd) -> io::Result<Rc<Self>> {
        Ok(Rc::new(Self {
            socket: socket.as_fd().try_clone_to_owned()?.into(),
            has_reply: Cell::default(),
            unsent_frame_count: Cell::default(),
            has_failure: Cell::default(),
        }))
    }

    /// Records a frame for a stock client.
    pub fn record_reply(&self, frame: &[u8]) {
        self.has_reply.set(true);
        let is_failure = matches!(Packet::parse(frame), Ok(Packet::Nack(_)));
        self.has_failure.update(|has| has || is_failure);
    }

    /// After concurrent calls, a reply may also wait in the client's own buffer, which the kernel
    /// cannot report. That reply is wrong if it is a failure, or the next run has another binding.
    pub fn may_have_stale_reply(&self, has_concurrent_calls: bool, is_new_binding: bool) -> bool {
        if !self.has_reply.get() {
            return false;
        }
        let unread_byte_count = query_peer_unread_bytes(&self.socket);
        let may_be_buffered = has_concurrent_calls || unread_byte_count.is_none();
        self.unsent_frame_count.get() > 0
            || unread_byte_count > Some(0)
            || (may_be_buffered && (is_new_binding || self.has_failure.get()))
    }
}
