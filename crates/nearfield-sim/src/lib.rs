//! A seeded, deterministic simulator of a whole cluster.
//!
//! It runs the production state machines of devices, routers, compute nodes and controllers on
//! simulated clocks, disks and TCP connections. Raft is replaced by a model of its guarantees. A
//! seed selects the topology, the workload and the faults. After the faults have healed, the cluster
//! must answer every identity and empty every table, and the history must satisfy P1 to P5.
//!
//! This crate may depend on any sans-IO code. Nothing depends on it.

mod activation;
pub mod balancing;
mod cancellations;
mod clock;
mod compute;
mod consensus;
mod controller;
mod convergence;
mod cpu;
mod deletions;
mod disk;
mod executions;
mod faults;
mod frames;
mod function;
mod host;
mod lifecycle;
pub mod load;
mod mutation;
mod network;
mod outcomes;
mod overload;
mod pipelines;
mod planned;
mod promises;
mod recorder;
mod replies;
mod report;
pub mod request_path;
pub mod scale;
mod scenario;
mod simulation;
mod submissions;
mod timeline;
mod trace;
mod uploads;
mod workload;

pub use mutation::{Detection, Mutation};
pub use report::{Coverage, Report, Suite, run_mutated_seed, run_seed, run_suite_seed};
