//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use std::net::TcpStream;
use std::thread;
use std::time::Instant;

use anyhow::{Context, ensure};

use super::*;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;

struct Frame {
    kind: u8,
    stream: u32,
    payload: Vec<u8>,
}

fn encode_frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn encode_head(stream: u32, headers: &[(&str, &str)]) -> Vec<u8> {
    let pseudo_headers = [
        (":method", "POST"),
        (":scheme", "http"),
        (":authority", "localhost"),
        (":path", "/v1/call/test/fault"),
    ];
    let mut block = Vec::new();
    for (name, value) in pseudo_headers.iter().chain(headers) {
        // A literal field without indexing.
        block.push(0);
        for text in [name, value] {
            block.push(text.len() as u8);
            block.extend(text.as_bytes());
        }
    }
    encode_frame(HEADERS, END_HEADERS, stream, &block)
}

fn encode_call(stream: u32, headers: &[(&str, &str)], params: &str) -> Vec<u8> {
    let body = encode_frame(DATA, END_STREAM, stream, params.as_bytes());
    [encode_head(stream, headers), body].concat()
}

/// A client that sends exactly the frames that a test specifies.
struct RawClient {
    socket: TcpStream,
    router_settings: Vec<u8>,
}

impl RawClient {
    fn connect(cluster: &LocalCluster) -> Result<Self> {
        let mut client = Self {
            socket: connect_to_edge(cluster)?,
            router_settings: Vec::new(),
        };
        (client.socket).write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")?;
        (client.socket).write_all(&encode_frame(SETTINGS, 0, 0, &[]))?;
        client.router_settings = client.read_until(&[SETTINGS])?.payload;
        (client.socket).write_all(&encode_frame(SETTINGS, ACK, 0, &[]))?;
        client
            .socket
            .write_all(&encode_frame(PING, 0, 0, &[0; 8]))?;
        client.read_until(&[PING])?;
        Ok(client)
    }

    /// Returns the next frame that has one of `kinds`.
    fn read_until(&mut self, kinds: &[u8]) -> Result<Frame> {
        loop {
            let mut head = [0; 9];
            self.socket.read_exact(&mut head)?;
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.socket.read_exact(&mut payload)?;
            if kinds.contains(&head[3]) {
                return Ok(Frame {
                    kind: head[3],
                    stream: u32::from_be_bytes(head[5..].try_into()?),
                    payload,
                });
            }
        }
    }
}

/// Asserts that a connection outlasts `frames`, which arrive while the edge router is paused.
/// `bug_reason` is the text of the known GOAWAY.
fn assert_connection_outlasts(frames: &[u8], bug_reason: &str) -> Result<()> {
    let cluster = start_cluster(&[])?;
    let frames = [frames, &encode_frame(PING, 0, 0, &[0; 8])].concat();
    // A round passes if the router happens to read the frames in small parts.
    for _ in 0..5 {
        let mut client = RawClient::connect(&cluster)?;
        let (mut socket, frames) = (client.socket.try_clone()?, frames.clone());
        cluster.apply_fault(Pause, EDGE)?;
        thread::spawn(move || socket.write_all(&frames));
        thread::sleep(Duration::from_millis(500));
        cluster.apply_fault(Resume, EDGE)?;
        let frame = client.read_until(&[PING, GOAWAY])?;
        let reason = String::from_utf8_lossy(&frame.payload[8..]);
        ensure!(frame.kind == PING || reason == bug_reason, "{reason}");
        assert_eq!(frame.kind, PING, "the router has ended the connection");
    }
    Ok(())
}

/// `set_limits` allows 128 streams, but leaves h2's `max_pending_accept_reset_streams` at 20.
#[test]
#[should_panic(expected = "the router has ended the connection")]
fn connection_outlasts_calls_that_were_cancelled_before_the_router_read_them() {
    let frames = (0..40).flat_map(|index| {
        let (stream, reason) = (2 * index + 1, u32::from(Reason::CANCEL));
        let reset = encode_frame(RST_STREAM, 0, stream, &reason.to_be_bytes());
        [encode_call(stream, &[], "{}"), reset].concat()
    });
    assert_connection_outlasts(&Vec::from_iter(frames), "too_many_resets").unwrap();
}

