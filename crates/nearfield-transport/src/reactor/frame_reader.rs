//! Turns one face's bytes into the input of its endpoint, on whichever thread serves the face.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use bytes::Bytes;
use nearfield_wire::{Frame, Peer, Role, Time, compute_caller_id};

use super::framer::{self, Framer, FramerEvent};
use super::link_hasher::LinkHasher;
use super::partial_frames::PartialFrameUsage;
use super::slow_frames::SlowFrameDetector;
use crate::{BoxedStream, LastArrival, lock_mutex, read_clock};

pub(super) enum Input {
    /// With the arrival of its first bytes.
    Frame(Frame, Time),
    /// A frame was discarded. A device gets this Nack for it.
    Refusal(Vec<u8>),
    SlowFrame,
}

/// The result of one turn.
#[derive(Default)]
pub(super) struct InputBatch {
    pub inputs: Vec<Input>,
    /// When the last of its bytes arrived.
    pub arrival: Time,
}

pub(super) struct FrameReader {
    /// Set if the peer is a device.
    caller: Option<u64>,
    framer: Framer,
    slow_frames: SlowFrameDetector,
    last_arrival: Option<LastArrival>,
    partial_frames: Arc<Mutex<PartialFrameUsage>>,
    /// Set if the endpoint verifies inputs.
    pub hasher: Option<LinkHasher>,
}

impl FrameReader {
    pub fn new(
        peer: &Peer,
        is_node: bool,
        last_arrival: Option<LastArrival>,
        partial_frames: Arc<Mutex<PartialFrameUsage>>,
        hasher: Option<LinkHasher>,
    ) -> Self {
        Self {
            caller: matches!(peer.role, Role::Device | Role::Admin)
                .then(|| compute_caller_id(&peer.name)),
            framer: Framer::new(is_node),
            slow_frames: SlowFrameDetector::default(),
            last_arrival,
            partial_frames,
            hasher,
        }
    }

    /// Reads one turn's bytes into `batch`. Becomes ready with `false` when `stream` has ended, or
    /// `true` when it may have more.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut BoxedStream,
        batch: &mut InputBatch,
    ) -> Poll<bool> {
        let previous_arrival = self.last_arrival.as_ref().map(LastArrival::get_time);
        let (mut has_bytes, mut has_ended_frame) = (false, false);
        let old_bytes = self.framer.get_partial_bytes();
        let mut used_bytes = None;
        let outcome = stream.poll_read_turn(context, &mut |bytes| {
            let used_bytes = used_bytes.get_or_insert_with(|| {
                lock_mutex(&self.partial_frames).get_used_bytes(self.caller)
            });
            has_ended_frame |= self.split_frames(bytes, used_bytes, &mut batch.inputs);
            has_bytes = true;
        });
        self.record_partial_bytes(old_bytes, self.framer.get_partial_bytes());
        batch.arrival = self.get_arrival();
        let outcome = outcome.map(|has_more| has_more.unwrap_or(false));
        if let Some(hasher) = &mut self.hasher {
            hasher.end_turn(outcome.is_ready());
        }
        // TLS returns nothing of an incomplete record.
        let is_inside_record =
            !has_bytes && previous_arrival.is_some_and(|time| time != batch.arrival);
        let is_inside_frame = is_inside_record || self.framer.get_partial_bytes() > 0;
        if (is_inside_record || has_bytes)
            && (self.slow_frames).record_input(batch.arrival, has_ended_frame, is_inside_frame)
            && outcome != Poll::Ready(false)
        {
            batch.inputs.push(Input::SlowFrame);
        }
        outcome
    }

    fn get_arrival(&self) -> Time {
        (self.last_arrival.as_ref()).map_or_else(read_clock, LastArrival::get_time)
    }

    /// Returns whether `bytes` end any frame.
    fn split_frames(
        &mut self,
        bytes: &[u8],
        used_bytes: &mut usize,
        inputs: &mut Vec<Input>,
    ) -> bool {
        let (arrival, mut has_ended_frame) = (self.get_arrival(), false);
        let handle_event = |event: FramerEvent<'_>, start: Time| {
            has_ended_frame = true;
            inputs.extend(match event {
                FramerEvent::Frame(frame) => {
                    let bytes = Bytes::from(Box::<[u8]>::from(frame));
                    let frame = match &mut self.hasher {
                        Some(hasher) => hasher.hash_frame(bytes, start, arrival),
                        None => Some(Frame::new(bytes)),
                    };
                    frame.map(|frame| Input::Frame(frame, start))
                }
                FramerEvent::Refused { head, failure } => {
                    Some(Input::Refusal(framer::encode_refusal(head, &failure)))
                }
            })
        };
        (self.framer).split_frames(bytes, arrival, used_bytes, handle_event);
        has_ended_frame
    }

    fn record_partial_bytes(&self, old_bytes: usize, new_bytes: usize) {
        if old_bytes != new_bytes {
            lock_mutex(&self.partial_frames).record_change(self.caller, old_bytes, new_bytes);
        }
    }
}

impl Drop for FrameReader {
    fn drop(&mut self) {
        self.record_partial_bytes(self.framer.get_partial_bytes(), 0);
    }
}
