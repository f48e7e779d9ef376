//! Elects the one node that pulls an identity's inputs from its devices.
//!
//! A node announces itself to the replicas just before its lookup, and a replica names the earlier
//! announcers just before its vote. Any two quorums intersect, so of any two nodes at least one
//! knows the other when its lookup ends. The two then exchange their statuses directly.
//!
//! The election is advisory and in memory only. A lost message can cost a second upload or a
//! bounded wait; claims alone decide who runs. See `journal/one-upload.md`.

mod announcements;
mod election;

use nearfield_control::NodeId;
use nearfield_wire::{Key, Time};

use self::announcements::Announcements;
use self::election::{Election, Role};
use super::Engine;
use super::links::Links;
use crate::limits::{TIMER_GRANULARITY, UPLOAD_STATUS_INTERVAL};
use crate::message::{Message, UploadMessage, UploadStatus};
use crate::topology::Topology;
use crate::{Event, KeyMap, Storage, UploadEvent};

#[derive(Default)]
pub(super) struct Uploads {
    elections: KeyMap<Election>,
    announcements: Announcements,
    next_status_time: Option<Time>,
}

impl Uploads {
    pub fn count_entries(&self) -> usize {
        self.elections.len() + self.announcements.count_keys()
    }
}

impl<S: Storage> Engine<S> {
    /// Makes this node a candidate to pull the inputs of `key`. A lookup must follow.
    pub fn join_upload_election(&mut self, now: Time, key: Key) {
        self.process_input(now, |engine| {
            let election = Election::new(now, key, engine.topology.local.node);
            engine.uploads.elections.insert(key, election);
            engine.schedule_upload_statuses();
            let replicas = iter_replicas(&engine.topology, key);
            send_to_nodes(&mut engine.links, replicas, key, &UploadMessage::Announce);
            Ok(())
        });
    }

    /// Returns whether this node must wait for another one, although its lookup has found nothing.
    /// [`UploadEvent::WaitEnded`] then follows.
    pub fn try_wait_for_upload(&mut self, now: Time, key: Key) -> bool {
        let election = self.uploads.elections.get_mut(&key);
        let is_waiting = election.is_some_and(|election| election.try_start_wait(now));
        self.end_upload_wait(now, key);
        is_waiting
    }

    /// Tells the election's other nodes to wait for this one.
    pub fn report_upload_start(&mut self, now: Time, key: Key) {
        self.set_upload_role(now, key, Role::Puller);
    }

    pub fn report_upload_progress(&mut self, now: Time, key: Key) {
        if let Some(election) = self.uploads.elections.get_mut(&key) {
            election.record_advance(now);
        }
    }

    /// Lets another candidate take over. This node stays in the election, and may wait for it.
    pub fn report_upload_failure(&mut self, now: Time, key: Key) {
        self.set_upload_role(now, key, Role::Observer);
    }

    /// Makes this node a candidate again after [`report_upload_failure`](Self::report_upload_failure).
    pub fn restore_upload_candidacy(&mut self, now: Time, key: Key) {
        self.set_upload_role(now, key, Role::Candidate);
    }

    /// `has_claim` tells the other nodes that this one runs the function, so they need no inputs.
    pub fn leave_upload_election(&mut self, key: Key, has_claim: bool) {
        if let Some(election) = self.uploads.elections.swap_remove(&key) {
            let message = UploadMessage::Left { has_claim };
            send_to_nodes(&mut self.links, election.iter_peers(), key, &message);
        }
    }

