//! The options of an Interest. They travel in its envelope, and none is part of its identity.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Attachments;
use crate::packet_error::PacketError;
use crate::tlv::{self, types};
use crate::{Payload, Traceparent, compute_sha256};

/// What an Interest asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Method {
    #[default]
    Call,
    /// Asks for the saved outcome, or else for the state of the work.
    Lookup,
    /// Asks to end the work.
    Cancel,
    /// Like a detached call, but is answered once two replicas hold the request and its inputs.
    Submit,
}

impl Method {
    /// Returns whether the Interest starts work or joins it, and so needs its inputs.
    #[inline]
    pub fn may_start_work(self) -> bool {
        matches!(self, Self::Call | Self::Submit)
    }
}

/// The order in which requests receive contended capacity. A greater value is served first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

impl Priority {
    /// In ascending order, so that `priority as usize` indexes it.
    pub const ALL: [Self; 3] = [Self::Low, Self::Normal, Self::High];

    pub fn as_str(self) -> &'static str {
        ["low", "normal", "high"][self as usize]
    }
}

impl FromStr for Priority {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::ALL
            .into_iter()
            .find(|priority| priority.as_str() == text)
            .ok_or_else(|| format!("priority must be high, normal or low, not {text:?}"))
    }
}

/// Computes the [`InterestOptions::caller`] of the device named `device_name`.
pub fn compute_caller_id(device_name: &str) -> u64 {
    let digest = compute_sha256(device_name.as_bytes());
    u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
}

/// A default value occupies no bytes on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InterestOptions<'a> {
    pub method: Method,
    pub priority: Priority,
    /// Identifies the device that the work is charged to. The edge router sets it, and ignores a
    /// device's value. A call from a function has its parent's.
    pub caller: u64,
    /// As [`Lineage::depth`](crate::Lineage::depth).
    pub depth: u8,
    pub traceparent: Option<Traceparent>,
    /// From a device: the window in bytes that a pull of its inputs needs, or zero for the default.
    pub upload_window: u32,
    /// The latest time, on the sender's clock, at which a caller is known to have waited, or zero.
    /// The receiver converts it with a [`PeerClock`](crate::link::PeerClock).
    pub timestamp_ns: u64,
    /// The version that a device names, or empty for the active one. Between nodes the version is
    /// a name component.
    pub version: &'a [u8],
    pub attachments: Attachments<'a>,
    /// The output of [`Reference::encode_list`](crate::Reference::encode_list).
    pub references: &'a [u8],
}

impl<'a> InterestOptions<'a> {
    /// Reads one envelope header. Returns false if `tlv_type` is not an option.
    pub(super) fn parse_header(
        &mut self,
        tlv_type: u64,
        value: &'a [u8],
    ) -> Result<bool, PacketError> {
        match (tlv_type, value) {
            (types::METHOD, [1]) => self.method = Method::Lookup,
            (types::METHOD, [2]) => self.method = Method::Cancel,
            (types::METHOD, [3]) => self.method = Method::Submit,
            (types::PRIORITY, &[index @ 0..=2]) => {
                self.priority = Priority::ALL[usize::from(index)];
            }
            (types::CALLER, _) => self.caller = tlv::read_integer(value)?,
            (types::CALL_DEPTH, &[depth]) => self.depth = depth,
            (types::UPLOAD_WINDOW, _) => {
                self.upload_window = tlv::read_integer(value)?.try_into().unwrap_or(u32::MAX);
            }
            (types::TIMESTAMP, _) => self.timestamp_ns = tlv::read_integer(value)?,
            (types::TRACEPARENT, _) => self.traceparent = Traceparent::from_bytes(value),
            (types::NAMED_VERSION, _) => self.version = value,
            (types::ATTACHMENTS, _) => self.attachments = Attachments::parse(value)?,
            (types::INPUT_REFERENCES, _) => self.references = value,
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn list_integer_headers(&self) -> impl Iterator<Item = (u64, u64)> {
        [
            (self.method != Method::Call).then_some((types::METHOD, self.method as u64)),
            (self.priority != Priority::Normal).then_some((types::PRIORITY, self.priority as u64)),
            (self.caller != 0).then_some((types::CALLER, self.caller)),
            (self.depth != 0).then_some((types::CALL_DEPTH, self.depth.into())),
            (self.upload_window != 0).then_some((types::UPLOAD_WINDOW, self.upload_window.into())),
            (self.timestamp_ns != 0).then_some((types::TIMESTAMP, self.timestamp_ns)),
        ]
        .into_iter()
        .flatten()
    }

    pub(super) fn get_encoded_size(&self) -> usize {
        let get_size = |tlv_type, length| match length {
            0 => 0,
            _ => tlv::get_element_size(tlv_type, length),
        };
        let integers = self.list_integer_headers();
        integers
            .map(|(tlv_type, value)| tlv::get_integer_size(tlv_type, value))
            .sum::<usize>()
            + get_size(
                types::TRACEPARENT,
                self.traceparent.map_or(0, |_| size_of::<Traceparent>()),
            )
            + get_size(types::NAMED_VERSION, self.version.len())
            + get_size(types::INPUT_REFERENCES, self.references.len())
            + get_size(types::ATTACHMENTS, self.attachments.get_encoded_length())
    }

    pub(super) fn encode(
        &self,
        buffer: &mut Vec<u8>,
        mut append_content: impl FnMut(&mut Vec<u8>, Payload<'_>),
    ) {
        for (tlv_type, value) in self.list_integer_headers() {
            tlv::write_integer(buffer, tlv_type, value);
        }
        if let Some(traceparent) = &self.traceparent {
            tlv::write_element(buffer, types::TRACEPARENT, traceparent.as_bytes());
        }
        if !self.version.is_empty() {
            tlv::write_element(buffer, types::NAMED_VERSION, self.version);
        }
        if !self.references.is_empty() {
            tlv::write_element(buffer, types::INPUT_REFERENCES, self.references);
        }
        if !self.attachments.is_empty() {
            let length = self.attachments.get_encoded_length();
            tlv::write_header(buffer, types::ATTACHMENTS, length);
            for (digest, content) in self.attachments.iter_payloads() {
                buffer.extend_from_slice(digest);
                buffer.extend_from_slice(&(content.len() as u32).to_be_bytes());
                append_content(buffer, content);
            }
        }
    }
}
