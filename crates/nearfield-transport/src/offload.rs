//! Keeps work on large buffers off the event loop.

use nearfield_wire::transfer::WorkSpawner;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// Parsing or hashing a larger buffer would delay the event loop by over about 0.1 ms.
pub const MAX_EVENT_LOOP_BYTES: usize = 32 << 10;
/// The boundary between the two size classes.
const LARGE_BUFFER_BYTES: usize = 1 << 20;
const THREADS_PER_SIZE_CLASS: usize = 4;

/// Runs `work` on another thread. Work on a small `byte_count` never queues behind large work.
pub async fn offload_work<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    static PERMITS: [Semaphore; 2] = [const { Semaphore::const_new(THREADS_PER_SIZE_CLASS) }; 2];
    let permit = PERMITS[usize::from(byte_count > LARGE_BUFFER_BYTES)]
        .acquire()
        .await;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        work()
    });
    task.await.expect("a panic aborts the process")
}

/// Runs `work` on the event loop if `byte_count` is small, and otherwise on another thread.
pub async fn offload_if_large<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if byte_count <= MAX_EVENT_LOOP_BYTES {
        work()
    } else {
        offload_work(byte_count, work).await
    }
}

/// Returns a spawner onto the same threads, for a state machine that cannot await.
pub fn create_work_spawner() -> WorkSpawner {
    let runtime = Handle::current();
    WorkSpawner::new(move |work| drop(runtime.spawn_blocking(work)))
}
