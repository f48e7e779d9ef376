//! HTTP/2 has the limits, the revocation and the drain of HTTP/1.1.

mod known_issues;

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use hyper::Request;
use nearfield_testkit::local::FaultAction::{Pause, Resume};
use nearfield_testkit::local::harness::{HttpReply, LocalCluster, wait_until};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;

use crate::http_support::connect_to_edge;
use crate::support::*;

const LONG_PARAMS: &str = r#"{"run_ms":100000}"#;
const MAX_STREAMS_PER_CONNECTION: usize = 128;

struct Client {
    sender: SendRequest<Bytes>,
    connection: JoinHandle<Result<(), h2::Error>>,
    token: String,
}

impl Client {
    async fn connect_secure(cluster: &SecureCluster, token: &str) -> Result<Self> {
        let mut config = Arc::unwrap_or_clone(cluster.device_tls.clone());
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let socket = TcpStream::connect(cluster.local.get_node(EDGE)?.http_address).await?;
        let (connector, ip) = (
            TlsConnector::from(Arc::new(config)),
            socket.peer_addr()?.ip(),
        );
        let stream = connector.connect(ip.into(), socket).await?;
        assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
        Self::shake_hands(stream, token).await
    }

    async fn connect_plain(cluster: &LocalCluster) -> Result<Self> {
        let socket = TcpStream::connect(cluster.get_node(EDGE)?.http_address).await?;
        Self::shake_hands(socket, "unused").await
    }

    /// Each stream's window has the initial 65,535 bytes until its response is read.
    async fn shake_hands(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        token: &str,
    ) -> Result<Self> {
        let mut builder = h2::client::Builder::new();
        builder.initial_connection_window_size(1 << 24);
        let (sender, connection) = builder.handshake(stream).await?;
        Ok(Self {
            sender,
            connection: tokio::spawn(connection),
            token: token.into(),
        })
    }

    async fn send_head(
        &self,
        target: &str,
        headers: &[(&str, &str)],
    ) -> Result<(ResponseFuture, SendStream<Bytes>)> {
        let mut request = Request::post(format!("https://localhost/v1/{target}"))
            .header("authorization", format!("Bearer {}", self.token));
        for &(name, value) in headers {
            request = request.header(name, value);
        }
        let mut sender = self.sender.clone().ready().await?;
        Ok(sender.send_request(request.body(())?, false)?)
    }

    async fn start_call(&self, params: &str, headers: &[(&str, &str)]) -> Result<ResponseFuture> {
        let (response, mut body) = self.send_head("call/test/fault", headers).await?;
        body.send_data(params.to_owned().into(), true)?;
        Ok(response)
    }

    async fn call_function(&self, params: &str) -> Result<HttpReply> {
        read_response(self.start_call(params, &[]).await?.await?).await
    }
}

