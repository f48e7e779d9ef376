//! Group commit: one synchronous write covers every frame that arrived during the previous one.

use std::collections::VecDeque;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use nearfield_replication::{StorageError, SyncId};

use super::allocation::Allocation;
use super::{LogFiles, LogPosition};
use crate::error::{PathContext, Result, is_out_of_space};
use crate::threads::NO_PANIC;

const PAGE_BYTES: u64 = 4096;
/// A batch's buffer is kept for the next batch unless it has grown beyond this.
const MAX_SPARE_BYTES: usize = 64 << 10;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The log is stalled once this many bytes wait and no write has completed for `STALL_TIMEOUT`.
const STALL_BACKLOG_BYTES: u64 = 64 << 20;
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type SyncCallback = Box<dyn Fn(Result<SyncId>) + Send + Sync>;

/// Consecutive frames of one segment.
struct Batch {
    position: LogPosition,
    frames: Vec<u8>,
    /// The newest sync that completes with this batch.
    sync: Option<SyncId>,
}

#[derive(Default)]
struct State {
    batches: VecDeque<Batch>,
    /// An empty buffer for the next batch, so that a sync allocates nothing.
    spare_buffer: Vec<u8>,
    synced_position: LogPosition,
    /// When the backlog reached `STALL_BACKLOG_BYTES`, or a later write left it at least as long.
    backlog_start_time: Option<Instant>,
    /// Whether the thread sleeps until it is notified.
    is_idle: bool,
    /// Whether another thread waits for the next write to complete.
    is_position_awaited: bool,
    /// Syncs wait while this is set, which slows writers down to the rate of flushes.
    is_paused: bool,
    is_stopped: bool,
}

pub(crate) struct Syncer {
    on_synced: SyncCallback,
    is_blocked: AtomicBool,
    /// The length of the frames that are submitted and not synced. It changes only under the lock.
    backlog_bytes: AtomicU64,
    state: Mutex<State>,
    state_changed: Condvar,
    position_changed: Condvar,
}

impl Syncer {
    pub fn new(synced_position: LogPosition, on_synced: SyncCallback) -> Self {
        Self {
            on_synced,
            is_blocked: AtomicBool::new(false),
            backlog_bytes: AtomicU64::new(0),
            state: Mutex::new(State {
                synced_position,
                ..State::default()
            }),
            state_changed: Condvar::new(),
            position_changed: Condvar::new(),
        }
    }

    pub fn get_synced_position(&self) -> LogPosition {
        self.lock_state().synced_position
    }

    /// Waits until the log is synced up to `position`, or for `timeout`.
    pub fn wait_for_position(&self, position: LogPosition, timeout: Duration) {
        let must_wait = |state: &mut State| {
            state.is_position_awaited = state.synced_position < position;
            state.is_position_awaited
        };
        drop((self.position_changed).wait_timeout_while(self.lock_state(), timeout, must_wait));
    }

