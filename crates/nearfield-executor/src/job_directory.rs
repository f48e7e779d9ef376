//! A replica's record of the other nodes that have a job of one of its identities.

use std::time::Duration;

use nearfield_membership::{FENCING_DELAY, NodeId};
use nearfield_wire::{IdentityRef, Key, Time};
use smallvec::SmallVec;

use crate::HashMap;

/// A node repeats the registration of a job this often, for replicas that are new or have restarted.
pub(crate) const REGISTRATION_INTERVAL: Duration = Duration::from_secs(2);

/// A node that is cut off keeps its work until it is fenced, and its registrations last as long.
const REGISTRATION_LIFETIME: Duration = FENCING_DELAY.saturating_add(REGISTRATION_INTERVAL);

/// Returns the key under which the jobs of every version of `identity` register. They all have the
/// same replicas.
pub(crate) fn compute_directory_key(identity: IdentityRef<'_>) -> Key {
    IdentityRef {
        version: &[],
        ..identity
    }
    .compute_key()
}

/// An entry outlives its job, which costs one query that is answered with `Absent`.
#[derive(Debug, Default)]
pub(crate) struct JobDirectory {
    /// Each node, and when its registration expires.
    entries: HashMap<Key, SmallVec<[(NodeId, Time); 1]>>,
    next_purge: Time,
}

impl JobDirectory {
    pub fn register_job(&mut self, now: Time, key: Key, node: NodeId) {
        if self.next_purge <= now {
            self.next_purge = now + REGISTRATION_INTERVAL;
            (self.entries).retain(|_, nodes| nodes.iter().any(|(_, expiry)| now < *expiry));
        }
        let nodes = self.entries.entry(key).or_default();
        nodes.retain(|(other, _)| *other != node);
        nodes.push((node, now + REGISTRATION_LIFETIME));
    }

    pub fn iter_nodes(&self, now: Time, key: Key) -> impl Iterator<Item = NodeId> {
        let nodes = self.entries.get(&key).into_iter().flatten();
        nodes.filter_map(move |(node, expiry)| (now < *expiry).then_some(*node))
    }
}
