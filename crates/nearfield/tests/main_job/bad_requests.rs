//! Bad requests get a clear error. Dropping the cluster checks that no node has panicked.

use std::io::Write;
use std::net::Shutdown;

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{OCR_FUNCTION, build_ocr_params};
use nearfield_wire::canonical::MAX_PARAMS_BYTES;
use nearfield_wire::{ErrorCode, Role};

use crate::raw_device::{RawDevice, encode_interest};
use crate::{start_cluster, wait_for_empty_pits};

#[test]
fn bad_requests_get_the_same_error_over_http_and_ndn() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let too_deep = format!(r#"{{"v":{}"#, "[".repeat(100_000));
    let too_large = format!(r#"{{"v":"{}"}}"#, "x".repeat(MAX_PARAMS_BYTES));
    // One connection carries every case: a bad request must not end it.
    let mut device = RawDevice::connect(&cluster, "edge-0")?;
    for (function, params, status, code, expected_text) in [
        (
            OCR_FUNCTION,
            "[1]",
            400,
            ErrorCode::InvalidParams,
            "JSON object",
        ),
        (
            OCR_FUNCTION,
            r#"{"crop": {"x": }}"#,
            400,
            ErrorCode::InvalidParams,
            "offset 15 in field `crop.x`",
        ),
        (
            OCR_FUNCTION,
            r#"{"x": 1, "x": 2}"#,
            400,
            ErrorCode::InvalidParams,
            "duplicate key `x`",
        ),
        (
            OCR_FUNCTION,
            &too_deep,
            400,
            ErrorCode::InvalidParams,
            "deeper than 64",
        ),
        (OCR_FUNCTION, &too_large, 413, ErrorCode::TooLarge, "16"),
        (
            "/port/unknown",
            "{}",
            404,
            ErrorCode::UnknownFunction,
            "/port/unknown",
        ),
        ("/port", "{}", 404, ErrorCode::UnknownFunction, "/port"),
        (OCR_FUNCTION, "{}", 422, ErrorCode::FunctionError, "chunks"),
    ] {
        let reply = cluster.call("edge-0", function, params)?;
        assert_eq!(
            (reply.status, reply.get_error_code().as_deref()),
            (status, Some(code.as_str()))
        );
        assert!(
            reply.get_text().contains(expected_text),
            "{}",
            reply.get_text()
        );

        device.send_interest(function, params.as_bytes())?;
        let failure = device.read_reply()?.unwrap_err();
        assert_eq!((failure.code, failure.retryable), (code, false));
        assert!(failure.message.contains(expected_text), "{failure}");
    }
    wait_for_empty_pits(&cluster)
}

#[test]
fn corrupted_and_truncated_interests_crash_no_node() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let inventory = cluster.load_inventory()?;
    let valid = encode_interest(OCR_FUNCTION, b"{}");
    for index in 0..valid.len() {
        let mut corrupted = valid.clone();
        corrupted[index] = 0xff;
        for bytes in [&corrupted, &valid[..index]] {
            let RawDevice(mut stream) = RawDevice::connect(&cluster, "edge-0")?;
            stream.write_all(bytes)?;
            // The edge router may already have closed the connection, and may reset it.
            let _ = stream.shutdown(Shutdown::Write);
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    }

    // The last byte belongs to the parameters, which then differ from the digest in the name.
    let mut device = RawDevice::connect(&cluster, "edge-0")?;
    let mut frame = encode_interest(OCR_FUNCTION, b"{} ");
    *frame.last_mut().unwrap() = b'\n';
    device.0.write_all(&frame)?;
    assert_eq!(
        device.read_reply()?.unwrap_err().code,
        ErrorCode::InvalidParams
    );

    cluster
        .call("edge-0", OCR_FUNCTION, &build_ocr_params(1, 4).to_string())?
        .into_result()?;
    assert_eq!(cluster.load_inventory()?, inventory);
    wait_for_empty_pits(&cluster)
}

#[test]
fn a_request_without_a_route_is_unavailable() -> Result<()> {
    let cluster = start_cluster(&["--zones=1", "--compute-nodes=3"])?;
    for role in [Role::Compute, Role::ZoneRouter] {
        for node in cluster.list_nodes(role)? {
            cluster.apply_fault(FaultAction::Kill, &node.name)?;
        }
        let reply = cluster.call("edge-0", OCR_FUNCTION, &build_ocr_params(1, 4).to_string())?;
        assert_eq!(
            (reply.status, reply.get_error_code().as_deref()),
            (503, Some("unavailable")),
            "{role}"
        );
        assert_eq!(reply.parse_json()?["error"]["retryable"], true);
    }
    wait_for_empty_pits(&cluster)
}
