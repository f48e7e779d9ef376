//! Bounds the replies that all devices together leave unread.

use std::collections::BTreeMap;

use nearfield_wire::{FaceId, Outbox};

use crate::table::face::Face;

/// A shorter send queue is not counted, so a device that reads its replies costs no bookkeeping.
const UNCOUNTED_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub struct ReplyBacklog {
    /// The last known length of each long send queue. Queues only shrink between observations.
    queues: BTreeMap<FaceId, usize>,
    total_bytes: usize,
    capacity_bytes: usize,
}

impl ReplyBacklog {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            queues: BTreeMap::new(),
            total_bytes: 0,
            capacity_bytes,
        }
    }

    /// Observes the send queue of a device that has just been sent something. Past the capacity,
    /// closes the connections with the longest queues.
    #[inline]
    pub fn record_send(&mut self, face: &Face, out: &mut impl Outbox) {
        let Some(id) = face.id.filter(|_| face.is_device()) else {
            return;
        };
        // A large result for an unmodified client has its own bound.
        let byte_count = (out.get_queued_bytes(id)).saturating_sub(face.large_reply_bytes.get());
        if byte_count <= UNCOUNTED_BYTES {
            return;
        }
        self.total_bytes += byte_count;
        self.total_bytes -= self.queues.insert(id, byte_count).unwrap_or(0);
        if self.total_bytes > self.capacity_bytes {
            self.close_longest_queues(out);
        }
    }

    pub fn handle_close(&mut self, id: FaceId) {
        self.total_bytes -= self.queues.remove(&id).unwrap_or(0);
    }

    #[cold]
    fn close_longest_queues(&mut self, out: &mut impl Outbox) {
        self.queues.retain(|&id, byte_count| {
            *byte_count = out.get_queued_bytes(id).min(*byte_count);
            *byte_count > UNCOUNTED_BYTES
        });
        self.total_bytes = self.queues.values().sum();
        while self.total_bytes > self.capacity_bytes
            && let Some((&id, _)) = self.queues.iter().max_by_key(|(_, bytes)| **bytes)
        {
            self.total_bytes -= self.queues.remove(&id).unwrap_or(0);
            out.close(id);
        }
    }
}
