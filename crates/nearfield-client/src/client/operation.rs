//! One handle for all four methods, which the bindings for other languages poll.

use std::task::{Context, Poll};

use nearfield_wire::Method;

use super::{Call, Client, Update};
use crate::{Request, VersionedStatus};

/// A pending call, submission, lookup or cancellation. Dropping it stops the wait.
#[derive(Debug)]
pub struct Operation(Call);

impl Client {
    /// Sends `request` with `method` now, and returns a handle to poll.
    pub fn start_operation(&self, method: Method, request: Request) -> Operation {
        Operation(self.send_request(request.with_method(method)))
    }
}

impl Operation {
    /// Returns the next update. It must not be called again after [`Update::Reply`].
    pub fn poll_update(&mut self, context: &mut Context<'_>) -> Poll<Update<VersionedStatus>> {
        if let Poll::Ready(Some(progress)) = self.0.progress.poll_recv(context) {
            return Poll::Ready(Update::Progress(progress));
        }
        self.0.poll_reply(context).map(Update::Reply)
    }
}
