//! An asynchronous request on a local face of the forwarder.

use std::future::poll_fn;
use std::task::Poll;

use nearfield_forwarder::{LocalEvent, LocalFace, LocalRequest};
use nearfield_transport::Reactor;
use nearfield_wire::{Failure, Peer};
use slotmap::{DefaultKey, Key};

use super::call_table::CallState;
use crate::router::endpoint::RouterEndpoint;

/// Dropping a call discards its reply. Work that has started continues.
pub(crate) struct Call {
    reactor: Reactor<RouterEndpoint>,
    face: LocalFace,
    key: DefaultKey,
}

impl Call {
    /// Submits `request` under a new token. Fails if the forwarder refuses it at once.
    pub fn start(
        reactor: &Reactor<RouterEndpoint>,
        peer: &Peer,
        request: LocalRequest<'_>,
    ) -> Result<Self, Failure> {
        let (call, refusal) = reactor.with(|endpoint, now, links| {
            let face = endpoint.forwarder.open_local(peer);
            let key = endpoint.calls.0.insert(CallState::default());
            let token = key.data().as_ffi();
            let request = LocalRequest { token, ..request };
            let reply = endpoint.forwarder.submit(now, face, request, links);
            let refusal = match reply {
                Some(Err(failure)) => Some(failure),
                reply => {
                    endpoint.calls.0[key].event =
                        reply.map(|reply| LocalEvent::Reply { token, reply });
                    None
                }
            };
            (
                Self {
                    reactor: reactor.clone(),
                    face,
                    key,
                },
                refusal,
            )
        });
        refusal.map_or(Ok(call), Err)
    }

    pub async fn receive_event(&self) -> LocalEvent {
        poll_fn(|context| {
            self.reactor.with(|endpoint, _, _| {
                let state = &mut endpoint.calls.0[self.key];
                state.waker = Some(context.waker().clone());
                state.event.take().map_or(Poll::Pending, Poll::Ready)
            })
        })
        .await
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.reactor.with(|endpoint, _, _| {
            endpoint.calls.0.remove(self.key);
            endpoint.forwarder.close_local(self.face);
        });
    }
}
