//! A reactor for one device's few connections, which any thread may call.
//!
//! Each event is its own batch, so a caller's thread writes its request without waking another. See
//! `journal/client-runtime.md`.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use nearfield_wire::{Endpoint, FaceId, Peer, Role, Time};
use tokio::runtime::Handle;
use tokio::task::yield_now;

use super::Links;
use super::core::{Core, FaceOptions};
use super::redial::RedialBackoff;
use crate::{DeviceCredentials, Task, connect_device, read_clock};

/// An endpoint that dials edge routers. Its tasks run on any tokio runtime with I/O and time.
pub struct DeviceReactor<E> {
    state: Mutex<State<E>>,
    runtime: Handle,
    credentials: Option<DeviceCredentials>,
}

struct State<E> {
    core: Core<E>,
    /// The address and task of each connection that the endpoint keeps open. `None` after a stop.
    dials: Option<HashMap<String, (String, Task<()>)>>,
}

impl<E: Endpoint + Send + 'static> DeviceReactor<E> {
    pub fn new(endpoint: E, credentials: Option<DeviceCredentials>, runtime: &Handle) -> Arc<Self> {
        let _context = runtime.enter();
        Arc::new(Self {
            state: Mutex::new(State {
                core: Core::new(endpoint),
                dials: Some(HashMap::new()),
            }),
            runtime: runtime.clone(),
            credentials,
        })
    }

    /// Delivers the endpoint's timeouts. Dropping the future closes the connections.
    pub async fn run(self: Arc<Self>) {
        let reactor = StopGuard(self);
        loop {
            poll_fn(|context| reactor.0.lock_state().core.timer.poll_expiry(context)).await;
            // As in a node's reactor, queued input precedes the timeout.
            yield_now().await;
            reactor.0.run_batch(Core::deliver_timeout);
        }
    }

    /// Gives the endpoint an event, and writes its output. It must not be called from a handler.
    pub fn with<R>(self: &Arc<Self>, action: impl FnOnce(&mut E, Time, &mut Links) -> R) -> R {
        self.run_batch(|core| action(&mut core.endpoint, read_clock(), &mut core.links))
    }

    fn run_batch<R>(self: &Arc<Self>, action: impl FnOnce(&mut Core<E>) -> R) -> R {
        let mut state = self.lock_state();
        let result = action(&mut state.core);
        for (name, address) in state.core.end_batch() {
            let Some(dials) = &mut state.dials else {
                break;
            };
            match address {
                None => drop(dials.remove(&name)),
                Some(address) if dials.get(&name).is_none_or(|dial| dial.0 != address) => {
                    let dial = self.clone().keep_connected(name.clone(), address.clone());
                    dials.insert(name, (address, Task::new(self.runtime.spawn(dial))));
                }
                Some(_) => {}
            }
        }
        result
    }

    async fn keep_connected(self: Arc<Self>, name: String, address: String) {
        let (mut backoff, peer) = (
            RedialBackoff::new(Role::Device),
            Peer::new_node(&name, Role::Edge, ""),
        );
        loop {
            let outcome = self.serve_dialed(&peer, &address).await;
            backoff.wait_after_dial(&name, &address, outcome).await;
        }
    }

    async fn serve_dialed(self: &Arc<Self>, peer: &Peer, address: &str) -> std::io::Result<()> {
        let stream = Box::pin(connect_device(address, self.credentials.as_ref())).await?;
        let face = FaceGuard(
            self,
            self.run_batch(|core| core.open_face(stream, peer, FaceOptions::default())),
        );
        while poll_fn(|context| {
            self.run_batch(|core| core.poll_input(context, face.1, |_, _, _| {}))
        })
        .await
        {
            yield_now().await;
        }
        Ok(())
    }
}

impl<E> DeviceReactor<E> {
    fn lock_state(&self) -> MutexGuard<'_, State<E>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct StopGuard<E>(Arc<DeviceReactor<E>>);

impl<E> Drop for StopGuard<E> {
    fn drop(&mut self) {
        self.0.lock_state().dials = None;
    }
}

/// Dropping it closes the face.
struct FaceGuard<'a, E: Endpoint + Send + 'static>(&'a Arc<DeviceReactor<E>>, FaceId);

impl<E: Endpoint + Send + 'static> Drop for FaceGuard<'_, E> {
    fn drop(&mut self) {
        self.0.run_batch(|core| core.close_face(self.1));
    }
}
