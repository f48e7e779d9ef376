//! Times, and their comparison with targets.

use std::time::{Duration, UNIX_EPOCH};

/// Returns `full` if `NEARFIELD_FULL_SCALE` is set, and otherwise `reduced`, which suits two cores.
pub fn select_scale<T>(reduced: T, full: T) -> T {
    match std::env::var_os("NEARFIELD_FULL_SCALE") {
        Some(_) => full,
        None => reduced,
    }
}

/// Reads the clock of the execution logs and of the load's history.
pub fn read_unix_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

pub fn compute_interval(start_us: u64, end_us: u64) -> Duration {
    Duration::from_micros(end_us.saturating_sub(start_us))
}

/// Prints a measurement. Only a full-scale run requires that it meets its target.
pub fn record_measurement(description: &str, meets_target: bool) {
    let thread = std::thread::current();
    let verdict = if meets_target { "met" } else { "MISSED" };
    println!(
        "[{verdict}] {}: {description}",
        thread.name().unwrap_or_default()
    );
    assert!(
        select_scale(true, meets_target),
        "missed a target: {description}"
    );
}

pub fn record_time(description: &str, measured: Duration, limit_ms: u64) {
    record_measurement(
        &format!(
            "{description}: {} ms (target {limit_ms} ms)",
            measured.as_millis()
        ),
        measured <= Duration::from_millis(limit_ms),
    );
}
