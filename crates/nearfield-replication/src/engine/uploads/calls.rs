//! The calls with which the executor takes part in an upload election.

use nearfield_wire::{Key, Priority, Time};

use super::election::{Election, Role};
use super::{iter_replicas, send_to_nodes};
use crate::message::UploadMessage;
use crate::{Engine, Storage};

impl<S: Storage> Engine<S> {
    /// Makes this node a candidate to pull the inputs of `key`. A lookup must follow.
    pub fn join_upload_election(&mut self, now: Time, key: Key) {
        self.process_input(now, |engine| {
            let election = Election::new(now, key, engine.shared.topology.local.node);
            engine.uploads.elections.insert(key, election);
            engine.uploads.schedule_upload_statuses(&mut engine.shared);
            let replicas = iter_replicas(&engine.shared.topology, key);
            send_to_nodes(
                &mut engine.shared.links,
                replicas,
                key,
                &UploadMessage::Announce,
            );
            Ok(())
        });
    }

    /// Returns whether this node must wait for another one, although its lookup has found nothing.
    /// [`WaitEnded`](crate::UploadEvent::WaitEnded) then follows.
    pub fn try_wait_for_upload(&mut self, now: Time, key: Key) -> bool {
        let election = self.uploads.elections.get_mut(&key);
        let is_waiting = election.is_some_and(|election| election.try_start_wait(now));
        self.uploads.end_upload_wait(&mut self.shared, now, key);
        is_waiting
    }

    /// Tells the election's other nodes to wait for this one.
    pub fn report_upload_start(&mut self, now: Time, key: Key) {
        self.uploads
            .set_upload_role(&mut self.shared, now, key, Role::Puller);
    }

    pub fn report_upload_progress(&mut self, now: Time, key: Key) {
        if let Some(election) = self.uploads.elections.get_mut(&key) {
            election.record_advance(now, None);
        }
    }

    /// Keeps the other nodes waiting while the job is queued here, unless theirs outrank it.
    pub fn report_queued_upload(&mut self, now: Time, key: Key, priority: Priority) {
        if let Some(election) = self.uploads.elections.get_mut(&key) {
            election.record_advance(now, Some(priority));
        }
    }

    /// Lets another candidate take over. This node stays in the election, and may wait for it.
    pub fn report_upload_failure(&mut self, now: Time, key: Key) {
        self.uploads
            .set_upload_role(&mut self.shared, now, key, Role::Observer);
    }

    /// Makes this node a candidate again after [`report_upload_failure`](Self::report_upload_failure).
    pub fn restore_upload_candidacy(&mut self, now: Time, key: Key) {
        self.uploads
            .set_upload_role(&mut self.shared, now, key, Role::Candidate);
    }

    /// `has_claim` tells the other nodes that this one runs the function, so they need no inputs.
    pub fn leave_upload_election(&mut self, key: Key, has_claim: bool) {
        if let Some(election) = self.uploads.elections.swap_remove(&key) {
            let message = UploadMessage::Left { has_claim };
            send_to_nodes(&mut self.shared.links, election.iter_peers(), key, &message);
        }
    }
}
