//! [`Table::Results`](nearfield_replication::Table::Results), in immutable files with a derived index.
//!
//! The *catalog*, a range of the tree, names the files. So a flush adds its files atomically with its
//! checkpoint, and a start detects a missing file. A file is durable before the catalog names it.

mod builder;
mod catalog;
mod damage;
mod description;
mod directory;
mod duplicates;
mod export;
mod file;
mod import;
mod index;
mod lookup;
mod merging;
mod params_filter;
mod partition;
mod reader;
mod record;
mod salvage;
mod scrub;
mod search;
mod slices;
mod view;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

pub(crate) use builder::{Builder, NewFile};
pub(crate) use catalog::{CatalogChanges, decode_catalog_key, encode_catalog_key, read_catalog};
use damage::Damage;
pub(crate) use directory::FileId;
use directory::{Directory, FileKind};
pub use export::DiskSnapshot;
use file::ResultFile;
use hashbrown::HashMap;
pub use import::{DiskImporter, ImportedFiles};
pub(crate) use index::maintain_index;
use index::{ENTRY_BYTES, Run};
pub(crate) use merging::Merger;
use nearfield_replication::{DiscardRules, StorageError};
pub(crate) use salvage::salvage_result_files;
pub(crate) use scrub::ResultScrub;
pub use search::{ResultSearch, ResultTotals, SearchOutput};
use view::View;

use crate::compression::Dictionaries;
use crate::error::{JobResult, Result, build_corruption_error};
use crate::threads::NO_PANIC;

/// A start reads the footers on this many threads.
const OPENING_THREAD_COUNT: usize = 8;

/// The lock is held only briefly, because the event loop takes it for each lookup.
struct State {
    view: Arc<View>,
    /// The latest rules, which may not be durable yet.
    rules: Arc<DiscardRules>,
    /// The differences between `view` and the catalog that no flush has taken yet.
    changes: CatalogChanges,
    /// The first log segment whose results are not in `view`.
    next_segment: u64,
}

pub(crate) struct Results {
    directory: Directory,
    pub damage: Damage,
    dictionaries: Arc<Dictionaries>,
    max_filter_bytes: u64,
    discarded_counter: AtomicU64,
    /// Snapshots wait for the flushes of the log segments before this one.
    awaited_segment: AtomicU64,
    is_stopped: AtomicBool,
    state: Mutex<State>,
    flush_finished: Condvar,
}

