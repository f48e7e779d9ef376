//! An [`Outbox`] that records actions, for tests and simulation.

use crate::{FaceId, Outbox, tlv};

/// The actions of an endpoint, in order.
#[derive(Clone, Debug, Default)]
pub struct MemoryOutbox {
    /// What [`Outbox::get_read_delay`] returns.
    pub read_delay: std::time::Duration,
    /// One element per frame.
    pub frames: Vec<(FaceId, Vec<u8>)>,
    pub closed: Vec<FaceId>,
    /// A node name with the address to connect to, or with `None` to disconnect.
    pub dials: Vec<(String, Option<String>)>,
}

impl MemoryOutbox {
    /// Removes and returns the frames sent on `face`.
    pub fn take_frames(&mut self, face: FaceId) -> Vec<Vec<u8>> {
        self.frames
            .extract_if(.., |(target, _)| *target == face)
            .map(|(_, frame)| frame)
            .collect()
    }
}

impl Outbox for MemoryOutbox {
    fn get_read_delay(&self) -> std::time::Duration {
        self.read_delay
    }

    fn send(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        let mut buffer = Vec::new();
        write(&mut buffer);
        while let Some(length) = tlv::get_frame_length(&buffer) {
            let remainder = buffer.split_off(length);
            self.frames
                .push((face, std::mem::replace(&mut buffer, remainder)));
        }
    }

    fn get_queued_bytes(&self, face: FaceId) -> usize {
        self.frames
            .iter()
            .filter(|(target, _)| *target == face)
            .map(|(_, frame)| frame.len())
            .sum()
    }

    fn close(&mut self, face: FaceId) {
        self.closed.push(face);
    }

    fn connect(&mut self, name: &str, address: &str) {
        self.dials.push((name.into(), Some(address.into())));
    }

    fn disconnect(&mut self, name: &str) {
        self.dials.push((name.into(), None));
    }
}
