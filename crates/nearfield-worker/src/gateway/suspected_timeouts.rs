//! Tells an HTTP client's timeout from a client that always leaves a body unread or a connection unused.
//!
//! A rerun gets its callees' saved outcomes at once, so a timeout does not recur at the same call.

use std::collections::HashMap;
use std::hash::BuildHasher;

use nearfield_wire::Identity;

/// The number of a request's runs on this node at which the same suspicion is dismissed.
const RECURRENCE_COUNT: u8 = 3;
/// Forgetting a request only costs it more runs.
const MAX_ENTRY_COUNT: usize = 200_000;

#[derive(Default)]
pub(crate) struct SuspectedTimeouts {
    /// By the hash of the request's identity and its run's number of calls.
    run_counts: HashMap<u64, u8>,
}

impl SuspectedTimeouts {
    /// Returns whether the suspicion has now recurred too often to be a timeout.
    pub fn record_run(&mut self, identity: &Identity, call_count: u64) -> bool {
        if self.run_counts.len() >= MAX_ENTRY_COUNT {
            self.run_counts.clear();
        }
        let key = self.run_counts.hasher().hash_one((identity, call_count));
        let run_count = self.run_counts.remove(&key).unwrap_or(0) + 1;
        if run_count < RECURRENCE_COUNT {
            self.run_counts.insert(key, run_count);
        }
        run_count == RECURRENCE_COUNT
    }
}
