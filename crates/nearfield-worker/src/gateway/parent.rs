//! A run as the parent of calls: what they inherit, and how they have ended.

use std::cell::{Cell, OnceCell};
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nearfield_membership::function::FunctionConfig;
use nearfield_transport::LoopbackListener;
use nearfield_wire::binding::{RouteTable, covers_version, create_exact_pattern, strip_digests};
use nearfield_wire::limits::MAX_CALL_DEPTH;
use nearfield_wire::link::FunctionRoute;
use nearfield_wire::{
    ErrorCode, Failure, FunctionName, Lineage, Reference, SegmentedBytes, Sha256Digest, format_name,
};
use tokio::sync::watch;

use crate::gateway::ChildRequest;
use crate::gateway::call_log::{CallId, CallLog, UnsettledCall};
use crate::gateway::error_delay::ErrorDelay;
use crate::gateway::suspected_timeouts::{REFUSAL_RECURRENCE_COUNT, TIMEOUT_RECURRENCE_COUNT};

const BUSY_RETRY_AFTER_MS: u32 = 1000;

/// A timeout is the function's own if its calls took at most this fraction of `max_runtime`. Saved
/// results answer a rerun's calls at once, so a function that hangs gets its saved timeout then.
const NEGLIGIBLE_WAIT_DIVISOR: u32 = 10;

/// A run has been paused if its process was not observed running for this long. A client's timer
/// may then have failed any call, even one that the gateway has not read.
const MIN_PAUSE: Duration = Duration::from_secs(1);
const _: () = assert!(4 * crate::run::REPORT_INTERVAL.as_nanos() < MIN_PAUSE.as_nanos());

/// One execution, or one batch of them.
pub struct ParentRun {
    function: FunctionName,
    /// With its binding.
    pub(crate) version: Bytes,
    /// The bound version of each function in `calls`.
    callees: Vec<(FunctionName, Result<String, Failure>)>,
    lineage: Lineage,
    /// The inputs that its calls may name without uploading them.
    pub(crate) blobs: Vec<(Sha256Digest, SegmentedBytes)>,
    max_runtime: Duration,
    started_at: Cell<Instant>,
    /// The sum of the durations of the calls that have been answered.
    wait_duration: Cell<Duration>,
    pub(crate) calls: CallLog,
    /// Set if the request's previous run has left calls open after a callee's error.
    pub(crate) error_delay: OnceCell<ErrorDelay>,
    last_live_at: Cell<Instant>,
    longest_pause: Cell<Duration>,
    pub(crate) pending_call_count: Cell<usize>,
    last_settled_at: Cell<Option<Instant>>,
    /// Of the process that has made its calls.
    run_ends: OnceCell<watch::Sender<()>>,
}

/// What a function asks for.
pub(crate) struct CallRequest<'a> {
    /// Equal for two requests only if the second repeats the first.
    pub key: Vec<u8>,
    /// Encoded name components.
    pub function: &'a [u8],
    /// Empty if the call names no version.
    pub version: &'a [u8],
    pub references: Vec<Reference>,
    pub timeout: Duration,
}

/// An admitted call. It stays unsettled unless its reply is recorded.
pub(crate) struct ChildCall {
    /// The qualified version in the call's identity.
    version: String,
    pub lineage: Lineage,
    pub timeout: Duration,
    /// No download follows the call's Data.
    pub omits_content: bool,
    /// The parent's `max_runtime` has shortened `timeout`.
    is_shortened: bool,
    /// The client may have stopped waiting, so no reply settles the call.
    pub may_have_timed_out: bool,
    /// The client's timer started before the gateway's, so a slower reply may lose against it.
    max_reply_delay: Duration,
    pub id: CallId,
    pub function: String,
    encoded_function: Vec<u8>,
    pub started_at: Instant,
    /// The `Rc` lets a connection observe the call after it has moved into a response body.
    pub parent: Rc<Weak<ParentRun>>,
}

impl ParentRun {
    /// `version` is the bound version in the run's identity.
    pub fn new(
        config: &FunctionConfig,
        version: &[u8],
        lineage: Lineage,
        routes: &[FunctionRoute],
        blobs: impl Iterator<Item = (Sha256Digest, SegmentedBytes)>,
    ) -> Self {
        let callees = config.calls.iter().map(|callee| {
            let version = String::from_utf8_lossy(version);
            (
                callee.clone(),
                routes.bind_child(callee, &config.name, &version),
            )
        });
        Self {
            function: config.name.clone(),
            version: Bytes::copy_from_slice(version),
            callees: callees.collect(),
            lineage,
            max_runtime: config.max_runtime,
            started_at: Cell::new(Instant::now()),
            wait_duration: Cell::default(),
            calls: CallLog::default(),
            error_delay: OnceCell::new(),
            last_live_at: Cell::new(Instant::now()),
            longest_pause: Cell::default(),
            blobs: if config.calls.is_empty() {
                Vec::new()
            } else {
                blobs.collect()
            },
            pending_call_count: Cell::default(),
            last_settled_at: Cell::default(),
            run_ends: OnceCell::new(),
        }
    }

