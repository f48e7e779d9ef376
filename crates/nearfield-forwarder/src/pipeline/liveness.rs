//! Probes next hops that have entries pending, and suspects those that do not answer.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Outbox, Role, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::next_hop::{HopIndex, Locality, NextHop};
use crate::timing::{LEASE_RENEWAL_INTERVAL, PROBE_INTERVAL, PROBE_TIMEOUT};

impl<O: Observer> Forwarder<O> {
    /// Records that `hop` has answered something sent at or after `sent_at`.
    #[inline]
    pub(super) fn record_reply(&mut self, now: Time, hop: HopIndex, sent_at: Time) {
        // An activation waits for an edge router's zone routers, but not for its compute nodes.
        if self.config.role != Role::Edge || self.fib.get_hop(hop).locality == Locality::Parent {
            self.fib.record_round_trip(sent_at);
        }
        let hop = self.fib.get_hop_mut(hop);
        if hop.unanswered_probe.is_some() {
            self.next_liveness_check = self.next_liveness_check.min(now + PROBE_INTERVAL);
        }
        self.has_route_change |= hop.record_reply(now);
    }

    /// Probes the zone routers of an edge router whose requests bypass them. An idle edge router lets
    /// the lease end, and its next request renews it by passing through a zone router.
    #[inline]
    pub(super) fn renew_version_lease(&mut self, now: Time, out: &mut impl Outbox) {
        if now < self.next_lease_renewal || self.direct_links.is_empty() {
            return;
        }
        self.next_lease_renewal = now + LEASE_RENEWAL_INTERVAL;
        for (_, hop) in self.fib.iter_hops_mut() {
            if hop.locality == Locality::Parent && hop.unanswered_probe.is_none() {
                send_probe(now, hop, out);
            }
        }
        self.next_liveness_check = self.next_liveness_check.min(now + PROBE_TIMEOUT);
    }

    pub(super) fn check_liveness(&mut self, now: Time, out: &mut impl Outbox) {
        if now < self.next_liveness_check {
            return;
        }
        self.next_liveness_check = Time::MAX;
        let suspicion_count = self.replier.statistics.suspicions;
        for (index, hop) in self.fib.iter_hops_mut() {
            let has_entries = self.pit.has_entries(index);
            let mut check_time = hop.get_check_time(has_entries);
            let is_awaiting_reply = hop.unanswered_probe.is_some() && !hop.is_suspected;
            if is_awaiting_reply {
                check_time = check_time.max(self.grace_until);
            }
            if check_time <= now {
                self.replier.statistics.suspicions += u64::from(is_awaiting_reply);
                hop.is_suspected |= is_awaiting_reply;
                send_probe(now, hop, out);
                check_time = hop.get_check_time(has_entries);
            }
            self.next_liveness_check = self.next_liveness_check.min(check_time);
        }
        if self.replier.statistics.suspicions > suspicion_count {
            self.probe_idle_hops(now, out);
            self.reroute_blocked_entries(now, out);
        }
    }

    /// Nodes often fall silent together. Probing them all at once keeps an entry from spending a
    /// timeout on each in turn.
    pub(super) fn probe_idle_hops(&mut self, now: Time, out: &mut impl Outbox) {
        for (_, hop) in self.fib.iter_hops_mut() {
            if hop.unanswered_probe.is_none() && hop.silent_since + PROBE_INTERVAL <= now {
                send_probe(now, hop, out);
            }
        }
        self.next_liveness_check = self.next_liveness_check.min(now + PROBE_TIMEOUT);
    }
}

fn send_probe(now: Time, hop: &mut NextHop, out: &mut impl Outbox) {
    hop.unanswered_probe = Some(now);
    LinkMessage::Probe(now.as_nanos()).send(hop.face, out);
}
