//! One persistent worker process.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_transport::{Task, spawn_scoped_task};
use tokio::net::unix::pipe;
use tokio::process::Command;
use tokio::sync::SemaphorePermit;
use tokio::time::timeout;

use super::arena::Arena;
use super::batch::PendingBatch;
use super::calls::open_endpoint;
use super::diagnostics::Diagnostics;
use super::in_flight::{InFlightRequests, Interruption, RequestSource};
use super::launch::{ProcessTree, describe_spawn_error};
use super::protocol::{
    MessageReader, PROTOCOL_VERSION, ProtocolError, WorkerMessage, create_connection,
    describe_oversized_result,
};
use super::request::{EncodedRequest, RequestContent};
use super::request_writer::RequestWriter;
use super::shared_memory::{LentExtents, SharedMemory};
use super::successor::{Successor, SuccessorSlot};
use super::watchdog::watch_process;
use crate::ExecutionResult;
use crate::context::FunctionContext;
use crate::gateway::Endpoint;
use crate::run::Run;
use crate::sandbox::RuleSnapshot;
use crate::startup::hold_permit_while_busy;

/// How long a worker that shut down its socket has to exit before it is killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Worker {
    function: Rc<FunctionContext>,
    process: ProcessTree,
    endpoint: Option<Endpoint>,
    /// Shared with `output_task`. It is replaced at most once, before the worker is ready.
    writer: Rc<RefCell<Arc<RequestWriter>>>,
    reader: MessageReader,
    diagnostics: Rc<Diagnostics>,
    output_task: Option<Task<()>>,
    /// The id of the latest request. Each reply must repeat its request's, so that a worker's extra
    /// reply never answers the next request.
    pub request_count: u64,
    /// The worker retires once `request_count` has reached this.
    pub request_limit: u64,
    pub accepts_batches: bool,
    /// It reads nothing between a request and its reply, so the next can wait in its socket.
    accepts_early_requests: bool,
    accepts_shared_memory: bool,
    /// The arena whose descriptor it was last sent.
    arena: Option<Arc<Arena>>,
    extents: Rc<LentExtents>,
}

/// Requests that are ready for one worker, of which `sent_bytes` have been written.
pub(super) struct EncodedBatch {
    runs: Vec<Run>,
    requests: Vec<EncodedRequest>,
    sent_bytes: usize,
}

/// How a batch ended. Its earlier replies have been reported.
pub(super) enum BatchEnd {
    /// The last reply. The worker is idle.
    Answered(Run, ExecutionResult),
    /// The worker is dead, and these requests have no reply, or have waited for that.
    Interrupted(Vec<Run>, ExecutionResult),
    /// The worker is dead for this reason, and never read the batch.
    Unread(Vec<Run>, String),
}

impl Worker {
    /// Starts a worker and waits until it is ready.
    pub async fn start(
        function: &Rc<FunctionContext>,
        command: Command,
        permit: SemaphorePermit<'_>,
    ) -> Result<Self, String> {
        let mut worker = Self::spawn(function, command).await?;
        let startup_timeout = function.config.startup_timeout;
        let reaper_pid = worker.process.reaper_pid;
        let first_message = timeout(startup_timeout, worker.read_first_message());
        let reason = match hold_permit_while_busy(permit, reaper_pid, first_message).await {
            Ok(Ok(WorkerMessage::Ready {
                multiplex: false, ..
            })) if function.config.is_multiplexed() => concat!(
                "max_requests_in_flight needs an `async def` handler and the Python package of ",
                r#"release 0.7.0 or later, or "multiplex":true in the ready message"#
            )
            .into(),
            Ok(Ok(WorkerMessage::Ready {
                protocol: PROTOCOL_VERSION,
                batch,
                pipeline,
                shared_memory,
                multiplex: _,
            })) => {
                worker.accepts_batches = batch;
                worker.accepts_shared_memory = shared_memory;
                // The gateway would take the calls of an early request for its predecessor's.
                worker.accepts_early_requests = pipeline && function.config.calls.is_empty();
                return Ok(worker);
            }
            Ok(Ok(_)) => format!(
                r#"the first message must be {{"type":"ready","protocol":{PROTOCOL_VERSION}}}"#
            ),
            Ok(Err(error)) => return Err(worker.stop_after_error(error).await),
            Err(_) => format!("it was not ready within its startup_timeout of {startup_timeout:?}"),
        };
        let message = (worker.stop_after_error(ProtocolError::Violation(reason))).await;
        Err(worker.diagnostics.append_tail(message))
    }

