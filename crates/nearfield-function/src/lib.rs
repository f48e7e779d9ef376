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
type StartError = String;

/// Work on more input than this would delay the event loop by over about 0.1 ms.
const MAX_INLINE_INPUT_BYTES: usize = 8 << 10;

/// Runs `work`, whose cost is proportional to `input_bytes`, on another thread if it is large.
async fn offload_if_large<T: Send + 'static>(
    input_bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if input_bytes <= MAX_INLINE_INPUT_BYTES {
        return work();
    }
    offload_work(work).await
}

async fn offload_work<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let task = tokio::task::spawn_blocking(work);
    task.await.expect("offloaded work does not panic")
}
