//! A compute node's proxy for the calls that its functions make.
//!
//! Each function process gets loopback listeners of its own, which it takes for edge routers. The
//! listener identifies the run, so no client needs to know about runs. The gateway gives each call
//! the run's binding, priority, caller and remaining time, and sees each reply before the function
//! does. See `journal/calls-from-functions.md`.
//!
//! This module knows neither the scheduler nor how processes run.

mod body_budget;
mod call_log;
mod child_request;
mod edge_health;
mod edges;
mod endpoint;
mod error_delay;
mod event_stream;
mod http;
mod http_body;
mod http_failover;
mod http_pool;
mod ndn;
mod parent;
mod reply_receipt;
mod session;
mod stock_replies;
mod suspected_timeouts;
mod websocket;

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use nearfield_transport::LoopbackTls;
use nearfield_wire::Identity;
use nearfield_wire::config::NodeConfig;

use crate::gateway::body_budget::BodyBudget;
pub use crate::gateway::call_log::UnsettledCall;
pub use crate::gateway::child_request::ChildRequest;
use crate::gateway::edges::EdgeList;
pub use crate::gateway::edges::{Edges, MAX_EDGE_COUNT};
pub use crate::gateway::endpoint::Endpoint;
use crate::gateway::error_delay::InterruptedRequests;
pub use crate::gateway::parent::ParentRun;
use crate::gateway::suspected_timeouts::SuspectedTimeouts;

pub struct Gateway {
    edges: EdgeList,
    body_budget: BodyBudget,
    /// In a cluster with credentials: the listeners' certificate, and the file of its authority.
    tls: Option<(LoopbackTls, PathBuf)>,
    /// By execution ID. The members of a batch share one.
    runs: RefCell<HashMap<u64, Rc<ParentRun>>>,
    /// By execution ID.
    identities: RefCell<HashMap<u64, Identity>>,
    suspected_timeouts: RefCell<SuspectedTimeouts>,
    interrupted_requests: RefCell<InterruptedRequests>,
}

impl Gateway {
    pub fn new(edges: Edges, tls: Option<(LoopbackTls, PathBuf)>) -> Rc<Self> {
        let runs = RefCell::default();
        Rc::new(Self {
            edges: EdgeList::new(edges),
            body_budget: BodyBudget::new(),
            tls,
            runs,
            identities: RefCell::default(),
            suspected_timeouts: RefCell::default(),
            interrupted_requests: RefCell::default(),
        })
    }

    /// Opens later connections to `nodes`. Those that are open stay.
    pub fn replace_edges(&self, nodes: Vec<NodeConfig>) {
        self.edges.replace_nodes(nodes);
    }

    pub fn begin_run(&self, executions: impl IntoIterator<Item = (u64, Identity)>, run: ParentRun) {
        let run = Rc::new(run);
        for (id, identity) in executions {
            if self.interrupted_requests.borrow_mut().remove(&identity) {
                run.error_delay.get_or_init(Default::default);
            }
            self.runs.borrow_mut().insert(id, run.clone());
            self.identities.borrow_mut().insert(id, identity);
        }
    }

    /// Returns whether a call of the execution has advanced within the last `interval`.
    pub fn has_call_progress(&self, execution_id: u64, interval: Duration) -> bool {
        (self.runs.borrow().get(&execution_id)).is_some_and(|run| run.has_call_progress(interval))
    }

    pub(crate) fn record_liveness(&self, execution_id: u64) {
        if let Some(run) = self.runs.borrow().get(&execution_id) {
            run.record_liveness();
        }
    }

    /// Lists the work of the execution's calls that have had no reply.
    pub fn list_awaited_children(&self, execution_id: u64) -> Vec<ChildRequest> {
        (self.runs.borrow().get(&execution_id))
            .map_or_else(Vec::new, |run| run.calls.list_awaited_children())
    }

    /// Returns a call that may have caused the execution's failure, and need not do so again.
    pub fn end_execution(&self, execution_id: u64) -> Option<UnsettledCall> {
        let run = self.runs.borrow_mut().remove(&execution_id)?;
        let identity =
            (self.identities.borrow_mut().remove(&execution_id)).expect("each run has an identity");
        let unsettled_call = run.find_unsettled_call(|recurrence_count| {
            let call_count = run.calls.call_count.get();
            (self.suspected_timeouts.borrow_mut()).record_run(
                &identity,
                call_count,
                recurrence_count,
            )
        });
        if run.calls.has_callee_error.get() && run.calls.has_open_call() {
            self.interrupted_requests.borrow_mut().insert(&identity);
        }
        // The other members of a batch have `max_runtime` from the latest reply.
        run.restart_clock();
        unsettled_call
    }
}
