//! The execution log, and the result fields that every stand-in shares.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use nearfield_membership::function::FunctionConfig;
use serde_json::json;
use sha2::{Digest, Sha256};

use super::{ExecutionPlan, Planner};

pub(crate) struct StandInHost {
    execution_log: File,
    function_json: String,
    node_json: String,
    pid: u32,
    max_runtime: Duration,
}

impl StandInHost {
    pub fn open(node_name: &str, config: &FunctionConfig, log_path: &Path) -> io::Result<Self> {
        if let Some(directory) = log_path.parent() {
            fs::create_dir_all(directory)?;
        }
        Ok(Self {
            execution_log: File::options().append(true).create(true).open(log_path)?,
            function_json: json!(config.name).to_string(),
            node_json: json!(node_name).to_string(),
            pid: std::process::id(),
            max_runtime: config.max_runtime,
        })
    }

    /// Logs the start of an execution, and returns its plan with the shared fields in the answer.
    pub(super) fn begin_execution(
        &self,
        params: &[u8],
        plan_execution: Planner,
    ) -> Result<ExecutionPlan, String> {
        let unix_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        let digest = Sha256::digest(params);
        let shared_members = format!(
            r#""params_sha256":"{digest:x}","execution_id":"{:032x}""#,
            rand::random::<u128>()
        );
        let Self {
            function_json,
            node_json,
            pid,
            max_runtime,
            ..
        } = self;
        // One write per line: appends are atomic, and the line survives a crash of the process.
        let line = format!(
            "{{\"function\":{function_json},{shared_members},\"pid\":{pid},\"unix_us\":{unix_us}}}\n"
        );
        if let Err(error) = (&self.execution_log).write_all(line.as_bytes()) {
            tracing::warn!(%error, "cannot append to the execution log");
        }

        let mut plan = plan_execution(params, &digest.into())?;
        if plan.runtime + plan.stall_duration > *max_runtime {
            return Err(format!(
                "the input needs more than the max_runtime of {max_runtime:?}"
            ));
        }
        plan.answer = plan
            .answer
            .map(|answer| format!(r#"{{{shared_members},"node":{node_json},{answer}}}"#));
        Ok(plan)
    }
}
