//! The leader's record of each function's latest activation, which may still be waiting for workers.
//!
//! The map cannot order activations: it has only those that have committed and changed the traffic.

use std::cell::RefCell;
use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::raft::Vote;

/// `POST` of an [`ActivationRequest`] returns whether it is the latest of its function.
pub const ACTIVATION_ORDER_PATH: &str = "/v1/admin/activation-order";

#[derive(Serialize, Deserialize)]
pub struct ActivationRequest {
    pub function: String,
    pub version: String,
    pub share_ppm: u32,
    /// The command has just started, and supersedes the earlier ones.
    pub is_start: bool,
}

#[derive(Default)]
pub struct ActivationOrder(RefCell<HashMap<String, (Option<Vote>, ActivationRequest)>>);

impl ActivationOrder {
    /// Returns false if an activation with another target has started since, under `leader_vote`.
    pub fn check_request(&self, leader_vote: Option<Vote>, request: ActivationRequest) -> bool {
        let mut latest_requests = self.0.borrow_mut();
        if request.is_start {
            latest_requests.insert(request.function.clone(), (leader_vote, request));
            return true;
        }
        (latest_requests.get(&request.function)).is_none_or(|(vote, latest)| {
            *vote != leader_vote
                || (&latest.version, latest.share_ppm) == (&request.version, request.share_ppm)
        })
    }
}