impl Results {
    /// `catalog` has each file's id, and whether its entry is only in the log. It must be durable.
    pub fn open(
        store_directory: &Path,
        dictionaries: Arc<Dictionaries>,
        max_filter_bytes: u64,
        catalog: &HashMap<FileId, bool>,
        next_segment: u64,
    ) -> Result<Self> {
        let (directory, stored_files) = Directory::open(store_directory)?;
        let (index_files, mut result_files): (Vec<_>, _) =
            (stored_files.into_iter()).partition(|file| file.kind == FileKind::Index);
        result_files.retain(|file| catalog.contains_key(&file.id));
        if result_files.len() < catalog.len() {
            return Err(build_corruption_error(
                &directory.path,
                "a result file is missing",
            ));
        }
        let open_file = |stored: &Arc<directory::StoredFile>| {
            stored.is_cataloged.store(true, Ordering::Relaxed);
            let file = ResultFile {
                footer: stored.read_footer()?,
                stored: stored.clone(),
                needs_rewrite: false.into(),
                is_replaceable: (!catalog[&stored.id]).into(),
            };
            Ok((stored.id, Arc::new(file)))
        };
        let files = std::thread::scope(|scope| {
            let chunks = result_files.chunks(result_files.len() / OPENING_THREAD_COUNT + 1);
            let threads = Vec::from_iter(
                chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter().map(open_file)))),
            );
            (threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("reads do not panic")))
            .collect::<Result<_>>()
        })?;
        let runs = index::open_runs(&files, index_files)?;
        Ok(Self {
            directory,
            damage: Damage::default(),
            dictionaries,
            max_filter_bytes,
            discarded_counter: 0.into(),
            awaited_segment: 0.into(),
            is_stopped: false.into(),
            state: Mutex::new(State {
                view: Arc::new(View { files, runs }),
                rules: Arc::default(),
                changes: CatalogChanges::default(),
                next_segment,
            }),
            flush_finished: Condvar::new(),
        })
    }

    /// Interrupts the index's jobs and the snapshots that wait for a flush.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        drop(self.lock_state());
        self.flush_finished.notify_all();
    }

    /// Returns the length of all files, and that of a copy of the index.
    pub fn measure_bytes(&self) -> (u64, u64) {
        (
            self.directory.sum_lengths(),
            self.get_view().count_entries() * ENTRY_BYTES as u64,
        )
    }

    pub fn has_files(&self) -> bool {
        !self.lock_state().view.files.is_empty()
    }

    pub fn is_segment_awaited(&self, segment: u64) -> bool {
        segment < self.awaited_segment.load(Ordering::Relaxed)
    }

    pub fn has_all_filters(&self) -> bool {
        (self.lock_state().view.runs.iter()).all(|run| run.filter.get().is_some())
    }

    pub fn get_discarded_counter(&self) -> u64 {
        self.discarded_counter.load(Ordering::Relaxed)
    }

    pub fn get_rules(&self) -> Arc<DiscardRules> {
        self.lock_state().rules.clone()
    }

    /// Cancels the merges in progress if `rules` have another generation, and returns whether they do.
    pub fn set_rules(&self, rules: Arc<DiscardRules>) -> bool {
        let generation = rules.generation;
        let previous = std::mem::replace(&mut self.lock_state().rules, rules);
        previous.generation != generation
    }

    /// Lets reads find `files`.
    pub fn publish_files(&self, files: &[NewFile]) {
        self.update_view(|view| view.add_files(files));
    }

    /// Lets reads find `files`, which complete the results of the log segments before `next_segment`.
    pub fn publish_flush(&self, files: &[NewFile], next_segment: u64) {
        let mut state = self.lock_state();
        Arc::make_mut(&mut state.view).add_files(files);
        state.next_segment = next_segment;
        self.flush_finished.notify_all();
    }

    /// Lets merges take the files with `ids`, to which no write buffer refers any longer.
    pub fn release_files(&self, ids: impl Iterator<Item = FileId>) {
        let view = self.get_view();
        for file in ids.filter_map(|id| view.files.get(&id)) {
            file.is_replaceable.store(true, Ordering::Release);
        }
    }

    /// Moves the changes of finished merges to `changes`.
    pub fn take_changes(&self, changes: &mut CatalogChanges) {
        changes.append(&mut self.lock_state().changes);
    }

    /// If it `is_paced`, it leaves the disk to log syncs for most of the time.
    pub fn delete_unused_files(&self, is_paced: bool) -> JobResult<()> {
        while self
            .directory
            .delete_unused_file(is_paced && !self.is_stopped())?
        {}
        Ok(())
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    fn get_view(&self) -> Arc<View> {
        self.lock_state().view.clone()
    }

    /// Returns the view once it has the results of all log segments before `next_segment`.
    fn wait_for_view(&self, next_segment: u64) -> Result<Arc<View>> {
        self.awaited_segment
            .fetch_max(next_segment, Ordering::Relaxed);
        let must_wait = |state: &mut State| state.next_segment < next_segment && !self.is_stopped();
        let state = (self.flush_finished.wait_while(self.lock_state(), must_wait)).expect(NO_PANIC);
        match state.next_segment < next_segment {
            true => Err(StorageError::Io("the store has been closed".into())),
            false => Ok(state.view.clone()),
        }
    }

    fn update_view(&self, update: impl FnOnce(&mut View)) {
        update(Arc::make_mut(&mut self.lock_state().view));
    }

    /// Replaces an index file that has caused `error` by the runs of its result files.
    fn replace_damaged_run(&self, run: &Arc<Run>, error: StorageError) -> Result<()> {
        if run.stored.kind != FileKind::Index || !matches!(error, StorageError::Corrupt(_)) {
            return Err(error);
        }
        tracing::warn!(%error, "rebuilding a damaged index file");
        let view = self.get_view();
        let runs = view
            .iter_files(run)
            .map(|file| file.open_run().map(Arc::new));
        let runs = runs.collect::<Result<Vec<_>>>()?;
        self.update_view(|view| view.replace_runs(std::slice::from_ref(run), runs));
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NO_PANIC)
    }
}
