//! Replacing connections that have died silently, as after an address change.

use nearfield_wire::Method;

use crate::failover::advance_silently_to;
use crate::*;

/// Counts the dials after the first, including those that follow an abort.
fn count_extra_handshakes(harness: &Harness) -> usize {
    let dials = harness.out.dials.iter().filter(|dial| dial.1.is_some());
    dials.count() - 1 + harness.out.closed.len()
}

/// Answers the pending call on a fresh connection named `name`, which it returns.
fn finish_call_on(harness: &mut Harness, name: &str) -> FaceId {
    let face = harness.accept_dial(name);
    let interest = harness.take_interest(face);
    harness.send_data(face, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    face
}

/// Returns a device with two edge routers and an open connection to each, at 1 s.
fn start_with_spare() -> (Harness, [FaceId; 2]) {
    let (mut harness, first) = Harness::start_with_edges(&["a", "b"]);
    harness.submit(0, build_request());
    let interest = harness.take_interest(first);
    harness.advance_to(200);
    let second = harness.open_face("b");
    harness.send_data(first, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    harness.take_probes(first);
    harness.advance_with_delays(&[(first, 0), (second, 0)], 1_000);
    (harness, [first, second])
}

#[test]
fn redials_its_only_edge_if_the_connection_dies_just_after_a_reply() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    harness.complete_call();
    harness.submit(1, build_request());
    advance_silently_to(&mut harness, 499);
    assert_eq!(count_extra_handshakes(&harness), 0);
    advance_silently_to(&mut harness, 500);
    let second = finish_call_on(&mut harness, "a#2");
    assert_eq!(harness.complete_call(), second);
    harness.advance_responsively_to(second, 5_200);
    assert_eq!(harness.out.closed, [first]);
}

#[test]
fn redials_its_only_edge_if_an_idle_connection_gives_no_answer() {
    let (mut harness, _) = Harness::start_with_edges(&["a"]);
    harness.advance_to(3_000);
    harness.submit(1, build_request().with_deadline(Duration::from_secs(2)));
    harness.advance_to(3_500);
    finish_call_on(&mut harness, "a#2");
}

#[test]
fn redials_its_only_edge_after_an_unanswered_heartbeat() {
    let (mut harness, _) = Harness::start_with_edges(&["a"]);
    harness.complete_call();
    harness.advance_to(1_500);
    let second = harness.accept_dial("a#2");
    assert_eq!(harness.complete_call(), second);
}

#[test]
fn redials_its_only_edge_if_the_connection_dies_between_two_heartbeats() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.complete_call();
    harness.advance_responsively_to(face, 2_500);
    harness.submit(1, build_request());
    harness.advance_to(3_000);
    finish_call_on(&mut harness, "a#2");
}

#[test]
fn returns_to_one_connection_after_a_redial() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request());
    harness.advance_to(500);
    let second = finish_call_on(&mut harness, "a#2");
    harness.advance_responsively_to(second, 5_200);
    harness.close_face(first);
    let third = harness.accept_dial("a");
    for second_count in 6..30 {
        harness.advance_with_delays(&[(second, 0), (third, 0)], 1_000 * second_count);
        harness.complete_call();
    }
    assert_eq!(harness.out.dials[2..], [("a#2".into(), None)]);
}

#[test]
fn replaces_its_spare_if_every_connection_is_silent() {
    let (mut harness, [_, spare]) = start_with_spare();
    harness.submit(1, build_request());
    harness.advance_to(1_499);
    assert_eq!(harness.out.closed, []);
    harness.advance_to(1_500);
    assert_eq!(harness.out.closed, [spare]);
    harness.close_face(spare);
    finish_call_on(&mut harness, "b");
}

#[test]
fn keeps_a_spare_that_answers_slowly() {
    let (mut harness, [first, spare]) = start_with_spare();
    harness.submit(1, build_request());
    harness.advance_with_delays(&[(first, 700), (spare, 250)], 3_000);
    assert_eq!(harness.out.closed, []);
}

