//! Calls and downloads on a link that is slow and carries bytes.

use std::collections::VecDeque;

use crate::*;

#[test]
fn queued_downloads_finish_within_the_edge_s_queue_limit() {
    const CALL_COUNT: usize = 70;
    let result = vec![7; 600_000];
    let content = Content::Reference(BlobReference::from_content(&result));
    let (mut harness, face) = Harness::start();
    let interests = Vec::from_iter((0..CALL_COUNT).map(|id| {
        harness.submit(id as u64, build_request());
        harness.take_interest(face)
    }));
    for interest in interests {
        harness.send_data(
            face,
            Data {
                content,
                ..build_data(&interest)
            },
        );
    }
    let (mut queue, mut last_report) = (VecDeque::new(), harness.now);
    while harness.device.get_pending_count() > 0 {
        let mut segments = MemoryOutbox::default();
        for frame in harness.out.take_frames(face) {
            let Ok(Packet::Message(_, payload)) = Packet::parse(&frame) else {
                panic!("a call was sent again");
            };
            match LinkMessage::decode(payload).unwrap() {
                LinkMessage::Transfer(TransferMessage::Request(range)) => {
                    serve_range(face, &range, Some(&result), &mut send_to(&mut segments));
                }
                LinkMessage::Receiving => last_report = harness.now,
                _ => {}
            }
        }
        queue.extend(segments.take_frames(face));
        assert!(queue.iter().map(Vec::len).sum::<usize>() < 32 << 20);
        assert!(
            harness.device.get_pending_count() == 1 || (harness.now - last_report).as_secs() < 1
        );
        // One segment in 50 ms is 10 Mbit/s.
        harness.advance_to(harness.now.as_millis() + 50);
        harness.send_frame(face, |frame| *frame = queue.pop_front().unwrap());
    }
    let is_result = |event: &Event| matches!(event, Event::Reply { reply: Ok(_), .. });
    assert_eq!(
        harness.take_events().into_iter().filter(is_result).count(),
        CALL_COUNT
    );
}

#[test]
fn call_outlasts_a_slow_frame_in_either_direction_and_fails_3_s_into_a_silence() {
    for is_upload in [false, true] {
        let (mut harness, face) = Harness::start();
        harness.submit(1, build_request());
        for millis in (0..=10_000).step_by(50) {
            harness.advance_to(millis);
            match is_upload {
                true => harness.send_message(face, LinkMessage::Receiving),
                false => (harness.device).handle_slow_frame(harness.now, face, &mut harness.out),
            }
        }
        assert_eq!(harness.out.dials.len(), 1);
        harness.advance_to(12_990);
        assert_eq!(harness.take_reply(), None);
        harness.advance_to(13_000);
        assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::Unavailable));
    }
}

/// Starts a call for each of `results`, and answers it with a reference.
fn start_downloads(harness: &mut Harness, face: FaceId, results: &[&[u8]]) {
    let interests = Vec::from_iter((0..results.len()).map(|id| {
        harness.submit(id as u64, build_request());
        harness.take_interest(face)
    }));
    for (interest, result) in interests.iter().zip(results) {
        let data = Data {
            content: Content::Reference(BlobReference::from_content(result)),
            ..build_data(interest)
        };
        harness.send_data(face, data);
    }
}

#[test]
fn small_download_finishes_before_the_large_ones_that_precede_it() {
    let (large_result, small_result) = (vec![7; 2 << 20], vec![7; 100_000]);
    let mut results = vec![&large_result[..]; 40];
    results.push(&small_result);
    let (mut harness, face) = Harness::start();
    start_downloads(&mut harness, face, &results);
    let mut finished_ids = Vec::new();
    while harness.device.get_pending_count() > 0 {
        let mut segments = MemoryOutbox::default();
        for frame in harness.out.take_frames(face) {
            if let TransferMessage::Request(range) = parse_transfer(&frame) {
                let content = Some(results[range.token as usize]);
                serve_range(face, &range, content, &mut send_to(&mut segments));
            }
        }
        let frames = segments.take_frames(face);
        assert!((1..9 << 20).contains(&frames.iter().map(Vec::len).sum::<usize>()));
        for segment in frames {
            harness.send_frame(face, |frame| *frame = segment);
        }
        for event in harness.take_events() {
            if let Event::Reply { id, reply, .. } = event {
                assert!(reply.unwrap().content == results[id as usize]);
                finished_ids.push(id);
            }
        }
    }
    assert_eq!(finished_ids[0], 40, "{finished_ids:?}");
}

#[test]
fn short_downloads_start_together() {
    let result = vec![7; 100_000];
    let (mut harness, face) = Harness::start();
    start_downloads(&mut harness, face, &[&result[..]; 70]);
    assert_eq!(harness.out.take_frames(face).len(), 70);
}

#[test]
fn releases_a_large_result_that_arrives_after_its_call_was_dropped() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(face);
    harness.device.cancel(1, &mut harness.out);
    let withdrawal = harness.out.take_frames(face);
    let data = Data {
        content: Content::Reference(BlobReference::from_content(&[7; 100_000])),
        ..build_data(&interest)
    };
    harness.send_data(face, data);
    assert_eq!(harness.out.take_frames(face), withdrawal);
}

#[test]
fn cancellation_waits_for_two_round_trips_of_two_seconds() {
    let (mut harness, face) = Harness::start();
    harness.submit(
        1,
        build_request().with_method(nearfield_wire::Method::Cancel),
    );
    harness.advance_with_delays(&[(face, 2_000)], 2_000);
    harness.send_message(face, LinkMessage::CheckWaiter(1));
    harness.advance_with_delays(&[(face, 2_000)], 4_000);
    assert_eq!(harness.take_reply(), None);
}

