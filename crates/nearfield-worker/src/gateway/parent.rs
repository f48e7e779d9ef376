//! A run as the parent of calls: what they inherit, and how they have ended.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nearfield_membership::function::FunctionConfig;
use nearfield_transport::http::Blobs;
use nearfield_wire::binding::{RouteTable, covers_version};
use nearfield_wire::limits::MAX_CALL_DEPTH;
use nearfield_wire::link::FunctionRoute;
use nearfield_wire::{
    ErrorCode, Failure, FunctionName, Lineage, Reference, Sha256Digest, format_name,
};
use tokio::sync::watch;

use crate::gateway::ChildRequest;

const BUSY_RETRY_AFTER_MS: u32 = 1000;

/// A timeout is the function's own if its calls took at most this fraction of `max_runtime`. Saved
/// results answer a rerun's calls at once, so a function that hangs gets its saved timeout then.
const NEGLIGIBLE_WAIT_DIVISOR: u32 = 10;

/// One execution, or one batch of them.
pub struct ParentRun {
    function: FunctionName,
    /// The bound version of each function in `calls`.
    callees: Vec<(FunctionName, Result<String, Failure>)>,
    lineage: Lineage,
    /// The inputs that its calls may name without uploading them.
    pub(crate) blobs: Blobs,
    max_runtime: Duration,
    started_at: Cell<Instant>,
    /// The sum of the durations of the calls that have been answered.
    wait_duration: Cell<Duration>,
    unsettled_calls: RefCell<BTreeMap<Vec<u8>, UnsettledCall>>,
    pending_call_count: Cell<usize>,
    last_settled_at: Cell<Option<Instant>>,
    /// Of the process that has made its calls.
    run_ends: OnceCell<watch::Sender<()>>,
}

/// A call whose reply another run might not get.
#[derive(Clone, Debug)]
pub struct UnsettledCall {
    /// Completes "the error is not saved, because".
    pub description: String,
    /// The function has been sent a failure. Otherwise it may still have been waiting.
    pub has_failed: bool,
    /// The work that the call waits for.
    child: Option<ChildRequest>,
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
    pub version: String,
    pub lineage: Lineage,
    pub timeout: Duration,
    /// No download follows the call's Data.
    pub omits_content: bool,
    /// The parent's `max_runtime` has shortened `timeout`.
    is_shortened: bool,
    key: Vec<u8>,
    function: String,
    encoded_function: Vec<u8>,
    started_at: Instant,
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
        blobs: impl Iterator<Item = (Sha256Digest, Bytes)>,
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
            callees: callees.collect(),
            lineage,
            max_runtime: config.max_runtime,
            started_at: Cell::new(Instant::now()),
            wait_duration: Cell::default(),
            unsettled_calls: RefCell::default(),
            blobs: if config.calls.is_empty() {
                Blobs::new()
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

    pub(crate) fn find_unsettled_call(&self) -> Option<UnsettledCall> {
        let calls = self.unsettled_calls.borrow();
        let call = calls.values().max_by_key(|call| call.has_failed);
        call.cloned().or_else(|| {
            let wait_duration = self.wait_duration.get();
            let was_starved = wait_duration > self.max_runtime / NEGLIGIBLE_WAIT_DIVISOR
                && self.get_remaining_time().is_zero();
            was_starved.then(|| UnsettledCall {
                description: format!("its calls took {wait_duration:.1?}"),
                has_failed: false,
                child: None,
            })
        })
    }

    /// A call fails once its work has stalled for 3 s, so a pending one stands for progress.
    pub(crate) fn has_call_progress(&self, interval: Duration) -> bool {
        self.pending_call_count.get() > 0
            || (self.last_settled_at.get()).is_some_and(|time| time.elapsed() <= interval)
    }

    pub(crate) fn list_awaited_children(&self) -> Vec<ChildRequest> {
        let calls = self.unsettled_calls.borrow();
        Vec::from_iter(calls.values().filter_map(|call| call.child.clone()))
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
        self.record_call(&request.key, &function, version.as_ref().err());
        let version = version?;
        self.pending_call_count.update(|count| count + 1);
        self.run_ends.get_or_init(|| run_ends.clone());
        Ok(ChildCall {
            version,
            lineage: Lineage {
                depth: self.lineage.depth + 1,
                ..self.lineage
            },
            timeout: request.timeout.min(remaining_time),
            omits_content: false,
            is_shortened: remaining_time < request.timeout,
            key: request.key,
            encoded_function: request.function.into(),
            function,
            started_at: Instant::now(),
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
                "`calls` binds this run of {parent} to version {version} of {callee}, so the call may name no other"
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

    /// Records a forbidden call that preceded the run's start, and that the run may have made.
    pub(crate) fn record_early_call(&self, failure: &Failure) {
        if self.callees.is_empty() {
            let call = UnsettledCall {
                description: format!("a call of its worker got {failure}"),
                has_failed: false,
                child: None,
            };
            self.unsettled_calls.borrow_mut().insert(Vec::new(), call);
        }
    }

    fn record_call(&self, key: &[u8], callee: &str, failure: Option<&Failure>) {
        let call = UnsettledCall {
            description: match failure {
                Some(failure) => format!(
                    "its call of {callee:.200} got {:.1000}",
                    failure.to_string()
                ),
                None => format!("its call of {callee:.200} had no outcome yet"),
            },
            has_failed: failure.is_some(),
            child: None,
        };
        self.unsettled_calls.borrow_mut().insert(key.into(), call);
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
        }
    }
}

impl ChildCall {
    /// Returns `None` once the run has ended.
    pub fn get_parent(&self) -> Option<Rc<ParentRun>> {
        Weak::upgrade(&self.parent)
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.started_at.elapsed())
    }

    /// Records that the call is no query, but waits for the work of `params`.
    pub fn record_work(&self, params: Bytes) {
        if let Some(parent) = self.get_parent()
            && let Some(call) = parent.unsettled_calls.borrow_mut().get_mut(&self.key)
        {
            call.child = Some(ChildRequest {
                function: self.encoded_function.clone(),
                version: self.version.clone(),
                params,
            });
        }
    }

    /// Records a reply that every run of the parent would get.
    pub fn settle(self) {
        if let Some(parent) = self.get_parent() {
            (parent.wait_duration).update(|duration| duration + self.started_at.elapsed());
            parent.unsettled_calls.borrow_mut().remove(&self.key);
            parent.last_settled_at.set(Some(Instant::now()));
        }
    }

    /// Records `failure`, and returns the one to send to the function.
    pub fn fail(self, mut failure: Failure) -> Failure {
        use ErrorCode::{DeadlineExceeded, FunctionError, InvalidParams, TooLarge};
        if matches!(failure.code, FunctionError | InvalidParams | TooLarge) {
            self.settle();
        } else if let Some(parent) = self.get_parent() {
            if failure.code == DeadlineExceeded && self.is_shortened {
                failure = parent.create_busy_failure(&self.function);
            }
            (parent.wait_duration).update(|duration| duration + self.started_at.elapsed());
            parent.record_call(&self.key, &self.function, Some(&failure));
        }
        failure
    }
}
