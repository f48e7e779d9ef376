//! Waits for a condition by polling it.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

pub const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `condition` until it returns true. Its errors count as false.
pub fn wait_until(
    description: &str,
    timeout: Duration,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    wait_for_value(description, timeout, || Ok(condition()?.then_some(())))
}

/// Polls `get_value` until it returns a value. Its errors count as no value.
pub fn wait_for_value<T>(
    description: &str,
    timeout: Duration,
    mut get_value: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let cause = match get_value() {
            Ok(Some(value)) => return Ok(value),
            Ok(None) => String::new(),
            Err(error) => format!(": {error:#}"),
        };
        if Instant::now() >= deadline {
            return Err(anyhow!(
                "timed out after {timeout:?} waiting until {description}{cause}"
            ));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
