//! Faces, and the usage that each peer is charged for.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::time::Duration;

use hashbrown::HashMap;
use nearfield_wire::link::PeerClock;
use nearfield_wire::transfer::ActivityLimiter;
use nearfield_wire::{FaceId, Peer, Role, Time, compute_caller_id};
use slotmap::{SecondaryMap, SlotMap};

use super::entry_id::EntryId;
use super::next_hop::{HopIndex, NextHop};
use crate::LocalFace;
use crate::timing::DEVICE_SILENCE_TIMEOUT;

/// A face whose request index has grown beyond this returns the memory when the index empties.
const RETAINED_REQUEST_COUNT: usize = 1024;

/// A link that carries an upload has no longer gap between two reads, unless it has failed.
const MAX_INPUT_GAP: Duration = Duration::from_millis(500);

/// Pending requests and the bytes that they hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub requests: usize,
    pub bytes: usize,
}

/// One peer's connection. Waiters share it, so closing it needs no search of the PIT.
#[derive(Debug)]
pub struct Face {
    /// `None` for a local face.
    pub id: Option<FaceId>,
    pub peer: Peer,
    /// Set if Interests may be forwarded to the peer.
    pub hop: Option<HopIndex>,
    pub is_open: Cell<bool>,
    /// Whether the peer has shown that it understands link messages.
    pub is_native: Cell<bool>,
    /// Whether the peer has sent a packet that no stock forwarder would pass on.
    pub has_sent_large_packet: Cell<bool>,
    /// Admitted requests that the device will send again with their offered inputs.
    pub admitted_offer_count: Cell<u32>,
    /// The length of the last large result that was queued whole.
    pub large_reply_bytes: Cell<usize>,
    pub activity_limiter: ActivityLimiter,
    /// When a device's last probe arrived. A native device that waits sends at least one per second.
    pub probed_at: Cell<Time>,
    /// When the peer's last frame, or part of one, arrived.
    received_at: Cell<Time>,
    /// When the last gap of over [`MAX_INPUT_GAP`] in the peer's input ended.
    input_resumed_at: Cell<Time>,
    pub clock: RefCell<PeerClock>,
    /// The site of a device that has stated its origin, unless that is known to be this router's.
    pub device_site: RefCell<Option<Box<str>>>,
    /// The identifier under which compute nodes share capacity among devices.
    pub caller: u64,
    /// The entries in which the peer waits, by [`Waiter::get_key`](super::waiter::Waiter::get_key).
    requests: RefCell<HashMap<u64, EntryId>>,
    /// Shared by all faces of one peer name, so that reconnecting does not reset it.
    usage: Rc<Cell<Usage>>,
}

impl Face {
    pub fn is_device(&self) -> bool {
        matches!(self.peer.role, Role::Device | Role::Admin)
    }

    pub fn is_silent_device(&self, now: Time) -> bool {
        self.is_device() && self.received_at.get() + DEVICE_SILENCE_TIMEOUT < now
    }

    /// Records the arrival of a frame, or of part of one.
    #[inline]
    pub fn record_input(&self, now: Time) {
        if now - self.received_at.replace(now) > MAX_INPUT_GAP {
            self.input_resumed_at.set(now);
        }
    }

    /// Returns whether a packet of `age` has only waited for a device's own uploads. A device keeps its
    /// calls on a link that carries bytes, and a confirmation would wait behind the next upload.
    pub fn is_upload_delay(&self, now: Time, age: Duration) -> bool {
        self.is_device()
            && age > MAX_INPUT_GAP
            && self.input_resumed_at.get() <= now - age + MAX_INPUT_GAP
    }

    pub fn get_usage(&self) -> Usage {
        self.usage.get()
    }

    pub fn add_request(&self, key: u64, id: EntryId) {
        self.requests.borrow_mut().insert(key, id);
    }

    pub fn remove_request(&self, key: u64) {
        let mut requests = self.requests.borrow_mut();
        requests.remove(&key);
        if requests.is_empty() && requests.capacity() > RETAINED_REQUEST_COUNT {
            requests.shrink_to_fit();
        }
    }

    pub fn find_request(&self, key: u64) -> Option<EntryId> {
        self.requests.borrow().get(&key).copied()
    }

