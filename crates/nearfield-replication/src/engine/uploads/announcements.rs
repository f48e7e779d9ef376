//! A replica's memory of the nodes that have recently needed each identity's inputs.

use nearfield_membership::NodeId;
use nearfield_wire::{Key, Time};
use smallvec::SmallVec;

use crate::KeyMap;
use crate::limits::{MAX_UPLOAD_ANNOUNCEMENTS, UPLOAD_ANNOUNCEMENT_LIFETIME};

/// Each key's announcers, with their expiry times. Nothing withdraws an announcement: that would
/// cost every upload two messages, while a stale one costs a later node one round trip.
#[derive(Default)]
pub(super) struct Announcements(KeyMap<SmallVec<[(NodeId, Time); 1]>>);

impl Announcements {
    /// Adds or renews the announcement of `node`. A full table ignores new keys.
    pub fn record_announcement(&mut self, now: Time, key: Key, node: NodeId) {
        if self.0.len() < MAX_UPLOAD_ANNOUNCEMENTS || self.0.contains_key(&key) {
            let announcers = self.0.entry(key).or_default();
            announcers.retain(|(announcer, _)| *announcer != node);
            announcers.push((node, now + UPLOAD_ANNOUNCEMENT_LIFETIME));
        }
    }

    pub fn list_other_announcers(&self, key: Key, node: NodeId) -> Vec<NodeId> {
        let announcers = self.0.get(&key).into_iter().flatten();
        announcers
            .map(|(announcer, _)| *announcer)
            .filter(|announcer| *announcer != node)
            .collect()
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.0.retain(|_, announcers| {
            announcers.retain(|(_, expiry)| *expiry > now);
            !announcers.is_empty()
        });
    }

    pub fn count_keys(&self) -> usize {
        self.0.len()
    }
}
