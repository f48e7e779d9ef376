//! Timers without tokio's 1 ms granularity, which share one timerfd.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use nearfield_wire::Time;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::{CURRENT, with_event_loop};
use crate::read_clock;

/// A timer this late shows that the thread was paused.
const OVERDUE_THRESHOLD: Duration = Duration::from_millis(10);

/// A deadline, and a number that makes it unique.
type TimerKey = (Time, u64);

pub(super) struct TimerQueue {
    wakers: BTreeMap<TimerKey, Waker>,
    /// No timer in `wakers` is earlier. A copy, so that most turns do not touch the map.
    next_deadline: Time,
    /// Every timer in `wakers` is later.
    expired_until: Time,
    timer_count: u64,
    descriptor: OwnedFd,
    descriptor_deadline: Time,
}

impl TimerQueue {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self {
            wakers: BTreeMap::new(),
            next_deadline: Time::MAX,
            expired_until: Time::ZERO,
            timer_count: 0,
            descriptor: timerfd_create(TimerfdClockId::Boottime, flags)?,
            descriptor_deadline: Time::MAX,
        })
    }

    pub fn get_wakeup_descriptor(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }

    /// Returns `false` if a timer is due. Otherwise the descriptor will signal by the next deadline.
    #[inline]
    pub fn try_arm_descriptor(&mut self) -> bool {
        if self.next_deadline < self.descriptor_deadline {
            if self.next_deadline <= read_clock() {
                return false;
            }
            let expiry = self.next_deadline - Time::ZERO;
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value: expiry.try_into().expect("64 bits of nanoseconds fit"),
            };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)
                .expect("the descriptor and the expiry are valid");
            self.descriptor_deadline = self.next_deadline;
        }
        true
    }

    #[inline]
    pub fn has_overdue_timer(&self, now: Time) -> bool {
        self.next_deadline + OVERDUE_THRESHOLD <= now
    }

    #[inline]
    pub fn wake_expired_timers(&mut self, now: Time) {
        self.expired_until = now;
        if self.descriptor_deadline <= now {
            self.descriptor_deadline = Time::MAX;
        }
        if self.next_deadline <= now {
            let expired = self.wakers.extract_if(..=(now, u64::MAX), |_, _| true);
            expired.for_each(|(_, waker)| waker.wake());
            self.next_deadline = self.wakers.keys().next().map_or(Time::MAX, |key| key.0);
        }
    }

    fn insert_timer(&mut self, deadline: Time, waker: Waker) -> TimerKey {
        self.timer_count += 1;
        let deadline = deadline.max(self.expired_until + Duration::from_nanos(1));
        self.next_deadline = self.next_deadline.min(deadline);
        let key = (deadline, self.timer_count);
        self.wakers.insert(key, waker);
        key
    }
}

/// A reusable timer of one task.
#[derive(Default)]
pub(crate) struct Timer(Option<TimerKey>);

impl Timer {
    /// Becomes ready when the runtime has polled its sockets and found that `deadline` has passed.
    ///
    /// A later deadline than the pending one costs nothing until the pending one passes.
    #[inline]
    pub fn poll_expiry(&mut self, context: &mut Context<'_>, deadline: Time) -> Poll<()> {
        with_event_loop(|event_loop| {
            let queue = &mut *event_loop.timers.borrow_mut();
            let has_expired = self.0.take_if(|key| key.0 <= queue.expired_until).is_some();
            if has_expired && deadline <= queue.expired_until {
                return Poll::Ready(());
            }
            if let Some(key) = self.0.take_if(|key| deadline < key.0) {
                queue.wakers.remove(&key);
            }
            self.0
                .get_or_insert_with(|| queue.insert_timer(deadline, context.waker().clone()));
            Poll::Pending
        })
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        CURRENT.with_borrow(|current| {
            if let (Some(key), Some(event_loop)) = (self.0, current) {
                event_loop.timers.borrow_mut().wakers.remove(&key);
            }
        });
    }
}

/// Returns once `deadline` has passed. Only one task may poll the future.
pub async fn sleep_until(deadline: Time) {
    let mut timer = Timer::default();
    if read_clock() < deadline {
        poll_fn(|context| timer.poll_expiry(context, deadline)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_timer_follows_its_latest_deadline() {
        crate::create_runtime().unwrap().block_on(async {
            let mut timer = Timer::default();
            for cancelled_delay in [Duration::from_millis(10), Duration::MAX] {
                let start = read_clock();
                let deadline = start + Duration::from_millis(30);
                let cancelled_wait = poll_fn(|context| {
                    Poll::Ready(timer.poll_expiry(context, start + cancelled_delay))
                });
                assert!(cancelled_wait.await.is_pending());
                let expiry = poll_fn(|context| timer.poll_expiry(context, deadline));
                tokio::time::timeout(Duration::from_secs(60), expiry)
                    .await
                    .unwrap();
                assert!(read_clock() >= deadline);
            }
        });
    }
}
