//! What a call needs to turn its reply into a response.

use std::rc::Rc;

use nearfield_forwarder::LocalResult;
use nearfield_wire::{Failure, Traceparent};

use crate::router::downloads::Download;
use crate::router::process::Router;

/// One HTTP request for a function.
pub(super) struct Exchange {
    pub router: Rc<Router>,
    pub device: String,
    pub function: String,
    pub traceparent: Option<Traceparent>,
}

impl Exchange {
    pub fn start_download(&self, result: &mut LocalResult) -> Result<Download, Failure> {
        let Router {
            downloads,
            drain_guard,
            ..
        } = &*self.router;
        downloads
            .start_download(
                std::time::Instant::now(),
                &self.device,
                result,
                drain_guard.clone(),
            )
            .map_err(|failure| self.record_refusal(failure))
    }

    /// Counts and logs a failure that the forwarder has not seen.
    pub fn record_refusal(&self, failure: Failure) -> Failure {
        let failure = failure.with_node(&self.router.context.node.name);
        self.router
            .record_early_refusal(&self.device, &self.function, self.traceparent, &failure);
        failure
    }
}
