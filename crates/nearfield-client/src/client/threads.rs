//! The threads that run the connections of a process's clients.
//!
//! A gateway holds one client per device. With a thread each, every request would wake a sleeping
//! thread with a cold cache twice. See `journal/small-inputs.md`.

use std::io;
use std::pin::Pin;
use std::sync::{Mutex, PoisonError};

use nearfield_server::{create_runtime, request_short_time_slice, spawn_task};
use tokio::sync::mpsc;

/// Fewer threads would get too small a share of a busy machine.
const CORES_PER_THREAD: usize = 2;
const MAX_THREAD_COUNT: usize = 4;

type LocalFuture = Pin<Box<dyn Future<Output = ()>>>;
type Job = Box<dyn FnOnce() -> LocalFuture + Send>;

/// Each thread, with the ID of the process that started it: a forked child inherits no thread. A
/// thread ends with its last job, which holds the last strong sender.
static THREADS: Mutex<Vec<(u32, mpsc::WeakUnboundedSender<Job>)>> = Mutex::new(Vec::new());

/// Runs the future that `create_future` returns on the least used thread. It must end the tasks
/// that it spawns, since the thread may outlive it.
pub(super) fn spawn_on_thread<F: Future<Output = ()> + 'static>(
    create_future: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let sender = select_thread()?;
    let thread_guard = sender.clone();
    let job: Job = Box::new(|| {
        Box::pin(async move {
            create_future().await;
            drop(thread_guard);
        })
    });
    (sender.send(job)).map_err(|_| io::Error::other("the client's thread has stopped"))
}

fn select_thread() -> io::Result<mpsc::UnboundedSender<Job>> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let process_id = std::process::id();
    let mut threads = THREADS.lock().unwrap_or_else(PoisonError::into_inner);
    threads.retain(|(owner_id, sender)| *owner_id == process_id && sender.strong_count() > 0);
    let senders = threads.iter().map(|(_, sender)| sender);
    if threads.len() >= (core_count / CORES_PER_THREAD).clamp(1, MAX_THREAD_COUNT)
        && let Some(sender) = senders.min_by_key(|sender| sender.strong_count())
        && let Some(sender) = sender.upgrade()
    {
        return Ok(sender);
    }
    let sender = start_thread()?;
    threads.push((process_id, sender.downgrade()));
    Ok(sender)
}

fn start_thread() -> io::Result<mpsc::UnboundedSender<Job>> {
    // Each queued job belongs to a client that the caller made, which bounds the queue.
    let (sender, mut jobs) = mpsc::unbounded_channel::<Job>();
    let (startup_sender, startup) = std::sync::mpsc::channel();
    std::thread::Builder::new()
        .name("nearfield-client".into())
        .spawn(move || {
            request_short_time_slice();
            let outcome = create_runtime().map(|runtime| {
                let _ = startup_sender.send(Ok(()));
                runtime.block_on(async {
                    while let Some(job) = jobs.recv().await {
                        spawn_task(job());
                    }
                })
            });
            let _ = startup_sender.send(outcome);
        })?;
    startup.recv().map_err(io::Error::other)??;
    Ok(sender)
}
