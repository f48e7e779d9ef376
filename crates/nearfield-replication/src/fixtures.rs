//! Builds results and rules for the tests and benchmarks of a [`Storage`](crate::Storage).

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::Deletion;
use nearfield_wire::{FunctionName, IdentityRef, Key, Selector, Shard};

use crate::age::Age;
use crate::lifetimes::{Lifetimes, Retention};
use crate::outcome::{OutcomeHeader, OutcomeRecord, OutcomeTimes};
use crate::{Ballot, DiscardRules, OutcomeKind, ResultQuery, StoredResult};

/// The default version of each function.
const VERSION: &[u8] = b"1";

impl StoredResult {
    /// Returns an uncommitted result that was saved under map version 0.
    pub fn create(
        key: Key,
        function: &FunctionName,
        params: &[u8],
        saved_at: u64,
        content: &Bytes,
    ) -> Self {
        let times = OutcomeTimes {
            saved_at: Some(saved_at),
            ..OutcomeTimes::default()
        };
        let identity = IdentityRef {
            function: function.as_bytes(),
            version: VERSION,
            params,
        };
        let header = OutcomeHeader::new(Ballot::ZERO, OutcomeKind::Result, 1, times);
        Self {
            key,
            is_repeated: false,
            record: OutcomeRecord::new(header, identity.to_identity(), content),
        }
    }

    /// Also sets the key to that of the new identity.
    pub fn with_version(mut self, version: &[u8]) -> Self {
        self.record.identity = self.record.identity.with_version(version);
        self.key = self.record.identity.compute_key();
        self
    }

    pub fn with_counter(mut self, counter: u64) -> Self {
        self.record.header.ballot.counter = counter;
        self
    }

    pub fn with_map_version(mut self, map_version: u64) -> Self {
        self.record.header.times.map_version = map_version;
        self
    }

    /// Returns the entry that commits this result.
    pub fn to_repeated(&self) -> Self {
        let mut repeated = self.clone();
        (repeated.is_repeated, repeated.record.header.is_committed) = (true, true);
        repeated
    }

    pub fn encode_value(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.record).expect("a vector grows")
    }
}

impl ResultQuery {
    pub fn create(
        rules: &DiscardRules,
        selector: Option<Selector>,
        shards: &[Range<Shard>],
    ) -> Self {
        Self {
            rules: rules.clone(),
            selector,
            shards: shards.iter().cloned().collect(),
        }
    }
}

impl DiscardRules {
    /// Starts another generation, in which functions have `retentions` in seconds.
    pub fn set_map(&mut self, retentions: &[(FunctionName, u64)], deletions: &[Deletion]) {
        let mut lifetimes = Lifetimes::default();
        (lifetimes.age, lifetimes.deletions) = (self.age, deletions.to_vec());
        for (function, seconds) in retentions {
            let retention = Retention {
                results: Some(Duration::from_secs(*seconds)),
                errors: None,
                attempts: None,
            };
            (lifetimes.retentions).insert(
                function.as_bytes().into(),
                [(VERSION.into(), retention)].into(),
            );
        }
        self.reset(&lifetimes);
    }

    pub fn set_age(&mut self, seconds: u64) {
        self.age = Age::with_seconds(seconds);
    }

    pub fn add_unused_shards(&mut self, shards: Range<Shard>) {
        self.unused_shards.insert(shards);
    }
}
