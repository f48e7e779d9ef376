//! Finds the zone routers of other sites that are cut off.
//!
//! Within a site, a request waits for a silent next hop until its progress timeout. A cut between sites
//! is common and lasts, so requests get `unavailable` instead, and may fail over.

use nearfield_wire::{Outbox, Time};

use super::LivenessMonitor;
use crate::table::fib::Fib;
use crate::table::next_hop::{Locality, NextHop};
use crate::timing::{SITE_CHECK_INTERVAL, SITE_SILENCE_TIMEOUT};

#[derive(Debug, Default)]
pub struct SiteMonitor {
    next_check: Option<Time>,
}

impl SiteMonitor {
    #[inline]
    pub fn get_check_time(&self) -> Time {
        self.next_check.unwrap_or(Time::MAX)
    }

    pub fn start_checks(&mut self, now: Time) {
        self.next_check.get_or_insert(now);
    }

    /// Probes the other sites, and returns whether the routes have changed.
    pub fn check_sites(
        &mut self,
        now: Time,
        fib: &mut Fib,
        liveness: &mut LivenessMonitor,
        out: &mut impl Outbox,
    ) -> bool {
        self.next_check = Some(now + SITE_CHECK_INTERVAL);
        let is_remote = |hop: &NextHop| hop.locality == Locality::OtherSite;
        let is_idle = |hop: &NextHop| is_remote(hop) && !hop.silence.has_just_answered(now);
        liveness.probe_hops(now, fib, is_idle, out);
        fib.set_unreachable_hops(|hop| {
            is_remote(hop)
                && hop.silence.is_suspected()
                && (hop.silence.get_unanswered_probe())
                    .is_some_and(|time| now >= time + SITE_SILENCE_TIMEOUT)
        })
    }
}