    /// Returns whether a write waits for disk space.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked.load(Ordering::Relaxed)
    }

    /// Returns whether writes accumulate in memory, because the disk hangs or is far too slow.
    pub fn is_stalled(&self) -> bool {
        self.has_long_backlog()
            && (self.lock_state().backlog_start_time)
                .is_some_and(|time| time.elapsed() >= STALL_TIMEOUT)
    }

    fn has_long_backlog(&self) -> bool {
        self.backlog_bytes.load(Ordering::Relaxed) >= STALL_BACKLOG_BYTES
    }

    /// Queues `frames` for `position`, where the previous ones ended. `sync` completes after them.
    pub fn submit_frames(&self, position: LogPosition, frames: &[u8], sync: Option<SyncId>) {
        let mut state = self.lock_state();
        self.backlog_bytes
            .fetch_add(frames.len() as u64, Ordering::Relaxed);
        if self.has_long_backlog() {
            state.backlog_start_time.get_or_insert_with(Instant::now);
        }
        match state.batches.back_mut() {
            Some(batch) if batch.position.segment == position.segment => {
                batch.frames.extend_from_slice(frames);
                batch.sync = sync.or(batch.sync);
            }
            _ => {
                let mut buffer = std::mem::take(&mut state.spare_buffer);
                buffer.extend_from_slice(frames);
                state.batches.push_back(Batch {
                    position,
                    frames: buffer,
                    sync,
                });
            }
        }
        self.wake_thread(state);
    }

    pub fn set_paused(&self, is_paused: bool) {
        let mut state = self.lock_state();
        if std::mem::replace(&mut state.is_paused, is_paused) && !is_paused {
            self.wake_thread(state);
        }
    }

    pub fn stop(&self) {
        self.lock_state().is_stopped = true;
        self.state_changed.notify_one();
    }

    pub fn report_failure(&self, error: StorageError) {
        self.stop();
        (self.on_synced)(Err(error));
    }

    /// Serves requests until [`stop`](Self::stop), or until a failure, which the callback receives.
    pub fn run_thread(&self, files: &LogFiles) {
        if let Err(error) = self.write_batches(files) {
            self.report_failure(error);
        }
    }

    fn write_batches(&self, files: &LogFiles) -> Result<()> {
        let mut allocation = Allocation::new(files, self.get_synced_position())?;
        while let Some(mut batch) = self.wait_for_batch() {
            let end = batch.position.offset + batch.frames.len() as u64;
            while !try_write_batch(files, &mut allocation, &mut batch, end)? {
                if !self.is_blocked.swap(true, Ordering::Relaxed) {
                    tracing::warn!("disk full; the log waits for space");
                }
                std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
                if self.lock_state().is_stopped {
                    return Ok(());
                }
            }
            self.is_blocked.store(false, Ordering::Relaxed);
            let mut state = self.lock_state();
            self.backlog_bytes
                .fetch_sub(end - batch.position.offset, Ordering::Relaxed);
            state.backlog_start_time = self.has_long_backlog().then(Instant::now);
            state.synced_position = LogPosition {
                offset: end,
                ..batch.position
            };
            if batch.frames.capacity() <= MAX_SPARE_BYTES {
                batch.frames.clear();
                state.spare_buffer = batch.frames;
            }
            if std::mem::take(&mut state.is_position_awaited) {
                self.position_changed.notify_one();
            }
            drop(state);
            if let Some(id) = batch.sync {
                (self.on_synced)(Ok(id));
            }
        }
        Ok(())
    }

    fn wait_for_batch(&self) -> Option<Batch> {
        let must_wait = |state: &mut State| {
            state.is_idle = !state.is_stopped && (state.batches.is_empty() || state.is_paused);
            state.is_idle
        };
        let mut state =
            (self.state_changed.wait_while(self.lock_state(), must_wait)).expect(NO_PANIC);
        state.batches.pop_front().filter(|_| !state.is_stopped)
    }

    /// Makes a system call only if the thread sleeps.
    fn wake_thread(&self, mut state: MutexGuard<'_, State>) {
        if std::mem::take(&mut state.is_idle) {
            drop(state);
            self.state_changed.notify_one();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NO_PANIC)
    }
}

/// Writes the frames of `batch`, which end at the offset `end`.
///
/// Returns false if the disk is full. Repeating the call is safe even if it was the sync that
/// failed, because it writes the same pages again.
fn try_write_batch(
    files: &LogFiles,
    allocation: &mut Allocation,
    batch: &mut Batch,
    end: u64,
) -> Result<bool> {
    let start = batch.position.offset;
    if start == end {
        return Ok(true);
    }
    if !allocation.reserve_range(files, batch.position, end - start)? {
        return Ok(false);
    }
    // The kernel reads a page from the disk unless the first write to it covers all of it.
    if start.div_ceil(PAGE_BYTES) < end.div_ceil(PAGE_BYTES) {
        let padded_end = end.next_multiple_of(PAGE_BYTES).min(allocation.file_length);
        batch.frames.resize((padded_end - start) as usize, 0);
    }
    let (file, path) = files.get_file(batch.position.segment);
    match file.write_all_at(&batch.frames, batch.position.offset) {
        Err(error) if is_out_of_space(&error) => Ok(false),
        result => result.map(|()| true).with_path(path),
    }
}
