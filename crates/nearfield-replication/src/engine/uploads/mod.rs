//! Elects the one node that pulls an identity's inputs from its devices.
//!
//! A node announces itself to the replicas just before its lookup, and a replica names the earlier
//! announcers just before its vote. Any two quorums intersect, so of any two nodes at least one
//! knows the other when its lookup ends. The two then exchange their statuses directly.
//!
//! The election is advisory and in memory only. A lost message can cost a second upload or a
//! bounded wait; claims alone decide who runs. See `journal/one-upload.md`.

mod announcements;
mod calls;
mod election;

use nearfield_membership::NodeId;
use nearfield_wire::{Key, Time};

use self::announcements::Announcements;
use self::election::{Election, Role};
use super::links::Links;
use super::shared::Shared;
use crate::limits::{TIMER_GRANULARITY, UPLOAD_STATUS_INTERVAL};
use crate::message::{Message, UploadMessage, UploadStatus};
use crate::topology::Topology;
use crate::{Event, KeyMap, UploadEvent};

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

    pub fn handle_upload_message(
        &mut self,
        shared: &mut Shared,
        sender: NodeId,
        key: Key,
        message: UploadMessage,
    ) {
        let announcements = &mut self.announcements;
        match (message, self.elections.get_mut(&key)) {
            (UploadMessage::Announce, _) => {
                announcements.record_announcement(shared.now, key, sender);
                let nodes = announcements.list_other_announcers(key, sender);
                if !nodes.is_empty() {
                    let reply = UploadMessage::Announcers(nodes);
                    shared.links.send(sender, Message::Upload(key, reply));
                }
            }
            (UploadMessage::Renew, _) => announcements.record_announcement(shared.now, key, sender),
            (UploadMessage::Status(_), None) => {
                let reply = UploadMessage::Left { has_claim: false };
                shared.links.send(sender, Message::Upload(key, reply));
            }
            (_, None) => {}
            (UploadMessage::Announcers(nodes), Some(_)) => {
                for node in nodes {
                    // The replica's map may be newer than this node's.
                    if shared.topology.map.get_node(node).is_some()
                        && !shared.links.is_disconnected(node)
                    {
                        self.update_upload_peer(shared, key, node, None);
                    }
                }
            }
            (UploadMessage::Status(status), Some(_)) => {
                self.update_upload_peer(shared, key, sender, Some(status))
            }
            (
                UploadMessage::Progress {
                    age,
                    queued_priority,
                },
                Some(election),
            ) => {
                let time = shared.now - age;
                election.record_peer_advance(time);
                shared
                    .events
                    .push_back(Event::Upload(key, UploadEvent::Advanced(time)));
                let queued = queued_priority.map(UploadEvent::Queued);
                (shared.events).extend(queued.map(|event| Event::Upload(key, event)));
            }
            (UploadMessage::Left { has_claim }, Some(election)) => {
                election.remove_peer(sender);
                if has_claim {
                    shared
                        .events
                        .push_back(Event::Upload(key, UploadEvent::Claimed));
                }
            }
        }
        self.end_upload_wait(shared, shared.now, key);
    }

    /// Repeats this node's statuses, and stops waiting for peers that are silent or make no progress.
    pub fn expire_upload_timers(&mut self, shared: &mut Shared) {
        let now = shared.now;
        let is_due = |time: &mut Time| shared.wakeup.check_deadline(now, *time);
        if self.next_status_time.take_if(is_due).is_none() {
            return;
        }
        for index in 0..self.elections.len() {
            let (&key, election) = self
                .elections
                .get_index_mut(index)
                .expect("`index` is in range");
            election.remove_silent_peers(now, |node| shared.links.is_disconnected(node));
            if let Some((time, queued_priority)) = election.take_unreported_advance() {
                let message = UploadMessage::Progress {
                    age: now - time,
                    queued_priority,
                };
                send_to_nodes(&mut shared.links, election.iter_peers(), key, &message);
            }
            send_status(&mut shared.links, now, key, election);
            self.end_upload_wait(shared, now, key);
            self.schedule_upload_statuses(shared);
        }
    }

    /// Renews this node's announcements, and forgets those that other nodes have not renewed.
    pub fn maintain_upload_announcements(&mut self, shared: &mut Shared) {
        self.announcements.remove_expired(shared.now);
        for &key in self.elections.keys() {
            let replicas = iter_replicas(&shared.topology, key);
            send_to_nodes(&mut shared.links, replicas, key, &UploadMessage::Renew);
        }
    }

    fn update_upload_peer(
        &mut self,
        shared: &mut Shared,
        key: Key,
        node: NodeId,
        status: Option<UploadStatus>,
    ) {
        if let Some(election) = self.elections.get_mut(&key)
            && election.update_peer(shared.now, node, status)
        {
            let message = UploadMessage::Status(election.get_status(shared.now));
            shared.links.send(node, Message::Upload(key, message));
        }
    }

    fn set_upload_role(&mut self, shared: &mut Shared, now: Time, key: Key, role: Role) {
        if let Some(election) = self.elections.get_mut(&key) {
            election.set_role(now, role);
            send_status(&mut shared.links, now, key, election);
        }
    }

    fn end_upload_wait(&mut self, shared: &mut Shared, now: Time, key: Key) {
        let election = self.elections.get_mut(&key);
        if election.is_some_and(|election| election.try_end_wait(now)) {
            shared
                .events
                .push_back(Event::Upload(key, UploadEvent::WaitEnded));
        }
    }

    fn schedule_upload_statuses(&mut self, shared: &mut Shared) {
        let time = (shared.now + UPLOAD_STATUS_INTERVAL).round_up(TIMER_GRANULARITY);
        shared
            .wakeup
            .schedule(*self.next_status_time.get_or_insert(time));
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
