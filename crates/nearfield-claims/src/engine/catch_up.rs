//! Copies the outcomes that this node lacks from each peer that shares its shards.
//!
//! The same pulls repair missed stores every second, and fill a new member in a reconfiguration.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nearfield_control::{Incarnation, NodeId};
use nearfield_wire::{Key, Shard, Time};

use super::Engine;
use super::downloads::Consumer;
use super::source::{Cursors, Source};
use crate::database::{MetadataTag, StorageResult};
use crate::limits::{
    BACKGROUND_PAUSE, FETCH_BYTES, FULL_DISK_COPY_BYTES, LISTING_SIZE, MAINTENANCE_INTERVAL,
    RETRANSMIT_INTERVAL,
};
use crate::message::{CatchUpMessage, ListRequest, Listing, Message, ShardSet};
use crate::operation::LocatedOutcome;
use crate::outcome::OutcomeRecord;
use crate::{Storage, Table};

/// Indexes into `Peer::pulls`. A long scan must not delay the polls of the change log.
const CHANGES: usize = 0;
const SCAN: usize = 1;

/// One listing, and the copying of the outcomes in it that this node lacks.
struct Pull {
    request: ListRequest,
    listing: Option<Listing>,
    missing_keys: Vec<Key>,
    downloading_keys: BTreeSet<Key>,
    /// The identifier of the message that awaits a reply, or `None` if it is yet to be sent.
    message_id: Option<u64>,
    start_time: Time,
    send_time: Time,
}

