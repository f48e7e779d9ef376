//! Time in a socket counts toward a request's deadline.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, build_ocr_params};
use nearfield_wire::ErrorCode;

use crate::raw_device::{RawDevice, encode_interest_with_lifetime};
use crate::{start_cluster, wait_for_empty_pits};

const LIFETIME: Duration = Duration::from_millis(300);

fn start_warm_cluster(arguments: &[&str]) -> Result<LocalCluster> {
    let cluster = start_cluster(arguments)?;
    let params = build_ocr_params(0, 1).to_string();
    cluster
        .call("edge-0", OCR_FUNCTION, &params)?
        .into_result()?;
    Ok(cluster)
}

fn send_interest(device: &mut RawDevice, seed: u64) -> Result<()> {
    let params = build_ocr_params(seed, 1).to_string();
    let interest = encode_interest_with_lifetime(OCR_FUNCTION, params.as_bytes(), LIFETIME);
    Ok(device.0.write_all(&interest)?)
}

#[test]
fn a_request_that_expires_in_an_edge_routers_socket_does_not_run() -> Result<()> {
    let cluster = start_warm_cluster(&[])?;
    cluster.apply_fault(FaultAction::Pause, "edge-0")?;
    let mut device = RawDevice::connect(&cluster, "edge-0")?;
    send_interest(&mut device, 1)?;
    let mut http = TcpStream::connect(cluster.get_node("edge-0")?.http_address)?;
    let params = build_ocr_params(2, 1).to_string();
    let request = format!(
        "POST /v1/call{OCR_FUNCTION}?deadline_ms={} HTTP/1.1\r\nHost: localhost\r\n\
         Connection: close\r\nContent-Length: {}\r\n\r\n{params}",
        LIFETIME.as_millis(),
        params.len()
    );
    http.write_all(request.as_bytes())?;
    sleep(2 * LIFETIME);
    cluster.apply_fault(FaultAction::Resume, "edge-0")?;

    assert_eq!(
        device.read_reply()?.unwrap_err().code,
        ErrorCode::DeadlineExceeded
    );
    let mut response = String::new();
    http.read_to_string(&mut response)?;
    assert!(response.starts_with("HTTP/1.1 504"), "{response}");
    wait_for_empty_pits(&cluster)?;
    assert_eq!(cluster.read_executions()?.len(), 1);
    Ok(())
}
