//! The `[control]` table of the cluster file.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::DEFAULT_COPYSET_WIDTH;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControlSettings {
    /// The number of peers that each node shares shards with. It is read once, at bootstrap.
    pub copyset_width: usize,
    /// How long shards wait for a lost node before they move or recover without its disk.
    #[serde(with = "humantime_serde")]
    pub repair_delay: Duration,
    /// The number of copysets that may be moving to one node at a time.
    pub max_moves_per_node: usize,
}

impl Default for ControlSettings {
    fn default() -> Self {
        Self {
            copyset_width: DEFAULT_COPYSET_WIDTH,
            repair_delay: Duration::from_secs(60),
            max_moves_per_node: 2,
        }
    }
}
