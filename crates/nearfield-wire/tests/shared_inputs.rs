//! Inputs that are retained and sent without a copy, and the memory that they are charged for.

use bytes::Bytes;
use nearfield_wire::link::{LinkMessage, RangeRequest, Segment, TransferMessage};
use nearfield_wire::transfer::{FetchError, FetchEvent, Fetcher, serve_shared_range};
use nearfield_wire::{
    Attachments, BlobCache, Channel, Frame, IdentityRef, InputHasher, InterestFlags,
    InterestOptions, MIN_SHARED_BYTES, OutgoingInterest, Packet, RetainedAttachments,
    SegmentedBytes, SegmentedBytesBuilder, Sha256Digest, Time, compute_sha256, encode_message,
};

const CHUNK_BYTES: usize = 16 << 10;

fn create_input(seed: usize, length: usize) -> (Sha256Digest, Bytes) {
    let content = Bytes::from_iter((0..length).map(|index| ((index + seed) % 251) as u8));
    (compute_sha256(&content), content)
}

fn create_interest<'a>(
    inputs: &'a [(Sha256Digest, Bytes)],
    params: &'a [u8],
) -> OutgoingInterest<'a> {
    OutgoingInterest {
        token: &[1],
        flags: InterestFlags::NATIVE,
        options: InterestOptions {
            attachments: Attachments::new(inputs).unwrap(),
            ..InterestOptions::default()
        },
        identity: IdentityRef {
            function: b"\x08\x01f",
            version: b"1",
            params,
        },
        digest: &[0; 32],
        lifetime_ms: None,
    }
}

fn retain_inputs(inputs: &[(Sha256Digest, Bytes)], params: &[u8]) -> (Frame, RetainedAttachments) {
    let frame = Frame::from(create_interest(inputs, params).encode_parts().concat());
    let Ok(Packet::Interest(interest)) = Packet::parse_frame(&frame) else {
        panic!("the frame is not an Interest");
    };
    let attached = interest.options.attachments.retain_inputs();
    (frame, attached)
}

fn is_slice_of(part: &[u8], buffer: &[u8]) -> bool {
    buffer.as_ptr_range().contains(&part.as_ptr())
}

fn encode_segment(transfer: u64, offset: usize, total_length: usize, bytes: &[u8]) -> Bytes {
    let message = LinkMessage::Transfer(TransferMessage::Segment(Segment {
        transfer,
        offset: offset as u64,
        total_length: total_length as u64,
        bytes: bytes.into(),
    }));
    let (mut frame, mut expected) = (Vec::new(), Vec::new());
    message.encode(&mut frame);
    encode_message(&mut expected, Channel::Link, &message);
    assert!(frame == expected);
    frame.into()
}

fn start_fetch(digest: Sha256Digest) -> Fetcher<u8, ()> {
    let mut fetcher = Fetcher::new(u64::MAX, None);
    let sources = [(0, 0), (1, 0)];
    fetcher.start(Time::ZERO, (), digest, u64::MAX, sources, &mut |_, _| {});
    fetcher.keep_segments((), digest);
    fetcher
}

fn deliver_frame(fetcher: &mut Fetcher<u8, ()>, link: u8, frame: &Frame) {
    let Ok(Packet::Message(_, payload)) = Packet::parse(frame) else {
        panic!("the frame is not a message");
    };
    let Ok(LinkMessage::Transfer(message)) = LinkMessage::decode_in_frame(frame, payload) else {
        panic!("the frame is not a transfer message");
    };
    fetcher.handle_message(Time::ZERO, link, &message, &mut |_, _| {});
}

fn take_result(fetcher: &mut Fetcher<u8, ()>) -> Option<Result<SegmentedBytes, FetchError>> {
    std::iter::from_fn(|| fetcher.poll_event()).find_map(|event| match event {
        FetchEvent::Finished { result, .. } => Some(result),
        FetchEvent::Advanced { .. } => None,
    })
}

#[test]
fn parts_of_an_interest_equal_its_encoding_and_share_its_large_attachments() {
    let inputs = [CHUNK_BYTES, 10, 0, MIN_SHARED_BYTES].map(|length| create_input(0, length));
    let (interest, mut expected) = (create_interest(&inputs, b"\xa0"), Vec::new());
    interest.encode(&mut expected);
    let parts = interest.encode_parts();
    assert!(parts.concat() == expected);
    assert!(is_slice_of(&parts[1], &inputs[0].1) && is_slice_of(&parts[3], &inputs[3].1));
}

#[test]
fn attachments_are_copied_only_if_they_are_a_minor_part_of_their_frame() {
    let inputs = [create_input(0, CHUNK_BYTES)];
    let (frame, attached) = retain_inputs(&inputs, b"\xa0");
    assert!(is_slice_of(&attached.inputs[0].content, &frame));
    assert_eq!(attached.count_slack_bytes(), frame.len() - CHUNK_BYTES);

    let (frame, attached) = retain_inputs(&inputs, &[0; 2 * CHUNK_BYTES]);
    assert!(!is_slice_of(&attached.inputs[0].content, &frame));
    assert_eq!(attached.count_slack_bytes(), 0);
}