/// Sends a call every 250 ms for 50 s, over a link with a round trip of 50 ms whose address changes
/// every `period_ms`. Returns the longest time to a result in milliseconds.
fn measure_roaming_latency(names: &[&str], period_ms: u64) -> u64 {
    let (mut harness, first) = Harness::start_with_edges(names);
    let mut names_by_face = std::collections::HashMap::from([(first, names[0].to_owned())]);
    let (mut live_faces, mut handshakes) = (vec![(first, 50)], Vec::<(u64, String)>::new());
    let (mut dial_count, mut replies, mut max_latency_ms) = (1, Vec::new(), 0);
    for now_ms in 0..52_000 {
        // A timeout that changes the active edge router can make its probe due at once.
        harness.now = Time::from_millis(now_ms);
        if (harness.device.poll_timeout()).is_some_and(|timeout| timeout <= harness.now) {
            harness.device.handle_timeout(harness.now, &mut harness.out);
        }
        harness.advance_with_delays(&live_faces, now_ms);
        if now_ms % period_ms == period_ms - 1 {
            live_faces.clear();
        }
        if now_ms % 250 == 0 && now_ms < 50_000 {
            harness.submit(now_ms, build_request());
        }
        for face in std::mem::take(&mut harness.out.closed) {
            harness.close_face(face);
            harness.out.take_frames(face);
            handshakes.extend(names_by_face.remove(&face).map(|name| (now_ms + 150, name)));
        }
        while let Some((name, address)) = harness.out.dials.get(dial_count).cloned() {
            dial_count += 1;
            if address.is_some() {
                handshakes.push((now_ms + 150, name));
            } else {
                handshakes.retain(|handshake| handshake.1 != name);
                names_by_face.retain(|_, other| *other != name);
            }
        }
        for (_, name) in handshakes.extract_if(.., |handshake| handshake.0 <= now_ms) {
            let face = harness.open_face(&name);
            names_by_face.insert(face, name);
            live_faces.push((face, 50));
        }
        let is_interest = |frame: &[u8]| matches!(Packet::parse(frame), Ok(Packet::Interest(_)));
        let interests = (harness.out.frames).extract_if(.., |(_, frame)| is_interest(frame));
        replies.extend(interests.map(|(face, interest)| (now_ms + 50, face, interest)));
        for (_, face, interest) in replies.extract_if(.., |reply| reply.0 <= now_ms) {
            if live_faces.contains(&(face, 50)) {
                harness.send_data(face, build_data(&interest));
            }
        }
        // Probe replies that were in flight to the old address are lost too.
        (harness.probe_replies).retain(|reply| live_faces.contains(&(reply.1, 50)));
        for event in harness.take_events() {
            if let Event::Reply { id, reply, .. } = event {
                assert!(reply.is_ok(), "the call at {id} ms got {reply:?}");
                max_latency_ms = max_latency_ms.max(now_ms - id);
            }
        }
    }
    assert_eq!(harness.device.get_pending_count(), 0);
    max_latency_ms
}

#[test]
fn every_call_succeeds_within_1_s_through_repeated_address_changes() {
    for edge_count in 1..=4 {
        for period_ms in [4_500, 8_000, 13_100, 30_000] {
            let latency_ms =
                measure_roaming_latency(&["a", "b", "c", "d"][..edge_count], period_ms);
            assert!(
                latency_ms < 1_000,
                "{latency_ms} ms with edge_count {edge_count} and period_ms {period_ms}"
            );
        }
    }
}

#[test]
fn stalled_link_keeps_its_connection_and_uploads_once() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    let blob = Blob::new(vec![7; 65_536]).unwrap();
    harness.submit(1, build_request().with_blob(blob).unwrap());
    harness.advance_to(2_750);
    let second = harness.open_face("a#2");
    harness.answer_probes(first);
    harness.answer_probes(second);
    let interest = harness.take_interest(first);
    assert_eq!(harness.take_events(), []);
    harness.send_data(first, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    assert_eq!(count_extra_handshakes(&harness), 1);
}

/// Starts a call whose result is large, and leaves its download unanswered.
fn start_download(harness: &mut Harness, face: FaceId) {
    harness.submit(2, build_request());
    let interest = harness.take_interest(face);
    let data = Data {
        content: Content::Reference(BlobReference::from_content(&[7; 100_000])),
        ..build_data(&interest)
    };
    harness.send_data(face, data);
}

