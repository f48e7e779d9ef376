//! The bulk copies of results that nodes report.

use nearfield_replication::RepairProgress;
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Repair {
    pub node: String,
    #[serde(flatten)]
    pub progress: RepairProgress,
    pub remaining_seconds: Option<u64>,
}

impl Repair {
    pub fn new(node: &str, progress: RepairProgress) -> Self {
        Self {
            node: node.into(),
            progress,
            remaining_seconds: progress
                .estimate_remaining_time()
                .map(|time| time.as_secs()),
        }
    }
}
