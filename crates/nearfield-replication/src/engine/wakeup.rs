//! The engine's single timer.

use nearfield_wire::Time;

use crate::limits::{RETRANSMIT_INTERVAL, TIMER_GRANULARITY};

/// The earliest time at which any part of the engine may have work.
pub(super) struct Wakeup(pub Time);

impl Wakeup {
    /// Returns `deadline`, after making sure that the engine wakes by then.
    pub fn schedule(&mut self, deadline: Time) -> Time {
        self.0 = self.0.min(deadline);
        deadline
    }

    pub fn schedule_retransmission(&mut self, now: Time) -> Time {
        self.schedule((now + RETRANSMIT_INTERVAL).round_up(TIMER_GRANULARITY))
    }

    /// Returns whether `deadline` has passed, and schedules it otherwise.
    pub fn check_deadline(&mut self, now: Time, deadline: Time) -> bool {
        if deadline > now {
            self.schedule(deadline);
        }
        deadline <= now
    }
}
