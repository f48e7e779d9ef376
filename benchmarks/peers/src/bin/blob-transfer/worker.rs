//! A persistent worker that receives or produces large content, and does no other work.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;

use anyhow::Result;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use crate::content::{get_content, update_checksum};

pub const FUNCTION: &str = "/bench/transfer";
/// It returns as soon as its node has verified the blob.
pub const BUILT_IN_FUNCTION: &str = "/bench/upload";

#[derive(Deserialize)]
struct WorkerRequest {
    id: u64,
    blobs: Vec<BlobHeader>,
    params: Params,
}

#[derive(Deserialize)]
struct BlobHeader {
    length: usize,
}

#[derive(Deserialize)]
struct Params {
    index: usize,
    result_bytes: Option<usize>,
    #[serde(default)]
    rows: Vec<IgnoredAny>,
}

/// Returns a functions file in which `executable` is the worker.
pub fn declare_functions(executable: &Path) -> String {
    format!(
        r#"
        [[function]]
        name = "{FUNCTION}"
        version = "1"
        kind = "worker"
        command = [{executable:?}, "--worker"]
        blobs = ["image"]

        [[function]]
        name = "{BUILT_IN_FUNCTION}"
        version = "1"
        kind = "fault"
        blobs = ["image"]
        "#
    )
}

/// Returns the result of a call without `result_bytes`, which describes the inputs that arrived.
pub fn describe_inputs(index: usize, row_count: usize, blob_checksum: u64) -> Vec<u8> {
    format!("{index} {row_count} {blob_checksum}").into()
}

pub fn serve_requests() -> Result<()> {
    let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let (mut reader, mut writer) = (BufReader::new(&socket), &socket);
    let (mut line, mut buffer) = (Vec::new(), vec![0; 256 << 10]);
    // The first use generates the content.
    get_content(0, 0);
    writer.write_all(b"{\"type\":\"ready\",\"protocol\":1}\n")?;
    while reader.read_until(b'\n', &mut line)? > 0 {
        let WorkerRequest { id, blobs, params } = serde_json::from_slice(&line)?;
        line.clear();
        let mut checksum = 0;
        for BlobHeader { length } in blobs {
            for offset in (0..length).step_by(buffer.len()) {
                let chunk_length = buffer.len().min(length - offset);
                reader.read_exact(&mut buffer[..chunk_length])?;
                checksum = update_checksum(checksum, &buffer[..chunk_length]);
            }
        }
        let result = match params.result_bytes {
            Some(size) => get_content(params.index, size),
            None => &describe_inputs(params.index, params.rows.len(), checksum),
        };
        let header = json!({"type": "result", "id": id, "length": result.len()});
        writer.write_all(format!("{header}\n").as_bytes())?;
        writer.write_all(result)?;
    }
    Ok(())
}
