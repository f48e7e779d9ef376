//! The entries with a waiter whose face has closed, which await a check for abandonment.

use nearfield_wire::Time;

use super::entry_id::EntryId;

/// A link that closes with many entries pending must not delay other traffic.
const MAX_CHECKS_PER_BATCH: usize = 256;

#[derive(Debug)]
pub struct OrphanQueue {
    ids: Vec<EntryId>,
    next_check: Time,
}

impl OrphanQueue {
    pub fn new() -> Self {
        Self {
            ids: Vec::new(),
            next_check: Time::MAX,
        }
    }

    pub fn add_entries(&mut self, ids: Vec<EntryId>) {
        self.ids.extend(ids);
    }

    pub fn get_check_time(&self) -> Time {
        self.next_check
    }

    /// Returns the entries to check now, which may have ended, and schedules the rest.
    #[inline]
    pub fn take_batch(&mut self, now: Time) -> Vec<EntryId> {
        let remaining_count = self.ids.len().saturating_sub(MAX_CHECKS_PER_BATCH);
        self.next_check = if remaining_count > 0 { now } else { Time::MAX };
        self.ids.split_off(remaining_count)
    }
}
