//! Which edge router gets new calls: heartbeats, comparisons and returns.

use crate::*;

#[test]
fn leaves_a_silent_edge_between_calls() {
    let (mut harness, first) = Harness::start();
    assert_eq!(harness.complete_call(), first);
    harness.advance_to(1_200);
    let second = harness.accept_dial("b");
    assert_eq!(harness.complete_call(), second);
}

#[test]
fn leaves_an_edge_that_is_50_ms_slower_without_resending() {
    let (mut harness, first) = Harness::start();
    for step in 4..8 {
        harness.advance_with_delays(&[(first, 52)], 500 * step);
        assert_eq!(harness.complete_call(), first);
    }
    harness.advance_with_delays(&[(first, 52)], 3_600);
    let second = harness.accept_dial("b");
    harness.submit(1, build_request());
    harness.take_interest(first);
    harness.advance_with_delays(&[(first, 52), (second, 2)], 4_000);
    assert_eq!(harness.take_events(), []);
    harness.device.cancel(1, &mut harness.out);
    for step in 9..60 {
        assert_eq!(harness.complete_call(), second);
        harness.advance_with_delays(&[(first, 52), (second, 2)], 500 * step);
    }
    assert_eq!(harness.out.dials.len(), 2);
}

#[test]
fn leaves_a_starved_edge_after_one_late_probe_that_another_has_outpaced() {
    let (mut harness, first) = Harness::start();
    harness.complete_call();
    harness.advance_with_delays(&[(first, 400)], 1_399);
    let second = harness.open_face("b");
    harness.advance_with_delays(&[(first, 400), (second, 2)], 1_600);
    assert_eq!(harness.complete_call(), second);
}

#[test]
fn one_slow_probe_causes_no_dial() {
    let (mut harness, first) = Harness::start();
    harness.complete_call();
    harness.advance_with_delays(&[(first, 90)], 1_100);
    harness.advance_with_delays(&[(first, 2)], 9_000);
    assert_eq!(harness.out.dials.len(), 1);
}

#[test]
fn slowness_causes_no_dial_while_the_cluster_is_busy() {
    let (mut harness, face) = Harness::start();
    for id in 0..40 {
        harness.submit(id, build_request());
        let interest = harness.take_interest(face);
        harness.send_nack(face, &interest, ErrorCode::Busy);
        harness.advance_with_delays(&[(face, 80)], 500 * id);
    }
    assert_eq!(harness.out.dials.len(), 1);
}

#[test]
fn overloaded_edges_get_one_more_dial_and_few_probes() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    let mut probe_count = 0;
    for now_ms in 0..2_900 {
        harness.advance_to(now_ms);
        // The host acknowledges each probe, but the edge router does not read it.
        probe_count += harness.take_probes(face).len();
        harness.out.frames.clear();
        assert!(now_ms >= 2_000 || harness.out.dials.len() <= 2);
    }
    // After 2 s without any reply, both count as hung.
    assert_eq!((harness.out.dials.len(), probe_count), (3, 7));
}

/// Returns the milliseconds from the first ready probe reply of the preferred edge to its first call.
fn measure_return_delay(start_ms: u64) -> u64 {
    let (mut harness, first) = Harness::start();
    harness.advance_to(start_ms);
    harness.complete_call();
    harness.close_face(first);
    let second = harness.accept_dial("b");
    let first = harness.open_face("a");
    let ready_ms = start_ms + 12_000;
    let is_returned = |&now_ms: &u64| {
        harness.advance_responsively_to(second, now_ms);
        let face = harness.complete_call();
        for value in harness.take_probes(first) {
            if now_ms < ready_ms {
                harness.send_message(first, LinkMessage::NotReady);
            }
            harness.send_message(first, LinkMessage::ProbeReply(value));
        }
        face == first
    };
    let mut times = (start_ms + 1..ready_ms + 10_000).step_by(100);
    times.find(is_returned).unwrap() - ready_ms
}

#[test]
fn devices_return_gradually_once_the_edge_is_ready() {
    let mut counts_by_two_seconds = [0; 5];
    for device in 0..60 {
        counts_by_two_seconds[measure_return_delay(100 + device) as usize / 2000] += 1;
    }
    let counts = counts_by_two_seconds;
    assert!(counts.iter().all(|&count| count < 30), "{counts:?}");
}

#[test]
fn leaves_an_edge_that_is_not_ready_only_for_one_that_is() {
    let (mut harness, first) = Harness::start();
    harness.advance_to(2_000);
    harness.complete_call();
    harness.send_message(first, LinkMessage::NotReady);
    harness.answer_probes(first);
    let second = harness.open_face("b");
    harness.send_message(second, LinkMessage::NotReady);
    harness.answer_probes(second);
    harness.advance_to(2_050);
    assert_eq!(harness.complete_call(), first);
    harness.advance_to(3_050);
    harness.send_message(first, LinkMessage::NotReady);
    harness.advance_with_delays(&[(first, 0), (second, 0)], 3_050);
    assert_eq!(harness.complete_call(), second);
}

fn announce_drain(harness: &mut Harness, face: FaceId) {
    let announcement = Announcement {
        draining: true,
        ..Announcement::default()
    };
    harness.send_message(face, LinkMessage::Announcement(announcement));
}

/// Behind a load balancer, a new connection reaches another edge router.
#[test]
fn connects_again_if_its_only_address_drains() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    announce_drain(&mut harness, first);
    harness.submit(1, build_request());
    let second = harness.accept_dial("a#2");
    let interest = harness.take_interest(second);
    harness.send_data(second, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
}

#[test]
fn pending_call_stays_while_new_connections_reach_its_draining_edge() {
    let (mut harness, first) = Harness::start_with_edges(&["a"]);
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    announce_drain(&mut harness, first);
    for step in 1..=4 {
        let second = harness.open_face("a#2");
        announce_drain(&mut harness, second);
        harness.advance_with_delays(&[(first, 0), (second, 0)], 500 * step - 1);
        assert_eq!(harness.out.closed, []);
        harness.advance_to(500 * step);
        assert_eq!(std::mem::take(&mut harness.out.closed), [second]);
        harness.close_face(second);
    }
    assert_eq!(harness.take_events(), []);
    harness.send_data(first, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    let second = harness.accept_dial("a#2");
    assert_eq!(harness.complete_call(), second);
}

mod known_issues {
    use super::*;

    /// An idle device sends no probe, so the notice arrives only together with the call's failure.
    #[test]
    #[should_panic(expected = "the call has failed")]
    fn first_call_after_idling_leaves_an_edge_that_is_not_ready() {
        let (mut harness, first) = Harness::start();
        harness.advance_to(60_000);
        harness.submit(1, build_request());
        harness.send_message(first, LinkMessage::NotReady);
        harness.answer_probes(first);
        let interest = harness.take_interest(first);
        harness.send_nack(first, &interest, ErrorCode::Unavailable);
        assert_eq!(harness.take_reply(), None, "the call has failed");
        let second = harness.accept_dial("b");
        let interest = harness.take_interest(second);
        harness.send_data(second, build_data(&interest));
        assert_eq!(harness.take_content(), b"answer");
    }
}
