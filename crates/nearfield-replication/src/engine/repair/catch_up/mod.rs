//! Copies the outcomes that this node lacks from each peer that shares its shards.
//!
//! The same pulls repair missed stores every second, and fill a new member in a reconfiguration.

mod complete_polls;
mod copies;
mod messages;
mod pacer;
mod progress;
mod scan;
pub(in crate::engine) mod sources;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use complete_polls::CompletePolls;
use hashbrown::HashSet;
use nearfield_membership::{Copyset, Incarnation, NodeId, SHARD_COUNT};
use nearfield_wire::{Key, Shard, Time};
pub(in crate::engine) use pacer::Pacer;
pub use progress::RepairProgress;
use progress::Tally;
use scan::{CopyRequest, Scan, Scanner};
use sources::{Source, Sources};

use super::{Context, Repair};
use crate::database::StorageResult;
use crate::limits::{MAINTENANCE_INTERVAL, MAX_FETCH_KEYS, RETRANSMIT_INTERVAL, SCANS_PER_PEER};
use crate::listing::Extent;
use crate::message::{CatchUpMessage, ListRequest, Message};
use crate::topology::ShardSet;
use crate::{Ballot, Storage};

/// Indexes into `Peer::pulls`. Neither a scan nor the changes since one may delay the routine polls.
const CHANGES: usize = 0;
const BACKLOG: usize = 1;
/// The first of one pull for each scan.
const SCAN: usize = 2;

/// One listing, and the copying of the outcomes in it that this node lacks.
struct Pull {
    /// Into `Peer::pulls`.
    index: usize,
    request: ListRequest,
    /// Set once the listing has arrived.
    extent: Option<Extent>,
    peer_map_version: u64,
    /// The pull has already waited for polls that could cover the peer's imports below this.
    awaited_sequence: u64,
    missing_entries: Vec<(Key, Ballot)>,
    downloading_keys: BTreeSet<Key>,
    /// The identifier of the message that awaits a reply, or `None` if it is yet to be sent.
    message_id: Option<u64>,
    start_time: Time,
    send_time: Time,
}

impl Pull {
    fn iter_missing_keys(&self) -> impl Iterator<Item = Key> {
        self.missing_entries.iter().map(|(key, _)| *key)
    }

    fn new(index: usize, request: ListRequest, now: Time, send_time: Time) -> Self {
        Self {
            index,
            request,
            extent: None,
            peer_map_version: 0,
            awaited_sequence: 0,
            missing_entries: Vec::new(),
            downloading_keys: BTreeSet::new(),
            message_id: None,
            start_time: now,
            send_time,
        }
    }
}

#[derive(Default)]
struct Peer {
    pulls: [Option<Pull>; SCAN + SCANS_PER_PEER],
    is_poll_due: bool,
    scanner: Scanner,
    complete_polls: CompletePolls,
}

impl Peer {
    fn cancel_pulls(&mut self) {
        (self.pulls, self.scanner.scans, self.complete_polls) = Default::default();
        self.is_poll_due = true;
        self.scanner.damaged_shards.clear();
    }
}

pub(super) struct CatchUp {
    sources: Sources,
    /// It has the same nodes as `sources`.
    peers: BTreeMap<NodeId, Peer>,
    last_message_id: u64,
    copy_requests: VecDeque<CopyRequest>,
    tally: Tally,
    /// A peer with an earlier map version may have the cursors that this node has last discarded.
    restart_version: u64,
    /// The number of damaged shards, and the time by which it must fall.
    damage_deadline: (usize, Time),
    /// The bytes copied since the disk became full.
    full_disk_bytes: usize,
    /// The peers whose next outcomes do not fit on the disk, until it has over `required_free_bytes`.
    stalled_sources: BTreeSet<Incarnation>,
    required_free_bytes: u64,
}

