//! The clock of state machines, and a timer without tokio's 1 ms granularity.

use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use nearfield_wire::Time;
use nix::sys::timerfd::{self, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use nix::time::ClockId;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Reads `CLOCK_BOOTTIME`.
#[inline]
pub fn read_clock() -> Time {
    let since_boot = Duration::from(
        ClockId::CLOCK_BOOTTIME
            .now()
            .expect("Linux has CLOCK_BOOTTIME"),
    );
    Time::ZERO + since_boot
}

/// A reusable timerfd.
pub struct PreciseTimer {
    // Declared first, so that the descriptor is deregistered before it is closed.
    registration: AsyncFd<RawFd>,
    timer: TimerFd,
    armed: Option<Time>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let timer = TimerFd::new(
            timerfd::ClockId::CLOCK_BOOTTIME,
            TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC,
        )?;
        // SAFETY: `timer` keeps the descriptor open until after `registration` is dropped.
        let registration = unsafe {
            AsyncFd::register_with_interest(timer.as_fd().as_raw_fd(), Interest::READABLE)
        }?;
        Ok(Self {
            registration,
            timer,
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
                self.timer
                    .set(
                        Expiration::OneShot(expiry.into()),
                        TimerSetTimeFlags::TFD_TIMER_ABSTIME,
                    )
                    .expect("the descriptor and the expiry are valid");
                self.armed = Some(deadline);
            }
            // Each expiry is a new edge for epoll, so the descriptor needs no read.
            ready!(self.registration.poll_read_ready(context))
                .expect("the runtime is running")
                .clear_ready();
            self.armed = None;
            if read_clock() >= deadline {
                return Poll::Ready(());
            }
        }
    }
}
