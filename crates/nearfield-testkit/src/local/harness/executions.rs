//! The logs that functions write when they start, which do not depend on the system's counters.

use anyhow::{Context, Result};
use nearfield_wire::{Role, compute_sha256};
use serde::Deserialize;

use super::LocalCluster;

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

impl LocalCluster {
    /// Returns every execution that has started, in time order.
    pub fn read_executions(&self) -> Result<Vec<Execution>> {
        let config = self.load_config()?;
        let mut executions = Vec::new();
        for node in config.list_nodes(Role::Compute) {
            let path = config
                .get_executions_directory()
                .join(format!("{}.jsonl", node.name));
            if !path.exists() {
                continue;
            }
            let content = std::fs::read_to_string(&path)?;
            // A line without its terminator is still being written.
            for line in content
                .split_inclusive('\n')
                .filter(|line| line.ends_with('\n'))
            {
                let execution = serde_json::from_str(line)
                    .with_context(|| format!("invalid line in {}", path.display()))?;
                executions.push(Execution {
                    node: node.name.clone(),
                    ..execution
                });
            }
        }
        executions.sort_by_key(|execution| execution.unix_us);
        Ok(executions)
    }

    /// Returns the executions of the JSON `params`, in time order.
    pub fn find_executions(&self, params: &str) -> Result<Vec<Execution>> {
        let params_sha256 = compute_params_sha256(params)?;
        let mut executions = self.read_executions()?;
        executions.retain(|execution| execution.params_sha256 == params_sha256);
        Ok(executions)
    }
}
