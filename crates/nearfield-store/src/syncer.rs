//! Group commit: one sync covers every request that arrived during the previous one.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use nearfield_claims::{StorageError, SyncId};

use crate::error::Result;
use crate::log::{LogFiles, LogPosition};

pub(crate) type SyncCallback = Box<dyn Fn(Result<SyncId>) + Send + Sync>;

#[derive(Clone, Copy)]
pub(crate) struct SyncRequest {
    pub id: SyncId,
    pub position: LogPosition,
}

#[derive(Default)]
struct State {
    /// The newest request that has not completed. It replaces older ones, which it covers.
    request: Option<SyncRequest>,
    synced_position: LogPosition,
    /// Syncs wait while this is set, which slows writers down to the rate of flushes.
    is_paused: bool,
    /// After a failure no sync may succeed, because the kernel may have dropped the dirty pages.
    is_stopped: bool,
}

pub(crate) struct Syncer {
    files: Arc<LogFiles>,
    on_synced: SyncCallback,
    state: Mutex<State>,
    state_changed: Condvar,
}

impl Syncer {
    pub fn new(
        files: Arc<LogFiles>,
        synced_position: LogPosition,
        on_synced: SyncCallback,
    ) -> Self {
        Self {
            files,
            on_synced,
            state: Mutex::new(State {
                synced_position,
                ..State::default()
            }),
            state_changed: Condvar::new(),
        }
    }

    pub fn get_synced_position(&self) -> LogPosition {
        self.lock_state().synced_position
    }

    pub fn request_sync(&self, request: SyncRequest) {
        let mut state = self.lock_state();
        let is_idle = state.request.is_none() && !state.is_paused && !state.is_stopped;
        state.request = Some(request);
        drop(state);
        if is_idle {
            self.state_changed.notify_one();
        }
    }

    pub fn set_paused(&self, is_paused: bool) {
        let was_paused = std::mem::replace(&mut self.lock_state().is_paused, is_paused);
        if was_paused && !is_paused {
            self.state_changed.notify_one();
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

    /// Serves requests until [`stop`](Self::stop).
    pub fn run_thread(&self) {
        while let Some(request) = self.wait_for_request() {
            self.complete_request(request);
        }
    }

    fn wait_for_request(&self) -> Option<SyncRequest> {
        let state = self
            .state_changed
            .wait_while(self.lock_state(), |state| {
                !state.is_stopped && (state.request.is_none() || state.is_paused)
            })
            .expect("no thread panics while it holds the lock");
        state.request.filter(|_| !state.is_stopped)
    }

    fn complete_request(&self, request: SyncRequest) {
        // Segments before the previous one are already durable in the tree.
        let last_segment = request.position.segment;
        let first_segment = self.get_synced_position().segment.max(last_segment - 1);
        for segment in first_segment..=last_segment {
            if let Err(error) = self.files.sync_segment(segment) {
                return self.report_failure(error);
            }
        }
        let mut state = self.lock_state();
        state.synced_position = request.position;
        state.request.take_if(|newest| newest.id == request.id);
        drop(state);
        (self.on_synced)(Ok(request.id));
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state
            .lock()
            .expect("no thread panics while it holds the lock")
    }
}
