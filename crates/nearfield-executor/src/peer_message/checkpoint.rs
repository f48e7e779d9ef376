//! The parts in which a checkpoint travels between nodes.

use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::ClusterMap;
use nearfield_wire::{Identity, Selector};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CheckpointHeader {
    pub identity: Identity,
    /// That of the executor at the report. Later deletions apply to the checkpoint.
    pub map_version: u64,
    /// How long the function had run.
    pub runtime: Duration,
    /// How long a node keeps the checkpoint unless it is discarded.
    pub lifetime: Duration,
}

impl CheckpointHeader {
    /// A checkpoint has neither an outcome's class nor its date, so those conditions are ignored.
    pub fn is_deleted(&self, map: &ClusterMap) -> bool {
        let deletions = map.get_deletions().iter().rev();
        deletions
            .take_while(|deletion| deletion.number > self.map_version)
            .any(|deletion| {
                let selector = Selector {
                    version: deletion.selector.version.clone(),
                    params_sha256: deletion.selector.params_sha256,
                    ..Selector::new(deletion.selector.function.clone())
                };
                selector.matches(self.identity.as_ref(), Some(0))
            })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointSegment {
    pub header: CheckpointHeader,
    /// It goes from a replica to a node that claims a last attempt, not from the executor to a replica.
    pub is_for_rerun: bool,
    pub offset: usize,
    pub total_length: usize,
    pub bytes: Bytes,
}
