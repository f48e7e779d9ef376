//! The background threads that flush write buffers, compact the tree, merge results and their index, and scrub.
//!
//! They are separate because a compaction or a merge can take minutes, and syncs wait if flushes do.

mod compactor;
mod flusher;
mod merger;
mod reclamation;
mod scrubber;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use nearfield_replication::{DiscardRules, StorageError};

use crate::StoreSettings;
use crate::error::{JobError, JobResult, Result};
use crate::log::{LogPosition, SealedSegment, Syncer};
use crate::results::Results;
use crate::space::{Job, SpaceMonitor};
use crate::threads::{NO_PANIC, Threads};
use crate::tree::Tree;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Merges continue under the previous rules if the writes before new ones take longer to sync.
const RULES_SYNC_TIMEOUT: Duration = Duration::from_millis(100);
/// Reads wait while the engine reopens, so a job that lacks space waits this many times as long.
const RETRY_DELAY_FACTOR: u32 = 20;
/// Added to each thread's nice value, so that it does not take a core from a request.
const NICE_INCREMENT: i32 = 10;

#[derive(Default)]
struct State {
    /// The oldest and the newest rules that no merge has taken, each with the end of the writes before it.
    pending_rules: VecDeque<(LogPosition, Arc<DiscardRules>)>,
    /// That of the newest rules.
    deletion_number: u64,
    sealed_segment: Option<SealedSegment>,
    /// Counts the changes that may give a waiting thread work.
    change_count: u64,
    is_stopped: bool,
}

pub(crate) struct Maintenance {
    pub tree: Arc<Tree>,
    pub results: Arc<Results>,
    pub space: Arc<SpaceMonitor>,
    syncer: Arc<Syncer>,
    /// Whether `state` has a sealed segment.
    is_flushing: AtomicBool,
    /// The segments of large outcomes that were deleted since the last major compaction started.
    deleted_segment_count: AtomicU64,
    state: Mutex<State>,
    state_changed: Condvar,
}

impl Maintenance {
    pub fn new(
        directory: &Path,
        settings: &StoreSettings,
        tree: Arc<Tree>,
        results: Arc<Results>,
        syncer: Arc<Syncer>,
    ) -> Result<Self> {
        let space = Arc::new(SpaceMonitor::new(directory, settings.clone()));
        space.measure_usage(&tree.get_statistics()?, &results)?;
        Ok(Self {
            tree,
            results,
            space,
            syncer,
            is_flushing: AtomicBool::new(false),
            deleted_segment_count: AtomicU64::new(0),
            state: Mutex::default(),
            state_changed: Condvar::new(),
        })
    }

    /// The threads work until [`stop`](Self::stop), or until a failure, which the sync callback receives.
    pub fn spawn_threads(self: Arc<Self>, threads: &mut Threads) -> Result<()> {
        let bodies: [(_, fn(&Self) -> _); 5] = [
            ("store-flush", flusher::run_flushes),
            ("store-compact", compactor::run_compactions),
            ("store-merge", merger::run_merges),
            ("store-index", merger::run_index_merges),
            ("store-scrub", scrubber::run_scrubs),
        ];
        bodies.into_iter().try_for_each(|(name, body)| {
            let maintenance = self.clone();
            threads.spawn(name, move || maintenance.run_thread(body))
        })
    }

    /// Returns whether a segment awaits its flush. That ends only once the tree has its entries.
    pub fn is_flushing(&self) -> bool {
        self.is_flushing.load(Ordering::Acquire)
    }

    pub fn start_flush(&self, segment: SealedSegment) {
        self.update_state(|state| {
            assert!(state.sealed_segment.is_none(), "one flush runs at a time");
            state.sealed_segment = Some(segment);
            self.is_flushing.store(true, Ordering::Release);
        });
    }

    /// Delays syncs until the current flush, if any, has finished.
    pub fn pause_syncs_until_flushed(&self) {
        let state = self.lock_state();
        if state.sealed_segment.is_some() {
            self.syncer.set_paused(true);
        }
    }

    /// Lets merges apply `rules` once the log is synced up to `position`.
    pub fn add_rules(&self, position: LogPosition, rules: Arc<DiscardRules>) {
        let (mut state, deletion_number) = (self.lock_state(), rules.get_deletion_number());
        state.pending_rules.truncate(1);
        state.pending_rules.push_back((position, rules));
        // An operator waits for a deletion, while expiry can wait for the next poll.
        if std::mem::replace(&mut state.deletion_number, deletion_number) < deletion_number {
            drop(state);
            self.update_state(|_| {});
        }
    }