    pub(crate) fn restart_clock(&self) {
        self.started_at.set(Instant::now());
    }

    /// Records that a process has received the run.
    pub(crate) fn record_start(&self, http_listener: &Rc<LoopbackListener>) {
        if !self.callees.is_empty() {
            self.calls
                .http_listener
                .replace(Rc::downgrade(http_listener));
        }
        self.restart_clock();
        self.last_live_at.set(Instant::now());
        self.longest_pause.take();
    }

    pub(crate) fn record_liveness(&self) {
        let pause = self.last_live_at.replace(Instant::now()).elapsed();
        self.longest_pause.update(|longest| longest.max(pause));
    }

    /// An outage, which may last for any number of runs, always leaves a call unsettled. Any other
    /// suspicion is dismissed if `is_recurring` finds that it has occurred in so many runs.
    pub(crate) fn find_unsettled_call(
        &self,
        is_recurring: impl FnOnce(u8) -> bool,
    ) -> Option<UnsettledCall> {
        (self.calls.find_unsettled_call())
            .or_else(|| {
                let (call, recurrence_count) = self.find_suspicion()?;
                (!is_recurring(recurrence_count)).then_some(call)
            })
            .or_else(|| self.find_pause())
    }

    fn find_suspicion(&self) -> Option<(UnsettledCall, u8)> {
        let timeout = (self.calls.find_suspected_timeout()).or_else(|| self.find_slow_calls());
        let recurrence_count = match timeout {
            Some(_) => TIMEOUT_RECURRENCE_COUNT,
            None => REFUSAL_RECURRENCE_COUNT,
        };
        Some((self.calls.find_refusal().or(timeout)?, recurrence_count))
    }

    fn find_slow_calls(&self) -> Option<UnsettledCall> {
        let wait_duration = self.wait_duration.get();
        (wait_duration > self.max_runtime / NEGLIGIBLE_WAIT_DIVISOR
            && self.get_remaining_time().is_zero())
        .then(|| UnsettledCall::new(format!("its calls took {wait_duration:.1?}")))
    }

    fn find_pause(&self) -> Option<UnsettledCall> {
        let pause = (self.longest_pause.get()).max(self.last_live_at.get().elapsed());
        (pause >= MIN_PAUSE && !self.callees.is_empty()).then(|| {
            UnsettledCall::new(format!(
                "it was paused for {pause:.1?}, which can fail a call"
            ))
        })
    }

    /// A call fails once its work has stalled for 3 s, so a pending one stands for progress.
    pub(crate) fn has_call_progress(&self, interval: Duration) -> bool {
        self.calls.has_awaited_call()
            || (self.last_settled_at.get()).is_some_and(|time| time.elapsed() <= interval)
    }

    pub(crate) fn begin_call(
        self: &Rc<Self>,
        request: CallRequest,
        run_ends: &watch::Sender<()>,
    ) -> Result<ChildCall, Failure> {
        let (function, remaining_time) = (format_name(request.function), self.get_remaining_time());
        let version = match self.find_version(&request, &function) {
            Ok(_) if remaining_time.is_zero() => Err(self.create_busy_failure(&function)),
            result => result,
        };
        let version =
            version.inspect_err(|failure| self.calls.record_failure(&function, failure))?;
        let (started_at, timeout) = (Instant::now(), request.timeout.min(remaining_time));
        self.pending_call_count.update(|count| count + 1);
        self.run_ends.get_or_init(|| run_ends.clone());
        Ok(ChildCall {
            version,
            lineage: Lineage {
                depth: self.lineage.depth + 1,
                ..self.lineage
            },
            timeout,
            omits_content: false,
            is_shortened: remaining_time < request.timeout,
            may_have_timed_out: false,
            max_reply_delay: request.timeout - MIN_PAUSE.min(request.timeout / 2),
            id: (self.calls).open_call(request.key, &function, started_at + timeout),
            encoded_function: request.function.into(),
            function,
            started_at,
            parent: Rc::new(Rc::downgrade(self)),
        })
    }

    fn find_version(&self, request: &CallRequest, callee: &str) -> Result<String, Failure> {
        let refuse = |message| Err(Failure::new(ErrorCode::Forbidden, message));
        let (parent, mut callees) = (&self.function, self.callees.iter());
        let Some((_, version)) = callees.find(|(name, _)| name.as_bytes() == request.function)
        else {
            return refuse(format!(
                "{parent} does not list {callee:.200} in its `calls`"
            ));
        };
        let version = version.clone()?;
        if !request.version.is_empty() && !covers_version(request.version, version.as_bytes()) {
            return refuse(format!(
                "`calls` binds this run of {parent} to version {} of {callee}, so the call may name no other",
                strip_digests(&version)
            ));
        }
        // The edge router checks only this node's credential, which covers every function.
        let mut functions = request
            .references
            .iter()
            .map(|reference| &reference.function);
        if let Some(function) =
            functions.find(|function| self.callees.iter().all(|(name, _)| name != *function))
        {
            return refuse(format!(
                "{parent} does not list {function:.200}, which a reference names, in its `calls`"
            ));
        }
        if self.lineage.depth >= MAX_CALL_DEPTH {
            return refuse(format!("calls may be nested at most {MAX_CALL_DEPTH} deep"));
        }
        Ok(version)
    }

