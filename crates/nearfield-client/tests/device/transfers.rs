//! Uploads of parameters and blobs, and downloads of large results.

use nearfield_wire::Outbox;

use crate::*;

#[test]
fn serves_large_parameters_and_blobs_only_for_their_own_call() {
    let (mut harness, face) = Harness::start();
    let request = Request::new("/port/f", format!(r#"{{"v": "{}"}}"#, "x".repeat(5000))).unwrap();
    let params = request.get_canonical_params().to_vec();
    harness.submit(
        1,
        request
            .with_blob(Blob::new(&b"image"[..]).unwrap())
            .unwrap(),
    );
    let interest = harness.take_interest(face);
    assert_eq!(
        parse_interest(&interest).params,
        BlobReference::from_content(&params).encode()
    );
    harness.submit(2, build_request());
    harness.take_interest(face);

    for (token, content) in [(1, &params[..]), (1, b"image"), (2, b"image")] {
        let digest = compute_sha256(content);
        let range = RangeRequest {
            transfer: 9,
            token,
            digest,
            offset: 0,
            length: 1 << 16,
        };
        harness.send_message(face, LinkMessage::Transfer(TransferMessage::Request(range)));
        match parse_transfer(&harness.out.take_frames(face)[0]) {
            TransferMessage::Segment(segment) if token == 1 => {
                assert_eq!(&segment.bytes[..], content)
            }
            other => assert_eq!(
                (token, other),
                (2, TransferMessage::Missing { transfer: 9 })
            ),
        }
    }
}

/// Answers the range requests on `face`, and returns whether there were any.
fn serve_ranges(harness: &mut Harness, face: FaceId, result: &[u8]) -> bool {
    let mut segments = MemoryOutbox::default();
    for frame in harness.out.take_frames(face) {
        if let TransferMessage::Request(range) = parse_transfer(&frame) {
            serve_range(face, &range, Some(result), &mut send_to(&mut segments));
        }
    }
    let has_segments = !segments.frames.is_empty();
    for segment in segments.take_frames(face) {
        harness.send_frame(face, |frame| *frame = segment);
    }
    has_segments
}

/// Answers the range requests on `face`, and checks that the call ends with `result`.
fn serve_result(harness: &mut Harness, face: FaceId, result: &[u8]) {
    while harness.device.get_pending_count() > 0 {
        assert!(serve_ranges(harness, face, result), "the fetch has stalled");
    }
    assert!(harness.take_content() == result);
}

#[test]
fn keeps_a_fully_received_download_when_its_edge_closes() {
    let result = vec![7; 4 << 20];
    let (sender, queued_work) = std::sync::mpsc::channel();
    let spawner = WorkSpawner::new(move |work| drop(sender.send(work)));
    let (mut harness, face) = Harness::start_with_options(&["a"], Duration::ZERO, Some(spawner));
    harness.submit(1, build_request());
    let interest = harness.take_interest(face);
    let data = Data {
        content: Content::Reference(BlobReference::from_content(&result)),
        ..build_data(&interest)
    };
    harness.send_data(face, data);
    let mut millis = 0;
    let requests_last_byte = |(_, frame): &(FaceId, Vec<u8>)| {
        matches!(parse_transfer(frame), TransferMessage::Request(range)
            if range.offset as usize + range.length as usize >= result.len())
    };
    while !harness.out.frames.iter().any(requests_last_byte) {
        if !serve_ranges(&mut harness, face, &result) {
            queued_work.try_recv().expect("the assembly is behind")();
            millis += 1;
            harness.advance_responsively_to(face, millis);
        }
    }
    serve_ranges(&mut harness, face, &result);
    assert_eq!(harness.device.get_pending_count(), 1);

    harness.close_face(face);
    queued_work.try_iter().for_each(|work| work());
    harness.advance_to(millis + 1);
    assert_eq!(harness.device.get_pending_count(), 0);
    assert!(harness.take_content() == result);
}

#[test]
fn keeps_its_download_when_a_draining_edge_also_replies() {
    let result = vec![7; 70_000];
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let announcement = Announcement {
        draining: true,
        ..Announcement::default()
    };
    harness.send_message(first, LinkMessage::Announcement(announcement));
    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    for face in [second, first] {
        let content = Content::Reference(BlobReference::from_content(&result));
        harness.send_data(
            face,
            Data {
                content,
                ..build_data(&interest)
            },
        );
    }
    harness.close_face(first);
    serve_result(&mut harness, second, &result);
}

#[test]
fn waits_for_a_slow_download_without_a_second_transfer() {
    let content = Content::Reference(BlobReference::from_content(&[7; 200_000]));
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(face);
    harness.advance_responsively_to(face, 2_000);
    let data = Data {
        content,
        ..build_data(&interest)
    };
    harness.send_data(face, data);
    let count_transfer_frames = |harness: &Harness| {
        let is_transfer = |frame: &[u8]| match Packet::parse(frame).unwrap() {
            Packet::Message(_, payload) => {
                matches!(LinkMessage::decode(payload), Ok(LinkMessage::Transfer(_)))
            }
            _ => false,
        };
        let frames = harness.out.frames.iter();
        frames.filter(|(_, frame)| is_transfer(frame)).count()
    };
    assert_eq!(count_transfer_frames(&harness), 1);
    harness.advance_to(4_500);
    assert_eq!(count_transfer_frames(&harness), 1);
    assert_eq!(harness.take_reply(), None);
}

#[test]
fn fetches_a_large_result_again_after_losing_its_edge() {
    let result: Vec<u8> = (0..2_000_000_u32)
        .map(|index| (index % 251) as u8)
        .collect();
    let content = Content::Reference(BlobReference::from_content(&result));
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    harness.send_data(
        first,
        Data {
            content,
            ..build_data(&interest)
        },
    );
    harness.close_face(first);

    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    harness.send_data(
        second,
        Data {
            content,
            ..build_data(&interest)
        },
    );
    serve_result(&mut harness, second, &result);
}

#[test]
fn small_blobs_are_attached_once_and_offered_after_that_or_after_busy() {
    let (mut harness, face) = Harness::start();
    let list_lengths = |interest: &[u8]| {
        let attachments = parse_interest(interest).options.attachments;
        Vec::from_iter(attachments.iter().map(|(_, content)| content.len()))
    };
    let submit_blob = |harness: &mut Harness, id, length| {
        harness.submit(
            id,
            build_request()
                .with_blob(Blob::new(vec![7; length]).unwrap())
                .unwrap(),
        );
        harness.take_interest(face)
    };
    assert!(list_lengths(&submit_blob(&mut harness, 1, 300_000)).is_empty());
    assert_eq!(list_lengths(&submit_blob(&mut harness, 2, 1000)), [1000]);
    let offer = submit_blob(&mut harness, 3, 1000);
    assert_eq!(list_lengths(&offer), [0]);

    harness.send_nack(face, &offer, ErrorCode::MissingBlob);
    assert_eq!(list_lengths(&harness.take_interest(face)), [1000]);
    assert_eq!(harness.take_reply(), None);
    harness.send_nack(face, &offer, ErrorCode::Busy);
    assert_eq!(list_lengths(&submit_blob(&mut harness, 4, 2000)), [0]);

    let (mut harness, face) = Harness::start();
    let late = submit_blob(&mut harness, 1, 1000);
    harness.send_nack(face, &late, ErrorCode::DeadlineExceeded);
    assert_eq!(list_lengths(&submit_blob(&mut harness, 2, 2000)), [0]);

    let (mut harness, face) = Harness::start();
    let request = build_request()
        .with_blob(Blob::new("image").unwrap())
        .unwrap();
    harness.submit(1, request.with_upload_on_demand(true));
    assert_eq!(list_lengths(&harness.take_interest(face)), [0]);
}

#[test]
fn inputs_are_offered_after_a_probe_that_has_queued_but_not_on_a_long_link() {
    for (shortest_ms, is_attached) in [(0, false), (140, true)] {
        let (mut harness, face) = Harness::start_with_edges(&["a"]);
        harness.close_face(face);
        let face = harness.open_face("a");
        harness.advance_with_delays(&[(face, shortest_ms)], 2_500);
        harness.submit(1, build_request());
        harness.advance_with_delays(&[(face, 150)], 2_700);
        harness.out.frames.clear();
        let blob = Blob::new(vec![7; 2000]).unwrap();
        harness.submit(2, build_request().with_blob(blob).unwrap());
        assert_eq!(harness.take_interest(face).len() > 2000, is_attached);
    }
}

#[test]
fn upload_behind_a_lasting_backlog_is_refused_on_the_device() {
    let (mut harness, face) = Harness::start();
    let build_upload = |byte| {
        let blob = Blob::new(vec![byte; 200_000]).unwrap();
        build_request()
            .with_deadline(Duration::from_secs(2))
            .with_blob(blob)
            .unwrap()
    };
    // The first uploads stay in the send queue, so the third is only offered.
    (1..=3).for_each(|id| harness.submit(id.into(), build_upload(id)));
    let (_, offer) = harness.out.frames.pop().unwrap();
    assert!(offer.len() < 1000);
    harness.send_nack(face, &offer, ErrorCode::MissingBlob);
    harness.advance_responsively_to(face, 990);
    assert_eq!((harness.take_reply(), harness.out.frames.len()), (None, 2));
    harness.advance_responsively_to(face, 1_010);
    assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::Busy));
}

