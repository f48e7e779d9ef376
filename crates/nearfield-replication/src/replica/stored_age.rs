//! Keeps the age counter on the disk, from which controllers with old disks resume it.

use nearfield_membership::{AgeCounter, AgeReport};

use super::Replica;
use crate::database::{Database, MetadataTag, StorageResult, read_value};
use crate::{OpenError, Storage, SyncId, Table, migration};

const COUNTER_KEY: [u8; 1] = [MetadataTag::AgeCounter as u8];
/// Absent if the disk may have discarded, as expired, an outcome that other replicas still serve.
const COMPLETENESS_KEY: [u8; 1] = [MetadataTag::Expirations as u8];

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
    /// The sync that makes `counter` durable.
    sync: SyncId,
    is_complete: bool,
}

impl StoredAge {
    pub fn load(database: &Database<impl Storage>) -> StorageResult<Self> {
        Ok(Self {
            counter: database.read(Table::Metadata, &COUNTER_KEY)?,
            sync: SyncId::default(),
            is_complete: database.read(Table::Metadata, &COMPLETENESS_KEY)? == Some(true),
        })
    }
}

impl<S: Storage> Replica<S> {
    /// Stores the committed value of `lifetimes`. It must precede every use of a new one.
    pub fn store_age(&mut self) -> StorageResult {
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
            Some(stored) if counter.seconds < stored.seconds => (true, true),
            Some(_) if self.database.is_full() => return Ok(()),
            Some(_) => (false, false),
        };
        if is_incomplete {
            self.stored_age.is_complete = false;
            self.database.delete(Table::Metadata, &COMPLETENESS_KEY)?;
        }
        if lacks_index_entries {
            self.start_full_sweep()?;
        }
        self.stored_age.counter = Some(counter);
        self.stored_age.sync = self.database.get_next_sync();
        self.database.write(Table::Metadata, &COUNTER_KEY, &counter)
    }

    /// Makes the stored value durable soon, because an outcome has expired by it.
    pub(super) fn sync_age(&mut self) {
        if self.stored_age.sync == self.database.get_next_sync() {
            self.database.schedule_sync();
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
