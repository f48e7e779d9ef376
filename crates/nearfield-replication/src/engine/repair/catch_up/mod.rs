//! Copies the outcomes that this node lacks from each peer that shares its shards.
//!
//! The same pulls repair missed stores every second, and fill a new member in a reconfiguration.

mod messages;
mod pacer;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashSet;
use nearfield_membership::{Incarnation, NodeId, SHARD_COUNT};
use nearfield_wire::{Key, Shard, Time};
pub(super) use pacer::Pacer;
use source::{Cursors, Source};

use super::{Context, Repair};
use crate::database::{MetadataTag, StorageResult};
use crate::limits::{MAINTENANCE_INTERVAL, MAX_FETCH_KEYS, RETRANSMIT_INTERVAL};
use crate::listing::Listing;
use crate::message::{CatchUpMessage, ListRequest, Message, ShardSet};
use crate::{Ballot, Storage, Table};

/// Indexes into `Peer::pulls`. A long scan must not delay the polls of the change log.
const CHANGES: usize = 0;
const SCAN: usize = 1;

/// One listing, and the copying of the outcomes in it that this node lacks.
struct Pull {
    request: ListRequest,
    listing: Option<Listing>,
    /// A peer with an older map may still save outcomes in a configuration without this node.
    is_peer_map_current: bool,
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

    fn new(request: ListRequest, now: Time, send_time: Time) -> Self {
        Self {
            request,
            listing: None,
            is_peer_map_current: false,
            missing_entries: Vec::new(),
            downloading_keys: BTreeSet::new(),
            message_id: None,
            start_time: now,
            send_time,
        }
    }
}

struct Peer {
    source: Source,
    pulls: [Option<Pull>; 2],
    is_poll_due: bool,
}

pub(super) struct CatchUp {
    peers: BTreeMap<NodeId, Peer>,
    last_message_id: u64,
    /// The bytes copied since the disk became full.
    full_disk_bytes: usize,
    /// The peers whose next outcome does not fit on the full disk.
    stalled_sources: BTreeSet<Incarnation>,
}

impl CatchUp {
    pub fn new(local: Incarnation) -> Self {
        // A reply to a predecessor's request must match none of this incarnation's.
        Self {
            peers: BTreeMap::new(),
            last_message_id: u64::from(local.generation) << 36,
            full_disk_bytes: 0,
            stalled_sources: BTreeSet::new(),
        }
    }

