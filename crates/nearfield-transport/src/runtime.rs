//! The event loop of a node: a tokio runtime with one thread, whose tasks need not be `Send`.

use std::cell::Cell;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use nearfield_wire::Time;
use tokio::runtime::Builder;
pub use tokio::runtime::LocalRuntime as Runtime;
pub use tokio::task::coop::consume_budget;
pub use tokio_util::task::AbortOnDropHandle as Task;

use crate::read_clock;

/// Creates the runtime that this crate's sockets, timers and tasks need.
pub fn create_runtime() -> io::Result<Runtime> {
    create_builder().build_local(Default::default())
}

/// A busy thread sleeps until this long after its last wake-up, so that no sender has to wake it.
const WAKE_INTERVAL: Duration = Duration::from_micros(500);

thread_local! {
    pub(crate) static LIMITS_WAKE_RATE: Cell<bool> = const { Cell::new(false) };
    static LAST_PARK: Cell<Time> = const { Cell::new(Time::ZERO) };
    static LAST_UNPARK: Cell<Time> = const { Cell::new(Time::ZERO) };
}

pub(crate) fn create_builder() -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().on_thread_park(|| {
        let was_wait_short = LAST_UNPARK.get() - LAST_PARK.get() < WAKE_INTERVAL;
        let remaining = LAST_UNPARK.get() + WAKE_INTERVAL - read_clock();
        if LIMITS_WAKE_RATE.get() && was_wait_short && remaining > WAKE_INTERVAL / 4 {
            std::thread::sleep(remaining);
        }
        LAST_PARK.set(read_clock());
    });
    builder.on_thread_unpark(|| LAST_UNPARK.set(read_clock()));
    builder
}

/// Runs `future` on this thread's runtime until it ends.
pub fn spawn_task(future: impl Future + 'static) {
    tokio::task::spawn_local(future);
}

/// Runs `future` on this thread's runtime until it ends or the returned handle is dropped.
pub fn spawn_scoped_task<F: Future + 'static>(future: F) -> Task<F::Output> {
    Task::new(tokio::task::spawn_local(future))
}

/// Returns once `deadline` has passed, up to about 2 ms later.
pub async fn sleep_until(deadline: Time) {
    let now = read_clock();
    if now < deadline {
        tokio::time::sleep(deadline - now).await;
    }
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
