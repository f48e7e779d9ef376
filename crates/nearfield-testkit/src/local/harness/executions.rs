//! The logs that functions write when they start, which do not depend on the system's counters.

use anyhow::Result;
use nearfield_wire::compute_sha256;
use serde::Deserialize;

/// One line of `executions/NODE.jsonl`.
#[derive(Clone, Debug, Deserialize)]
pub struct Execution {
    #[serde(skip)]
    pub node: String,
    pub function: String,
    pub params_sha256: String,
    pub execution_id: String,
    pub pid: u32,
    pub unix_us: u64,
}

/// Computes the hexadecimal SHA-256 of the canonical form of the JSON `params`.
pub fn compute_params_sha256(params: &str) -> Result<String> {
    Ok(hex::encode(compute_sha256(
        &nearfield_wire::canonical::canonicalize_json(params.as_bytes())?,
    )))
}
