//! Checks a recorded [`History`] against Nearfield's five promises, and against its goals under overload.
//!
//! The load generator, the fault tests and the simulator record what devices sent and received,
//! which executions started and which processes exited. Each promise has one pure checker over the
//! records of one identity. The checkers trust none of the system's own counters.
//!
//! The crate does no I/O and may depend only on `nearfield-wire`.

mod history;
mod promises;
mod service;
mod verdict;
mod violation;

pub use history::{
    ExecutionRecord, History, IdentityHistory, IdentityId, Outcome, ProcessExit, ProcessId,
    ReplyRecord, RequestRecord, ResultRecord, hash_bytes,
};
pub use promises::Tolerances;
pub use service::{
    ServiceViolation, check_fairness, check_goodput, check_refusals, compute_p99_us,
};
pub use verdict::{Verdict, check_history};
pub use violation::{Violation, ViolationKind};
