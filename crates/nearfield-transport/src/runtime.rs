//! The event loop of a node: a tokio runtime with one thread, whose tasks need not be `Send`.

use std::io;
use std::sync::{Mutex, MutexGuard};

use nearfield_wire::Time;
pub use tokio::runtime::LocalRuntime as Runtime;
pub use tokio::task::coop::consume_budget;
pub use tokio_util::task::AbortOnDropHandle as Task;

use crate::read_clock;

/// Creates the runtime that this crate's sockets, timers and tasks need.
pub fn create_runtime() -> io::Result<Runtime> {
    Runtime::new()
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