impl CatchUp {
    pub fn new(local: Incarnation) -> Self {
        // A reply to a predecessor's request must match none of this incarnation's.
        Self {
            sources: Sources::new(local.node),
            peers: BTreeMap::new(),
            last_message_id: u64::from(local.generation) << 36,
            copy_requests: VecDeque::new(),
            tally: Tally::default(),
            restart_version: 0,
            damage_deadline: (0, Time::MAX),
            full_disk_bytes: 0,
            stalled_sources: BTreeSet::new(),
            required_free_bytes: 0,
        }
    }

    pub fn get_source(&self, incarnation: Incarnation) -> Option<&Source> {
        self.sources.get_source(incarnation)
    }

    /// Makes the next [`Repair::advance_pulls`] poll the change logs of the selected peers.
    pub fn request_polls(&mut self, is_selected: impl Fn(NodeId) -> bool) {
        for (node, peer) in &mut self.peers {
            peer.is_poll_due |= is_selected(*node);
        }
    }

    /// Removes a pull from `node` that satisfies `predicate`.
    fn take_pull(&mut self, node: NodeId, predicate: impl Fn(&Pull) -> bool) -> Option<Pull> {
        self.peers
            .get_mut(&node)?
            .pulls
            .iter_mut()
            .find_map(|pull| pull.take_if(|pull| predicate(pull)))
    }
}

/// Iterates over the current and the next members.
fn iter_members(copyset: &Copyset) -> impl Iterator<Item = Incarnation> {
    (copyset
        .current
        .members
        .iter()
        .chain(copyset.get_target_members()))
    .copied()
}

impl Repair {
    /// Derives from the map which shards to copy from which peers.
    pub(super) fn update_sources(&mut self, context: &mut Context<impl Storage>) -> StorageResult {
        let (map, local) = (&context.shared.topology.map, context.shared.topology.local);
        let mut shared_shards = BTreeMap::<Incarnation, ShardSet>::new();
        let mut joining_shards = BTreeMap::<NodeId, ShardSet>::new();
        for copyset in map.get_copysets() {
            if copyset.shards.is_empty() || iter_members(copyset).all(|member| member != local) {
                continue;
            }
            let disks = (copyset.next.iter())
                .flat_map(|next| next.sources.iter().chain(&next.returned_disks));
            for peer in (iter_members(copyset).chain(disks.copied()))
                .filter(|peer| peer.node != local.node && map.is_live(*peer))
            {
                let shards = copyset.shards.clone();
                (shared_shards.entry(peer).or_default()).insert(shards.clone());
                if copyset.has_member(local) && !copyset.has_member(peer) {
                    joining_shards.entry(peer.node).or_default().insert(shards);
                }
            }
        }
        let (sources, peers) = (&mut self.catch_up.sources, &mut self.catch_up.peers);
        peers.retain(|node, _| shared_shards.keys().any(|peer| peer.node == *node));
        for node in sources.set_shards(&context.replica.database, shared_shards)? {
            peers.entry(node).or_default().cancel_pulls();
        }
        for (node, peer) in peers {
            peer.scanner.joining_shards = joining_shards.remove(node).unwrap_or_default();
        }
        Ok(())
    }

    /// Forgets how much of `shards` was copied. It must precede the deletion of their outcomes.
    pub(super) fn discard_cursors(
        &mut self,
        context: &mut Context<impl Storage>,
        shards: &Range<Shard>,
    ) -> StorageResult {
        let nodes = context.shared.topology.map.get_nodes().iter();
        let database = &mut context.replica.database;
        (self.catch_up.sources).discard_shards(database, nodes.map(|node| node.id), shards)
    }

    /// Makes the next pulls scan all shards.
    pub(super) fn restart_catch_up(
        &mut self,
        context: &mut Context<impl Storage>,
    ) -> StorageResult {
        self.catch_up.restart_version = context.shared.topology.map.get_version();
        (self.catch_up.peers.values_mut()).for_each(Peer::cancel_pulls);
        self.discard_cursors(context, &(0..SHARD_COUNT as Shard))
    }

    pub fn has_stalled_pulls(&self) -> bool {
        !self.catch_up.stalled_sources.is_empty()
    }

