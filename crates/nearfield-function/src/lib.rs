//! Runs functions for a compute node: persistent workers, plain programs and the stand-ins.
//!
//! The [`Runner`] starts whatever it is given and reports progress and outcomes. Slots, queues and
//! claims belong to its caller. The crate may depend on the configuration and on the node runtime,
//! and knows nothing of the network or of storage.

mod process;
mod progress;
mod runner;
mod stand_in;

pub use process::reaper::{Command, kill_descendants};
pub use runner::{Event, Execution, Runner, RunnerError, RunnerOptions};
pub use stand_in::ocr::derive_container_number;

/// A function's result, or the message of its error, timeout or crash.
pub type FunctionResult = Result<bytes::Bytes, String>;

/// Why this node could not hand an execution to its function.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StartError {
    #[error("disk full: no space for the program's blobs")]
    DiskFull,
    #[error("{0}")]
    Other(String),
}

impl From<String> for StartError {
    fn from(message: String) -> Self {
        Self::Other(message)
    }
}
