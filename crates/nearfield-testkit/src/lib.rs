//! Starts a cluster on one machine, and puts checked load on any cluster.

pub mod bench;
pub mod local;
