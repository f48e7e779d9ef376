//! Probes next hops that have entries pending, and suspects those that do not answer.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Outbox, SilenceEvent, Time};

use super::RerouteSchedule;
use crate::Statistics;
use crate::table::fib::Fib;
use crate::table::next_hop::{HopIndex, NextHop};
use crate::table::pit::Pit;
use crate::timing::MIN_SILENCE_TIMEOUT;

#[derive(Debug)]
pub struct LivenessMonitor {
    /// No next hop needs a probe or a suspicion before this time.
    next_check: Time,
    /// A next hop has fallen silent or recovered in the current batch of events.
    has_suspicion_change: bool,
}

impl LivenessMonitor {
    pub fn new() -> Self {
        Self {
            next_check: Time::MAX,
            has_suspicion_change: false,
        }
    }

    #[inline]
    pub fn get_check_time(&self) -> Time {
        self.next_check
    }

    #[inline]
    pub fn take_suspicion_change(&mut self) -> bool {
        std::mem::take(&mut self.has_suspicion_change)
    }

    /// `hop` is about to owe a reply. `has_entries` is whether it already owes another.
    #[inline]
    pub fn expect_reply(&mut self, now: Time, hop: &mut NextHop, has_entries: bool) {
        if !has_entries {
            hop.silence.start_waiting(now);
        }
        self.next_check = self.next_check.min(hop.silence.poll_timeout(true).max(now));
    }

    /// Records that `hop` has answered an Interest sent at or after `sent_at`.
    #[inline]
    pub fn record_reply(
        &mut self,
        now: Time,
        fib: &mut Fib,
        hop: HopIndex,
        sent_at: Time,
        reroutes: &mut RerouteSchedule,
    ) {
        self.record_round_trip(now, fib.get_hop(hop), reroutes);
        let silence = &mut fib.get_hop_mut(hop).silence;
        self.has_suspicion_change |= silence.record_reply(now, sent_at);
    }

    pub fn handle_probe_reply(
        &mut self,
        now: Time,
        fib: &mut Fib,
        hop: HopIndex,
        sent_at: Time,
        reroutes: &mut RerouteSchedule,
    ) {
        self.record_round_trip(now, fib.get_hop(hop), reroutes);
        let silence = &mut fib.get_hop_mut(hop).silence;
        self.has_suspicion_change |= silence.record_probe_reply(now, sent_at);
    }

    #[inline]
    fn record_round_trip(&mut self, now: Time, hop: &NextHop, reroutes: &mut RerouteSchedule) {
        if hop.silence.get_unanswered_probe().is_some() {
            self.next_check = self.next_check.min(now + MIN_SILENCE_TIMEOUT);
            reroutes.record_alternative(now);
        }
    }

    pub fn handle_timeout(
        &mut self,
        now: Time,
        fib: &mut Fib,
        pit: &Pit,
        reroutes: &mut RerouteSchedule,
        statistics: &mut Statistics,
        out: &mut impl Outbox,
    ) {
        if now < self.next_check {
            return;
        }
        self.next_check = Time::MAX;
        let mut needs_alternative = false;
        for (index, hop) in fib.iter_hops_mut() {
            let has_entries = pit.has_entries(index);
            if let Some(event) = hop.silence.handle_timeout(now, has_entries) {
                LinkMessage::Probe(now.as_nanos()).send(hop.face, out);
                statistics.suspicions += u64::from(event == SilenceEvent::Suspect);
                self.has_suspicion_change |= event == SilenceEvent::Suspect;
                needs_alternative |=
                    event == SilenceEvent::Suspect || (has_entries && hop.silence.is_suspected());
            }
            let check_time = hop.silence.poll_timeout(has_entries);
            self.next_check = self.next_check.min(check_time);
        }
        if needs_alternative {
            self.probe_idle_hops(now, fib, out);
            reroutes.request_reroute(now);
        }
    }

    /// Nodes often fall silent together. Probing them all at once keeps an entry from spending a
    /// timeout on each in turn.
    pub fn probe_idle_hops(&mut self, now: Time, fib: &mut Fib, out: &mut impl Outbox) {
        self.probe_hops(now, fib, |hop| !hop.silence.has_just_answered(now), out);
    }

    pub fn probe_hops(
        &mut self,
        now: Time,
        fib: &mut Fib,
        filter: impl Fn(&NextHop) -> bool,
        out: &mut impl Outbox,
    ) {
        for (_, hop) in fib.iter_hops_mut() {
            if hop.silence.get_unanswered_probe().is_none() && filter(hop) {
                self.send_probe(now, hop, out);
            }
        }
    }

    /// Probes `hop`, even if it has yet to answer an earlier probe.
    pub fn send_probe(&mut self, now: Time, hop: &mut NextHop, out: &mut impl Outbox) {
        hop.silence.record_probe(now);
        LinkMessage::Probe(now.as_nanos()).send(hop.face, out);
        self.next_check = self.next_check.min(now + MIN_SILENCE_TIMEOUT);
    }
}
