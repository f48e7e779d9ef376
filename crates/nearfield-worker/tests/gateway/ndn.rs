//! Which NDN replies reach a function, and which settle their calls.

use std::time::Duration;

use bytes::Bytes;
use nearfield_transport::read_frame;
use nearfield_wire::link::{Announcement, InterestUpdate, LinkMessage};
use nearfield_wire::{
    Attachments, Content, Data, ErrorCode, Failure, FunctionName, IdentityRef, InterestFlags,
    InterestOptions, Nack, OutgoingInterest, Packet, Priority, Sha256Digest, Signature,
    compute_parameters_digest, compute_sha256,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::http::{EVENT_STREAM_START, accept_call, read_until, send_call};
use crate::support::*;

const INPUT: &[u8] = b"input";
const LIFETIME_MS: u64 = 100_000;
const MAX_FRAME_BYTES: usize = 1 << 16;

/// Encodes a stock client's Interest, or with a `token` a native client's.
fn encode_interest(token: Option<u64>, lifetime_ms: u64) -> Vec<u8> {
    encode_interest_with_inputs(token, lifetime_ms, &[])
}

/// Encodes a native client's Interest that attaches `content` as `INPUT`. An empty one is an offer.
fn encode_upload(content: &'static [u8]) -> Vec<u8> {
    let inputs = [(compute_sha256(INPUT), content.into())];
    encode_interest_with_inputs(Some(1), LIFETIME_MS, &inputs)
}

fn encode_interest_with_inputs(
    token: Option<u64>,
    lifetime_ms: u64,
    inputs: &[(Sha256Digest, Bytes)],
) -> Vec<u8> {
    let function: FunctionName = CALLEE.parse().unwrap();
    let token_bytes = token.map_or(Vec::new(), |token| token.to_be_bytes().into());
    let interest = OutgoingInterest {
        token: &token_bytes,
        flags: token.map_or(InterestFlags::empty(), |_| {
            InterestFlags::NATIVE | InterestFlags::PROGRESS
        }),
        options: InterestOptions {
            attachments: Attachments::new(inputs).unwrap(),
            ..Default::default()
        },
        identity: IdentityRef {
            function: function.as_bytes(),
            version: b"",
            params: b"{}",
        },
        digest: &compute_parameters_digest(b"{}"),
        lifetime_ms: Some(lifetime_ms),
    };
    let mut frame = Vec::new();
    interest.encode(&mut frame);
    frame
}

/// Encodes `failure`, or else a result of the version that `interest_frame` names.
fn encode_reply(interest_frame: &[u8], failure: Option<Failure>) -> Vec<u8> {
    let Ok(Packet::Interest(interest)) = Packet::parse(interest_frame) else {
        panic!("the frame is no Interest");
    };
    let (token, name) = (interest.token, interest.name);
    let version = nearfield_wire::binding::strip_binding(interest.options.version);
    let mut frame = Vec::new();
    if let Some(failure) = failure {
        let body = &failure.to_json();
        Nack {
            token,
            load: None,
            name,
            body,
        }
        .encode(&mut frame, Signature::Null);
    } else {
        let identity = IdentityRef {
            function: interest.prefix,
            version,
            params: interest.params,
        };
        let content = Content::Inline(version);
        let data = Data {
            token,
            load: None,
            trace: None,
            name,
            identity,
            content,
        };
        data.encode(&mut frame, Signature::Null);
    }
    frame
}

fn encode_abandonment(token: u64) -> Vec<u8> {
    let update = InterestUpdate {
        token,
        lifetime_ms: 0,
        priority: Priority::Low,
        flags: InterestFlags::ABANDONED,
    };
    let mut frame = Vec::new();
    LinkMessage::Update(update).encode(&mut frame);
    frame
}

/// Both ends of one relayed connection.
struct Relay {
    function: TcpStream,
    edge: TcpStream,
}

impl Relay {
    /// Sends the function's `frame`, and answers it with a failure of `code`.
    async fn refuse_interest(&mut self, frame: Vec<u8>, code: ErrorCode) {
        let interest = self.send_to_edge(frame).await;
        let failure = Failure::new(code, "refused");
        self.send_to_function(encode_reply(&interest, Some(failure)))
            .await;
    }

    async fn connect(fixture: &Fixture, edge_index: usize) -> Self {
        let function = fixture
            .connect_function("NEARFIELD_EDGES", edge_index)
            .await;
        let (edge, _) = fixture.edges[edge_index].accept().await.unwrap();
        Self { function, edge }
    }

    async fn send_to_edge(&mut self, frame: Vec<u8>) -> Vec<u8> {
        self.function.write_all(&frame).await.unwrap();
        read_frame(&mut self.edge, MAX_FRAME_BYTES).await.unwrap()
    }

    async fn send_to_function(&mut self, frame: Vec<u8>) -> Vec<u8> {
        self.edge.write_all(&frame).await.unwrap();
        read_frame(&mut self.function, MAX_FRAME_BYTES)
            .await
            .unwrap()
    }
}

fn encode_drain_announcement() -> Vec<u8> {
    let mut frame = Vec::new();
    let announcement = Announcement {
        draining: true,
        ..Announcement::default()
    };
    LinkMessage::Announcement(announcement).encode(&mut frame);
    frame
}

#[test]
fn an_idle_connection_leaves_a_draining_edge_router_until_it_is_ready() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        relay
            .edge
            .write_all(&encode_drain_announcement())
            .await
            .unwrap();
        while read_frame(&mut relay.function, MAX_FRAME_BYTES)
            .await
            .is_ok()
        {}
        let mut function = fixture.connect_function("NEARFIELD_EDGES", 0).await;
        let (mut edge, _) = fixture.edges[1].accept().await.unwrap();
        function
            .write_all(&encode_interest(Some(1), LIFETIME_MS))
            .await
            .unwrap();
        read_frame(&mut edge, MAX_FRAME_BYTES).await.unwrap();

        // The router is used again once it is ready.
        for status in [503, 200] {
            let (mut probe, _) = fixture.edges[0].accept().await.unwrap();
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n") {
                request.push(probe.read_u8().await.unwrap());
            }
            assert!(request.starts_with(b"GET /readyz "));
            let reply =
                format!("HTTP/1.1 {status} -\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
            probe.write_all(reply.as_bytes()).await.unwrap();
        }
        loop {
            let _function = fixture.connect_function("NEARFIELD_EDGES", 0).await;
            tokio::select! {
                _ = fixture.edges[0].accept() => break,
                _ = fixture.edges[1].accept() => sleep(Duration::from_millis(50)).await,
            }
        }
    });
}

