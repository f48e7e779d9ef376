//! Moves queued jobs to nodes with idle workers. See `journal/late-binding.md`.
//!
//! A node with a lasting backlog tells a few others. Each remembers that, and asks for jobs when it
//! has an idle worker. So a job is bound to a worker only when that worker is free.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nearfield_wire::{FaceId, Key, Peer, Time, compute_sha256};

use crate::HashMap;

/// A shorter backlog ends before another node could take its jobs.
const MIN_BACKLOG_DURATION: Duration = Duration::from_millis(20);

/// The interval between a backlog's announcements doubles from the first value to the second.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

/// Each announcement of one backlog goes to this many further nodes.
const ANNOUNCEMENT_FANOUT: usize = 8;

/// Another node's announcement is remembered for this long.
const BACKLOG_LIFETIME: Duration = Duration::from_secs(3);

/// A node that has not answered a work request by then is passed over.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
struct Announcements {
    sent_at: Time,
    /// The number since the backlog began.
    count: u32,
}

/// The other nodes' backlogs of one function.
#[derive(Debug, Default)]
struct RemoteBacklogs {
    /// Each node and when it announced, in the order in which they will be asked.
    donors: VecDeque<(FaceId, Time)>,
    /// The unanswered work request and its time.
    request: Option<(FaceId, Time)>,
}

#[derive(Debug)]
pub(crate) struct Balancer {
    node_name: String,
    zone: String,
    /// The other compute nodes: first this zone's, and in an order that differs on each node.
    peers: Vec<((bool, [u8; 32]), FaceId)>,
    /// Keyed by function index.
    announcements: BTreeMap<usize, Announcements>,
    remote_backlogs: BTreeMap<usize, RemoteBacklogs>,
    /// The job of each Interest that this node has sent to another.
    handoffs: HashMap<u64, Key>,
    last_token: u64,
    /// When each node last refused one.
    refusals: HashMap<FaceId, Time>,
}

impl Balancer {
    pub fn new(node_name: String, zone: String) -> Self {
        Self {
            node_name,
            zone,
            peers: Vec::new(),
            announcements: BTreeMap::new(),
            remote_backlogs: BTreeMap::new(),
            handoffs: HashMap::default(),
            last_token: 0,
            refusals: HashMap::default(),
        }
    }

    pub fn add_peer(&mut self, face: FaceId, peer: &Peer) {
        let rank = compute_sha256(format!("{} {}", self.node_name, peer.name).as_bytes());
        self.peers.push(((peer.zone != self.zone, rank), face));
        self.peers.sort_unstable();
    }

    pub fn remove_peer(&mut self, face: FaceId) {
        self.peers.retain(|(_, peer_face)| *peer_face != face);
        self.refusals.remove(&face);
        for backlogs in self.remote_backlogs.values_mut() {
            backlogs.forget_donor(face);
        }
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = FaceId> {
        self.peers.iter().map(|(_, face)| *face)
    }

    /// Returns when to announce the backlog that function `index` has had since `started_at`.
    pub fn get_announcement_time(&self, index: usize, started_at: Time) -> Time {
        let earliest = started_at + MIN_BACKLOG_DURATION;
        self.announcements.get(&index).map_or(earliest, |last| {
            let doubling_count = match last.sent_at < started_at {
                true => 0,
                false => last.count.min(8) - 1,
            };
            let interval = MIN_ANNOUNCEMENT_INTERVAL * (1 << doubling_count);
            earliest.max(last.sent_at + interval.min(MAX_ANNOUNCEMENT_INTERVAL))
        })
    }

    /// Records an announcement, and returns its recipients.
    pub fn select_recipients(
        &mut self,
        now: Time,
        index: usize,
        started_at: Time,
    ) -> impl Iterator<Item = FaceId> {
        let last = self.announcements.entry(index).or_default();
        let earlier_count = if last.sent_at < started_at {
            0
        } else {
            last.count
        };
        (last.sent_at, last.count) = (now, earlier_count + 1);
        let offset = earlier_count as usize * ANNOUNCEMENT_FANOUT;
        let peers = &self.peers;
        (0..ANNOUNCEMENT_FANOUT.min(peers.len()))
            .map(move |step| peers[(offset + step) % peers.len()].1)
    }

    pub fn record_remote_backlog(&mut self, now: Time, index: usize, face: FaceId, has_jobs: bool) {
        let backlogs = self.remote_backlogs.entry(index).or_default();
        backlogs.forget_donor(face);
        if has_jobs {
            backlogs.donors.push_back((face, now));
        }
    }

    pub fn has_donors(&self) -> bool {
        (self.remote_backlogs.values()).any(|backlogs| !backlogs.donors.is_empty())
    }

    /// A node has refused a job that it asked for. It would ask again at once if it were told of
    /// more, so it hears of them only with the next announcement.
    pub fn record_refusal(&mut self, now: Time, face: FaceId) {
        self.refusals.insert(face, now);
    }

    pub fn has_refused_recently(&self, now: Time, face: FaceId) -> bool {
        (self.refusals.get(&face)).is_some_and(|time| now - *time < MIN_BACKLOG_DURATION)
    }

    /// Returns a function for which to ask for jobs, the node to ask, and the number of jobs.
    pub fn select_donor(
        &mut self,
        now: Time,
        count_idle_capacity: impl Fn(usize) -> usize,
    ) -> Option<(usize, FaceId, usize)> {
        self.remote_backlogs
            .iter_mut()
            .find_map(|(index, backlogs)| {
                let is_waiting = backlogs
                    .request
                    .is_some_and(|(_, time)| now - time < REQUEST_TIMEOUT);
                (backlogs.donors)
                    .retain(|(_, announced_at)| now - *announced_at < BACKLOG_LIFETIME);
                if is_waiting || backlogs.donors.is_empty() {
                    return None;
                }
                let job_count = Some(count_idle_capacity(*index)).filter(|count| *count > 0)?;
                let (face, _) = backlogs.donors.pop_front()?;
                backlogs.request = Some((face, now));
                Some((*index, face, job_count))
            })
    }

    /// Returns the PIT token of the Interest that hands off the job `key`.
    pub fn begin_handoff(&mut self, key: Key) -> u64 {
        self.last_token += 1;
        self.handoffs.insert(self.last_token, key);
        self.last_token
    }

    pub fn find_handoff(&self, token: u64) -> Option<Key> {
        self.handoffs.get(&token).copied()
    }

    pub fn end_handoff(&mut self, token: u64) {
        self.handoffs.remove(&token);
    }
}

impl RemoteBacklogs {
    fn forget_donor(&mut self, face: FaceId) {
        self.donors.retain(|(donor, _)| *donor != face);
        self.request.take_if(|(donor, _)| *donor == face);
    }
}
