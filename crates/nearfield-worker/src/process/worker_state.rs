//! The states of a pool's workers, and what the node is told about them.

use crate::WorkerStatus;

/// The state of one of the pool's `concurrency` workers, as in [`WorkerStatus`].
#[derive(Clone, PartialEq)]
pub(super) enum WorkerState {
    Idle,
    Busy,
    Restarting,
    Starting,
    StartingOnDemand,
    Stopped,
    Dead(String),
}

impl WorkerState {
    pub fn is_stopped(&self) -> bool {
        *self == Self::Stopped
    }

    pub fn is_dead(&self) -> bool {
        matches!(self, Self::Dead(_))
    }
}

pub(super) fn summarize_states(states: &[WorkerState]) -> WorkerStatus {
    let mut status = WorkerStatus::default();
    for state in states {
        match state {
            WorkerState::Idle | WorkerState::Busy => status.ready += 1,
            WorkerState::Restarting => status.restarting += 1,
            WorkerState::Starting => status.starting += 1,
            WorkerState::StartingOnDemand => status.starting_on_demand += 1,
            WorkerState::Stopped => status.stopped += 1,
            WorkerState::Dead(error) => {
                status.dead += 1;
                status.error = Some(error.clone());
            }
        }
    }
    status
}
