//! The background threads of clients that have no runtime of their caller's.
//!
//! A gateway holds one client per device. With a thread each, every reply would wake a sleeping
//! thread with a cold cache. See `journal/small-inputs.md`.

use std::io;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use nearfield_transport::request_short_time_slice;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Fewer threads would get too small a share of a busy machine.
const CORES_PER_THREAD: usize = 2;
const MAX_THREAD_COUNT: usize = 4;

/// Each thread, with the ID of the process that started it: a forked child inherits no thread.
static THREADS: Mutex<Vec<(u32, Weak<BackgroundThread>)>> = Mutex::new(Vec::new());

/// The thread ends when this is dropped.
pub(super) struct BackgroundThread {
    pub runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

/// Returns a new thread, or else the least used one.
pub(super) fn select_thread() -> io::Result<Arc<BackgroundThread>> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let process_id = std::process::id();
    let mut threads = THREADS.lock().unwrap_or_else(PoisonError::into_inner);
    threads.retain(|(owner_id, thread)| *owner_id == process_id && thread.strong_count() > 0);
    if threads.len() >= (core_count / CORES_PER_THREAD).clamp(1, MAX_THREAD_COUNT)
        && let Some((_, thread)) = (threads.iter()).min_by_key(|(_, thread)| thread.strong_count())
        && let Some(thread) = thread.upgrade()
    {
        return Ok(thread);
    }
    let thread = Arc::new(start_thread()?);
    threads.push((process_id, Arc::downgrade(&thread)));
    Ok(thread)
}

fn start_thread() -> io::Result<BackgroundThread> {
    let (stop_sender, stop_receiver) = oneshot::channel();
    let (startup_sender, startup) = std::sync::mpsc::channel();
    // The runtime is built on its thread, because dropping one inside another runtime panics.
    std::thread::Builder::new()
        .name("nearfield-client".into())
        .spawn(move || {
            request_short_time_slice();
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = startup_sender.send(Ok(runtime.handle().clone()));
                    let _ = runtime.block_on(stop_receiver);
                }
                Err(error) => drop(startup_sender.send(Err(error))),
            }
        })?;
    Ok(BackgroundThread {
        runtime: startup.recv().map_err(io::Error::other)??,
        _stop_sender: stop_sender,
    })
}
