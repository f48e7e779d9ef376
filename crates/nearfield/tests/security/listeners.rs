//! Listeners that need no credential.

use std::net::TcpStream;

use anyhow::Result;
use nearfield_testkit::local::harness::{OCR_FUNCTION, build_ocr_params};
use nearfield_wire::ErrorCode;

use crate::raw_device::RawDevice;
use crate::support::*;

const LISTED_ORIGIN: &str = "Origin: https://tablet.example\r\n";

#[test]
fn loopback_refuses_foreign_origins_and_host_names() -> Result<()> {
    let cluster = start_cluster(&[r#"--set=cors_origins=["https://tablet.example"]"#])?;
    for node in cluster.load_inventory()?.nodes {
        let send_request = |request, headers: &str| {
            exchange_http(
                &mut TcpStream::connect(&node.http_address)?,
                request,
                headers,
            )
        };
        for request in [
            CALL,
            "GET /v1/ndn",
            "GET /v1/status",
            "POST /v1/admin/operations",
        ] {
            for headers in [
                "Origin: https://other.example\r\n",
                "Origin: https://tablet.example.other.example\r\n",
                "Origin: null\r\n",
                "Host: localhost:1\r\nOrigin: http://localhost:2\r\n",
                "Host: rebound.example\r\n",
                "Host: rebound.example\r\nOrigin: http://rebound.example\r\n",
            ] {
                assert_eq!(
                    send_request(request, headers)?.status,
                    403,
                    "{request} with {headers}"
                );
            }
        }
        for request in ["GET /v1/status", "POST /v1/admin/operations"] {
            assert_failure(
                &send_request(request, LISTED_ORIGIN)?,
                403,
                "forbidden",
                "cannot read or administer",
            );
        }
        let own_origin = format!("Host: {0}\r\nOrigin: http://{0}\r\n", node.http_address);
        send_request("GET /v1/status", &own_origin)?.into_result()?;
        if node.name == EDGE {
            let reply = send_request(CALL, LISTED_ORIGIN)?;
            assert_eq!(
                reply.get_header("Access-Control-Allow-Origin"),
                Some("https://tablet.example")
            );
            reply.into_result()?;
            let status = send_request("GET /v1/status", "")?.get_text();
            assert!(status.contains("\"forbidden\":12"), "{status}");
        }
    }
    Ok(())
}

#[test]
fn an_open_listener_serves_only_its_open_prefixes() -> Result<()> {
    let cluster = SecureCluster::start(&[
        "--edge-routers=2",
        r#"--set=node.edge-0.open_listeners=["ndn"]"#,
        r#"--set=node.edge-0.open_prefixes=["/port"]"#,
    ])?;
    cluster
        .send_request(EDGE, CALL, &cluster.credentials.read_admin_token()?)?
        .into_result()?;
    let params = build_ocr_params(1, 1).to_string();
    let RawDevice(mut open) = RawDevice::connect(&cluster.local, EDGE)?;
    assert_eq!(exchange_interest(&mut open, OCR_FUNCTION, &params)?, None);
    assert_eq!(
        exchange_interest(&mut open, FAULT_FUNCTION, "{}")?,
        Some(ErrorCode::Forbidden)
    );

    assert_eq!(
        cluster
            .send_request(EDGE, &format!("POST /v1/call{OCR_FUNCTION}"), "")?
            .status,
        401
    );
    let RawDevice(mut secured) = RawDevice::connect(&cluster.local, "edge-1")?;
    assert!(exchange_interest(&mut secured, OCR_FUNCTION, &params).is_err());
    Ok(())
}
