//! Probes, suspicion, and moves between edge routers.

use crate::*;

#[test]
fn leaves_a_closed_edge_at_once() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request().with_deadline(Duration::from_secs(2)));
    harness.advance_to(30);
    harness.close_face(first);
    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    assert_eq!(parse_interest(&interest).lifetime_ms, 1_970);
    harness.send_data(second, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
}

#[test]
fn dials_only_after_a_suspicion_and_stays_if_the_probe_is_answered_first() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    harness.advance_to(199);
    assert_eq!(harness.out.dials.len(), 1);
    harness.advance_to(200);
    let second = harness.open_face("b");
    harness.answer_probes(first);
    harness.advance_with_delays(&[(first, 0), (second, 0)], 1_000);
    assert!(harness.out.take_frames(second).is_empty());
    harness.send_data(first, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    harness.advance_with_delays(&[(first, 0), (second, 0)], 12_000);
    assert_eq!(harness.out.dials[2..], [("b".into(), None)]);
    assert_eq!(harness.device.poll_timeout(), None);
}

#[test]
fn leaves_two_silent_edges_within_300_ms_and_ignores_a_stale_failure() {
    let (mut harness, first) = Harness::start();
    harness.advance_to(10_000);
    harness.submit(1, build_request());
    harness.advance_to(10_199);
    assert_eq!(harness.out.dials.len(), 1);
    harness.advance_to(10_250);
    let third = harness.accept_dial("c");
    let interest = harness.take_interest(third);
    harness.send_nack(first, &interest, ErrorCode::ProgressTimeout);
    assert_eq!(harness.take_events(), [Event::Resent { id: 1 }]);
    harness.send_data(third, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
}

#[test]
fn moves_a_call_that_a_draining_edge_refuses() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    let announcement = Announcement {
        draining: true,
        ..Announcement::default()
    };
    harness.send_message(first, LinkMessage::Announcement(announcement));
    harness.send_nack(first, &interest, ErrorCode::Unavailable);
    let second = harness.accept_dial("b");
    assert_eq!(harness.take_interest(second), interest);
    assert_eq!(harness.take_reply(), None);
}

#[test]
fn failover_does_not_reset_the_progress_timeout() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_responsively_to(first, 1_100);
    let report = ProgressReport {
        token: 1,
        age_ms: 100,
        fraction: None,
    };
    harness.send_message(first, LinkMessage::Progress(vec![report]));
    harness.advance_responsively_to(first, 3_000);
    harness.close_face(first);
    let second = harness.accept_dial("b");
    harness.advance_responsively_to(second, 3_990);
    assert_eq!(harness.take_reply(), None);
    harness.advance_to(4_000);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::ProgressTimeout), ReplyOrigin::EdgeLost))
    );
}

#[test]
fn leaves_an_edge_that_sends_progress_but_answers_no_probe() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    for now_ms in [50, 100, 150, 200] {
        let report = ProgressReport {
            token: 1,
            age_ms: 0,
            fraction: None,
        };
        harness.send_message(first, LinkMessage::Progress(vec![report]));
        harness.advance_to(now_ms);
    }
    let second = harness.accept_dial("b");
    harness.take_interest(second);
}

#[test]
fn asks_again_when_one_edge_times_out_a_call_that_advances_through_another() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_to(200);
    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    harness.advance_responsively_to(second, 2_900);
    let report = ProgressReport {
        token: 1,
        age_ms: 0,
        fraction: None,
    };
    harness.send_message(first, LinkMessage::Progress(vec![report]));
    harness.advance_responsively_to(second, 3_200);
    harness.send_nack(second, &interest, ErrorCode::ProgressTimeout);
    assert_eq!(harness.take_reply(), None);
    harness.take_interest(second);
}

#[test]
fn fails_after_3_s_without_any_edge() {
    let (mut harness, first) = Harness::start();
    harness.close_face(first);
    harness.submit(1, build_request());
    harness.advance_to(3_000);
    assert_eq!(harness.out.dials.len(), 3);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::Unavailable), ReplyOrigin::EdgeLost))
    );
}

#[test]
fn late_device_waits_longer_before_it_dials() {
    let (mut harness, _) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_to(100);
    // The probe's timer is 60 ms late.
    harness.now = Time::from_millis(260);
    harness.advance_to(319);
    assert_eq!(harness.out.dials.len(), 1);
    harness.advance_to(320);
    let second = harness.accept_dial("b");
    harness.take_interest(second);
}

#[test]
fn device_whose_own_link_is_slow_keeps_its_edge_and_resends_nothing() {
    let (mut harness, first) = Harness::start_with_edges(&["a", "b"]);
    harness.submit(0, build_request());
    harness.advance_with_delays(&[(first, 400)], 200);
    let second = harness.open_face("b");
    for id in 1..=5 {
        harness.advance_with_delays(&[(first, 400), (second, 350)], 500 * id);
        harness.submit(id, build_request());
    }
    assert_eq!(
        (harness.take_events(), harness.out.dials.len()),
        (vec![], 2)
    );
    harness.take_probes(second);
    assert!(harness.out.take_frames(second).is_empty());
}

