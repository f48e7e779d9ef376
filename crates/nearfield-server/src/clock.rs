//! The clock of state machines, and a timer without tokio's 1 ms granularity.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use nearfield_wire::Time;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

use crate::runtime::{Direction, Registration, SourceKind};

/// Reads `CLOCK_BOOTTIME`.
#[inline]
pub fn read_clock() -> Time {
    let since_boot = clock_gettime(ClockId::Boottime);
    Time::ZERO + Duration::new(since_boot.tv_sec as u64, since_boot.tv_nsec as u32)
}

/// A reusable timerfd.
pub struct PreciseTimer {
    timer: Registration,
    armed: Option<Time>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self {
            timer: Registration::new(
                timerfd_create(TimerfdClockId::Boottime, flags)?,
                SourceKind::Timer,
            )?,
            armed: None,
        })
    }

    /// Returns once `deadline` has passed. Cancelling it is harmless.
    pub async fn sleep_until(&mut self, deadline: Time) {
        poll_fn(|context| match read_clock() >= deadline {
            true => Poll::Ready(()),
            false => self.poll_expiry(context, deadline),
        })
        .await;
    }

    /// Becomes ready when the runtime has polled its sockets after `deadline`.
    ///
    /// A later deadline than the armed one costs no system call until the armed one passes.
    pub fn poll_expiry(&mut self, context: &mut Context<'_>, deadline: Time) -> Poll<()> {
        loop {
            if self.armed.is_none_or(|armed| deadline < armed) {
                // An expiry of zero would disarm the timer.
                let expiry = Duration::from_nanos(deadline.as_nanos().max(1));
                let setting = Itimerspec {
                    it_interval: Timespec::default(),
                    it_value: expiry.try_into().expect("64 bits of nanoseconds fit"),
                };
                timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)
                    .expect("the descriptor and the expiry are valid");
                self.armed = Some(deadline);
            }
            // Each expiry is a new edge for epoll, so the descriptor needs no read.
            let expiry = self
                .timer
                .poll_operation(context, Direction::Read, |_| Ok(((), true)));
            ready!(expiry).expect("the operation cannot fail");
            self.armed = None;
            if read_clock() >= deadline {
                return Poll::Ready(());
            }
        }
    }
}
