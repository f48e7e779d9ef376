//! Keeps work on large buffers off the event loop. See `journal/http-uploads.md`.

use nearfield_server::request_batch_scheduling;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// The boundary between the two size classes.
const LARGE_BUFFER_BYTES: usize = 1 << 20;
const THREADS_PER_SIZE_CLASS: usize = 4;

/// Runs `work` on another thread. Work on a small `byte_count` never queues behind large work.
pub(crate) async fn offload_work<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    static PERMITS: [Semaphore; 2] = [const { Semaphore::const_new(THREADS_PER_SIZE_CLASS) }; 2];
    let permit = PERMITS[usize::from(byte_count > LARGE_BUFFER_BYTES)]
        .acquire()
        .await;
    let task = spawn_blocking(move || {
        let _permit = permit;
        request_batch_scheduling();
        work()
    });
    task.await.expect("a panic aborts the process")
}

/// Runs `work` on the event loop if `byte_count` is small, and otherwise on another thread.
pub(super) async fn offload_if_large<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if byte_count <= super::MAX_EVENT_LOOP_BYTES {
        work()
    } else {
        offload_work(byte_count, work).await
    }
}
