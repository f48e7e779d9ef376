//! Until when this disk has, synced, every outcome that its peers had. `status --wait` relies on it.

use nearfield_wire::Time;

use crate::database::Database;
use crate::engine::repair::Repair;
use crate::engine::shared::Shared;
use crate::{Storage, SyncId};

/// The polls of one peer that have reached the end of its log in every shared shard.
#[derive(Default)]
pub(super) struct CompletePolls {
    /// The start of one whose outcomes are synced.
    synced_time: Option<Time>,
    /// The start of a later one, and the sync that covers its outcomes.
    latest: Option<(Time, SyncId)>,
}

impl CompletePolls {
    pub fn record_poll(&mut self, start_time: Time, database: &Database<impl Storage>) {
        // Replacing an unsynced poll would hide all progress of a disk that is slower than the polls.
        if (self.latest).is_none_or(|(_, sync)| database.is_synced(sync)) {
            self.synced_time = self.get_synced_time(database);
            self.latest = Some((start_time, database.get_covering_sync()));
        }
    }

    fn get_synced_time(&self, database: &Database<impl Storage>) -> Option<Time> {
        let latest = self.latest.filter(|(_, sync)| database.is_synced(*sync));
        latest.map(|(time, _)| time).max(self.synced_time)
    }
}

impl Repair {
    /// Returns the start of the oldest of the latest complete polls, or `None` if one is yet to complete.
    pub fn get_catch_up_time(
        &self,
        shared: &Shared,
        database: &Database<impl Storage>,
    ) -> Option<Time> {
        let peer_times = (self.catch_up.peers.values())
            .map(|peer| peer.complete_polls.get_synced_time(database));
        // A survivor's check uses these, which need a peer with a recent map.
        let shard_times = (shared.topology.map.get_copysets().iter())
            .filter(|copyset| {
                !copyset.shards.is_empty() && copyset.has_member(shared.topology.local)
            })
            .map(|copyset| self.polls.get_poll_time(&copyset.shards));
        (peer_times.chain(shard_times).min()).unwrap_or(Some(Time::MAX))
    }
}
