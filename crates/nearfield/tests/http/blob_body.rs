//! Calls whose body is one blob.

use std::io::Write;

use anyhow::Result;
use nearfield_testkit::local::harness::{compute_params_sha256, send_post};
use nearfield_wire::compute_sha256;
use nearfield_wire::limits::MAX_BLOB_BYTES;
use serde_json::json;

use crate::support::*;

/// The parameters are `{"crop":"å+"}`.
const TARGET: &str = "/test/echo-blobs?blob=blobs&params=%7B%22crop%22:%22%C3%A5%2B%22%7D";

#[test]
fn every_method_gives_a_blob_body_the_identity_of_its_complete_parameters() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let address = cluster.get_node(EDGE)?.http_address;
    for blob in [vec![], b"{}".into(), vec![0x89; 3_000_000]] {
        let send_blob = |method| send_post(&address, &format!("/v1/{method}{TARGET}"), &blob);
        assert_failure(&send_blob("lookup")?, 404, "not-found", "");
        assert_failure(&send_blob("cancel")?, 404, "not-found", "");
        // A job that finishes before its acceptance is confirmed answers with its result.
        let submitted = send_blob("submit")?;
        let early_result = (submitted.status != 202).then_some(submitted);

        let params = json!({"crop": "å+", "blobs": hex::encode(compute_sha256(&blob))}).to_string();
        let without_blob = cluster.call(EDGE, "/test/echo-blobs", &params)?;
        let replies = [without_blob, send_blob("call")?, send_blob("lookup")?];
        for reply in replies.into_iter().chain(early_result) {
            assert_eq!(reply.status, 200, "{:.300}", reply.get_text());
            assert_eq!(
                reply.get_header("Nearfield-Params-Sha256"),
                Some(&*compute_params_sha256(&params)?)
            );
            assert!(reply.body == blob, "the echo of {} bytes", blob.len());
        }
    }
    Ok(())
}

#[test]
fn large_body_has_its_digest_however_it_is_split() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for (byte_count, chunk_bytes) in [(256 << 10, 4096), (262_145, 1000), (2_500_000, 300_000)] {
        let mut blob = vec![0; byte_count];
        rand::fill(&mut blob[..]);
        let head = format!(
            "POST /v1/call{TARGET} HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
        );
        let mut stream = connect_to_edge(&cluster)?;
        stream.write_all(head.as_bytes())?;
        for chunk in blob.chunks(chunk_bytes).chain([&[][..]]) {
            stream.write_all(
                &[format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat(),
            )?;
        }
        let reply = read_reply(stream)?;
        assert_eq!(reply.status, 200, "{:.300}", reply.get_text());
        assert!(reply.body == blob, "the echo of {byte_count} bytes");
    }
    Ok(())
}

#[test]
fn invalid_requests_are_refused_before_the_body_is_sent() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let form = "Content-Type: multipart/form-data; boundary=b";
    for (query, headers, message_part) in [
        ("params=%7B%7D", &[][..], "needs `blob`"),
        ("blob=", &[], "non-empty keys"),
        ("blob=a&blob=b", &[], "duplicate field `blob`"),
        ("blob=a&params=%7B", &[], "`params`: unexpected end"),
        ("blob=a&params=%7B%22a%22:1%7D", &[], "already has a value"),
        ("blob=a&params=%7B%22%E5%22:1%7D", &[], "invalid utf-8"),
        ("blob=a&params=%7B%22b%22:%22A+B%22%7D", &[], "write %2B"),
        ("blob=a", &[form], "not a multipart form"),
    ] {
        let stream = send_head(&cluster, &format!("/test/echo-blobs?{query}"), headers, 9)?;
        assert_failure(&read_reply(stream)?, 400, "invalid-params", message_part);
    }
    let oversized = send_head(&cluster, TARGET, &[], MAX_BLOB_BYTES + 1)?;
    assert_failure(&read_reply(oversized)?, 413, "too-large", "67108864");
    Ok(())
}