#[test]
fn a_connection_avoids_the_edge_router_of_the_other_listener() {
    run_test(async |fixture| {
        // As after a restart of router 0, the first listener leads to router 1.
        let set_edges = |indexes: [usize; 2]| {
            let nodes = indexes.map(|index| describe_edge(&fixture.edges[index]));
            fixture.gateway.replace_edges(nodes.into());
        };
        set_edges([1, 0]);
        let function = fixture.connect_function("NEARFIELD_EDGES", 0).await;
        let (edge, _) = fixture.edges[1].accept().await.unwrap();
        let mut relay = Relay { function, edge };
        relay
            .send_to_edge(encode_interest(Some(1), LIFETIME_MS))
            .await;
        set_edges([0, 1]);
        let _spare = fixture.connect_function("NEARFIELD_EDGES", 1).await;
        tokio::select! {
            _ = fixture.edges[0].accept() => {}
            _ = fixture.edges[1].accept() => panic!("both connections lead to router 1"),
        }
    });
}

#[test]
fn a_pending_call_gets_its_reply_from_a_draining_edge_router() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let interest = relay
            .send_to_edge(encode_interest(Some(1), LIFETIME_MS))
            .await;
        for frame in [encode_drain_announcement(), encode_reply(&interest, None)] {
            assert_eq!(relay.send_to_function(frame.clone()).await, frame);
        }
        fixture.assert_calls_settled();
    });
}

#[test]
fn a_stock_client_gets_no_reply_to_an_earlier_runs_call() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let frame = encode_interest(None, LIFETIME_MS);
        let stale_interest = relay.send_to_edge(frame.clone()).await;
        fixture.end_run();
        fixture.begin_run("2");
        relay.function.write_all(&frame).await.unwrap();
        let interest = read_frame(&mut relay.edge, MAX_FRAME_BYTES).await;
        _ = relay
            .edge
            .write_all(&encode_reply(&stale_interest, None))
            .await;
        let interest = match interest {
            Ok(interest) => interest,
            Err(_) => {
                (relay.edge, _) = fixture.edges[0].accept().await.unwrap();
                read_frame(&mut relay.edge, MAX_FRAME_BYTES).await.unwrap()
            }
        };
        let reply = relay.send_to_function(encode_reply(&interest, None)).await;
        let Ok(Packet::Data(data)) = Packet::parse(&reply) else {
            panic!("the reply is no result");
        };
        assert_eq!(data.content, Content::Inline(b"2"));
        fixture.assert_calls_settled();
    });
}

