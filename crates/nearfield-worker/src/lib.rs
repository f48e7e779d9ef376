//! Runs functions for a compute node: persistent workers, plain programs and the stand-ins.
//!
//! The [`Runner`] starts whatever it is given and reports progress and endings. Slots, queues and
//! claims belong to its caller. The crate may depend on the transport and the membership types,
//! and knows nothing of routing or of storage.

mod activity;
mod context;
mod directory_removal;
mod event;
mod file_limit;
pub mod gateway;
mod process;
mod run;
mod runner;
mod sandbox;
mod stand_in;
mod startup;

pub use context::RunnerOptions;
pub use directory_removal::remove_directory_tree;
pub use event::{Event, ExecutionResult, FunctionCounters, StartError, WorkerStatus};
pub use file_limit::{raise_file_limit, restore_file_limit};
pub use process::launch::NOTIFY_SOCKET_VARIABLE;
pub use process::reaper::{CLEANUP_TIMEOUT, Command, kill_descendants, list_children};
pub use run::Execution;
pub use runner::{Runner, RunnerError, StartCause};
pub use sandbox::{Redirections, Sandbox, SandboxMechanism, SharedAncestor};
pub use stand_in::ocr::derive_container_number;
