//! The state that the connections of one function process share.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use nearfield_transport::LoopbackTls;
use nearfield_wire::{ErrorCode, Failure};
use tokio::sync::watch;

use super::parent::{CallRequest, ChildCall};
use super::{Gateway, ParentRun};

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
}

impl Session {
    /// Returns the certificate and the expected token, in a cluster with credentials.
    pub fn get_credentials(&self) -> Option<(&LoopbackTls, &str)> {
        Some((&self.gateway.tls.as_ref()?.0, &self.token))
    }

    pub fn begin_call(&self, request: CallRequest) -> Result<ChildCall, Failure> {
        let call = self
            .get_run()
            .and_then(|run| run.begin_call(request, &self.run_ends));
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