    /// The entries are sorted, which keeps simulations repeatable.
    pub fn take_requests(&self) -> Vec<EntryId> {
        let mut ids = Vec::from_iter(self.requests.take().into_values());
        ids.sort_unstable();
        ids
    }
}

#[derive(Debug, Default)]
pub struct FaceTable {
    connections: SecondaryMap<FaceId, Rc<Face>>,
    local_faces: SlotMap<LocalFace, Rc<Face>>,
    usage_by_name: HashMap<String, Weak<Cell<Usage>>>,
    /// `usage_by_name` drops its unused names when it reaches this length.
    prune_length: usize,
    total_usage: Usage,
}

impl FaceTable {
    pub fn open(&mut self, id: FaceId, peer: &Peer, hop: Option<HopIndex>) -> Rc<Face> {
        let face = self.create_face(Some(id), peer, hop);
        self.connections.insert(id, face.clone());
        face
    }

    pub fn open_local(&mut self, peer: &Peer) -> LocalFace {
        let face = self.create_face(None, peer, None);
        self.local_faces.insert(face)
    }

    pub fn close(&mut self, id: FaceId) -> Option<Rc<Face>> {
        self.connections
            .remove(id)
            .inspect(|face| face.is_open.set(false))
    }

    pub fn close_local(&mut self, id: LocalFace) -> Option<Rc<Face>> {
        self.local_faces
            .remove(id)
            .inspect(|face| face.is_open.set(false))
    }

    #[inline]
    pub fn get(&self, id: FaceId) -> Option<&Rc<Face>> {
        self.connections.get(id)
    }

    #[inline]
    pub fn get_hop_face(&self, hop: &NextHop) -> &Rc<Face> {
        self.get(hop.face).expect("the next hop's face is open")
    }

    pub fn get_local(&self, id: LocalFace) -> Option<&Rc<Face>> {
        self.local_faces.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Rc<Face>> {
        self.connections.values().chain(self.local_faces.values())
    }

    pub fn get_total_usage(&self) -> Usage {
        self.total_usage
    }

    #[inline]
    pub fn add_usage(&mut self, face: &Face, usage: Usage) {
        self.update_usage(face, |old| Usage {
            requests: old.requests + usage.requests,
            bytes: old.bytes + usage.bytes,
        });
    }

    #[inline]
    pub fn release_usage(&mut self, face: &Face, usage: Usage) {
        self.update_usage(face, |old| Usage {
            requests: old.requests - usage.requests,
            bytes: old.bytes - usage.bytes,
        });
    }

    fn update_usage(&mut self, face: &Face, update: impl Fn(Usage) -> Usage) {
        self.total_usage = update(self.total_usage);
        face.usage.update(update);
    }

    /// Returns a face that shares the usage of `peer`.
    fn create_face(&mut self, id: Option<FaceId>, peer: &Peer, hop: Option<HopIndex>) -> Rc<Face> {
        if self.usage_by_name.len() >= self.prune_length {
            self.usage_by_name
                .retain(|_, usage| usage.strong_count() > 0);
            self.prune_length = 2 * self.usage_by_name.len() + 64;
        }
        let shared = self.usage_by_name.entry_ref(&peer.name).or_default();
        let usage = shared.upgrade().unwrap_or_default();
        *shared = Rc::downgrade(&usage);
        // A device without a credential is named by its socket address, and is one caller per host.
        let caller = match peer.name.parse::<SocketAddr>() {
            Ok(address) => compute_caller_id(&address.ip().to_string()),
            Err(_) => compute_caller_id(&peer.name),
        };
        Rc::new(Face {
            caller,
            device_site: RefCell::default(),
            requests: RefCell::default(),
            id,
            peer: peer.clone(),
            hop,
            is_open: Cell::new(true),
            is_native: Cell::new(false),
            has_sent_large_packet: Cell::new(false),
            admitted_offer_count: Cell::new(0),
            large_reply_bytes: Cell::new(0),
            activity_limiter: ActivityLimiter::default(),
            probed_at: Cell::new(Time::ZERO),
            clock: PeerClock::new(None).into(),
            received_at: Cell::new(Time::ZERO),
            input_resumed_at: Cell::new(Time::ZERO),
            usage,
        })
    }
}
