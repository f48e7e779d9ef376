//! Sends each request at its scheduled time. The reactor's timer has a resolution of 1 ms, which would
//! add 0.9 ms to the median latency.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use nearfield_transport::Reactor;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::unix::AsyncFd;

use super::fleet::Fleet;

/// Stays pending after the last request.
pub async fn send_on_schedule(reactor: &Reactor<Fleet>) -> io::Result<Infallible> {
    let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
    // SAFETY: `timer` owns its descriptor, and nothing replaces it.
    let timer = unsafe { AsyncFd::register(timer) }?;
    while let Some(time) = reactor.with(|fleet, now, out| fleet.send_due_requests(now, out)) {
        let expiry = Itimerspec {
            it_interval: Timespec::default(),
            it_value: (Duration::from_nanos(time.as_nanos()).try_into())
                .map_err(io::Error::other)?,
        };
        timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME, &expiry)?;
        timer.readable().await?.clear_ready();
    }
    std::future::pending().await
}
