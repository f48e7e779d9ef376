//! The requests that one multiplexed worker runs at once. Each has its own progress and timeout.
//!
//! A request ends only with the worker's reply or death. One that the node has stopped, or that has
//! failed with unfinished work, ends only with its death, since a thread may continue the work after the
//! reply. The node sends no new request, and kills the worker after its other requests have ended.
//! See `journal/multiplexed-workers.md`.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::function::{FunctionConfig, ProgressMode};
use tokio::sync::Notify;

use super::arena::Arena;
use super::protocol::{MessageReader, ProtocolError};
use super::reply::{PendingRequests, read_reply};
use super::request::{EncodedRequest, RequestContent};
use super::request_writer::RequestWriter;
use super::shared_memory::LentExtents;
use super::watchdog::{Assignment, describe_timeout};
use crate::ExecutionResult;
use crate::run::Run;

/// Why the node replaces a worker after it has stopped one of its requests.
const STOP_REASON: &str = "one of its requests was cancelled or exceeded max_runtime";

const UNFINISHED_WORK_REASON: &str = "a request has failed, and its work may continue";

/// How long a worker has to reply to a `cancel` line.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// A worker that leaves a request unread for this long gets no other until it has read that one.
const STALL_TIMEOUT: Duration = Duration::from_millis(400);

/// A multiplexed worker's view of its pool.
pub(super) trait RequestSource {
    /// Waits for a run, and never returns one after [`Self::retire_worker`]. It may be cancelled.
    async fn take_run(&self) -> Run;
    /// Ends a run that [`Self::take_run`] has returned.
    fn end_run(&self, run: Run, execution_result: ExecutionResult);
    fn retire_worker(&self, reason: &'static str);
    /// While the worker is stalled, [`Self::take_run`] returns nothing.
    fn set_stalled(&self, is_stalled: bool);
}

struct Request {
    run: Run,
    /// Where it begins in the bytes sent to the worker, once its write has started.
    stream_offset: Option<u64>,
    /// `None` until the first tick, of which the request has seen only a part.
    age: Option<Duration>,
    /// `None` until the first tick after the worker has begun to read the request.
    runtime: Option<Duration>,
    stop: Option<Stop>,
}

/// The node has decided to stop a request, or the work that it has left.
#[derive(Default)]
struct Stop {
    is_timeout: bool,
    /// Where its `cancel` line begins.
    stream_offset: Option<u64>,
    elapsed: Duration,
    /// The worker's reply, which the node withholds until the worker is dead.
    reply: Option<ExecutionResult>,
}

impl Request {
    fn has_withheld_reply(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.reply.is_some())
    }

    fn find_overdue_stop(&self) -> Option<&Stop> {
        (self.stop.as_ref()).filter(|stop| stop.reply.is_none() && stop.elapsed >= STOP_TIMEOUT)
    }
}

/// The requests that a dead worker has left.
#[derive(Default)]
pub(super) struct Interruption {
    pub ended: Vec<(Run, ExecutionResult)>,
    /// The worker has read no byte of these.
    pub unread: Vec<Run>,
}

pub(super) struct InFlightRequests<'a, S> {
    config: &'a FunctionConfig,
    source: &'a S,
    writer: Arc<RequestWriter>,
    extents: &'a LentExtents,
    /// By their ids in the protocol.
    requests: RefCell<BTreeMap<u64, Request>>,
    pub last_id: Cell<u64>,
    /// The requests whose `cancel` line has not been written.
    unsent_stops: RefCell<VecDeque<u64>>,
    /// Signals a new entry of `unsent_stops`, or the last reply.
    writer_wakeup: Notify,
}

impl<'a, S: RequestSource> InFlightRequests<'a, S> {
    pub fn new(
        config: &'a FunctionConfig,
        source: &'a S,
        writer: Arc<RequestWriter>,
        extents: &'a LentExtents,
        last_id: u64,
    ) -> Self {
        Self {
            config,
            source,
            writer,
            extents,
            requests: RefCell::default(),
            last_id: Cell::new(last_id),
            unsent_stops: RefCell::default(),
            writer_wakeup: Notify::new(),
        }
    }

    /// Returns the id with which [`Self::write_messages`] must send the request.
    pub fn add_request(&self, run: Run) -> u64 {
        self.last_id.update(|id| id + 1);
        let request = Request {
            run,
            stream_offset: None,
            age: None,
            runtime: None,
            stop: None,
        };
        (self.requests.borrow_mut()).insert(self.last_id.get(), request);
        self.last_id.get()
    }

