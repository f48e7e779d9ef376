//! The deployments and activations that commands have asked for, and that the leader carries out.

use serde::{Deserialize, Serialize};

use super::{ClusterMap, FunctionVersion, Incarnation, VersionState};
use crate::Traffic;

/// A share of all requests, in parts per million.
pub const FULL_SHARE_PPM: u32 = 1_000_000;

/// The desired state of one command. All deployments take effect together, and then all activations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct RolloutPlan {
    pub deployments: Vec<Deployment>,
    pub activations: Vec<Activation>,
    /// The compute processes that the command has found stopped. A shorter retention needs a report
    /// from every other node.
    pub stopped_incarnations: Vec<Incarnation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deployment {
    pub function: String,
    /// The entry that `target` replaces, and that a failure restores.
    pub previous: Option<FunctionVersion>,
    /// The published entry of a package.
    pub target: FunctionVersion,
    /// The version becomes active with its publication if no other is.
    pub is_default: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Activation {
    pub function: String,
    pub version: String,
    pub share_ppm: u32,
    /// It does not wait for workers.
    pub force: bool,
    /// If set, the activation supersedes no other, and fails unless this is still the traffic.
    pub expected_traffic: Option<Traffic>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rollout {
    /// The random identifiers of the commands that wait for it. The first names the rollout.
    pub command_ids: Vec<u64>,
    /// The map version that started the current phase.
    pub since_version: u64,
    /// What remains to be done. It is empty once the rollout has ended.
    pub plan: RolloutPlan,
    pub failure: Option<String>,
    /// The age counter's value at the end.
    pub ended_at_seconds: Option<u64>,
}

impl Deployment {
    /// Returns the entry with which the nodes test `target`. It has the previous retentions, since a
    /// shorter one deletes outcomes at once.
    pub fn create_staged_entry(&self) -> FunctionVersion {
        let mut entry = match self.find_outcome_holder() {
            Some(previous) => self.target.with_retentions_of(previous),
            None => self.target.clone(),
        };
        match self.find_outcome_holder() {
            None => entry.state = VersionState::Staged,
            Some(_) if !self.was_published() => entry.state = VersionState::Restaged,
            Some(previous) if *previous != self.target => entry.mark_settings_unconfirmed(),
            Some(_) => {}
        }
        entry
    }

    /// Returns the previous entry, if outcomes may have been saved under it.
    fn find_outcome_holder(&self) -> Option<&FunctionVersion> {
        (self.previous.as_ref()).filter(|previous| previous.state != VersionState::Staged)
    }

    pub fn was_published(&self) -> bool {
        (self.previous.as_ref()).is_some_and(|previous| previous.state == VersionState::Published)
    }

    pub fn changes_retention(&self) -> bool {
        (self.find_outcome_holder())
            .is_some_and(|previous| previous.get_retentions() != self.target.get_retentions())
    }

    pub fn shortens_retention(&self) -> bool {
        (self.find_outcome_holder())
            .is_some_and(|previous| self.target.shortens_retention(previous))
    }
}

impl Activation {
    /// Returns an activation that waits for workers, and supersedes earlier ones.
    pub fn new(function: &str, version: &str, share_ppm: u32) -> Self {
        Self {
            function: function.into(),
            version: version.into(),
            share_ppm,
            force: false,
            expected_traffic: None,
        }
    }
}

impl Rollout {
    pub fn get_id(&self) -> u64 {
        self.command_ids[0]
    }

    pub fn is_running(&self) -> bool {
        self.ended_at_seconds.is_none()
    }

    pub fn is_deploying(&self) -> bool {
        !self.plan.deployments.is_empty()
    }

    /// Lists the function and version of each deployment, or else of each activation.
    pub fn list_awaited_versions(&self) -> Vec<(&str, &str)> {
        match self.is_deploying() {
            true => (self.plan.deployments.iter())
                .map(|deployment| (&*deployment.function, &*deployment.target.version))
                .collect(),
            false => (self.plan.activations.iter())
                .map(|activation| (&*activation.function, &*activation.version))
                .collect(),
        }
    }
}

impl ClusterMap {
    /// Iterates over the rollouts that have not ended, oldest first.
    pub fn iter_running_rollouts(&self) -> impl Iterator<Item = &Rollout> {
        self.rollouts.iter().filter(|rollout| rollout.is_running())
    }

    /// Returns the rollout that the command `command_id` has started or joined.
    pub fn find_rollout(&self, command_id: u64) -> Option<&Rollout> {
        (self.rollouts.iter()).find(|rollout| rollout.command_ids.contains(&command_id))
    }
}
