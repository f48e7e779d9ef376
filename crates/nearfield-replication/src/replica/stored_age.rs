//! Keeps the age counter on the disk, from which controllers with old disks resume it.

use nearfield_membership::{AgeCounter, AgeReport};

use super::Replica;
use crate::database::{Database, MetadataTag, StorageResult, read_value};
use crate::{OpenError, Storage, SyncId, Table, migration};

const COUNTER_KEY: [u8; 1] = [MetadataTag::AgeCounter as u8];
/// Absent if the disk may have discarded, as expired, an outcome that other replicas still serve.
const COMPLETENESS_KEY: [u8; 1] = [MetadataTag::Expirations as u8];

/// A full disk stores a reading only this often. It needs expiry most, so it must not stop the counter.
const FULL_DISK_INTERVAL_SECONDS: u64 = 5;

/// Returns what a node tells the controllers about the age counter when it registers.
pub fn read_age_report(storage: &impl Storage) -> Result<Option<AgeReport>, OpenError> {
    match read_value(storage, Table::Metadata, &COUNTER_KEY)? {
        Some(counter) => Ok(Some(AgeReport::Counter(counter))),
        None => migration::read_wall_clock_report(storage),
    }
}

/// A copy of the stored values.
#[derive(Clone, Debug)]
pub(super) struct StoredAge {
    counter: Option<AgeCounter>,
    /// The next value to report as synced, with the sync that covers it.
    pending: Option<(AgeCounter, SyncId)>,
    /// The synced value before `pending`.
    synced: Option<AgeCounter>,
    is_complete: bool,
}

impl StoredAge {
    pub fn load(database: &Database<impl Storage>) -> StorageResult<Self> {
        Ok(Self {
            counter: database.read(Table::Metadata, &COUNTER_KEY)?,
            pending: None,
            synced: None,
            is_complete: database.read(Table::Metadata, &COMPLETENESS_KEY)? == Some(true),
        })
    }
}

impl<S: Storage> Replica<S> {
    /// Stores the reading of `lifetimes`. It must precede every use of a new value.
    pub fn store_age(&mut self) -> StorageResult {
        self.database.discard_rules.age = self.lifetimes.age;
        let counter = self.lifetimes.age.get_notice().map(|notice| notice.counter);
        let Some(counter) = counter.filter(|counter| Some(*counter) != self.stored_age.counter)
        else {
            return Ok(());
        };
        let (is_incomplete, lacks_index_entries) = match self.stored_age.counter {
            None => (
                migration::has_expired_live_outcomes(&self.database, &self.lifetimes)?,
                migration::has_provisional_dates(&self.database)?,
            ),
            // The controllers have resumed from old disks, without this node's report.
            Some(stored) if counter.get_max_applied_seconds() < stored.seconds => (true, true),
            Some(stored) if self.may_defer_age(stored, counter) => return Ok(()),
            Some(_) => (false, false),
        };
        if is_incomplete {
            self.stored_age.is_complete = false;
            self.database.delete(Table::Metadata, &COMPLETENESS_KEY)?;
        }
        if lacks_index_entries {
            self.start_full_sweep()?;
        }
        self.write_age(counter)
    }

    /// Returns whether `counter` may wait for the next reading, which saves a sync each second.
    fn may_defer_age(&self, stored: AgeCounter, counter: AgeCounter) -> bool {
        let interval_seconds = match self.database.is_full() {
            true => FULL_DISK_INTERVAL_SECONDS,
            false => 1,
        };
        stored.epoch == counter.epoch
            && counter.reading_seconds < stored.reading_seconds.saturating_add(interval_seconds)
    }

    fn write_age(&mut self, counter: AgeCounter) -> StorageResult {
        self.stored_age.synced = self.get_synced_age();
        self.stored_age.counter = Some(counter);
        // It shares the next sync, which begins within `MAX_SYNC_DELAY`.
        let sync = self.database.get_next_sync();
        // A disk whose syncs take over a second must still report some values.
        (self.stored_age.pending).take_if(|(_, sync)| !self.database.is_syncing(*sync));
        self.stored_age.pending.get_or_insert((counter, sync));
        self.database.write(Table::Metadata, &COUNTER_KEY, &counter)
    }

    pub fn get_synced_age(&self) -> Option<AgeCounter> {
        match self.stored_age.pending {
            Some((counter, sync)) if self.database.is_synced(sync) => Some(counter),
            _ => self.stored_age.synced,
        }
    }

    /// Stores the committed value before an outcome that has expired by it is deleted, so that this
    /// replica notices if the controllers resume from a lower one.
    pub(super) fn store_committed_age(&mut self) -> StorageResult {
        match self.lifetimes.age.get_notice() {
            Some(notice) if Some(notice.counter) != self.stored_age.counter => {
                self.write_age(notice.counter)
            }
            _ => Ok(()),
        }
    }

    /// Returns whether this replica must compare all keys with its peers.
    pub fn may_lack_live_outcomes(&self) -> bool {
        !self.stored_age.is_complete
    }

    /// It must follow the deletion of the cursors and polls.
    pub fn record_refetch(&mut self) -> StorageResult {
        self.stored_age.is_complete = true;
        self.database
            .write(Table::Metadata, &COMPLETENESS_KEY, &true)
    }
}
