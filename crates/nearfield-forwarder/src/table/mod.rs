//! The forwarder's state. Tables send no packets.

pub mod blob_store;
mod bound_targets;
mod congestion;
pub mod content_store;
pub mod demand;
pub mod entry;
pub mod face;
pub mod fib;
mod latency;
mod lists;
pub mod next_hop;
pub mod pit;
mod prefetch;
mod route;
pub mod shedder;
mod slots;
pub mod target;
mod timer_wheel;
pub mod waiter;
