//! A function that stalls, fails or crashes its node on request. It exists only where a functions
//! file declares `kind = "fault"`.

use std::time::Duration;

use nearfield_wire::limits::MAX_BLOB_BYTES;
use serde::Deserialize;

use super::{ExecutionPlan, deserialize_params};

/// Leaves room for the result's other fields.
const MAX_PADDING_BYTES: usize = MAX_BLOB_BYTES - 1024;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Params {
    run_ms: u32,
    stall_ms: u32,
    then: ExecutionResult,
    /// The length of the result's `padding` field.
    result_bytes: usize,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ExecutionResult {
    #[default]
    Result,
    Error,
    Crash,
}

pub(crate) fn plan_execution(params: &[u8], _digest: &[u8; 32]) -> Result<ExecutionPlan, String> {
    let params: Params = deserialize_params(params)?;
    if params.result_bytes > MAX_PADDING_BYTES {
        return Err(format!(
            "invalid parameters: `result_bytes` exceeds {MAX_PADDING_BYTES}"
        ));
    }
    Ok(ExecutionPlan {
        runtime: Duration::from_millis(params.run_ms.into()),
        stall_duration: Duration::from_millis(params.stall_ms.into()),
        should_crash_node: params.then == ExecutionResult::Crash,
        answer: match params.then {
            ExecutionResult::Result => Ok(format!(
                r#""padding":"{}""#,
                "x".repeat(params.result_bytes)
            )),
            ExecutionResult::Error | ExecutionResult::Crash => {
                Err("the parameters requested an error".into())
            }
        },
    })
}