/// Ends the run, and returns whether one that is bound to `callee_version` needs another process.
fn needs_new_process(fixture: &Fixture, callee_version: &str) -> bool {
    fixture.end_run();
    fixture.begin_run(callee_version);
    fixture.endpoint.may_have_stale_reply(EXECUTION_ID)
}

#[test]
fn only_a_stock_clients_unread_reply_needs_a_new_process() {
    for token in [None, Some(1)] {
        run_test(async |fixture| {
            let mut relay = Relay::connect(fixture, 0).await;
            let interest = (relay.send_to_edge(encode_interest(token, LIFETIME_MS))).await;
            let reply = encode_reply(&interest, None);
            relay.edge.write_all(&reply).await.unwrap();
            relay.function.peek(&mut [0]).await.unwrap();
            assert_eq!(needs_new_process(fixture, "1"), token.is_none());
            (read_frame(&mut relay.function, MAX_FRAME_BYTES).await).unwrap();
            assert!(!needs_new_process(fixture, "2"));
        });
    }
}

#[test]
fn a_stock_clients_concurrent_calls_need_a_new_process_for_another_binding_or_after_a_failure() {
    for failure in [None, Some(Failure::new_busy("no slot", 1))] {
        run_test(async |fixture| {
            let mut relay = Relay::connect(fixture, 0).await;
            let frame = encode_interest(None, LIFETIME_MS);
            relay.send_to_edge(frame.clone()).await;
            let interest = relay.send_to_edge(frame).await;
            for failure in [None, failure.clone()] {
                (relay.send_to_function(encode_reply(&interest, failure))).await;
            }
            assert_eq!(needs_new_process(fixture, "1"), failure.is_some());
            assert!(needs_new_process(fixture, "2"));
        });
    }
}

#[test]
fn a_stock_clients_connection_outlasts_its_edge_router() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let frame = encode_interest(None, LIFETIME_MS);
        relay.send_to_edge(frame.clone()).await;
        relay.edge.shutdown().await.unwrap();
        assert!(read_is_nack(&mut relay).await);
        fixture.assert_unsettled("got unavailable");

        fixture.begin_run("1");
        (relay.edge, _) = fixture.edges[0].accept().await.unwrap();
        let interest = relay.send_to_edge(frame).await;
        relay.send_to_function(encode_reply(&interest, None)).await;
        fixture.assert_calls_settled();
    });
}

#[test]
fn a_result_does_not_erase_an_identical_calls_failure() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let first = relay
            .send_to_edge(encode_interest(Some(1), LIFETIME_MS))
            .await;
        let second = relay
            .send_to_edge(encode_interest(Some(2), LIFETIME_MS))
            .await;
        relay
            .send_to_function(encode_reply(&first, Some(Failure::new_busy("no slot", 1))))
            .await;
        relay.send_to_function(encode_reply(&second, None)).await;
        fixture.assert_unsettled("got busy");
    });
}

#[test]
fn a_result_near_the_calls_deadline_does_not_settle_it() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let interest = relay.send_to_edge(encode_interest(Some(1), 100)).await;
        sleep(Duration::from_millis(90)).await;
        relay.send_to_function(encode_reply(&interest, None)).await;
        fixture.assert_unsettled("may have timed out");
    });
}

#[test]
fn a_result_near_the_clients_progress_timeout_does_not_settle_its_call() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let interest = relay
            .send_to_edge(encode_interest(Some(1), LIFETIME_MS))
            .await;
        sleep(Duration::from_millis(2900)).await;
        relay.send_to_function(encode_reply(&interest, None)).await;
        fixture.assert_unsettled("may have timed out");
    });
}

#[test]
fn a_call_that_its_client_has_abandoned_is_no_progress_and_stays_unsettled() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let interest = relay
            .send_to_edge(encode_interest(Some(1), LIFETIME_MS))
            .await;
        relay.send_to_edge(encode_abandonment(1)).await;
        assert!(
            !fixture
                .gateway
                .has_call_progress(EXECUTION_ID, Duration::ZERO)
        );
        relay.send_to_function(encode_reply(&interest, None)).await;
        fixture.assert_unsettled("may have timed out");
    });
}

