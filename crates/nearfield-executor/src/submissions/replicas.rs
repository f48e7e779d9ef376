//! The nodes that a copy concerns, and whether its replicas have synced it.

use std::time::Duration;

use nearfield_membership::{Node, NodeId, QUORUM, Reconfiguration};
use nearfield_replication::{Engine, Storage};
use nearfield_wire::{FaceId, Key, Outbox, Time};
use smallvec::SmallVec;

use super::{Submission, SubmissionTable};
use crate::submission_message::CopyState;

/// Lists the faces of the other replicas of `key`.
pub(crate) fn list_replica_faces(engine: &Engine<impl Storage>, key: Key) -> SmallVec<[FaceId; 3]> {
    let replicas = engine.iter_other_replicas(key);
    replicas.filter_map(|node| engine.find_face(node)).collect()
}

/// Returns the pending [handover](nearfield_membership::Copyset::find_handover) of the shard of `key`.
pub(crate) fn find_handover(engine: &Engine<impl Storage>, key: Key) -> Option<&Reconfiguration> {
    (engine.get_map().get_shard_copyset(key.get_shard())).find_handover()
}

/// Lists the other nodes that need the records of `key`: its replicas, and a handover's receivers.
fn list_recipients(engine: &Engine<impl Storage>, key: Key) -> SmallVec<[NodeId; 4]> {
    let mut nodes = SmallVec::from_iter(engine.iter_other_replicas(key));
    for receiver in find_handover(engine, key)
        .iter()
        .flat_map(|next| &next.receivers)
    {
        if receiver.node != engine.get_incarnation().node && !nodes.contains(&receiver.node) {
            nodes.push(receiver.node);
        }
    }
    nodes
}

/// Returns the faces on which to send the records of `key`, and dials the recipients that have none.
pub(crate) fn connect_to_recipients(
    engine: &mut Engine<impl Storage>,
    key: Key,
    out: &mut impl Outbox,
) -> SmallVec<[FaceId; 3]> {
    let nodes = list_recipients(engine, key);
    (nodes.iter()).for_each(|node| engine.connect_node(*node, out));
    let faces = nodes.into_iter().filter_map(|node| engine.find_face(node));
    faces.collect()
}

/// Returns the faces of the receivers of `handover`, and how many of them must sync a record of this
/// node for a quorum to have it.
pub(crate) fn select_handover_quorum(
    engine: &Engine<impl Storage>,
    handover: &Reconfiguration,
) -> (SmallVec<[FaceId; 3]>, usize) {
    let (mut faces, mut required_count) = (SmallVec::new(), QUORUM);
    for receiver in &handover.receivers {
        match engine.find_face(receiver.node) {
            Some(face) => faces.push(face),
            None if *receiver != engine.get_incarnation() => {}
            _ => required_count = required_count.saturating_sub(1),
        }
    }
    (faces, required_count)
}

/// Returns the face of each other live compute node, or `None` for one that it has had to dial.
pub(crate) fn connect_to_live_nodes(
    engine: &Engine<impl Storage>,
    out: &mut impl Outbox,
) -> Vec<Option<FaceId>> {
    let is_peer = |node: &&Node| {
        node.id != engine.get_incarnation().node && node.get_live_incarnation().is_some()
    };
    let nodes = engine.get_map().get_nodes().iter().map(AsRef::as_ref);
    let faces = nodes.filter(is_peer).map(|node| {
        let face = engine.find_face(node.id);
        if face.is_none() {
            out.connect(&node.name, &node.address);
        }
        face
    });
    faces.collect()
}

/// Returns whether a quorum of the replicas of `key` is alive, and each of them but this node
/// `has_synced` a record.
pub(super) fn is_replicated(
    engine: &Engine<impl Storage>,
    key: Key,
    has_synced: impl Fn(FaceId) -> bool,
) -> bool {
    engine.iter_other_replicas(key).count() + usize::from(engine.is_replica(key)) >= QUORUM
        && engine
            .iter_other_replicas(key)
            .all(|node| (engine.find_face(node)).is_some_and(&has_synced))
}

/// A record from the disk has a `created_at` of zero, and may have any age.
pub(crate) fn compute_age(now: Time, created_at: Time) -> Duration {
    match created_at {
        Time::ZERO => Duration::MAX,
        _ => now - created_at,
    }
}

impl SubmissionTable {
    /// Lists this node's complete copies that some replica has not synced.
    pub fn iter_under_replicated(
        &self,
        engine: &Engine<impl Storage>,
    ) -> impl Iterator<Item = &Submission> {
        self.iter_submissions().filter(|submission| {
            let has_synced = |face| submission.is_synced_by(face);
            let faces = list_replica_faces(engine, submission.key);
            let peer_count = faces.into_iter().filter(|face| has_synced(*face)).count();
            submission.is_complete()
                && submission.may_be_accepted
                && !(peer_count > 0 && is_replicated(engine, submission.key, has_synced))
        })
    }

    /// Returns whether a connected replica has neither synced nor refused one of the copies.
    pub fn has_copy_in_transfer(&self, engine: &Engine<impl Storage>) -> bool {
        let mut valid = (self.iter_submissions()).filter(|submission| !submission.may_have_ended);
        valid.any(|submission| {
            let has_finished = |face| {
                submission.holders.iter().any(|holder| {
                    holder.face == face && (holder.is_stored || holder.state == CopyState::Refused)
                })
            };
            !(list_replica_faces(engine, submission.key).into_iter()).all(has_finished)
        })
    }
}
