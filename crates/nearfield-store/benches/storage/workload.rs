//! The writes of a replica, and a store that can wait for its syncs.

use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_replication::{Storage, StorageError, SyncId, Table};
use nearfield_store::{DiskStorage, StoreSettings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[path = "../../tests/store/ocr_outcome.rs"]
mod ocr_outcome;

const GRANT_BYTES: usize = 48;
const CHANGE_LOG_CAPACITY: u64 = 1 << 22;
/// The shards of one node among 150, with 4,096 shards of three replicas.
const SHARD_COUNT: u8 = 82;

pub type Completions = Receiver<Result<SyncId, StorageError>>;

pub fn open_store(directory: &Path) -> Result<(DiskStorage, Completions)> {
    let (sender, completions) = channel();
    let on_synced = move |result| drop(sender.send(result));
    Ok((
        DiskStorage::open(directory, StoreSettings::default(), on_synced, || {})?,
        completions,
    ))
}

/// Returns the time to the next event of a Poisson process with `rate` events per second.
pub fn sample_interval(rate: f64) -> Duration {
    Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate)
}

/// An OCR request whose key and outcome follow from its index.
pub struct Request {
    index: u64,
    pub key: [u8; 32],
    pub outcome: Vec<u8>,
}

impl Request {
    pub fn new(index: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(index);
        let mut key: [u8; 32] = random.random();
        key[..2].fill(random.random_range(0..SHARD_COUNT));
        Self {
            index,
            key,
            outcome: ocr_outcome::build_outcome(&mut random),
        }
    }

    pub fn write_grant(&self, storage: &mut impl Storage) -> Result<()> {
        ensure!(
            storage.get(Table::Outcomes, &self.key)?.is_none(),
            "request {} already has an outcome",
            self.index
        );
        Ok(storage.put(Table::Claims, &self.key, &self.outcome[..GRANT_BYTES])?)
    }

    pub fn write_outcome(&self, storage: &mut impl Storage) -> Result<()> {
        let change_key = (self.index % CHANGE_LOG_CAPACITY).to_be_bytes();
        let change = postcard::to_stdvec(&(self.index, self.key, 1, self.index, 77, 1))?;
        storage.put(Table::Changes, &change_key, &change)?;
        storage.put(Table::Outcomes, &self.key, &self.outcome)?;
        Ok(storage.delete(Table::Claims, &self.key)?)
    }

    pub fn verify_outcome(&self, storage: &impl Storage) -> Result<()> {
        let outcome = storage.get(Table::Outcomes, &self.key)?;
        ensure!(
            outcome.as_deref() == Some(&self.outcome[..]),
            "request {} has the wrong outcome",
            self.index
        );
        Ok(())
    }
}