#[test]
fn superseded_upload_is_aborted() {
    let (mut harness, first) = Harness::start();
    let blob = Blob::new(vec![7; 65_536]).unwrap();
    harness.submit(1, build_request().with_blob(blob).unwrap());
    harness.advance_to(200);
    let second = harness.open_face("b");
    assert_eq!(harness.out.closed, []);
    harness.answer_probes(second);
    assert_eq!(harness.out.closed, [first]);
    assert!(harness.take_interest(second).len() < 1000);
}

#[test]
fn edge_is_not_suspected_while_the_upload_backlog_shrinks() {
    let (mut harness, _) = Harness::start();
    for id in 0..30 {
        let blob = Blob::new(vec![id; 4000]).unwrap();
        harness.submit(id.into(), build_request().with_blob(blob).unwrap());
    }
    for step in 1..=20 {
        harness.out.frames.remove(0);
        harness.advance_to(40 * step);
    }
    assert_eq!(harness.out.dials.len(), 1);
    harness.advance_to(1_100);
    harness.accept_dial("b");
}

#[test]
fn keeps_its_only_edge_during_a_slow_upload_that_follows_an_answered_idle_probe() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.advance_to(3_000);
    harness.submit(1, build_request());
    let frames = harness.out.take_frames(face);
    assert!(matches!(Packet::parse(&frames[0]), Ok(Packet::Message(..))));
    harness.send_message(face, LinkMessage::ProbeReply(harness.now.as_nanos()));
    harness.advance_to(5_900);
    assert_eq!(harness.out.closed, []);
    harness.send_data(face, build_data(&frames[1]));
    assert_eq!(harness.take_content(), b"answer");
}

#[test]
fn cancellation_fails_instead_of_moving_to_another_edge() {
    let (mut harness, first) = Harness::start();
    harness.submit(
        1,
        build_request().with_method(nearfield_wire::Method::Cancel),
    );
    harness.close_face(first);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::Unavailable), ReplyOrigin::EdgeLost))
    );
}

#[test]
fn cancellation_is_confirmed_only_until_it_has_failed() {
    let (mut harness, face) = Harness::start();
    let request = build_request().with_method(nearfield_wire::Method::Cancel);
    harness.submit(1, request.with_deadline(Duration::from_millis(50)));
    let flags = parse_interest(&harness.take_interest(face)).flags;
    assert!(flags.contains(nearfield_wire::InterestFlags::CONFIRMS_CALL));
    harness.send_message(face, LinkMessage::CheckWaiter(1));
    assert_eq!(harness.out.take_frames(face).len(), 1);

    harness.advance_to(50);
    assert!(
        harness
            .take_reply()
            .is_some_and(|(reply, _)| reply.is_err())
    );
    harness.out.frames.clear();
    harness.send_message(face, LinkMessage::CheckWaiter(1));
    assert!(harness.out.take_frames(face).is_empty());
}

#[test]
fn withdraws_a_checked_call_that_has_ended() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request().with_deadline(Duration::from_millis(50)));
    harness.advance_to(1000);
    assert!(harness.take_reply().is_some());
    harness.out.frames.clear();
    harness.send_message(face, LinkMessage::CheckCall(1, 7));
    let withdrawal = nearfield_wire::link::InterestUpdate::new_withdrawal(1);
    let mut expected = Vec::new();
    LinkMessage::Update(withdrawal).encode(&mut expected);
    assert_eq!(harness.out.take_frames(face), [expected]);
}

#[test]
fn confirms_a_moved_call_with_its_original_start_time() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_to(30);
    harness.close_face(first);
    let second = harness.accept_dial("b");
    harness.take_interest(second);
    harness.send_message(second, LinkMessage::CheckWaiter(1));
    let call = nearfield_wire::link::PendingCall {
        confirmed_at_ns: 30_000_000,
        ..Default::default()
    };
    let mut expected = Vec::new();
    LinkMessage::ConfirmCall(1, call).encode(&mut expected);
    assert_eq!(harness.out.take_frames(second), [expected]);
}

/// Advances while the edge routers' hosts acknowledge every frame and nothing answers.
pub fn advance_silently_to(harness: &mut Harness, millis: u64) {
    for step in harness.now.as_millis()..=millis {
        harness.out.frames.clear();
        harness.advance_to(step);
    }
}

#[test]
fn leaves_two_hung_edges_whose_hosts_acknowledge() {
    let (mut harness, _) = Harness::start();
    harness.submit(1, build_request());
    advance_silently_to(&mut harness, 200);
    harness.open_face("b");
    advance_silently_to(&mut harness, 2_999);
    let is_dialed = harness.out.dials.contains(&("c".into(), Some("c".into())));
    assert!(is_dialed, "the third edge router was not dialed");
}

#[test]
fn keeps_its_only_connection_while_progress_arrives_and_probes_are_queued() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    harness.complete_call();
    harness.submit(1, build_request());
    for millis in (250..5_000).step_by(250) {
        advance_silently_to(&mut harness, millis);
        let report = ProgressReport {
            token: 1,
            age_ms: 0,
            fraction: None,
        };
        harness.send_message(face, LinkMessage::Progress(vec![report]));
    }
    assert_eq!(harness.out.closed, []);
    assert_eq!(harness.take_reply(), None);
}
