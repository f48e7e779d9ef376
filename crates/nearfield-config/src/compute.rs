//! The `[compute]` table of the cluster file.

use serde::{Deserialize, Serialize};

use crate::{InvalidKey, require};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ComputeSettings {
    /// Concurrent executions of short functions on each node.
    pub slots: u32,
    /// Concurrent executions of long functions on each node.
    pub long_slots: u32,
}

impl Default for ComputeSettings {
    fn default() -> Self {
        Self {
            slots: 8,
            long_slots: 4,
        }
    }
}

impl ComputeSettings {
    pub(crate) fn validate(&self) -> Result<(), InvalidKey> {
        require(self.slots > 0, "slots", "must be at least 1")?;
        require(self.long_slots > 0, "long_slots", "must be at least 1")
    }
}
