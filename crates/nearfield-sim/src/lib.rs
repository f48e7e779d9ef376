//! A seeded, deterministic simulator of a whole cluster.
//!
//! It runs the production state machines of devices, routers, compute nodes and controllers on
//! simulated clocks, disks and TCP connections. Raft is replaced by a model of its guarantees. A
//! seed selects the topology, the workload and the faults. After the faults have healed, the cluster
//! must answer every identity and empty every table, and the history must satisfy P1 to P5.
//!
//! This crate may depend on any sans-IO code. Nothing depends on it.

pub mod balancing;
mod cancellations;
mod clock;
mod compute;
mod controller;
mod convergence;
mod coverage;
mod cpu;
mod detection;
mod disk;
mod fault_kind;
mod function;
mod host;
mod interleavings;
pub mod load;
mod load_counters;
mod mutation;
mod network;
mod network_event;
mod outages;
mod outcomes;
mod overload;
mod path_cost;
mod planned;
mod process;
mod promises;
mod report;
pub mod request_path;
mod rooms;
pub mod scale;
mod scenario;
mod simulation;
pub mod sites;
mod submissions;
mod test_request;
mod timeline;
mod trace;

pub use coverage::Coverage;
pub use detection::Detection;
pub use mutation::Mutation;
pub use report::{Report, Suite, run_mutated_seed, run_seed, run_suite_seed};
