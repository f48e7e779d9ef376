//! An exhaustive search over the recovery of one shard: the real planner, map verification, gap
//! reports, polls and survivor checks, with one bit per disk for "knows of the reported outcome".
//!
//! At any time a set of nodes is connected to the controller. The others keep running and voting
//! with their old maps. The search takes every such partition, eviction and save, after every map
//! version. From each state it then takes every final fault, which leaves any set of nodes running,
//! with any one disk and the controllers' map rolled back.
//!
//! Copying is one step here. [`cursors`] is a separate search that justifies that.

mod cursors;
mod disks;
mod faults;
mod node;
mod rounds;
mod scenario;
mod search;
mod system;
mod tests;
mod votes;