#[test]
fn a_call_is_no_progress_after_its_failover_or_its_deadline() {
    run_test(async |fixture| {
        let has_progress = || {
            fixture
                .gateway
                .has_call_progress(EXECUTION_ID, Duration::ZERO)
        };
        let mut silent_relay = Relay::connect(fixture, 0).await;
        let mut relay = Relay::connect(fixture, 1).await;
        silent_relay
            .send_to_edge(encode_interest(None, LIFETIME_MS))
            .await;
        let interest = relay.send_to_edge(encode_interest(None, LIFETIME_MS)).await;
        assert!(has_progress());
        relay.send_to_function(encode_reply(&interest, None)).await;
        sleep(Duration::from_millis(2)).await;
        assert!(!has_progress());
        fixture.assert_calls_settled();

        fixture.begin_run("1");
        relay.send_to_edge(encode_interest(None, 1)).await;
        sleep(Duration::from_millis(2)).await;
        assert!(!has_progress());
    });
}

#[test]
fn an_error_after_a_pause_is_not_saved_although_no_call_has_arrived() {
    run_test(async |fixture| {
        std::thread::sleep(Duration::from_millis(1100));
        fixture.assert_unsettled("paused");
    });
}

#[test]
fn a_call_that_outlives_its_run_is_abandoned_once_and_still_gets_its_reply() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let mut interests = Vec::new();
        for token in 1..=3 {
            let frame = encode_interest(Some(token), LIFETIME_MS);
            interests.push(relay.send_to_edge(frame).await);
            fixture.assert_unsettled("no outcome");
            let frame = read_frame(&mut relay.edge, MAX_FRAME_BYTES).await.unwrap();
            assert_eq!(frame, encode_abandonment(token));
            fixture.begin_run("1");
        }
        for interest in interests {
            let reply = encode_reply(&interest, None);
            assert_eq!(relay.send_to_function(reply.clone()).await, reply);
        }
        fixture.assert_calls_settled();
    });
}

#[test]
fn a_refused_offer_is_settled_by_the_outcome_of_its_upload() {
    run_test(async |fixture| {
        let mut relay = Relay::connect(fixture, 0).await;
        let started_at = std::time::Instant::now();
        relay
            .refuse_interest(encode_upload(b""), ErrorCode::MissingBlob)
            .await;
        relay
            .refuse_interest(encode_upload(INPUT), ErrorCode::FunctionError)
            .await;
        if started_at.elapsed() < Duration::from_secs(2) {
            fixture.assert_calls_settled();
        }
    });
}

#[test]
fn a_refused_offer_stays_unsettled_without_a_timely_outcome() {
    use ErrorCode::{FunctionError, MissingBlob};
    for (first_content, delay_ms, upload_code, expected_text) in [
        (&b""[..], 0, None, "no outcome"),
        (b"", 0, Some(MissingBlob), "got missing-blob"),
        (b"", 2100, Some(FunctionError), "may have timed out"),
        (INPUT, 0, Some(FunctionError), "got missing-blob"),
    ] {
        run_test(async |fixture| {
            let mut relay = Relay::connect(fixture, 0).await;
            relay
                .refuse_interest(encode_upload(first_content), MissingBlob)
                .await;
            sleep(Duration::from_millis(delay_ms)).await;
            if let Some(code) = upload_code {
                relay.refuse_interest(encode_upload(INPUT), code).await;
            }
            fixture.assert_unsettled(expected_text);
        });
    }
}

/// Makes three calls from `first_token` on, answers two with saved errors, and returns the third.
async fn fail_two_of_three_calls(relay: &mut Relay, first_token: u64) -> Vec<u8> {
    fail_two_of_three_calls_with_lifetime(relay, first_token, LIFETIME_MS).await
}

async fn fail_two_of_three_calls_with_lifetime(
    relay: &mut Relay,
    first_token: u64,
    lifetime_ms: u64,
) -> Vec<u8> {
    let mut interests = Vec::new();
    for token in first_token..first_token + 3 {
        let frame = encode_interest(Some(token), lifetime_ms);
        interests.push(relay.send_to_edge(frame).await);
    }
    let failure = Failure::new(ErrorCode::FunctionError, "invalid image");
    let encode_error = |interest: &Vec<u8>| encode_reply(interest, Some(failure.clone()));
    let frames = Vec::from_iter(interests[..2].iter().flat_map(encode_error));
    relay.edge.write_all(&frames).await.unwrap();
    interests.pop().unwrap()
}