    async fn spawn(function: &Rc<FunctionContext>, mut command: Command) -> Result<Self, String> {
        let (writer, reader, output) = redirect_streams(&mut command)
            .map_err(|error| describe_spawn_error(&function.config, error))?;
        let writer = Rc::new(RefCell::new(Arc::new(writer)));
        let diagnostics = Rc::<Diagnostics>::default();
        Ok(Self {
            function: function.clone(),
            endpoint: open_endpoint(function, &mut command)?,
            process: ProcessTree::spawn(function, command).await?,
            writer: writer.clone(),
            reader,
            diagnostics: diagnostics.clone(),
            output_task: Some(spawn_scoped_task({
                let function = function.clone();
                async move {
                    // The reaper keeps the pipe open until the worker's last descendant is dead.
                    diagnostics.read_output(output, &function, None).await;
                    writer.borrow().disconnect_worker();
                }
            })),
            request_count: 0,
            request_limit: u64::MAX,
            accepts_batches: false,
            accepts_early_requests: false,
            accepts_shared_memory: false,
            arena: None,
            extents: Rc::default(),
        })
    }

    async fn read_first_message(&mut self) -> Result<WorkerMessage, ProtocolError> {
        let first_writer = self.writer.borrow().clone();
        if let Some((socket, worker_socket)) = first_writer.receive_replacement().await? {
            let (writer, reader) = create_connection(socket, worker_socket)?;
            first_writer.disconnect_worker();
            if self.output_task.as_ref().is_some_and(Task::is_finished) {
                return Err(ProtocolError::Disconnected);
            }
            self.writer.replace(Arc::new(writer));
            self.reader = reader;
        }
        self.reader.read_message().await
    }

    /// Gives an idle worker its function's current arena, if it wants one and has another.
    pub fn update_arena(&mut self, shared_memory: &SharedMemory) {
        if self.accepts_shared_memory
            && let Some(arena) = shared_memory.get_arena()
            && !(self.arena.as_ref()).is_some_and(|own_arena| Arc::ptr_eq(own_arena, &arena))
            && (self.writer.borrow().send_descriptor(arena.get_descriptor())).is_ok()
        {
            self.arena = Some(arena);
        }
    }

    /// Ends the runs whose parameters are invalid, and returns `None` if that leaves none.
    pub async fn encode_batch(&self, candidates: Vec<Run>) -> Option<EncodedBatch> {
        let mut conversions = Vec::with_capacity(candidates.len());
        Run::report_all_during(&candidates, async {
            for run in &candidates {
                conversions.push(super::convert_params_to_json(run.params.clone()).await);
            }
        })
        .await;
        let (mut runs, mut contents) = (Vec::new(), Vec::new());
        for (run, conversion) in candidates.into_iter().zip(conversions) {
            match conversion {
                Ok(params_json) => {
                    contents.push(RequestContent::new(&run, params_json));
                    runs.push(run);
                }
                Err(message) => run.end(ExecutionResult::NotStarted(message.into())),
            }
        }
        let (batch_size, arena) = (runs.len(), self.arena.as_ref());
        let mut requests = Vec::with_capacity(batch_size);
        Run::report_all_during(&runs, async {
            for (id, content) in (self.request_count + 1..).zip(contents) {
                requests.push(EncodedRequest::new(id, batch_size, content, arena).await);
            }
        })
        .await;
        (batch_size > 0).then_some(EncodedBatch {
            runs,
            requests,
            sent_bytes: 0,
        })
    }

    pub async fn encode_successor(&self, successor: Successor) -> Option<EncodedBatch> {
        let Some((request, sent_bytes)) = successor.sent else {
            return self.encode_batch(vec![successor.run]).await;
        };
        Some(EncodedBatch {
            runs: vec![successor.run],
            requests: vec![request],
            sent_bytes,
        })
    }

