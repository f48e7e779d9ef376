//! Drives one [`Endpoint`] over byte streams.
//!
//! Each face has a task that reads it. One driver task runs after the readers that were ready
//! together, ends the batch and writes each face once, so load turns into larger writes.

mod connections;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::HashMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use nearfield_wire::{Endpoint, Peer, Time};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

pub use self::connections::Dialer;
use super::Links;
use super::core::{Core, FaceInput};
use crate::authenticator::Authenticator;
use crate::{BoxedStream, LastArrival, Stream, Task, read_clock, spawn_scoped_task, spawn_task};

/// A handle to an endpoint and its connections. It needs [`create_runtime`](crate::create_runtime).
pub struct Reactor<E>(Rc<Shared<E>>);

struct Shared<E> {
    core: RefCell<Core<E>>,
    /// `None` while the driver is scheduled.
    driver: Cell<Option<Waker>>,
    dialer: Dialer,
    /// The address and task of each connection that the endpoint keeps open.
    dials: RefCell<HashMap<String, (String, Task<()>)>>,
    authenticator: Option<Rc<Authenticator>>,
}

impl<E> Clone for Reactor<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Endpoint + 'static> Reactor<E> {
    /// Starts driving `endpoint`, whose [`Outbox::connect`](nearfield_wire::Outbox::connect) calls go through `dialer`.
    pub fn new(endpoint: E, dialer: Dialer) -> Self {
        let authenticator = match &dialer {
            Dialer::Node(context) => context.authenticator.clone(),
            Dialer::Device(_) => None,
        };
        let reactor = Self(Rc::new(Shared {
            core: Core::new(endpoint).into(),
            driver: Cell::new(None),
            dialer,
            dials: RefCell::default(),
            authenticator,
        }));
        let driver = reactor.clone();
        // tokio's budget would end a batch after 128 writes, and `Links` bounds the bytes instead.
        spawn_task(unconstrained(poll_fn(move |context| {
            driver.end_batch(context);
            Poll::<()>::Pending
        })));
        spawn_task(reactor.clone().deliver_timeouts());
        spawn_task(reactor.clone().announce_revocations());
        spawn_task(reactor.clone().send_keepalives());
        reactor
    }

    /// Borrows the core for an event, and schedules the end of its batch.
    fn begin_event(&self) -> RefMut<'_, Core<E>> {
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
        let mut reader = self.open_face(Box::new(stream), peer, None);
        reader.input.last_arrival = last_arrival.or(reader.input.last_arrival.take());
        reader.read_until_closed().await;
    }

    fn open_face(
        &self,
        stream: BoxedStream,
        peer: &Peer,
        node_preamble: Option<Vec<u8>>,
    ) -> FaceReader<E> {
        FaceReader {
            node: node_preamble.is_some().then(|| peer.clone().into()),
            input: self.begin_event().open_face(stream, peer, node_preamble),
            reactor: self.clone(),
        }
    }

    async fn deliver_timeouts(self) {
        loop {
            poll_fn(|context| self.0.core.borrow_mut().timer.poll_expiry(context)).await;
            // The runtime polls the sockets before it resumes this task. So after a pause of the
            // process, which ends a wait with no events, queued input precedes the timeout.
            yield_now().await;
            self.begin_event().deliver_timeout();
        }
    }

    fn end_batch(&self, context: &mut Context<'_>) {
        let dial_requests = self.0.core.borrow_mut().end_batch();
        self.0.driver.set(Some(context.waker().clone()));
        for (name, address) in dial_requests {
            self.update_dial(name, address);
        }
    }
}

/// Dropping it closes the face.
struct FaceReader<E: Endpoint + 'static> {
    reactor: Reactor<E>,
    input: FaceInput,
    /// The peer, on a link between nodes.
    node: Option<Box<Peer>>,
}

impl<E: Endpoint + 'static> FaceReader<E> {
    /// Reads in a task of its own, so that a frame does not poll whatever else the caller awaits.
    async fn read_until_closed(mut self) {
        let _ = spawn_scoped_task(async move {
            while poll_fn(|context| self.poll_input(context)).await {
                yield_now().await;
            }
        })
        .await;
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<bool> {
        let node_link = (self.reactor.0.authenticator.as_deref()).zip(self.node.as_deref());
        let handle_hello = |frame: &[u8], links: &mut Links| {
            if let Some((authenticator, peer)) = node_link {
                connections::handle_hello(authenticator, peer, frame, links);
            }
        };
        (self.reactor.begin_event()).poll_input(context, &mut self.input, handle_hello)
    }
}

impl<E: Endpoint + 'static> Drop for FaceReader<E> {
    fn drop(&mut self) {
        self.reactor.begin_event().close_face(&self.input);
    }
}
