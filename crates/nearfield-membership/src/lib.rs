//! Cluster membership: the cluster map, shard placement, leases and the controllers' decisions.
//!
//! Each compute node embeds an [`Agent`]. Each controller runs a [`ControllerEndpoint`] on top of a
//! [`ReplicatedLog`] that its driver supplies.
//!
//! This crate is sans-IO. It reads no clock, opens no socket and may depend only on `nearfield-wire`.

#![deny(clippy::disallowed_methods)]

mod activation;
mod agent;
mod controller;
mod disk_position;
pub mod function;
mod lease;
mod map;
mod message;
mod rules;
mod settings;
mod tolerance;

pub use activation::{ActivationStatus, ActivationTracker, VersionReport};
pub use agent::{AgeBounds, Agent, AgentAction, AgentConfig, ExitReason};
#[cfg(feature = "simulation")]
pub use controller::Planner;
pub use controller::{
    Command, Controller, ControllerAction, ControllerEndpoint, FunctionChange, MapProblem,
    Operation, OperationError, Precondition, RecoveryError, RecoveryOptions, ReplicatedLog,
    Traffic, describe_retention_refusal,
};
pub use lease::{FENCING_DELAY, HEARTBEAT_INTERVAL, LEASE_DURATION};
pub use map::placement::DEFAULT_COPYSET_WIDTH;
pub use map::*;
pub use message::*;
#[cfg(feature = "simulation")]
pub use rules::{REMOVED_RULE, Rule};
pub use settings::ControlSettings;
pub use tolerance::{FatalLoss, FaultTolerance, LossKind, Obstacle};
