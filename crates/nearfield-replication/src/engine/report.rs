//! What the engine tells operators about itself and about one identity.

use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::{
    AgeCounter, ConfigurationNumber, Incarnation, Members, NodeId, SHARD_COUNT,
};
use nearfield_wire::{FaceId, Key, Shard, Time};

use super::Engine;
use super::search::OutcomeSearch;
use crate::limits::RETRANSMIT_INTERVAL;
use crate::outcome::Body;
use crate::{Ballot, OutcomeKind, Storage, StorageError};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// This node's lookups, claims and resets in progress.
    pub operations: usize,
    /// Transfers of large outcomes to this node.
    pub downloads: usize,
    /// This node's upload elections, plus the identities for which it keeps announcements.
    pub upload_entries: usize,
    /// Identities for which this replica has a grant of a holder that is not dead.
    pub live_grants: usize,
    /// Identities with unfinished claims, including crashed attempts that nobody has repeated.
    pub claim_records: usize,
    /// Shards on which this node votes.
    pub replica_shards: usize,
    /// Shards that are assigned to this node, and on which it does not vote yet.
    pub joining_shards: usize,
    /// Shards in which this node has lost results to damage, and has yet to refetch them.
    pub damaged_shards: usize,
    pub is_disk_full: bool,
    /// This and the following fields are totals since the engine was created.
    pub claims_granted: u64,
    /// Outcomes fetched from peers by catch-up and repair.
    pub outcomes_copied: u64,
    pub messages_sent: u64,
    pub malformed_messages: u64,
}

