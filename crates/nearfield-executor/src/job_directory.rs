//! A replica's record of the other nodes that have a job of one of its identities.

use std::ops::Range;
use std::time::Duration;

use nearfield_membership::{ClusterMap, FENCING_DELAY, NodeId};
use nearfield_wire::{IdentityRef, Key, Shard, Time};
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
    /// Each node that has recently lost some shards, and until when it may be the only one to know of a job.
    former_replicas: Vec<(NodeId, Range<Shard>, Time)>,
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

    /// A job registers with new replicas only some time after its node has learned of them.
    pub fn handle_map_change(&mut self, now: Time, previous: &ClusterMap, map: &ClusterMap) {
        self.former_replicas.retain(|(.., expiry)| now < *expiry);
        for copyset in map.get_copysets() {
            let members = &previous
                .get_shard_copyset(copyset.shards.start)
                .current
                .members;
            let nodes = (members.iter().map(|member| member.node)).filter(|node| {
                copyset
                    .current
                    .members
                    .iter()
                    .all(|member| member.node != *node)
            });
            let expiry = now + REGISTRATION_LIFETIME;
            (self.former_replicas).extend(nodes.map(|node| (node, copyset.shards.clone(), expiry)));
        }
    }

    pub fn iter_former_replicas(&self, now: Time, key: Key) -> impl Iterator<Item = NodeId> {
        (self.former_replicas.iter())
            .filter(move |(_, shards, expiry)| now < *expiry && shards.contains(&key.get_shard()))
            .map(|(node, ..)| *node)
    }

    pub fn iter_nodes(&self, now: Time, key: Key) -> impl Iterator<Item = NodeId> {
        let nodes = self.entries.get(&key).into_iter().flatten();
        nodes.filter_map(move |(node, expiry)| (now < *expiry).then_some(*node))
    }
}