#[test]
fn pause_in_a_transfer_causes_a_redial_only_after_2_5_s() {
    for is_upload in [false, true] {
        let (mut harness, face) = Harness::start_with_edges(&["a"]);
        if is_upload {
            let blob = Blob::new(vec![7; 65_536]).unwrap();
            harness.submit(1, build_request().with_blob(blob).unwrap());
        } else {
            start_download(&mut harness, face);
        }
        advance_silently_to(&mut harness, 2_499);
        assert_eq!(count_extra_handshakes(&harness), 0);
        advance_silently_to(&mut harness, 2_500);
        let second = harness.accept_dial("a#2");
        harness.take_interest(second);
    }
}

#[test]
fn upload_without_any_acknowledgement_does_not_delay_the_redial() {
    let (mut harness, _) = Harness::start_with_edges(&["a"]);
    let blob = Blob::new(vec![7; 65_536]).unwrap();
    harness.submit(1, build_request().with_blob(blob).unwrap());
    harness.advance_to(500);
    finish_call_on(&mut harness, "a#2");
}

#[test]
fn slow_download_does_not_restart_on_another_connection_to_the_same_edge() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request());
    harness.advance_to(500);
    let second = finish_call_on(&mut harness, "a#2");
    harness.answer_probes(first);
    start_download(&mut harness, second);
    for millis in (1_800..10_000).step_by(1_300) {
        harness.advance_responsively_to(first, millis);
        (harness.device).handle_slow_frame(harness.now, second, &mut harness.out);
    }
    assert!(!harness.take_events().contains(&Event::Resent { id: 2 }));
    assert_eq!(harness.device.get_pending_count(), 1);
}

#[test]
fn call_on_two_connections_to_one_edge_gets_one_reply() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    harness.advance_to(500);
    finish_call_on(&mut harness, "a#2");
    harness.send_data(first, build_data(&interest));
    assert_eq!(harness.take_events(), [Event::ExtraReply { id: 1 }]);
}

#[test]
fn cancellation_is_neither_repeated_nor_confirmed_on_the_second_connection() {
    let (mut harness, _) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request().with_method(Method::Cancel));
    harness.advance_to(500);
    let second = harness.accept_dial("a#2");
    harness.send_message(second, LinkMessage::CheckWaiter(1));
    harness.advance_responsively_to(second, 3_000);
    assert!(harness.out.take_frames(second).is_empty());
    assert!(harness.take_reply().unwrap().0.is_err());
}

#[test]
fn steadily_slow_edge_causes_no_redial() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    for (id, round_trip_ms) in [(0, 300), (1, 900), (2, 2_000), (3, 2_000)] {
        harness.submit(id, build_request());
        harness.advance_with_delays(&[(face, round_trip_ms)], 5_000 * (id + 1));
    }
    assert_eq!(count_extra_handshakes(&harness), 0);
}

#[test]
fn silence_causes_no_redial_for_4_s_after_a_busy_reply() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request());
    let interest = harness.take_interest(face);
    harness.send_nack(face, &interest, ErrorCode::Busy);
    harness.submit(2, build_request());
    advance_silently_to(&mut harness, 3_999);
    assert_eq!(count_extra_handshakes(&harness), 0);
}

#[test]
fn needless_redials_back_off() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    let (mut second, mut redial_seconds) = (None, Vec::new());
    // The edge router pauses for the first 900 ms of every 2 s.
    for start_ms in (0..200_000).step_by(2_000) {
        harness.submit(start_ms, build_request());
        let handshake_count = count_extra_handshakes(&harness);
        harness.advance_to(start_ms + 900);
        if count_extra_handshakes(&harness) > handshake_count {
            redial_seconds.push(start_ms / 1_000);
            second.inspect(|&face| harness.close_face(face));
            second = Some(harness.open_face("a#2"));
        }
        let delays = Vec::from_iter([first].into_iter().chain(second).map(|face| (face, 0)));
        harness.advance_with_delays(&delays, start_ms + 2_000);
        harness.out.frames.clear();
    }
    assert!(!harness.out.closed.contains(&first));
    assert!(
        (2..=7).contains(&redial_seconds.len()),
        "{redial_seconds:?}"
    );
}
