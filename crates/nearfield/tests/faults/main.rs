//! Injects faults into real processes while `nearfield bench` checks every promise.
//!
//! Each test prints the times that it measures beside their targets (`--nocapture`). Setting
//! `NEARFIELD_FULL_SCALE=1` raises the load, makes the longest plans 90 s, and fails a test that
//! misses a target; it needs a release build on an idle machine. The slowest tests are
//! ignored by default.

mod cluster;
mod disks;
mod executor;
mod large_store;
mod load;
mod measurement;
mod overload;
mod random;
mod replicas;
mod silence;
mod waiters;
