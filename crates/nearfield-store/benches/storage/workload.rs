//! The writes of a replica, and a store that can wait for its syncs.

use std::path::Path;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use nearfield_replication::{Storage, StorageError, StoredResult, SyncId, Table};
use nearfield_store::{DiskStorage, StoreSettings};
use nearfield_wire::{FunctionName, Key};
use rand::SeedableRng;
use rand::rngs::SmallRng;

#[path = "../../tests/store/ocr_outcome.rs"]
mod ocr_outcome;

pub const DEFAULT_VERSION: &str = "1#0123456789ab";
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

/// A request for the OCR stand-in, whose parameters and committed result follow from its index.
pub struct Request {
    index: u64,
    pub key: Key,
    pub content: Bytes,
    pub result: StoredResult,
}

impl Request {
    pub fn new(index: u64) -> Self {
        Self::with_version(index, DEFAULT_VERSION)
    }

    pub fn with_version(index: u64, version: &str) -> Self {
        let mut random = SmallRng::seed_from_u64(index);
        let (params, content) = ocr_outcome::build_params_and_result(&mut random);
        let (content, date) = (Bytes::from(content), compute_date(index));
        let mut result = StoredResult::create(Key([0; 32]), &FUNCTION, &params, date, &content)
            .with_version(version.as_bytes())
            .with_counter(index)
            .to_repeated();
        result.is_repeated = false;
        Self {
            index,
            key: result.key,
            content,
            result,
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
