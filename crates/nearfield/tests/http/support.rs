//! A test cluster, and an HTTP client that sends exactly what a test specifies.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::header::HeaderName;
use nearfield_testkit::local::harness::{HttpReply, LocalCluster};

pub const FAULT_FUNCTION: &str = "/test/fault";
pub const EDGE: &str = "edge-0";
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn start_cluster(options: &[&str]) -> Result<LocalCluster> {
    let functions_file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/http/functions.toml");
    let arguments = [
        "--zones=1",
        "--compute-nodes=3",
        "--functions",
        functions_file,
    ];
    LocalCluster::start(
        env!("CARGO_BIN_EXE_nearfield"),
        &[&arguments, options].concat(),
    )
}

pub fn connect_to_edge(cluster: &LocalCluster) -> Result<TcpStream> {
    let stream = TcpStream::connect(cluster.get_node(EDGE)?.http_address)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    Ok(stream)
}

/// Sends the head of a call. `target` is the function's name and any query string.
pub fn send_head(
    cluster: &LocalCluster,
    target: &str,
    headers: &[&str],
    content_length: usize,
) -> Result<TcpStream> {
    let mut stream = connect_to_edge(cluster)?;
    let headers = String::from_iter(headers.iter().flat_map(|header| [header, "\r\n"]));
    // With HTTP/1.0 the response has no chunked encoding and ends with the connection.
    let head = format!(
        "POST /v1/call{target} HTTP/1.0\r\nContent-Length: {content_length}\r\n{headers}\r\n"
    );
    stream.write_all(head.as_bytes())?;
    Ok(stream)
}

/// Writes the whole request before it reads, as simple clients do.
pub fn send_call(
    cluster: &LocalCluster,
    target: &str,
    headers: &[&str],
    body: impl AsRef<[u8]>,
) -> Result<TcpStream> {
    let mut stream = send_head(cluster, target, headers, body.as_ref().len())?;
    stream.write_all(body.as_ref())?;
    Ok(stream)
}

pub fn read_reply(stream: impl Read) -> Result<HttpReply> {
    let mut reader = BufReader::new(stream);
    let mut lines = reader.by_ref().lines();
    let status_line = lines.next().context("no response")??;
    let status = status_line
        .split(' ')
        .nth(1)
        .context("no status")?
        .parse()?;
    let mut reply = HttpReply {
        status,
        headers: Default::default(),
        body: Vec::new(),
    };
    while let Some((name, value)) = lines.next().context("incomplete head")??.split_once(": ") {
        reply
            .headers
            .append(name.parse::<HeaderName>()?, value.parse()?);
    }
    let content_length = reply
        .get_header("Content-Length")
        .map_or(Ok(u64::MAX), str::parse)?;
    reader.take(content_length).read_to_end(&mut reply.body)?;
    Ok(reply)
}

#[track_caller]
pub fn assert_failure(reply: &HttpReply, status: u16, code: &str, message_part: &str) {
    let text = reply.get_text();
    assert_eq!(
        (reply.status, reply.get_error_code().as_deref()),
        (status, Some(code)),
        "{text:.300}"
    );
    assert!(text.contains(message_part), "{text} lacks {message_part:?}");
}
