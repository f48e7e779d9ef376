//! The messages on the control channel.
//!
//! A receiver ignores unknown fields. A new field needs `#[serde(default)]`, and a new variant is sent
//! only once the map has the protocol version that added it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::disk_position::DiskPosition;
use crate::map::{
    AgeCounter, ClusterId, ClusterMap, ControllerSet, FunctionVersion, HostLockId, Incarnation,
    Launch, MapDelta, MapPosition, NodeDescriptor, Step,
};

/// Says which incarnations wrote to a disk. It is stored with the replica's data, so that it is
/// lost or rolled back together with it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskLabel {
    pub cluster_id: ClusterId,
    pub node_name: String,
    pub generations: Vec<u32>,
}

/// A new process's request for an incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Registration {
    pub descriptor: NodeDescriptor,
    pub launch: Launch,
    /// The node's locks from earlier boots of this host.
    pub dead_host_locks: Vec<HostLockId>,
    pub disk_label: Option<DiskLabel>,
    /// The map on the node's disk.
    pub map_position: Option<MapPosition>,
    /// As in a [`Heartbeat`].
    pub outcome_position: Option<MapPosition>,
    /// The disk has no label, but the outcomes of a corrupt store.
    pub is_salvaged: bool,
    /// The disk's last incarnation, if it has exited after a drain. No controller may have heard of
    /// that.
    pub left_generation: Option<u32>,
    /// What the disk has stored.
    pub age_report: Option<AgeReport>,
}

impl Registration {
    pub(crate) fn get_disk_position(&self) -> Option<DiskPosition> {
        Some(DiskPosition {
            map: self.map_position?,
            outcomes: self.outcome_position,
        })
    }

    pub(crate) fn has_empty_disk(&self) -> bool {
        self.disk_label.is_none() && !self.is_salvaged
    }
}

/// What a node contributes to the value from which a new leader resumes the age counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AgeReport {
    /// Its reading is one that the epoch's leader has reached, or would have.
    Counter(AgeCounter),
    /// The last time at which a release up to 0.6.0 used the disk.
    WallClock {
        cluster_id: ClusterId,
        unix_seconds: u64,
        /// A second host's clock agreed.
        is_confirmed: bool,
    },
}

/// A node's contribution to `bootstrap --recover`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MapReport {
    /// `None` unless the node has registered.
    pub incarnation: Option<Incarnation>,
    /// The node's map, or before its registration the one on its disk.
    pub map: Option<Arc<ClusterMap>>,
    /// As in a [`Heartbeat`].
    pub outcome_position: Option<MapPosition>,
}

impl MapReport {
    pub(crate) fn get_disk_position(&self) -> Option<DiskPosition> {
        Some(DiskPosition {
            map: self.map.as_ref()?.get_position(),
            outcomes: self.outcome_position,
        })
    }
}

/// A version in a node's own functions file that the map lacks, or has with other settings.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionProposal {
    pub function: String,
    pub version: FunctionVersion,
    /// It is the function's first version in the file, and becomes active if none is.
    pub is_default: bool,
}

/// How far a node is with the current phase of a [`Rollout`](crate::Rollout).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RolloutReport {
    pub rollout_id: u64,
    /// Names the phase. The node has applied this map version.
    pub since_version: u64,
    /// One for each version that the phase waits for, in order.
    pub versions: Vec<VersionReadiness>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct VersionReadiness {
    /// The node is still fetching the files or installing the requirements.
    pub is_installing: bool,
    pub ready_workers: u32,
    /// 0 if the node does not run the version.
    pub expected_workers: u32,
    /// Why the missing workers do not start.
    pub error: Option<String>,
    /// The workers were stopped until a rollout needed them.
    pub was_stopped: bool,
    /// The node has synced the version's package.
    pub has_package: bool,
}

/// What an incarnation asks the controllers to do with it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum LifecycleState {
    #[default]
    Serve,
    /// It makes no new claim. Unless an operator has drained it, its shards wait for its restart.
    Drain,
    /// It holds no claim and will neither claim nor witness again, so it may be declared dead.
    Leave,
}

/// A request to renew a lease. A renewal echoes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub holder: Incarnation,
    /// The send time on the holder's clock.
    pub sent_at_nanos: u64,
}

/// Repeats all the soft state that a leader needs, so that a new leader has it within a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    pub request: LeaseRequest,
    /// False while the sender receives no renewals.
    pub has_lease: bool,
    /// The sender's map, which also acknowledges the witness sets in it.
    pub map_position: MapPosition,
    /// A later position than that, if the disk has outcomes from a map that the sender has not received.
    pub outcome_position: Option<MapPosition>,
    /// The sender has missed a delta.
    pub needs_snapshot: bool,
    pub intent: LifecycleState,
    /// The sender has executions or transfers, which a drain must finish.
    pub has_work: bool,
    /// The sender has executions, which the end of its lease would kill.
    #[serde(default)]
    pub has_runs: bool,
    /// The evicting incarnations that the sender, as their witness, has stopped renewing.
    pub refusals: Vec<Incarnation>,
    /// The completed steps of reconfigurations that are still pending.
    pub steps: Vec<Step>,
    /// The sender's disk is too full or too slow to receive shards.
    pub is_copy_stalled: bool,
    pub age_report: Option<AgeReport>,
}

impl Heartbeat {
    pub(crate) fn get_disk_position(&self) -> DiskPosition {
        DiskPosition {
            map: self.map_position,
            outcomes: self.outcome_position,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControlMessage {
    // From a compute node to a controller.
    Register(Box<Registration>),
    Heartbeat(Box<Heartbeat>),
    /// Steps completed since the last heartbeat.
    Steps {
        reporter: Incarnation,
        steps: Vec<Step>,
    },
    /// The sender's disk has synced the reading of `counter`, and the map of its epoch.
    AgeSynced {
        reporter: Incarnation,
        counter: AgeCounter,
    },
    MapReport(MapReport),
    /// Follows each heartbeat while the list is not empty.
    Proposals(Vec<VersionProposal>),
    /// Sent when `reports` change, and after each heartbeat while there are any.
    RolloutReports {
        reporter: Incarnation,
        reports: Vec<RolloutReport>,
        /// The version of the first map that the reporter has received.
        #[serde(default)]
        first_map_version: u64,
    },

    // From a controller to a compute node.
    /// The sender has become the leader.
    LeaderElected,
    /// The whole map. A registering node finds its incarnation in it.
    Snapshot(Arc<ClusterMap>),
    Delta(Arc<MapDelta>),
    Renewal {
        request: LeaseRequest,
        map_version: u64,
        /// The leader's reading of the age counter, which it may not have committed yet.
        age_reading: Option<Duration>,
    },
    /// A new reading or committed value. It follows the deltas that precede it in the log.
    Age(AgeCounter),
    Evicted(Incarnation),
    Refused {
        launch: Launch,
        reason: String,
    },
    /// The sender leads, but does not act on its map for the given reason.
    MapProblem(String),
    RequestMap,
    /// Asks for a heartbeat, which has the position of the node's map. Followers send it too.
    RequestPosition,
    /// Followers send it too, since the leader may be at an address that the node does not know.
    Controllers(ControllerSet),

    // Between compute nodes.
    WitnessRequest(LeaseRequest),
    WitnessRenewal {
        request: LeaseRequest,
        witness: Incarnation,
    },
    /// The sender drains while no controller answers. Since protocol version 2.
    WitnessDraining(Incarnation),
    /// Answers that: without the draining witnesses, the sender's runs would lose their lease.
    WitnessNeeded,
}
