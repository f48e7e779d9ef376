//! Measures one thread's CPU time, from any thread.

use std::time::Duration;

use nix::libc;
use nix::time::{ClockId, clock_gettime};

pub(super) struct CpuMeter {
    clock: ClockId,
    last_reading: Duration,
}

impl CpuMeter {
    pub fn for_current_thread() -> Self {
        let mut clock = 0;
        // SAFETY: the thread exists, and the call writes only `clock`.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
        let mut meter = Self {
            clock: ClockId::from_raw(clock),
            last_reading: Duration::ZERO,
        };
        meter.take_cpu_time();
        meter
    }

    /// Returns the thread's CPU time since the last call.
    pub fn take_cpu_time(&mut self) -> Duration {
        let reading = clock_gettime(self.clock).map_or(self.last_reading, Duration::from);
        reading - std::mem::replace(&mut self.last_reading, reading)
    }
}
