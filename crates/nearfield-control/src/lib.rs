//! Cluster membership: the cluster map, shard placement, leases and the controllers' decisions.
//!
//! This crate is sans-IO. It reads no clock, opens no socket and may depend only on `nearfield-wire`.

mod map;
mod placement;

pub use map::*;
pub use placement::DEFAULT_COPYSET_WIDTH;
