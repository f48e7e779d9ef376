//! Detects a next hop that reads its Interests too slowly.
//!
//! Slots and queues bound a node's executions, but not the backlog in front of a saturated event
//! loop. A probe waits in that backlog, so its round trip measures it. See
//! `journal/event-loop-overload.md`.

use nearfield_wire::Time;

use crate::timing::MAX_LINK_DELAY;

/// A link is measured only while it carries this many Interests per [`MAX_LINK_DELAY`], so a
/// lightly loaded one sends no additional message.
const MIN_INTERESTS_PER_PROBE: u32 = 32;
/// This many attached bytes count as one more Interest. Hundreds of edge routers that each spill a few
/// images can saturate a zone router. See `journal/zone-loss.md`.
const BYTES_PER_INTEREST: usize = 1 << 10;

#[derive(Debug, Default)]
pub struct CongestionDetector {
    /// The next hop gets no new entry until it has answered the pending probe.
    pub is_congested: bool,
    probe_sent_at: Option<Time>,
    /// Whether the previous probe was late. One late probe shows only a pause or a burst.
    was_late: bool,
    period_start: Time,
    interest_count: u32,
}

impl CongestionDetector {
    /// Counts an Interest, and returns whether a probe with the value `now` must follow it.
    /// `relayed_bytes` are the attachments that the next hop will have to forward.
    #[inline]
    pub fn record_interest(&mut self, now: Time, relayed_bytes: usize) -> bool {
        if self.probe_sent_at.is_some() {
            return false;
        }
        self.interest_count += 1 + (relayed_bytes / BYTES_PER_INTEREST) as u32;
        if now < self.period_start + MAX_LINK_DELAY {
            return false;
        }
        self.period_start = now;
        let interest_count = std::mem::take(&mut self.interest_count);
        self.probe_sent_at =
            (self.was_late || interest_count >= MIN_INTERESTS_PER_PROBE).then_some(now);
        self.probe_sent_at.is_some()
    }

    /// Records Data or a Nack, which distinguishes a slow next hop from a silent one.
    #[inline]
    pub fn record_reply(&mut self, now: Time) {
        self.is_congested = self.was_late && self.is_probe_late(now);
    }

    pub fn record_probe_reply(&mut self, now: Time, sent_at: Time) {
        if self.probe_sent_at.is_some_and(|time| time <= sent_at) {
            self.was_late = self.is_probe_late(now);
            (self.probe_sent_at, self.is_congested) = (None, false);
        }
    }

    #[inline]
    fn is_probe_late(&self, now: Time) -> bool {
        self.probe_sent_at
            .is_some_and(|time| time + MAX_LINK_DELAY <= now)
    }
}
