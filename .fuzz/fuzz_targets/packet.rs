//! No frame panics the packet parser, and whatever it accepts survives encoding.

#![no_main]

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Channel, Packet, Signature, format_name, tlv};

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    Packet::recover_token_and_name(frame);
    let frame_length = tlv::get_frame_length(frame);
    let Ok(packet) = Packet::parse(frame) else {
        return;
    };
    assert_eq!(frame_length, Some(frame.len()));

    let mut encoded = Vec::new();
    match &packet {
        Packet::Interest(interest) => {
            interest.has_valid_digest();
            format_name(interest.name);
            if let Some(identity) = interest.get_identity() {
                assert_eq!(identity.to_identity().as_ref(), identity);
            }
        }
        Packet::Data(data) => {
            data.encode(&mut encoded, Signature::DigestSha256);
            assert_eq!(Packet::parse(&encoded).unwrap(), packet);
        }
        Packet::Nack(nack) => {
            nack.parse_failure();
            nack.encode(&mut encoded, Signature::Null);
            assert_eq!(Packet::parse(&encoded).unwrap(), packet);
        }
        Packet::Message(Channel::Link, payload) => {
            if let Ok(message) = LinkMessage::decode(payload) {
                message.encode(&mut encoded);
                assert!(matches!(
                    Packet::parse(&encoded),
                    Ok(Packet::Message(Channel::Link, _))
                ));
            }
        }
        Packet::Message(..) | Packet::Idle => {}
    }
});
