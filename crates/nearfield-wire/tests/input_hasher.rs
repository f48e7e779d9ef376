//! The hashes that a driver computes for the endpoint.

use bytes::Bytes;
use nearfield_wire::link::{LinkMessage, Segment, TransferMessage};
use nearfield_wire::{
    Attachments, Frame, IdentityRef, InputHasher, InterestFlags, InterestOptions, OutgoingInterest,
    Sha256Digest, compute_sha256,
};
use sha2::Digest as _;

fn encode_interest(inputs: &[(Sha256Digest, Bytes)]) -> Bytes {
    let interest = OutgoingInterest {
        token: &[1],
        flags: InterestFlags::NATIVE,
        options: InterestOptions {
            attachments: Attachments::new(inputs).unwrap(),
            ..InterestOptions::default()
        },
        identity: IdentityRef {
            function: b"\x08\x01f",
            version: b"1",
            params: b"\xa0",
        },
        digest: &[0; 32],
        lifetime_ms: None,
    };
    let mut frame = Vec::new();
    interest.encode(&mut frame);
    frame.into()
}

fn hash_segment(
    hasher: &mut InputHasher,
    (transfer, offset): (u64, u64),
    bytes: &[u8],
) -> Option<Sha256Digest> {
    let segment = Segment {
        transfer,
        offset,
        total_length: 6,
        bytes: bytes.into(),
    };
    let mut frame = Vec::new();
    LinkMessage::Transfer(TransferMessage::Segment(segment)).encode(&mut frame);
    let frame = hasher.hash_frame(frame.into());
    Some(frame.get_segment_hasher()?.clone().finalize().into())
}

#[test]
fn attachment_is_valid_only_if_it_matches_its_stated_digest() {
    let digest = compute_sha256(b"image");
    let bytes = encode_interest(&[(digest, "other".into()), (digest, "image".into())]);
    let frame = InputHasher::default().hash_frame(bytes.clone());
    assert_eq!(frame.is_attachment_valid(0), Some(false));
    assert_eq!(frame.is_attachment_valid(1), Some(true));
    assert_eq!(Frame::new(bytes).is_attachment_valid(1), None);
}

#[test]
fn interleaved_transfers_are_hashed_separately() {
    let hasher = &mut InputHasher::default();
    hash_segment(hasher, (1, 0), b"abc");
    hash_segment(hasher, (2, 0), b"uvw");
    let expected = [b"abcdef", b"uvwxyz"].map(|content| Some(compute_sha256(content)));
    assert_eq!(hash_segment(hasher, (1, 3), b"def"), expected[0]);
    assert_eq!(hash_segment(hasher, (2, 3), b"xyz"), expected[1]);
}

#[test]
fn transfer_has_no_hash_after_a_gap_or_a_repeated_segment() {
    let hasher = &mut InputHasher::default();
    assert_eq!(hash_segment(hasher, (1, 2), b"cd"), None);
    hash_segment(hasher, (2, 0), b"ab");
    hash_segment(hasher, (2, 2), b"cd");
    assert_eq!(hash_segment(hasher, (2, 2), b"xx"), None);
    assert_eq!(hash_segment(hasher, (2, 4), b"ef"), None);
}

#[test]
fn oldest_of_many_abandoned_transfers_is_dropped() {
    let hasher = &mut InputHasher::default();
    for transfer in 0..2000 {
        hash_segment(hasher, (transfer, 0), b"abc");
    }
    assert_eq!(hash_segment(hasher, (0, 3), b"def"), None);
    assert!(hash_segment(hasher, (1999, 3), b"def").is_some());
}
