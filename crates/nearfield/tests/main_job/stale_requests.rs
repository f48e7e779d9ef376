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

mod known_issues {
    use super::*;

    /// Long enough that a slow resumption cannot make the request expire again.
    const LONG_LIFETIME: Duration = Duration::from_secs(6);

    #[test]
    #[should_panic(expected = "the request did not expire")]
    fn a_request_expires_in_a_socket_that_has_received_a_later_one() {
        let error_code = send_expired_request().unwrap();
        assert_eq!(
            error_code,
            Some(ErrorCode::DeadlineExceeded),
            "the request did not expire"
        );
    }

    fn send_expired_request() -> Result<Option<ErrorCode>> {
        let cluster = start_warm_cluster(&[])?;
        cluster.apply_fault(FaultAction::Pause, "edge-0")?;
        let mut device = RawDevice::connect(&cluster, "edge-0")?;
        let params = build_ocr_params(1, 1).to_string();
        let interest =
            encode_interest_with_lifetime(OCR_FUNCTION, params.as_bytes(), LONG_LIFETIME);
        device.0.write_all(&interest)?;
        sleep(LONG_LIFETIME + LIFETIME);
        device.send_interest(OCR_FUNCTION, build_ocr_params(2, 1).to_string().as_bytes())?;
        cluster.apply_fault(FaultAction::Resume, "edge-0")?;
        Ok(device.read_reply()?.err().map(|failure| failure.code))
    }
}
