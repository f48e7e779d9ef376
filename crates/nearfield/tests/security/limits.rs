//! One device or unauthenticated peer cannot exhaust an edge router.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use nearfield_testkit::local::harness::wait_until;
use nearfield_transport::MAX_CONNECTIONS_PER_CREDENTIAL;
use nearfield_wire::ErrorCode;

use crate::support::*;

#[test]
fn a_device_past_its_connection_request_or_byte_limit_alone_gets_busy() -> Result<()> {
    let cluster = SecureCluster::start(&[
        "--set=router.limits.max_device_requests=1",
        "--set=router.limits.max_device_bytes=100000",
    ])?;
    let token = cluster.issue_token("camera-1", "--prefix=/test")?;
    let other_token = cluster.issue_token("camera-2", "--prefix=/test")?;
    let connect_device = |token| cluster.connect_device(EDGE, token).unwrap();

    let mut streams = Vec::from_iter(
        (0..MAX_CONNECTIONS_PER_CREDENTIAL).map(|_| connect_device(&token).unwrap()),
    );
    assert_eq!(connect_device(&token).err(), Some(ErrorCode::Busy));
    assert_failure(
        &cluster.send_request(EDGE, CALL, &token)?,
        429,
        "busy",
        "256 connections",
    );
    let mut other_stream = connect_device(&other_token).unwrap();
    streams.truncate(2);
    wait_until("the edge accepts the device again", TIMEOUT, || {
        Ok(connect_device(&token).is_ok())
    })?;

    let mut uploads = Vec::new();
    for (token, expected) in [
        (&token, b"HTTP/1.1 100"),
        (&token, b"HTTP/1.1 429"),
        (&other_token, b"HTTP/1.1 100"),
    ] {
        let (mut stream, mut status) = (cluster.connect_http(EDGE)?, [0; 12]);
        let bearer = format_bearer(token);
        write!(
            stream,
            "{CALL} HTTP/1.1\r\nHost: localhost\r\n{bearer}Content-Length: 60000\r\nExpect: 100-continue\r\n\r\n"
        )?;
        stream.read_exact(&mut status)?;
        assert_eq!(&status, expected);
        uploads.push(stream);
    }

    streams[0].write_all(&encode_interest(FAULT_FUNCTION, br#"{"run_ms": 60000}"#))?;
    for stream in &mut streams {
        assert_eq!(
            exchange_interest(stream, FAULT_FUNCTION, "{}")?,
            Some(ErrorCode::Busy)
        );
    }
    assert_eq!(cluster.send_request(EDGE, CALL, &token)?.status, 429);
    assert_eq!(
        exchange_interest(&mut other_stream, FAULT_FUNCTION, "{}")?,
        None
    );
    Ok(())
}

#[test]
fn a_connection_is_closed_unless_it_presents_a_token_in_time() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let edge = cluster.local.get_node(EDGE)?;
    let bearer = format_bearer(&cluster.credentials.read_admin_token()?);
    let mut authenticated = cluster.connect_http(EDGE)?;
    exchange_http(&mut authenticated, CALL, &bearer)?.into_result()?;

    let mut without_tls = [
        TcpStream::connect(&edge.http_address)?,
        TcpStream::connect(&edge.ndn_address)?,
    ];
    let mut partial_head = cluster.connect_http(EDGE)?;
    partial_head.write_all(CALL.as_bytes())?;
    // A client that reads only after a large upload must still get its refusal.
    let mut refused = cluster.connect_http(EDGE)?;
    write!(
        refused,
        "{CALL} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 16000000\r\n\r\n"
    )?;
    refused.write_all(&vec![0; 16_000_000])?;
    assert_eq!(read_reply(&mut refused)?.status, 401);

    without_tls.iter_mut().for_each(assert_closed);
    [partial_head, refused].iter_mut().for_each(assert_closed);
    exchange_http(&mut authenticated, CALL, &bearer)?.into_result()?;
    Ok(())
}
