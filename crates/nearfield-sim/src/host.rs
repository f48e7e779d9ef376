//! Identifies hosts, and the inputs that wait for their processes.

use nearfield_client::Request;
use nearfield_membership::{Command, Operation};
use nearfield_replication::{CopyError, Import, ImportFiles, SyncId};
use nearfield_wire::{FaceId, Identity, Time};

use crate::disk::Disk;

pub type HostId = usize;

/// Whole frames in a socket.
pub struct Frames {
    pub frames: Vec<u8>,
    /// When they would have arrived without a fault.
    pub due_time: Time,
    /// When their first byte arrived.
    pub arrival_time: Time,
    /// The time from then until the last bytes arrived.
    pub transfer_time: std::time::Duration,
}

/// An event that waits for the process's next batch.
pub enum Input {
    Open(FaceId),
    Frames(FaceId, Frames),
    /// A frame that a message filter has held back.
    DelayedFrame(FaceId, Vec<u8>),
    Close(FaceId),
    /// SIGTERM.
    Drain,
    Call {
        id: u64,
        request: Box<Request>,
    },
    Reset(Identity),
    SyncCompleted(SyncId),
    CopyEnded(u64, Result<Import<ImportFiles<Disk>>, CopyError>),
    AdvanceExecution(u64),
    TaskFinished(nearfield_executor::TaskOutput),
    Consensus(ConsensusInput),
}

pub enum ConsensusInput {
    /// The term that the controller has won, or `None` when it steps down.
    Leadership(Option<u64>),
    Commit(Command),
    QuorumConfirmed(u64),
    Operation(Box<Operation>),
    RecoverMap {
        offline_nodes: Vec<String>,
    },
}

impl Input {
    pub fn get_face(&self) -> Option<FaceId> {
        match self {
            Self::Open(face) | Self::Frames(face, ..) | Self::Close(face) => Some(*face),
            _ => None,
        }
    }
}
