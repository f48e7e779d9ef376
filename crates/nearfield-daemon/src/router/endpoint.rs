//! Wraps the forwarder to wake the HTTP calls that it has events for.

use std::collections::HashMap;
use std::rc::Weak;

use nearfield_forwarder::Forwarder;
use nearfield_transport::spawn_task;
use nearfield_wire::{Endpoint, FaceId, Outbox, Peer, Role, Time};

use crate::router::call::CallTable;
use crate::router::large_frames::{forward_large_frame, is_large_packet};
use crate::router::process::Router;
use crate::router::recorder::ReplyRecorder;

pub(crate) struct RouterEndpoint {
    pub forwarder: Forwarder<ReplyRecorder>,
    pub calls: CallTable,
    pub router: Weak<Router>,
    device_names: HashMap<FaceId, String>,
    is_shut_down: bool,
}

impl RouterEndpoint {
    pub fn new(forwarder: Forwarder<ReplyRecorder>) -> Self {
        Self {
            forwarder,
            calls: CallTable::default(),
            router: Weak::new(),
            device_names: HashMap::new(),
            is_shut_down: false,
        }
    }

    /// Fails the pending requests, and each one that arrives before the process exits.
    pub fn shut_down(&mut self) {
        self.is_shut_down = true;
    }

    #[inline]
    fn dispatch_frame(
        &mut self,
        now: Time,
        face: FaceId,
        frame: impl AsRef<[u8]> + Into<Vec<u8>>,
        out: &mut impl Outbox,
    ) {
        if is_large_packet(frame.as_ref())
            && let Some((router, device)) = self.router.upgrade().zip(self.device_names.get(&face))
        {
            let received_at = now - out.get_input_delay();
            let task = forward_large_frame(router, received_at, face, device.clone(), frame.into());
            spawn_task(task);
        } else {
            self.forwarder.handle_frame(now, face, frame.as_ref(), out);
        }
    }
}

impl Endpoint for RouterEndpoint {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        if peer.role == Role::Device {
            self.device_names.insert(face, peer.name.clone());
        }
        self.forwarder.handle_open(now, face, peer, out);
    }

    #[inline]
    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &[u8], out: &mut impl Outbox) {
        self.dispatch_frame(now, face, frame, out);
    }

    fn handle_owned_frame(
        &mut self,
        now: Time,
        face: FaceId,
        frame: Vec<u8>,
        out: &mut impl Outbox,
    ) {
        self.dispatch_frame(now, face, frame, out);
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.device_names.remove(&face);
        self.forwarder.handle_close(now, face, out);
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.forwarder.handle_timeout(now, out);
    }

    fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        if self.is_shut_down {
            self.forwarder.shut_down(now, out);
        }
        self.forwarder.handle_batch_end(now, out);
        while let Some(event) = self.forwarder.poll_local_event() {
            self.calls.deliver_event(event);
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.forwarder.poll_timeout()
    }
}
