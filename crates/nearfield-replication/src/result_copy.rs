//! Copies the results that one store lacks from another, by comparing digests.
//!
//! Both ends block, so the driver runs them on other threads and over a connection of their own. A copy
//! takes two requests. The first returns one digest for each window. The second has the receiver's digest
//! of each shard in the windows that differ, and returns the slices that differ. An empty frame ends a reply.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Weak;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, iter};

use bytes::Bytes;
use nearfield_membership::NodeId;
use nearfield_wire::Shard;
use serde::{Deserialize, Serialize};

use crate::{
    Import, ImportError, ImportFiles, ResultImporter, ResultSnapshot, ShardDigests, SliceSummary,
    Storage, StorageError, Window,
};

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error("the connection has failed: {0}")]
    Connection(#[from] io::Error),
    #[error("the other node has sent an invalid message: {0}")]
    InvalidMessage(#[from] postcard::Error),
    #[error("the shards are no longer needed from the source")]
    Cancelled,
    #[error(transparent)]
    Import(#[from] ImportError),
}

impl From<StorageError> for CopyError {
    fn from(error: StorageError) -> Self {
        Self::Import(error.into())
    }
}

/// A [`ResultExport`], or a connection to one.
pub trait ResultSource {
    fn send_request(&mut self, request: &[u8]) -> Result<(), CopyError>;

    /// Returns the next frame of the reply. The last one is empty.
    fn receive_frame(&mut self) -> Result<Bytes, CopyError>;
}

#[derive(Serialize, Deserialize)]
enum Request {
    Summarize(Range<Shard>),
    /// The reply begins with the total length of the slices and their [`ShardDigests`], and continues with
    /// their chunks. Release 0.7.0 omits and ignores the digests.
    Export(Range<Shard>, BTreeMap<Window, BTreeMap<Shard, u64>>),
}

#[derive(Debug, Default)]
pub(crate) struct CopyProgress {
    /// Zero until the comparison has ended.
    pub total_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
}

/// The receiver's end. The driver passes the result of [`run`](Self::run) to
/// [`Engine::handle_copy_end`](crate::Engine::handle_copy_end), or else an error of its own.
pub struct ResultCopy<S: Storage> {
    pub id: u64,
    pub source: NodeId,
    pub(crate) shards: Range<Shard>,
    /// `None` if this store has no results.
    pub(crate) snapshot: Option<S::Snapshot>,
    pub(crate) importer: S::Importer,
    /// The engine cancels the copy by dropping its reference.
    pub(crate) progress: Weak<CopyProgress>,
}

impl<S: Storage> ResultCopy<S> {
    pub fn run(
        mut self,
        source: &mut impl ResultSource,
    ) -> Result<Import<ImportFiles<S>>, CopyError> {
        let get_progress = || self.progress.upgrade().ok_or(CopyError::Cancelled);
        let digests: Vec<(Window, u64)> =
            postcard::from_bytes(&exchange(source, Request::Summarize(self.shards.clone()))?)?;
        source.receive_frame()?;
        let mut windows = BTreeMap::new();
        for (window, digest) in digests {
            get_progress()?;
            let slices = match &self.snapshot {
                Some(snapshot) => list_slices(snapshot, &self.shards, window)?,
                None => Vec::new(),
            };
            if sum_digests(&slices) != digest {
                let digests = slices.iter().map(|slice| (slice.shard, slice.digest));
                windows.insert(window, digests.collect());
            }
        }
        // The snapshot would keep the files that merges replace.
        self.snapshot = None;
        let header = exchange(source, Request::Export(self.shards, windows))?;
        let (total_bytes, expected_digests) = match postcard::take_from_bytes(&header)? {
            (total_bytes, []) => (total_bytes, ShardDigests::default()),
            (total_bytes, digests) => (total_bytes, postcard::from_bytes(digests)?),
        };
        get_progress()?.total_bytes.store(total_bytes, Relaxed);
        while let chunk = source.receive_frame()?
            && !chunk.is_empty()
        {
            self.importer.add_chunk(&chunk)?;
            (get_progress()?.received_bytes).fetch_add(chunk.len() as u64, Relaxed);
        }
        let mut import = self.importer.finish()?;
        import.summary.incomplete_shards =
            expected_digests.list_differences(&import.summary.received_digests);
        Ok(import)
    }
}

/// Sends `request`, and returns the first frame of its reply.
fn exchange(source: &mut impl ResultSource, request: Request) -> Result<Bytes, CopyError> {
    source.send_request(&postcard::to_stdvec(&request)?)?;
    source.receive_frame()
}

fn list_slices(
    snapshot: &impl ResultSnapshot,
    shards: &Range<Shard>,
    window: Window,
) -> Result<Vec<SliceSummary>, StorageError> {
    snapshot.list_slices(shards.clone(), window..window.saturating_add(1))
}

fn sum_digests(slices: &[SliceSummary]) -> u64 {
    (slices.iter()).fold(0, |sum, slice| sum.wrapping_add(slice.digest))
}

/// The source's end. An [`ImportError::Storage`] from it is fatal for the source's process.
pub struct ResultExport<T> {
    snapshot: T,
    frames: Box<dyn Iterator<Item = Result<Bytes, StorageError>> + Send>,
}

impl<T: ResultSnapshot> ResultExport<T> {
    pub(crate) fn new(snapshot: T) -> Self {
        Self {
            snapshot,
            frames: Box::new(iter::empty()),
        }
    }

    fn summarize_windows(&mut self, shards: &Range<Shard>) -> Result<(), CopyError> {
        let mut digests = Vec::new();
        for window in self.snapshot.list_windows()? {
            let slices = list_slices(&self.snapshot, shards, window)?;
            digests.extend((!slices.is_empty()).then(|| (window, sum_digests(&slices))));
        }
        self.frames = Box::new(iter::once(Ok(postcard::to_stdvec(&digests)?.into())));
        Ok(())
    }

    fn export_differences(
        &mut self,
        shards: &Range<Shard>,
        windows: BTreeMap<Window, BTreeMap<Shard, u64>>,
    ) -> Result<(), CopyError> {
        let (mut ranges, mut total_bytes) = (Vec::new(), 0u64);
        let mut exported_digests = ShardDigests::default();
        for (window, digests) in windows {
            let is_equal = |slice: &SliceSummary| digests.get(&slice.shard) == Some(&slice.digest);
            for run in list_slices(&self.snapshot, shards, window)?.split(is_equal) {
                if let Some((first, last)) = run.first().zip(run.last()) {
                    ranges.push((first.shard..last.shard + 1, window));
                }
                for slice in run {
                    total_bytes += slice.byte_count;
                    exported_digests.add_digest(slice.shard, slice.digest);
                }
            }
        }
        let snapshot = self.snapshot.clone();
        let chunks = (ranges.into_iter())
            .flat_map(move |(shards, window)| snapshot.export_chunks(shards, window));
        let header = postcard::to_stdvec(&(total_bytes, exported_digests))?.into();
        self.frames = Box::new(iter::once(Ok(header)).chain(chunks));
        Ok(())
    }
}

impl<T: ResultSnapshot> ResultSource for ResultExport<T> {
    fn send_request(&mut self, request: &[u8]) -> Result<(), CopyError> {
        match postcard::from_bytes(request)? {
            Request::Summarize(shards) => self.summarize_windows(&shards),
            Request::Export(shards, windows) => self.export_differences(&shards, windows),
        }
    }

    fn receive_frame(&mut self) -> Result<Bytes, CopyError> {
        Ok(self.frames.next().transpose()?.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nearfield_wire::FunctionName;

    use super::*;
    use crate::database::get_first_key;
    use crate::{MemoryStorage, StoredResult, Table};

    /// Returns a store with one result in each of the first 8 shards and 24 hours that `is_stored` selects.
    fn create_storage(is_stored: impl Fn(Shard, u64) -> bool) -> MemoryStorage {
        let (mut storage, function) = (MemoryStorage::new(), "/ocr".parse::<FunctionName>());
        for (shard, hour) in (0..8).flat_map(|shard| (0..24).map(move |hour| (shard, hour))) {
            let mut key = get_first_key(shard);
            key.0[31] = hour as u8;
            let function = function.as_ref().unwrap();
            let result = StoredResult::create(key, function, &[], 3600 * hour, &Bytes::new());
            if is_stored(shard, hour) {
                let value = postcard::to_stdvec(&result.record).unwrap();
                (storage.put(Table::Results, &result.encode_entry_key(), &value)).unwrap();
            }
        }
        storage
    }

    fn create_copy(
        receiver: &mut MemoryStorage,
        progress: Weak<CopyProgress>,
    ) -> ResultCopy<MemoryStorage> {
        ResultCopy {
            id: 0,
            source: NodeId(0),
            shards: 0..6,
            snapshot: Some(receiver.pin_results()),
            importer: receiver.create_importer(),
            progress,
        }
    }

    #[test]
    fn only_the_slices_that_differ_are_transferred() {
        let mut source = ResultExport::new(create_storage(|_, _| true).pin_results());
        let mut receiver = create_storage(|shard, hour| hour < 20 && (shard, hour) != (3, 7));
        let progress = Arc::default();
        let copy = create_copy(&mut receiver, Arc::downgrade(&progress));
        let import = copy.run(&mut source).unwrap();
        assert_eq!(import.summary.result_count, 6 * 4 + 1);
        assert!(import.summary.incomplete_shards.is_empty());
        assert!(progress.total_bytes.load(Relaxed) > 0);

        receiver.commit_import(import.files).unwrap();
        let copy = create_copy(&mut receiver, Arc::downgrade(&progress));
        assert_eq!(copy.run(&mut source).unwrap().summary.result_count, 0);
    }

    /// Omits the chunks of an export after its first.
    struct TruncatedExport(ResultExport<crate::MemorySnapshot>);

    impl ResultSource for TruncatedExport {
        fn send_request(&mut self, request: &[u8]) -> Result<(), CopyError> {
            self.0.send_request(request)?;
            self.0.frames = Box::new(Vec::from_iter(self.0.frames.by_ref().take(2)).into_iter());
            Ok(())
        }

        fn receive_frame(&mut self) -> Result<Bytes, CopyError> {
            self.0.receive_frame()
        }
    }

    #[test]
    fn a_shard_is_incomplete_if_the_source_lists_results_that_it_does_not_send() {
        let mut storage = create_storage(|shard, hour| hour == 0 || shard == 4);
        let mut source = TruncatedExport(ResultExport::new(storage.pin_results()));
        let progress = Arc::default();
        let copy = create_copy(&mut MemoryStorage::new(), Arc::downgrade(&progress));
        let summary = copy.run(&mut source).unwrap().summary;
        assert_eq!(
            (summary.result_count, summary.incomplete_shards),
            (6, vec![4])
        );
    }

    #[test]
    fn a_copy_ends_once_the_engine_has_dropped_its_progress() {
        let mut source = ResultExport::new(create_storage(|_, _| true).pin_results());
        let copy = create_copy(&mut MemoryStorage::new(), Weak::new());
        assert!(matches!(copy.run(&mut source), Err(CopyError::Cancelled)));
    }
}
