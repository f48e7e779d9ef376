use std::io::{Read, Write};

use anyhow::Result;
use nearfield_testkit::local::harness::{HttpReply, LocalCluster, wait_until};
use nearfield_wire::compute_sha256;
use nearfield_wire::limits::MAX_BLOB_BYTES;
use rand::{RngCore, SeedableRng};
use serde_json::json;

use crate::support::*;

const ECHO_FUNCTION: &str = "/test/echo-blobs";
const CONTENT_TYPE: &str = "Content-Type: multipart/form-data; boundary=test-boundary";

fn encode_parts(parts: &[(&str, &[u8])]) -> Vec<u8> {
    let mut body = Vec::new();
    for (name, content) in parts {
        body.extend(
            format!("--test-boundary\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n")
                .bytes(),
        );
        body.extend_from_slice(content);
        body.extend(b"\r\n");
    }
    body.extend(b"--test-boundary--\r\n");
    body
}

fn post_parts(cluster: &LocalCluster, parts: &[(&str, &[u8])]) -> Result<HttpReply> {
    read_reply(send_call(
        cluster,
        ECHO_FUNCTION,
        &[CONTENT_TYPE],
        encode_parts(parts),
    )?)
}

fn post_chunks(cluster: &LocalCluster, body: &[u8], chunk_bytes: usize) -> Result<HttpReply> {
    let head = format!(
        "POST /v1/call{ECHO_FUNCTION} HTTP/1.1\r\nHost: localhost\r\n{CONTENT_TYPE}\r\nTransfer-Encoding: chunked\r\n\r\n"
    );
    let mut request = head.into_bytes();
    for chunk in body.chunks(chunk_bytes).chain([&[][..]]) {
        request.extend([format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
    }
    let mut stream = connect_to_edge(cluster)?;
    stream.write_all(&request)?;
    read_reply(stream)
}

/// Returns parameters that name one blob, and the blob.
fn create_input(byte_count: usize) -> (Vec<u8>, Vec<u8>) {
    let mut blob = vec![0; byte_count];
    rand::rngs::SmallRng::seed_from_u64(1).fill_bytes(&mut blob);
    (
        json!({"blobs": [hex::encode(compute_sha256(&blob))]})
            .to_string()
            .into(),
        blob,
    )
}

#[test]
fn blobs_up_to_the_limit_reach_the_function_intact() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for byte_count in [0, 300, 200_000, MAX_BLOB_BYTES] {
        let (params, blob) = create_input(byte_count);
        let corrupt = post_parts(&cluster, &[("params", &params), ("blob", b"other bytes")])?;
        assert_failure(&corrupt, 424, "missing-blob", r#""retryable":true"#);

        let reply = post_parts(&cluster, &[("image", &blob), ("params", &params)])?;
        assert_eq!(reply.status, 200, "{}", reply.get_text());
        assert!(reply.body == blob, "the echo of {byte_count} bytes differs");
        let without_upload = post_parts(&cluster, &[("params", &params)])?;
        assert!(
            without_upload.body == blob,
            "the saved result of {byte_count} bytes differs"
        );
    }

    let half = vec![0; MAX_BLOB_BYTES / 2 + 1];
    assert_failure(
        &post_parts(&cluster, &[("a", &half), ("b", &half)])?,
        413,
        "too-large",
        "blobs",
    );
    assert_failure(
        &post_parts(&cluster, &[("blob", &b""[..]); 5000])?,
        413,
        "too-large",
        "4096 blobs",
    );
    assert_failure(
        &post_parts(&cluster, &[("blob", b"")])?,
        400,
        "invalid-params",
        "exactly one part",
    );
    assert_failure(
        &post_parts(&cluster, &[("params", &b"{}"[..]); 2])?,
        400,
        "invalid-params",
        "exactly one part",
    );
    let truncated = send_call(
        &cluster,
        ECHO_FUNCTION,
        &[CONTENT_TYPE],
        &encode_parts(&[("params", &[b' '; 100])])[..100],
    )?;
    assert_failure(&read_reply(truncated)?, 400, "invalid-params", "multipart");
    Ok(())
}

#[test]
fn uploads_past_the_memory_limit_are_busy_until_space_returns() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_pending_bytes=1000000"])?;
    let (params, blob) = create_input(600_000);
    let upload = || post_parts(&cluster, &[("params", &params), ("blob", &blob)]);

    let mut stalled = connect_to_edge(&cluster)?;
    stalled.write_all(b"POST /v1/call/test/fault HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000\r\nExpect: 100-continue\r\n\r\n")?;
    let mut interim_status = [0; 12];
    stalled.read_exact(&mut interim_status)?;
    assert_eq!(&interim_status, b"HTTP/1.1 100");

    let refused = upload()?;
    assert_failure(&refused, 429, "busy", "max_pending_bytes");
    assert_eq!(refused.get_header("Retry-After"), Some("1"));
    cluster.call(EDGE, FAULT_FUNCTION, "{}")?.into_result()?;

    drop(stalled);
    wait_until("the upload is accepted", TIMEOUT, || {
        Ok(upload()?.body == blob)
    })
}

#[test]
fn a_body_may_be_split_at_any_byte() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let (params, blob) = create_input(20);
    let body = encode_parts(&[("params", &params), ("blob", &blob)]);
    for chunk_bytes in 1..=body.len() {
        assert_eq!(
            post_chunks(&cluster, &body, chunk_bytes)?.body,
            blob,
            "chunks of {chunk_bytes} bytes"
        );
    }
    Ok(())
}

