//! Finds a call's reply among server-sent events.

use bytes::{Bytes, BytesMut};
use nearfield_wire::Failure;

use crate::gateway::error_delay::delay_error;
use crate::gateway::parent::ChildCall;

const ERROR_PREFIX: &[u8] = b"event: error\ndata: ";
const RESULT_PREFIX: &[u8] = b"event: result\n";
/// An event's data is one line of JSON, so this occurs only at its end.
const EVENT_END: &[u8] = b"\n\n";

pub(crate) struct EventFilter {
    call: Option<ChildCall>,
    /// The start of an event that is not a result.
    partial_event: BytesMut,
    /// Once the result has begun: its latest byte. A result is large, so it is not held back.
    last_result_byte: Option<u8>,
}

impl EventFilter {
    pub fn new(call: ChildCall) -> Self {
        Self {
            call: Some(call),
            partial_event: BytesMut::new(),
            last_result_byte: None,
        }
    }

    /// Prepares for a new stream of the same call. Returns false if the reply has begun.
    pub fn try_restart(&mut self) -> bool {
        self.partial_event.clear();
        self.call.is_some() && self.last_result_byte.is_none()
    }

    /// Returns the bytes to send to the function.
    pub async fn filter_chunk(&mut self, chunk: Bytes) -> Option<Bytes> {
        if self.last_result_byte.is_some() {
            self.follow_result(&chunk);
            return Some(chunk);
        }
        self.partial_event.extend_from_slice(&chunk);
        let mut output = Vec::new();
        while !self.partial_event.starts_with(RESULT_PREFIX) {
            let Some(length) = (self.partial_event.windows(2)).position(|pair| pair == EVENT_END)
            else {
                return (!output.is_empty()).then(|| output.into());
            };
            let event = self.partial_event.split_to(length + EVENT_END.len());
            if let Some(body) = event.strip_prefix(ERROR_PREFIX)
                && let Some(call) = self.call.take()
            {
                let failure = Failure::from_json(body);
                if let Some(delay) = delay_error(&call, &failure) {
                    delay.await;
                }
                let body = call.fail(failure).to_json();
                output.extend([ERROR_PREFIX, &body, EVENT_END].concat());
            } else {
                output.extend(event);
            }
        }
        let result = self.partial_event.split();
        self.follow_result(&result);
        output.extend(result);
        Some(output.into())
    }

    fn follow_result(&mut self, chunk: &[u8]) {
        let is_complete =
            chunk.ends_with(EVENT_END) || (self.last_result_byte, chunk) == (Some(b'\n'), b"\n");
        self.last_result_byte = chunk.last().copied().or(self.last_result_byte);
        if let Some(call) = self.call.take_if(|_| is_complete) {
            call.settle();
        }
    }
}
