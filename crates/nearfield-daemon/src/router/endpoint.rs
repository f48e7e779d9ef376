//! Wraps the forwarder to wake the HTTP calls that it has events for.

use std::collections::HashMap;

use nearfield_forwarder::Forwarder;
use nearfield_transport::MAX_EVENT_LOOP_BYTES;
use nearfield_wire::{Endpoint, FaceId, Frame, Outbox, Packet, Peer, Role, Time};

use super::call_table::CallTable;
use crate::router::recorder::ReplyRecorder;

pub(crate) struct LargeFrame {
    pub received_at: Time,
    pub face: FaceId,
    pub device: String,
    pub frame: Frame,
}

pub(crate) struct RouterEndpoint {
    pub forwarder: Forwarder<ReplyRecorder>,
    pub calls: CallTable,
    /// Takes over the devices' packets whose parameters are too large for the event loop.
    pub on_large_frame: Option<Box<dyn Fn(LargeFrame)>>,
    device_names: HashMap<FaceId, String>,
    is_shut_down: bool,
}

impl RouterEndpoint {
    pub fn new(forwarder: Forwarder<ReplyRecorder>) -> Self {
        Self {
            forwarder,
            calls: CallTable::default(),
            on_large_frame: None,
            device_names: HashMap::new(),
            is_shut_down: false,
        }
    }

    /// Fails the pending requests, and each one that arrives before the process exits.
    pub fn shut_down(&mut self, now: Time, out: &mut impl Outbox) {
        self.is_shut_down = true;
        self.forwarder.shut_down(now, out);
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
    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        if is_large_packet(frame)
            && let Some(on_large_frame) = &self.on_large_frame
            && let Some(device) = self.device_names.get(&face)
        {
            on_large_frame(LargeFrame {
                received_at: now - out.get_input_delay(),
                face,
                device: device.clone(),
                frame: frame.clone(),
            });
        } else {
            self.forwarder.handle_frame(now, face, frame, out);
        }
    }

    fn handle_slow_frame(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.forwarder.handle_slow_frame(now, face, out);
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

/// Attachments are only copied, so they do not count.
#[inline]
fn is_large_packet(frame: &[u8]) -> bool {
    frame.len() > MAX_EVENT_LOOP_BYTES
        && matches!(Packet::parse(frame), Ok(Packet::Interest(interest)) if interest.params.len() > MAX_EVENT_LOOP_BYTES)
}