#[test]
fn large_chunked_bodies_arrive_intact_while_other_uploads_are_stalled() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let head = format!(
        "POST /v1/call{ECHO_FUNCTION} HTTP/1.1\r\nHost: localhost\r\n{CONTENT_TYPE}\r\nContent-Length: 4000000\r\n\r\n"
    );
    let incomplete_body = &encode_parts(&[("blob", &vec![0; 3_000_000])])[..3_000_000];
    let mut stalled_streams = Vec::new();
    // This exceeds the number of threads that parse bodies.
    for _ in 0..10 {
        let mut stream = connect_to_edge(&cluster)?;
        stream.write_all(&[head.as_bytes(), incomplete_body].concat())?;
        stalled_streams.push(stream);
    }
    // The first batch ends just after 1 MiB, in a different section of each body.
    for (blob_bytes, chunk_bytes) in [
        (5_000_000, 70_001),
        ((1 << 20) - 100, 17),
        ((1 << 20) - 220, 17),
    ] {
        let (params, blob) = create_input(blob_bytes);
        let body = encode_parts(&[("blob", &blob), ("params", &params)]);
        let reply = post_chunks(&cluster, &body, chunk_bytes)?;
        assert!(reply.body == blob, "the echo of {blob_bytes} bytes differs");
    }
    Ok(())
}

#[test]
fn reply_does_not_depend_on_whether_the_first_blob_is_the_named_one() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let other = &vec![7; 4_000_000][..];
    for index in 0..4 {
        let (params, blob) = create_input(5_000_000 + index);
        let (params_part, blob_part) = (("params", &params[..]), ("blob", &blob[..]));
        let corrupt = post_parts(&cluster, &[params_part, ("blob", other)])?;
        assert_failure(&corrupt, 424, "missing-blob", r#""retryable":true"#);

        let mut body = match index {
            0 => encode_parts(&[params_part, ("other", other), blob_part]),
            1 => encode_parts(&[params_part, blob_part, ("other", other)]),
            _ => encode_parts(&[params_part, blob_part]),
        };
        if index == 2 {
            body.truncate(body.len() - "\r\n".len());
        }
        let reply = read_reply(send_call(&cluster, ECHO_FUNCTION, &[CONTENT_TYPE], body)?)?;
        assert_eq!(reply.status, 200, "body {index}: {}", reply.get_text());
        assert!(reply.body == blob, "the echo of body {index} differs");
    }
    Ok(())
}

#[test]
fn further_crops_of_a_frame_need_no_upload() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for byte_count in [60_000, 2_000_000] {
        let (params, frame) = create_input(byte_count);
        let first = post_parts(&cluster, &[("params", &params), ("blob", &frame)])?;
        let timing = first.get_header("Server-Timing").unwrap_or_default();
        let was_attached = timing.contains("upload;dur=0.000");
        assert_eq!(was_attached, byte_count == 60_000, "{timing}");
        // Enough crops to reach compute nodes that have never had the frame.
        for crop in 0..12 {
            let params = json!({"blobs": [hex::encode(compute_sha256(&frame))], "crop": crop});
            let reply = post_parts(&cluster, &[("params", params.to_string().as_bytes())])?;
            assert!(reply.body == frame, "crop {crop}: status {}", reply.status);
        }
    }
    Ok(())
}
