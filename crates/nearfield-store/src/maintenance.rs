//! The background thread that flushes write buffers, compacts the tree and measures disk space.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use crate::error::{JobError, JobResult, Result};
use crate::log::{LogFiles, SealedSegment};
use crate::space::SpaceMonitor;
use crate::syncer::Syncer;
use crate::tree::Tree;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the thread's nice value, so that a flush does not take a core from an event loop.
const NICE_INCREMENT: i32 = 10;

#[derive(Default)]
struct State {
    sealed_segment: Option<SealedSegment>,
    is_stopped: bool,
}

pub(crate) struct Maintenance {
    pub space: SpaceMonitor,
    files: Arc<LogFiles>,
    syncer: Arc<Syncer>,
    /// Whether `state` has a sealed segment, for lookups, which must not wait for the lock.
    is_flushing: AtomicBool,
    /// Shared with [`Tree::is_urgent`].
    is_urgent: Arc<AtomicBool>,
    state: Mutex<State>,
    state_changed: Condvar,
}

impl Maintenance {
    pub fn new(
        tree: &Tree,
        space: SpaceMonitor,
        files: Arc<LogFiles>,
        syncer: Arc<Syncer>,
    ) -> Self {
        Self {
            space,
            files,
            syncer,
            is_flushing: AtomicBool::new(false),
            is_urgent: tree.is_urgent.clone(),
            state: Mutex::default(),
            state_changed: Condvar::new(),
        }
    }

    /// Returns whether a segment awaits its flush. That ends only once the tree has its entries,
    /// so a reader that calls this before it reads the tree misses nothing.
    pub fn is_flushing(&self) -> bool {
        self.is_flushing.load(Ordering::Acquire)
    }

    pub fn start_flush(&self, segment: SealedSegment) {
        let mut state = self.lock_state();
        assert!(state.sealed_segment.is_none(), "one flush runs at a time");
        state.sealed_segment = Some(segment);
        self.is_flushing.store(true, Ordering::Release);
        drop(state);
        self.state_changed.notify_one();
    }

    /// Lets background work use the whole disk if a flush is pending, and throttles it otherwise.
    pub fn update_urgency(&self) {
        self.is_urgent.store(self.is_flushing(), Ordering::Relaxed);
    }

    /// Delays syncs until the current flush, if any, has finished.
    pub fn pause_syncs_until_flushed(&self) {
        let state = self.lock_state();
        if state.sealed_segment.is_some() {
            self.syncer.set_paused(true);
        }
    }

    pub fn stop(&self) {
        self.lock_state().is_stopped = true;
        self.state_changed.notify_one();
    }

    /// Works until [`stop`](Self::stop), or until a failure, which the sync callback receives.
    pub fn run_thread(&self, mut tree: Tree) {
        // SAFETY: `nice` takes no pointer. On Linux it affects only the calling thread.
        unsafe { nix::libc::nice(NICE_INCREMENT) };
        if let Err(error) = self.run_jobs_with_retries(&mut tree) {
            self.syncer.report_failure(error);
        }
    }

    fn run_jobs_with_retries(&self, tree: &mut Tree) -> Result<()> {
        loop {
            let error = match self.run_jobs(tree) {
                Err(JobError::OutOfSpace(error)) => error,
                result => return Ok(result?),
            };
            if !self.space.set_failed_write(true) {
                tracing::warn!(%error, "disk full; a flush or compaction waits for space");
            }
            // This frees space for the log at once. If it lacks space itself, `run_jobs` repeats it.
            if let Err(JobError::Fatal(error)) = tree.roll_back_failed_job() {
                return Err(error);
            }
            let (state, _) = (self.state_changed)
                .wait_timeout_while(self.lock_state(), SPACE_CHECK_INTERVAL, |state| {
                    !state.is_stopped
                })
                .expect("no thread panics while it holds the lock");
            if state.is_stopped {
                return Ok(());
            }
        }
    }

    fn run_jobs(&self, tree: &mut Tree) -> JobResult<()> {
        tree.roll_back_failed_job()?;
        let mut has_completed_step = false;
        let mut may_need_compaction = true;
        let mut may_need_major_compaction = true;
        loop {
            // A job that does not fit on the disk waits, and reads continue meanwhile.
            let available_bytes = self.space.measure_usage(tree)?;
            if has_completed_step {
                self.space.set_failed_write(false);
            }
            let can_compact =
                may_need_compaction && available_bytes > tree.estimate_compaction_bytes();
            let must_compact = can_compact && tree.has_compaction_backlog();
            // A full store takes no new work, so no ordinary compaction would apply its deletions.
            let can_reclaim = may_need_major_compaction
                && self.space.get_usage().free_bytes == 0
                && tree.has_garbage()
                && available_bytes > tree.estimate_major_compaction_bytes()?;
            let state = self.lock_state();
            if state.is_stopped {
                return Ok(());
            }
            if let Some(segment) = state.sealed_segment.clone()
                && available_bytes > 2 * segment.buffer.segment.len() as u64
                && !must_compact
            {
                drop(state);
                self.flush_segment(tree, segment)?;
                may_need_compaction = true;
                may_need_major_compaction = true;
            } else if tree.needs_index_update() && !must_compact {
                drop(state);
                tree.update_index()?;
            } else if can_compact {
                drop(state);
                may_need_compaction = tree.run_compaction()?;
            } else if can_reclaim {
                drop(state);
                may_need_major_compaction = tree.run_major_compaction()?;
            } else {
                drop(self.state_changed.wait_timeout(state, SPACE_CHECK_INTERVAL));
            }
            has_completed_step = true;
        }
    }

    fn flush_segment(&self, tree: &mut Tree, segment: SealedSegment) -> JobResult<()> {
        let SealedSegment { buffer, checkpoint } = segment;
        tree.flush_records(buffer.sort_records(), checkpoint)?;
        // The event loop reuses the buffer as soon as the flush has ended.
        drop(buffer);
        self.files.trim_segment(checkpoint.next_segment - 1)?;
        let mut state = self.lock_state();
        state.sealed_segment = None;
        self.is_flushing.store(false, Ordering::Release);
        self.syncer.set_paused(false);
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state
            .lock()
            .expect("no thread panics while it holds the lock")
    }
}
