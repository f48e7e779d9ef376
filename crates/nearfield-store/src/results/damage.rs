//! The shards in which reads have skipped damaged records, until merges have dropped those.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use nearfield_wire::Shard;

use super::FileId;
use super::directory::StoredFile;
use super::file::ResultFile;
use crate::log::LogPosition;
use crate::threads::NO_PANIC;

#[derive(Default)]
pub(crate) struct Damage {
    /// Whether `entries` has any.
    is_present: AtomicBool,
    /// Each with the position up to which the log must be synced before the records are dropped, once
    /// the replica has allowed that.
    entries: Mutex<BTreeMap<(FileId, Shard), Option<LogPosition>>>,
}

impl Damage {
    pub(super) fn add_shard(&self, file: &StoredFile, shard: Shard) {
        let mut entries = self.entries.lock().expect(NO_PANIC);
        entries.entry((file.id, shard)).or_insert_with(|| {
            let path = file.path.display();
            tracing::error!(%path, shard, "a result is corrupt; the replica copies it from a peer");
            None
        });
        self.is_present.store(true, Ordering::Release);
    }

    pub fn list_shards(&self) -> Vec<Range<Shard>> {
        if !self.is_present.load(Ordering::Acquire) {
            return Vec::new();
        }
        let entries = self.entries.lock().expect(NO_PANIC);
        let shards = entries
            .keys()
            .map(|(_, shard)| *shard)
            .sorted_unstable()
            .dedup();
        shards.map(|shard| shard..shard + 1).collect()
    }

    /// Allows merges to drop the damaged records of `shards` once the log is synced up to `position`.
    pub fn release_shards(&self, shards: Range<Shard>, position: LogPosition) {
        let mut entries = self.entries.lock().expect(NO_PANIC);
        for (_, release) in entries
            .iter_mut()
            .filter(|((_, shard), _)| shards.contains(shard))
        {
            release.get_or_insert(position);
        }
    }

    /// Returns `None` if `file` has no damage, and otherwise whether a merge may drop all of it.
    pub(super) fn check_file(
        &self,
        file: &ResultFile,
        synced_position: LogPosition,
    ) -> Option<bool> {
        let entries = self.entries.lock().expect(NO_PANIC);
        (entries.range((file.get_id(), 0)..=(file.get_id(), Shard::MAX)))
            .map(|(_, release)| is_durable(*release, synced_position))
            .reduce(|left, right| left && right)
    }

    /// Forgets the released damage of the files that are no longer live.
    pub(super) fn remove_entries(
        &self,
        synced_position: LogPosition,
        is_live: impl Fn(FileId) -> bool,
    ) {
        let mut entries = self.entries.lock().expect(NO_PANIC);
        entries.retain(|(id, _), release| is_live(*id) || !is_durable(*release, synced_position));
        self.is_present
            .store(!entries.is_empty(), Ordering::Release);
    }
}

fn is_durable(release: Option<LogPosition>, synced_position: LogPosition) -> bool {
    release.is_some_and(|position| position <= synced_position)
}