    /// Records the call for which an HTTP client has connected, since it may fail before it arrives.
    /// Returns false if the run may make no call.
    pub(crate) fn expect_call(&self) -> bool {
        let may_call = !self.callees.is_empty();
        (self.calls.unused_connection_count).update(|count| count + usize::from(may_call));
        may_call
    }

    /// Records a forbidden call that preceded the run's start, and that the run may have made.
    pub(crate) fn record_early_call(&self, failure: &Failure) {
        if self.callees.is_empty() {
            let description = format!("a call of its worker got {failure}");
            self.calls.record_refusal(description);
        }
    }

    fn get_remaining_time(&self) -> Duration {
        (self.max_runtime).saturating_sub(self.started_at.get().elapsed())
    }

    fn create_busy_failure(&self, callee: &str) -> Failure {
        let message = format!(
            "{callee} cannot finish within the max_runtime of {}, which is {:?}",
            self.function, self.max_runtime
        );
        Failure::new_busy(message, BUSY_RETRY_AFTER_MS)
    }
}

/// Returns whether every run of a parent would get `failure` for the same call.
pub(crate) fn is_repeatable(failure: &Failure) -> bool {
    use ErrorCode::{AttemptsExhausted, FunctionError, InvalidParams, TooLarge};
    matches!(
        failure.code,
        FunctionError | AttemptsExhausted | InvalidParams | TooLarge
    )
}

impl Drop for ParentRun {
    fn drop(&mut self) {
        if let Some(run_ends) = self.run_ends.get()
            && self.pending_call_count.get() > 0
        {
            run_ends.send_replace(());
        }
    }
}

impl Drop for ChildCall {
    fn drop(&mut self) {
        if let Some(parent) = self.get_parent() {
            parent.pending_call_count.update(|count| count - 1);
            parent.calls.abandon_call(&self.id);
        }
    }
}

impl ChildCall {
    /// Returns the version to name to the edge router, which must not resolve it to other code.
    pub fn create_version_pattern(&self) -> String {
        create_exact_pattern(&self.version)
    }

    /// Returns whether a result whose Data has `version` may answer the call.
    pub fn accepts_version(&self, version: &[u8]) -> bool {
        covers_version(strip_digests(&self.version).as_bytes(), version)
    }

    /// Returns `None` once the run has ended.
    pub fn get_parent(&self) -> Option<Rc<ParentRun>> {
        Weak::upgrade(&self.parent)
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.started_at.elapsed())
    }

    /// Records that the call is no query, but waits for the work of `params`.
    pub fn record_work(&self, params: Bytes) {
        if let Some(parent) = self.get_parent() {
            let child = ChildRequest {
                function: self.encoded_function.clone(),
                version: self.version.clone(),
                params,
            };
            parent.calls.set_child(&self.id, child);
        }
    }

    /// Records that the client no longer waits for the reply.
    pub fn abandon(&mut self) {
        self.may_have_timed_out = true;
        if let Some(parent) = self.get_parent() {
            parent.calls.abandon_call(&self.id);
        }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Records a reply that every run of the parent would get, unless it may be too late.
    pub fn settle(self) {
        let Some(parent) = self.get_parent() else {
            return;
        };
        let elapsed = self.get_elapsed_time();
        parent.wait_duration.update(|duration| duration + elapsed);
        parent.last_settled_at.set(Some(Instant::now()));
        parent.calls.close_repeated_calls(&self.id);
        if self.may_have_timed_out || elapsed > self.max_reply_delay {
            parent.calls.record_unsettled_call(UnsettledCall::new(format!(
                "its call of {:.200} may have timed out before the reply, which took {elapsed:.1?}",
                self.function
            )));
        }
    }

    /// Records `failure`, and returns the one to send to the function.
    pub fn fail(self, mut failure: Failure) -> Failure {
        if is_repeatable(&failure) {
            if let Some(parent) = self.get_parent() {
                parent.calls.has_callee_error.set(true);
            }
            self.settle();
        } else if let Some(parent) = self.get_parent() {
            if failure.code == ErrorCode::DeadlineExceeded && self.is_shortened {
                failure = parent.create_busy_failure(&self.function);
            }
            (parent.wait_duration).update(|duration| duration + self.started_at.elapsed());
            match failure.code {
                // It also answers the offer that has preceded an upload.
                ErrorCode::MissingBlob => parent.calls.close_repeated_calls(&self.id),
                _ => parent.calls.close_call(&self.id),
            }
            parent.calls.record_failure(&self.function, &failure);
        }
        failure
    }
}
