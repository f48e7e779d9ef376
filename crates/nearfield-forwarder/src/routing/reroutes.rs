//! When blocked entries try another next hop, and how much input they may resend at once.

use nearfield_wire::Time;

/// One turn of the event loop resends about this much input, so that timers and replies are not
/// delayed by copying a whole backlog.
const MAX_REROUTED_BYTES_PER_TURN: usize = 256 << 10;

#[derive(Debug)]
pub struct RerouteSchedule {
    /// An entry of a silent next hop waits for another to answer a probe.
    awaits_alternative: bool,
    /// Since when a blocked entry may be able to move, or `Time::MAX`.
    next_reroute: Time,
    /// The input that entries have taken to another next hop in this turn of the event loop.
    rerouted_bytes: usize,
}

impl RerouteSchedule {
    pub fn new() -> Self {
        Self {
            awaits_alternative: false,
            next_reroute: Time::MAX,
            rerouted_bytes: 0,
        }
    }

    pub fn get_reroute_time(&self) -> Time {
        self.next_reroute
    }

    pub fn request_reroute(&mut self, now: Time) {
        self.next_reroute = now;
    }

    pub fn await_alternative(&mut self) {
        self.awaits_alternative = true;
    }

    /// A probed next hop has answered.
    #[inline]
    pub fn record_alternative(&mut self, now: Time) {
        if self.awaits_alternative {
            self.next_reroute = now;
        }
    }

    /// Returns whether the blocked entries must be rerouted now.
    #[inline]
    pub fn start_reroute(&mut self, now: Time, has_route_change: bool) -> bool {
        let is_due =
            std::mem::replace(&mut self.next_reroute, Time::MAX) <= now || has_route_change;
        if is_due {
            self.awaits_alternative = false;
        }
        is_due
    }

    pub fn is_budget_exhausted(&self) -> bool {
        self.rerouted_bytes >= MAX_REROUTED_BYTES_PER_TURN
    }

    pub fn consume_budget(&mut self, input_bytes: usize) {
        self.rerouted_bytes += input_bytes;
    }

    pub fn reset_budget(&mut self) {
        self.rerouted_bytes = 0;
    }
}
