//! The `[store]` table of the cluster file.

use serde::{Deserialize, Serialize};

use crate::InvalidKey;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreSettings {}

impl StoreSettings {
    pub(crate) fn validate(&self) -> Result<(), InvalidKey> {
        Ok(())
    }
}
