//! A run as the parent of calls: what they inherit, and how they have ended.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use nearfield_membership::function::FunctionConfig;
use nearfield_wire::binding::{RouteTable, covers_version};
use nearfield_wire::limits::MAX_CALL_DEPTH;
use nearfield_wire::link::FunctionRoute;
use nearfield_wire::{ErrorCode, Failure, FunctionName, Lineage, format_name};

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
    max_runtime: Duration,
    started_at: Cell<Instant>,
    /// The sum of the durations of the calls that have been answered.
    wait_duration: Cell<Duration>,
    unsettled_calls: RefCell<BTreeMap<Vec<u8>, UnsettledCall>>,
}

/// A call whose reply another run might not get.
#[derive(Clone, Debug)]
pub struct UnsettledCall {
    /// Completes "the error is not saved, because".
    pub description: String,
    /// The function has been sent a failure. Otherwise it may still have been waiting.
    pub has_failed: bool,
}

/// What a function asks for.
pub(crate) struct CallRequest<'a> {
    /// Equal for two requests only if the second repeats the first.
    pub key: Vec<u8>,
    /// Encoded name components.
    pub function: &'a [u8],
    /// Empty if the call names no version.
    pub version: &'a [u8],
    pub timeout: Duration,
}

/// An admitted call. It stays unsettled unless its reply is recorded.
pub(crate) struct ChildCall {
    pub version: String,
    pub lineage: Lineage,
    pub timeout: Duration,
    /// The parent's `max_runtime` has shortened `timeout`.
    is_shortened: bool,
    key: Vec<u8>,
    function: String,
    started_at: Instant,
    parent: Weak<ParentRun>,
}

impl ParentRun {
    /// `version` is the bound version in the run's identity.
    pub fn new(
        config: &FunctionConfig,
        version: &[u8],
        lineage: Lineage,
        routes: &[FunctionRoute],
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
            })
        })
    }

    pub(crate) fn begin_call(self: &Rc<Self>, request: CallRequest) -> Result<ChildCall, Failure> {
        let (function, remaining_time) = (format_name(request.function), self.get_remaining_time());
        let version = match self.find_version(&request, &function) {
            Ok(_) if remaining_time.is_zero() => Err(self.create_busy_failure(&function)),
            result => result,
        };
        self.record_call(&request.key, &function, version.as_ref().err());
        Ok(ChildCall {
            version: version?,
            lineage: Lineage {
                depth: self.lineage.depth + 1,
                ..self.lineage
            },
            timeout: request.timeout.min(remaining_time),
            is_shortened: remaining_time < request.timeout,
            key: request.key,
            function,
            started_at: Instant::now(),
            parent: Rc::downgrade(self),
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

impl ChildCall {
    /// Records a reply that every run of the parent would get.
    pub fn settle(self) {
        if let Some(parent) = self.parent.upgrade() {
            (parent.wait_duration).update(|duration| duration + self.started_at.elapsed());
            parent.unsettled_calls.borrow_mut().remove(&self.key);
        }
    }

    /// Records `failure`, and returns the one to send to the function.
    pub fn fail(self, mut failure: Failure) -> Failure {
        use ErrorCode::{DeadlineExceeded, FunctionError, InvalidParams, TooLarge};
        if matches!(failure.code, FunctionError | InvalidParams | TooLarge) {
            self.settle();
        } else if let Some(parent) = self.parent.upgrade() {
            if failure.code == DeadlineExceeded && self.is_shortened {
                failure = parent.create_busy_failure(&self.function);
            }
            (parent.wait_duration).update(|duration| duration + self.started_at.elapsed());
            parent.record_call(&self.key, &self.function, Some(&failure));
        }
        failure
    }
}
