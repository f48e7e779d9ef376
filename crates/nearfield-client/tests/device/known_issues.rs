//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use crate::*;

/// The first extra dial goes to the hung router again, and the next waits for `HANG_TIMEOUT`.
/// `ClientConfig::from_addresses` keeps equal addresses, and two names of one router act alike.
#[test]
#[should_panic(expected = "the healthy edge router was not dialed")]
fn hung_edge_that_is_listed_twice_does_not_delay_the_failover() {
    let (mut harness, _) = Harness::start_with_edges(&["a", "alias-of-a", "b"]);
    harness.submit(1, build_request());
    for now_ms in 0..1000 {
        harness.advance_to(now_ms);
        // The hung router's host accepts the connection, and acknowledges each probe.
        if now_ms == 201 {
            harness.open_face("alias-of-a");
        }
        harness.out.frames.clear();
    }
    assert!(
        harness.out.dials.iter().any(|(name, _)| name == "b"),
        "the healthy edge router was not dialed"
    );
}

/// The first edge router has lost its links to the cluster, and still answers probes. `route_calls`
/// moves pending calls only if `Connection::is_serving` is false, which ignores `is_ready`.
#[test]
#[should_panic(expected = "the pending call has not moved")]
fn pending_call_leaves_an_edge_that_is_not_ready_for_one_that_is() {
    let (mut harness, first) = Harness::start();
    harness.advance_to(2_000);
    harness.submit(1, build_request());
    let mut second = None;
    for now_ms in 2_000..4_500 {
        harness.advance_to(now_ms);
        for value in harness.take_probes(first) {
            harness.send_message(first, LinkMessage::NotReady);
            harness.send_message(first, LinkMessage::ProbeReply(value));
        }
        if harness.out.dials.len() > 1 {
            let face = *second.get_or_insert_with(|| harness.open_face("b"));
            harness.answer_probes(face);
        }
    }
    let second = second.unwrap();
    assert_eq!(harness.complete_call(), second);
    let frames = harness.out.take_frames(second);
    assert!(
        (frames.iter()).any(|frame| matches!(Packet::parse(frame), Ok(Packet::Interest(_)))),
        "the pending call has not moved"
    );
}

/// Only a segment or a slow frame reaches `record_link_activity`, and whole replies do not.
/// `Call::get_expiry` therefore ends every call whose reply is queued for 3 s.
#[test]
#[should_panic(expected = "calls have failed while replies arrived")]
fn calls_stay_pending_while_the_link_delivers_earlier_replies() {
    let (mut harness, face) = Harness::start_with_edges(&["a"]);
    let interests = Vec::from_iter((0..400).map(|id| {
        let request = Request::new("/port/f", format!(r#"{{"v": {id}}}"#)).unwrap();
        harness.submit(id, request);
        harness.take_interest(face)
    }));
    for interest in &interests {
        // One reply of 30 kB in 12 ms is 20 Mbit/s.
        harness.advance_to(harness.now.as_millis() + 12);
        let data = Data {
            content: Content::Inline(&[7; 30_000]),
            ..build_data(interest)
        };
        harness.send_data(face, data);
    }
    let is_result = |event: &Event| matches!(event, Event::Reply { reply: Ok(_), .. });
    let result_count = harness.take_events().into_iter().filter(is_result).count();
    assert_eq!(
        result_count,
        interests.len(),
        "calls have failed while replies arrived"
    );
}

/// Returns the mask of blocked signals of a thread whose name starts with `nearfield`.
fn read_signal_mask() -> Option<u64> {
    let tasks = std::fs::read_dir("/proc/self/task").ok()?.flatten();
    let mut texts = tasks.flat_map(|task| std::fs::read_to_string(task.path().join("status")));
    let text = texts.find(|text| text.starts_with("Name:\tnearfield"))?;
    let mask = text
        .lines()
        .find_map(|line| line.strip_prefix("SigBlk:\t"))?;
    u64::from_str_radix(mask, 16).ok()
}

/// The client's thread inherits the caller's signal mask. A C program that later blocks SIGTERM for
/// `sigwait` dies of that signal.
#[test]
#[should_panic(expected = "the client's thread can receive SIGTERM")]
fn thread_of_a_client_blocks_signals() {
    const SIGTERM: u32 = 15;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = [listener.local_addr().unwrap().to_string()];
    let config = nearfield_client::ClientConfig::from_addresses(addresses);
    let _client = nearfield_client::Client::new(config).unwrap();
    // The thread has its name once it has connected.
    let _connection = listener.accept().unwrap();
    let is_blocked = read_signal_mask().unwrap() & (1 << (SIGTERM - 1)) != 0;
    assert!(is_blocked, "the client's thread can receive SIGTERM");
}