#[test]
fn upload_waits_on_the_device_while_a_probe_is_overdue() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request());
    harness.take_interest(face);
    harness.advance_to(200);
    let blob = Blob::new(vec![7; 65_536]).unwrap();
    harness.submit(2, build_request().with_blob(blob).unwrap());
    let offer = harness.take_interest(face);
    assert!(offer.len() < 1000);
    harness.send_nack(face, &offer, ErrorCode::MissingBlob);
    assert!(harness.take_interest(face).len() > 65_536);
}

#[test]
fn each_edge_that_was_offered_a_blob_may_ask_for_it() {
    let (mut harness, first) = Harness::start();
    let request = build_request()
        .with_blob(Blob::new("image").unwrap())
        .unwrap();
    harness.submit(1, request.with_upload_on_demand(true));
    let offer = harness.take_interest(first);
    harness.advance_to(250);
    let second = harness.accept_dial("b");
    harness.take_interest(second);
    for face in [first, second] {
        harness.send_nack(face, &offer, ErrorCode::MissingBlob);
    }
    assert_eq!(harness.take_reply(), None);
    let interest = harness.take_interest(second);
    assert_eq!(
        parse_interest(&interest).options.attachments.count_bytes(),
        5
    );
    harness.send_nack(second, &interest, ErrorCode::MissingBlob);
    assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::MissingBlob));
}

