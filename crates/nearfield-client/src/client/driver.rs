//! The task behind a [`Client`](super::Client).

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::join_all;
use nearfield_transport::{DeviceReactor, connect_device, create_work_spawner};
use nearfield_wire::{Endpoint, ErrorCode, FaceId, Failure, Frame, Outbox, Peer, Time};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};

use super::threads::BackgroundThread;
use crate::{ClientConfig, Device, DeviceConfig, Event, Progress, Request, VersionedStatus};

/// How long a call waits for a connection before the driver asks the edge routers for the cause.
const DIAGNOSIS_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Waiter {
    pub reply: oneshot::Sender<Result<VersionedStatus, Failure>>,
    pub progress: mpsc::Sender<Progress>,
}

/// A device that hands its events to the waiting callers.
struct Driver {
    device: Device,
    waiters: HashMap<u64, Waiter>,
    has_ever_connected: bool,
    /// Notified of each call that finds no connection.
    call_waiting: Arc<Notify>,
}

type Reactor = DeviceReactor<Driver>;

/// The task ends when every handle is dropped.
#[derive(Clone, Debug)]
pub(super) struct DriverHandle {
    /// Only tasks own the reactor, so the end of their runtime fails the pending calls.
    reactor: Weak<Reactor>,
    /// A forked child may drop an inherited call, and must not write to its parent's connection. So
    /// only the task cancels. Each queued ID belongs to a call, which bounds the queue.
    cancellations: mpsc::UnboundedSender<u64>,
}

impl DriverHandle {
    /// `thread` runs `runtime`, unless the caller does.
    pub fn spawn(
        config: ClientConfig,
        runtime: &Handle,
        thread: Option<Arc<BackgroundThread>>,
    ) -> Self {
        let _context = runtime.enter();
        let call_waiting = Arc::new(Notify::new());
        let driver = Driver {
            device: Device::new(DeviceConfig {
                silence_timeout: config.silence_timeout,
                work_spawner: Some(create_work_spawner()),
                ..DeviceConfig::new(config.edges.clone())
            }),
            waiters: HashMap::new(),
            has_ever_connected: false,
            call_waiting: call_waiting.clone(),
        };
        let reactor = Reactor::new(driver, config.credentials.clone(), runtime);
        let (cancellations, receiver) = mpsc::unbounded_channel();
        let handle = Self {
            reactor: Arc::downgrade(&reactor),
            cancellations,
        };
        reactor.with(|driver, now, out| driver.device.start(now, out));
        runtime.spawn(async move {
            tokio::select! {
                biased;
                () = reactor.clone().run() => {}
                () = cancel_calls(&reactor, receiver) => {}
                () = fail_unrecoverable_calls(&reactor, &call_waiting, &config) => {}
            }
            drop(thread);
        });
        handle
    }

    /// Sends `request` from this thread. If the task has stopped, it drops `waiter`.
    pub fn submit(&self, id: u64, request: Request, waiter: Waiter) {
        let Some(reactor) = self.reactor.upgrade() else {
            return;
        };
        reactor.with(|driver, now, out| {
            driver.waiters.insert(id, waiter);
            driver.device.submit(now, id, request, out);
            if !driver.device.is_connected() {
                driver.call_waiting.notify_one();
            }
        });
    }

    pub fn cancel(&self, id: u64) {
        let _ = self.cancellations.send(id);
    }
}

async fn cancel_calls(reactor: &Arc<Reactor>, mut ids: mpsc::UnboundedReceiver<u64>) {
    while let Some(id) = ids.recv().await {
        reactor.with(|driver, _, out| {
            driver.waiters.remove(&id);
            driver.device.cancel(id, out);
        });
    }
}

/// Calls wait through an outage for 3 s. A refused token or a wrong address will not recover, so
/// this task fails the calls early, with the cause.
async fn fail_unrecoverable_calls(
    reactor: &Arc<Reactor>,
    call_waiting: &Notify,
    config: &ClientConfig,
) {
    loop {
        call_waiting.notified().await;
        tokio::time::sleep(DIAGNOSIS_DELAY).await;
        if reactor.with(|driver, _, _| driver.device.is_connected()) {
            continue;
        }
        let Some(failure) = diagnose_connections(config).await else {
            continue;
        };
        reactor.with(|driver, _, out| {
            let may_recover = driver.has_ever_connected && failure.retryable;
            if !driver.device.is_connected() && !may_recover {
                for (id, waiter) in driver.waiters.drain() {
                    driver.device.cancel(id, out);
                    let _ = waiter.reply.send(Err(failure.clone()));
                }
            }
        });
    }
}

/// Dials every edge router. If all fail, returns a refusal of the credentials or else the first error.
async fn diagnose_connections(config: &ClientConfig) -> Option<Failure> {
    let dials = config.edges.iter().map(|edge| async move {
        let error = connect_device(&edge.address, config.credentials.as_ref())
            .await
            .err()?;
        Some(error.downcast::<Failure>().unwrap_or_else(|error| {
            let message = format!(
                "cannot connect to the edge router at {}: {error}",
                edge.address
            );
            Failure::new(ErrorCode::Unavailable, message)
        }))
    });
    let failures: Option<Vec<Failure>> = join_all(dials).await.into_iter().collect();
    failures?
        .into_iter()
        .min_by_key(|failure| failure.retryable)
}

impl Endpoint for Driver {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        self.has_ever_connected = true;
        self.device.handle_open(now, face, peer, out);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        self.device.handle_frame(now, face, frame, out);
    }

    fn handle_slow_frame(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.device.handle_slow_frame(now, face, out);
    }

    fn handle_drain(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.device.handle_drain(now, face, out);
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.device.handle_close(now, face, out);
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.device.handle_timeout(now, out);
    }

    // A send fails only if the caller has dropped its `Call` or is not reading progress.
    fn handle_batch_end(&mut self, _now: Time, _out: &mut impl Outbox) {
        while let Some((id, status)) = self.device.poll_versioned_status() {
            if let Some(waiter) = self.waiters.remove(&id) {
                let _ = waiter.reply.send(Ok(status));
            }
        }
        while let Some(event) = self.device.poll_event() {
            match event {
                Event::Progress { id, progress } => {
                    if let Some(waiter) = self.waiters.get(&id) {
                        let _ = waiter.progress.try_send(progress);
                    }
                }
                Event::Reply { id, reply, .. } => {
                    if let Some(waiter) = self.waiters.remove(&id) {
                        let _ = waiter.reply.send(reply.map(VersionedStatus::from));
                    }
                }
                _ => {}
            }
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.device.poll_timeout()
    }
}
