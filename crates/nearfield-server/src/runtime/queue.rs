//! The tasks that are ready to run. Any thread may add to them.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Wake;

use async_task::Runnable;
use rustix::event::{EventfdFlags, eventfd};

pub(super) struct RunQueue {
    state: Mutex<State>,
    /// An eventfd, which ends the event loop's wait.
    wakeup: OwnedFd,
}

#[derive(Default)]
struct State {
    ready: VecDeque<Runnable>,
    /// Tasks that woke themselves. They run after the next poll of the descriptors.
    yielded: Vec<Runnable>,
    is_main_woken: bool,
    is_parked: bool,
}

impl RunQueue {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            state: Mutex::default(),
            wakeup: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    pub fn get_wakeup_descriptor(&self) -> BorrowedFd<'_> {
        self.wakeup.as_fd()
    }

    #[inline]
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    #[inline]
    fn add_work(&self, add: impl FnOnce(&mut State)) {
        let mut state = self.lock_state();
        add(&mut state);
        if std::mem::take(&mut state.is_parked) {
            drop(state);
            rustix::io::write(&self.wakeup, &1_u64.to_ne_bytes()).expect("the counter has 64 bits");
        }
    }

    pub fn push_task(&self, task: Runnable, has_yielded: bool) {
        self.add_work(|state| match has_yielded {
            true => state.yielded.push(task),
            false => state.ready.push_back(task),
        });
    }

    #[inline]
    pub fn pop_task(&self) -> Option<Runnable> {
        let ready = &mut self.lock_state().ready;
        if ready.is_empty() {
            // This rewinds the ring, so that every turn reuses its first cache line.
            ready.clear();
        }
        ready.pop_front()
    }

    #[inline]
    pub fn resume_yielded_tasks(&self) {
        let State { ready, yielded, .. } = &mut *self.lock_state();
        if !yielded.is_empty() {
            ready.extend(yielded.drain(..));
        }
    }

    #[inline]
    pub fn take_main_wakeup(&self) -> bool {
        std::mem::take(&mut self.lock_state().is_main_woken)
    }

    /// Returns whether the event loop may block. Until [`unpark`](Self::unpark), new work then
    /// signals the wakeup descriptor.
    #[inline]
    pub fn try_park(&self) -> bool {
        let mut state = self.lock_state();
        state.is_parked =
            state.ready.is_empty() && state.yielded.is_empty() && !state.is_main_woken;
        state.is_parked
    }

    #[inline]
    pub fn unpark(&self) {
        self.lock_state().is_parked = false;
    }
}

/// Wakes the future given to `block_on`.
impl Wake for RunQueue {
    fn wake(self: Arc<Self>) {
        self.add_work(|state| state.is_main_woken = true);
    }
}
