//! A neighbour that Interests can be forwarded to: its announcement, load and liveness.

use nearfield_wire::link::{Announcement, FunctionLoad, ZoneLoad};
use nearfield_wire::{FaceId, Peer, SilenceDetector, Time, compute_sha256};

use crate::timing::MIN_SILENCE_TIMEOUT;

/// The position of a next hop in the FIB. It is reused after the hop's face closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    /// A zone router whose announcement has named another site.
    OtherSite,
}

/// How suitable a next hop is for a new Interest, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Healthy,
    /// It answers, but is draining or cannot start the function.
    Unavailable,
    Suspected,
}

#[derive(Debug)]
pub struct NextHop {
    pub face: FaceId,
    pub locality: Locality,
    /// Depends only on the name, so that every router ranks its next hops alike.
    pub name_hash: u64,
    pub announcement: Announcement,
    pub has_announced: bool,
    /// It has yet to announce a deletion that another next hop has, so its results may be deleted.
    pub lacks_deletion: bool,
    /// It has been silent for so long that its routes to withdrawn functions are ignored.
    pub(super) is_expired: bool,
    /// It is in another site, and has been silent for so long that all its routes are ignored.
    pub is_unreachable: bool,
    /// When a conflict with its routes last arose. Until it answers a later probe, its lease overrules nothing.
    pub lease_checked_at: Option<Time>,
    pub is_lease_doubted: bool,
    pub silence: SilenceDetector,
    /// A compute node's last report.
    pub loads: Vec<NodeLoad>,
    /// A zone router's last report.
    pub zone_load: Option<ZoneLoad>,
}

pub fn compute_name_hash(name: &str) -> u64 {
    let digest = compute_sha256(name.as_bytes());
    u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
}

impl NextHop {
    pub fn new(face: FaceId, peer: &Peer, locality: Locality) -> Self {
        Self {
            face,
            locality,
            name_hash: compute_name_hash(&peer.name),
            announcement: Announcement::default(),
            has_announced: false,
            lacks_deletion: false,
            is_expired: false,
            is_unreachable: false,
            lease_checked_at: None,
            is_lease_doubted: false,
            silence: SilenceDetector::new(MIN_SILENCE_TIMEOUT),
            loads: Vec::new(),
            zone_load: None,
        }
    }

    #[inline]
    pub fn get_health(&self) -> Health {
        match (self.silence.is_suspected(), self.announcement.draining) {
            (true, _) => Health::Suspected,
            (false, true) => Health::Unavailable,
            (false, false) => Health::Healthy,
        }
    }
}

/// What a zone router knows about one version on one compute node.
#[derive(Debug)]
pub struct NodeLoad {
    pub(super) report: FunctionLoad,
    /// From 0 to 1.
    pub(super) share: f32,
}
