//! One I/O thread: a runtime of its own, which other threads wake once for many tasks.

use std::future::{pending, poll_fn};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::runtime::{Builder, Handle};

use super::cpu_meter::CpuMeter;
use crate::{Task, lock_mutex, request_short_time_slice};

/// The thread runs until the process exits.
pub(crate) struct IoThread {
    runtime: Handle,
    wake_list: Arc<Mutex<WakeList>>,
    connection_count: AtomicUsize,
    /// `None` until the thread runs.
    cpu_meter: Mutex<Option<CpuMeter>>,
}

/// tokio makes a system call for each task that another thread wakes.
#[derive(Default)]
struct WakeList {
    tasks: Vec<Waker>,
    /// Wakes `tasks` on the I/O thread. `None` while it is scheduled.
    dispatcher: Option<Waker>,
}

impl IoThread {
    pub(super) fn start(index: usize) -> io::Result<Arc<Self>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let thread = Arc::new(Self {
            runtime: runtime.handle().clone(),
            wake_list: Arc::default(),
            connection_count: AtomicUsize::new(0),
            cpu_meter: Mutex::default(),
        });
        let (wake_list, mut tasks) = (thread.wake_list.clone(), Vec::new());
        runtime.spawn(poll_fn(move |context: &mut Context<'_>| {
            let mut wake_list = lock_mutex(&wake_list);
            std::mem::swap(&mut tasks, &mut wake_list.tasks);
            wake_list.dispatcher = Some(context.waker().clone());
            drop(wake_list);
            tasks.drain(..).for_each(Waker::wake);
            Poll::<()>::Pending
        }));
        let builder = std::thread::Builder::new().name(format!("io-{index}"));
        let this = thread.clone();
        builder.spawn(move || {
            *lock_mutex(&this.cpu_meter) = Some(CpuMeter::for_current_thread());
            request_short_time_slice();
            runtime.block_on(pending::<()>())
        })?;
        Ok(thread)
    }

    /// Runs `task`, which serves one connection until it moves or closes.
    pub fn spawn_connection(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        let thread = self.clone();
        self.runtime.spawn(async move {
            task.await;
            thread.connection_count.fetch_sub(1, Ordering::Release);
        });
    }

    /// Dropping the returned handle cancels `future`.
    pub(super) fn spawn_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        future: F,
    ) -> Task<F::Output> {
        Task::new(self.runtime.spawn(future))
    }

    pub(super) fn has_connections(&self) -> bool {
        self.connection_count.load(Ordering::Acquire) > 0
    }

    /// Returns the thread's CPU time since the last call.
    pub(super) fn take_cpu_time(&self) -> Duration {
        (lock_mutex(&self.cpu_meter).as_mut()).map_or(Duration::ZERO, CpuMeter::take_cpu_time)
    }

    /// Wakes a `task` of this thread.
    pub fn wake_task(&self, task: Waker) {
        let mut wake_list = lock_mutex(&self.wake_list);
        wake_list.tasks.push(task);
        let dispatcher = wake_list.dispatcher.take();
        drop(wake_list);
        dispatcher.into_iter().for_each(Waker::wake);
    }

    /// The future ends once each connection that has input now has had a turn.
    pub(super) fn poll_sockets(&self) -> impl Future + use<> {
        // The runtime resumes a task that yields after those whose sockets are ready.
        self.runtime.spawn(tokio::task::yield_now())
    }
}
