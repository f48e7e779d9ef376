//! Moves entries whose next hop has closed, fallen silent or withdrawn their route.

use nearfield_wire::{ErrorCode, Outbox, Time};

use super::Forwarder;
use super::refusal::refuse_unknown_function;
use crate::Observer;
use crate::replier::Reply;
use crate::table::next_hop::{Health, HopIndex, Locality};
use crate::table::pit::EntryId;

impl<O: Observer> Forwarder<O> {
    /// Moves the entries of a closed next hop. One without an alternative waits for a route until
    /// its progress timeout, which lets it outlast a restart.
    pub(super) fn remove_next_hop(&mut self, now: Time, hop: HopIndex, out: &mut impl Outbox) {
        self.fib.remove_hop(hop);
        self.record_route_change(now);
        for id in self.pit.list_entries(Some(hop)).into_iter().rev() {
            self.pit.set_hop(id, None);
            self.reroute_entry(now, id, Health::Suspected, out);
        }
    }

    /// Tries to move the entries that have no next hop, a suspected one, or a zone router that has
    /// withdrawn their route. Without an alternative they stay, so a false suspicion fails no
    /// request.
    pub(super) fn reroute_blocked_entries(&mut self, now: Time, out: &mut impl Outbox) {
        for id in self.pit.list_entries(None).into_iter().rev() {
            if self.pit.get(id).target.has_version() {
                self.reroute_entry(now, id, Health::Suspected, out);
            } else if self.fib.has_functions() {
                // If the function exists, `finish_entry` admits the waiters under its version.
                let (code, message) =
                    refuse_unknown_function(self.pit.get(id).target.function.as_bytes());
                let failure = self.replier.create_failure(code, message);
                self.finish_entry(now, id, Reply::Failure(&failure), out);
            }
        }
        // The scan of millions of entries is wasted if none can move.
        let has_alternative = |blocked| {
            self.fib
                .iter_hops()
                .any(|(index, hop)| index != blocked && !hop.is_suspected)
        };
        let blocked_hops: Vec<_> = self
            .fib
            .iter_hops()
            .filter(|&(index, hop)| match hop.locality == Locality::Parent {
                true => (hop.is_suspected || self.fib.lacks_route(index)) && has_alternative(index),
                false => hop.is_suspected,
            })
            .map(|(index, hop)| (index, hop.is_suspected))
            .collect();
        for (hop, is_suspected) in blocked_hops {
            for id in self.pit.list_entries(Some(hop)).into_iter().rev() {
                let route = self.fib.get_route(&self.pit.get(id).target);
                if is_suspected || route.and_then(|route| route.get_cost(hop)).is_none() {
                    self.reroute_entry(now, id, Health::Draining, out);
                }
            }
        }
    }

    fn reroute_entry(
        &mut self,
        now: Time,
        id: EntryId,
        worst_health: Health,
        out: &mut impl Outbox,
    ) {
        if self.assign_next_hop(now, id, worst_health, out) {
            self.replier.statistics.failovers += 1;
            return;
        }
        let entry = self.pit.get(id);
        let is_busy = entry
            .get_last_refusal()
            .is_some_and(|failure| failure.code == ErrorCode::Busy);
        if entry.is_speculative()
            || (is_busy && self.pit.get_hop(id).is_none() && !entry.has_progress)
        {
            self.fail_unroutable_entry(now, id, out);
        }
    }
}