/// Reads the next reply, and skips reports of progress.
async fn read_is_nack(relay: &mut Relay) -> bool {
    loop {
        let frame = read_frame(&mut relay.function, MAX_FRAME_BYTES).await;
        match Packet::parse(&frame.unwrap()).unwrap() {
            Packet::Message(..) => {}
            packet => return matches!(packet, Packet::Nack(_)),
        }
    }
}

/// Ends a run at its callees' errors, and begins the next one.
async fn interrupt_run(fixture: &Fixture) -> Relay {
    let mut relay = Relay::connect(fixture, 0).await;
    fail_two_of_three_calls(&mut relay, 1).await;
    assert!(read_is_nack(&mut relay).await && read_is_nack(&mut relay).await);
    fixture.assert_unsettled("no outcome");
    read_frame(&mut relay.edge, MAX_FRAME_BYTES).await.unwrap();
    fixture.begin_run("1");
    relay
}

#[test]
fn a_rerun_gets_its_callees_errors_after_its_other_replies() {
    run_test(async |fixture| {
        let mut relay = interrupt_run(fixture).await;
        let started_at = std::time::Instant::now();
        let interest = fail_two_of_three_calls(&mut relay, 4).await;
        sleep(Duration::from_millis(50)).await;
        relay
            .edge
            .write_all(&encode_reply(&interest, None))
            .await
            .unwrap();
        let mut nack_flags = Vec::new();
        for _ in 0..3 {
            nack_flags.push(read_is_nack(&mut relay).await);
        }
        // On a slow host the delay may have expired.
        if started_at.elapsed() < Duration::from_secs(1) {
            assert_eq!(nack_flags, [false, true, true]);
            fixture.assert_calls_settled();
        }
    });
}

#[test]
fn a_call_without_a_reply_stays_unsettled_in_every_rerun() {
    run_test(async |fixture| {
        let mut relay = interrupt_run(fixture).await;
        for first_token in [4, 7, 10] {
            // The errors are delayed for a quarter of this lifetime.
            fail_two_of_three_calls_with_lifetime(&mut relay, first_token, 4000).await;
            assert!(read_is_nack(&mut relay).await && read_is_nack(&mut relay).await);
            fixture.assert_unsettled("no outcome");
            read_frame(&mut relay.edge, MAX_FRAME_BYTES).await.unwrap();
            fixture.begin_run("1");
        }
    });
}

#[test]
fn a_call_that_is_abandoned_while_its_error_is_delayed_stays_unsettled() {
    run_test(async |fixture| {
        let mut relay = interrupt_run(fixture).await;
        let started_at = std::time::Instant::now();
        let interest = fail_two_of_three_calls(&mut relay, 4).await;
        sleep(Duration::from_millis(50)).await;
        relay.send_to_edge(encode_abandonment(4)).await;
        let is_delayed = started_at.elapsed() < Duration::from_secs(1);
        relay
            .edge
            .write_all(&encode_reply(&interest, None))
            .await
            .unwrap();
        for _ in 0..3 {
            read_is_nack(&mut relay).await;
        }
        if is_delayed {
            fixture.assert_unsettled("may have timed out");
        }
    });
}

#[test]
fn a_rerun_gets_an_http_error_after_its_other_reply() {
    let body = Failure::new(ErrorCode::FunctionError, "invalid image").to_json();
    let head = format!(
        "HTTP/1.1 422 Error\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    run_test(async |fixture| {
        let mut relay = interrupt_run(fixture).await;
        let interest = relay
            .send_to_edge(encode_interest(Some(4), LIFETIME_MS))
            .await;
        let started_at = std::time::Instant::now();
        let mut function = send_call(fixture, "").await;
        let mut edge = accept_call(&fixture.edges[0]).await;
        edge.write_all(&[head.as_bytes(), &body].concat())
            .await
            .unwrap();
        let arrival = tokio::time::timeout(Duration::from_millis(50), function.readable()).await;
        assert!(arrival.is_err() || started_at.elapsed() >= Duration::from_secs(1));
        relay.send_to_function(encode_reply(&interest, None)).await;
        assert!(
            read_until(&mut function, "}}")
                .await
                .contains("invalid image")
        );
        fixture.assert_calls_settled();
    });
}