    /// Writes the request `first_id`, and then further ones and `cancel` lines until none is in flight.
    pub async fn write_messages(
        &self,
        first_id: u64,
        arena: Option<&Arc<Arena>>,
    ) -> Result<(), ProtocolError> {
        self.write_request(first_id, arena).await?;
        while !self.requests.borrow().is_empty() {
            let stopped_id = self.unsent_stops.borrow_mut().pop_front();
            if let Some(id) = stopped_id {
                self.write_cancel_line(id).await?;
                continue;
            }
            tokio::select! {
                biased;
                run = self.source.take_run() => self.write_request(self.add_request(run), arena).await?,
                () = self.writer_wakeup.notified() => {}
            }
        }
        Ok(())
    }

    async fn write_request(
        &self,
        id: u64,
        arena: Option<&Arc<Arena>>,
    ) -> Result<(), ProtocolError> {
        let params = self.requests.borrow()[&id].run.params.clone();
        let content = match super::convert_params_to_json(params).await {
            Ok(params_json) => RequestContent::new(&self.requests.borrow()[&id].run, params_json),
            Err(message) => {
                let run = self.take_request(id).run;
                (self.source).end_run(run, ExecutionResult::NotStarted(message.into()));
                return Ok(());
            }
        };
        let request = EncodedRequest::new(id, 1, content, arena).await;
        if let Some(extent) = request.get_extent() {
            self.extents.add_request(id, extent);
        }
        (self.requests.borrow_mut().entry(id))
            .and_modify(|request| request.stream_offset = Some(self.writer.count_sent_bytes()));
        Ok(self.writer.write_batch(vec![request], 0).await?)
    }

    async fn write_cancel_line(&self, id: u64) -> Result<(), ProtocolError> {
        match (self.requests.borrow_mut().get_mut(&id)).and_then(|request| request.stop.as_mut()) {
            Some(stop) => stop.stream_offset = Some(self.writer.count_sent_bytes()),
            None => return Ok(()),
        }
        let line = format!("{{\"type\":\"cancel\",\"id\":{id}}}\n");
        Ok(self.writer.write_line(&line).await?)
    }

    pub async fn read_replies(
        &self,
        reader: &mut MessageReader,
    ) -> Result<Infallible, ProtocolError> {
        loop {
            let reply = read_reply(reader, self.extents, self).await?;
            let mut requests = self.requests.borrow_mut();
            let request = (requests.get_mut(&reply.id)).expect("the request is in flight");
            request.run.has_local_fault = reply.has_local_fault;
            if reply.has_unfinished_work {
                request.stop.get_or_insert_default();
                self.source.retire_worker(UNFINISHED_WORK_REASON);
            }
            if let Some(stop) = &mut request.stop {
                stop.reply = Some(match reply.execution_result {
                    ExecutionResult::Error(_) if stop.is_timeout => {
                        ExecutionResult::Error(describe_timeout(self.config.max_runtime))
                    }
                    // The fault may be another request's. A second attempt runs alone.
                    ExecutionResult::Transient(message) if stop.is_timeout => {
                        ExecutionResult::Crashed(message)
                    }
                    execution_result => execution_result,
                });
            } else {
                drop(requests);
                (self.source).end_run(self.take_request(reply.id).run, reply.execution_result);
            }
        }
    }

    fn take_request(&self, id: u64) -> Request {
        let mut requests = self.requests.borrow_mut();
        let request = requests.remove(&id).expect("the request is in flight");
        if requests.is_empty() {
            self.writer_wakeup.notify_one();
        }
        request
    }

    fn has_read(&self, stream_offset: Option<u64>) -> bool {
        stream_offset.is_some_and(|offset| offset < self.writer.count_read_bytes())
    }

    /// Returns why the node kills the worker once [`Assignment::is_cancelled`] holds.
    pub fn describe_stop(&self) -> &'static str {
        let is_stopped = |request: &Request| {
            (request.stop.as_ref())
                .is_some_and(|stop| stop.is_timeout || request.run.is_cancelled())
        };
        let requests = self.requests.borrow();
        if requests.values().any(is_stopped) {
            STOP_REASON
        } else if requests.values().any(Request::has_withheld_reply) {
            UNFINISHED_WORK_REASON
        } else {
            "it has read no request for its max_runtime"
        }
    }

    /// Decides how the requests of a dead worker end. `reason` describes its death.
    pub fn into_interruption(self, reason: &str) -> Interruption {
        let (read, unread): (Vec<_>, Vec<_>) = (self.requests.take().into_values())
            .partition(|request| self.has_read(request.stream_offset));
        let is_alone = read.len() == 1;
        let ended = read.into_iter().map(|request| {
            // If the worker has not read the `cancel` line, any of its requests may have blocked it.
            let is_own_timeout = (request.find_overdue_stop()).is_some_and(|stop| {
                stop.is_timeout && (is_alone || self.has_read(stop.stream_offset))
            });
            let execution_result = match request.stop.and_then(|stop| stop.reply) {
                Some(execution_result) => execution_result,
                None if is_own_timeout => {
                    ExecutionResult::Error(describe_timeout(self.config.max_runtime))
                }
                None => ExecutionResult::Crashed(reason.into()),
            };
            (request.run, execution_result)
        });
        Interruption {
            ended: ended.collect(),
            unread: unread.into_iter().map(|request| request.run).collect(),
        }
    }
}