#[test]
fn cache_is_charged_for_each_frame_that_one_of_its_blobs_retains() {
    let (capacity_bytes, common_input) = (1 << 20, create_input(0, 6 * CHUNK_BYTES));
    let mut cache = BlobCache::new(capacity_bytes as u64, 0.25, 0);
    let (mut frame_bytes, mut digests) = (0, Vec::new());
    for seed in 0..200 {
        let inputs = [common_input.clone(), create_input(seed, 100)];
        let (frame, attached) = retain_inputs(&inputs, b"\xa0");
        let blobs = (attached.inputs.into_iter()).map(|input| (input.digest, input.content.into()));
        cache.insert_group(7, blobs, attached.frame_bytes);
        assert!(cache.contains_blob(&(7, inputs[1].0)) && !cache.contains_blob(&(8, inputs[1].0)));
        let extracted = cache.extract_blob(&(7, inputs[1].0)).unwrap();
        assert!(!is_slice_of(&extracted.to_contiguous(), &frame));
        assert!(extracted == inputs[1].1.clone().into());
        frame_bytes = frame.len();
        digests.push(inputs[1].0);
    }
    digests.retain(|digest| cache.contains_blob(&(7, *digest)));
    assert!(digests.len() * frame_bytes <= capacity_bytes);
    for digest in digests {
        assert!(cache.find_blob(&(7, digest)).is_some());
        cache.remove_blob(&(7, digest));
    }
    assert_eq!(cache.get_used_bytes(), 0);
    assert!(!cache.contains_blob(&(7, common_input.0)));
}

#[test]
fn cache_forgets_a_group_above_its_capacity() {
    let mut cache = BlobCache::new(64 << 10, 0.25, 0);
    let (digest, content) = create_input(0, 100);
    cache.insert_group(7, [(digest, content.into())], 128 << 10);
    assert!(!cache.contains_blob(&(7, digest)));
    assert_eq!(cache.get_used_bytes(), 0);
}

#[test]
fn tiny_payloads_are_joined() {
    let mut builder = SegmentedBytesBuilder::default();
    for _ in 0..4 * MIN_SHARED_BYTES {
        builder.append_payload((&Bytes::from_static(b"x")).into());
    }
    assert_eq!(builder.build().get_segments().len(), 4);
}

#[test]
fn any_range_of_segmented_content_is_served() {
    let (digest, content) = create_input(0, 200_000);
    let segmented = SegmentedBytes::from_iter(
        [0..1, 1..1, 1..150_000, 150_000..200_000].map(|range| content.slice(range)),
    );
    for (offset, length) in [
        (0, 300_000),
        (1, 1),
        (149_999, 2),
        (70_000, 0),
        (200_000, 9),
    ] {
        let request = RangeRequest {
            transfer: 1,
            token: 0,
            digest,
            offset: offset as u64,
            length: length as u32,
        };
        let (mut received, mut segment_count) = (Vec::new(), 0);
        serve_shared_range((), &request, Some(&segmented), &mut |(), message| {
            let TransferMessage::Segment(segment) = message else {
                panic!("unexpected {message:?}");
            };
            assert_eq!(segment.offset as usize, offset + received.len());
            received.extend_from_slice(&segment.bytes);
            segment_count += 1;
        });
        assert!(
            segment_count > 0 && received == content[offset..content.len().min(offset + length)]
        );
    }
}

#[test]
fn fetched_content_stays_in_its_frames_if_the_hasher_stops_at_any_segment() {
    let (digest, content) = create_input(0, 3 * CHUNK_BYTES);
    for hashed_count in 0..=3 {
        let (mut fetcher, mut hasher) = (start_fetch(digest), InputHasher::default());
        let frames = Vec::from_iter(content.chunks(CHUNK_BYTES).enumerate().map(
            |(index, chunk)| {
                let bytes = encode_segment(1, index * CHUNK_BYTES, content.len(), chunk);
                match index < hashed_count {
                    true => hasher.hash_frame(bytes),
                    false => Frame::new(bytes),
                }
            },
        ));
        frames
            .iter()
            .for_each(|frame| deliver_frame(&mut fetcher, 0, frame));
        let result = take_result(&mut fetcher).unwrap().unwrap();
        assert!(result == content.clone().into());
        let mut pairs = result.get_segments().iter().zip(&frames);
        assert!(pairs.all(|(segment, frame)| is_slice_of(segment, frame)));
    }
}

#[test]
fn hash_of_a_second_transfer_does_not_vouch_for_the_bytes_of_the_first() {
    let (digest, content) = create_input(0, 2 * CHUNK_BYTES);
    let (mut fetcher, mut hasher) = (start_fetch(digest), InputHasher::default());
    let wrong_half = encode_segment(1, 0, content.len(), &[0; CHUNK_BYTES]);
    deliver_frame(
        &mut fetcher,
        0,
        &InputHasher::default().hash_frame(wrong_half),
    );
    // The hasher sees this first half before the fetcher has opened transfer 2.
    let first_half = encode_segment(2, 0, content.len(), &content[..CHUNK_BYTES]);
    deliver_frame(&mut fetcher, 1, &hasher.hash_frame(first_half));
    fetcher.handle_close(Time::ZERO, 0, &mut |_, _| {});
    let second_half = encode_segment(2, CHUNK_BYTES, content.len(), &content[CHUNK_BYTES..]);
    deliver_frame(&mut fetcher, 1, &hasher.hash_frame(second_half));
    assert_eq!(take_result(&mut fetcher), None);
    assert_eq!(fetcher.get_reserved_bytes(), 0);
}
