use std::net::TcpStream;

use anyhow::{Result, bail};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nearfield_transport::security::{CredentialsDirectory, create_client_config};
use nearfield_wire::limits::MAX_FRAME_BYTES;
use nearfield_wire::{
    Content, FunctionName, IdentityRef, InterestFlags, OutgoingInterest, Packet,
    compute_parameters_digest, tlv,
};
use serde_json::json;
use tokio_rustls::rustls::{ClientConnection, StreamOwned};
use tungstenite::client::IntoClientRequest;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tungstenite::{Message, WebSocket};

use crate::support::*;

pub fn open_websocket(cluster: &LocalCluster) -> Result<WebSocket<TcpStream>> {
    let stream = connect_to_edge(cluster)?;
    Ok(tungstenite::client(format!("ws://{}/v1/ndn", stream.peer_addr()?), stream)?.0)
}

pub fn encode_interest(token: u8, params: &str) -> Result<Vec<u8>> {
    let function: FunctionName = FAULT_FUNCTION.parse()?;
    let interest = OutgoingInterest {
        token: &[token],
        flags: InterestFlags::empty(),
        options: Default::default(),
        identity: IdentityRef {
            function: function.as_bytes(),
            version: &[],
            params: params.as_bytes(),
        },
        digest: &compute_parameters_digest(params.as_bytes()),
        lifetime_ms: Some(30_000),
    };
    let mut packet = Vec::new();
    interest.encode(&mut packet);
    Ok(packet)
}

#[test]
fn each_reply_is_one_message_with_the_same_result_as_http() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let sizes = [0, 1, 2, 200_000, 3_000_000];
    let all_params =
        sizes.map(|size| json!({"result_bytes": size, "input": "x".repeat(size)}).to_string());
    let mut websocket = open_websocket(&cluster)?;
    // The second round hits the cache, whose replies leave the forwarder in one write.
    for _ in 0..2 {
        for (token, params) in (0..).zip(&all_params) {
            websocket.write(encode_interest(token, params)?.into())?;
        }
        websocket.flush()?;
        let mut tokens = Vec::new();
        for _ in sizes {
            let packet = websocket.read()?.into_data();
            assert_eq!(tlv::get_frame_length(&packet), Some(packet.len()));
            let Packet::Data(data) = Packet::parse(&packet)? else {
                bail!("expected Data, got {packet:?}")
            };
            let expected = cluster.call(
                EDGE,
                FAULT_FUNCTION,
                &all_params[usize::from(data.token[0])],
            )?;
            assert!(data.content == Content::Inline(&expected.body));
            tokens.push(data.token[0]);
        }
        tokens.sort();
        assert_eq!(tokens, [0, 1, 2, 3, 4]);
    }
    assert_eq!(cluster.read_executions()?.len(), sizes.len());

    websocket.send(Message::Ping("probe".into()))?;
    assert_eq!(websocket.read()?, Message::Pong("probe".into()));
    websocket.close(None)?;
    assert!(websocket.read()?.is_close());
    Ok(())
}

#[test]
fn result_of_a_small_interest_may_exceed_the_standard_packet_size() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let mut websocket = open_websocket(&cluster)?;
    websocket.send(encode_interest(0, r#"{"result_bytes":100000}"#)?.into())?;
    assert!(websocket.read()?.len() > 100_000);
    Ok(())
}

#[test]
fn an_unacceptable_message_closes_the_connection_with_its_reason() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_device_bytes=100000"])?;
    let interest = encode_interest(0, "{}")?;
    let unfinished = Frame::message(vec![0; 200_000], OpCode::Data(Data::Binary), false);
    for (message, expected_code) in [
        (Message::text("{}"), CloseCode::Unsupported),
        (interest.repeat(2).into(), CloseCode::Unsupported),
        (interest[..10].to_vec().into(), CloseCode::Unsupported),
        (vec![0; MAX_FRAME_BYTES + 1].into(), CloseCode::Size),
        (Message::Frame(unfinished), CloseCode::Again),
    ] {
        let mut websocket = open_websocket(&cluster)?;
        websocket.send(message)?;
        let Message::Close(Some(frame)) = websocket.read()? else {
            bail!("expected close code {expected_code}")
        };
        assert_eq!(frame.code, expected_code);
    }
    wait_until("every face is closed", TIMEOUT, || {
        Ok(cluster.get_metric(EDGE, "nearfield_device_connections")? == 0.0)
    })
}

#[test]
fn pings_between_fragments_do_not_exempt_a_message_from_the_memory_limit() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_device_bytes=100000"])?;
    let mut websocket = open_websocket(&cluster)?;
    for data_type in [Data::Binary].into_iter().chain([Data::Continue; 50]) {
        let fragment = Frame::message(vec![0; 10_000], OpCode::Data(data_type), false);
        websocket.send(Message::Frame(fragment))?;
        websocket.send(Message::Ping("probe".into()))?;
    }
    loop {
        if let Message::Close(frame) = websocket.read()? {
            assert_eq!(frame.map(|frame| frame.code), Some(CloseCode::Again));
            return Ok(());
        }
    }
}

