//! Runs functions for a compute node: persistent workers, plain programs and the stand-ins.
//!
//! The [`Runner`] starts whatever it is given and reports progress and endings. Slots, queues and
//! claims belong to its caller. The crate may depend on the configuration and on the node runtime,
//! and knows nothing of the network or of storage.

mod event;
pub mod gateway;
pub mod package;
mod process;
mod run;
mod runner;
mod stand_in;

pub use event::{Event, ExecutionResult, FunctionCounters, StartError, WorkerStatus};
pub use process::launch::NOTIFY_SOCKET_VARIABLE;
pub use process::reaper::{Command, kill_descendants};
pub use process::sandbox::{Sandbox, SandboxMechanism};
pub use runner::{Execution, Runner, RunnerError, RunnerOptions};
pub use stand_in::ocr::derive_container_number;