/// One node's local state for an identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyReport {
    pub replicas: Members,
    /// Whether this node is a caught-up replica. Otherwise the other fields may be stale.
    pub is_replica: bool,
    pub is_in_doubt: bool,
    pub grants: Vec<GrantReport>,
    pub outcome: Option<OutcomeReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GrantReport {
    pub holder: Incarnation,
    pub is_holder_dead: bool,
    pub attempt: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutcomeReport {
    pub kind: OutcomeKind,
    pub ballot: Ballot,
    /// The attempt that produced the outcome. For a tombstone, the number of crashed attempts.
    pub attempt: u8,
    pub size_bytes: u64,
    /// The message of an error.
    pub message: Option<String>,
    /// How long after its save the outcome expires, if it has a date and does.
    pub retention_seconds: Option<u64>,
}

impl<S: Storage> Engine<S> {
    /// Returns whether this node replicates `key` and has an outcome, which is then likely to be saved.
    /// A former replica keeps its copy for a while, but learns of no reset.
    pub fn has_local_outcome(&self, key: Key) -> bool {
        self.is_replica(key) && self.has_stored_outcome(key)
    }

    /// Returns whether this node's disk has an outcome for `key`, even as a former replica.
    pub fn has_stored_outcome(&self, key: Key) -> bool {
        matches!(self.acceptor.replica.read_live_outcome(key), Ok(Some(record)) if !record.is_tombstone())
    }

    /// Returns whether this node replicates `key`, and has seen neither a claim nor an outcome for it.
    /// A lookup then finds something only if this replica lags. It returns false if the disk must be read first.
    pub fn is_probably_new(&mut self, key: Key) -> bool {
        self.is_replica(key)
            && self.acceptor.replica.get_record(key).is_none()
            && self.acceptor.replica.database.prefetch_outcome(key)
            && !self.has_local_outcome(key)
    }

    /// Returns whether this node's replica may know of an outcome or a claim of `key`. It never
    /// waits for the disk.
    pub fn may_know_key(&mut self, key: Key) -> bool {
        let replica = &mut self.acceptor.replica;
        replica.get_record(key).is_some()
            || !replica.database.prefetch_outcome(key)
            || self.has_local_outcome(key)
    }

    /// Returns the configuration in which this replica would vote that `key` has neither a claim nor
    /// an outcome, unless that configuration is being replaced or the disk must be read first.
    pub fn confirm_absence(&mut self, key: Key) -> Option<ConfigurationNumber> {
        let (topology, shard) = (&self.shared.topology, key.get_shard());
        let is_absent = self.storage_error.is_none()
            && topology.is_replica(shard)
            && topology.get_reconfiguration(shard).is_none()
            && self.acceptor.replica.get_record(key).is_none()
            && self.acceptor.replica.database.prefetch_outcome(key)
            && matches!(self.acceptor.replica.read_live_outcome(key), Ok(None))
            && !self.acceptor.replica.database.is_damaged(shard);
        is_absent.then(|| topology.get_configuration(shard).number)
    }

    pub fn get_map(&self) -> &nearfield_membership::ClusterMap {
        &self.shared.topology.map
    }

    /// Returns the version of the map whose deletions and retentions this node applies.
    pub fn get_map_version(&self) -> u64 {
        self.shared.topology.map.get_version()
    }

    /// Returns a position that bounds the stored outcomes' map versions, if one has exceeded this node's.
    pub fn get_outcome_position(&self) -> Option<nearfield_membership::MapPosition> {
        self.acceptor.replica.database.map_positions.outcomes
    }

    /// Returns the latest reading of the leader's age clock that this node knows.
    pub fn get_age_seconds(&self) -> Option<u64> {
        let notice = self.acceptor.replica.lifetimes.age.get_notice()?;
        Some(notice.counter.reading_seconds)
    }

    /// Returns the latest value of the age counter that is synced, for the agent to report.
    pub fn get_synced_age(&self) -> Option<AgeCounter> {
        self.acceptor.replica.get_synced_age()
    }

    /// Returns whether this node votes on every shard that the map assigns to it.
    pub fn is_ready(&self) -> bool {
        self.storage_error.is_none() && self.count_joining_shards() == 0
    }

    /// Returns the time since this disk is known to have had, synced, every outcome that any peer had in
    /// their shared shards. It is zero without shards, and `None` until each peer has been polled.
    pub fn get_catch_up_age(&self, now: Time) -> Option<Duration> {
        let database = &self.acceptor.replica.database;
        let time = self.repair.get_catch_up_time(&self.shared, database)?;
        Some(now - time.min(now))
    }

    /// Returns whether the disk is too full or too slow for this node to complete a reconfiguration.
    pub fn is_copy_stalled(&self) -> bool {
        self.repair.has_stalled_pulls() || self.has_overdue_sync()
    }

    /// Returns whether the disk hangs, or its log waits for space.
    pub fn has_overdue_sync(&self) -> bool {
        self.acceptor.has_overdue_sync(self.shared.now)
    }

    /// Lists the nodes other than this one that replicate `key`, unless they are dead.
    pub fn iter_other_replicas(&self, key: Key) -> impl Iterator<Item = NodeId> {
        let topology = &self.shared.topology;
        let members = topology.get_configuration(key.get_shard()).members.iter();
        members
            .filter(|member| member.node != topology.local.node && !topology.is_dead(**member))
            .map(|member| member.node)
    }

    /// Lists the live and dead holders that have this replica's grant for `key`.
    pub fn iter_claim_holders(&self, key: Key) -> impl Iterator<Item = Incarnation> {
        let record = self.acceptor.replica.get_record(key);
        (record.filter(|_| self.is_replica(key)).into_iter())
            .flat_map(|record| record.iter_grants())
            .map(|grant| grant.ballot.owner)
    }

    /// Counts the live and dead replicas of `key`, except for a live node's placeholder, which lasts
    /// for as long as its disk is stalled.
    pub fn count_replicas(&self, key: Key) -> usize {
        let topology = &self.shared.topology;
        let members = topology.get_configuration(key.get_shard()).members.iter();
        members
            .filter(|member| {
                !member.is_placeholder()
                    || topology.map[member.node].get_live_incarnation().is_none()
            })
            .count()
    }

    pub fn is_dead(&self, incarnation: Incarnation) -> bool {
        self.shared.topology.is_dead(incarnation)
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.shared.topology.local
    }

    /// Returns the live incarnation of the node behind `face`.
    pub fn find_incarnation(&self, face: FaceId) -> Option<Incarnation> {
        self.shared.topology.map[self.find_node(face)?].get_live_incarnation()
    }

    pub fn is_replica(&self, key: Key) -> bool {
        let topology = &self.shared.topology;
        (topology.get_configuration(key.get_shard()).members).contains(&topology.local)
    }

    /// Returns the face on which this node sends to `node`, if one is open.
    pub fn find_face(&self, node: NodeId) -> Option<FaceId> {
        self.shared.links.find_face(node)
    }

    pub fn find_node(&self, face: FaceId) -> Option<NodeId> {
        self.shared.links.find_node(face)
    }

    /// Returns whether at least half of this node's copysets have another member that is connected,
    /// and has not left a request unanswered past a retransmission.
    pub fn reaches_most_quorums(&self, now: Time) -> bool {
        let (topology, links) = (&self.shared.topology, &self.shared.links);
        let is_reachable = |member: &Incarnation| {
            let suspicion_start = links.get_suspicion_start(member.node);
            links.is_responsive(member.node)
                || suspicion_start.is_some_and(|start| now - start < RETRANSMIT_INTERVAL)
        };
        let copysets = topology.map.get_copysets().iter();
        let votes = copysets
            .filter(|copyset| copyset.has_member(topology.local))
            .map(|copyset| copyset.current.members.iter().any(is_reachable));
        votes.map(|vote| if vote { 1 } else { -1 }).sum::<i32>() >= 0
    }

    /// Takes time in proportion to the copysets and the claim records.
    pub fn get_statistics(&self) -> Statistics {
        let map = &self.shared.topology.map;
        let all_shards = 0..SHARD_COUNT as Shard;
        let iter_records = || self.acceptor.replica.iter_records(&all_shards);
        Statistics {
            operations: self.coordinator.count_operations(),
            downloads: self.downloads.count_downloads(),
            upload_entries: self.uploads.count_entries(),
            live_grants: iter_records()
                .filter(|(_, record)| record.iter_live_grants(map).next().is_some())
                .count(),
            claim_records: iter_records().count(),
            replica_shards: map
                .count_shards(|copyset| copyset.has_member(self.shared.topology.local)),
            joining_shards: self.count_joining_shards(),
            damaged_shards: self.count_damaged_shards(),
            is_disk_full: self.acceptor.replica.database.is_full(),
            ..self.shared.counters
        }
    }

    /// Reads part `index` of the local result of `key`. An inline result has one part, and a part past the
    /// end is empty. Returns `None` unless the result was stored under `ballot`, and the part is intact.
    pub fn read_result_part(
        &self,
        key: Key,
        ballot: Ballot,
        index: u32,
    ) -> Result<Option<Bytes>, StorageError> {
        let replica = &self.acceptor.replica;
        let result = replica.read_live_outcome(key)?.filter(|outcome| {
            (outcome.header.kind, outcome.header.ballot) == (OutcomeKind::Result, ballot)
        });
        match result.map(|result| result.body) {
            Some(Body::Inline(content)) if index == 0 => Ok(Some(content)),
            Some(Body::Segmented(body)) if index < body.count_segments() => {
                replica.database.read_segment(key, body, index)
            }
            body => Ok(body.map(|_| Bytes::new())),
        }
    }

    pub fn borrow_search(&mut self) -> OutcomeSearch<'_, S> {
        OutcomeSearch::new(&mut self.acceptor.replica, &self.shared.topology)
    }

    /// Reads the local state of `key`. It changes nothing and contacts no other node.
    pub fn inspect_key(&self, key: Key) -> Result<KeyReport, StorageError> {
        let shard = key.get_shard();
        let record = self.acceptor.replica.get_record(key);
        let grants = record
            .iter()
            .flat_map(|record| record.iter_grants())
            .map(|grant| GrantReport {
                holder: grant.ballot.owner,
                is_holder_dead: self.shared.topology.map.is_dead(grant.ballot.owner),
                attempt: grant.attempt,
            });
        let outcome = self
            .acceptor
            .replica
            .read_live_outcome(key)?
            .map(|outcome| OutcomeReport {
                kind: outcome.header.kind,
                ballot: outcome.header.ballot,
                attempt: outcome.header.attempt,
                size_bytes: outcome.get_content_length() as u64,
                retention_seconds: self
                    .acceptor
                    .replica
                    .lifetimes
                    .get_retention_seconds(&outcome),
                message: match (outcome.header.kind, &outcome.body) {
                    (OutcomeKind::Error | OutcomeKind::LegacyError, Body::Inline(content)) => {
                        Some(String::from_utf8_lossy(content).into_owned())
                    }
                    _ => None,
                },
            });
        Ok(KeyReport {
            replicas: self
                .shared
                .topology
                .get_configuration(shard)
                .members
                .clone(),
            is_replica: self.shared.topology.is_replica(shard),
            is_in_doubt: self.shared.topology.has_missing_disks(shard)
                && record.is_some_and(|record| record.is_in_doubt()),
            grants: grants.collect(),
            outcome,
        })
    }

    pub fn count_damaged_shards(&self) -> usize {
        let shards = self.acceptor.replica.database.list_damaged_shards();
        shards.iter().map(|range| range.len()).sum()
    }

    fn count_joining_shards(&self) -> usize {
        let local = self.shared.topology.local;
        self.shared.topology.map.count_shards(|copyset| {
            !copyset.has_member(local)
                && copyset
                    .get_target_members()
                    .iter()
                    .any(|member| member.node == local.node)
        })
    }
}
