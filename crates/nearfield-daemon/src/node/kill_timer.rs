//! The kernel timer that kills the node when its lease runs out.

use std::io;
use std::time::Duration;

use nearfield_wire::Time;
use nix::sys::signal::{SigEvent, SigevNotify, Signal, raise};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

/// Delivers SIGKILL to this process at an absolute time on `CLOCK_BOOTTIME`, even if the process is
/// stopped or its host was suspended.
pub struct KillTimer {
    timer: Timer,
    deadline: Option<Time>,
}

impl KillTimer {
    /// Creates a disarmed timer.
    pub fn new() -> io::Result<Self> {
        let event = SigEvent::new(SigevNotify::SigevSignal {
            signal: Signal::SIGKILL,
            si_value: 0,
        });
        Ok(Self {
            timer: Timer::new(ClockId::CLOCK_BOOTTIME, event)?,
            deadline: None,
        })
    }

    /// Arms the timer, and does not return if `deadline` has passed. Repeating the armed deadline
    /// costs no system call.
    pub fn arm(&mut self, deadline: Time) {
        if self.deadline.replace(deadline) != Some(deadline) {
            self.set_expiry(deadline);
            // An overdue timer fires asynchronously, which would leave time to send a claim.
            if nearfield_transport::read_clock() >= deadline {
                raise(Signal::SIGKILL).expect("a process may signal itself");
            }
        }
    }

    pub fn disarm(&mut self) {
        if self.deadline.take().is_some() {
            self.set_expiry(Time::ZERO);
        }
    }

    /// An `expiry` of zero disarms the timer.
    fn set_expiry(&mut self, expiry: Time) {
        let expiration = Expiration::OneShot(Duration::from_nanos(expiry.as_nanos()).into());
        self.timer
            .set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME)
            .expect("the timer and the expiry are valid");
    }
}
