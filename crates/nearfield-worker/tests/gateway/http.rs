//! How HTTP calls use the edge routers, and which replies settle them.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nearfield_worker::gateway::Endpoint;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

const RESULT: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\ndone";
pub const EVENT_STREAM_START: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\n\
    transfer-encoding: chunked\r\n\r\n1a\r\nevent: progress\ndata: {}\n\n\r\n";
const LAST_CHUNK: &str = "\r\n0\r\n\r\n";

pub async fn send_call(fixture: &Fixture, query: &str) -> TcpStream {
    let mut stream = fixture.connect_function("NEARFIELD_HTTP_EDGES", 0).await;
    let request =
        format!("POST /v1/call{CALLEE}?{query} HTTP/1.1\r\ncontent-length: 2\r\n\r\n{{}}");
    stream.write_all(request.as_bytes()).await.unwrap();
    stream
}

/// Reads up to the end of `delimiter` or of the stream.
pub async fn read_until(stream: &mut TcpStream, delimiter: &str) -> String {
    let mut text = String::new();
    while !text.ends_with(delimiter)
        && let Ok(byte) = stream.read_u8().await
    {
        text.push(byte.into());
    }
    text
}

/// Answers probes, and returns `stream` once it has delivered a call.
async fn read_call(mut stream: TcpStream) -> Option<TcpStream> {
    while read_until(&mut stream, "\r\n\r\n").await.starts_with("GET") {
        stream.write_all(RESULT).await.ok()?;
    }
    (read_until(&mut stream, "{}").await == "{}").then_some(stream)
}

/// Gives each call's connection to `handle_call`, and returns the first for which that returns false.
async fn serve_edge(
    edge: &TcpListener,
    handle_call: impl AsyncFn(&mut TcpStream) -> bool,
) -> TcpStream {
    let mut connections = FuturesUnordered::new();
    loop {
        tokio::select! {
            accepted = edge.accept() => connections.push(read_call(accepted.unwrap().0)),
            Some(stream) = connections.next() => if let Some(mut stream) = stream {
                if !handle_call(&mut stream).await {
                    return stream;
                }
                connections.push(read_call(stream));
            },
        }
    }
}

pub async fn accept_call(edge: &TcpListener) -> TcpStream {
    serve_edge(edge, async |_| false).await
}

