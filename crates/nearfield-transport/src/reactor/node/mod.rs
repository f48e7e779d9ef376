//! Drives one [`Endpoint`] over byte streams.
//!
//! Each face has a task that reads it. One driver task runs after the readers that were ready
//! together, ends the batch and writes each face once, so load turns into larger writes. While a
//! face's connection is on an I/O thread, its input arrives through the inbox instead.

mod connections;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::HashMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use nearfield_wire::{Endpoint, FaceId, Peer, Role, Time};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

pub use self::connections::Dialer;
use super::Links;
use super::core::{Core, FaceOptions};
use super::inbox::{Inbox, InboxEvent};
use crate::authenticator::Authenticator;
use crate::{
    BoxedStream, IoThreads, LastArrival, Stream, Task, read_clock, spawn_scoped_task, spawn_task,
};

/// A busy thread extends a batch to this while input keeps arriving, since its end costs several wake-ups.
const BUSY_BATCH_INTERVAL: Duration = Duration::from_micros(500);
/// The inbox's events are handled for this long before the local faces are read.
const INBOX_TURN: Duration = Duration::from_micros(250);
/// Input that has waited for an I/O thread for this long precedes a timeout. Asking those threads
/// before every timeout would wake them up to once a millisecond.
const MAX_UNREAD_INPUT_AGE: Duration = Duration::from_millis(10);
const RECALL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A handle to an endpoint and its connections. It needs [`create_runtime`](crate::create_runtime).
pub struct Reactor<E>(Rc<Shared<E>>);

struct Shared<E> {
    core: RefCell<Core<E>>,
    /// `None` while the driver is scheduled.
    driver: Cell<Option<Waker>>,
    /// The driver has yet to see the latest event.
    has_new_event: Cell<bool>,
    dialer: Dialer,
    /// The address and task of each connection that the endpoint keeps open.
    dials: RefCell<HashMap<String, (String, Task<()>)>>,
    authenticator: Option<Rc<Authenticator>>,
    io_threads: Arc<IoThreads>,
    inbox: Arc<Inbox>,
}