async fn read_response(response: hyper::Response<h2::RecvStream>) -> Result<HttpReply> {
    let (head, mut stream) = response.into_parts();
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(chunk.len())?;
        body.extend(chunk);
    }
    Ok(HttpReply {
        status: head.status.as_u16(),
        headers: head.headers,
        body,
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn streams_are_independent_until_their_credential_reaches_its_limit() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let token = cluster.issue_token("tablet", "--prefix=/test")?;
    let mut clients = vec![Client::connect_secure(&cluster, &token).await?];
    clients[0].call_function("{}").await?.into_result()?;
    let mut pending = Vec::new();
    for index in 0..1024 {
        let client = clients.last().unwrap();
        if index == 10 {
            let events = client.start_call(r#"{"run_ms":1}"#, &[("accept", "text/event-stream")]);
            let text = read_response(events.await?.await?).await?.get_text();
            assert!(text.contains("event: result"), "{text}");
        }
        // The head of an event stream shows that the router has admitted the call.
        let events = client.start_call(LONG_PARAMS, &[("accept", "text/event-stream")]);
        pending.push(events.await?.await?);
        assert_eq!(pending[index].status(), 200);
        if pending.len() % MAX_STREAMS_PER_CONNECTION == 0 {
            let limit = client.sender.current_max_send_streams();
            assert_eq!(limit, MAX_STREAMS_PER_CONNECTION);
            clients.push(Client::connect_secure(&cluster, &token).await?);
        }
    }
    let mut client = clients.pop().unwrap();
    let refusal = client.call_function("{}").await?;
    assert_failure(&refusal, 429, "busy", "1024 HTTP/2 streams");
    client.token = cluster.issue_token("camera", "--prefix=/test")?;
    client.call_function("{}").await?.into_result()?;

    // A reset stream frees its share.
    pending.pop();
    client.token = token;
    while client.call_function("{}").await?.status == 429 {}
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn revocation_ends_a_stream_although_another_token_has_used_its_connection() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let mut client = Client::connect_secure(&cluster, "invalid").await?;
    assert_eq!(client.call_function("{}").await?.status, 401);
    client.token = cluster.issue_token("tablet", "--prefix=/test")?;
    let pending = client.start_call(LONG_PARAMS, &[]).await?;
    client.token = cluster.issue_token("camera", "--prefix=/test")?;
    client.call_function("{}").await?.into_result()?;
    let idle = Client::connect_secure(&cluster, &client.token).await?;
    idle.call_function("{}").await?.into_result()?;

    (cluster.local).run_command(&["credentials", "revoke", "tablet"])?;
    assert!(tokio::time::timeout(TIMEOUT, pending).await?.is_err());
    idle.call_function("{}").await?.into_result()?;
    (cluster.local).run_command(&["credentials", "revoke", "camera"])?;
    let _ = tokio::time::timeout(TIMEOUT, idle.connection).await??;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn invalid_requests_are_refused_and_other_streams_continue() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_device_bytes=3000000"])?;
    let client = Client::connect_plain(&cluster).await?;
    let target = "call/test/echo-blobs?blob=blobs";
    let (accepted, mut upload) =
        (client.send_head(target, &[("content-length", "2097152")])).await?;
    for (header, status, code, message_part) in [
        (("content-length", "70000000"), 413, "too-large", "67108864"),
        (
            ("content-length", "2097152"),
            429,
            "busy",
            "max_device_bytes",
        ),
        (
            ("origin", "https://other.example"),
            403,
            "forbidden",
            "cors",
        ),
    ] {
        let (response, _body) = client.send_head(target, &[header]).await?;
        let reply = read_response(response.await?).await?;
        assert_failure(&reply, status, code, message_part);
    }
    let overlong = client
        .start_call("{}   ", &[("content-length", "2")])
        .await?;
    let error = overlong.await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::PROTOCOL_ERROR));
    let same_origin = client.start_call("{}", &[("origin", "https://localhost")]);
    assert_eq!(same_origin.await?.await?.status(), 200);

    upload.reserve_capacity(2 << 20);
    assert_eq!(
        upload.capacity(),
        409_600,
        "only the client's buffer limits it"
    );
    upload.send_data(vec![7; 2 << 20].into(), true)?;
    assert!(read_response(accepted.await?).await?.body == vec![7; 2 << 20]);

    // The preface, an empty SETTINGS frame, and a DATA frame on stream 0.
    let mut socket = connect_to_edge(&cluster)?;
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0\0\0\0\0\0\0\0")?;
    let mut frames = Vec::new();
    socket.read_to_end(&mut frames)?;
    let protocol_error_goaway = b"\0\0\x08\x07\0\0\0\0\0\0\0\0\0\0\0\0\x01";
    assert!(frames.ends_with(protocol_error_goaway), "{frames:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cancellation_that_was_reset_before_the_router_read_it_has_no_effect() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let client = Client::connect_plain(&cluster).await?;
    let send_request = async |method| {
        let (response, mut body) = (client.send_head(&format!("{method}/test/fault"), &[])).await?;
        body.send_data(LONG_PARAMS.into(), true)?;
        anyhow::Ok((response, body))
    };
    assert_eq!(send_request("submit").await?.0.await?.status(), 202);
    cluster.apply_fault(Pause, EDGE)?;
    let (_response, mut body) = send_request("cancel").await?;
    // A reset discards the frames that the client has not written.
    tokio::time::sleep(Duration::from_millis(200)).await;
    body.send_reset(Reason::CANCEL);
    tokio::time::sleep(Duration::from_millis(200)).await;
    cluster.apply_fault(Resume, EDGE)?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(send_request("lookup").await?.0.await?.status(), 202);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn evicted_download_is_reset() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_transfer_bytes=5000000"])?;
    let slow_client = Client::connect_plain(&cluster).await?;
    let call = slow_client.start_call(r#"{"result_bytes":4000000}"#, &[]);
    let unread = call.await?.await?;
    assert_eq!(unread.status(), 200);
    wait_until("another device evicts the result", TIMEOUT, || {
        let reply = cluster.call(EDGE, FAULT_FUNCTION, r#"{"result_bytes":2000000}"#)?;
        Ok(reply.status == 200)
    })?;
    let error: h2::Error = read_response(unread).await.err().unwrap().downcast()?;
    assert!(error.is_remote() && error.is_reset(), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn drain_sends_goaway_and_delivers_a_response_that_waits_for_its_window() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let client = Client::connect_plain(&cluster).await?;
    // The router's queue takes all that exceeds the window.
    let call = client.start_call(r#"{"result_bytes":70000}"#, &[]);
    let unread = call.await?.await?;
    cluster.terminate_node(EDGE)?;
    while client.call_function("{}").await.is_ok() {}
    let error = client.sender.clone().ready().await.unwrap_err();
    assert!(error.is_go_away(), "{error}");
    // The router gets time to exit too early.
    tokio::time::sleep(Duration::from_secs(6)).await;

    let result = read_response(unread).await?.into_result()?;
    assert_eq!(result["padding"].as_str().map(str::len), Some(70_000));
    wait_until("the drain completes", TIMEOUT, || {
        Ok(cluster.read_log(EDGE).contains("drain completed"))
    })
}
