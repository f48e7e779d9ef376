//! Stops a running controller that was replaced while it was paused or cut off.

use std::time::Duration;

use nearfield_transport::read_clock;
use nearfield_wire::{FaceId, Time};
use tokio::sync::{Mutex, Notify};

use super::process::Process;
use super::raft::{RPC_TIMEOUT, RpcRequest, RpcResponse, check_replacement};

/// This exceeds an election, so that a change of leader normally needs no check.
const MAX_UNCHECKED_SILENCE: Duration = Duration::from_secs(3);

pub struct ReplacementCheck {
    /// When a leader's request last passed. It is locked during a check.
    last_request_at: Mutex<Time>,
    pub replaced: Notify,
}

impl ReplacementCheck {
    pub fn new(now: Time) -> Self {
        Self {
            last_request_at: Mutex::new(now),
            replaced: Notify::new(),
        }
    }
}

/// Returns whether `request` may be served. After a silence, it first reads the state of the leader on
/// `face`, which would otherwise count this controller's log and publish its address again.
pub async fn admit_request(process: &Process, face: FaceId, request: &RpcRequest) -> bool {
    use RpcRequest::{Append, InstallSnapshot, ReadAddress};
    if process.raft.get().is_none()
        || !matches!(request, Append(_) | InstallSnapshot(..) | ReadAddress)
    {
        return true;
    }
    let mut last_request_at = process.replacement_check.last_request_at.lock().await;
    if read_clock() - *last_request_at > MAX_UNCHECKED_SILENCE {
        let response = (process.reactor)
            .with(|endpoint, _, links| endpoint.log.start_call(face, RpcRequest::ReadState, links));
        // A state that is too large for a slow link must not keep a controller out of its group.
        if let Ok(response) = tokio::time::timeout(RPC_TIMEOUT, response).await {
            let Ok(RpcResponse::State(state)) = response else {
                return false;
            };
            let result =
                check_replacement(&process.file.get_state(), &state, &process.context.node);
            if let Err(conflict) = result {
                tracing::error!("{conflict}");
                process.replacement_check.replaced.notify_one();
                return false;
            }
        }
    }
    *last_request_at = read_clock();
    true
}
