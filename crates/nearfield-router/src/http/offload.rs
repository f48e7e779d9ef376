//! Keeps work on large buffers off the event loop. See `journal/http-uploads.md`.

use bytes::Bytes;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// Even touching or freeing a larger buffer takes long enough to delay other requests.
pub(super) const LARGE_BUFFER_BYTES: usize = 1 << 20;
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
        work()
    });
    task.await.expect("a panic aborts the process")
}

/// Returns `content` such that dropping its last reference frees it on another thread.
pub(super) fn offload_drop(content: Bytes) -> Bytes {
    Bytes::from_owner(OffloadedDrop(content))
}

struct OffloadedDrop(Bytes);

impl AsRef<[u8]> for OffloadedDrop {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for OffloadedDrop {
    fn drop(&mut self) {
        if self.0.len() > LARGE_BUFFER_BYTES
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let content = std::mem::take(&mut self.0);
            runtime.spawn_blocking(move || drop(content));
        }
    }
}
