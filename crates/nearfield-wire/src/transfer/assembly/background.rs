//! Assembles large content on the driver's other threads, so that the event loop neither hashes it
//! nor faults in its pages. See `journal/blob-transfer.md`.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use sha2::Sha256;

use super::HashedBuffer;
use crate::transfer::{MAX_UNASSEMBLED_BYTES, REFILL_BYTES};
use crate::{Payload, SegmentedBytes, Sha256Digest};

/// A thread is woken only for this much work, or for the last segment.
const MIN_BATCH_BYTES: usize = REFILL_BYTES as usize;

const _: () = assert!(MIN_BATCH_BYTES < (MAX_UNASSEMBLED_BYTES - REFILL_BYTES) as usize);

/// With the hash state after it, if the driver has computed that.
type QueuedSegment = (Bytes, Option<Sha256>);

type Work = Box<dyn FnOnce() + Send>;

/// A driver's way to run a closure on another thread.
#[derive(Clone)]
pub struct WorkSpawner(Arc<dyn Fn(Work) + Send + Sync>);

impl WorkSpawner {
    /// Any thread may call `spawn`. It may drop the closure instead once the driver has stopped.
    pub fn new(spawn: impl Fn(Work) + Send + Sync + 'static) -> Self {
        Self(Arc::new(spawn))
    }
}

impl fmt::Debug for WorkSpawner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WorkSpawner")
    }
}

/// Occupies a thread only while segments are queued, so a slow source occupies none.
#[derive(Debug)]
pub(crate) struct BackgroundAssembly {
    shared: Arc<Shared>,
    spawner: WorkSpawner,
    missing_bytes: usize,
}

#[derive(Debug)]
struct Shared {
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    queue: VecDeque<QueuedSegment>,
    queued_bytes: usize,
    is_running: bool,
    /// `None` while a thread works on it.
    content: Option<HashedBuffer>,
}

impl BackgroundAssembly {
    pub fn new(content: HashedBuffer, total_length: usize, spawner: WorkSpawner) -> Self {
        let state = Mutex::new(State {
            content: Some(content),
            ..State::default()
        });
        Self {
            shared: Arc::new(Shared { state }),
            spawner,
            missing_bytes: total_length,
        }
    }

    pub fn append_segment(&mut self, bytes: Payload<'_>, hasher: Option<&Sha256>) {
        self.missing_bytes -= bytes.len();
        let segment = bytes.to_bytes();
        let mut state = self.shared.lock_state();
        state.queued_bytes += get_queue_cost(&segment);
        state.queue.push_back((segment, hasher.cloned()));
        if !state.is_running && (state.queued_bytes >= MIN_BATCH_BYTES || self.missing_bytes == 0) {
            state.is_running = true;
            drop(state);
            let shared = self.shared.clone();
            (self.spawner.0)(Box::new(move || shared.drain_queue()));
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.shared.lock_state().queued_bytes
    }

    pub fn poll_content(&mut self) -> Option<(SegmentedBytes, Sha256Digest)> {
        let mut state = self.shared.lock_state();
        let is_complete = !state.is_running;
        Some(state.content.take_if(|_| is_complete)?.take_content())
    }
}

/// Includes the allocation's overhead, which bounds the memory of many tiny segments.
fn get_queue_cost(segment: &[u8]) -> usize {
    segment.len() + size_of::<QueuedSegment>()
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn drain_queue(&self) {
        let content = self.lock_state().content.take();
        let mut content = content.expect("one thread at a time drains the queue");
        loop {
            let mut state = self.lock_state();
            let Some((segment, hasher)) = state.queue.pop_front() else {
                state.content = Some(content);
                state.is_running = false;
                return;
            };
            state.queued_bytes -= get_queue_cost(&segment);
            drop(state);
            content.append_bytes((&segment).into(), hasher.as_ref());
        }
    }
}
