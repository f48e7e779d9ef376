//! The one timer of a reactor.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use nearfield_wire::Time;
use tokio::time::{Instant, Sleep, sleep};

/// An unset timer expires after this long, which is harmless.
const MAX_DELAY: Duration = Duration::from_secs(3600);
/// tokio rounds a deadline up to this, so one that has passed is set back by it.
const TICK: Duration = Duration::from_millis(1);

pub(super) struct Timer {
    sleep: Pin<Box<Sleep>>,
    deadline: Time,
}

impl Timer {
    pub fn new() -> Self {
        Self {
            sleep: Box::pin(sleep(MAX_DELAY)),
            deadline: Time::MAX,
        }
    }

    /// Makes the timer expire by `deadline`. A later one than the pending one costs nothing.
    pub fn expire_by(&mut self, now: Time, deadline: Time) {
        if deadline < self.deadline {
            self.deadline = deadline;
            self.sleep.as_mut().reset(if deadline <= now {
                Instant::now() - TICK
            } else {
                Instant::now() + (deadline - now).min(MAX_DELAY)
            });
        }
    }

    /// Becomes ready once for each expiry, which unsets the timer.
    pub fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<()> {
        ready!(self.sleep.as_mut().poll(context));
        self.sleep.as_mut().reset(Instant::now() + MAX_DELAY);
        self.deadline = Time::MAX;
        Poll::Ready(())
    }
}