impl<E> Clone for Reactor<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Endpoint + 'static> Reactor<E> {
    /// Starts driving `endpoint`, whose [`Outbox::connect`](nearfield_wire::Outbox::connect) calls go through `dialer`.
    pub fn new(endpoint: E, dialer: Dialer) -> Self {
        let io_threads = match &dialer {
            Dialer::Node(context) => context.io_threads.clone(),
            Dialer::Device(_) => IoThreads::new(0, false),
        };
        Self::with_io_threads(endpoint, dialer, io_threads)
    }

    /// Like [`new`](Self::new), with `io_threads` instead of the node's. A device has none otherwise.
    pub fn with_io_threads(endpoint: E, dialer: Dialer, io_threads: Arc<IoThreads>) -> Self {
        let authenticator = match &dialer {
            Dialer::Node(context) => context.authenticator.clone(),
            Dialer::Device(_) => None,
        };
        let reactor = Self(Rc::new(Shared {
            core: Core::new(endpoint).into(),
            driver: Cell::new(None),
            has_new_event: Cell::new(false),
            dialer,
            dials: RefCell::default(),
            authenticator,
            io_threads,
            inbox: Arc::default(),
        }));
        let driver = reactor.clone();
        // tokio's budget would end a batch after 128 writes, and `Links` bounds the bytes instead.
        spawn_task(unconstrained(driver.end_batches()));
        spawn_task(reactor.clone().read_inbox());
        spawn_task(reactor.clone().deliver_timeouts());
        spawn_task(reactor.clone().announce_revocations());
        spawn_task(reactor.clone().send_keepalives());
        reactor
    }

    /// Borrows the core for an event, and schedules the end of its batch.
    fn begin_event(&self) -> RefMut<'_, Core<E>> {
        self.0.has_new_event.set(true);
        if let Some(driver) = self.0.driver.take() {
            driver.wake();
        }
        self.0.core.borrow_mut()
    }

    /// Gives the endpoint an event from another task. It must not be called from a handler.
    pub fn with<R>(&self, action: impl FnOnce(&mut E, Time, &mut Links) -> R) -> R {
        let core = &mut *self.begin_event();
        action(&mut core.endpoint, read_clock(), &mut core.links)
    }

    /// Reads the endpoint's state. It must not be called from a handler.
    pub fn inspect<R>(&self, read: impl FnOnce(&E) -> R) -> R {
        read(&self.0.core.borrow().endpoint)
    }

    /// Serves `stream` as a face of `peer` until it closes. Dropping the future closes the face.
    pub async fn attach(&self, stream: impl Stream + Send + 'static, peer: &Peer) {
        self.attach_relayed(stream, peer, None).await;
    }

    /// Like [`attach`](Self::attach), for a pipe that relays the input of the socket of `last_arrival`.
    pub async fn attach_relayed(
        &self,
        stream: impl Stream + Send + 'static,
        peer: &Peer,
        last_arrival: Option<LastArrival>,
    ) {
        let options = FaceOptions {
            last_arrival,
            ..FaceOptions::default()
        };
        (self
            .open_face(Box::new(stream), peer, options)
            .read_until_closed())
        .await;
    }

    /// Returns once every connection is on this thread, where it then stays. Output that a batch has
    /// written is from then on in its socket, as a process that is about to exit needs.
    pub async fn stop_io_threads(&self) {
        self.0.io_threads.stop_balancing();
        while self.0.core.borrow().links.recall_connections() {
            tokio::time::sleep(RECALL_POLL_INTERVAL).await;
        }
    }

    fn open_face(&self, stream: BoxedStream, peer: &Peer, options: FaceOptions) -> FaceReader<E> {
        let is_router = |role| matches!(role, Role::Edge | Role::ZoneRouter);
        // Replica and controller messages are small, and on this thread never wait behind content.
        let carries_requests = match &self.0.dialer {
            Dialer::Node(context) => is_router(context.node.role) || is_router(peer.role),
            Dialer::Device(_) => true,
        };
        let is_movable = carries_requests && stream.get_socket().is_some();
        let options = FaceOptions {
            placement: (self.0.io_threads.create_placement()).filter(|_| is_movable),
            ..options
        };
        FaceReader {
            face: self.begin_event().open_face(stream, peer, options),
            reactor: self.clone(),
        }
    }

    fn handle_hello(&self, peer: &Peer, frame: &[u8], links: &mut Links) {
        if let Some(authenticator) = &self.0.authenticator {
            connections::handle_hello(authenticator, peer, frame, links);
        }
    }

    async fn read_inbox(self) {
        let mut events = Vec::new();
        loop {
            poll_fn(|context| self.0.inbox.poll_events(context, &mut events)).await;
            let mut turn_end = read_clock() + INBOX_TURN;
            for event in events.drain(..) {
                if read_clock() >= turn_end {
                    yield_now().await;
                    turn_end = read_clock() + INBOX_TURN;
                }
                self.handle_inbox_event(event);
            }
            // Events that have arrived meanwhile must not postpone the end of the batch.
            yield_now().await;
        }
    }

    fn handle_inbox_event(&self, event: InboxEvent) {
        let mut core = self.begin_event();
        match event {
            InboxEvent::Input(face, mut batch) => {
                core.handle_input(face, &mut batch, |peer, frame, links| {
                    self.handle_hello(peer, frame, links)
                })
            }
            InboxEvent::Return(face, returned) => core.links.accept_connection(face, *returned),
            InboxEvent::Marker(_) => {}
        }
    }

    async fn deliver_timeouts(self) {
        let mut last_poll_time = Time::ZERO;
        loop {
            poll_fn(|context| self.0.core.borrow_mut().timer.poll_expiry(context)).await;
            // The runtime polls the sockets before it resumes this task. So after a pause of the
            // process, which ends a wait with no events, queued input precedes the timeout.
            yield_now().await;
            let now = read_clock();
            if now - last_poll_time >= MAX_UNREAD_INPUT_AGE {
                last_poll_time = now;
                self.0.io_threads.poll_sockets().await;
                self.0.inbox.wait_until_handled().await;
            }
            self.begin_event().deliver_timeout();
        }
    }

    async fn end_batches(self) {
        loop {
            let dial_requests = self.0.core.borrow_mut().end_batch();
            let now = read_clock();
            self.0.io_threads.balance_load(now);
            self.0.has_new_event.set(false);
            for (name, address) in dial_requests {
                self.update_dial(name, address);
            }
            poll_fn(|context| match self.0.has_new_event.get() {
                true => Poll::Ready(()),
                false => {
                    self.0.driver.set(Some(context.waker().clone()));
                    Poll::Pending
                }
            })
            .await;
            if self.0.io_threads.is_in_use() {
                self.extend_batch(now).await;
            }
        }
    }

    /// Continues a busy thread's batch, which began at `start`.
    async fn extend_batch(&self, start: Time) {
        let min_duration = match &self.0.dialer {
            Dialer::Node(context) => self.0.io_threads.compute_batch_interval(context.node.role),
            Dialer::Device(_) => Duration::ZERO,
        };
        let end = start + min_duration.max(BUSY_BATCH_INTERVAL);
        while read_clock() < end && self.0.has_new_event.take() {
            yield_now().await;
        }
        let pause = start + min_duration - read_clock();
        if !pause.is_zero() {
            // Unlike a wait for the sockets, no arriving input ends this sleep.
            std::thread::sleep(pause);
            // The first poll runs the tasks that have input, and the second those that they wake.
            yield_now().await;
            yield_now().await;
        }
    }
}

/// Dropping it closes the face.
struct FaceReader<E: Endpoint + 'static> {
    reactor: Reactor<E>,
    face: FaceId,
}

impl<E: Endpoint + 'static> FaceReader<E> {
    /// Reads in a task of its own, so that a frame does not poll whatever else the caller awaits.
    async fn read_until_closed(self) {
        let _ = spawn_scoped_task(async move {
            while poll_fn(|context| self.poll_input(context)).await {
                yield_now().await;
            }
        })
        .await;
    }

    fn poll_input(&self, context: &mut Context<'_>) -> Poll<bool> {
        let mut core = self.reactor.begin_event();
        let outcome = core.poll_input(context, self.face, |peer, frame, links| {
            self.reactor.handle_hello(peer, frame, links)
        });
        if outcome != Poll::Ready(false) {
            (core.links).move_to_io_thread(self.face, &self.reactor.0.inbox);
        }
        outcome
    }
}

impl<E: Endpoint + 'static> Drop for FaceReader<E> {
    fn drop(&mut self) {
        self.reactor.begin_event().close_face(self.face);
    }
}
