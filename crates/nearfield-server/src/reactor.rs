//! Drives one [`Endpoint`] over byte streams.
//!
//! Each face has a task that reads it. One driver task runs after the readers that were ready
//! together, ends the batch and writes each face once, so load turns into larger writes.

mod connections;
mod framer;
mod links;
mod timer;

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use nearfield_wire::{Channel, Endpoint, FaceId, Outbox, Peer, Time};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

pub use connections::Dialer;
use framer::{Framer, FramerEvent};
pub use links::Links;
use timer::Timer;

use crate::authenticator::Authenticator;
use crate::yielding_stream::BYTES_PER_TURN;
use crate::{LastArrival, Stream, Task, read_clock, spawn_scoped_task};

/// A handle to an endpoint and its connections. It needs [`create_runtime`](crate::create_runtime).
pub struct Reactor<E>(Rc<Shared<E>>);

struct Shared<E> {
    core: RefCell<Core<E>>,
    dialer: Dialer,
    /// The address and task of each connection that the endpoint keeps open.
    dials: RefCell<HashMap<String, (String, Task<()>)>>,
    authenticator: Option<Rc<Authenticator>>,
    /// They hold the reactor, which therefore runs without a handle until it is stopped.
    tasks: RefCell<Vec<Task<()>>>,
}

struct Core<E> {
    endpoint: E,
    links: Links,
    read_buffer: Box<[u8]>,
    /// The bytes of incomplete frames, over all faces.
    partial_frame_bytes: usize,
    timer: Timer,
    /// `None` while the driver is scheduled.
    driver: Option<Waker>,
}

impl<E> Core<E> {
    fn schedule_driver(&mut self) {
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }
}

impl<E> Clone for Reactor<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Endpoint + 'static> Reactor<E> {
    /// Starts driving `endpoint`, whose [`Outbox::connect`] calls go through `dialer`.
    pub fn new(endpoint: E, dialer: Dialer) -> Self {
        let read_buffer = vec![0; BYTES_PER_TURN].into();
        let core = Core {
            endpoint,
            links: Links::default(),
            read_buffer,
            partial_frame_bytes: 0,
            timer: Timer::new(),
            driver: None,
        };
        let authenticator = match &dialer {
            Dialer::Node(context) => context.authenticator.clone(),
            Dialer::Device(_) => None,
        };
        let reactor = Self(Rc::new(Shared {
            core: core.into(),
            dialer,
            dials: RefCell::default(),
            authenticator,
            tasks: RefCell::default(),
        }));
        let driver = reactor.clone();
        // tokio's budget would end a batch after 128 writes, and `Links` bounds the bytes instead.
        let driver = unconstrained(poll_fn(move |context| {
            driver.end_batch(context);
            Poll::Pending
        }));
        reactor.0.tasks.replace(vec![
            spawn_scoped_task(driver),
            spawn_scoped_task(reactor.clone().deliver_timeouts()),
            spawn_scoped_task(reactor.clone().announce_revocations()),
        ]);
        reactor
    }

    /// Stops driving the endpoint. The connections that it dialed close with the last handle.
    pub fn stop(self) {
        self.0.tasks.take();
        self.0.dials.take();
    }

    /// Gives the endpoint an event from another task. It must not be called from a handler.
    pub fn with<R>(&self, action: impl FnOnce(&mut E, Time, &mut Links) -> R) -> R {
        let core = &mut *self.0.core.borrow_mut();
        core.schedule_driver();
        action(&mut core.endpoint, read_clock(), &mut core.links)
    }

    /// Reads the endpoint's state. It must not be called from a handler.
    pub fn inspect<R>(&self, read: impl FnOnce(&E) -> R) -> R {
        read(&self.0.core.borrow().endpoint)
    }

    /// Serves `stream` as a face of `peer` until it closes. Dropping the future closes the face.
    pub async fn attach(&self, stream: impl Stream + 'static, peer: &Peer) {
        self.attach_relayed(stream, peer, None).await;
    }

    /// Like [`attach`](Self::attach), for a pipe that relays the input of the socket of `last_arrival`.
    pub async fn attach_relayed(
        &self,
        stream: impl Stream + 'static,
        peer: &Peer,
        last_arrival: Option<LastArrival>,
    ) {
        let mut reader = self.open_face(Box::new(stream), peer, None);
        reader.last_arrival = last_arrival.or(reader.last_arrival.take());
        reader.read_until_closed().await;
    }

    /// A link between nodes has a `node_preamble`, which precedes the endpoint's frames.
    fn open_face(
        &self,
        stream: Box<dyn Stream>,
        peer: &Peer,
        node_preamble: Option<Vec<u8>>,
    ) -> FaceReader<E> {
        let is_node = node_preamble.is_some();
        let last_arrival = (stream.get_socket()).map(|socket| socket.last_arrival.clone());
        let face = self.with(|endpoint, now, links| {
            let face = links.insert(stream, is_node);
            links.send(face, |buffer| {
                buffer.extend(node_preamble.unwrap_or_default())
            });
            endpoint.handle_open(now, face, peer, links);
            face
        });
        FaceReader {
            reactor: self.clone(),
            face,
            is_node,
            framer: Framer::default(),
            last_arrival,
        }
    }

    async fn deliver_timeouts(self) {
        loop {
            poll_fn(|context| self.0.core.borrow_mut().timer.poll_expiry(context)).await;
            // The runtime polls the sockets before it resumes this task. So after a pause of the
            // process, which ends a wait with no events, queued input precedes the timeout.
            yield_now().await;
            self.with(|endpoint, now, links| {
                if endpoint
                    .poll_timeout()
                    .is_some_and(|timeout| timeout <= now)
                {
                    endpoint.handle_timeout(now, links);
                }
            });
        }
    }

    fn end_batch(&self, context: &mut Context<'_>) {
        let mut core = self.0.core.borrow_mut();
        let Core {
            endpoint,
            links,
            timer,
            driver,
            ..
        } = &mut *core;
        let now = read_clock();
        endpoint.handle_batch_end(now, links);
        if links.flush(now) {
            // The rest of a large transfer follows one poll of the sockets.
            timer.expire_by(now, now);
        }
        let deadlines = [endpoint.poll_timeout(), links.get_lazy_deadline()];
        if let Some(deadline) = deadlines.into_iter().flatten().min() {
            timer.expire_by(read_clock(), deadline);
        }
        *driver = Some(context.waker().clone());
        let dial_requests = std::mem::take(&mut links.dial_requests);
        drop(core);
        for (name, address) in dial_requests {
            self.update_dial(name, address);
        }
    }
}

