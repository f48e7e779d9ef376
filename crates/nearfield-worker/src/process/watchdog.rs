//! Watches a process while it runs requests, and says when it must be killed.

use std::time::Duration;

use nearfield_membership::function::FunctionConfig;
use nix::unistd::Pid;

use crate::activity;
use crate::run::REPORT_INTERVAL;
use crate::{ExecutionResult, StartError};

const MIN_TICK_COUNT: u32 = 4;
/// How long a stopped worker may leave a request unread.
const MAX_UNREAD_STOP_DURATION: Duration = Duration::from_secs(1);

/// The executions that one process is running.
pub(super) trait Assignment {
    /// The process has been alive and not stopped for `elapsed`.
    fn handle_live_process(&self, elapsed: Duration);
    /// Returns the part of that time which counts towards `max_runtime`.
    fn get_runtime(&self) -> Duration;
    fn is_cancelled(&self) -> bool;
    /// Returns whether the process has provably read none of its input.
    fn is_unread(&self) -> bool;
}

pub(super) fn describe_timeout(max_runtime: Duration) -> String {
    format!("the function exceeded its max_runtime of {max_runtime:?}")
}

/// Returns the result that applies once the caller has killed the process.
///
/// It counts ticks instead of reading the clock. A pause of the whole node then costs one tick, and
/// does not turn a healthy execution into a saved timeout.
pub(super) async fn watch_process(
    config: &FunctionConfig,
    reaper_pid: Pid,
    assignment: &impl Assignment,
) -> ExecutionResult {
    let max_runtime = config.max_runtime;
    let tick = (max_runtime / MIN_TICK_COUNT).clamp(Duration::from_millis(1), REPORT_INTERVAL);
    // The time for which the process has been stopped since it last ran.
    let mut stop_duration = Duration::ZERO;
    loop {
        tokio::time::sleep(tick.min(max_runtime - assignment.get_runtime())).await;
        if assignment.is_cancelled() {
            return ExecutionResult::Cancelled;
        }
        if activity::is_stopped(reaper_pid).await {
            stop_duration += tick;
        } else {
            stop_duration = Duration::ZERO;
            assignment.handle_live_process(tick);
        }
        if assignment.get_runtime() >= max_runtime {
            return ExecutionResult::Error(describe_timeout(max_runtime));
        }
        if stop_duration >= MAX_UNREAD_STOP_DURATION && assignment.is_unread() {
            return ExecutionResult::NotStarted(StartError::Other("the worker is stopped".into()));
        }
        if stop_duration >= max_runtime {
            return ExecutionResult::Crashed(format!(
                "the function's process was stopped for its max_runtime of {max_runtime:?}"
            ));
        }
    }
}