#[test]
fn inputs_are_uploaded_again_once_free_and_then_within_the_budget() {
    let (mut harness, mut face) = Harness::start_with_edges(&["a"]);
    let blob = Blob::new(vec![7; 200_000]).unwrap();
    harness.submit(1, build_request().with_blob(blob).unwrap());
    harness.take_interest(face);
    let uploaded_bytes = [(); 4].map(|()| {
        harness.close_face(face);
        face = harness.accept_dial("a");
        let attachments = |frame: &[u8]| parse_interest(frame).options.attachments.count_bytes();
        let offer = harness.take_interest(face);
        if parse_interest(&offer).options.attachments.is_empty() {
            return 0;
        }
        harness.send_nack(face, &offer, ErrorCode::MissingBlob);
        attachments(&harness.take_interest(face))
    });
    assert_eq!(
        (uploaded_bytes, harness.take_reply()),
        ([200_000, 200_000, 0, 0], None)
    );
}

#[test]
fn repeats_its_interest_if_the_offer_of_a_result_has_expired() {
    let result = vec![7; 70_000];
    for has_second_offer in [true, false] {
        let (mut harness, face) = Harness::start_with_edges(&["a"]);
        harness.submit(1, build_request());
        let send_reference = |harness: &mut Harness, is_offered: bool| {
            harness.answer_probes(face);
            let interest = harness.take_interest(face);
            // The process is stopped until then.
            harness.now = Time::from_millis(6000);
            let data = Data {
                content: Content::Reference(BlobReference::from_content(&result)),
                ..build_data(&interest)
            };
            harness.send_data(face, data);
            if !is_offered {
                let transfer = parse_transfer(&harness.out.take_frames(face)[0]).get_transfer();
                let message = TransferMessage::Missing { transfer };
                harness.send_message(face, LinkMessage::Transfer(message));
            }
        };
        send_reference(&mut harness, false);
        assert_eq!(harness.take_reply(), None);
        send_reference(&mut harness, has_second_offer);
        match has_second_offer {
            true => serve_result(&mut harness, face, &result),
            false => assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::Unavailable)),
        }
    }
}

fn build_blob_request(byte: u8, length: usize) -> Request {
    let blob = Blob::new(vec![byte; length]).unwrap();
    build_request().with_blob(blob).unwrap()
}

