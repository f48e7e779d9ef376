//! A snapshot of a node's load and counters. The serialized fields are part of `GET /v1/status`.

use std::collections::BTreeMap;

use nearfield_membership::ClusterMap;
use nearfield_wire::{Identity, Time};
use serde::{Deserialize, Serialize};

use crate::iter_published_packages;

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub short_slots: SlotUsage,
    pub long_slots: SlotUsage,
    /// Pending identities, in any phase.
    pub job_count: usize,
    /// Submitted jobs that the node has as a replica, or has reserved capacity for.
    pub submission_count: usize,
    /// Bytes of inputs and results that pending work holds.
    pub transfer_bytes: u64,
    /// The memory of the checkpoints that the node keeps for reruns.
    pub checkpoint_bytes: u64,
    pub counters: Counters,
    pub executions: Vec<RunningExecution>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SlotUsage {
    pub used: u64,
    pub total: u64,
    pub queued: u64,
}

/// Counts since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub requests: u64,
    pub executions_started: u64,
    /// Executions with an attempt number above 1.
    pub reruns: u64,
    /// Jobs that an outcome saved earlier has answered.
    pub storage_hits: u64,
    /// Requests that joined a job on this node or an execution on another.
    pub merged: u64,
    pub busy: u64,
    pub failures: u64,
    pub identity_mismatches: u64,
    /// Queued jobs that were dropped because their callers had left.
    pub abandoned: u64,
    /// Queued jobs that were forwarded to another node's idle worker.
    pub handoffs: u64,
}

#[derive(Clone, Debug)]
pub struct RunningExecution {
    pub identity: Identity,
    pub attempt: u8,
    pub started_at: Time,
    pub fraction: Option<f32>,
}

/// The packages that need copies, as one node knows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RedundancyStatus {
    /// The version of the cluster map that the rest reflects.
    pub map_version: u64,
    /// Names a version of each package in the map, by hexadecimal digest.
    pub published_packages: BTreeMap<String, String>,
}

impl RedundancyStatus {
    pub(crate) fn new(map: &ClusterMap) -> Self {
        let packages = iter_published_packages(map).map(|(function, version, digest)| {
            (
                hex::encode(digest),
                format!("version {version} of {function}"),
            )
        });
        Self {
            map_version: map.get_version(),
            published_packages: packages.collect(),
        }
    }
}
