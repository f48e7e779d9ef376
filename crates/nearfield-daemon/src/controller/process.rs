//! The state that a controller's tasks share.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use nearfield_membership::ClusterMap;
use nearfield_transport::Reactor;
use nearfield_wire::Role;
use openraft::async_runtime::WatchReceiver;

use super::raft::{ControllerEndpoint, LogId, Raft, StateFile, Vote};
use super::replacement::ReplacementCheck;
use crate::monitor::Dashboard;
use crate::process::NodeContext;

pub struct Process {
    pub context: Rc<NodeContext>,
    pub reactor: Reactor<ControllerEndpoint>,
    pub dashboard: Dashboard,
    /// Empty until the controller has caught up.
    pub raft: OnceCell<Raft>,
    pub file: StateFile,
    pub replacement_check: ReplacementCheck,
    /// The end of the log after the catch-up. The map is outdated until Raft has applied that far.
    pub initial_log_end: RefCell<Option<LogId>>,
    /// The vote that made the state machine a leader.
    pub leader_vote: RefCell<Option<Vote>>,
    /// The process exits as soon as its successor leads.
    pub is_handing_over: Cell<bool>,
}

impl Process {
    pub fn get_map(&self) -> Option<Arc<ClusterMap>> {
        self.reactor
            .inspect(|endpoint| endpoint.controller.get_map().cloned())
    }

    /// Returns whether the map includes whatever had committed before this process started.
    pub fn has_applied_initial_log(&self, raft: &Raft) -> bool {
        raft.metrics().borrow_watched().last_applied >= *self.initial_log_end.borrow()
    }

    /// Returns the names of the controllers in the cluster file.
    pub fn list_controllers(&self) -> BTreeSet<String> {
        self.context
            .config
            .list_nodes(Role::Controller)
            .map(|node| node.name.clone())
            .collect()
    }
}
