//! An execution's progress reports and its runtime limit.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use nearfield_config::{FunctionConfig, ProgressMode};
use nearfield_server::{read_clock, sleep_until};

use crate::runner::{Event, EventCallback};
use crate::{FunctionResult, StartError};

/// Shorter than the interval at which nodes relay progress, so that each relay has a new report.
pub(crate) const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const _: () =
    assert!(REPORT_INTERVAL.as_nanos() < nearfield_wire::limits::PROGRESS_INTERVAL.as_nanos());

pub(crate) struct ProgressReporter {
    id: u64,
    on_event: EventCallback,
    fraction: Cell<Option<f32>>,
}

impl ProgressReporter {
    pub fn new(id: u64, on_event: EventCallback) -> Self {
        Self {
            id,
            on_event,
            fraction: Cell::new(None),
        }
    }

    /// Reports progress. Without a finite `fraction`, it repeats the previous one.
    pub fn report_progress(&self, fraction: Option<f32>) {
        if let Some(fraction) = fraction.filter(|fraction| fraction.is_finite()) {
            self.fraction.set(Some(fraction.clamp(0.0, 1.0)));
        }
        (self.on_event)(Event::Progress {
            id: self.id,
            fraction: self.fraction.get(),
        });
    }

    pub fn report_result(self, result: Result<FunctionResult, StartError>) {
        let id = self.id;
        (self.on_event)(match result {
            Ok(result) => Event::Finished { id, result },
            Err(error) => Event::NotStarted { id, error },
        });
    }

    /// Reports progress until `future` completes.
    pub async fn report_during<T>(&self, future: impl Future<Output = T>) -> T {
        let output = limit_runtime(future, Duration::MAX, || self.report_progress(None));
        output.await.expect("the runtime is unlimited")
    }

    /// Runs `future` under the function's progress mode. Returns an error after its `max_runtime`.
    pub async fn supervise_execution<T>(
        &self,
        config: &FunctionConfig,
        future: impl Future<Output = T>,
    ) -> Result<T, String> {
        let on_tick = || {
            if config.progress == ProgressMode::Automatic {
                self.report_progress(None);
            }
        };
        let output = limit_runtime(future, config.max_runtime, on_tick).await;
        output.ok_or_else(|| {
            format!(
                "the function exceeded its max_runtime of {:?}",
                config.max_runtime
            )
        })
    }
}

/// Counts ticks instead of reading the clock. A pause of the whole node then costs one tick, and
/// does not turn a healthy execution into a saved timeout.
async fn limit_runtime<T>(
    future: impl Future<Output = T>,
    max_runtime: Duration,
    on_tick: impl Fn(),
) -> Option<T> {
    const MIN_TICK_COUNT: u32 = 4;
    let tick = (max_runtime / MIN_TICK_COUNT).clamp(Duration::from_millis(1), REPORT_INTERVAL);
    let mut future = pin!(future);
    let mut remaining_runtime = max_runtime;
    while !remaining_runtime.is_zero() {
        // A tokio timer would wake the runtime's background thread for every execution.
        tokio::select! {
            biased;
            output = &mut future => return Some(output),
            () = sleep_until(read_clock() + tick.min(remaining_runtime)) => {}
        }
        remaining_runtime = remaining_runtime.saturating_sub(tick);
        on_tick();
    }
    None
}
