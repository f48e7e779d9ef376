//! Periodic work: polls, queries about old grants, expiry, and removal of shards that have moved.

use std::ops::Range;
use std::time::Duration;

use nearfield_control::Copyset;
use nearfield_wire::{Key, Shard, Time};

use super::Engine;
use super::catch_up::covers_range;
use crate::Storage;
use crate::database::{StorageResult, get_first_key};
use crate::limits::{BACKGROUND_PAUSE, MAINTENANCE_INTERVAL, SHARD_REMOVAL_DELAY};
use crate::message::{ClaimMessage, Message, ShardSet};

pub(super) struct Maintenance {
    next_interval: Time,
    next_deletion: Time,
    /// The shards that this node has had no use for since the last removal check.
    unused_shards: ShardSet,
    next_removal_check: Time,
    /// The shards that were unused for a whole `SHARD_REMOVAL_DELAY`, and are yet to be deleted.
    removable_shards: ShardSet,
    /// The shards that are being deleted, and the key at which to continue.
    removal: Option<(Range<Shard>, Key)>,
}

impl Maintenance {
    pub fn new(start_time: Time) -> Self {
        Self {
            next_interval: start_time,
            next_deletion: start_time,

            unused_shards: ShardSet::new(),
            next_removal_check: start_time,
            removable_shards: ShardSet::new(),
            removal: None,
        }
    }
}

impl<S: Storage> Engine<S> {
    /// Sets the wall clock, which only retention and the times of outcomes use. Until it is set, nothing expires.
    pub fn set_unix_time(&mut self, now: Time, unix_time: Duration) {
        self.replica.lifetimes.set_unix_time(now, unix_time);
    }

    pub(super) fn run_maintenance(&mut self) -> StorageResult {
        if self
            .wakeup
            .check_deadline(self.now, self.maintenance.next_interval)
        {
            self.maintenance.next_interval = self.wakeup.schedule(self.now + MAINTENANCE_INTERVAL);
            self.catch_up.request_polls(|_| true);
            self.links.close_silent_faces();
            self.maintain_upload_announcements();
            self.send_expired_gaps();
            self.transient_errors.remove_expired(self.now);
            self.drive_all_operations(|operation, context| operation.repeat_held_claim(context))?;
            self.replica.database.rotate_recent_writes();
            // A grant whose release was lost would count as an attempt once its holder restarts.
            for (key, ballot) in self.replica.age_records(&self.topology.map) {
                self.links.send(
                    ballot.owner.node,
                    Message::Claim(key, ClaimMessage::QueryHolder(ballot)),
                );
            }
        }
        if self
            .wakeup
            .check_deadline(self.now, self.maintenance.next_deletion)
        {
            let has_more = self.remove_unused_shards()?
                | self.replica.expire_outcomes()?
                | self.replica.sweep_outcomes()?;
            let next_deletion = if has_more {
                self.now + BACKGROUND_PAUSE
            } else {
                self.maintenance.next_interval
            };
            self.maintenance.next_deletion = self.wakeup.schedule(next_deletion);
        }
        Ok(())
    }

    /// Stops the removal of shards for which a new map has a use.
    pub(super) fn update_unused_shards(&mut self) {
        let unused_shards = self.find_unused_shards();
        let maintenance = &mut self.maintenance;
        for shards in [
            &mut maintenance.unused_shards,
            &mut maintenance.removable_shards,
        ] {
            *shards = shards.intersection(&unused_shards).collect();
        }
        maintenance
            .removal
            .take_if(|(shards, _)| !covers_range(&unused_shards, shards));
    }

    /// Returns the shards that are fully replicated on other nodes.
    fn find_unused_shards(&self) -> ShardSet {
        let (map, local) = (&self.topology.map, self.topology.local.node);
        let is_unused = |copyset: &Copyset| {
            copyset.next.is_none()
                && copyset.missing_disks.is_empty()
                && copyset
                    .current
                    .members
                    .iter()
                    .all(|member| member.node != local && map.is_live(*member))
        };
        let copysets = map
            .get_copysets()
            .iter()
            .filter(|copyset| !copyset.shards.is_empty() && is_unused(copyset));
        copysets.map(|copyset| copyset.shards.clone()).collect()
    }

    /// Deletes one batch of outcomes of removable shards, and returns whether more may remain.
    fn remove_unused_shards(&mut self) -> StorageResult<bool> {
        if self.maintenance.next_removal_check <= self.now {
            self.maintenance.next_removal_check = self.now + SHARD_REMOVAL_DELAY;
            let unused_shards = self.find_unused_shards();
            self.maintenance.removable_shards =
                std::mem::replace(&mut self.maintenance.unused_shards, unused_shards);
        }
        if self.maintenance.removal.is_none()
            && let Some(shards) = self.maintenance.removable_shards.first().cloned()
        {
            self.maintenance.removable_shards.remove(shards.clone());
            self.discard_cursors(&shards)?;
            self.maintenance.removal = Some((shards.clone(), get_first_key(shards.start)));
        }
        let Some((shards, start)) = self.maintenance.removal.take() else {
            return Ok(false);
        };
        self.maintenance.removal = self
            .replica
            .delete_shards(&shards, start)?
            .map(|next_key| (shards, next_key));
        Ok(true)
    }
}
