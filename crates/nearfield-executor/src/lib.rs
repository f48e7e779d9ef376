//! The state machine of a compute node.
//!
//! [`ComputeNode`] joins the cluster through a membership agent, and from then on answers its
//! routers' Interests. Each pending identity is one job:
//!
//! ```text
//!            inputs attached or cached
//! Interest ─┬─────────────────────────┬─> queue ─> claim ─> run ─> save ─> reply
//!           └─> lookup ─> pull inputs ┘     └─> handoff to an idle node
//! ```
//!
//! A lookup or a claim may instead find a saved outcome, or attach to another node's execution.
//! Of the nodes that need the same inputs, one fetches them while the others wait. A job with
//! references first reads the results that they name from their replicas.
//!
//! This crate is sans-IO: it reads no clock, opens no socket and runs no function. The process in
//! `nearfield-daemon` and the simulator carry out its [`Action`]s. It may depend on other sans-IO
//! crates.

#![deny(clippy::disallowed_methods)]

mod action;
mod announcer;
mod cancellations;
mod catalog;
mod checkpoints;
mod executor;
mod inputs;
mod interest_ages;
mod isolated_reruns;
mod job;
mod job_directory;
mod job_table;
mod load;
mod lookup_batches;
mod node;
mod package_directory;
mod peer_message;
mod peers;
mod queries;
mod recent_map;
mod replier;
mod reply;
mod rerun_gate;
mod scaler;
mod scheduler;
mod settings;
mod statistics;
mod submissions;
mod task;
mod waiters;
mod work_stealer;

pub use action::{Action, Execution, ExecutionResult, ExitReason};
pub use catalog::propose_versions;
pub use executor::Executor;
pub use inputs::FIRST_INPUT_TRANSFER_ID;
pub use node::ComputeNode;
pub use package_directory::iter_published_packages;
pub use scaler::PoolState;
pub use settings::{ComputeConfig, ComputeSettings};
pub use statistics::{Counters, RedundancyStatus, RunningExecution, SlotUsage, Statistics};
pub use submissions::RetirementLease;
pub use task::{Task, TaskOutput};

/// A hash map whose iteration order is the same in every process.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
