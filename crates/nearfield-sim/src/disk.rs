//! A host's disk, which outlives its processes and records which outcomes it has synced.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::{
    DiscardRules, ImportFiles, MemoryImporter, MemorySnapshot, MemoryStorage, ScanVisitor, Storage,
    StorageError, StoredResult, SyncId, Table,
};
use nearfield_wire::{Key, Shard};
use rand::Rng;
use rand::rngs::SmallRng;

const RULES_PER_DISCARD: u64 = 5;

/// A shared handle: the host keeps one and lends a clone to each process.
#[derive(Clone, Default)]
pub struct Disk(Rc<RefCell<DiskState>>);

#[derive(Default)]
struct DiskState {
    content: MemoryStorage,
    /// Each unsynced write of an outcome, with the first requested sync that covers it.
    unsynced_outcomes: Vec<(Key, Option<SyncId>)>,
    /// Kept when the content is replaced, since those outcomes were synced at the time.
    ever_synced_outcomes: BTreeSet<Key>,
    is_syncing: bool,
    extra_sync_delay: Duration,
    are_syncs_failing: bool,
    last_completed_sync: SyncId,
    /// `None` if every key is in memory. Otherwise those that are.
    cached_keys: Option<BTreeSet<(Table, Vec<u8>)>>,
    /// The keys that the process waits for.
    requested_keys: Vec<(Table, Vec<u8>)>,
    /// Earlier synced states.
    backups: Vec<MemoryStorage>,
    /// The number of writes that succeed before one fails.
    writes_until_error: Option<u32>,
    /// The number of calls of `set_discard_rules`.
    rule_count: u64,
}

impl Disk {
    /// Starts the newest requested sync unless one is running. Returns it with its extra delay.
    pub fn start_sync(&self) -> Option<(SyncId, Duration)> {
        let mut state = self.0.borrow_mut();
        let id = state
            .content
            .get_pending_sync()
            .filter(|_| !state.is_syncing)?;
        state.is_syncing = true;
        Some((id, state.extra_sync_delay))
    }

    pub fn complete_sync(&self, id: SyncId) {
        let state = &mut *self.0.borrow_mut();
        state.is_syncing = false;
        state.last_completed_sync = id;
        state.content.complete_sync(id);
        let synced = state
            .unsynced_outcomes
            .extract_if(.., |(_, sync)| sync.is_some_and(|sync| sync <= id));
        state
            .ever_synced_outcomes
            .extend(synced.map(|(key, _)| key));
    }

    pub fn crash_process(&self) {
        let mut state = self.0.borrow_mut();
        state.is_syncing = false;
        state.writes_until_error = None;
        state.last_completed_sync = SyncId::default();
        state.requested_keys.clear();
        state.content.crash_process();
        let DiskState {
            content,
            unsynced_outcomes,
            ..
        } = &mut *state;
        unsynced_outcomes.retain_mut(|(key, sync)| {
            *sync = None;
            contains_outcome(content, key)
        });
    }

    /// Keeps a random prefix of the unsynced writes.
    pub fn lose_unsynced_writes(&self, rng: &mut SmallRng) {
        let state = &mut *self.0.borrow_mut();
        let surviving_count = if rng.random() {
            0
        } else {
            rng.random_range(0..=state.content.get_unsynced_count())
        };
        state.content.lose_power(surviving_count);
        let keys = state.unsynced_outcomes.drain(..).map(|(key, _)| key);
        state
            .ever_synced_outcomes
            .extend(keys.filter(|key| contains_outcome(&state.content, key)));
    }

    /// Copies the synced content, as a block-level backup would.
    pub fn take_backup(&self) {
        let mut state = self.0.borrow_mut();
        let mut content = state.content.clone();
        content.lose_power(0);
        state.backups.push(content);
    }

    /// Returns one of the backups, most often a recent one.
    pub fn choose_backup(&self, rng: &mut SmallRng) -> MemoryStorage {
        let backups = &self.0.borrow().backups;
        let index = rng
            .random_range(0..backups.len())
            .max(rng.random_range(0..backups.len()));
        backups[index].clone()
    }

    /// Makes the next read of every key wait for the disk.
    pub fn evict_cache(&self) {
        self.0.borrow_mut().cached_keys = Some(BTreeSet::new());
    }

    pub fn take_requested_keys(&self) -> Vec<(Table, Vec<u8>)> {
        std::mem::take(&mut self.0.borrow_mut().requested_keys)
    }

    /// Returns the sync with which the driver wakes the process.
    pub fn complete_reads(&self, keys: Vec<(Table, Vec<u8>)>) -> SyncId {
        let mut state = self.0.borrow_mut();
        state.cached_keys.get_or_insert_default().extend(keys);
        state.last_completed_sync
    }

    pub fn set_syncs_failing(&self, are_failing: bool) {
        self.0.borrow_mut().are_syncs_failing = are_failing;
    }

