//! The writes of a replica, and a store that can wait for its syncs.

use std::path::Path;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_replication::{Storage, StorageError, StoredResult, SyncId, Table};
use nearfield_store::{DiskStorage, StoreSettings};
use nearfield_wire::{FunctionName, Key};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[path = "../../tests/store/ocr_outcome.rs"]
mod ocr_outcome;

const GRANT_BYTES: usize = 48;
const CHANGE_LOG_CAPACITY: u64 = 1 << 22;
/// An importer reads what its store has in the same window, so each import has a window of its own.
pub const RESULTS_PER_WINDOW: u64 = 500_000;

pub static FUNCTION: LazyLock<FunctionName> =
    LazyLock::new(|| ocr_outcome::FUNCTION.parse().expect("the name is valid"));

pub type Completions = Receiver<Result<SyncId, StorageError>>;

pub fn compute_date(index: u64) -> u64 {
    index.saturating_sub(1) * 3600 / RESULTS_PER_WINDOW
}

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
    pub key: Key,
    pub result: StoredResult,
}

impl Request {
    pub fn new(index: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(index);
        let mut key = Key(random.random());
        let shard = key.get_shard();
        key.0[..2].copy_from_slice(&shard.to_be_bytes());
        let (params, content) = ocr_outcome::build_params_and_result(&mut random);
        let result = StoredResult::create(
            key,
            &FUNCTION,
            &params,
            compute_date(index),
            &content.into(),
        );
        Self {
            index,
            key,
            result: result.with_counter(index),
        }
    }

    pub fn expect_absence(&self, storage: &impl Storage) -> Result<()> {
        ensure!(
            storage.get(Table::Outcomes, &self.key.0)?.is_none()
                && storage.read_results(self.key)?.is_empty(),
            "request {} already has an outcome",
            self.index
        );
        Ok(())
    }

    pub fn write_grant(&self, storage: &mut impl Storage) -> Result<()> {
        self.expect_absence(storage)?;
        Ok(storage.put(
            Table::Claims,
            &self.key.0,
            &self.result.encode_entry_key()[..GRANT_BYTES],
        )?)
    }

    pub fn write_outcome(&self, storage: &mut impl Storage) -> Result<()> {
        let change_key = (self.index % CHANGE_LOG_CAPACITY).to_be_bytes();
        let change = postcard::to_stdvec(&(self.index, self.key, 1, self.index, 77, 1))?;
        storage.put(Table::Changes, &change_key, &change)?;
        storage.put(
            Table::Results,
            &self.result.encode_entry_key(),
            &self.result.encode_value(),
        )?;
        Ok(storage.delete(Table::Claims, &self.key.0)?)
    }

    pub fn verify_outcome(&self, storage: &impl Storage) -> Result<()> {
        let results = storage.read_results(self.key)?;
        ensure!(
            !results.is_empty()
                && (results.iter())
                    .all(|result| result.encode_value() == self.result.encode_value()),
            "request {} has the wrong outcome",
            self.index
        );
        Ok(())
    }
}
