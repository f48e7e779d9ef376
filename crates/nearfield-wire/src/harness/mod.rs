//! The harness for scripted tests of sans-IO state machines: a network and a virtual clock.
//!
//! Nothing here is random, so a test decides every delivery. Each protocol crate's tests add only
//! the nodes that they run and the peers that they imitate.

mod clock;
mod network;

pub use clock::VirtualClock;
pub use network::{Delivery, Input, Network};
