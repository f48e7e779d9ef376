//! One pass over arriving content, which may run on the driver's other threads. The event loop then
//! neither hashes the content nor faults in its pages. See `journal/blob-transfer.md`.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use crate::Payload;
use crate::transfer::{MAX_UNASSEMBLED_BYTES, REFILL_BYTES};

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

/// Consumes the segments of some content in order.
pub(super) trait Sink: Send + 'static {
    fn append_segment(&mut self, segment: Payload<'_>);
}

#[derive(Debug)]
pub(super) enum Stage<T> {
    Inline(T),
    /// Occupies a thread only while segments are queued, so a slow source occupies none.
    Background(Arc<Mutex<Queue<T>>>, WorkSpawner),
}

#[derive(Debug)]
pub(super) struct Queue<T> {
    segments: VecDeque<Bytes>,
    byte_count: usize,
    /// `None` while a thread has it, or is about to.
    sink: Option<T>,
}

impl<T: Sink + Default> Stage<T> {
    pub fn new(sink: T, spawner: Option<&WorkSpawner>) -> Self {
        let Some(spawner) = spawner else {
            return Self::Inline(sink);
        };
        let queue = Queue {
            segments: VecDeque::new(),
            byte_count: 0,
            sink: Some(sink),
        };
        Self::Background(Arc::new(queue.into()), spawner.clone())
    }

    pub fn append_segment(&mut self, segment: Payload<'_>, is_last: bool) {
        let (shared_queue, spawner) = match self {
            Self::Inline(sink) => return sink.append_segment(segment),
            Self::Background(queue, spawner) => (queue, spawner),
        };
        let segment = segment.to_bytes();
        let mut queue = lock_queue(shared_queue);
        queue.byte_count += get_queue_cost(&segment);
        queue.segments.push_back(segment);
        if (queue.byte_count >= MIN_BATCH_BYTES || is_last)
            && let Some(sink) = queue.sink.take()
        {
            drop(queue);
            let shared_queue = shared_queue.clone();
            (spawner.0)(Box::new(move || drain_queue(&shared_queue, sink)));
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        match self {
            Self::Inline(_) => 0,
            Self::Background(queue, _) => lock_queue(queue).byte_count,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self, Self::Background(queue, _) if lock_queue(queue).sink.is_none())
    }

    /// The stage must have had its last segment, and must not be running.
    pub fn take_sink(&mut self) -> T {
        match self {
            Self::Inline(sink) => std::mem::take(sink),
            Self::Background(queue, _) => {
                (lock_queue(queue).sink.take()).expect("the stage is not running")
            }
        }
    }
}

/// Includes the allocation's overhead, which bounds the memory of many tiny segments.
fn get_queue_cost(segment: &[u8]) -> usize {
    segment.len() + 4 * size_of::<Bytes>()
}

fn lock_queue<T>(queue: &Mutex<Queue<T>>) -> MutexGuard<'_, Queue<T>> {
    queue.lock().expect("no holder of the lock panics")
}

fn drain_queue<T: Sink>(shared_queue: &Mutex<Queue<T>>, mut sink: T) {
    loop {
        let mut queue = lock_queue(shared_queue);
        let Some(segment) = queue.segments.pop_front() else {
            queue.sink = Some(sink);
            return;
        };
        queue.byte_count -= get_queue_cost(&segment);
        drop(queue);
        sink.append_segment((&segment).into());
    }
}
