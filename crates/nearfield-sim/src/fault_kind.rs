//! The kinds of fault, and the protocol steps at which one can be injected.

use nearfield_replication::MessageKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    /// The process dies and its supervisor survives.
    Crash,
    /// The compute processes that do not replicate one shard die, and their supervisors survive.
    CoordinatorCrash,
    /// The process and its supervisor die.
    Kill,
    /// The host falls silent, loses unsynced writes and reboots.
    PowerLoss,
    /// Every node loses power at once.
    SitePowerLoss,
    Pause,
    /// Two replicas of one shard are lost for longer than a lease.
    TwoReplicaLoss,
    /// Each replica of one shard has another fault.
    ReplicaFaults,
    /// SIGTERM, followed by a restart.
    Drain,
    /// SIGTERM for one replica of a shard, which moves the shard while it serves.
    ReplicaDrain,
    /// A request crashes every node that runs it.
    CrashingRequest,
    /// The targets lose both directions to all other hosts.
    Partition,
    /// The targets lose one direction to all other hosts.
    OneWayPartition,
    /// A few links among an executor and its replicas lose one direction.
    OneWayLink,
    /// The targets lose a random subset of their directed paths.
    PartialPartition,
    /// The targets lose only the controllers, so their leases depend on their witnesses.
    ControllerPartition,
    /// Connections stall, and some reconnect before their delayed frames arrive.
    Reconnection,
    /// Some segments between any two hosts wait for a retransmission.
    PacketLoss,
    SlowDisk,
    FullDisk,
    WriteError,
    /// Half of the syncs fail.
    FailedSync,
    /// The disk is restored from a backup.
    OldDisk,
    EmptyDisk,
    /// Some results on the disk become unreadable.
    DamagedResults,
    /// Every controller restarts with an old or empty disk, sometimes together with every other node.
    OldControllerDisks,
    /// The disk is lost, and an operator removes the node with `--force`.
    ForcedRemoval,
    /// An operator resets identities in any state, which must change no result.
    Reset,
    /// An operator deletes the outcomes of a few identities.
    Delete,
    LeaderChange,
    Join,
    Remove,
}

impl FaultKind {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

/// A protocol step after which the next few messages decide whether work is lost or repeated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trigger {
    UploadStart,
    ExecutionStart,
    ExecutionEnd,
    Seal,
    /// A message of the Replica channel arrives.
    Message(MessageKind),
    /// A disk completes a sync, which its process has yet to handle.
    Sync,
    /// A device receives the first outcome of an identity.
    FirstReply,
    /// The same, while one replica lacks that outcome.
    ReplyWithTwoCopies,
}
