//! The replicas that can hold a copy, and a draining node's wait for them to fetch its copies.

use std::time::Duration;

use nearfield_replication::{Engine, Storage};
use nearfield_wire::{Capabilities, FaceId, Key, Time};
use smallvec::SmallVec;

use super::{Submission, SubmissionTable};
use crate::submission_message::CopyState;

/// A draining node waits at most this long for the replicas to fetch its copies.
const COPY_HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// Lists the faces of the other replicas of `key` that can hold a copy.
pub(crate) fn list_replica_faces(engine: &Engine<impl Storage>, key: Key) -> SmallVec<[FaceId; 3]> {
    let replicas = engine.iter_other_replicas(key);
    let faces = replicas.filter_map(|node| engine.find_face(node));
    faces
        .filter(|face| can_hold_copies(engine, *face))
        .collect()
}

pub(crate) fn can_hold_copies(engine: &Engine<impl Storage>, face: FaceId) -> bool {
    !engine.lacks_capability(face, Capabilities::SUBMISSIONS)
}

#[derive(Default)]
pub(crate) struct CopyHandover {
    /// `Time::ZERO` until the node drains.
    deadline: Time,
}

impl CopyHandover {
    pub fn start_drain(&mut self, now: Time) {
        self.deadline = now + COPY_HANDOVER_TIMEOUT;
    }

    /// Returns whether the node is draining, and some replica has yet to fetch one of its copies.
    pub fn is_pending(
        &self,
        now: Time,
        submissions: &SubmissionTable,
        engine: &Engine<impl Storage>,
    ) -> bool {
        let is_needed = |submission: &Submission| {
            !submission.may_have_ended
                && list_replica_faces(engine, submission.key)
                    .iter()
                    .any(|face| {
                        !submission.holders.iter().any(|holder| {
                            holder.face == *face
                                && matches!(holder.state, CopyState::Complete | CopyState::Refused)
                        })
                    })
        };
        now < self.deadline && submissions.iter_submissions().any(is_needed)
    }
}