#[test]
fn unread_pongs_do_not_accumulate() -> Result<()> {
    // Their 65 MB exceed the socket buffers.
    const PING_COUNT: usize = 500_000;
    let cluster = start_cluster(&["--set", "router.limits.max_device_bytes=100000"])?;
    let mut websocket = open_websocket(&cluster)?;
    let unread_ping = Message::Ping(vec![0; 125].into());
    for _ in 0..PING_COUNT {
        websocket.write(unread_ping.clone())?;
    }
    for _ in 0..PING_COUNT / 4 * 3 {
        websocket.send(Message::Ping("last".into()))?;
        if websocket.read()? == Message::Pong("last".into()) {
            return Ok(());
        }
    }
    bail!("the router has kept most of {PING_COUNT} unread Pongs")
}

#[test]
fn idle_connections_release_the_memory_of_their_messages() -> Result<()> {
    const CONNECTION_COUNT: usize = 64;
    const MESSAGE_BYTES: usize = 8 << 20;
    let cluster = start_cluster(&[])?;
    let status_path = format!("/proc/{}/status", cluster.get_node(EDGE)?.pid);
    let read_resident_bytes = || -> Result<usize> {
        let status = std::fs::read_to_string(&status_path)?;
        let mut words = (status.split_whitespace()).skip_while(|word| *word != "VmRSS:");
        Ok(words.nth(1).unwrap_or_default().parse::<usize>()? << 10)
    };
    let max_resident_bytes = read_resident_bytes()? + CONNECTION_COUNT * MESSAGE_BYTES / 2;
    let interest = Message::from(encode_interest(0, &(" ".repeat(MESSAGE_BYTES) + "{}"))?);
    let mut websockets = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut websocket = open_websocket(&cluster)?;
        websocket.send(interest.clone())?;
        let reply = websocket.read()?.into_data();
        assert!(matches!(Packet::parse(&reply)?, Packet::Data(_)));
        websockets.push(websocket.into_inner());
    }
    wait_until("the router frees the messages", TIMEOUT, || {
        Ok(read_resident_bytes()? < max_resident_bytes)
    })
}

#[test]
fn a_secured_websocket_needs_a_token_and_an_allowed_origin_and_closes_on_revocation() -> Result<()>
{
    let cluster = start_cluster(&["--secure"])?;
    let authority =
        CredentialsDirectory::new(cluster.get_directory().join("credentials")).read_authority()?;
    let open_secured = |query: &str, origin: Option<&str>| -> Result<_> {
        let stream = connect_to_edge(&cluster)?;
        let mut request =
            format!("wss://{}/v1/ndn{query}", stream.peer_addr()?).into_client_request()?;
        if let Some(origin) = origin {
            request.headers_mut().insert("Origin", origin.parse()?);
        }
        let tls = ClientConnection::new(
            create_client_config(&authority)?,
            stream.peer_addr()?.ip().into(),
        )?;
        Ok(tungstenite::client(request, StreamOwned::new(tls, stream))?.0)
    };
    let issued = cluster.run_command(&["credentials", "issue", "--prefix=/test", "tablet-1"])?;
    let query = issued.trim().replace("tablet-1,", "?access_token=");
    for (query, origin, status) in [
        ("", None, "401"),
        (&query, Some("https://other.example"), "403"),
    ] {
        let error = open_secured(query, origin).unwrap_err().to_string();
        assert!(error.contains(status), "{error}");
    }

    let mut websocket = open_secured(&query, None)?;
    websocket.send(encode_interest(0, "{}")?.into())?;
    assert!(matches!(
        Packet::parse(&websocket.read()?.into_data())?,
        Packet::Data(_)
    ));
    cluster.run_command(&["credentials", "revoke", "tablet-1"])?;
    assert!(
        matches!(websocket.read()?, Message::Close(Some(frame)) if frame.code == CloseCode::Policy)
    );
    Ok(())
}

mod known_issues {
    use std::io::Write;
    use std::time::Duration;

    use nearfield_wire::link::LinkMessage;

    use super::*;

    /// Returns whether the edge router reports that a slow frame is arriving.
    fn is_slow_frame_reported() -> Result<bool> {
        let cluster = start_cluster(&[])?;
        let mut websocket = open_websocket(&cluster)?;
        let mut probe = Vec::new();
        LinkMessage::Probe(1).encode(&mut probe);
        websocket.send(probe.into())?;
        let params = json!({"input": "x".repeat(60_000)}).to_string();
        let mut frame = Frame::message(
            encode_interest(0, &params)?,
            OpCode::Data(Data::Binary),
            true,
        );
        frame.header_mut().mask = Some([0; 4]);
        let mut bytes = Vec::new();
        frame.format(&mut bytes)?;
        for part in bytes.chunks(1000) {
            websocket.get_mut().write_all(part)?;
            std::thread::sleep(Duration::from_millis(40));
        }
        loop {
            match Packet::parse(&websocket.read()?.into_data())? {
                Packet::Message(_, payload)
                    if matches!(LinkMessage::decode(payload), Ok(LinkMessage::Receiving)) =>
                {
                    return Ok(true);
                }
                Packet::Message(..) => {}
                _ => return Ok(false),
            }
        }
    }

    /// The router passes on only whole messages, and so does the TypeScript library. Without these
    /// reports, `mark_lost_edges` moves a slow upload to an idle edge router, where it starts again.
    #[test]
    #[should_panic(expected = "the router has not reported the partly received message")]
    fn slow_message_is_reported_while_it_arrives() {
        let is_reported = is_slow_frame_reported().unwrap();
        assert!(
            is_reported,
            "the router has not reported the partly received message"
        );
    }
}
