//! Hashes the inputs that arrive on one link.
//!
//! SHA-256 takes twice as long as reading and decrypting. If a link's thread hashed a burst of
//! inputs, the packets behind them would wait in the socket. So while the socket has a backlog, other
//! threads hash them. Each transfer's segments stay in order, and so do all other packets. Those may
//! overtake a segment, as in the sender's queue. A segment may overtake them too, since it answers a
//! request that the endpoint has already made.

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
const SEGMENT_LANE_COUNT: usize = 5;
/// A lane gives up its thread after this many frames, in case another lane waits for one.
const FRAMES_PER_TURN: usize = 32;
/// Hashing a shorter frame takes less time than waking another thread.
const MIN_BACKGROUND_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct LinkHasher {
    segment_lanes: [Arc<Mutex<Lane>>; SEGMENT_LANE_COUNT],
    /// For every frame that is not a segment.
    packet_lane: Arc<Mutex<Lane>>,
    /// Set while an I/O thread serves the link.
    background: Option<Background>,
    /// It is constant during a turn. A frame in a lane could otherwise overtake an earlier one of the
    /// same turn, which reaches the inbox only at the turn's end.
    may_start_lanes: bool,
    has_large_frame: bool,
}

/// Frames that stay in order.
#[derive(Default)]
struct Lane {
    hasher: InputHasher,
    /// A hashing thread has taken `hasher`, or is about to.
    is_running: bool,
    queue: Vec<QueuedFrame>,
}

struct QueuedFrame {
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
    /// Lets the blocking pool of `threads` hash frames, and deliver them to `inbox`.
    pub fn start_background(&mut self, face: FaceId, inbox: Arc<Inbox>, threads: Handle) {
        self.background = Some(Background {
            face,
            inbox,
            threads,
            tasks: TaskTracker::new(),
        });
    }

    /// Returns once every frame is in the inbox.
    pub async fn stop_background(&mut self) {
        if let Some(Background { tasks, .. }) = self.background.take() {
            tasks.close();
            tasks.wait().await;
        }
    }

    /// `has_backlog` is set if the turn has left input in the socket.
    pub fn end_turn(&mut self, has_backlog: bool) {
        self.may_start_lanes = std::mem::take(&mut self.has_large_frame) && has_backlog;
    }

    /// Returns `None` for a frame that another thread will deliver.
    pub fn hash_frame(&mut self, bytes: Bytes, start: Time, arrival: Time) -> Option<Frame> {
        let shared_lane = match find_segment_transfer(&bytes) {
            Some(transfer) => &self.segment_lanes[(transfer % SEGMENT_LANE_COUNT as u64) as usize],
            // The protocol thread leaves attachments to the endpoint, which needs none of a duplicate.
            None if self.background.is_none() => return Some(Frame::new(bytes)),
            None => &self.packet_lane,
        };
        let mut lane = lock_mutex(shared_lane);
        self.has_large_frame |= bytes.len() >= MIN_BACKGROUND_BYTES;
        let Some(background) =
            (self.background.as_ref()).filter(|_| self.may_start_lanes || lane.is_running)
        else {
            return Some(lane.hasher.hash_frame(bytes));
        };
        background.inbox.reserve_bytes(bytes.len());
        lane.queue.push(QueuedFrame {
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
        let mut frame_count = 0;
        while frame_count < FRAMES_PER_TURN {
            let mut lane = lock_mutex(&shared_lane);
            if lane.queue.is_empty() {
                lane.is_running = false;
                return;
            }
            let (mut hasher, frames) = (
                std::mem::take(&mut lane.hasher),
                std::mem::take(&mut lane.queue),
            );
            drop(lane);
            frame_count += frames.len();
            // Two frames at a time, as from a read, keep a transfer's window moving.
            for frames in frames.chunks(2) {
                let hash_frame = |frame: &QueuedFrame| {
                    Input::Frame(hasher.hash_frame(frame.bytes.clone()), frame.start)
                };
                let batch = InputBatch {
                    inputs: frames.iter().map(hash_frame).collect(),
                    arrival: frames[frames.len() - 1].arrival,
                };
                self.inbox.push_reserved_input(self.face, batch);
            }
            lock_mutex(&shared_lane).hasher = hasher;
        }
        self.spawn_lane(shared_lane);
    }
}