#[test]
fn a_rerun_settles_a_call_of_over_a_second_before_its_callees_errors() {
    run_test(async |fixture| {
        let mut relay = interrupt_run(fixture).await;
        let interest = fail_two_of_three_calls(&mut relay, 4).await;
        // Each of the two delayed calls gets a report every second, so this outlasts a client's progress timeout.
        for _ in 0..20 {
            let frame = (read_frame(&mut relay.function, MAX_FRAME_BYTES).await).unwrap();
            let Ok(Packet::Message(_, payload)) = Packet::parse(&frame) else {
                panic!("the error precedes the result");
            };
            assert!(matches!(
                LinkMessage::decode(payload),
                Ok(LinkMessage::Progress(reports)) if [4, 5].contains(&reports[0].token)
            ));
        }
        let reply = encode_reply(&interest, None);
        relay.edge.write_all(&reply).await.unwrap();
        assert!(!read_is_nack(&mut relay).await);
        assert!(read_is_nack(&mut relay).await && read_is_nack(&mut relay).await);
    });
}

#[test]
fn a_rerun_gets_an_event_streams_error_after_its_other_reply() {
    let body = Failure::new(ErrorCode::FunctionError, "invalid image").to_json();
    let event = format!("event: error\ndata: {}\n\n", String::from_utf8_lossy(&body));
    let chunk = format!("{:x}\r\n{event}\r\n0\r\n\r\n", event.len());
    run_test(async |fixture| {
        let mut relay = interrupt_run(fixture).await;
        let interest = (relay.send_to_edge(encode_interest(Some(4), LIFETIME_MS))).await;
        let mut function = send_call(fixture, "").await;
        let mut edge = accept_call(&fixture.edges[0]).await;
        edge.write_all(EVENT_STREAM_START).await.unwrap();
        read_until(&mut function, "{}\n\n\r\n").await;
        edge.write_all(chunk.as_bytes()).await.unwrap();
        let timeout = Duration::from_millis(200);
        let arrival = tokio::time::timeout(timeout, function.peek(&mut [0])).await;
        assert!(arrival.is_err(), "the error precedes the result");
        relay.send_to_function(encode_reply(&interest, None)).await;
        let text = read_until(&mut function, "\r\n0\r\n\r\n").await;
        assert!(text.contains("invalid image"), "{text}");
    });
}

#[test]
fn only_an_outage_leaves_the_same_call_unsettled_in_every_run() {
    use ErrorCode::*;
    for (code, expected_count) in [
        (AttemptsExhausted, 0),
        (Forbidden, 1),
        (MissingBlob, 1),
        (NotFound, 1),
        (Busy, 5),
        (Unavailable, 5),
        (ProgressTimeout, 5),
    ] {
        run_test(async |fixture| {
            let mut relay = Relay::connect(fixture, 0).await;
            let mut unsettled_count = 0;
            for token in 0..5 {
                (relay.refuse_interest(encode_interest(Some(token), LIFETIME_MS), code)).await;
                if !fixture.end_run().is_some_and(|text| text.contains("got")) {
                    break;
                }
                unsettled_count += 1;
                fixture.begin_run("1");
            }
            assert_eq!(unsettled_count, expected_count, "{code:?}");
        });
    }
}

mod known_issues {
    use super::*;

    /// A client whose connections both drain fails new calls until the gateway closes one.
    #[test]
    #[should_panic(expected = "both connections still lead to the draining router")]
    fn a_client_with_pending_calls_on_both_connections_leaves_their_draining_edge_router() {
        run_test(async |fixture| {
            // Router 1 is absent while the client connects.
            let nodes = Vec::from_iter(fixture.edges.iter().map(describe_edge));
            fixture.gateway.replace_edges(nodes[..1].into());
            let mut relays = Vec::new();
            for index in 0..2 {
                let function = fixture.connect_function("NEARFIELD_EDGES", index).await;
                let (edge, _) = fixture.edges[0].accept().await.unwrap();
                let mut relay = Relay { function, edge };
                relay
                    .send_to_edge(encode_interest(Some(index as u64), LIFETIME_MS))
                    .await;
                relays.push(relay);
            }
            fixture.gateway.replace_edges(nodes);
            let mut draining_count = 0;
            for relay in &mut relays {
                let announcement = encode_drain_announcement();
                relay.edge.write_all(&announcement).await.unwrap();
                let read_next_frame = async |function: &mut TcpStream| {
                    let reading = read_frame(function, MAX_FRAME_BYTES);
                    tokio::time::timeout(Duration::from_secs(1), reading).await
                };
                let is_announced = matches!(read_next_frame(&mut relay.function).await, Ok(Ok(_)));
                let is_open = read_next_frame(&mut relay.function).await.is_err();
                draining_count += usize::from(is_announced && is_open);
            }
            assert!(
                draining_count < 2,
                "both connections still lead to the draining router"
            );
        });
    }
}
