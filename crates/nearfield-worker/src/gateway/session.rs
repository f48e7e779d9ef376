//! The state that the connections of one function process share.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use nearfield_transport::{BoxedStream, LoopbackTls};
use nearfield_wire::{ErrorCode, Failure};
use tokio::sync::watch;

use super::edges::Edge;
use super::parent::{CallRequest, ChildCall};
use super::stock_replies::StockReplies;
use super::{Gateway, ParentRun};

/// Each leads to another edge router, so that a client can leave one that is silent or draining.
pub const NDN_LISTENER_COUNT: usize = 2;

/// What the connections of one process share.
pub(crate) struct Session {
    pub gateway: Rc<Gateway>,
    /// With TLS, it keeps the host's other processes out.
    pub token: String,
    pub run: RefCell<Weak<ParentRun>>,
    /// Changes when a run ends while one of its calls is pending.
    pub run_ends: watch::Sender<()>,
    /// The latest forbidden call. A worker without `calls` gets its next request early, so the call
    /// may belong to the next run.
    pub forbidden_call: Cell<Option<Failure>>,
    /// The edge router of each NDN listener's latest connection.
    pub listener_edges: RefCell<[Weak<Edge>; NDN_LISTENER_COUNT]>,
    /// One for each open NDN connection.
    pub stock_replies: RefCell<Vec<Weak<StockReplies>>>,
    /// Of the run that has made the latest call.
    pub latest_version: RefCell<Bytes>,
    /// Some run has had several calls pending at once.
    pub has_concurrent_calls: Cell<bool>,
}

impl Session {
    /// Returns the certificate and the expected token, in a cluster with credentials.
    pub fn get_credentials(&self) -> Option<(&LoopbackTls, &str)> {
        Some((&self.gateway.tls.as_ref()?.0, &self.token))
    }

    /// Connects the NDN listener `index` to an edge router, if possible not to that of the other listener.
    pub async fn connect_edge(&self, index: usize) -> Option<(Rc<Edge>, BoxedStream)> {
        let other_edge = self.listener_edges.borrow()[(index + 1) % NDN_LISTENER_COUNT].clone();
        let (edge, stream) = self.gateway.edges.connect_ndn(index, other_edge).await?;
        self.listener_edges.borrow_mut()[index] = Rc::downgrade(&edge);
        Some((edge, stream))
    }

    pub fn begin_call(&self, request: CallRequest) -> Result<ChildCall, Failure> {
        let call = self.get_run().and_then(|run| {
            self.latest_version.replace(run.version.clone());
            (self.has_concurrent_calls).update(|has| has || run.pending_call_count.get() > 0);
            run.begin_call(request, &self.run_ends)
        });
        call.inspect_err(|failure| {
            if failure.code == ErrorCode::Forbidden {
                self.forbidden_call.set(Some(failure.clone()));
            }
        })
    }

    fn get_run(&self) -> Result<Rc<ParentRun>, Failure> {
        self.run.borrow().upgrade().ok_or_else(|| {
            let message = "a function may call another only while it runs a request, which binds the versions of its `calls`";
            Failure::new(ErrorCode::Forbidden, message)
        })
    }
}
