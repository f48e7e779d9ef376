//! The `[compute]` table of the cluster file.

use std::path::PathBuf;
use std::time::Duration;

use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{HostLockId, Launch, NodeDescriptor};
use nearfield_wire::config::{InvalidKey, require};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::transfer::WorkSpawner;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ComputeSettings {
    /// Concurrent executions of short functions on each node.
    pub slots: u32,
    /// Concurrent executions of long functions on each node.
    pub long_slots: u32,
    /// Requests that may wait for each short slot.
    pub queue_per_slot: u32,
    /// Requests that may wait for each long slot.
    pub long_queue_per_slot: u32,
    /// Identities that a node may have pending, in any phase.
    pub max_pending_identities: usize,
    /// Memory for large parameters and blobs. It applies once to transfers in progress and once to
    /// the complete inputs of pending requests.
    pub input_memory_bytes: u64,
    /// Memory for large results. It applies once to those being hashed and once to those that
    /// routers have not yet pulled.
    pub result_memory_bytes: u64,
    /// The total size of a replica's pending jobs. Each counts as its inputs and 64 KiB.
    pub submission_memory_bytes: u64,
    /// Memory for blobs that later requests may name again.
    pub blob_cache_bytes: u64,
    /// Idle workers above their function's `min_workers` stop while less than this percentage of the
    /// host's memory, or of the node's cgroup limit, is available.
    pub memory_reserve_percent: u8,
    /// Whether functions are kept from the credentials and the stores, and their daemons from
    /// outliving a killed node.
    pub sandbox: bool,
    /// Holds the files that functions name in `secrets`. The sandbox hides it.
    pub secrets_directory: Option<PathBuf>,
    /// How long a short function's claim and store wait for two replicas before they ask the third.
    /// Zero asks all three at once, which costs CPU. See journal/hedged-quorums.md.
    #[serde(with = "humantime_serde")]
    pub hedge_delay: Duration,
    /// The most that a node sends, and the most that it receives, in bulk copies of results.
    pub repair_bytes_per_second: u64,
}

impl Default for ComputeSettings {
    fn default() -> Self {
        Self {
            slots: 8,
            long_slots: 4,
            queue_per_slot: 8,
            long_queue_per_slot: 2,
            max_pending_identities: 16_384,
            input_memory_bytes: 512 << 20,
            result_memory_bytes: 512 << 20,
            submission_memory_bytes: 512 << 20,
            blob_cache_bytes: 128 << 20,
            memory_reserve_percent: 10,
            sandbox: true,
            secrets_directory: None,
            hedge_delay: Duration::from_millis(4),
            repair_bytes_per_second: 256 << 20,
        }
    }
}

impl ComputeSettings {
    pub fn validate(&self) -> Result<(), InvalidKey> {
        require(
            self.memory_reserve_percent <= 100,
            "memory_reserve_percent",
            "must be from 0 to 100",
        )?;
        require(
            self.sandbox || self.secrets_directory.is_none(),
            "secrets_directory",
            "needs compute.sandbox = true, since every function could otherwise read every secret",
        )?;
        // Commands copy the cluster file to other directories and hosts.
        require(
            (self.secrets_directory.as_ref())
                .is_none_or(|path| path.is_absolute() && path.parent().is_some()),
            "secrets_directory",
            "must be the absolute path of a directory that holds only secrets",
        )?;
        let largest_input_bytes = (MAX_PARAMS_BYTES + MAX_BLOB_BYTES) as u64;
        [
            ("slots", self.slots.into(), 1),
            ("long_slots", self.long_slots.into(), 1),
            (
                "repair_bytes_per_second",
                self.repair_bytes_per_second,
                1 << 20,
            ),
            (
                "max_pending_identities",
                self.max_pending_identities as u64,
                1,
            ),
            (
                "input_memory_bytes",
                self.input_memory_bytes,
                largest_input_bytes,
            ),
            (
                "result_memory_bytes",
                self.result_memory_bytes,
                MAX_BLOB_BYTES as u64,
            ),
        ]
        .into_iter()
        .try_for_each(|(key, value, minimum)| {
            require(
                value >= minimum,
                key,
                format_args!("must be at least {minimum}"),
            )
        })
    }
}

#[derive(Clone, Debug)]
pub struct ComputeConfig {
    pub descriptor: NodeDescriptor,
    /// The site whose map the node follows.
    pub site: String,
    /// The names of the controllers. The driver dials them, and the zone routers of the node's zone.
    pub controllers: Vec<String>,
    pub launch: Launch,
    /// The node's locks from earlier boots of this host.
    pub dead_host_locks: Vec<HostLockId>,
    pub settings: ComputeSettings,
    /// Versions without files, which the node installs at once in this order, and proposes. A driver
    /// adds others with [`ComputeNode::install_version`](crate::ComputeNode::install_version).
    pub functions: Vec<FunctionConfig>,
    pub seed: u64,
    /// Without it, the node assembles and hashes large content itself.
    pub work_spawner: Option<WorkSpawner>,
}
