//! The messages with which nodes reserve capacity for submitted jobs, and agree on who runs them.

use nearfield_replication::{Engine, JobDescription, Storage};
use nearfield_wire::{FaceId, Identity, Key, Outbox};
use serde::{Deserialize, Serialize};

use super::PeerMessage;
use crate::reply::Refusal;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SubmissionMessage {
    /// Asks a replica for capacity. It precedes the store, since catch-up copies a record to every
    /// replica once one has it.
    Reserve(Identity, JobDescription),
    Reservation(Key, Result<(), Rejection>),
    /// The sender will store nothing for its reservation.
    Release(Key),
    /// The sender accepts, queues or runs these jobs.
    Heartbeat(Vec<Key>),
    /// A replica that cannot run the job asks the receiver to start it.
    Assignment(Identity),
}

impl SubmissionMessage {
    pub fn send(self, face: FaceId, out: &mut impl Outbox) {
        PeerMessage::Submission(self).send(face, out);
    }

    /// Dials the other replicas of `key` that have no face, since a large cluster is no full mesh.
    pub fn send_to_replicas(
        &self,
        key: Key,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        for node in Vec::from_iter(engine.iter_other_replicas(key)) {
            match engine.find_face(node) {
                Some(face) => self.clone().send(face, out),
                None => engine.connect_node(node, out),
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Rejection {
    #[error("{}", Refusal::NoSubmissionMemory)]
    NoCapacity,
    #[error("the version, or one that it calls, is being retired and accepts no job")]
    Retiring,
    #[error("this node's map does not publish the version, or one that it calls")]
    Unpublished,
    #[error("fewer than two replicas of the request have answered")]
    NoQuorum,
    #[error(
        "an earlier job of the request has ended or had a cancel, and the device has not confirmed this one"
    )]
    Unconfirmed,
}
