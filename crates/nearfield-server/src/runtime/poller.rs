//! Edge-triggered readiness of descriptors.

use std::cell::RefCell;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::task::{Context, Poll, Waker, ready};

use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;

use super::{CURRENT, with_event_loop};

/// The most events that one turn of the event loop handles.
pub(super) const MAX_EVENTS: usize = 256;
/// The event data of wakeup descriptors, which have no [`Source`].
const WAKEUP_INDEX: u64 = u32::MAX as u64;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// The state of one descriptor, by [`Direction`].
#[derive(Default)]
struct Source {
    wakers: [Option<Waker>; 2],
    is_ready: [bool; 2],
    /// No further event will come, so the direction stays ready.
    is_closed: [bool; 2],
}

pub(super) struct Poller {
    epoll: OwnedFd,
    /// Indexed by descriptor.
    sources: RefCell<Vec<Option<Source>>>,
}

impl Poller {
    /// Each signal on one of `wakeups` is a new edge that ends a wait, so they need no read.
    pub fn new(wakeups: &[BorrowedFd<'_>]) -> io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let data = EventData::new_u64(WAKEUP_INDEX);
        for wakeup in wakeups {
            epoll::add(&epoll, wakeup, data, EventFlags::IN | EventFlags::ET)?;
        }
        Ok(Self {
            epoll,
            sources: RefCell::default(),
        })
    }

    /// Wakes the tasks whose descriptors have become ready. `after_wait` runs before the first.
    #[inline]
    pub fn dispatch_events(&self, may_block: bool, after_wait: impl FnOnce()) {
        let mut buffer = [MaybeUninit::uninit(); MAX_EVENTS];
        let timeout = (!may_block).then(Timespec::default);
        let (events, _) = loop {
            match epoll::wait(&self.epoll, &mut buffer, timeout.as_ref()) {
                // SIGCONT interrupts the wait too, and the input of the pause must precede its timeouts.
                Err(Errno::INTR) => {}
                outcome => break outcome.expect("the descriptor and the buffer are valid"),
            }
        };
        after_wait();
        let sources = &mut *self.sources.borrow_mut();
        for &mut epoll::Event { flags, data, .. } in events {
            let Some(Some(source)) = sources.get_mut(data.u64() as usize) else {
                continue;
            };
            let failure = EventFlags::HUP | EventFlags::ERR;
            for (direction, ready_flags, closed_flags) in [
                (Direction::Read, EventFlags::IN, failure | EventFlags::RDHUP),
                (Direction::Write, EventFlags::OUT, failure),
            ] {
                let index = direction as usize;
                if flags.intersects(ready_flags | closed_flags) {
                    source.is_ready[index] = true;
                    source.is_closed[index] = flags.intersects(closed_flags);
                    if let Some(waker) = source.wakers[index].take() {
                        waker.wake();
                    }
                }
            }
        }
    }
}

/// A non-blocking descriptor that this thread's runtime watches. Using it elsewhere panics.
pub(crate) struct Registration(OwnedFd);

impl Registration {
    pub fn new(descriptor: OwnedFd) -> io::Result<Self> {
        let index = descriptor.as_raw_fd() as usize;
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        with_event_loop(|event_loop| {
            let Poller { epoll, sources } = &event_loop.poller;
            epoll::add(epoll, &descriptor, EventData::new_u64(index as u64), flags)?;
            let sources = &mut *sources.borrow_mut();
            sources.resize_with(sources.len().max(index + 1), || None);
            sources[index] = Some(Source {
                is_ready: [false, true],
                ..Source::default()
            });
            Ok(Self(descriptor))
        })
    }

    /// Calls `operation` once `direction` is ready. It returns its output, and whether it has
    /// exhausted the readiness, which saves the system call that would find that out.
    #[inline]
    pub fn poll_operation<T>(
        &self,
        context: &mut Context<'_>,
        direction: Direction,
        operation: impl FnOnce(BorrowedFd<'_>) -> Result<(T, bool), Errno>,
    ) -> Poll<io::Result<T>> {
        with_event_loop(|event_loop| {
            let sources = &mut *event_loop.poller.sources.borrow_mut();
            let source = sources[self.0.as_raw_fd() as usize].as_mut();
            let source = source.expect("the descriptor belongs to this runtime");
            let index = direction as usize;
            if source.is_ready[index] {
                if let Direction::Read = direction {
                    ready!(event_loop.poll_budget(context));
                }
                match operation(self.0.as_fd()) {
                    Ok((output, is_exhausted)) => {
                        source.is_ready[index] = !is_exhausted || source.is_closed[index];
                        return Poll::Ready(Ok(output));
                    }
                    Err(Errno::AGAIN) => source.is_ready[index] = false,
                    Err(error) => return Poll::Ready(Err(error.into())),
                }
            }
            source.wakers[index] = Some(context.waker().clone());
            Poll::Pending
        })
    }
}

impl AsFd for Registration {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        CURRENT.with_borrow(|current| {
            // The removal fails if another runtime watches the descriptor. Closing it then suffices.
            if let Some(event_loop) = current
                && epoll::delete(&event_loop.poller.epoll, &self.0).is_ok()
            {
                event_loop.poller.sources.borrow_mut()[self.0.as_raw_fd() as usize] = None;
            }
        });
    }
}
