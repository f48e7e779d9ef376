//! The clock of state machines.

use std::time::Duration;

use nearfield_wire::Time;
use rustix::time::{ClockId, clock_gettime};

/// Reads `CLOCK_BOOTTIME`.
#[inline]
pub fn read_clock() -> Time {
    let since_boot = clock_gettime(ClockId::Boottime);
    Time::ZERO + Duration::new(since_boot.tv_sec as u64, since_boot.tv_nsec as u32)
}
