//! Hashes the inputs that arrive on one link.
//!
//! SHA-256 takes twice as long as reading and decrypting. If a link's thread hashed a burst of
//! segments, the packets behind them would wait in the socket. So while the socket has a backlog, other
//! threads hash the segments, and those packets overtake them, as they may in the sender's queue.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use nearfield_wire::link::{LinkMessage, TransferMessage};
use nearfield_wire::{Channel, FaceId, Frame, InputHasher, Packet, Time};
use tokio::runtime::Handle;
use tokio_util::task::TaskTracker;

use super::frame_reader::{Input, InputBatch};
use super::inbox::Inbox;
use crate::lock_mutex;

/// This many transfers of one link can be hashed at once. It is prime, so that transfer numbers with a
/// common stride still use every lane.
const LANE_COUNT: usize = 5;
/// A lane gives up its thread after this many segments, in case another lane waits for one.
const SEGMENTS_PER_TURN: usize = 32;

#[derive(Default)]
pub(super) struct LinkHasher {
    lanes: [Arc<Mutex<Lane>>; LANE_COUNT],
    /// Set while an I/O thread serves the link.
    background: Option<Background>,
    /// The last read has left input in the socket.
    pub has_backlog: bool,
}

/// The segments of some transfers, which stay in order.
#[derive(Default)]
struct Lane {
    hasher: InputHasher,
    /// A hashing thread has taken `hasher`, or is about to.
    is_running: bool,
    queue: Vec<QueuedSegment>,
}

struct QueuedSegment {
    bytes: Bytes,
    start: Time,
    arrival: Time,
}

#[derive(Clone)]
struct Background {
    face: FaceId,
    inbox: Arc<Inbox>,
    threads: Handle,
    tasks: TaskTracker,
}

impl LinkHasher {
    /// Lets the blocking pool of `threads` hash segments, and deliver them to `inbox`.
    pub fn start_background(&mut self, face: FaceId, inbox: Arc<Inbox>, threads: Handle) {
        self.background = Some(Background {
            face,
            inbox,
            threads,
            tasks: TaskTracker::new(),
        });
    }

    /// Returns once every segment is in the inbox.
    pub async fn stop_background(&mut self) {
        if let Some(Background { tasks, .. }) = self.background.take() {
            tasks.close();
            tasks.wait().await;
        }
    }

    /// Returns `None` for a segment that another thread will deliver.
    pub fn hash_frame(&mut self, bytes: Bytes, start: Time, arrival: Time) -> Option<Frame> {
        let Some(transfer) = find_segment_transfer(&bytes) else {
            // The protocol thread leaves attachments to the endpoint, which needs none of a duplicate.
            return Some(match self.background {
                Some(_) => InputHasher::default().hash_frame(bytes),
                None => Frame::new(bytes),
            });
        };
        let shared_lane = &self.lanes[(transfer % LANE_COUNT as u64) as usize];
        let mut lane = lock_mutex(shared_lane);
        let Some(background) =
            (self.background.as_ref()).filter(|_| self.has_backlog || lane.is_running)
        else {
            return Some(lane.hasher.hash_frame(bytes));
        };
        background.inbox.reserve_bytes(bytes.len());
        lane.queue.push(QueuedSegment {
            bytes,
            start,
            arrival,
        });
        if !std::mem::replace(&mut lane.is_running, true) {
            drop(lane);
            background.spawn_lane(shared_lane.clone());
        }
        None
    }
}

fn find_segment_transfer(frame: &[u8]) -> Option<u64> {
    if frame[0] == Channel::Link as u8
        && let Ok(Packet::Message(_, payload)) = Packet::parse(frame)
        && let Ok(LinkMessage::Transfer(TransferMessage::Segment(segment))) =
            LinkMessage::decode(payload)
    {
        return Some(segment.transfer);
    }
    None
}

impl Background {
    fn spawn_lane(&self, lane: Arc<Mutex<Lane>>) {
        let background = self.clone();
        (self.tasks).spawn_blocking_on(move || background.run_lane(lane), &self.threads);
    }

    fn run_lane(&self, shared_lane: Arc<Mutex<Lane>>) {
        let mut segment_count = 0;
        while segment_count < SEGMENTS_PER_TURN {
            let mut lane = lock_mutex(&shared_lane);
            if lane.queue.is_empty() {
                lane.is_running = false;
                return;
            }
            let (mut hasher, segments) = (
                std::mem::take(&mut lane.hasher),
                std::mem::take(&mut lane.queue),
            );
            drop(lane);
            segment_count += segments.len();
            // Two segments at a time, as from a read, keep the transfer's window moving.
            for segments in segments.chunks(2) {
                let hash_segment = |segment: &QueuedSegment| {
                    Input::Frame(hasher.hash_frame(segment.bytes.clone()), segment.start)
                };
                let batch = InputBatch {
                    inputs: segments.iter().map(hash_segment).collect(),
                    arrival: segments[segments.len() - 1].arrival,
                };
                self.inbox.push_reserved_input(self.face, batch);
            }
            lock_mutex(&shared_lane).hasher = hasher;
        }
        self.spawn_lane(shared_lane);
    }
}