    pub fn get_source(&self, incarnation: Incarnation) -> Option<&Source> {
        self.peers
            .get(&incarnation.node)
            .map(|peer| &peer.source)
            .filter(|source| source.incarnation == incarnation)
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

fn encode_cursors_key(node: NodeId) -> [u8; 3] {
    let [high, low] = node.0.to_be_bytes();
    [MetadataTag::Cursors as u8, high, low]
}

impl Repair {
    /// Derives from the map which shards to copy from which peers.
    pub(super) fn update_sources(&mut self, context: &mut Context<impl Storage>) -> StorageResult {
        let (map, local) = (&context.shared.topology.map, context.shared.topology.local);
        let mut shared_shards = BTreeMap::<Incarnation, ShardSet>::new();
        for copyset in map
            .get_copysets()
            .iter()
            .filter(|copyset| !copyset.shards.is_empty())
        {
            let members = copyset
                .current
                .members
                .iter()
                .chain(copyset.get_target_members());
            if members.clone().any(|member| *member == local) {
                let disks = copyset
                    .next
                    .iter()
                    .flat_map(|next| next.sources.iter().chain(&next.returned_disks));
                for peer in members
                    .chain(disks)
                    .filter(|peer| peer.node != local.node && map.is_live(**peer))
                {
                    shared_shards
                        .entry(*peer)
                        .or_default()
                        .insert(copyset.shards.clone());
                }
            }
        }
        self.catch_up
            .peers
            .retain(|_, peer| shared_shards.contains_key(&peer.source.incarnation));
        for (incarnation, shards) in shared_shards {
            let mut peer = match self.catch_up.peers.remove(&incarnation.node) {
                Some(peer) => peer,
                None => Peer {
                    source: Source::new(
                        incarnation,
                        Self::read_cursors(context, incarnation.node)?,
                    ),
                    pulls: [None, None],
                    is_poll_due: false,
                },
            };
            if peer.source.set_shards(shards) {
                peer.pulls = [None, None];
                peer.is_poll_due = true;
            }
            self.catch_up.peers.insert(incarnation.node, peer);
        }
        Ok(())
    }

    /// Forgets how much of `shards` was copied. It must precede the deletion of their outcomes.
    pub(super) fn discard_cursors(
        &mut self,
        context: &mut Context<impl Storage>,
        shards: &Range<Shard>,
    ) -> StorageResult {
        for peer in self.catch_up.peers.values_mut() {
            peer.source.discard_cursors(shards.clone());
        }
        for node in Arc::clone(&context.shared.topology.map).get_nodes() {
            let mut cursors = Self::read_cursors(context, node.id)?;
            if cursors.overlaps(shards) {
                cursors.remove(shards.clone());
                context.replica.database.write(
                    Table::Metadata,
                    &encode_cursors_key(node.id),
                    &cursors,
                )?;
            }
        }
        Ok(())
    }

    /// Makes the next pulls compare all keys with every peer.
    pub(super) fn restart_catch_up(
        &mut self,
        context: &mut Context<impl Storage>,
    ) -> StorageResult {
        for peer in self.catch_up.peers.values_mut() {
            peer.pulls = [None, None];
            peer.source.cancel_scan();
        }
        self.discard_cursors(context, &(0..SHARD_COUNT as Shard))
    }

    pub fn has_stalled_pulls(&self) -> bool {
        !self.catch_up.stalled_sources.is_empty()
    }

    /// Starts the pulls that are due, and sends or repeats their requests.
    pub fn advance_pulls(&mut self, context: &mut Context<impl Storage>) {
        let catch_up = &mut self.catch_up;
        if !context.replica.database.is_full() {
            catch_up.full_disk_bytes = 0;
            catch_up.stalled_sources.clear();
        }
        // The peer's successor lacks the outcome if that was never synced.
        let map = &context.shared.topology.map;
        catch_up
            .stalled_sources
            .retain(|source| map.is_live(*source));
        // Peers list the same outcomes, so a pull leaves alone what a responsive peer is delivering.
        let (mut scanned_shards, mut fetched_keys) = (ShardSet::new(), HashSet::new());
        for (_, peer) in catch_up
            .peers
            .iter()
            .filter(|(node, _)| !context.shared.links.is_suspected(**node))
        {
            scanned_shards.extend(peer.source.get_scanned_shards());
            let sent_pulls = peer
                .pulls
                .iter()
                .flatten()
                .filter(|pull| pull.message_id.is_some());
            fetched_keys.extend(sent_pulls.flat_map(Pull::iter_missing_keys));
        }
        for (node, peer) in &mut catch_up.peers {
            if catch_up.stalled_sources.contains(&peer.source.incarnation) {
                continue;
            }
            if peer.pulls[CHANGES].is_none()
                && (std::mem::take(&mut peer.is_poll_due) || peer.source.has_lagging_cursor())
            {
                peer.pulls[CHANGES] = peer
                    .source
                    .create_changes_request()
                    .map(|request| Pull::new(request, context.shared.now, context.shared.now));
            }
            if peer.pulls[SCAN].is_none() {
                let request = peer.source.create_scan_request(&scanned_shards);
                peer.pulls[SCAN] = request
                    .map(|request| Pull::new(request, context.shared.now, context.shared.now));
                scanned_shards.extend(peer.source.get_scanned_shards());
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
                if pull.message_id.is_some() {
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
                let message = match pull.listing {
                    None => CatchUpMessage::List(pull.request.clone()),
                    Some(_) => CatchUpMessage::Fetch(
                        pull.iter_missing_keys().take(MAX_FETCH_KEYS).collect(),
                    ),
                };
                context
                    .shared
                    .links
                    .send(*node, Message::CatchUp(id, message));
                // Only a reconfiguration is urgent enough for a wake-up of its own.
                let interval = if self.steps.is_empty() {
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

    fn read_cursors(context: &Context<impl Storage>, node: NodeId) -> StorageResult<Cursors> {
        Ok(context
            .replica
            .database
            .read(Table::Metadata, &encode_cursors_key(node))?
            .unwrap_or_default())
    }
}