/// Submits call `id` with a blob of `length` bytes, and requests all of it as transfer `id`.
fn pull_blob(harness: &mut Harness, face: FaceId, id: u8, length: usize) {
    harness.submit(id.into(), build_blob_request(id, length));
    let request = RangeRequest {
        transfer: id.into(),
        token: id.into(),
        digest: compute_sha256(&vec![id; length]),
        offset: 0,
        length: length as u32,
    };
    for request in request.split_windows() {
        harness.send_message(
            face,
            LinkMessage::Transfer(TransferMessage::Request(request)),
        );
    }
}

/// Empties the send queue once, and returns the transfer, offset and length of its segments.
fn drain_segments(harness: &mut Harness, face: FaceId) -> Vec<(u64, u64, usize)> {
    harness.take_probes(face);
    let mut frames = harness.out.take_frames(face);
    frames.retain(|frame| matches!(Packet::parse(frame), Ok(Packet::Message(..))));
    (harness.device).handle_drain(harness.now, face, &mut harness.out);
    Vec::from_iter(frames.iter().map(|frame| match parse_transfer(frame) {
        TransferMessage::Segment(segment) => {
            (segment.transfer, segment.offset, segment.bytes.len())
        }
        message => panic!("unexpected {message:?}"),
    }))
}

#[test]
fn small_image_is_attached_and_waits_for_two_segments_of_several_frames() {
    let (mut harness, face) = Harness::start();
    (1..=3).for_each(|id| pull_blob(&mut harness, face, id, 2 << 20));
    assert!(harness.out.get_queued_bytes(face) <= 128 << 10);
    harness.submit(4, build_blob_request(4, 64 << 10));
    let attached_bytes = (harness.out.frames.iter()).map(|(_, frame)| match Packet::parse(frame) {
        Ok(Packet::Interest(interest)) => interest.options.attachments.count_bytes(),
        _ => 0,
    });
    assert_eq!(attached_bytes.sum::<usize>(), 64 << 10);

    let (mut received_bytes, mut max_lead_bytes) = ([0; 3], 0);
    while received_bytes != [2 << 20; 3] {
        let segments = drain_segments(&mut harness, face);
        assert!(!segments.is_empty());
        for (transfer, offset, length) in segments {
            assert_eq!(offset, received_bytes[transfer as usize - 1]);
            received_bytes[transfer as usize - 1] += length as u64;
            max_lead_bytes = max_lead_bytes.max(received_bytes[0] - received_bytes[2]);
        }
    }
    assert!(max_lead_bytes < 600 << 10, "{max_lead_bytes}");
}

#[test]
fn closed_transfer_sends_only_what_is_already_queued() {
    let (mut harness, face) = Harness::start();
    pull_blob(&mut harness, face, 1, 2 << 20);
    let close = TransferMessage::Close {
        transfer: 1,
        reason: nearfield_wire::link::CloseReason::Finished,
    };
    harness.send_message(face, LinkMessage::Transfer(close));
    assert_eq!(drain_segments(&mut harness, face).len(), 2);
    assert_eq!(drain_segments(&mut harness, face), []);
}

#[test]
fn upload_continues_if_the_driver_reports_no_drain() {
    let (mut harness, face) = Harness::start();
    pull_blob(&mut harness, face, 1, 1 << 20);
    let mut byte_count = 0;
    for millis in 1..20 {
        byte_count += harness.out.take_frames(face).concat().len();
        harness.advance_to(millis);
    }
    assert!(byte_count > 1 << 20);
}

#[test]
fn upload_window_covers_the_largest_input_or_else_the_round_trip() {
    for (round_trip_ms, length, expected_range) in [
        (0, 2 << 20, 2 << 20..2_400_000),
        (0, 8 << 20, 0..1),
        (1, 8 << 20, 1_250_000..1_500_000),
        (20, 300 << 10, 0..1),
        (20, 2 << 20, 2 << 20..2_400_000),
        (20, 8 << 20, 4 << 20..4_500_000),
    ] {
        let (mut harness, _) = Harness::start();
        let old_face = harness.faces.keys().next().unwrap();
        harness.close_face(old_face);
        let face = harness.open_face("a");
        harness.submit(1, build_request());
        harness.take_probes(face);
        harness.out.take_frames(face);
        harness.now += Duration::from_millis(round_trip_ms);
        harness.send_message(face, LinkMessage::ProbeReply(0));
        harness.submit(2, build_blob_request(2, length));
        let window_bytes = parse_interest(&harness.take_interest(face))
            .options
            .upload_window;
        assert!(
            expected_range.contains(&window_bytes),
            "{round_trip_ms} ms, {length}: {window_bytes}"
        );
    }
}
