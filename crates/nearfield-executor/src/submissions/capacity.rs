//! How much memory and disk space the copies may take.

use nearfield_replication::Storage;

use super::{Submission, SubmissionTable};
use crate::submission_message::Description;

/// What a copy is charged besides its inputs. It also bounds the rate of announcements.
const OVERHEAD_BYTES: u64 = 64 << 10;

/// The store's free space lags its writes by about a second, and ended copies return theirs later.
const FREE_BYTES_PER_COPY_BYTE: u64 = 4;

/// Repairs may exceed both limits by this factor. Two of three replicas accept a job, so one node
/// can be a replica of half as many again as it admits.
const REPAIR_LIMIT_FACTOR: u64 = 2;

impl SubmissionTable {
    /// Returns whether `caller` may add a copy with inputs of `byte_count`. A caller that already
    /// holds as much as is free may not, so that it cannot fill the table against the others.
    pub fn has_capacity(&self, caller: u64, byte_count: u64) -> bool {
        let (mut free_bytes, mut caller_bytes) = (self.capacity_bytes, 0);
        for Submission { description, .. } in self.submissions.values() {
            let charge = OVERHEAD_BYTES + description.byte_count;
            free_bytes = free_bytes.saturating_sub(charge);
            caller_bytes += charge * u64::from(description.caller == caller);
        }
        OVERHEAD_BYTES + byte_count <= free_bytes && caller_bytes < free_bytes
    }

    /// Returns whether this node may take a copy of a job that is not accepted yet.
    pub fn may_admit_copy(&self, storage: &impl Storage, description: &Description) -> bool {
        self.has_capacity(description.caller, description.byte_count)
            && self.count_input_bytes() + description.byte_count < compute_disk_limit(storage)
    }

    /// Returns whether this node may take a copy of an accepted job. Unlike a caller's share, this
    /// does not depend on the order in which copies arrive.
    pub fn may_repair_copy(&self, storage: &impl Storage, description: &Description) -> bool {
        let input_bytes = self.count_input_bytes() + description.byte_count;
        let overhead_bytes = OVERHEAD_BYTES * (self.submissions.len() as u64 + 1);
        (input_bytes + overhead_bytes) / REPAIR_LIMIT_FACTOR <= self.capacity_bytes
            && input_bytes / REPAIR_LIMIT_FACTOR < compute_disk_limit(storage)
    }

    fn count_input_bytes(&self) -> u64 {
        let copies = self.iter_submissions();
        copies.map(|copy| copy.description.byte_count).sum()
    }
}

/// A full disk grants no claim, so the jobs whose copies had filled it could never end.
fn compute_disk_limit(storage: &impl Storage) -> u64 {
    storage.get_free_bytes() / FREE_BYTES_PER_COPY_BYTE
}
