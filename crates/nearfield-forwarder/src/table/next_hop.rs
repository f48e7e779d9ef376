//! A neighbour that Interests can be forwarded to: its announcement, load and liveness.

use std::time::Duration;

use nearfield_wire::link::{Announcement, FunctionClass};
use nearfield_wire::{FaceId, Peer, Time, compute_sha256};

use super::congestion::CongestionDetector;
use super::latency::SlownessDetector;
use crate::timing::{
    MIN_OUTAGE, PROBE_INTERVAL, PROBE_TIMEOUT, RECOVERY_PERIOD, SUSPECTED_PROBE_INTERVAL,
};

/// The position of a next hop in the FIB. It is reused after the hop's face closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HopIndex(pub u32);

/// Where a next hop is, relative to this router.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Locality {
    /// A compute node of the zone.
    Direct,
    /// An edge router's zone router.
    Parent,
    /// Another zone router of the same zone.
    Sibling,
    /// A router of another zone.
    OtherZone,
}

/// How suitable a next hop is for a new Interest, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Healthy,
    Congested,
    Draining,
    Suspected,
}

/// What the router knows about one class of a next hop's slots.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    /// The last report, minus the Interests sent since.
    free_slots: i32,
    /// A report of no free slot is trusted until then.
    full_until: Time,
}

#[derive(Debug)]
pub struct NextHop {
    pub face: FaceId,
    pub locality: Locality,
    /// Depends only on the name, so that every router ranks its next hops alike.
    pub name_hash: u64,
    pub announcement: Announcement,
    pub is_suspected: bool,
    /// When the last probe was sent, if nothing has been answered since.
    pub unanswered_probe: Option<Time>,
    /// The last reply, or the Interest that ended an idle period.
    pub silent_since: Time,
    pub congestion: CongestionDetector,
    pub slowness: SlownessDetector,
    loads: [Load; 2],
}

impl NextHop {
    pub fn new(face: FaceId, peer: &Peer, locality: Locality) -> Self {
        let digest = compute_sha256(peer.name.as_bytes());
        Self {
            face,
            locality,
            name_hash: u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")),
            announcement: Announcement::default(),
            is_suspected: false,
            unanswered_probe: None,
            silent_since: Time::ZERO,
            congestion: CongestionDetector::default(),
            slowness: SlownessDetector::default(),
            loads: Default::default(),
        }
    }

    pub fn set_announcement(&mut self, announcement: Announcement) {
        for (load, slots) in self
            .loads
            .iter_mut()
            .zip([announcement.short_slots, announcement.long_slots])
        {
            load.free_slots = slots.try_into().unwrap_or(i32::MAX);
        }
        self.announcement = announcement;
    }

    #[inline]
    pub fn get_health(&self) -> Health {
        match (self.is_suspected, self.announcement.draining) {
            (true, _) => Health::Suspected,
            (false, true) => Health::Draining,
            _ if self.congestion.is_congested => Health::Congested,
            _ => Health::Healthy,
        }
    }

    pub fn get_free_slots(&self, class: FunctionClass) -> i32 {
        self.loads[class as usize].free_slots
    }

    #[inline]
    pub fn is_full(&self, now: Time, class: FunctionClass) -> bool {
        now < self.loads[class as usize].full_until
    }

    #[inline]
    pub fn record_load(&mut self, now: Time, class: FunctionClass, free_slots: u32) {
        // Other routers' requests also end, and this router sees no reply for those.
        let lifetime = Duration::from_millis(match class {
            FunctionClass::Short => 10,
            FunctionClass::Long => 200,
        });
        self.loads[class as usize] = Load {
            free_slots: free_slots.try_into().unwrap_or(i32::MAX),
            full_until: if free_slots == 0 {
                now + lifetime
            } else {
                Time::ZERO
            },
        };
    }

    /// `slot_class` is `None` if the Interest needs no slot.
    #[inline]
    pub fn record_interest(
        &mut self,
        now: Time,
        slot_class: Option<FunctionClass>,
        was_idle: bool,
    ) {
        if was_idle {
            self.silent_since = now;
        }
        if let Some(class) = slot_class {
            let load = &mut self.loads[class as usize];
            load.free_slots = load.free_slots.saturating_sub(1);
        }
    }

    /// Records a completed round trip, and returns whether that ended a suspicion.
    ///
    /// Progress and announcements do not count: they also arrive through a one-way partition.
    #[inline]
    pub fn record_reply(&mut self, now: Time) -> bool {
        if self.is_suspected && self.silent_since + MIN_OUTAGE <= now {
            self.slowness.avoid_until(now + RECOVERY_PERIOD);
        }
        self.silent_since = now;
        self.unanswered_probe = None;
        std::mem::take(&mut self.is_suspected)
    }

    /// Returns when to send the next probe, or to suspect the hop if one is unanswered.
    #[inline]
    pub fn get_check_time(&self, has_entries: bool) -> Time {
        match self.unanswered_probe {
            Some(sent_at) if self.is_suspected => sent_at + SUSPECTED_PROBE_INTERVAL,
            Some(sent_at) => sent_at + PROBE_TIMEOUT,
            None if !has_entries => Time::MAX,
            None => self.silent_since + PROBE_INTERVAL,
        }
    }
}
