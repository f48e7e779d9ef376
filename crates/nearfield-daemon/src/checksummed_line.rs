//! The line format of the files that `restore` and compute nodes read after a backup.

use anyhow::ensure;
use nearfield_wire::compute_sha256;
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHECKSUM_BYTES: usize = 8;

/// Encodes `value` as the line `CHECKSUM JSON`. Without the checksum, damage could widen a deletion.
pub fn encode_checksummed_line(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("logged types have text keys");
    format!("{} {json}\n", compute_checksum(&json))
}

pub fn decode_checksummed_line<T: DeserializeOwned>(line: &str) -> anyhow::Result<T> {
    let (checksum, json) = line.trim().split_once(' ').unwrap_or_default();
    ensure!(checksum == compute_checksum(json), "checksum mismatch");
    Ok(serde_json::from_str(json)?)
}

fn compute_checksum(json: &str) -> String {
    hex::encode(&compute_sha256(json.as_bytes())[..CHECKSUM_BYTES])
}
