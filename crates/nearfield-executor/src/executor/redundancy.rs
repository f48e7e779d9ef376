//! Tracks the copies of the confirmed state that does not move with the shards: accepted jobs, their
//! cancellations and packages. It decides a drain's end, and `nearfield status` reports it.

use std::time::Duration;

use nearfield_membership::{Liveness, Node, NodeState, QUORUM};
use nearfield_replication::Storage;
use nearfield_wire::{FaceId, Key, Outbox, Sha256Digest, Time};

use super::Executor;
use crate::iter_published_packages;
use crate::statistics::{RedundancyStatus, UnderReplicatedRecords};
use crate::submissions::{compute_age, connect_to_live_nodes};

/// A node that drains for a restart waits at most this long for the replicas to fetch its copies.
const COPY_TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct CopyHandover {
    /// `Time::ZERO` until the node drains.
    transfer_deadline: Time,
    /// An operator has drained or removed the node, so nothing will wait for its disk.
    moves_shards: bool,
    has_moved_shards: bool,
}

impl CopyHandover {
    pub fn start_drain(&mut self, now: Time) {
        self.transfer_deadline = now + COPY_TRANSFER_TIMEOUT;
    }
}

impl<S: Storage> Executor<S> {
    /// Follows each new map, and each opened or closed face.
    pub(super) fn handle_replica_change(&mut self, now: Time, out: &mut impl Outbox) {
        self.submissions.cancelled.handle_replica_change();
        if self.submissions.needs_sweep() {
            self.schedule_sweep(now);
        }
        let node = &self.engine.get_map()[self.engine.get_incarnation().node];
        let (liveness, handover) = (node.get_liveness(), &mut self.copy_handover);
        handover.moves_shards |=
            node.state != NodeState::Member || liveness == Some(Liveness::Draining);
        handover.has_moved_shards = handover.moves_shards && liveness == Some(Liveness::Drained);
        if handover.has_moved_shards && self.has_under_replicated_package() {
            connect_to_live_nodes(&self.engine, out);
        }
    }

    /// Returns whether a draining node must stay for other nodes to copy its state.
    pub(super) fn is_handover_pending(&self, now: Time) -> bool {
        let (engine, submissions) = (&self.engine, &self.submissions);
        // A shard that could not move still waits for this node's disk.
        let has_moved = |key: Key| !engine.is_replica(key);
        now < self.copy_handover.transfer_deadline && submissions.has_copy_in_transfer(engine)
            || self.copy_handover.has_moved_shards
                && (submissions
                    .iter_under_replicated(engine)
                    .any(|copy| has_moved(copy.key))
                    || (submissions.cancelled.iter_under_replicated(engine))
                        .any(|(key, _)| has_moved(key))
                    || self.has_under_replicated_package())
    }

    fn has_under_replicated_package(&self) -> bool {
        let required_count = self.iter_active_nodes().count().clamp(1, QUORUM);
        iter_published_packages(self.engine.get_map()).any(|(.., digest)| {
            let faces = self.iter_active_nodes().filter_map(|(_, face)| face);
            let holders = faces.filter(|face| self.packages.has_package(*face, &digest));
            holders.take(required_count).count() < required_count
        })
    }

    fn iter_active_nodes(&self) -> impl Iterator<Item = (&Node, Option<FaceId>)> {
        let nodes = self.engine.get_map().get_nodes().iter();
        (nodes.filter(|node| node.is_active()))
            .map(|node| (&**node, self.engine.find_face(node.id)))
    }

    /// Tells the other compute nodes whether this one has synced the package `digest`.
    pub fn set_package_stored(
        &mut self,
        digest: Sha256Digest,
        is_stored: bool,
        out: &mut impl Outbox,
    ) {
        self.packages.set_stored(digest, is_stored, out);
    }

    /// Lists the names of the connected nodes that have synced the package `digest`.
    pub fn list_package_holders(&self, digest: &Sha256Digest) -> Vec<String> {
        let holders = self.engine.get_map().get_nodes().iter().filter(|node| {
            (self.engine.find_face(node.id))
                .is_some_and(|face| self.packages.has_package(face, digest))
        });
        holders.map(|node| node.name.clone()).collect()
    }

    /// Takes time in proportion to the number of submissions and unconfirmed cancellations.
    pub fn get_redundancy_status(&self, now: Time) -> RedundancyStatus {
        let (engine, submissions) = (&self.engine, &self.submissions);
        let jobs = submissions.iter_under_replicated(engine);
        let cancellations = submissions.cancelled.iter_under_replicated(engine);
        let packages =
            iter_published_packages(engine.get_map()).map(|(function, version, digest)| {
                (
                    hex::encode(digest),
                    format!("version {version} of {function}"),
                )
            });
        RedundancyStatus {
            map_version: engine.get_map_version(),
            jobs: summarize_records(now, jobs.map(|copy| copy.created_at)),
            cancellations: summarize_records(now, cancellations.map(|(_, created_at)| created_at)),
            published_packages: packages.collect(),
        }
    }
}

fn summarize_records(
    now: Time,
    creation_times: impl Iterator<Item = Time>,
) -> UnderReplicatedRecords {
    let mut records = UnderReplicatedRecords::default();
    for created_at in creation_times {
        let age_ms = u32::try_from(compute_age(now, created_at).as_millis()).unwrap_or(u32::MAX);
        records.count += 1;
        records.max_age_ms = records.max_age_ms.max(age_ms);
    }
    records
}
