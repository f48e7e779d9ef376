//! The `[control]` table of the cluster file.

use nearfield_wire::config::{InvalidKey, require};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ControlSettings(pub nearfield_membership::ControlSettings);

impl ControlSettings {
    pub(crate) fn validate(&self) -> Result<(), InvalidKey> {
        require(
            self.0.copyset_width >= 2,
            "copyset_width",
            "must be at least 2",
        )?;
        require(
            self.0.max_moves_per_node >= 1,
            "max_moves_per_node",
            "must be at least 1",
        )
    }
}
