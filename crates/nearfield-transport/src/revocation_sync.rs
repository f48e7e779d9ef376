//! Decides when a node that has started has the revocations that it missed while it was down.
//!
//! A successful `revoke` has reached every running node, and the disks of a majority of the
//! controllers. So a node is synchronized once it has the list of a synchronized node, or the lists
//! of such a majority.

use std::cell::RefCell;
use std::collections::BTreeSet;

use nearfield_wire::{ErrorCode, Failure, Peer, Role};
use tokio::sync::SetOnce;

use crate::admin_client::UNSYNCHRONIZED_MESSAGE;

pub(crate) struct RevocationSync {
    controller_count: usize,
    /// The controllers whose lists this node has not received.
    missing_controllers: RefCell<BTreeSet<String>>,
    completion: SetOnce<()>,
}

impl RevocationSync {
    /// Creates the state of `node`, which has loaded its own list.
    pub fn new(node: &Peer, controllers: BTreeSet<String>) -> Self {
        let sync = Self {
            controller_count: controllers.len(),
            missing_controllers: controllers.into(),
            completion: SetOnce::new(),
        };
        sync.record_list(node, false);
        sync
    }

    /// Records that this node has every revocation of `peer`.
    pub fn record_list(&self, peer: &Peer, is_peer_synchronized: bool) {
        let mut missing_controllers = self.missing_controllers.borrow_mut();
        if peer.role == Role::Controller {
            missing_controllers.remove(&peer.name);
        }
        // No node relies on an edge router, whose host is the most exposed.
        if is_peer_synchronized && peer.role != Role::Edge
            || 2 * missing_controllers.len() < self.controller_count
        {
            _ = self.completion.set(());
        }
    }

    pub fn is_complete(&self) -> bool {
        self.completion.initialized()
    }

    pub fn check_complete(&self) -> Result<(), Failure> {
        (self.is_complete().then_some(()))
            .ok_or_else(|| Failure::new(ErrorCode::Unavailable, UNSYNCHRONIZED_MESSAGE))
    }

    pub async fn wait_until_complete(&self) {
        self.completion.wait().await;
    }
}
