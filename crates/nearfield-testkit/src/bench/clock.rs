//! Unix time, which the execution logs and the load machines of one run share.

use std::time::{Duration, SystemTime};

pub fn get_unix_us() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as u64
}

/// Returns the time that remains until `unix_us`, or zero if it has passed.
pub fn get_time_until(unix_us: u64) -> Duration {
    Duration::from_micros(unix_us.saturating_sub(get_unix_us()))
}