/// `set_limits` keeps h2's budget for unread frames under 256 bytes, which is about 10,000 frames.
#[test]
#[should_panic(expected = "the router has ended the connection")]
fn connection_outlasts_a_body_in_many_small_frames() {
    let body = encode_frame(DATA, 0, 1, b" ").repeat(50_000);
    let frames = [encode_head(1, &[]), body].concat();
    assert_connection_outlasts(&frames, "too_many_data_frames").unwrap();
}

/// hyper sends status 100 only over HTTP/1.1. Java's `HttpClient` waits for it without a timeout.
#[test]
#[should_panic(expected = "the router has not sent status 100")]
fn request_that_expects_continue_gets_status_100() {
    let cluster = start_cluster(&[]).unwrap();
    let mut client = RawClient::connect(&cluster).unwrap();
    let head = encode_head(1, &[("expect", "100-continue")]);
    client.socket.write_all(&head).unwrap();
    // The router has read that head once it has refused a later call.
    client.socket.write_all(&encode_call(3, &[], "{")).unwrap();
    let first_stream = client.read_until(&[HEADERS]).unwrap().stream;
    assert_eq!(first_stream, 1, "the router has not sent status 100");
}

/// Java's `HttpClient` fails the calls beyond `MAX_STREAMS_PER_CONNECTION`, and neither queues them nor
/// opens another connection.
#[test]
#[should_panic(expected = "the connection allows too few streams")]
fn connection_allows_200_pending_calls() {
    const MAX_CONCURRENT_STREAMS: [u8; 2] = [0, 3];
    let cluster = start_cluster(&[]).unwrap();
    let settings = RawClient::connect(&cluster).unwrap().router_settings;
    let limit = (settings.chunks(6))
        .find_map(|setting| setting.strip_prefix(&MAX_CONCURRENT_STREAMS))
        .map_or(u32::MAX, |value| {
            u32::from_be_bytes(value.try_into().unwrap())
        });
    assert!(
        limit >= 200,
        "the connection allows too few streams: {limit}"
    );
}

/// Returns whether a draining edge router sends GOAWAY while a long call is pending.
fn is_goaway_sent_during_call() -> Result<bool> {
    let cluster = start_cluster(&[])?;
    let mut client = RawClient::connect(&cluster)?;
    // The head of an event stream shows that the router has admitted the call.
    let call = encode_call(1, &[("accept", "text/event-stream")], LONG_PARAMS);
    client.socket.write_all(&call)?;
    client.read_until(&[HEADERS])?;
    cluster.terminate_node(EDGE)?;
    let deadline = Instant::now() + Duration::from_secs(30);
    for stream in (3..).step_by(2).take_while(|_| Instant::now() < deadline) {
        client.socket.write_all(&encode_call(stream, &[], "{}"))?;
        if client.read_until(&[HEADERS, GOAWAY])?.kind == GOAWAY {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A draining router sends GOAWAY with its first reply. That is valid, but Java's `HttpClient` and
/// httpx then fail every open stream.
#[test]
#[should_panic(expected = "GOAWAY has preceded a pending call's reply")]
fn drain_sends_goaway_only_after_the_pending_calls() {
    let is_sent = is_goaway_sent_during_call().unwrap();
    assert!(!is_sent, "GOAWAY has preceded a pending call's reply");
}

/// Returns whether a call is still pending after the expiry of the token of a later request.
async fn is_pending_after_expiry() -> Result<bool> {
    let cluster = SecureCluster::start(&[])?;
    let token = cluster.issue_token("tablet", "--prefix=/test")?;
    let mut client = Client::connect_secure(&cluster, &token).await?;
    let pending = client.start_call(LONG_PARAMS, &[]).await?;
    let lifetime = "--expires-in=10s";
    let line = (cluster.local).run_command(&[
        "credentials",
        "issue",
        "--prefix=/test",
        lifetime,
        "camera",
    ])?;
    client.token = line.trim().split_once(',').context("no token")?.1.into();
    ensure!(client.call_function("{}").await?.status != 401);
    Ok(tokio::time::timeout(Duration::from_secs(40), pending)
        .await
        .is_err())
}

/// The router closes a connection at once when the token of its latest request expires.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the other token's call has ended")]
async fn expiry_of_a_token_ends_no_stream_of_another() {
    let is_pending = is_pending_after_expiry().await.unwrap();
    assert!(is_pending, "the other token's call has ended");
}
