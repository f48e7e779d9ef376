//! Classifies the messages of the Replica channel, so that the simulator can aim faults at them.

use nearfield_wire::{Key, Priority, decode_message};

use crate::message::{
    ClaimMessage, Header, Message, Reply, Request, StepMessage, UploadMessage, Vote,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum MessageKind {
    Lookup,
    Claim,
    Prepare,
    Store,
    ThirdCopy,
    Granted,
    Stored,
    /// Any vote that is not an acceptance.
    Vote,
    /// A withdrawal or a release.
    Release,
    /// A query of a holder, or its reply.
    Holder,
    Reassert,
    /// Any other message of a reconfiguration.
    Step,
    CatchUp,
    Other,
}

/// Returns the kind of the message in `payload`, and its identity if it has exactly one.
pub fn classify_message(payload: &[u8]) -> (MessageKind, Option<Key>) {
    match decode_message::<(Header, Message)>(payload).map(|(_, message)| message) {
        Ok(Message::Claim(key, message)) => (classify_claim_message(&message), Some(key)),

        Ok(Message::Step(_, StepMessage::Reassert(..))) => (MessageKind::Reassert, None),
        Ok(Message::Step(..)) => (MessageKind::Step, None),
        Ok(Message::CatchUp(..)) => (MessageKind::CatchUp, None),
        _ => (MessageKind::Other, None),
    }
}

/// Returns the identity and the priority, if `payload` says that its sender has the inputs and is queued.
pub fn find_queued_upload(payload: &[u8]) -> Option<(Key, Priority)> {
    match decode_message::<(Header, Message)>(payload).ok()?.1 {
        Message::Upload(
            key,
            UploadMessage::Progress {
                queued_priority, ..
            },
        ) => Some((key, queued_priority?)),
        _ => None,
    }
}

fn classify_claim_message(message: &ClaimMessage) -> MessageKind {
    match message {
        ClaimMessage::ThirdCopy(_) => MessageKind::ThirdCopy,
        ClaimMessage::Request(Request::Claim { .. }) => MessageKind::Claim,
        ClaimMessage::Request(Request::Prepare { .. }) => MessageKind::Prepare,
        ClaimMessage::Request(Request::Store { .. }) => MessageKind::Store,
        ClaimMessage::Request(_) => MessageKind::Lookup,
        ClaimMessage::Reply(Reply { vote, is_store, .. }) => match (vote, is_store) {
            (Vote::Accepted, true) => MessageKind::Stored,
            (Vote::Accepted, false) => MessageKind::Granted,
            _ => MessageKind::Vote,
        },
        ClaimMessage::Withdraw(..) | ClaimMessage::Release(..) => MessageKind::Release,
        _ => MessageKind::Holder,
    }
}