    pub fn stop(&self) {
        self.tree.control.interrupt();
        self.results.stop();
        self.update_state(|state| state.is_stopped = true);
    }

    fn take_synced_rules(&self) -> Option<Arc<DiscardRules>> {
        let newest_rules = self.lock_state().pending_rules.back().cloned();
        if let Some((position, _)) = newest_rules.filter(|(_, rules)| rules.can_discard_results()) {
            self.syncer.wait_for_position(position, RULES_SYNC_TIMEOUT);
        }
        let (synced_position, mut state) = (self.syncer.get_synced_position(), self.lock_state());
        let take_rules =
            || (state.pending_rules).pop_front_if(|(position, _)| *position <= synced_position);
        Some(std::iter::from_fn(take_rules).last()?.1)
    }

    fn finish_flush(&self) {
        self.update_state(|state| {
            state.sealed_segment = None;
            self.is_flushing.store(false, Ordering::Release);
            self.syncer.set_paused(false);
        });
    }

    fn run_thread(&self, body: fn(&Self) -> Result<()>) {
        // SAFETY: `nice` takes no pointer. On Linux it affects only the calling thread.
        unsafe { nix::libc::nice(NICE_INCREMENT) };
        if let Err(error) = body(self) {
            self.stop();
            self.syncer.report_failure(error);
        }
    }

    /// Repeats `run_step` until the store stops. The step returns whether it found work.
    fn run_steps(&self, job: Job, mut run_step: impl FnMut() -> JobResult<bool>) -> Result<()> {
        loop {
            let state = self.lock_state();
            let (change_count, is_stopped) = (state.change_count, state.is_stopped);
            drop(state);
            if is_stopped {
                return Ok(());
            }
            match run_step() {
                Ok(has_worked) => {
                    self.space.set_failed_write(job, false);
                    if !has_worked {
                        self.wait_while(SPACE_CHECK_INTERVAL, |state| {
                            state.change_count == change_count
                        });
                    }
                }
                Err(JobError::Interrupted) => self.wait_while(SPACE_CHECK_INTERVAL, |_| true),
                Err(JobError::OutOfSpace(error)) => self.recover_from_full_disk(job, &error)?,
                Err(JobError::Fatal(error)) => return Err(error),
            }
        }
    }

    fn recover_from_full_disk(&self, job: Job, error: &StorageError) -> Result<()> {
        self.report_full_disk(job, error);
        self.retry_while_full(job, || self.results.delete_unused_files(false))?;
        let duration = self.reopen_engine(job, None)?;
        self.wait_while(
            SPACE_CHECK_INTERVAL.max(RETRY_DELAY_FACTOR * duration),
            |_| true,
        );
        Ok(())
    }

    /// Restarts the tree's engine with `rewritten_share`, and returns how long the successful calls took.
    fn reopen_engine(&self, job: Job, rewritten_share: Option<f32>) -> Result<Duration> {
        let (mut tree, close_time) = self.retry_while_full(job, || self.tree.close_engine())?;
        let ((), open_time) = self.retry_while_full(job, || tree.open_engine(rewritten_share))?;
        Ok(close_time + open_time)
    }

    /// Repeats `call` while it lacks space, and returns its output with the duration of its last try.
    fn retry_while_full<T>(
        &self,
        job: Job,
        mut call: impl FnMut() -> JobResult<T>,
    ) -> Result<(T, Duration)> {
        loop {
            let start_time = Instant::now();
            match call() {
                Err(JobError::OutOfSpace(error)) if !self.lock_state().is_stopped => {
                    self.report_full_disk(job, &error);
                    self.wait_while(SPACE_CHECK_INTERVAL, |_| true);
                }
                result => return Ok((result?, start_time.elapsed())),
            }
        }
    }

    fn report_full_disk(&self, job: Job, error: &StorageError) {
        if !self.space.set_failed_write(job, true) {
            tracing::warn!(%error, "disk full; a flush or compaction waits for space");
        }
    }

    fn wait_while(&self, timeout: Duration, condition: impl Fn(&State) -> bool) {
        let must_wait = |state: &mut State| !state.is_stopped && condition(state);
        drop(
            self.state_changed
                .wait_timeout_while(self.lock_state(), timeout, must_wait),
        );
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.lock_state();
        update(&mut state);
        state.change_count += 1;
        drop(state);
        self.state_changed.notify_all();
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NO_PANIC)
    }
}
