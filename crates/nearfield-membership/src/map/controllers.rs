//! The controllers, as compute nodes learn them without a new cluster file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ControllerSet {
    /// The map version that introduced this set, or 0 if none has been published.
    pub since_version: u64,
    /// The `host:port` of each voting controller, by name.
    pub addresses: BTreeMap<String, String>,
}
