//! The round trips and messages of one request.

use std::collections::BTreeMap;

use nearfield_client::CallResult;
use nearfield_replication::{MessageKind, classify_message};
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Channel, Packet};

/// The cost of one request.
#[derive(Clone, Debug, Default)]
pub struct PathCost {
    pub round_trip_count: u32,
    /// The frames that the request has caused, by kind.
    pub message_counts: BTreeMap<String, u32>,
    /// The probes and version ages meanwhile, of which an idle cluster has some too.
    pub probe_count: u32,
    pub(crate) result: Option<CallResult>,
}

impl PathCost {
    pub fn count_messages(&self) -> u32 {
        self.message_counts.values().sum()
    }

    /// Ignores the traffic that an idle cluster has too.
    pub(crate) fn record_frame(&mut self, frame: &[u8]) {
        let kind = match Packet::parse(frame) {
            Ok(Packet::Interest(_)) => "Interest".into(),
            Ok(Packet::Data(_)) => "Data".into(),
            Ok(Packet::Message(Channel::Control, _)) => return,
            Ok(Packet::Message(Channel::Replica, payload)) => match classify_message(payload) {
                (kind, Some(_)) => format!("{kind:?}"),
                (MessageKind::CatchUp, None) => return,
                _ => "other replica message".into(),
            },
            Ok(Packet::Message(Channel::Link, payload)) => match LinkMessage::decode(payload) {
                Ok(LinkMessage::Transfer(_)) => "transfer".into(),
                Ok(
                    LinkMessage::Probe(_)
                    | LinkMessage::ProbeReply(_)
                    | LinkMessage::VersionAge { .. },
                ) => return self.probe_count += 1,
                _ => "other link message".into(),
            },
            _ => "other".into(),
        };
        *self.message_counts.entry(kind).or_default() += 1;
    }
}
