//! Probes next hops that have entries pending, and suspects those that do not answer.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Outbox, Role, SilenceEvent, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::next_hop::{HopIndex, Locality, NextHop};
use crate::table::window::TARGET_DELAY;
use crate::timing::{MIN_SILENCE_TIMEOUT, VERSION_REFRESH_INTERVAL};

impl<O: Observer> Forwarder<O> {
    /// Records that `hop` has answered an Interest sent at or after `sent_at`.
    #[inline]
    pub(super) fn record_reply(&mut self, now: Time, hop: HopIndex, sent_at: Time) {
        self.record_round_trip(now, hop, sent_at);
        let silence = &mut self.fib.get_hop_mut(hop).silence;
        self.has_route_change |= silence.record_reply(now, sent_at);
    }

    pub(super) fn handle_probe_reply(&mut self, now: Time, hop: HopIndex, sent_at: Time) {
        self.record_round_trip(now, hop, sent_at);
        let silence = &mut self.fib.get_hop_mut(hop).silence;
        self.has_route_change |= silence.record_probe_reply(now, sent_at);
    }

    #[inline]
    fn record_round_trip(&mut self, now: Time, index: HopIndex, sent_at: Time) {
        let hop = self.fib.get_hop_mut(index);
        if now - sent_at <= TARGET_DELAY {
            hop.prompt_reply_at = now;
        }
        if hop.silence.get_unanswered_probe().is_some() {
            self.next_liveness_check = self.next_liveness_check.min(now + MIN_SILENCE_TIMEOUT);
            if self.awaits_alternative {
                self.next_reroute = now;
            }
        }
        // An activation waits for an edge router's zone routers, but not for its compute nodes.
        if self.config.role != Role::Edge || hop.locality == Locality::Parent {
            self.fib.record_round_trip(sent_at);
        }
    }

    /// Probes a zone router of an edge router whose requests bypass them. An idle edge router lets
    /// its versions expire, and its next request refreshes them by passing through a zone router.
    #[inline]
    pub(super) fn refresh_versions(&mut self, now: Time, out: &mut impl Outbox) {
        if now >= self.next_version_refresh && !self.direct_links.is_empty() {
            self.next_version_refresh = now + VERSION_REFRESH_INTERVAL;
            let parent = self.select_reporting_parent().map(|hop| hop.face);
            self.probe_hops(now, |hop| Some(hop.face) == parent, out);
        }
    }

    pub(super) fn check_liveness(&mut self, now: Time, out: &mut impl Outbox) {
        if now < self.next_liveness_check {
            return;
        }
        self.next_liveness_check = Time::MAX;
        let mut needs_alternative = false;
        for (index, hop) in self.fib.iter_hops_mut() {
            let has_entries = self.pit.has_entries(index);
            if let Some(event) = hop.silence.handle_timeout(now, has_entries) {
                LinkMessage::Probe(now.as_nanos()).send(hop.face, out);
                self.replier.statistics.suspicions += u64::from(event == SilenceEvent::Suspect);
                self.has_route_change |= event == SilenceEvent::Suspect;
                needs_alternative |=
                    event == SilenceEvent::Suspect || (has_entries && hop.silence.is_suspected());
            }
            let check_time = hop.silence.poll_timeout(has_entries);
            self.next_liveness_check = self.next_liveness_check.min(check_time);
        }
        if needs_alternative {
            self.probe_idle_hops(now, out);
            self.next_reroute = now;
        }
    }

    /// Nodes often fall silent together. Probing them all at once keeps an entry from spending a
    /// timeout on each in turn.
    pub(super) fn probe_idle_hops(&mut self, now: Time, out: &mut impl Outbox) {
        self.probe_hops(now, |hop| !hop.silence.has_just_answered(now), out);
    }

    fn probe_hops(&mut self, now: Time, filter: impl Fn(&NextHop) -> bool, out: &mut impl Outbox) {
        for (_, hop) in self.fib.iter_hops_mut() {
            if hop.silence.get_unanswered_probe().is_none() && filter(hop) {
                hop.silence.record_probe(now);
                LinkMessage::Probe(now.as_nanos()).send(hop.face, out);
            }
        }
        self.next_liveness_check = self.next_liveness_check.min(now + MIN_SILENCE_TIMEOUT);
    }
}
