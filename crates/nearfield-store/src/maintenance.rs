//! The background thread that flushes write buffers, compacts the tree and measures disk space.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use crate::error::Result;
use crate::log::LogFiles;
use crate::space::SpaceMonitor;
use crate::syncer::Syncer;
use crate::tree::Tree;
use crate::write_buffer::SealedBuffer;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the thread's nice value, so that a flush does not take a core from an event loop.
const NICE_INCREMENT: i32 = 10;

#[derive(Default)]
struct State {
    sealed_buffer: Option<Arc<SealedBuffer>>,
    is_stopped: bool,
}

pub(crate) struct Maintenance {
    pub tree: Tree,
    pub space: SpaceMonitor,
    files: Arc<LogFiles>,
    syncer: Arc<Syncer>,
    state: Mutex<State>,
    state_changed: Condvar,
}

impl Maintenance {
    pub fn new(tree: Tree, space: SpaceMonitor, files: Arc<LogFiles>, syncer: Arc<Syncer>) -> Self {
        Self {
            tree,
            space,
            files,
            syncer,
            state: Mutex::default(),
            state_changed: Condvar::new(),
        }
    }

    /// Returns the buffer that awaits a flush. It is removed only once the tree has its entries,
    /// so a reader that calls this before it reads the tree misses nothing.
    pub fn get_sealed_buffer(&self) -> Option<Arc<SealedBuffer>> {
        self.lock_state().sealed_buffer.clone()
    }

    pub fn start_flush(&self, buffer: SealedBuffer) {
        let previous_buffer = self.lock_state().sealed_buffer.replace(Arc::new(buffer));
        assert!(previous_buffer.is_none(), "one flush runs at a time");
        self.state_changed.notify_one();
    }

    /// Delays syncs until the current flush, if any, has finished.
    pub fn pause_syncs_until_flushed(&self) {
        let state = self.lock_state();
        if state.sealed_buffer.is_some() {
            self.syncer.set_paused(true);
        }
    }

    pub fn stop(&self) {
        self.lock_state().is_stopped = true;
        self.state_changed.notify_one();
    }

    /// Works until [`stop`](Self::stop), or until a failure, which the sync callback receives.
    pub fn run_thread(&self) {
        // SAFETY: `nice` takes no pointer. On Linux it affects only the calling thread.
        unsafe { nix::libc::nice(NICE_INCREMENT) };
        if let Err(error) = self.run_jobs() {
            self.syncer.report_failure(error);
        }
    }

    fn run_jobs(&self) -> Result<()> {
        let mut may_need_compaction = true;
        let mut may_need_major_compaction = true;
        loop {
            // A job that does not fit on the disk waits, and reads continue meanwhile.
            let available_bytes = self.space.measure_usage(&self.tree)?;
            let can_compact =
                may_need_compaction && available_bytes > self.tree.estimate_compaction_bytes();
            let must_compact = can_compact && self.tree.has_compaction_backlog();
            // A full store takes no new work, so no ordinary compaction would apply its deletions.
            let can_reclaim = may_need_major_compaction
                && self.space.get_usage().free_bytes == 0
                && self.tree.has_garbage()
                && available_bytes > self.tree.estimate_major_compaction_bytes()?;
            let state = self.lock_state();
            if state.is_stopped {
                return Ok(());
            }
            if let Some(buffer) = state.sealed_buffer.clone()
                && available_bytes > 2 * buffer.segment_length
                && !must_compact
            {
                drop(state);
                self.flush_buffer(&buffer)?;
                may_need_compaction = true;
                may_need_major_compaction = true;
            } else if can_compact {
                drop(state);
                may_need_compaction = self.tree.run_compaction()?;
            } else if can_reclaim {
                drop(state);
                may_need_major_compaction = self.tree.run_major_compaction()?;
            } else {
                drop(self.state_changed.wait_timeout(state, SPACE_CHECK_INTERVAL));
            }
        }
    }

    fn flush_buffer(&self, buffer: &SealedBuffer) -> Result<()> {
        self.tree.flush_buffer(&buffer.entries, buffer.checkpoint)?;
        self.files
            .trim_segment(buffer.checkpoint.next_segment - 1)?;
        let mut state = self.lock_state();
        state.sealed_buffer = None;
        self.syncer.set_paused(false);
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state
            .lock()
            .expect("no thread panics while it holds the lock")
    }
}
