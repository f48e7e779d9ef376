//! A worker's next request, which waits in its socket while it runs the current one.
//!
//! The node holds a duplicate of the worker's end, so it can take back a request that the worker
//! has not begun to read. See `journal/next-request.md`.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use nearfield_transport::MAX_EVENT_LOOP_BYTES;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::arena::Arena;
use super::request::{EncodedRequest, MAX_EVENT_LOOP_COPY_BYTES, RequestContent};
use super::request_writer::RequestWriter;
use crate::ExecutionResult;
use crate::run::Run;

/// How often the node checks whether the worker has read its current request.
const READ_CHECK_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Successor {
    pub run: Run,
    expires_at: Instant,
    /// Its encoding, and how many bytes of that have been sent to the worker.
    pub sent: Option<(EncodedRequest, usize)>,
}

/// Holds the successor of one worker's current request.
#[derive(Default)]
pub(super) struct SuccessorSlot {
    /// The execution that the worker is running by itself, not in a batch.
    pub predecessor_id: Cell<Option<u64>>,
    successor: RefCell<Option<Successor>>,
    successor_added: Notify,
}

impl SuccessorSlot {
    pub fn accepts_successor(&self, predecessor_id: u64) -> bool {
        self.predecessor_id.get() == Some(predecessor_id) && self.is_empty()
    }

    pub fn add_successor(&self, run: Run, timeout: Duration) {
        self.successor.replace(Some(Successor {
            run,
            expires_at: Instant::now() + timeout,
            sent: None,
        }));
        self.successor_added.notify_one();
    }

    pub fn take_successor(&self) -> Option<Successor> {
        self.successor.take()
    }

    pub fn is_empty(&self) -> bool {
        self.successor.borrow().is_none()
    }

    /// Withdraws each successor when it expires. With a `request_id`, which requires that the current
    /// request has been written, this sends it first. It may be cancelled.
    pub async fn serve_successors(
        &self,
        writer: &RequestWriter,
        request_id: Option<u64>,
        arena: Option<&Arc<Arena>>,
    ) -> Infallible {
        loop {
            let get_expiry = |successor: &Successor| successor.expires_at;
            let Some(expires_at) = self.successor.borrow().as_ref().map(get_expiry) else {
                self.successor_added.notified().await;
                continue;
            };
            if let Some(request_id) = request_id {
                let _ =
                    timeout_at(expires_at, self.send_successor(writer, request_id, arena)).await;
            }
            sleep_until(expires_at).await;
            if !self.withdraw_successor(writer) {
                // The worker has read it, so its reply to the current request is on its way.
                pending::<()>().await;
            }
        }
    }

    /// A request that this leaves unsent, in whole or in part, is written when its turn comes.
    async fn send_successor(
        &self,
        writer: &RequestWriter,
        request_id: u64,
        arena: Option<&Arc<Arena>>,
    ) -> Option<()> {
        let content = {
            let successor = self.successor.borrow();
            let run = &successor.as_ref()?.run;
            let params = Some(&run.params).filter(|params| params.len() <= MAX_EVENT_LOOP_BYTES)?;
            RequestContent::new(run, nearfield_wire::canonical::to_json(params).ok()?)
        };
        let mut request = EncodedRequest::new(request_id, 1, content, arena).await;
        let is_small = request.count_unshared_bytes() <= MAX_EVENT_LOOP_COPY_BYTES;
        let prepare_request = move || {
            request.prepare();
            request
        };
        let request = match is_small {
            true => prepare_request(),
            false => spawn_blocking(prepare_request).await.ok()?,
        };
        // A buffered reader would otherwise take both requests at once.
        while !writer.is_drained() {
            sleep(READ_CHECK_INTERVAL).await;
        }
        let mut successor = self.successor.borrow_mut();
        let sent = &mut successor.as_mut()?.sent;
        let byte_count = writer.write_early(&request);
        *sent = Some((request, byte_count));
        Some(())
    }

    /// Ends the successor as not started, unless the worker has read any of it. Returns whether the
    /// slot is empty.
    pub fn withdraw_successor(&self, writer: &RequestWriter) -> bool {
        let is_unread = |successor: &mut Successor| {
            successor.sent.as_mut().is_none_or(|(_, byte_count)| {
                *byte_count -= writer.take_back(*byte_count);
                *byte_count == 0
            })
        };
        let withdrawn = self.successor.borrow_mut().take_if(is_unread);
        if let Some(Successor { run, .. }) = withdrawn {
            let message = "its worker did not become free".to_owned();
            run.end(ExecutionResult::NotStarted(message.into()));
        }
        self.is_empty()
    }
}