/// The reading side of one face. Dropping it closes the face.
struct FaceReader<E: Endpoint + 'static> {
    reactor: Reactor<E>,
    face: FaceId,
    is_node: bool,
    framer: Framer,
    last_arrival: Option<LastArrival>,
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

    /// Becomes ready with `false` when the face has closed, or `true` when it has read its share.
    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<bool> {
        let Self {
            ref reactor,
            face,
            is_node,
            ref mut framer,
            ref last_arrival,
        } = *self;
        let core = &mut *reactor.0.core.borrow_mut();
        core.schedule_driver();
        let Core {
            endpoint,
            links,
            read_buffer,
            partial_frame_bytes,
            ..
        } = core;
        links.register_task(face, context.waker());
        let Some(stream) = links.get_open_stream(face) else {
            return Poll::Ready(false);
        };
        // TLS returns one record per read. Collecting them first lets the framer borrow whole frames.
        let mut input = ReadBuf::new(read_buffer);
        let outcome = loop {
            let byte_count = input.filled().len();
            match Pin::new(&mut *stream).poll_read(context, &mut input) {
                Poll::Pending => break Poll::Pending,
                Poll::Ready(Ok(())) if input.remaining() == 0 => break Poll::Ready(true),
                Poll::Ready(Ok(())) if input.filled().len() > byte_count => {}
                Poll::Ready(_) => break Poll::Ready(false),
            }
        };
        let now = read_clock();
        let arrival = last_arrival.as_ref().map_or(now, LastArrival::get_time);
        let handle_event = |event: FramerEvent<'_>, start: Time| {
            links.input_delay = now - start;
            match event {
                _ if links.get_open_stream(face).is_none() => {}
                FramerEvent::Frame(frame) if is_node && frame[0] == Channel::Hello as u8 => {
                    reactor.handle_hello(&frame, links)
                }
                FramerEvent::Frame(Cow::Borrowed(frame)) => {
                    endpoint.handle_frame(now, face, frame, links)
                }
                FramerEvent::Frame(Cow::Owned(frame)) => {
                    endpoint.handle_owned_frame(now, face, frame, links)
                }
                FramerEvent::Refused { .. } if is_node => links.close(face),
                FramerEvent::Refused { head, failure } => links.send(face, |buffer| {
                    framer::encode_refusal(buffer, head, &failure)
                }),
            }
        };
        framer.split_frames(input.filled(), arrival, partial_frame_bytes, handle_event);
        links.input_delay = Duration::ZERO;
        match links.get_open_stream(face) {
            Some(_) => outcome,
            None => Poll::Ready(false),
        }
    }
}

impl<E: Endpoint + 'static> Drop for FaceReader<E> {
    fn drop(&mut self) {
        self.reactor.0.core.borrow_mut().partial_frame_bytes -= self.framer.get_partial_bytes();
        self.reactor.with(|endpoint, now, links| {
            links.remove_after_flush(self.face);
            endpoint.handle_close(now, self.face, links);
        });
    }
}
