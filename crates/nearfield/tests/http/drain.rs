use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use nearfield_client::{Client, ClientConfig, Request};
use nearfield_testkit::local::harness::{LocalCluster, send_get, wait_until};
use nearfield_wire::tlv;

use crate::support::*;
use crate::websocket::{encode_interest, open_websocket};

fn start_execution(cluster: &LocalCluster, params: &str) -> Result<TcpStream> {
    let stream = send_call(cluster, FAULT_FUNCTION, &[], params)?;
    wait_until("the execution starts", TIMEOUT, || {
        Ok(cluster.find_executions(params)?.len() == 1)
    })?;
    Ok(stream)
}

#[test]
fn sigterm_lets_pending_calls_finish() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let address = cluster.get_node(EDGE)?.http_address;
    let pending = start_execution(&cluster, r#"{"run_ms":1500,"result_bytes":20000000}"#)?;

    cluster.terminate_node(EDGE)?;
    cluster.terminate_node("zone-router-0")?;
    wait_until("readiness fails", TIMEOUT, || {
        Ok(send_get(&address, "/readyz")?.get_text() == "draining\n")
    })?;
    // The result exceeds the socket buffers, so the router must stay until it has been read.
    pending.peek(&mut [0])?;
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert_eq!(send_get(&address, "/healthz")?.status, 200);

    let result = read_reply(pending)?.into_result()?;
    assert_eq!(result["padding"].as_str().map(str::len), Some(20_000_000));
    wait_until("the router exits", TIMEOUT, || {
        Ok(!cluster.get_node(EDGE)?.running)
    })?;
    assert!(cluster.read_log(EDGE).contains("drain completed"));
    Ok(())
}

#[test]
fn sigterm_lets_a_stock_ndn_client_read_its_large_result() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_stock_packet_bytes=30000000"])?;
    let mut stream = TcpStream::connect(cluster.get_node(EDGE)?.ndn_address)?;
    stream.write_all(&encode_interest(0, r#"{"result_bytes":20000000}"#)?)?;
    stream.peek(&mut [0])?;
    cluster.terminate_node(EDGE)?;
    std::thread::sleep(std::time::Duration::from_secs(1));

    let mut packet = Vec::new();
    stream.read_to_end(&mut packet)?;
    assert!(packet.len() > 20_000_000);
    assert_eq!(tlv::get_frame_length(&packet), Some(packet.len()));
    Ok(())
}

/// Signals the router once its reply on `stream` has begun, and gives it time to exit too early.
fn terminate_during_reply(cluster: &LocalCluster, stream: &TcpStream) -> Result<()> {
    stream.peek(&mut [0])?;
    cluster.terminate_node(EDGE)?;
    std::thread::sleep(std::time::Duration::from_secs(1));
    Ok(())
}

fn wait_until_drained(cluster: &LocalCluster) -> Result<()> {
    wait_until("the drain completes", TIMEOUT, || {
        Ok(cluster.read_log(EDGE).contains("drain completed"))
    })
}

#[test]
fn sigterm_delivers_a_response_that_the_http_server_has_buffered() -> Result<()> {
    for (accept, ending) in [("Accept: */*", "}"), ("Accept: text/event-stream", "}\n\n")] {
        let (cluster, params) = (start_cluster(&[])?, r#"{"result_bytes":380000}"#);
        cluster.call(EDGE, FAULT_FUNCTION, params)?.into_result()?;
        let stream = send_call(&cluster, FAULT_FUNCTION, &[accept], params)?;
        terminate_during_reply(&cluster, &stream)?;
        let body = read_reply(stream)?.body;
        assert!(body.len() > 380_000, "{accept}: {} bytes", body.len());
        assert!(body.ends_with(ending.as_bytes()));
        wait_until_drained(&cluster)?;
    }
    Ok(())
}

#[test]
fn sigterm_delivers_a_buffered_websocket_message() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let mut websocket = open_websocket(&cluster)?;
    websocket.send(encode_interest(0, r#"{"result_bytes":300000}"#)?.into())?;
    terminate_during_reply(&cluster, websocket.get_ref())?;
    assert!(websocket.read()?.len() > 300_000);
    wait_until_drained(&cluster)
}

#[test]
fn sigterm_delivers_a_reply_that_only_the_kernel_holds() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_stock_packet_bytes=200000"])?;
    let mut stream = TcpStream::connect(cluster.get_node(EDGE)?.ndn_address)?;
    stream.write_all(&encode_interest(0, r#"{"result_bytes":150000}"#)?)?;
    terminate_during_reply(&cluster, &stream)?;
    // Input to a closed socket resets the connection, which discards its unsent output.
    stream.write_all(&encode_interest(1, "{}")?)?;
    stream.read_exact(&mut vec![0; 150_000])?;
    wait_until_drained(&cluster)
}

#[test]
fn a_call_that_outlasts_the_drain_gets_a_retryable_failure() -> Result<()> {
    let cluster = start_cluster(&["--set", r#"router.drain_timeout="200ms""#])?;
    let pending = start_execution(&cluster, r#"{"run_ms":50000}"#)?;
    cluster.terminate_node(EDGE)?;
    assert_failure(
        &read_reply(pending)?,
        503,
        "unavailable",
        r#""retryable":true"#,
    );
    Ok(())
}

#[test]
fn a_long_drain_refuses_new_calls_and_ends_at_a_second_signal() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let pending = start_execution(&cluster, r#"{"run_ms":100000}"#)?;
    cluster.terminate_node(EDGE)?;
    wait_until("new calls are refused", TIMEOUT, || {
        Ok(cluster.call(EDGE, FAULT_FUNCTION, "{}")?.status == 503)
    })?;
    cluster.terminate_node(EDGE)?;
    assert_failure(&read_reply(pending)?, 503, "unavailable", EDGE);
    Ok(())
}

#[tokio::test]
async fn a_client_library_behind_a_load_balancer_leaves_a_draining_edge_router() -> Result<()> {
    let cluster = start_cluster(&["--edge-routers=2"])?;
    // The load balancer sends two connections to the draining router before it notices the drain.
    let mut addresses = vec![cluster.get_node(EDGE)?.ndn_address; 2];
    addresses.push(cluster.get_node("edge-1")?.ndn_address);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let config = ClientConfig::from_addresses([listener.local_addr()?.to_string()]);
    tokio::spawn(async move {
        for index in 0usize.. {
            let (mut device, _) = listener.accept().await.unwrap();
            let address = &addresses[index.min(addresses.len() - 1)];
            let mut edge = tokio::net::TcpStream::connect(address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut device, &mut edge).await },
            );
        }
    });
    let client = Client::new(config)?;
    client.call(Request::new(FAULT_FUNCTION, "{}")?).await?;

    let _pending = start_execution(&cluster, r#"{"run_ms":100000}"#)?;
    cluster.terminate_node(EDGE)?;
    wait_until("new calls are refused", TIMEOUT, || {
        Ok(cluster.call(EDGE, FAULT_FUNCTION, "{}")?.status == 503)
    })?;
    client
        .call(Request::new(FAULT_FUNCTION, r#"{"key":1}"#)?)
        .await?;
    assert!(cluster.get_node(EDGE)?.running);
    Ok(())
}
