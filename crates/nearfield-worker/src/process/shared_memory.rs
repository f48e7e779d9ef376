//! Decides which arena a function's workers have, and how long each request's extent stays unchanged.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::Notify;

use super::arena::{Arena, Extent};

/// A burst that recurs within this time finds its pages still there.
const SIZE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The current arena of one function version.
#[derive(Default)]
pub(super) struct SharedMemory {
    arena: RefCell<Option<Arc<Arena>>>,
    pub arena_discarded: Notify,
}

impl SharedMemory {
    /// Creates the arena if there is none. Without one, blobs go through the workers' sockets.
    pub fn get_arena(&self) -> Option<Arc<Arena>> {
        let mut arena = self.arena.borrow_mut();
        if arena.is_none() {
            *arena = (Arena::create()).inspect_err(log_failure).ok();
        }
        arena.clone()
    }

    /// The seals forbid freeing pages, so only a new arena returns a burst's memory to the host.
    pub async fn discard_oversized_arenas(&self) {
        loop {
            tokio::time::sleep(SIZE_CHECK_INTERVAL).await;
            let arena = (self.arena.borrow_mut()).take_if(|arena| arena.check_oversized());
            if arena.is_some() {
                self.arena_discarded.notify_waiters();
            }
        }
    }
}

fn log_failure(error: &std::io::Error) {
    static WARNING: std::sync::Once = std::sync::Once::new();
    WARNING.call_once(|| tracing::warn!(%error, "cannot create shared memory for workers' blobs"));
}

/// The extents that one worker may read, by request id. It must be dead before this is dropped.
#[derive(Default)]
pub(super) struct LentExtents {
    unanswered: RefCell<HashMap<u64, Arc<Extent>>>,
    retained: RefCell<HashMap<u64, Arc<Extent>>>,
}

impl LentExtents {
    pub fn add_request(&self, id: u64, extent: Arc<Extent>) {
        self.unanswered.borrow_mut().insert(id, extent);
    }

    pub fn handle_reply(&self, id: u64, is_retained: bool) {
        if let Some(extent) = self
            .unanswered
            .borrow_mut()
            .remove(&id)
            .filter(|_| is_retained)
        {
            self.retained.borrow_mut().insert(id, extent);
        }
    }

    pub fn release_extent(&self, id: u64) {
        self.retained.borrow_mut().remove(&id);
    }
}