    pub(super) fn handle_upload_message(
        &mut self,
        sender: NodeId,
        key: Key,
        message: UploadMessage,
    ) {
        let announcements = &mut self.uploads.announcements;
        match (message, self.uploads.elections.get_mut(&key)) {
            (UploadMessage::Announce, _) => {
                announcements.record_announcement(self.now, key, sender);
                let nodes = announcements.list_other_announcers(key, sender);
                if !nodes.is_empty() {
                    let reply = UploadMessage::Announcers(nodes);
                    self.links.send(sender, Message::Upload(key, reply));
                }
            }
            (UploadMessage::Renew, _) => announcements.record_announcement(self.now, key, sender),
            (UploadMessage::Status(_), None) => {
                let reply = UploadMessage::Left { has_claim: false };
                self.links.send(sender, Message::Upload(key, reply));
            }
            (_, None) => {}
            (UploadMessage::Announcers(nodes), Some(_)) => {
                for node in nodes {
                    // The replica's map may be newer than this node's.
                    if self.topology.map.get_node(node).is_some()
                        && !self.links.is_disconnected(node)
                    {
                        self.update_upload_peer(key, node, None);
                    }
                }
            }
            (UploadMessage::Status(status), Some(_)) => {
                self.update_upload_peer(key, sender, Some(status))
            }
            (UploadMessage::Progress { age }, Some(election)) => {
                let time = self.now - age;
                election.record_peer_advance(time);
                self.events
                    .push_back(Event::Upload(key, UploadEvent::Advanced(time)));
            }
            (UploadMessage::Left { has_claim }, Some(election)) => {
                election.remove_peer(sender);
                if has_claim {
                    self.events
                        .push_back(Event::Upload(key, UploadEvent::Claimed));
                }
            }
        }
        self.end_upload_wait(self.now, key);
    }

    /// Repeats this node's statuses, and stops waiting for peers that are silent or make no progress.
    pub(super) fn expire_upload_timers(&mut self) {
        let now = self.now;
        let is_due = |time: &mut Time| self.wakeup.check_deadline(now, *time);
        if self.uploads.next_status_time.take_if(is_due).is_none() {
            return;
        }
        for index in 0..self.uploads.elections.len() {
            let (&key, election) = self
                .uploads
                .elections
                .get_index_mut(index)
                .expect("`index` is in range");
            election.remove_silent_peers(now, |node| self.links.is_disconnected(node));
            if let Some(time) = election.take_unreported_advance() {
                let message = UploadMessage::Progress { age: now - time };
                send_to_nodes(&mut self.links, election.iter_peers(), key, &message);
            }
            send_status(&mut self.links, now, key, election);
            self.end_upload_wait(now, key);
            self.schedule_upload_statuses();
        }
    }

    /// Renews this node's announcements, and forgets those that other nodes have not renewed.
    pub(super) fn maintain_upload_announcements(&mut self) {
        self.uploads.announcements.remove_expired(self.now);
        for &key in self.uploads.elections.keys() {
            let replicas = iter_replicas(&self.topology, key);
            send_to_nodes(&mut self.links, replicas, key, &UploadMessage::Renew);
        }
    }

    fn update_upload_peer(&mut self, key: Key, node: NodeId, status: Option<UploadStatus>) {
        if let Some(election) = self.uploads.elections.get_mut(&key)
            && election.update_peer(self.now, node, status)
        {
            let message = UploadMessage::Status(election.get_status(self.now));
            self.links.send(node, Message::Upload(key, message));
        }
    }

    fn set_upload_role(&mut self, now: Time, key: Key, role: Role) {
        if let Some(election) = self.uploads.elections.get_mut(&key) {
            election.set_role(now, role);
            send_status(&mut self.links, now, key, election);
        }
    }

    fn end_upload_wait(&mut self, now: Time, key: Key) {
        let election = self.uploads.elections.get_mut(&key);
        if election.is_some_and(|election| election.try_end_wait(now)) {
            self.events
                .push_back(Event::Upload(key, UploadEvent::WaitEnded));
        }
    }

    fn schedule_upload_statuses(&mut self) {
        let time = (self.now + UPLOAD_STATUS_INTERVAL).round_up(TIMER_GRANULARITY);
        self.wakeup
            .schedule(*self.uploads.next_status_time.get_or_insert(time));
    }
}

fn iter_replicas(topology: &Topology, key: Key) -> impl Iterator<Item = NodeId> {
    let members = &topology.get_configuration(key.get_shard()).members;
    members.iter().map(|member| member.node)
}

fn send_status(links: &mut Links, now: Time, key: Key, election: &Election) {
    let message = UploadMessage::Status(election.get_status(now));
    send_to_nodes(links, election.iter_peers(), key, &message);
}

fn send_to_nodes(
    links: &mut Links,
    nodes: impl Iterator<Item = NodeId>,
    key: Key,
    message: &UploadMessage,
) {
    nodes.for_each(|node| links.send(node, Message::Upload(key, message.clone())));
}
