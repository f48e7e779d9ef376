//! Splits a byte stream into whole TLVs, in bounded memory.

use std::borrow::Cow;

use nearfield_wire::limits::MAX_FRAME_BYTES;
use nearfield_wire::{Channel, ErrorCode, Failure, Nack, Packet, Signature, Time, tlv};

use crate::yielding_stream::{BYTES_PER_TURN, grow_buffer};

/// The most that all devices, or all nodes, buffer of incomplete frames before large ones are refused.
pub(super) const MAX_PARTIAL_BYTES: usize = 256 << 20;
/// The limit for a node's control message, which may hold a whole map or a controller's whole log.
const MAX_CONTROL_FRAME_BYTES: usize = 256 << 20;
/// Replaces `MAX_PARTIAL_BYTES` for those. A starting controller reads four peers' logs at once.
const MAX_PARTIAL_CONTROL_BYTES: usize = 4 * MAX_CONTROL_FRAME_BYTES;
/// Frames up to this size are never refused for lack of buffer space.
const SMALL_FRAME_BYTES: usize = 1 << 20;
/// A refusal waits for the Interest's name until this much of the frame has arrived.
const HEAD_BYTES: usize = 2048;

pub(super) enum FramerEvent<'a> {
    /// It is owned if it spanned several reads.
    Frame(Cow<'a, [u8]>),
    /// The frame that starts with `head` is discarded, and the stream continues after it.
    Refused { head: &'a [u8], failure: Failure },
}

#[derive(Default)]
pub(super) struct Framer {
    is_node: bool,
    partial: Vec<u8>,
    /// When the first bytes of `partial` arrived.
    partial_arrival: Time,
    /// The bytes of a refused frame that have yet to arrive.
    discard_count: usize,
}

impl Framer {
    /// `is_node` is true for a link between nodes.
    pub fn new(is_node: bool) -> Self {
        Self {
            is_node,
            ..Self::default()
        }
    }

    pub fn get_partial_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Emits every frame that `input` completes, with the `arrival` of its first bytes. Only a frame
    /// that spans two reads is copied.
    #[inline]
    pub fn split_frames(
        &mut self,
        mut input: &[u8],
        arrival: Time,
        total_partial_bytes: &mut usize,
        mut emit: impl FnMut(FramerEvent<'_>, Time),
    ) {
        *total_partial_bytes -= self.partial.len();
        while !input.is_empty() {
            if self.partial.is_empty() {
                self.partial_arrival = arrival;
            }
            let consumed = match tlv::get_frame_length(input) {
                _ if self.discard_count > 0 => {
                    let count = self.discard_count.min(input.len());
                    self.discard_count -= count;
                    count
                }
                Some(length) if self.partial.is_empty() && length <= input.len() => {
                    emit(FramerEvent::Frame(input[..length].into()), arrival);
                    length
                }
                _ => self.extend_partial(input, *total_partial_bytes, &mut emit),
            };
            input = &input[consumed..];
        }
        *total_partial_bytes += self.partial.len();
    }

    /// Returns how many bytes of `input` it consumed.
    fn extend_partial(
        &mut self,
        input: &[u8],
        other_partial_bytes: usize,
        emit: &mut impl FnMut(FramerEvent<'_>, Time),
    ) -> usize {
        let missing_count =
            tlv::get_frame_length(&self.partial).map_or(1, |length| length - self.partial.len());
        let count = missing_count.min(input.len());
        self.partial.extend_from_slice(&input[..count]);
        let Some(length) = tlv::get_frame_length(&self.partial) else {
            return count;
        };
        let (max_frame_bytes, max_partial_bytes) =
            if self.is_node && self.partial[0] == Channel::Control as u8 {
                (MAX_CONTROL_FRAME_BYTES, MAX_PARTIAL_CONTROL_BYTES)
            } else {
                (MAX_FRAME_BYTES, MAX_PARTIAL_BYTES)
            };
        let free_bytes = max_partial_bytes.saturating_sub(other_partial_bytes);
        if self.partial.len() == length {
            let frame = std::mem::take(&mut self.partial).into();
            emit(FramerEvent::Frame(frame), self.partial_arrival);
        } else if let Some(failure) = check_frame_length(length, max_frame_bytes, free_bytes)
            && (self.partial.len() >= HEAD_BYTES
                || !Packet::recover_token_and_name(&self.partial).1.is_empty())
        {
            self.discard_count = length - self.partial.len();
            let head = &std::mem::take(&mut self.partial);
            emit(FramerEvent::Refused { head, failure }, self.partial_arrival);
        } else {
            let next_read_bytes = (length - self.partial.len()).min(BYTES_PER_TURN);
            // An oversized `length` also gets here, until the head for its refusal is complete.
            let max_bytes = length.min(max_frame_bytes);
            grow_buffer(&mut self.partial, next_read_bytes, max_bytes);
        }
        count
    }
}

fn check_frame_length(length: usize, max_frame_bytes: usize, free_bytes: usize) -> Option<Failure> {
    if length > max_frame_bytes {
        Some(Failure::new(
            ErrorCode::TooLarge,
            format!("the packet has {length} bytes; the limit is {max_frame_bytes}"),
        ))
    } else if length > SMALL_FRAME_BYTES && length > free_bytes {
        Some(Failure::new_busy(
            "the router's buffer for large packets is full",
            500,
        ))
    } else {
        None
    }
}

/// Returns a Nack for the Interest that starts with `head`.
pub(super) fn encode_refusal(head: &[u8], failure: &Failure) -> Vec<u8> {
    let mut buffer = Vec::new();
    let (token, name) = Packet::recover_token_and_name(head);
    Nack {
        token,
        load: None,
        name,
        body: &failure.to_json(),
    }
    .encode(&mut buffer, Signature::DigestSha256);
    buffer
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_frame(length: usize) -> Vec<u8> {
        let mut frame = Vec::new();
        tlv::write_element(&mut frame, 6, &vec![7; length]);
        frame
    }

    fn split_in_chunks(
        stream: &[u8],
        chunk_size: usize,
        other_bytes: usize,
    ) -> Vec<Result<Vec<u8>, ErrorCode>> {
        let (mut framer, mut total, mut events) = (Framer::default(), other_bytes, Vec::new());
        for chunk in stream.chunks(chunk_size) {
            framer.split_frames(chunk, Time::ZERO, &mut total, |event, _| {
                events.push(match event {
                    FramerEvent::Frame(frame) => Ok(frame.to_vec()),
                    FramerEvent::Refused { failure, .. } => Err(failure.code),
                });
            });
        }
        assert_eq!(total, other_bytes);
        events
    }

    #[test]
    fn frames_survive_any_read_size() {
        let frames = [0, 1, 252, 253, 70_000, 5].map(create_frame);
        for chunk_size in [1, 2, 3, 7, 255, 4096, 100_000] {
            assert_eq!(
                split_in_chunks(&frames.concat(), chunk_size, 0),
                frames.clone().map(Ok)
            );
        }
    }

    #[test]
    fn frame_has_the_arrival_of_its_first_bytes() {
        let (mut framer, mut total, mut arrivals) = (Framer::default(), 0, Vec::new());
        for (chunk, millis) in create_frame(8).repeat(3).chunks(12).zip(1..) {
            framer.split_frames(chunk, Time::from_millis(millis), &mut total, |_, time| {
                arrivals.push(time.as_millis())
            });
        }
        assert_eq!(arrivals, [1, 1, 2]);
    }

    #[test]
    fn stream_continues_after_a_refused_frame() {
        for (length, other_bytes, code) in [
            (MAX_FRAME_BYTES, 0, ErrorCode::TooLarge),
            (2 << 20, MAX_PARTIAL_BYTES, ErrorCode::Busy),
        ] {
            let stream = [create_frame(length), create_frame(9)].concat();
            assert_eq!(
                split_in_chunks(&stream, 60_000, other_bytes),
                [Err(code), Ok(create_frame(9))]
            );
        }
    }

    #[test]
    fn only_a_control_message_of_a_node_may_exceed_the_frame_limit() {
        for (is_node, channel, expected) in [
            (true, Channel::Control, true),
            (true, Channel::Link, false),
            (false, Channel::Control, false),
        ] {
            let (mut framer, mut total, mut frame) = (Framer::new(is_node), 0, Vec::new());
            tlv::write_element(&mut frame, channel as u64, &vec![7; MAX_FRAME_BYTES]);
            let mut is_accepted = false;
            for chunk in frame.chunks(60_000) {
                framer.split_frames(chunk, Time::ZERO, &mut total, |event, _| {
                    is_accepted = matches!(event, FramerEvent::Frame(_));
                });
            }
            assert_eq!(is_accepted, expected, "is_node={is_node}, {channel:?}");
        }
    }
}
