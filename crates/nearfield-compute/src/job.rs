//! The state of one pending identity.

use nearfield_wire::{FaceId, Identity, Sha256Digest, Time};
use smallvec::SmallVec;

use crate::inputs::Inputs;
use crate::scheduler::Slot;

/// A router's Interest that has had no reply. Sending the reply consumes it.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub face: FaceId,
    pub token: u64,
    /// The last component of the Interest's name, which the reply repeats.
    pub name_digest: Sha256Digest,
    pub received_at: Time,
    /// The job's `advanced_at` in the last report to this waiter.
    pub reported_advance: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Asks the replicas for a saved outcome or a holder.
    LookingUp,
    /// Follows an execution on another node.
    Attached,
    /// Waits for a slot, and repeats its lookup meanwhile.
    Queued,
    /// Waits for another node that pulls the inputs.
    AwaitingUpload,
    /// Pulls large parameters and blobs from a waiter.
    Fetching,
    Claiming,
    /// Has released the claim of a last attempt, and claims again when the rerun gate allows it.
    Deferred,
    Running {
        attempt: u8,
    },
    /// Waits until two replicas have synced the outcome.
    Saving,
    /// Waits for the SHA-256 of a large saved result, under which routers will pull it.
    Hashing,
    /// Clears a saved failure for an operator.
    Resetting,
}

/// What a job does when no slot is free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum QueuePolicy {
    /// Answer busy, because the router has other nodes to try.
    Never,
    IfSpace,
    /// The node has accepted the job already and pulled its inputs.
    Always,
}

#[derive(Debug)]
pub(crate) struct Job {
    pub identity: Identity,
    /// `None` if this node does not run that version of the function.
    pub function_index: Option<usize>,
    pub waiters: SmallVec<[Waiter; 1]>,
    pub phase: Phase,
    pub phase_started_at: Time,
    pub slot: Option<Slot>,
    pub queue_policy: QueuePolicy,
    pub was_deferred: bool,
    /// Present from the upload election, or else the first fetch, until the function returns.
    pub inputs: Option<Box<Inputs>>,
    /// When the work last advanced. Receiving an Interest is no advance: otherwise a failover to
    /// this node would restart the waiters' progress timeout.
    pub advanced_at: Option<Time>,
    pub fraction: Option<f32>,
}

impl Job {
    pub fn new(now: Time, identity: Identity, function_index: Option<usize>) -> Self {
        Self {
            identity,
            function_index,
            waiters: SmallVec::new(),
            phase: Phase::LookingUp,
            phase_started_at: now,
            slot: None,
            queue_policy: QueuePolicy::Never,
            was_deferred: false,
            inputs: None,
            advanced_at: None,
            fraction: None,
        }
    }

    pub fn set_phase(&mut self, now: Time, phase: Phase) {
        self.phase = phase;
        self.phase_started_at = now;
    }

    pub fn lacks_inputs(&self) -> bool {
        self.inputs
            .as_ref()
            .is_some_and(|inputs| !inputs.is_complete())
    }

    pub fn has_failed_pull(&self) -> bool {
        self.inputs
            .as_ref()
            .is_some_and(|inputs| inputs.failure.is_some())
    }

    pub fn record_advance(&mut self, time: Time, fraction: Option<f32>) {
        self.advanced_at = self.advanced_at.max(Some(time));
        self.fraction = fraction.or(self.fraction);
    }
}
