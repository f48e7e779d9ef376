//! Probes next hops that have entries pending, and suspects those that do not answer.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Outbox, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::next_hop::{HopIndex, NextHop};
use crate::timing::{PROBE_INTERVAL, PROBE_TIMEOUT};

impl<O: Observer> Forwarder<O> {
    /// Records that `hop` has answered something sent at or after `sent_at`.
    #[inline]
    pub(super) fn record_reply(&mut self, now: Time, hop: HopIndex, sent_at: Time) {
        self.fib.record_round_trip(sent_at);
        let hop = self.fib.get_hop_mut(hop);
        if hop.unanswered_probe.is_some() {
            self.next_liveness_check = self.next_liveness_check.min(now + PROBE_INTERVAL);
        }
        self.has_route_change |= hop.record_reply(now);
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
    fn probe_idle_hops(&mut self, now: Time, out: &mut impl Outbox) {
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