#[test]
fn cancellation_waits_for_its_reply_after_three_round_trips_of_800_ms() {
    let (mut harness, face) = Harness::start();
    harness.submit(
        1,
        build_request().with_method(nearfield_wire::Method::Cancel),
    );
    harness.advance_with_delays(&[(face, 800)], 1_000);
    // The handshakes of a new connection delay the query as much.
    while harness.now.as_millis() < 2_000 || !harness.probe_replies.is_empty() {
        harness.advance_with_delays(&[(face, 800)], harness.now.as_millis() + 1);
    }
    let confirmed_at_ms = harness.now.as_millis();
    assert!(confirmed_at_ms < 3_000);
    harness.send_message(face, LinkMessage::CheckWaiter(1));
    harness.advance_with_delays(&[(face, 800)], confirmed_at_ms + 1_500);
    assert_eq!(harness.take_reply(), None);
}

#[test]
fn confirmation_on_a_fast_link_does_not_delay_the_failure_of_a_cancellation() {
    let (mut harness, face) = Harness::start();
    harness.submit(
        1,
        build_request().with_method(nearfield_wire::Method::Cancel),
    );
    harness.advance_with_delays(&[(face, 0)], 1_500);
    harness.send_message(face, LinkMessage::CheckWaiter(1));
    harness.advance_with_delays(&[(face, 0)], 3_200);
    assert!(harness.take_reply().is_some());
}

#[test]
fn probe_in_flight_on_a_fast_link_does_not_delay_the_failure_of_a_cancellation() {
    let (mut harness, face) = Harness::start();
    harness.submit(
        1,
        build_request().with_method(nearfield_wire::Method::Cancel),
    );
    harness.advance_with_delays(&[(face, 10)], 1_100);
    while harness.probe_replies.is_empty() {
        harness.advance_with_delays(&[(face, 10)], harness.now.as_millis() + 1);
    }
    assert!(harness.now.as_millis() < 2_900);
    harness.send_message(face, LinkMessage::CheckWaiter(1));
    harness.advance_with_delays(&[(face, 10)], 3_200);
    assert!(harness.take_reply().is_some());
}

#[test]
fn keeps_its_only_connection_if_every_probe_takes_over_a_second() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.close_face(face);
    let face = harness.open_face("a");
    harness.advance_with_delays(&[(face, 1_500)], 20_000);
    harness.submit(1, build_request());
    harness.advance_with_delays(&[(face, 1_500)], 22_500);
    assert_eq!(harness.out.closed, []);
}

/// Packet loss makes the link look slow, and then delays the edge router's own notice.
#[test]
fn brief_packet_loss_does_not_delay_the_failure_of_a_call() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request());
    harness.advance_with_delays(&[(face, 0)], 1_500);
    harness.send_message(face, LinkMessage::Receiving);
    harness.advance_with_delays(&[(face, 0)], 3_200);
    assert!(harness.take_reply().is_some(), "the failure notice is late");
}

#[test]
fn lasting_activity_delays_the_failure_of_a_call_only_behind_a_queue_of_a_second() {
    for (round_trip_ms, is_delayed) in [(10, false), (900, false), (1_100, true), (4_000, true)] {
        let (mut harness, face) = Harness::start_with_edges(&["a"]);
        harness.submit(1, build_request());
        for millis in (50..=10_000).step_by(50) {
            harness.advance_with_delays(&[(face, round_trip_ms)], millis);
            (harness.device).handle_slow_frame(harness.now, face, &mut harness.out);
            if millis == 3_200 || (millis == 10_000 && is_delayed) {
                assert_eq!(
                    harness.take_reply().is_none(),
                    is_delayed,
                    "{round_trip_ms} ms"
                );
            }
        }
    }
}

#[test]
fn call_outlasts_the_uploads_that_its_interest_is_queued_behind() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    let blob = Blob::new(vec![7; 64 << 10]).unwrap();
    harness.submit(1, build_request().with_blob(blob).unwrap());
    for millis in (50..=5_000).step_by(50) {
        harness.advance_with_delays(&[(face, 10)], millis);
        harness.send_message(face, LinkMessage::Receiving);
    }
    assert_eq!(harness.take_reply(), None);
}

#[test]
fn outage_of_a_fast_link_does_not_delay_the_failure_of_a_cancellation() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.submit(
        1,
        build_request().with_method(nearfield_wire::Method::Cancel),
    );
    harness.advance_to(100);
    harness.advance_to(2_000);
    // The link delivers its backlog at once, and is fast again.
    let probes = harness.take_probes(face);
    harness.send_message(face, LinkMessage::ProbeReply(probes[0]));
    harness.send_message(face, LinkMessage::CheckWaiter(1));
    for &value in &probes[1..] {
        harness.send_message(face, LinkMessage::ProbeReply(value));
    }
    harness.advance_with_delays(&[(face, 0)], 3_200);
    assert!(harness.take_reply().is_some(), "the failure notice is late");
}

mod known_issues {
    use super::*;

    /// The device cannot tell the outages from a long round trip: see
    /// `journal/late-cancel-failure-on-fast-link.md`.
    #[test]
    #[should_panic(expected = "the failure notice is late")]
    fn two_outages_of_a_fast_link_do_not_delay_the_failure_of_a_cancellation() {
        let (mut harness, face) = Harness::start_with_edges(&["a"]);
        let request = build_request().with_method(nearfield_wire::Method::Cancel);
        harness.submit(1, request);
        harness.advance_to(2_000);
        let probes = harness.take_probes(face);
        harness.send_message(face, LinkMessage::ProbeReply(probes[0]));
        harness.send_message(face, LinkMessage::CheckWaiter(1));
        harness.advance_to(3_200);
        assert!(harness.take_reply().is_some(), "the failure notice is late");
    }
}
