//! The evidence that a link between a device and its edge router is carrying bytes.

use std::cell::Cell;

use crate::Time;
use crate::limits::SLOW_FRAME_INTERVAL;

/// What one end of the link has observed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkActivity {
    /// A segment has arrived. The link is slow only if another transfer has been waiting.
    Segment,
    /// [Part of a frame](crate::Endpoint::handle_slow_frame) has arrived.
    SlowFrame,
    /// The peer has sent [`LinkMessage::Receiving`](crate::link::LinkMessage::Receiving). An answer in
    /// kind would keep an idle link active.
    PeerReport,
}

/// Bounds how often one link's activity causes a pass over its transfers.
#[derive(Debug, Default)]
pub struct ActivityLimiter {
    /// One for each direction, so that the peer's reports suppress none of this end's.
    next_times: [Cell<Time>; 2],
}

impl ActivityLimiter {
    /// Returns whether to handle `activity`.
    pub fn try_admit(&self, now: Time, activity: LinkActivity) -> bool {
        let next_time = &self.next_times[usize::from(activity == LinkActivity::PeerReport)];
        let is_due = next_time.get() <= now;
        if is_due {
            next_time.set(now + SLOW_FRAME_INTERVAL / 2);
        }
        is_due
    }
}