    /// Passes each reply but the last to `on_reply` as it arrives. `slot` can be left with a
    /// successor only if the batch is answered. One is sent early only if the pool's queue is empty.
    pub async fn run_batch(
        &mut self,
        EncodedBatch {
            runs,
            requests,
            sent_bytes,
        }: EncodedBatch,
        slot: &SuccessorSlot,
        is_queue_empty: bool,
        on_reply: impl Fn(Run, ExecutionResult),
    ) -> BatchEnd {
        let (first_id, batch_size) = (self.request_count + 1, runs.len());
        (slot.predecessor_id).set((batch_size == 1).then(|| runs[0].id));
        self.request_count += batch_size as u64;
        self.diagnostics.set_requests(&runs);
        if let Some((endpoint, run)) = self.endpoint.as_ref().zip(runs.first()) {
            endpoint.set_execution(run.id);
        }
        for (id, request) in (first_id..).zip(&requests) {
            if let Some(extent) = request.get_extent() {
                self.extents.add_request(id, extent);
            }
        }
        let (config, arena) = (&self.function.config, self.arena.as_ref());
        let batch = PendingBatch {
            runs: RefCell::new((first_id..).zip(runs).collect()),
            withheld_replies: RefCell::default(),
            writer: self.writer.borrow().clone(),
            progress_mode: config.progress,
            has_batch_mates: batch_size > 1,
            runtime: Cell::default(),
        };
        let rule_snapshot = self.get_rule_snapshot();
        let on_reply = |run: Run, execution_result| {
            let execution_result = rule_snapshot.classify_result(&run.params, execution_result);
            on_reply(run, execution_result)
        };
        let may_send_early = is_queue_empty
            && self.accepts_early_requests
            && self.request_count < self.request_limit
            && !rule_snapshot.is_outdated();
        let early_request_id = may_send_early.then_some(self.request_count + 1);
        let exchange = async {
            tokio::select! {
                biased;
                outcome = batch.writer.write_batch(requests, sent_bytes) => outcome?,
                never = slot.serve_successors(&batch.writer, None, arena) => match never {},
            }
            tokio::select! {
                biased;
                outcome = batch.read_replies(&mut self.reader, &self.extents, &on_reply) => outcome,
                never = slot.serve_successors(&batch.writer, early_request_id, arena) => match never {},
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = exchange => Ok(outcome),
            execution_result = watch_process(config, self.process.reaper_pid, &batch) => Err(execution_result),
        };
        if !matches!(outcome, Ok(Ok(Some(_)))) {
            slot.withdraw_successor(&batch.writer);
        }
        let failure = match outcome {
            Ok(Ok(Some((run, execution_result)))) => {
                slot.predecessor_id.take();
                let execution_result = rule_snapshot.classify_result(&run.params, execution_result);
                return BatchEnd::Answered(run, execution_result);
            }
            Ok(Ok(None)) => {
                self.kill_and_wait().await;
                None
            }
            Ok(Err(error @ ProtocolError::OversizedResult(_))) => {
                Some(ExecutionResult::Error(self.stop_after_error(error).await))
            }
            Ok(Err(error)) => Some(ExecutionResult::Crashed(self.stop_after_error(error).await)),
            Err(execution_result) => {
                self.kill_and_wait().await;
                Some(execution_result)
            }
        };
        slot.predecessor_id.take();
        if !self.withdraw_successor(slot)
            && let Some(Successor { run, .. }) = slot.take_successor()
        {
            run.end(ExecutionResult::Crashed(
                "the worker was killed for an earlier request".into(),
            ));
        }
        let mut withheld_replies = batch.withheld_replies.take();
        let last_reply = withheld_replies.pop_if(|_| failure.is_none());
        for (run, execution_result) in withheld_replies {
            on_reply(run, execution_result);
        }
        let Some(execution_result) = failure else {
            let (run, execution_result) = last_reply.expect("the batch has withheld a reply");
            let execution_result = rule_snapshot.classify_result(&run.params, execution_result);
            return BatchEnd::Interrupted(vec![run], execution_result);
        };
        let runs = Vec::from_iter(batch.runs.take().into_iter().map(|(_, run)| run));
        match execution_result {
            execution_result if runs.len() == batch_size && batch.writer.is_unread() => {
                self.request_count -= batch_size as u64;
                BatchEnd::Unread(runs, describe_execution_result(execution_result))
            }
            // The fault may be a batch mate's. A second attempt runs alone.
            ExecutionResult::Error(message) if batch_size > 1 => {
                BatchEnd::Interrupted(runs, ExecutionResult::Crashed(message))
            }
            // The worker read the request between the watchdog's check and its death.
            execution_result @ ExecutionResult::NotStarted(_) => BatchEnd::Interrupted(
                runs,
                ExecutionResult::Crashed(describe_execution_result(execution_result)),
            ),
            execution_result => BatchEnd::Interrupted(runs, execution_result),
        }
    }

    /// Runs `first_run` and further runs of `source` at once, until the worker is idle again. It fails
    /// once the worker is dead, with its requests and the reason.
    pub async fn run_multiplexed(
        &mut self,
        first_run: Run,
        source: &impl RequestSource,
    ) -> Result<(), (Interruption, String)> {
        self.diagnostics.set_multiplexed();
        let (function, extents) = (self.function.clone(), self.extents.clone());
        let writer = self.writer.borrow().clone();
        let requests = InFlightRequests::new(
            &function.config,
            source,
            writer,
            &extents,
            self.request_count,
        );
        let first_id = requests.add_request(first_run);
        let write_messages = async {
            // After a failed write, the socket may still hold replies.
            if (requests.write_messages(first_id, self.arena.as_ref()).await).is_err() {
                pending().await
            }
        };
        let failure = tokio::select! {
            biased;
            () = write_messages => None,
            Err(error) = requests.read_replies(&mut self.reader) => Some(error),
            execution_result = watch_process(&function.config, self.process.reaper_pid, &requests) => {
                Some(ProtocolError::Violation(match execution_result {
                    ExecutionResult::Cancelled => requests.describe_stop().into(),
                    execution_result => describe_execution_result(execution_result),
                }))
            }
        };
        self.request_count = requests.last_id.get();
        let Some(error) = failure else {
            return Ok(());
        };
        let reason = self.stop_after_error(error).await;
        let interruption = requests.into_interruption(&reason);
        self.request_count -= interruption.unread.len() as u64;
        Err((interruption, reason))
    }

    pub fn get_rule_snapshot(&self) -> RuleSnapshot {
        self.process.rule_snapshot.clone()
    }

    /// Returns whether `run` could take a reply to an earlier run's call for its own.
    pub fn may_have_stale_reply(&self, run: &Run) -> bool {
        (self.endpoint.as_ref()).is_some_and(|endpoint| endpoint.may_have_stale_reply(run.id))
    }

    /// Returns whether `slot` is empty afterwards.
    pub fn withdraw_successor(&self, slot: &SuccessorSlot) -> bool {
        let writer = self.writer.borrow().clone();
        slot.withdraw_successor(&writer)
    }

    pub async fn wait_for_idle_failure(&mut self) -> ProtocolError {
        self.reader.wait_for_idle_failure().await
    }

    pub async fn kill_and_wait(&mut self) {
        self.process.kill_and_wait().await;
    }

    /// Sends an idle worker end of file, and gives it a moment to clean up and exit.
    pub async fn retire(&mut self) {
        self.writer.borrow().disconnect_worker();
        self.stop_after_error(ProtocolError::Disconnected).await;
    }

    /// Waits until the worker and its descendants are gone, and returns what went wrong.
    pub async fn stop_after_error(&mut self, error: ProtocolError) -> String {
        let reason = match (self.process.get_kill_reason(), error) {
            (_, ProtocolError::OversizedResult(length)) => describe_oversized_result(length),
            (Some(reason), _) | (None, ProtocolError::Violation(reason)) => reason,
            (None, ProtocolError::Disconnected) => {
                match timeout(EXIT_TIMEOUT, self.process.wait_for_exit()).await {
                    Ok(status) => {
                        if let Some(output_task) = self.output_task.take() {
                            let _ = timeout(EXIT_TIMEOUT, output_task).await;
                        }
                        return self.diagnostics.describe_exit("the worker", status);
                    }
                    Err(_) => "it shut down its socket".into(),
                }
            }
        };
        self.kill_and_wait().await;
        format!("the worker was killed: {reason}")
    }
}

pub(super) fn describe_execution_result(execution_result: ExecutionResult) -> String {
    match execution_result {
        ExecutionResult::Error(message)
        | ExecutionResult::Transient(message)
        | ExecutionResult::Crashed(message) => message,
        ExecutionResult::NotStarted(error) => error.to_string(),
        ExecutionResult::Result(_) | ExecutionResult::Cancelled => {
            "its request was cancelled".into()
        }
    }
}

/// Makes stdin the protocol's socket, which leaves stdout and stderr free for any library to print
/// to. Returns the node's end of the socket and of the pipe that those two share.
fn redirect_streams(
    command: &mut Command,
) -> io::Result<(RequestWriter, MessageReader, pipe::Receiver)> {
    let (socket, worker_socket) = UnixStream::pair()?;
    let (writer, reader) = create_connection(socket, worker_socket.try_clone()?)?;
    let (output_reader, output_writer) = io::pipe()?;
    command
        .stdin(OwnedFd::from(worker_socket))
        .stdout(output_writer.try_clone()?)
        .stderr(output_writer);
    let output = pipe::Receiver::from_owned_fd(output_reader.into())?;
    Ok((writer, reader, output))
}
