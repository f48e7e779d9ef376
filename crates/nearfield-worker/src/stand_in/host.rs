//! The execution log's lines, and the result fields that every stand-in shares.

use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use nearfield_membership::function::FunctionConfig;
use serde_json::json;
use sha2::{Digest, Sha256};

use super::execution_log::ExecutionLog;
use super::{ExecutionPlan, Planner};

pub(crate) struct StandInHost {
    execution_log: Mutex<ExecutionLog>,
    function_json: String,
    node_json: String,
    pid: u32,
    max_runtime: Duration,
}

impl StandInHost {
    pub fn open(node_name: &str, config: &FunctionConfig, log_path: &Path) -> io::Result<Self> {
        Ok(Self {
            execution_log: ExecutionLog::open(log_path)?.into(),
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
            r#""params_sha256":"{}","execution_id":"{:032x}""#,
            hex::encode(digest),
            rand::random::<u128>()
        );
        let Self {
            function_json,
            node_json,
            pid,
            max_runtime,
            ..
        } = self;
        let line = format!(
            "{{\"function\":{function_json},{shared_members},\"pid\":{pid},\"unix_us\":{unix_us}}}\n"
        );
        if let Err(error) =
            (self.execution_log.lock().expect("no holder panics")).append_line(&line)
        {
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
