//! What a run records about a first-seen image request, beside the record that the checks use.

use nearfield_checker::IdentityId;
use nearfield_client::{CallResult, Stage};
use serde::{Deserialize, Serialize};

use crate::bench::images::ImageSize;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageRecord {
    pub identity: IdentityId,
    pub size: ImageSize,
    /// `None` unless the request waited for an execution and got its result.
    pub execution: Option<ExecutionTimes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExecutionTimes {
    pub node: String,
    /// What the result reports for each of [`Stage::ALL`].
    pub stage_us: [u32; Stage::ALL.len()],
    /// When the worker replied, in Unix time on its machine.
    pub finished_us: u64,
}

impl ExecutionTimes {
    pub fn from_result(result: &CallResult) -> Option<Self> {
        #[derive(Deserialize)]
        struct Content {
            finished_us: u64,
        }

        if !result.source.is_execution() {
            return None;
        }
        let Content { finished_us } = serde_json::from_slice(&result.content).ok()?;
        let get_micros = |stage| result.stage_times.get_duration(stage).as_micros() as u32;
        Some(Self {
            node: result.node.clone(),
            stage_us: Stage::ALL.map(get_micros),
            finished_us,
        })
    }
}