    /// Starts the pulls that are due, and sends or repeats their requests.
    pub fn advance_pulls(&mut self, context: &mut Context<impl Storage>) {
        let catch_up = &mut self.catch_up;
        if context.replica.database.storage.get_free_bytes() > catch_up.required_free_bytes {
            (catch_up.full_disk_bytes, catch_up.required_free_bytes) = (0, 0);
            catch_up.stalled_sources.clear();
        }
        // The peer's successor lacks the outcome if that was never synced.
        let map = &context.shared.topology.map;
        catch_up
            .stalled_sources
            .retain(|source| map.is_live(*source));
        self.start_scans(context);
        let (catch_up, now) = (&mut self.catch_up, context.shared.now);
        // Peers list the same outcomes, so a pull leaves alone what a responsive peer is delivering.
        let mut fetched_keys = HashSet::new();
        for (_, peer) in catch_up
            .peers
            .iter()
            .filter(|(node, _)| !context.shared.links.is_suspected(**node))
        {
            let sent_pulls = peer
                .pulls
                .iter()
                .flatten()
                .filter(|pull| pull.message_id.is_some());
            fetched_keys.extend(sent_pulls.flat_map(Pull::iter_missing_keys));
        }
        for (source, (node, peer)) in catch_up.sources.iter_sources().zip(&mut catch_up.peers) {
            if catch_up.stalled_sources.contains(&source.incarnation) {
                continue;
            }
            for (index, pull) in peer.pulls.iter_mut().enumerate() {
                let create_poll = |is_backlog| source.create_changes_request(is_backlog);
                let request = match index {
                    _ if pull.is_some() => continue,
                    CHANGES if !std::mem::take(&mut peer.is_poll_due) => continue,
                    CHANGES | BACKLOG => create_poll(index == BACKLOG).map(ListRequest::Changes),
                    _ => (peer.scanner.scans[index - SCAN].as_ref()).and_then(Scan::create_request),
                };
                *pull = request.map(|request| Pull::new(index, request, now, now));
            }
            for pull in peer.pulls.iter_mut().flatten() {
                if !pull.downloading_keys.is_empty()
                    || !context
                        .shared
                        .wakeup
                        .check_deadline(context.shared.now, pull.send_time)
                {
                    continue;
                }
                let is_repeated = pull.message_id.is_some();
                if is_repeated {
                    context.shared.links.suspect_node(context.shared.now, *node);
                } else {
                    let recent_writes = &context.replica.database.recent_writes;
                    pull.missing_entries
                        .retain(|(key, ballot)| !recent_writes.contains(*key, *ballot));
                    if pull
                        .iter_missing_keys()
                        .any(|key| fetched_keys.contains(&key))
                    {
                        continue;
                    }
                    fetched_keys.extend(pull.iter_missing_keys());
                }
                catch_up.last_message_id += 1;
                let id = *pull.message_id.get_or_insert(catch_up.last_message_id);
                let message = match pull.extent {
                    None => CatchUpMessage::List(pull.request.clone()),
                    Some(_) => CatchUpMessage::Fetch(
                        pull.iter_missing_keys().take(MAX_FETCH_KEYS).collect(),
                    ),
                };
                context
                    .shared
                    .links
                    .send(*node, Message::CatchUp(id, message));
                // Only a reconfiguration is urgent enough for a wake-up of its own. Each repetition
                // may add a large reply to a network that is merely slow.
                let interval = if self.steps.is_empty() || is_repeated {
                    MAINTENANCE_INTERVAL
                } else {
                    RETRANSMIT_INTERVAL
                };
                pull.send_time = context
                    .shared
                    .wakeup
                    .schedule(context.shared.now + interval);
            }
        }
    }

    pub(super) fn retransmit_pulls(&mut self, context: &mut Context<impl Storage>, node: NodeId) {
        if let Some(peer) = self.catch_up.peers.get_mut(&node) {
            for pull in peer.pulls.iter_mut().flatten() {
                (pull.message_id, pull.send_time) = (None, context.shared.now);
            }
            self.advance_pulls(context);
        }
    }
}
