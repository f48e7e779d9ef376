//! The event loop of a node: one thread that waits in epoll and runs the tasks that it wakes.
//!
//! Sockets and precise timers, which every request passes, belong to this loop. Everything else,
//! such as tokio's timers, listeners, signals and child processes, is watched by tokio on a
//! background thread, which wakes the task here. `journal/event-loop.md` has the measurements.

mod poller;
mod queue;
mod scheduling;
mod timers;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

pub use async_task::Task;
use async_task::{ScheduleInfo, WithInfo};
use slab::Slab;

use poller::Poller;
pub(crate) use poller::{Direction, Registration};
use queue::RunQueue;
pub use scheduling::request_short_time_slice;
pub(crate) use timers::Timer;
use timers::TimerQueue;
pub use timers::sleep_until;

use crate::read_clock;

/// The most tasks that run between two polls of the descriptors.
const MAX_TASKS_PER_TURN: usize = 2 * poller::MAX_EVENTS;

/// The most reads and calls of [`consume_budget`] that a task makes before it yields.
const TASK_BUDGET: u32 = 64;

thread_local! {
    static CURRENT: RefCell<Option<Rc<EventLoop>>> = const { RefCell::new(None) };
}

struct EventLoop {
    poller: Poller,
    queue: Arc<RunQueue>,
    timers: RefCell<TimerQueue>,
    /// Every unfinished task, so that the runtime can drop them.
    tasks: RefCell<Slab<Waker>>,
    /// What is left of the running task's [`TASK_BUDGET`].
    budget: Cell<u32>,
}

impl EventLoop {
    #[inline]
    fn poll_budget(&self, context: &mut Context<'_>) -> Poll<()> {
        let Some(budget) = self.budget.get().checked_sub(1) else {
            context.waker().wake_by_ref();
            return Poll::Pending;
        };
        self.budget.set(budget);
        Poll::Ready(())
    }
}

#[inline]
fn with_event_loop<R>(action: impl FnOnce(&Rc<EventLoop>) -> R) -> R {
    CURRENT.with_borrow(|current| {
        action(
            current
                .as_ref()
                .expect("the thread is in Runtime::block_on"),
        )
    })
}

/// Runs futures on the thread that created it. Dropping it drops every task.
pub struct Runtime {
    event_loop: Rc<EventLoop>,
    /// `None` only while the runtime is dropped.
    background: Cell<Option<tokio::runtime::Runtime>>,
    background_handle: tokio::runtime::Handle,
}

/// Creates the runtime that this crate's sockets, timers and tasks need.
pub fn create_runtime() -> io::Result<Runtime> {
    let queue = Arc::new(RunQueue::new()?);
    let timers = TimerQueue::new()?;
    let background = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    Ok(Runtime {
        event_loop: Rc::new(EventLoop {
            poller: Poller::new(&[
                queue.get_wakeup_descriptor(),
                timers.get_wakeup_descriptor(),
            ])?,
            queue,
            timers: timers.into(),
            tasks: RefCell::default(),
            budget: Cell::default(),
        }),
        background_handle: background.handle().clone(),
        background: Some(background).into(),
    })
}

impl Runtime {
    /// Runs `future` and the runtime's tasks until `future` ends.
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        let _context = self.enter();
        let EventLoop {
            poller,
            queue,
            timers,
            budget,
            ..
        } = &*self.event_loop;
        let (mut future, waker) = (pin!(future), Waker::from(queue.clone()));
        waker.wake_by_ref();
        loop {
            budget.set(TASK_BUDGET);
            if queue.take_main_wakeup()
                && let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                return output;
            }
            for task in std::iter::from_fn(|| queue.pop_task()).take(MAX_TASKS_PER_TURN) {
                budget.set(TASK_BUDGET);
                task.run();
            }
            let may_block = queue.try_park();
            let may_block = may_block && timers.borrow_mut().try_arm_descriptor();
            poller.dispatch_events(may_block, || queue.unpark());
            let turn_start = read_clock();
            // Timers follow sockets, so that after a pause queued input precedes timeouts. A pause
            // may have begun after the poll, so an overdue timer costs another.
            if timers.borrow().has_overdue_timer(turn_start) {
                poller.dispatch_events(false, || {});
            }
            timers.borrow_mut().wake_expired_timers(turn_start);
            queue.resume_yielded_tasks();
        }
    }

    /// Makes this the thread's runtime until the returned guard is dropped.
    pub fn enter(&self) -> impl Sized {
        let previous = CURRENT.replace(Some(self.event_loop.clone()));
        (
            self.background_handle.enter(),
            scopeguard::guard(previous, |previous| CURRENT.set(previous)),
        )
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        let _context = self.enter();
        let EventLoop { queue, tasks, .. } = &*self.event_loop;
        // Dropping a task can spawn another.
        while !tasks.borrow().is_empty() {
            tasks
                .borrow()
                .iter()
                .for_each(|(_, task)| task.wake_by_ref());
            queue.resume_yielded_tasks();
            while queue.pop_task().is_some() {}
        }
        if let Some(background) = self.background.take() {
            background.shutdown_background();
        }
    }
}

/// Yields now and then, so that a loop which always finds work does not starve the other tasks.
pub async fn consume_budget() {
    poll_fn(|context| with_event_loop(|event_loop| event_loop.poll_budget(context))).await;
}

/// Runs `future` on this thread's runtime until it ends.
pub fn spawn_task(future: impl Future + 'static) {
    spawn_scoped_task(future).detach();
}

/// Runs `future` on this thread's runtime until it ends or the returned handle is dropped.
pub fn spawn_scoped_task<F: Future + 'static>(future: F) -> Task<F::Output> {
    with_event_loop(|event_loop| {
        let tasks = &mut *event_loop.tasks.borrow_mut();
        let (owner, queue) = (event_loop.clone(), event_loop.queue.clone());
        let entry = scopeguard::guard(tasks.vacant_key(), move |key| {
            owner.tasks.borrow_mut().remove(key);
        });
        let (runnable, task) = async_task::spawn_local(
            futures_util::FutureExt::inspect(future, |_| drop(entry)),
            WithInfo(move |runnable, info: ScheduleInfo| {
                queue.push_task(runnable, info.woken_while_running)
            }),
        );
        tasks.insert(runnable.waker());
        runnable.schedule();
        task
    })
}
