//! An endpoint with its faces and its timer. A reactor's tasks take turns on it.

use std::pin::Pin;
use std::task::{Context, Poll};

use nearfield_wire::{Channel, Endpoint, FaceId, Outbox, Peer, Role, Time, compute_caller_id};
use tokio::io::{AsyncRead, ReadBuf};

use super::Links;
use super::framer::{self, Framer, FramerEvent};
use super::partial_frames::PartialFrameUsage;
use super::slow_frames::SlowFrameDetector;
use super::timer::Timer;
use crate::yielding_stream::BYTES_PER_TURN;
use crate::{BoxedStream, LastArrival, read_clock};

pub(super) struct Core<E> {
    pub endpoint: E,
    pub links: Links,
    pub timer: Timer,
    read_buffer: Box<[u8]>,
    partial_frames: PartialFrameUsage,
}

/// The reading side of one face.
pub(super) struct FaceInput {
    pub face: FaceId,
    is_node: bool,
    /// Set if the peer is a device.
    caller: Option<u64>,

    framer: Framer,
    slow_frames: SlowFrameDetector,
    pub last_arrival: Option<LastArrival>,
}

impl<E: Endpoint> Core<E> {
    pub fn new(endpoint: E) -> Self {
        Self {
            endpoint,
            links: Links::default(),
            timer: Timer::new(),
            read_buffer: vec![0; BYTES_PER_TURN].into(),
            partial_frames: PartialFrameUsage::default(),
        }
    }

    /// A link between nodes has a `node_preamble`, which precedes the endpoint's frames.
    pub fn open_face(
        &mut self,
        stream: BoxedStream,
        peer: &Peer,
        node_preamble: Option<Vec<u8>>,
    ) -> FaceInput {
        let is_node = node_preamble.is_some();
        let last_arrival = (stream.get_socket()).map(|socket| socket.last_arrival.clone());
        let face = self.links.insert(stream, is_node);
        (self.links).send(face, |buffer| {
            buffer.extend(node_preamble.unwrap_or_default())
        });
        (self.endpoint).handle_open(read_clock(), face, peer, &mut self.links);
        FaceInput {
            face,
            is_node,
            caller: matches!(peer.role, Role::Device | Role::Admin)
                .then(|| compute_caller_id(&peer.name)),

            framer: Framer::new(is_node),
            slow_frames: SlowFrameDetector::default(),
            last_arrival,
        }
    }

    pub fn close_face(&mut self, input: &FaceInput) {
        (self.partial_frames).record_change(input.caller, input.framer.get_partial_bytes(), 0);
        self.links.remove_after_flush(input.face);
        (self.endpoint).handle_close(read_clock(), input.face, &mut self.links);
    }

    /// Becomes ready with `false` when the face has closed, or `true` when it has read its share.
    pub fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        input: &mut FaceInput,
        handle_hello: impl Fn(&[u8], &mut Links),
    ) -> Poll<bool> {
        let FaceInput {
            face,
            is_node,
            caller,

            ref mut framer,
            ref mut slow_frames,
            ref last_arrival,
        } = *input;
        let Self {
            endpoint,
            links,
            read_buffer,
            partial_frames,
            ..
        } = self;
        links.register_task(face, context.waker());
        let Some(stream) = links.get_open_stream(face) else {
            return Poll::Ready(false);
        };
        let previous_arrival = last_arrival.as_ref().map(LastArrival::get_time);
        // TLS returns one record per read. Collecting them first lets the framer borrow whole frames.
        let mut input = ReadBuf::new(read_buffer);
        let outcome = loop {
            let byte_count = input.filled().len();
            match Pin::new(&mut *stream).poll_read(context, &mut input) {
                Poll::Pending => break Poll::Pending,
                Poll::Ready(Ok(())) if input.remaining() == 0 => break Poll::Ready(true),
                Poll::Ready(Ok(())) if input.filled().len() > byte_count => {}
                Poll::Ready(_) => break Poll::Ready(false),
            }
        };
        let now = read_clock();
        let arrival = last_arrival.as_ref().map_or(now, LastArrival::get_time);
        let mut has_ended_frame = false;
        let handle_event = |event: FramerEvent<'_>, start: Time| {
            has_ended_frame = true;
            (links.input_delay, links.read_delay) = (now - start, now - arrival);
            match event {
                _ if links.get_open_stream(face).is_none() => {}
                FramerEvent::Frame(frame) if is_node && frame[0] == Channel::Hello as u8 => {
                    handle_hello(&frame, links)
                }
                FramerEvent::Frame(frame) => {
                    endpoint.handle_frame(now, face, &frame.into_owned().into(), links)
                }
                FramerEvent::Refused { .. } if is_node => links.close(face),
                FramerEvent::Refused { head, failure } => links.send(face, |buffer| {
                    framer::encode_refusal(buffer, head, &failure)
                }),
            }
        };
        let old_bytes = framer.get_partial_bytes();
        let mut used_bytes = partial_frames.get_used_bytes(caller);
        framer.split_frames(input.filled(), arrival, &mut used_bytes, handle_event);
        partial_frames.record_change(caller, old_bytes, framer.get_partial_bytes());
        (links.input_delay, links.read_delay) = Default::default();
        // TLS returns nothing of an incomplete record.
        let is_inside_record =
            input.filled().is_empty() && previous_arrival.is_some_and(|time| time != arrival);
        let is_inside_frame = is_inside_record || framer.get_partial_bytes() > 0;
        if (is_inside_record || !input.filled().is_empty())
            && slow_frames.record_input(arrival, has_ended_frame, is_inside_frame)
            && outcome != Poll::Ready(false)
            && links.get_open_stream(face).is_some()
        {
            endpoint.handle_slow_frame(now, face, links);
        }
        match links.get_open_stream(face) {
            Some(_) => outcome,
            None => Poll::Ready(false),
        }
    }

    pub fn deliver_timeout(&mut self) {
        let now = read_clock();
        if (self.endpoint.poll_timeout()).is_some_and(|timeout| timeout <= now) {
            self.endpoint.handle_timeout(now, &mut self.links);
        }
    }

    /// Writes the output and sets the timer. Returns the names to dial, with `None` to stop dialing.
    pub fn end_batch(&mut self) -> Vec<(String, Option<String>)> {
        let now = read_clock();
        self.endpoint.handle_batch_end(now, &mut self.links);
        if self.links.flush(now) {
            // The rest of a large transfer follows one poll of the sockets.
            self.timer.expire_by(now, now);
        }
        let deadlines = [self.endpoint.poll_timeout(), self.links.get_lazy_deadline()];
        if let Some(deadline) = deadlines.into_iter().flatten().min() {
            self.timer.expire_by(read_clock(), deadline);
        }
        std::mem::take(&mut self.links.dial_requests)
    }
}