    pub fn are_syncs_failing(&self) -> bool {
        self.0.borrow().are_syncs_failing
    }

    /// The host must be powered off.
    pub fn replace_content(&self, content: MemoryStorage) {
        self.0.borrow_mut().content = content;
    }

    /// Returns whether the disk had any result of `key`.
    pub fn damage_results(&self, key: Key) -> bool {
        self.0.borrow_mut().content.damage_results(key)
    }

    pub fn set_full(&self, is_full: bool) {
        self.0.borrow_mut().content.set_full(is_full);
    }

    pub fn set_extra_sync_delay(&self, delay: Duration) {
        self.0.borrow_mut().extra_sync_delay = delay;
    }

    pub fn set_writes_until_error(&self, write_count: Option<u32>) {
        self.0.borrow_mut().writes_until_error = write_count;
    }

    pub fn read_claim_record(&self, key: &Key) -> Option<Bytes> {
        self.get(Table::Claims, &key.0).expect("reads do not fail")
    }

    pub fn has_outcome(&self, key: &Key) -> bool {
        contains_outcome(&self.0.borrow().content, key)
    }

    pub fn has_ever_synced(&self, key: &Key) -> bool {
        self.0.borrow().ever_synced_outcomes.contains(key)
    }
}

fn contains_outcome(content: &MemoryStorage, key: &Key) -> bool {
    content.has_outcome(*key)
}

impl DiskState {
    fn record_outcome_write(&mut self, entry_key: &[u8]) {
        let key = entry_key
            .first_chunk()
            .expect("it starts with an identity's key");
        self.unsynced_outcomes.push((Key(*key), None));
    }

    fn begin_write(&mut self) -> Result<&mut MemoryStorage, StorageError> {
        if let Some(count) = &mut self.writes_until_error {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| StorageError::Io("simulated write error".into()))?;
            // An engine may hand writes to the kernel early, so the crash can split a batch.
            self.content.write_log()?;
        }
        Ok(&mut self.content)
    }
}

impl Storage for Disk {
    type Snapshot = MemorySnapshot;
    type Importer = MemoryImporter;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.0.borrow().content.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let mut state = self.0.borrow_mut();
        state.begin_write()?.put(table, key, value)?;
        if matches!(table, Table::Outcomes | Table::Results) {
            state.record_outcome_write(key);
        }
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        self.0.borrow_mut().begin_write()?.delete(table, key)
    }

    fn scan(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> Result<(), StorageError> {
        self.0.borrow().content.scan(table, start, end, visit)
    }

    fn prefetch(&mut self, table: Table, key: &[u8]) -> bool {
        let state = &mut *self.0.borrow_mut();
        let Some(cached_keys) = &state.cached_keys else {
            return true;
        };
        let entry = (table, key.to_vec());
        let is_cached = cached_keys.contains(&entry);
        state.requested_keys.extend((!is_cached).then_some(entry));
        is_cached
    }

    fn write_log(&mut self) -> Result<(), StorageError> {
        self.0.borrow_mut().begin_write()?.write_log()
    }

    fn request_sync(&mut self, id: SyncId) {
        let mut state = self.0.borrow_mut();
        state.content.request_sync(id);
        for (_, sync) in &mut state.unsynced_outcomes {
            sync.get_or_insert(id);
        }
    }

    fn get_free_bytes(&self) -> u64 {
        self.0.borrow().content.get_free_bytes()
    }

    fn read_results(&self, key: Key) -> Result<Vec<StoredResult>, StorageError> {
        self.0.borrow().content.read_results(key)
    }

    fn may_have_results(&self) -> bool {
        self.0.borrow().content.may_have_results()
    }

    /// A real store discards late, so reads must also meet ended results.
    fn set_discard_rules(&mut self, rules: &DiscardRules) {
        let mut state = self.0.borrow_mut();
        state.rule_count += 1;
        if state.rule_count.is_multiple_of(RULES_PER_DISCARD) {
            state.content.set_discard_rules(rules);
        }
    }

    fn get_discarded_counter(&self) -> u64 {
        self.0.borrow().content.get_discarded_counter()
    }

    fn list_damaged_shards(&self) -> Vec<Range<Shard>> {
        self.0.borrow().content.list_damaged_shards()
    }

    fn discard_damage(&mut self, shards: Range<Shard>) {
        self.0.borrow_mut().content.discard_damage(shards);
    }

    fn pin_results(&mut self) -> MemorySnapshot {
        self.0.borrow_mut().content.pin_results()
    }

    fn create_importer(&self) -> MemoryImporter {
        self.0.borrow().content.create_importer()
    }

    fn commit_import(&mut self, entries: ImportFiles<Self>) -> Result<(), StorageError> {
        let mut state = self.0.borrow_mut();
        state.begin_write()?.commit_import(entries.clone())?;
        (entries.iter()).for_each(|(key, _)| state.record_outcome_write(key));
        Ok(())
    }
}
