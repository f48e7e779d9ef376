//! Ends the listing of a function that one next hop has withdrawn and that only silent ones still list.
//!
//! A removal has no epoch, so the last announcement of a paused next hop would otherwise outlive it.

use std::time::Duration;

use nearfield_wire::link::VERSION_TTL;
use nearfield_wire::{Outbox, Time};

use super::LivenessMonitor;
use crate::table::fib::Fib;
use crate::table::next_hop::NextHop;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct WithdrawalMonitor {
    next_check: Option<Time>,
}

impl WithdrawalMonitor {
    #[inline]
    pub fn get_check_time(&self) -> Time {
        self.next_check.unwrap_or(Time::MAX)
    }

    pub fn record_withdrawal(&mut self, now: Time) {
        self.next_check.get_or_insert(now + CHECK_INTERVAL);
    }

    /// Probes the next hops that list a withdrawn function, and returns whether the routes have changed.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        fib: &mut Fib,
        liveness: &mut LivenessMonitor,
        out: &mut impl Outbox,
    ) -> bool {
        if now < self.get_check_time() {
            return false;
        }
        let hops = fib.iter_hops().map(|(_, hop)| hop);
        let faces = Vec::from_iter(
            hops.filter(|hop| fib.lists_withdrawn_function(hop))
                .map(|hop| hop.face),
        );
        let is_selected = |hop: &NextHop| faces.contains(&hop.face);
        self.next_check = (!faces.is_empty()).then_some(now + CHECK_INTERVAL);
        if !faces.is_empty() {
            liveness.probe_hops(now, fib, is_selected, out);
        }
        fib.set_expired_hops(|hop| {
            is_selected(hop)
                && hop.silence.is_suspected()
                && (hop.silence.get_unanswered_probe())
                    .is_some_and(|time| now >= time + VERSION_TTL)
        })
    }
}
