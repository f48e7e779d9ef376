//! One node's view of the nodes that need one identity's inputs, and whether it must wait for them.
//!
//! A node waits only for a puller, which never waits, or for a candidate that precedes it in one
//! total order. So waits form no cycle.

use nearfield_membership::NodeId;
use nearfield_wire::{Key, Priority, Sha256Digest, Time, compute_sha256};

use crate::limits::{MAX_UPLOAD_WAIT, UPLOAD_PEER_TIMEOUT, UPLOAD_STALL_TIMEOUT};
use crate::message::UploadStatus;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Candidate,
    Puller,
    /// The node's devices could not supply the inputs.
    Observer,
}

struct Peer {
    node: NodeId,
    /// `None` while only a replica has named the peer, which may therefore be pulling.
    status: Option<UploadStatus>,
    updated_at: Time,
}

pub(super) struct Election {
    key: Key,
    local: NodeId,
    role: Role,
    /// When the role began, or this node's pull last advanced.
    active_at: Time,
    /// With the job's priority, if it has its inputs and is queued.
    unreported_advance: Option<(Time, Option<Priority>)>,
    /// When any peer's pull last advanced.
    peer_advanced_at: Time,
    peers: Vec<Peer>,
    /// A peer has left since the last lookup began, and may have claimed the identity.
    is_lookup_stale: bool,
    is_waiting: bool,
}

impl Election {
    pub fn new(now: Time, key: Key, local: NodeId) -> Self {
        Self {
            key,
            local,
            role: Role::Candidate,
            active_at: now,
            unreported_advance: None,
            peer_advanced_at: Time::ZERO,
            peers: Vec::new(),
            is_lookup_stale: false,
            is_waiting: false,
        }
    }

    pub fn set_role(&mut self, now: Time, role: Role) {
        self.role = role;
        self.active_at = now;
    }

    pub fn record_advance(&mut self, now: Time, queued_priority: Option<Priority>) {
        self.active_at = now;
        self.unreported_advance = Some((now, queued_priority));
    }

    pub fn record_peer_advance(&mut self, time: Time) {
        self.peer_advanced_at = self.peer_advanced_at.max(time);
    }

    /// Returns the last advance, once.
    pub fn take_unreported_advance(&mut self) -> Option<(Time, Option<Priority>)> {
        self.unreported_advance.take()
    }

    pub fn get_status(&self, now: Time) -> UploadStatus {
        match self.role {
            Role::Candidate => UploadStatus::Candidate,
            Role::Puller if now - self.active_at < UPLOAD_STALL_TIMEOUT => UploadStatus::Pulling,
            Role::Puller | Role::Observer => UploadStatus::Idle,
        }
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().map(|peer| peer.node)
    }

    /// Adds `node` or updates its status, and returns whether it is new.
    pub fn update_peer(&mut self, now: Time, node: NodeId, status: Option<UploadStatus>) -> bool {
        let update = Peer {
            node,
            status,
            updated_at: now,
        };
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.node == node) else {
            self.peers.push(update);
            return true;
        };
        if status.is_some() {
            *peer = update;
        }
        false
    }

    pub fn remove_peer(&mut self, node: NodeId) {
        self.remove_peers(|peer| peer.node == node);
    }

    pub fn remove_silent_peers(&mut self, now: Time, is_disconnected: impl Fn(NodeId) -> bool) {
        self.remove_peers(|peer| {
            now - peer.updated_at >= UPLOAD_PEER_TIMEOUT || is_disconnected(peer.node)
        });
    }

    /// Starts to wait, and returns true, unless the node may act on its last lookup.
    pub fn try_start_wait(&mut self, now: Time) -> bool {
        self.is_waiting = self.is_lookup_stale || self.is_blocked(now);
        self.is_waiting
    }

    /// Ends the wait, and returns true, if no peer blocks it. A new lookup must follow.
    pub fn try_end_wait(&mut self, now: Time) -> bool {
        let has_ended = self.is_waiting && !self.is_blocked(now);
        if has_ended {
            (self.is_waiting, self.is_lookup_stale) = (false, false);
        }
        has_ended
    }

    fn remove_peers(&mut self, is_removed: impl Fn(&Peer) -> bool) {
        let peer_count = self.peers.len();
        self.peers.retain(|peer| !is_removed(peer));
        self.is_lookup_stale |= self.peers.len() < peer_count;
    }

    fn is_blocked(&self, now: Time) -> bool {
        now - self.active_at.max(self.peer_advanced_at) < MAX_UPLOAD_WAIT
            && self.peers.iter().any(|peer| match peer.status {
                None | Some(UploadStatus::Pulling) => true,
                Some(UploadStatus::Candidate) => {
                    self.role != Role::Candidate
                        || self.compute_rank(peer.node) < self.compute_rank(self.local)
                }
                Some(UploadStatus::Idle) => false,
            })
    }

    /// The rank depends on the key, so that no node wins every tie.
    fn compute_rank(&self, node: NodeId) -> Sha256Digest {
        compute_sha256(&[&self.key.0[..], &(node.to_index() as u64).to_be_bytes()].concat())
    }
}
