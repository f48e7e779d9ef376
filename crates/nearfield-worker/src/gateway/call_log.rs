//! The calls of one run that lack a reply, or whose reply another run might not get.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::rc::{Rc, Weak};
use std::time::Instant;

use nearfield_transport::LoopbackListener;
use nearfield_wire::{ErrorCode, Failure};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::gateway::ChildRequest;
use crate::gateway::reply_receipt::ReplyReceipt;

/// A call whose reply another run might not get.
#[derive(Clone, Debug)]
pub struct UnsettledCall {
    /// Completes "the error is not saved, because".
    pub description: String,
    /// The function has been sent a failure that is no refusal.
    pub has_failed: bool,
}

impl UnsettledCall {
    pub(crate) fn new(description: String) -> Self {
        Self {
            description,
            has_failed: false,
        }
    }
}

/// The key that a call shares with its repetitions, and a sequence number.
pub(crate) type CallId = (Vec<u8>, u64);

struct OpenCall {
    callee: String,
    /// The work that the call waits for.
    child: Option<ChildRequest>,
    /// `None` once the function no longer waits.
    deadline: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct CallLog {
    open_calls: RefCell<BTreeMap<CallId, OpenCall>>,
    pub call_count: Cell<u64>,
    /// The function has been sent an error that every run would get.
    pub has_callee_error: Cell<bool>,
    /// The HTTP connections that have delivered no request.
    pub unused_connection_count: Cell<usize>,
    /// The connections in its backlog have delivered no request either.
    pub http_listener: RefCell<Weak<LoopbackListener>>,
    /// No later reply clears it, since the function may already have acted on it.
    unsettled_call: RefCell<Option<UnsettledCall>>,
    /// The latest failure that no outage causes, but that another run might not get.
    refusal: RefCell<Option<UnsettledCall>>,
    /// Of a connection that has been closed.
    unread_reply: RefCell<Option<UnsettledCall>>,
    receipts: RefCell<Vec<Weak<ReplyReceipt>>>,
}

impl CallLog {
    pub fn open_call(&self, key: Vec<u8>, callee: &str, deadline: Instant) -> CallId {
        self.call_count.update(|count| count + 1);
        let id = (key, self.call_count.get());
        let call = OpenCall {
            callee: callee.into(),
            child: None,
            deadline: Some(deadline),
        };
        self.open_calls.borrow_mut().insert(id.clone(), call);
        id
    }

    pub fn set_child(&self, id: &CallId, child: ChildRequest) {
        if let Some(call) = self.open_calls.borrow_mut().get_mut(id) {
            call.child = Some(child);
        }
    }

    /// The call stays open, but no longer counts as progress.
    pub fn abandon_call(&self, id: &CallId) {
        if let Some(call) = self.open_calls.borrow_mut().get_mut(id) {
            call.deadline = None;
        }
    }

    pub fn close_call(&self, id: &CallId) {
        self.open_calls.borrow_mut().remove(id);
    }

    /// Closes the call, and its copies from a retransmission or a failover.
    pub fn close_repeated_calls(&self, (key, _): &CallId) {
        let ids = (key.clone(), 0)..=(key.clone(), u64::MAX);
        let mut calls = self.open_calls.borrow_mut();
        calls.extract_if(ids, |_, _| true).for_each(drop);
    }

    pub fn record_failure(&self, callee: &str, failure: &Failure) {
        use ErrorCode::{Forbidden, MissingBlob, NotFound};
        let description = format!(
            "its call of {callee:.200} got {:.1000}",
            failure.to_string()
        );
        if matches!(failure.code, Forbidden | MissingBlob | NotFound) {
            return self.record_refusal(description);
        }
        self.record_unsettled_call(UnsettledCall {
            description,
            has_failed: true,
        });
    }

    pub fn record_refusal(&self, description: String) {
        self.refusal.replace(Some(UnsettledCall::new(description)));
    }

    pub fn find_refusal(&self) -> Option<UnsettledCall> {
        self.refusal.borrow().clone()
    }

    /// Keeps the latest failure, or else the latest call.
    pub fn record_unsettled_call(&self, call: UnsettledCall) {
        let calls = self.unsettled_call.take().into_iter().chain([call]);
        (self.unsettled_call).replace(calls.max_by_key(|call| call.has_failed));
    }

    pub fn record_unread_reply(&self, call: UnsettledCall) {
        self.unread_reply.replace(Some(call));
    }

    pub fn add_receipt(&self, receipt: &Rc<ReplyReceipt>) {
        let mut receipts = self.receipts.borrow_mut();
        receipts.retain(|receipt| receipt.strong_count() > 0);
        receipts.push(Rc::downgrade(receipt));
    }

    pub fn find_unsettled_call(&self) -> Option<UnsettledCall> {
        if let Some(call) = &*self.unsettled_call.borrow() {
            return Some(call.clone());
        }
        if let Some(OpenCall { callee, .. }) = self.open_calls.borrow().values().next() {
            let description = format!("its call of {callee:.200} had no outcome yet");
            return Some(UnsettledCall::new(description));
        }
        None
    }

    pub fn has_unaccepted_connection(&self) -> bool {
        (self.http_listener.borrow().upgrade()).is_some_and(|listener| {
            let mut sources = [PollFd::new(listener.as_fd(), PollFlags::POLLIN)];
            poll(&mut sources, PollTimeout::ZERO) == Ok(1)
        })
    }

    /// Returns a sign of an HTTP client's timeout that some clients also leave without one.
    pub fn find_suspected_timeout(&self) -> Option<UnsettledCall> {
        if self.unused_connection_count.get() > 0 || self.has_unaccepted_connection() {
            let description = "it connected for a call that had no outcome yet";
            return Some(UnsettledCall::new(description.into()));
        }
        (self.receipts.borrow().iter())
            .find_map(|receipt| receipt.upgrade()?.find_unread_reply())
            .or_else(|| self.unread_reply.borrow().clone())
    }

    pub fn has_open_call(&self) -> bool {
        !self.open_calls.borrow().is_empty()
    }

    pub fn has_awaited_call(&self) -> bool {
        let now = Some(Instant::now());
        (self.open_calls.borrow().values()).any(|call| call.deadline > now)
    }

    pub fn list_awaited_children(&self) -> Vec<ChildRequest> {
        let calls = self.open_calls.borrow();
        Vec::from_iter(calls.values().filter_map(|call| call.child.clone()))
    }
}
