//! Assembles large content on the driver's other threads, so that the event loop neither hashes it
//! nor faults in its pages. See `journal/blob-transfer.md`.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use nearfield_wire::Sha256Digest;
use sha2::{Digest as _, Sha256};

use crate::{MAX_UNASSEMBLED_BYTES, REFILL_BYTES};

/// A thread is woken only for this much work, or for the last segment.
const MIN_BATCH_BYTES: usize = REFILL_BYTES as usize;

const _: () = assert!(MIN_BATCH_BYTES < (MAX_UNASSEMBLED_BYTES - REFILL_BYTES) as usize);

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

/// Copying into new pages takes about as long as hashing, so the two run in parallel.
#[derive(Debug)]
pub(crate) struct BackgroundAssembly {
    buffer: Arc<Stage<Vec<u8>>>,
    hasher: Arc<Stage<Sha256>>,
    spawner: WorkSpawner,
    missing_bytes: usize,
}

/// Appends segments to a `T` in order. It occupies a thread only while segments are queued, so a
/// slow source occupies none.
#[derive(Debug)]
struct Stage<T> {
    append_bytes: fn(&mut T, &[u8]),
    state: Mutex<State<T>>,
}

#[derive(Debug)]
struct State<T> {
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    /// `None` while a thread works on it.
    output: Option<T>,
}

impl BackgroundAssembly {
    pub fn new(total_length: usize, spawner: WorkSpawner) -> Self {
        Self {
            buffer: Stage::new(Vec::with_capacity(total_length), Vec::extend_from_slice),
            hasher: Stage::new(Sha256::new(), |hasher, bytes| hasher.update(bytes)),
            spawner,
            missing_bytes: total_length,
        }
    }

    pub fn append_segment(&mut self, bytes: &[u8]) {
        self.missing_bytes -= bytes.len();
        let (segment, is_last) = (Bytes::copy_from_slice(bytes), self.missing_bytes == 0);
        (self.hasher).push_segment(segment.clone(), is_last, &self.spawner);
        self.buffer.push_segment(segment, is_last, &self.spawner);
    }

    /// The stages share their segments, so the longer queue holds all of the memory.
    pub fn get_queued_bytes(&self) -> usize {
        let uncopied_bytes = self.buffer.lock_state().queued_bytes;
        uncopied_bytes.max(self.hasher.lock_state().queued_bytes)
    }

    pub fn poll_content(&mut self) -> Option<(Bytes, Sha256Digest)> {
        let (mut buffer, mut hasher) = (self.buffer.lock_state(), self.hasher.lock_state());
        let bytes = buffer.output.take_if(|_| hasher.output.is_some())?;
        Some((bytes.into(), hasher.output.take()?.finalize().into()))
    }
}

/// Includes the allocation's overhead, which bounds the memory of many tiny segments.
fn get_queue_cost(segment: &[u8]) -> usize {
    segment.len() + 4 * size_of::<Bytes>()
}

impl<T: Send + 'static> Stage<T> {
    fn new(output: T, append_bytes: fn(&mut T, &[u8])) -> Arc<Self> {
        let state = Mutex::new(State {
            queue: VecDeque::new(),
            queued_bytes: 0,
            output: Some(output),
        });
        Arc::new(Self {
            append_bytes,
            state,
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn push_segment(self: &Arc<Self>, segment: Bytes, is_last: bool, spawner: &WorkSpawner) {
        let mut state = self.lock_state();
        state.queued_bytes += get_queue_cost(&segment);
        state.queue.push_back(segment);
        if (state.queued_bytes >= MIN_BATCH_BYTES || is_last)
            && let Some(output) = state.output.take()
        {
            drop(state);
            let stage = self.clone();
            (spawner.0)(Box::new(move || stage.drain_queue(output)));
        }
    }

    fn drain_queue(&self, mut output: T) {
        loop {
            let mut state = self.lock_state();
            let Some(segment) = state.queue.pop_front() else {
                state.output = Some(output);
                return;
            };
            state.queued_bytes -= get_queue_cost(&segment);
            drop(state);
            (self.append_bytes)(&mut output, &segment);
        }
    }
}