#[test]
fn a_reply_settles_its_call_only_if_the_function_reads_it() {
    for (is_read, is_closed) in [(true, true), (true, false), (false, true), (false, false)] {
        run_test(async |fixture| {
            let mut function = send_call(fixture, "").await;
            let mut edge = accept_call(&fixture.edges[0]).await;
            edge.write_all(RESULT).await.unwrap();
            function.peek(&mut [0]).await.unwrap();
            if is_read {
                read_until(&mut function, "done").await;
            }
            if is_closed {
                drop(function);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            if is_read {
                fixture.assert_calls_settled();
            } else {
                fixture.assert_unsettled("did not read");
            }
        });
    }
}

#[test]
fn an_interrupted_event_stream_does_not_end_like_a_complete_one() {
    for is_closed in [true, false] {
        run_test(async |fixture| {
            let mut function = send_call(fixture, "").await;
            let mut edge = accept_call(&fixture.edges[0]).await;
            edge.write_all(EVENT_STREAM_START).await.unwrap();
            read_until(&mut function, "data: {}").await;
            if is_closed {
                drop(edge);
            }
            assert!(
                !read_until(&mut function, LAST_CHUNK)
                    .await
                    .ends_with(LAST_CHUNK)
            );
            fixture.assert_unsettled("no outcome");
        });
    }
}

#[test]
fn a_call_leaves_a_silent_edge_router() {
    run_test(async |fixture| {
        let mut function = send_call(fixture, "").await;
        let mut edge = accept_call(&fixture.edges[1]).await;
        edge.write_all(RESULT).await.unwrap();
        assert!(
            read_until(&mut function, "done")
                .await
                .starts_with("HTTP/1.1 200")
        );
        fixture.assert_calls_settled();
    });
}

#[test]
fn a_call_fails_if_every_edge_router_is_silent() {
    for (query, expected_text) in [
        ("deadline_ms=50", "got deadline-exceeded"),
        ("", "got unavailable"),
    ] {
        run_test(async |fixture| {
            read_until(&mut send_call(fixture, query).await, "}}").await;
            fixture.assert_unsettled(expected_text);
        });
    }
}

#[test]
fn idle_connections_of_a_function_hold_none_to_an_edge_router() {
    run_test(async |fixture| {
        let ports = std::cell::RefCell::new(std::collections::HashSet::new());
        let serving = serve_edge(&fixture.edges[0], async |stream| {
            ports
                .borrow_mut()
                .insert(stream.peer_addr().unwrap().port());
            stream.write_all(RESULT).await.is_ok()
        });
        let calling = async {
            let mut idle_connections = Vec::new();
            for _ in 0..40 {
                let mut function = send_call(fixture, "").await;
                read_until(&mut function, "done").await;
                idle_connections.push(function);
            }
        };
        tokio::select! {
            _ = serving => panic!("the gateway has closed a pending call's connection"),
            () = calling => assert!(ports.borrow().len() < 20, "{ports:?}"),
        }
    });
}

#[test]
fn pending_calls_use_another_edge_router_before_the_first_ones_connection_limit() {
    let (_, file_limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, file_limit, file_limit).unwrap();
    run_test(async |fixture| {
        let mut functions = Vec::new();
        let calling = async {
            for _ in 0..nearfield_transport::MAX_CONNECTIONS_PER_CREDENTIAL / 2 + 1 {
                functions.push(send_call(fixture, "").await);
            }
            accept_call(&fixture.edges[1]).await
        };
        tokio::select! {
            _ = serve_edge(&fixture.edges[0], async |_| true) => unreachable!(),
            _ = calling => {}
        }
    });
}

#[test]
fn an_error_is_not_saved_after_a_connection_that_delivered_no_request() {
    run_test(async |fixture| {
        let mut function = fixture.connect_function("NEARFIELD_HTTP_EDGES", 0).await;
        function.shutdown().await.unwrap();
        read_until(&mut function, "\n").await;
        fixture.assert_unsettled("no outcome");
    });
}

#[test]
fn an_event_streams_terminator_arrives_with_its_last_event() {
    run_test(async |fixture| {
        let mut function = send_call(fixture, "").await;
        let mut edge = accept_call(&fixture.edges[0]).await;
        edge.write_all(EVENT_STREAM_START).await.unwrap();
        edge.write_all(b"18\r\nevent: result\ndata: []\n\n\r\n")
            .await
            .unwrap();
        read_until(&mut function, "[]\n\n").await;
        let mut rest = Vec::new();
        function.read_buf(&mut rest).await.unwrap();
        assert_eq!(rest, LAST_CHUNK.as_bytes());
        fixture.assert_calls_settled();
    });
}

#[test]
fn an_error_is_saved_at_the_third_run_with_an_unread_body_or_a_spare_connection() {
    for (has_spare_connection, is_closed) in [(false, false), (false, true), (true, false)] {
        run_test(async |fixture| {
            let serving = serve_edge(&fixture.edges[0], async |stream| {
                stream.write_all(RESULT).await.is_ok()
            });
            let calling = async {
                for (callee_version, is_saved) in
                    [("1", false), ("1", false), ("2", false), ("1", true)]
                {
                    fixture.begin_run(callee_version);
                    if has_spare_connection {
                        fixture.connect_function("NEARFIELD_HTTP_EDGES", 0).await;
                    }
                    let mut function = send_call(fixture, "").await;
                    let (delimiter, expected_text) = match has_spare_connection {
                        true => ("done", "no outcome"),
                        false => ("200 OK", "did not read"),
                    };
                    read_until(&mut function, delimiter).await;
                    if is_closed {
                        drop(function);
                        tokio::time::sleep(Duration::from_millis(20)).await;
                    }
                    match is_saved {
                        true => fixture.assert_calls_settled(),
                        false => fixture.assert_unsettled(expected_text),
                    }
                }
            };
            tokio::select! {
                _ = serving => panic!("the gateway has closed a pending call's connection"),
                () = calling => {}
            }
        });
    }
}

#[test]
fn an_error_is_not_saved_after_a_timeout_that_precedes_the_accept() {
    for has_process_exited in [false, true] {
        run_test(async |fixture| {
            let endpoint = Endpoint::open(&fixture.gateway).unwrap();
            endpoint.set_execution(EXECUTION_ID);
            let mut variables = endpoint.get_variables().iter();
            let (_, address) = variables
                .find(|variable| variable.0 == "NEARFIELD_HTTP_EDGES")
                .unwrap();
            // The test does not yield, so the connection opens and closes before the gateway runs.
            std::net::TcpStream::connect(address.to_str().unwrap()).unwrap();
            if has_process_exited {
                drop(endpoint);
            }
            fixture.assert_unsettled("no outcome");
        });
    }
}

#[test]
fn a_call_older_than_500_ms_leaves_a_silent_edge_router() {
    run_test(async |fixture| {
        let mut function = send_call(fixture, "").await;
        let mut serving = std::pin::pin!(serve_edge(&fixture.edges[0], async |_| true));
        let _ = tokio::time::timeout(Duration::from_millis(1500), &mut serving).await;
        tokio::select! {
            mut edge = accept_call(&fixture.edges[1]) => edge.write_all(RESULT).await.unwrap(),
            reply = read_until(&mut function, "}}") => panic!("the call has failed: {reply}"),
        }
        assert!(read_until(&mut function, "done").await.ends_with("done"));
    });
}

#[test]
fn a_refusal_of_the_second_attempt_does_not_end_the_first() {
    for status in [429, 503] {
        run_test(async |fixture| {
            let mut function = send_call(fixture, "").await;
            let mut second_edge = accept_call(&fixture.edges[1]).await;
            let refusal = format!("HTTP/1.1 {status} Refused\r\ncontent-length: 4\r\n\r\ndone");
            second_edge.write_all(refusal.as_bytes()).await.unwrap();
            let mut first_edge = accept_call(&fixture.edges[0]).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            let _ = first_edge.write_all(RESULT).await;
            let reply = read_until(&mut function, "done").await;
            assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
        });
    }
}

#[test]
fn a_call_that_moves_states_its_age() {
    run_test(async |fixture| {
        let _function = send_call(fixture, "").await;
        let head = loop {
            let mut stream = fixture.edges[1].accept().await.unwrap().0;
            let head = read_until(&mut stream, "\r\n\r\n").await;
            if head.starts_with("POST") {
                break head;
            }
        };
        let age_ms = (head.lines()).find_map(|line| line.strip_prefix("nearfield-call-age-ms: "));
        assert!(age_ms.unwrap().parse::<u64>().unwrap() >= 200, "{head}");
    });
}

#[test]
fn an_event_stream_continues_at_another_edge_router() {
    for is_closed in [true, false] {
        run_test(async |fixture| {
            fixture
                .gateway
                .replace_edges(vec![describe_edge(&fixture.edges[0])]);
            let mut function = send_call(fixture, "").await;
            let mut first_edge = accept_call(&fixture.edges[0]).await;
            first_edge.write_all(EVENT_STREAM_START).await.unwrap();
            first_edge.write_all(b"5\r\nevent\r\n").await.unwrap();
            read_until(&mut function, "data: {}").await;
            fixture
                .gateway
                .replace_edges(fixture.edges.iter().map(describe_edge).collect());
            if is_closed {
                drop(first_edge);
            }
            let serving = serve_edge(&fixture.edges[1], async |stream| {
                let result = b"18\r\nevent: result\ndata: []\n\n\r\n0\r\n\r\n";
                let response = [EVENT_STREAM_START, result].concat();
                stream.write_all(&response).await.is_ok()
            });
            let text = tokio::select! {
                _ = serving => panic!("the gateway has closed a pending call's connection"),
                text = read_until(&mut function, LAST_CHUNK) => text,
            };
            assert!(
                text.ends_with(LAST_CHUNK) && text.contains("event: result"),
                "{text}"
            );
            assert!(!text.contains("eventevent"), "{text}");
            fixture.assert_calls_settled();
        });
    }
}

#[test]
fn a_call_uses_no_connection_to_an_edge_router_that_has_been_replaced() {
    run_test(async |fixture| {
        let mut old_connections = Vec::new();
        for listener in &fixture.edges {
            fixture.gateway.replace_edges(vec![describe_edge(listener)]);
            let mut function = send_call(fixture, "").await;
            let mut edge = tokio::select! {
                edge = accept_call(listener) => edge,
                reply = read_until(&mut function, "}}") => panic!("the call has failed: {reply}"),
            };
            edge.write_all(RESULT).await.unwrap();
            read_until(&mut function, "done").await;
            old_connections.push(edge);
        }
    });
}

#[test]
fn a_pending_call_leaves_its_silent_edge_router_after_the_list_is_reordered() {
    run_test(async |fixture| {
        fixture
            .gateway
            .replace_edges(vec![describe_edge(&fixture.edges[0])]);
        let _function = send_call(fixture, "deadline_ms=20000").await;
        let _silent_edge = accept_call(&fixture.edges[0]).await;
        let nodes = fixture.edges.iter().rev().map(describe_edge);
        fixture.gateway.replace_edges(nodes.collect());
        accept_call(&fixture.edges[1]).await;
    });
}