impl Pull {
    fn new(request: ListRequest, now: Time, send_time: Time) -> Self {
        Self {
            request,
            listing: None,
            missing_keys: Vec::new(),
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
    /// Throttles scans, which compete with requests for both event loops.
    next_scan_time: Time,
}

pub(super) struct CatchUp {
    peers: BTreeMap<NodeId, Peer>,
    last_message_id: u64,
    /// The bytes copied since the disk became full.
    full_disk_bytes: usize,
}

impl CatchUp {
    pub fn new(local: Incarnation) -> Self {
        // A reply to a predecessor's request must match none of this incarnation's.
        Self {
            peers: BTreeMap::new(),
            last_message_id: u64::from(local.generation) << 36,
            full_disk_bytes: 0,
        }
    }

    pub fn get_source(&self, incarnation: Incarnation) -> Option<&Source> {
        self.peers
            .get(&incarnation.node)
            .map(|peer| &peer.source)
            .filter(|source| source.incarnation == incarnation)
    }

    /// Makes the next [`Engine::advance_pulls`] poll the change logs of the selected peers.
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

impl<S: Storage> Engine<S> {
    /// Derives from the map which shards to copy from which peers.
    pub(super) fn update_sources(&mut self) -> StorageResult {
        let (map, local) = (&self.topology.map, self.topology.local);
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
                    source: Source::new(incarnation, self.read_cursors(incarnation.node)?),
                    pulls: [None, None],
                    is_poll_due: false,
                    next_scan_time: self.now,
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
    pub(super) fn discard_cursors(&mut self, shards: &Range<Shard>) -> StorageResult {
        for peer in self.catch_up.peers.values_mut() {
            peer.source.discard_cursors(shards.clone());
        }
        for node in Arc::clone(&self.topology.map).get_nodes() {
            let mut cursors = self.read_cursors(node.id)?;
            if cursors.overlaps(shards) {
                cursors.remove(shards.clone());
                self.replica.database.write(
                    Table::Metadata,
                    &encode_cursors_key(node.id),
                    &cursors,
                )?;
            }
        }
        Ok(())
    }

    /// Starts the pulls that are due, and sends or repeats their requests.
    pub(super) fn advance_pulls(&mut self) {
        let catch_up = &mut self.catch_up;
        if !self.replica.database.is_full() {
            catch_up.full_disk_bytes = 0;
        } else if catch_up.full_disk_bytes > FULL_DISK_COPY_BYTES {
            return;
        }
        // Scanning one shard on two peers at once would fetch each outcome twice.
        let responsive_peers = catch_up
            .peers
            .iter()
            .filter(|(node, _)| !self.links.is_suspected(**node));
        let mut scanned_shards: ShardSet = responsive_peers
            .filter_map(|(_, peer)| peer.source.get_scanned_shards())
            .collect();
        for (node, peer) in &mut catch_up.peers {
            if peer.pulls[CHANGES].is_none()
                && (std::mem::take(&mut peer.is_poll_due) || peer.source.has_lagging_cursor())
            {
                peer.pulls[CHANGES] = peer
                    .source
                    .create_changes_request()
                    .map(|request| Pull::new(request, self.now, self.now));
            }
            if peer.pulls[SCAN].is_none() {
                let request = peer.source.create_scan_request(&scanned_shards);
                peer.pulls[SCAN] =
                    request.map(|request| Pull::new(request, self.now, peer.next_scan_time));
                scanned_shards.extend(peer.source.get_scanned_shards());
            }
            for pull in peer.pulls.iter_mut().flatten() {
                if !pull.downloading_keys.is_empty()
                    || !self.wakeup.check_deadline(self.now, pull.send_time)
                {
                    continue;
                }
                if pull.message_id.is_some() {
                    self.links.suspect_node(*node);
                }
                catch_up.last_message_id += 1;
                let id = *pull.message_id.get_or_insert(catch_up.last_message_id);
                let message = match pull.listing {
                    None => CatchUpMessage::List(pull.request.clone()),
                    Some(_) => CatchUpMessage::Fetch(pull.missing_keys.clone()),
                };
                self.links.send(*node, Message::CatchUp(id, message));
                // Only a reconfiguration is urgent enough for a wake-up of its own.
                let interval = if self.steps.is_empty() {
                    MAINTENANCE_INTERVAL
                } else {
                    RETRANSMIT_INTERVAL
                };
                pull.send_time = self.wakeup.schedule(self.now + interval);
            }
        }
    }

    pub(super) fn retransmit_pulls(&mut self, node: NodeId) {
        if let Some(peer) = self.catch_up.peers.get_mut(&node) {
            for pull in peer.pulls.iter_mut().flatten() {
                (pull.message_id, pull.send_time) = (None, self.now);
            }
            self.advance_pulls();
        }
    }

    pub(super) fn handle_catch_up_message(
        &mut self,
        sender: Incarnation,
        id: u64,
        message: CatchUpMessage,
    ) -> StorageResult {
        let database = &self.replica.database;
        let reply = match message {
            CatchUpMessage::List(ListRequest::Changes { shards, position }) => database
                .list_changes(&shards, position)?
                .map_or(CatchUpMessage::UnknownPosition, CatchUpMessage::Listing),
            CatchUpMessage::List(ListRequest::Outcomes { start, end_shard }) => {
                CatchUpMessage::Listing(database.list_outcomes(start, end_shard, LISTING_SIZE)?)
            }
            CatchUpMessage::Fetch(keys) => {
                let (mut records, mut size) = (Vec::new(), 0);
                for key in keys {
                    let record = database.read_outcome(key)?;
                    size += record.as_ref().map_or(0, OutcomeRecord::estimate_size);
                    records.push(record);
                    if size >= FETCH_BYTES {
                        break;
                    }
                }
                CatchUpMessage::Outcomes(records)
            }
            reply => return self.handle_pull_reply(sender, id, reply),
        };
        self.links.send(sender.node, Message::CatchUp(id, reply));
        Ok(())
    }

    /// Continues the pulls that waited for the segments of `key`. After a failure they start over.
    pub(super) fn handle_copied_body(
        &mut self,
        node: NodeId,
        key: Key,
        is_complete: bool,
    ) -> StorageResult {
        while let Some(mut pull) = self
            .catch_up
            .take_pull(node, |pull| pull.downloading_keys.contains(&key))
        {
            pull.downloading_keys.remove(&key);
            if is_complete {
                self.continue_pull(node, pull)?;
            }
        }
        Ok(())
    }

    fn handle_pull_reply(
        &mut self,
        sender: Incarnation,
        id: u64,
        reply: CatchUpMessage,
    ) -> StorageResult {
        let is_source = self.catch_up.get_source(sender).is_some();
        let Some(mut pull) = self
            .catch_up
            .take_pull(sender.node, |pull| is_source && pull.message_id == Some(id))
        else {
            return Ok(());
        };
        self.contacts.record_response(sender, pull.start_time);
        match (reply, &pull.request) {
            (CatchUpMessage::Listing(listing), _) => {
                for (key, ballot) in &listing.entries {
                    if !self.replica.recent_writes.contains(*key, *ballot)
                        && self
                            .replica
                            .database
                            .read_outcome_header(*key)?
                            .is_none_or(|header| header.ballot < *ballot)
                    {
                        pull.missing_keys.push(*key);
                    }
                }
                pull.listing = Some(listing);
            }
            (CatchUpMessage::Outcomes(records), _) => {
                let keys = pull
                    .missing_keys
                    .drain(..records.len().min(pull.missing_keys.len()));
                for (key, record) in keys
                    .zip(records)
                    .filter_map(|(key, record)| Some((key, record?)))
                {
                    if self.copy_outcome(sender.node, key, Arc::new(record))? {
                        pull.downloading_keys.insert(key);
                    }
                }
            }
            (CatchUpMessage::UnknownPosition, ListRequest::Changes { shards, .. }) => {
                if let Some(peer) = self.catch_up.peers.get_mut(&sender.node) {
                    shards
                        .iter()
                        .for_each(|range| peer.source.discard_cursors(range.clone()));
                }
            }
            _ => self.counters.malformed_messages += 1,
        }
        self.continue_pull(sender.node, pull)
    }

    /// Stores a fetched outcome, and returns whether that waits for a download of its segments.
    fn copy_outcome(
        &mut self,
        source: NodeId,
        key: Key,
        record: Arc<OutcomeRecord>,
    ) -> StorageResult<bool> {
        if self.maintenance.has_expired(self.now, record.header) {
            return Ok(false);
        }
        self.counters.outcomes_copied += 1;
        self.catch_up.full_disk_bytes += record.estimate_size();
        if let Some(body) = record.get_segmented_body()
            && !self.replica.database.has_body(key, body)?
        {
            self.start_download(
                key,
                LocatedOutcome { record, source },
                Consumer::CatchUp { source },
            )?;
            return Ok(true);
        }
        self.replica.merge_outcome(key, &record)?;
        Ok(false)
    }

    /// Puts `pull` back if it has outcomes left to copy, and advances the cursors otherwise.
    fn continue_pull(&mut self, node: NodeId, pull: Pull) -> StorageResult {
        let Some(peer) = self.catch_up.peers.get_mut(&node) else {
            return Ok(());
        };
        let index = if matches!(pull.request, ListRequest::Changes { .. }) {
            CHANGES
        } else {
            SCAN
        };
        if !pull.missing_keys.is_empty() || !pull.downloading_keys.is_empty() {
            peer.pulls[index] = Some(Pull {
                message_id: None,
                send_time: self.now,
                ..pull
            });
        } else if let Some(listing) = &pull.listing {
            let previous_cursors = peer.source.cursors.clone();
            peer.source.complete_listing(&pull.request, listing);
            if peer.source.cursors != previous_cursors {
                self.replica.database.write(
                    Table::Metadata,
                    &encode_cursors_key(node),
                    &peer.source.cursors,
                )?;
            }
            match (index, listing.is_complete) {
                (CHANGES, true) => self
                    .contacts
                    .record_complete_poll(peer.source.incarnation, pull.start_time),
                (CHANGES, false) => peer.is_poll_due = true,
                (_, true) => {}
                (_, false) => peer.next_scan_time = self.now + BACKGROUND_PAUSE,
            }
        }
        self.advance_pulls();
        self.advance_steps()
    }

    fn read_cursors(&self, node: NodeId) -> StorageResult<Cursors> {
        Ok(self
            .replica
            .database
            .read(Table::Metadata, &encode_cursors_key(node))?
            .unwrap_or_default())
    }
}
