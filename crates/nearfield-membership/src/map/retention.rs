//! The retentions that have been lengthened. A replica that has yet to hear of that, or that has
//! already applied the shorter one, lets requests run again whose results other replicas still hold.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, Function};

/// A retention of results that has applied to those whose executors had a map version below `number`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormerRetention {
    /// The map version that replaced `retention` with a longer one.
    pub number: u64,
    pub function: String,
    pub version: String,
    pub retention: Duration,
}

impl ClusterMap {
    /// Returns the entries in ascending order, without those that a later, shorter one covers.
    pub fn get_former_retentions(&self) -> &[FormerRetention] {
        &self.former_retentions
    }

    /// Replaces the function `name`, and records each retention that `function` lengthens.
    pub(super) fn replace_function(&mut self, name: &str, function: &Arc<Function>) {
        let previous = self.functions.insert(name.to_owned(), function.clone());
        for old in previous.iter().flat_map(|previous| &previous.versions) {
            if let Some(retention) = old.retention
                && let Some(new) = function.find_version(&old.version)
                && new.retention.is_none_or(|longer| longer > retention)
            {
                self.former_retentions.retain(|earlier| {
                    earlier.function != name
                        || earlier.version != old.version
                        || earlier.retention < retention
                });
                self.former_retentions.push(FormerRetention {
                    number: self.version,
                    function: name.to_owned(),
                    version: old.version.clone(),
                    retention,
                });
            }
        }
    }
}
