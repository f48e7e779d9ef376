//! Moves entries whose next hop has closed, fallen silent or withdrawn their route.

use nearfield_wire::{ErrorCode, InterestFlags, Outbox, Time};

use super::Forwarder;
use super::forwarding::Cause;
use super::refusal::refuse_unknown_function;
use crate::Observer;
use crate::replier::Reply;
use crate::table::entry_id::EntryId;
use crate::table::next_hop::{HopIndex, Locality};
use crate::timing::SITE_SILENCE_TIMEOUT;

impl<O: Observer> Forwarder<O> {
    /// Lets the requests that `hop` has admitted pass a full queue, once its drain has moved them.
    pub(super) fn mark_admitted_entries(&mut self, hop: HopIndex) {
        for id in self.pit.list_entries(Some(hop)) {
            self.mark_admitted_entry(id);
        }
    }

    /// Does nothing unless a progress report has shown that a node has admitted the entry.
    pub(super) fn mark_admitted_entry(&mut self, id: EntryId) {
        let entry = self.pit.get_mut(id);
        if entry.has_progress {
            for waiter in entry.iter_waiters_mut() {
                waiter.flags |= InterestFlags::ADMITTED;
            }
        }
    }

    /// Moves the entries of a closed next hop. One without an alternative waits for a route until
    /// its progress timeout, which lets it outlast a restart.
    pub(super) fn remove_next_hop(&mut self, now: Time, hop: HopIndex, out: &mut impl Outbox) {
        self.fib.remove_hop(hop);
        self.route_changes.record_change(now);
        let ids = self.pit.list_entries(Some(hop));
        // The waiters of one entry can join another, which must no longer name `hop` by then.
        ids.iter().rev().for_each(|id| self.pit.set_hop(*id, None));
        for id in ids.into_iter().rev() {
            self.reroute_entry(now, id, Cause::NoNextHop, out);
        }
    }

    /// Tries to move the entries that have no next hop, a suspected one, or a zone router that has
    /// withdrawn their route. Without an alternative they stay, so a false suspicion fails no
    /// request.
    pub(super) fn reroute_blocked_entries(&mut self, now: Time, out: &mut impl Outbox) {
        for id in self.pit.list_entries(None).into_iter().rev() {
            self.reroute_entry(now, id, Cause::NoNextHop, out);
        }
        // The scan of millions of entries is wasted if none can move.
        let has_alternative = |blocked| {
            self.fib
                .iter_hops()
                .any(|(index, hop)| index != blocked && !hop.silence.is_suspected())
        };
        let blocked_hops: Vec<_> = self
            .fib
            .iter_hops()
            .filter(|&(index, hop)| match hop.locality {
                Locality::Parent => {
                    (hop.silence.is_suspected() || self.fib.lacks_route(index))
                        && has_alternative(index)
                }
                Locality::Sibling | Locality::OtherZone | Locality::OtherSite => {
                    hop.silence.is_suspected() || self.fib.lacks_route(index)
                }
                _ => hop.silence.is_suspected(),
            })
            .map(|(index, hop)| (index, hop.silence.is_suspected()))
            .collect();
        for (hop, is_suspected) in blocked_hops {
            for id in self.pit.list_entries(Some(hop)).into_iter().rev() {
                let route = self.fib.get_route(&self.pit.get(id).target);
                if route.and_then(|route| route.get_cost(hop)).is_none() {
                    self.mark_admitted_entry(id);
                    self.reroute_entry(now, id, Cause::Withdrawal, out);
                } else if is_suspected {
                    self.reroute_entry(now, id, Cause::Silence, out);
                }
            }
        }
    }

    fn reroute_entry(&mut self, now: Time, id: EntryId, cause: Cause, out: &mut impl Outbox) {
        let input_bytes = self.pit.get(id).get_attachments().count_bytes();
        if input_bytes > 0 && self.reroutes.is_budget_exhausted() {
            self.reroutes.request_reroute(now);
            return;
        }
        let forwarded_count = self.replier.statistics.forwarded;
        self.move_entry(now, id, cause, out);
        if self.replier.statistics.forwarded > forwarded_count {
            self.reroutes.consume_budget(input_bytes);
        }
    }

    fn move_entry(&mut self, now: Time, id: EntryId, cause: Cause, out: &mut impl Outbox) {
        let entry = self.pit.get(id);
        if !entry.target.has_route() {
            let refusal = (entry.iter_waiters())
                .find_map(|waiter| self.find_waiter_target(waiter, &entry.target).err());
            if let Some(failure) = refusal {
                let failure = self.replier.create_failure(failure.code, failure.message);
                self.finish_entry(now, id, Reply::Failure(&failure), out);
            } else if self.fib.has_functions() {
                // If the function exists, `finish_entry` admits the waiters under its version.
                let (code, message) = refuse_unknown_function(entry.target.function.as_bytes());
                let failure = self.replier.create_failure(code, message);
                self.finish_entry(now, id, Reply::Failure(&failure), out);
            }
            return;
        }
        let is_cut_off =
            (self.pit.get_hop(id)).is_some_and(|hop| self.fib.get_hop(hop).is_unreachable);
        if entry.is_pinned() {
            if cause == Cause::NoNextHop || is_cut_off {
                let message = "the link closed during the cancellation; repeat it";
                let failure = self.replier.create_failure(ErrorCode::Unavailable, message);
                self.finish_entry(now, id, Reply::Failure(&failure), out);
            }
            return;
        }
        // A request that has waited for its first route may start work whatever its deadline.
        if entry.is_stale(now) && !entry.awaits_first_route {
            // A retry creates a new entry, and does not join one that nothing moves.
            let message = "the request's callers left before it could move to another node";
            let failure = self
                .replier
                .create_failure(ErrorCode::DeadlineExceeded, message);
            return self.finish_entry(now, id, Reply::Failure(&failure), out);
        }
        if self.assign_next_hop(now, id, cause, out) {
            self.replier.statistics.failovers += 1;
            return;
        }
        let entry = self.pit.get(id);
        let is_busy = entry
            .get_last_refusal()
            .is_some_and(|failure| failure.code == ErrorCode::Busy);
        // Progress still arrives if only this router's packets are lost.
        let is_advancing =
            entry.has_progress && now < entry.last_progress + SITE_SILENCE_TIMEOUT / 2;
        let has_no_hop = self.pit.get_hop(id).is_none();
        if is_cut_off && !is_advancing || is_busy && has_no_hop && !entry.has_progress {
            self.fail_unroutable_entry(now, id, out);
        } else if has_no_hop && entry.target.remote_site.is_some() {
            self.schedule_expiry(now, id);
        }
    }
}