impl<S: RequestSource> PendingRequests for InFlightRequests<'_, S> {
    fn handle_progress(&self, id: Option<u64>, fraction: Option<f32>, heartbeat: Duration) {
        let requests = self.requests.borrow();
        for (_, request) in requests.range(id.map_or(0..=u64::MAX, |id| id..=id)) {
            request.run.set_heartbeat(heartbeat);
            request.run.report_progress(fraction);
        }
    }

    fn handle_checkpoint(&self, id: Option<u64>, checkpoint: Bytes) {
        let requests = self.requests.borrow();
        if let Some(request) = id.and_then(|id| requests.get(&id)) {
            request.run.report_checkpoint(checkpoint);
        }
    }

    fn check_reply_id(&self, id: u64) -> Result<(), ProtocolError> {
        match self.requests.borrow().get(&id) {
            Some(request) if request.stream_offset.is_some() && !request.has_withheld_reply() => {
                Ok(())
            }
            _ => Err(ProtocolError::Violation(format!(
                "it replied with id {id}, which no unanswered request has"
            ))),
        }
    }

    fn share_worker(&self) -> bool {
        true
    }
}

impl<S: RequestSource> Assignment for InFlightRequests<'_, S> {
    fn handle_live_process(&self, elapsed: Duration) {
        let read_bytes = self.writer.count_read_bytes();
        let advance = |time: Option<Duration>| time.map_or(Duration::ZERO, |time| time + elapsed);
        for (id, request) in self.requests.borrow_mut().iter_mut() {
            if let Some(stop) = &mut request.stop {
                stop.elapsed += elapsed;
            }
            let is_first_tick = request.age.is_none();
            request.age = Some(advance(request.age));
            if (request.stream_offset).is_some_and(|offset| offset < read_bytes) {
                request.runtime = Some(advance(request.runtime));
            }
            let is_timeout = request.runtime >= Some(self.config.max_runtime);
            if request.stop.is_none() && (is_timeout || request.run.is_cancelled()) {
                request.stop = Some(Stop {
                    is_timeout,
                    ..Stop::default()
                });
                self.source.retire_worker(STOP_REASON);
                self.unsent_stops.borrow_mut().push_back(*id);
                self.writer_wakeup.notify_one();
            }
            // Most requests end before their second tick, and so need no report.
            if request.run.consume_heartbeat(elapsed)
                || request.has_withheld_reply()
                || self.config.progress == ProgressMode::Automatic && !is_first_tick
            {
                request.run.report_progress(None);
            }
        }
        let is_stalled = self.requests.borrow().values().any(|request| {
            request.stream_offset >= Some(read_bytes) && request.age >= Some(STALL_TIMEOUT)
        });
        self.source.set_stalled(is_stalled);
    }

    /// Each request has its own timeout, so the process has none.
    fn get_runtime(&self) -> Duration {
        Duration::ZERO
    }

    /// The worker must die if it has only stopped requests that have a reply or are overdue. It also
    /// must if it reads nothing after a timeout or for as long, since no request can advance then.
    fn is_cancelled(&self) -> bool {
        let requests = self.requests.borrow();
        let is_awaiting_exit = |request: &Request| {
            request.has_withheld_reply() || request.find_overdue_stop().is_some()
        };
        let is_never_read = |request: &Request| {
            request.age >= Some(self.config.max_runtime + STOP_TIMEOUT)
                && !self.has_read(request.stream_offset)
        };
        (!requests.is_empty() && requests.values().all(is_awaiting_exit))
            || requests.values().any(is_never_read)
            || (requests.values().filter_map(Request::find_overdue_stop))
                .any(|stop| stop.is_timeout && !self.has_read(stop.stream_offset))
    }

    fn is_unread(&self) -> bool {
        let requests = self.requests.borrow();
        (requests.values().next()).is_some_and(|oldest| !self.has_read(oldest.stream_offset))
    }
}
