//! The leader's record of each function's latest activation, which may still be waiting for workers.
//!
//! The map cannot order activations: it has only those that have committed and changed the traffic.

use std::cell::RefCell;
use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::raft::Vote;

/// `POST` of an [`ActivationRequest`] returns whether it is the latest of its function, or `null` if
/// another leader may have seen a later one.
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
pub struct ActivationOrder(RefCell<HashMap<String, (Vote, ActivationRequest)>>);

impl ActivationOrder {
    /// Returns whether the latest activation that has started under `leader_vote` has the target of
    /// `request`, or `None` if none has.
    pub fn check_request(&self, leader_vote: Vote, request: ActivationRequest) -> Option<bool> {
        let mut latest_requests = self.0.borrow_mut();
        let latest = (latest_requests.get(&request.function))
            .filter(|(vote, _)| *vote == leader_vote)
            .map(|(_, latest)| latest);
        if !request.is_start {
            return latest.map(|latest| {
                (&latest.version, latest.share_ppm) == (&request.version, request.share_ppm)
            });
        }
        // A share of 0 contradicts no activation of another version.
        if request.share_ppm > 0 || latest.is_some_and(|latest| latest.version == request.version) {
            latest_requests.insert(request.function.clone(), (leader_vote, request));
        }
        Some(true)
    }
}
