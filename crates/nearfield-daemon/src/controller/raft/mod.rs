//! The replicated log: openraft with Nearfield's storage, network and state machine.

mod catch_up;
mod compaction;
mod endpoint;
mod format_1;
mod format_2;
mod log_store;
mod network;
mod rpc;
mod state_file;
mod state_machine;

use std::sync::Arc;

use nearfield_membership::{ClusterMap, Command};
use openraft::{Config, EmptyNode, SnapshotPolicy};

pub use self::catch_up::{catch_up_with_peers, check_replacement};
pub use self::compaction::compact_log;
pub use self::endpoint::{ControllerEndpoint, Job, RaftAdapter};
pub use self::network::{Network, RPC_TIMEOUT};
pub use self::rpc::{Rpc, RpcRequest, RpcResponse};
pub use self::state_file::StateFile;
pub use self::state_machine::StateMachine;

openraft::declare_raft_types!(
    /// A Raft node's identifier is the controller's name; the cluster file has its address.
    pub Types: D = Command, R = (), NodeId = String, Node = EmptyNode
);

pub type Raft = openraft::Raft<Types, StateMachine>;
pub type Vote = openraft::alias::VoteOf<Types>;
pub type LogId = openraft::alias::LogIdOf<Types>;
type Entry = openraft::alias::EntryOf<Types>;
type SnapshotMeta = openraft::alias::SnapshotMetaOf<Types>;
type SnapshotData = Option<Arc<ClusterMap>>;
pub type Snapshot = openraft::alias::SnapshotOf<Types, SnapshotData>;

pub fn create_config() -> Config {
    Config {
        heartbeat_interval: 200,
        election_timeout_min: 600,
        election_timeout_max: 1000,
        enable_pre_vote: Some(true),
        // Every write saves the whole log, so it is kept short.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(16),
        max_in_snapshot_log_to_keep: 8,
        // A controller may return with a shorter log than it acknowledged; see `catch_up`.
        allow_log_reversion: Some(true),
        ..Config::default()
    }
}
