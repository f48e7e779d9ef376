//! The forwarder's state. Tables send no packets.

pub mod adaptive_limit;
mod bound_targets;
pub mod content_store;
pub mod entry;
pub mod entry_id;
pub mod face;
pub mod fib;
mod forks;
pub mod inputs;
mod lists;
pub mod next_hop;
pub mod orphans;
pub mod pit;
mod prefetch;
mod removals;
mod request_counts;
pub mod route;
pub mod scheduling;
pub mod shares;
pub mod sites;
mod slots;
pub mod target;
mod timer_wheel;
pub mod waiter;
pub mod window;
