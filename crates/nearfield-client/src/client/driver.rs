//! The task behind a [`Client`](super::Client).

use std::collections::HashMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use nearfield_server::{
    Dialer, Reactor, connect_device, consume_budget, create_work_spawner, spawn_scoped_task,
};
use nearfield_wire::{Endpoint, ErrorCode, FaceId, Failure, Outbox, Peer, Time};
use tokio::sync::{Notify, mpsc, oneshot};

use super::threads::spawn_on_thread;
use crate::{ClientConfig, Device, DeviceConfig, Event, Progress, Request, RequestStatus};

/// How long a call waits for a connection before the driver asks the edge routers for the cause.
const DIAGNOSIS_DELAY: Duration = Duration::from_millis(200);

pub(super) enum Instruction {
    Submit {
        id: u64,
        request: Box<Request>,
        waiter: Waiter,
    },
    Cancel {
        id: u64,
    },
}

pub(super) struct Waiter {
    pub reply: oneshot::Sender<Result<RequestStatus, Failure>>,
    pub progress: mpsc::Sender<Progress>,
}

/// A device that hands its events to the waiting callers.
struct Driver {
    device: Device,
    waiters: HashMap<u64, Waiter>,
    has_ever_connected: bool,
}

/// Starts the task, which ends when every sender is dropped.
pub(super) fn spawn_driver(config: ClientConfig) -> io::Result<mpsc::UnboundedSender<Instruction>> {
    // Each queued instruction belongs to a `Call` that the caller made, which bounds the queue.
    let (sender, instructions) = mpsc::unbounded_channel();
    spawn_on_thread(|| async {
        run_instructions(start_reactor(&config), instructions, config).await
    })?;
    Ok(sender)
}

fn start_reactor(config: &ClientConfig) -> Reactor<Driver> {
    let ClientConfig {
        edges,
        credentials,
        silence_timeout,
    } = config.clone();
    let device = Device::new(DeviceConfig {
        silence_timeout,
        work_spawner: Some(create_work_spawner()),
        ..DeviceConfig::new(edges)
    });
    let driver = Driver {
        device,
        waiters: HashMap::new(),
        has_ever_connected: false,
    };
    let reactor = Reactor::new(
        driver,
        Dialer::Device(Box::new(move |_| credentials.clone())),
    );
    reactor.with(|driver, now, out| driver.device.start(now, out));
    reactor
}

async fn run_instructions(
    reactor: Reactor<Driver>,
    mut instructions: mpsc::UnboundedReceiver<Instruction>,
    config: ClientConfig,
) {
    let call_waiting = Rc::new(Notify::new());
    let _diagnosis_task = spawn_scoped_task(fail_unrecoverable_calls(
        reactor.clone(),
        call_waiting.clone(),
        config,
    ));
    while let Some(instruction) = instructions.recv().await {
        consume_budget().await;
        reactor.with(|driver, now, out| match instruction {
            Instruction::Submit {
                id,
                request,
                waiter,
            } => {
                driver.waiters.insert(id, waiter);
                driver.device.submit(now, id, *request, out);
                if !driver.device.is_connected() {
                    call_waiting.notify_one();
                }
            }
            Instruction::Cancel { id } => {
                driver.waiters.remove(&id);
                driver.device.cancel(id, out);
            }
        });
    }
    reactor.stop();
}

/// Calls wait through an outage for 3 s. A refused token or a wrong address will not recover, so
/// this task fails the calls early, with the cause.
async fn fail_unrecoverable_calls(
    reactor: Reactor<Driver>,
    call_waiting: Rc<Notify>,
    config: ClientConfig,
) {
    loop {
        call_waiting.notified().await;
        tokio::time::sleep(DIAGNOSIS_DELAY).await;
        if reactor.inspect(|driver| driver.device.is_connected()) {
            continue;
        }
        let Some(failure) = diagnose_connections(&config).await else {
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
    let attempts = config.edges.iter().map(async |edge| {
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
    let failures: Option<Vec<Failure>> = join_all(attempts).await.into_iter().collect();
    failures?
        .into_iter()
        .min_by_key(|failure| failure.retryable)
}

impl Endpoint for Driver {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        self.has_ever_connected = true;
        self.device.handle_open(now, face, peer, out);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &[u8], out: &mut impl Outbox) {
        self.device.handle_frame(now, face, frame, out);
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.device.handle_close(now, face, out);
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.device.handle_timeout(now, out);
    }

    // A send fails only if the caller has dropped its `Call` or is not reading progress.
    fn handle_batch_end(&mut self, _now: Time, _out: &mut impl Outbox) {
        while let Some((id, status)) = self.device.poll_status() {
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
                        let _ = waiter.reply.send(reply.map(RequestStatus::Finished));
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
