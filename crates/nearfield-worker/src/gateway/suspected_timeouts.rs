//! Tells an error that a call has caused by chance from one that every run of the request has.
//!
//! A rerun gets its callees' saved outcomes at once, so without an outage neither a client's timeout
//! nor a slow call recurs at the same call. Nor does a refusal that a race has caused.

use std::collections::HashMap;
use std::hash::BuildHasher;

use nearfield_wire::Identity;

/// The number of a request's runs on this node at which the same suspected timeout is dismissed.
pub(crate) const TIMEOUT_RECURRENCE_COUNT: u8 = 3;
/// The same for a refused call.
pub(crate) const REFUSAL_RECURRENCE_COUNT: u8 = 2;
/// Forgetting a request only costs it more runs.
const MAX_ENTRY_COUNT: usize = 200_000;

#[derive(Default)]
pub(crate) struct SuspectedTimeouts {
    /// By the hash of the request's identity and its run's number of calls.
    run_counts: HashMap<u64, u8>,
}

impl SuspectedTimeouts {
    /// Returns whether the suspicion has now occurred in `recurrence_count` runs.
    pub fn record_run(
        &mut self,
        identity: &Identity,
        call_count: u64,
        recurrence_count: u8,
    ) -> bool {
        if self.run_counts.len() >= MAX_ENTRY_COUNT {
            self.run_counts.clear();
        }
        let key = self.run_counts.hasher().hash_one((identity, call_count));
        let run_count = self.run_counts.remove(&key).unwrap_or(0) + 1;
        if run_count < recurrence_count {
            self.run_counts.insert(key, run_count);
        }
        run_count >= recurrence_count
    }
}
