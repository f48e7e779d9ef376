//! The lease that turns a silent node into a provably dead one.
//!
//! The invariant: no incarnation holds a valid lease once the map declares it dead.

mod grantor;
mod holder;
#[cfg(test)]
mod model;
mod witness;

use std::time::Duration;

pub(crate) use grantor::Grantor;
pub(crate) use holder::Holder;
pub(crate) use witness::Witness;

/// The length of a lease, counted from the send time of the heartbeat that renewed it.
pub const LEASE_DURATION: Duration = Duration::from_secs(10);
/// How long after a renewal its grantor may assume that the lease has run out. The excess over
/// `LEASE_DURATION` covers clock drift and the time to kill the workers.
pub const FENCING_DELAY: Duration = Duration::from_secs(11);
/// The period of heartbeats while they are answered.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A node makes no new claim with less than this left of its lease.
const CLAIM_MARGIN: Duration = Duration::from_secs(5);
/// With this much left of its lease, a node kills the workers of its claims and stops acting on those.
const STOP_MARGIN: Duration = Duration::from_millis(500);

/// Returns how many of `witness_count` witnesses renew a lease together: a majority, and never only
/// the holder itself.
pub(crate) fn get_witness_quorum(witness_count: usize) -> usize {
    (witness_count / 2 + 1).max(2)
}

const _: () = assert!(FENCING_DELAY.as_millis() > LEASE_DURATION.as_millis());
// Several heartbeats may be lost before a node stops claiming.
const _: () = assert!(
    4 * HEARTBEAT_INTERVAL.as_millis() < LEASE_DURATION.as_millis() - CLAIM_MARGIN.as_millis()
);
