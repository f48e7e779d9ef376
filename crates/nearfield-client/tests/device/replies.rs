//! Results, failures and timeouts on a healthy edge router.

use crate::*;

#[test]
fn delivers_one_reply_and_then_idles() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(face);
    assert!(parse_interest(&interest).has_valid_digest());
    harness.send_data(face, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");

    harness.send_data(face, build_data(&interest));
    assert_eq!(harness.take_events(), [Event::ExtraReply { id: 1 }]);
    harness.advance_responsively_to(face, 10_000);
    assert_eq!(harness.device.poll_timeout(), None);
    assert_eq!(harness.out.dials.len(), 1);
}

#[test]
fn edge_that_falls_silent_between_two_probes_is_not_reported_as_healthy() {
    let (mut harness, face) = Harness::start_with_grace(&["a"], Duration::from_millis(300));
    harness.submit(1, build_request());
    harness.advance_responsively_to(face, 3_100);
    harness.advance_to(3_500);
    let expected = (Err(ErrorCode::Unavailable), ReplyOrigin::EdgeLost);
    assert_eq!(harness.take_reply(), Some(expected));
}

#[test]
fn reply_is_missing_only_if_its_interest_arrived_promptly() {
    for (transit_ms, origin) in [(0, ReplyOrigin::EdgeOverdue), (190, ReplyOrigin::EdgeLost)] {
        let (mut harness, face) = Harness::start_with_grace(&["a"], Duration::from_millis(300));
        harness.submit(1, build_request().with_deadline(Duration::from_secs(2)));
        harness.advance_to(transit_ms);
        harness.advance_responsively_to(face, 2_275);
        let expected = (Err(ErrorCode::DeadlineExceeded), origin);
        assert_eq!(harness.take_reply(), Some(expected));
    }
}

#[test]
fn another_calls_reply_does_not_hide_a_delayed_interest() {
    let (mut harness, face) = Harness::start_with_grace(&["a"], Duration::from_millis(300));
    harness.submit(1, build_request());
    let interest = harness.take_interest(face);
    harness.submit(2, build_request().with_deadline(Duration::from_secs(2)));
    harness.advance_to(190);
    harness.send_data(face, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    harness.advance_responsively_to(face, 2_275);
    let expected = (Err(ErrorCode::DeadlineExceeded), ReplyOrigin::EdgeLost);
    assert_eq!(harness.take_reply(), Some(expected));
}

#[test]
fn rejects_result_with_other_function_or_parameters() {
    let (mut harness, face) = Harness::start();
    for id in [1, 2] {
        harness.submit(id, build_request());
        let interest = harness.take_interest(face);
        let mut data = build_data(&interest);
        match id {
            1 => data.identity.function = b"\x08\x01g",
            _ => data.identity.params = b"\xa1\x61v\x02",
        }
        harness.send_data(face, data);
        assert_eq!(
            harness.device.poll_event(),
            Some(Event::RejectedResult { id })
        );
        assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::Unavailable));
    }
}

#[test]
fn reports_the_deadline_itself() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request().with_deadline(Duration::from_secs(2)));
    harness.advance_responsively_to(face, 1_970);
    assert_eq!(harness.take_reply(), None);
    harness.advance_to(1_975);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::DeadlineExceeded), ReplyOrigin::EdgeOverdue))
    );
}

#[test]
fn a_repeated_report_of_a_stalled_execution_is_not_progress() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    for (now_ms, age_ms, expected_count) in [(500, 100, 1), (750, 345, 0), (1_000, 0, 1)] {
        harness.advance_responsively_to(face, now_ms);
        let report = ProgressReport {
            token: 1,
            age_ms,
            fraction: None,
        };
        harness.send_message(face, LinkMessage::Progress(vec![report]));
        assert_eq!(harness.take_events().len(), expected_count);
    }
}

#[test]
fn reports_a_progress_timeout_that_a_healthy_edge_omits() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_responsively_to(face, 3_100);
    assert_eq!(harness.take_reply(), None);
    harness.advance_responsively_to(face, 3_150);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::ProgressTimeout), ReplyOrigin::EdgeOverdue))
    );
}

#[test]
fn refuses_invalid_and_oversized_requests() {
    let get_code = |function, params| Request::new(function, params).unwrap_err().code;
    assert_eq!(
        get_code("/f", r#"{"v": 1, "v": 2}"#),
        ErrorCode::InvalidParams
    );
    assert_eq!(get_code("", "{}"), ErrorCode::UnknownFunction);
    let request = build_request()
        .with_blob(Blob::new(vec![0; 64 << 20]).unwrap())
        .unwrap();
    let failure = request.with_blob(Blob::new(vec![1]).unwrap()).unwrap_err();
    assert_eq!(failure.code, ErrorCode::TooLarge);
}
