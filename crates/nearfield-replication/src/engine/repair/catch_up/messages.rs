//! Answers peers' catch-up requests, and applies the replies to this node's.

use std::sync::Arc;

use nearfield_membership::{Incarnation, NodeId};
use nearfield_wire::Key;

use super::pacer::is_paced;
use super::sources::is_lost;
use super::{CHANGES, Pull, SCAN};
use crate::Storage;
use crate::database::StorageResult;
use crate::engine::downloads::Consumer;
use crate::engine::repair::{Context, Repair};
use crate::limits::{
    BACKGROUND_PAUSE, FETCH_BYTES, FULL_DISK_COPY_BYTES, LISTING_COPY_COUNT, LISTING_SIZE,
    MAINTENANCE_INTERVAL, MAX_BACKLOG, RETRANSMIT_INTERVAL,
};
use crate::listing::{Extent, Listing};
use crate::message::{CatchUpMessage, ListRequest, Message};
use crate::operation::LocatedOutcome;
use crate::outcome::OutcomeRecord;

impl Repair {
    pub fn handle_catch_up_message(
        &mut self,
        context: &mut Context<impl Storage>,
        sender: Incarnation,
        id: u64,
        message: CatchUpMessage,
    ) -> StorageResult {
        let is_paced = is_paced(&context.replica.database, &message);
        let (reply, outcome_count) = match message {
            CatchUpMessage::List(request) => {
                let reply = self.create_listing(context, request)?;
                let is_empty = matches!(
                    &reply,
                    CatchUpMessage::Listing { listing: Listing { entries, extent: Extent::Outcomes { .. } }, .. }
                        if entries.is_empty()
                );
                (reply, if is_empty { 0 } else { LISTING_COPY_COUNT })
            }
            CatchUpMessage::Fetch(keys) => {
                let (mut records, mut size) = (Vec::new(), 0);
                let batch_size = self.pacer.get_batch_size(&context.replica.database);
                for key in keys.into_iter().take(batch_size) {
                    if !records.is_empty() && !context.replica.database.prefetch_outcome(key) {
                        break;
                    }
                    let record = context.replica.database.read_outcome(key)?;
                    size += record.as_ref().map_or(0, OutcomeRecord::estimate_size);
                    records.push(record);
                    if size >= FETCH_BYTES {
                        break;
                    }
                }
                let outcome_count = records.len();
                let damaged_shards = context.replica.database.list_damaged_shards();
                (
                    CatchUpMessage::Outcomes(records, damaged_shards),
                    outcome_count,
                )
            }
            reply => return self.handle_pull_reply(context, sender, id, reply),
        };
        if is_paced && outcome_count > 0 {
            let database = &context.replica.database;
            self.pacer
                .record_batch(context.shared.now, database, outcome_count);
        }
        context
            .shared
            .links
            .send(sender.node, Message::CatchUp(id, reply));
        Ok(())
    }

    /// Continues the pulls that waited for the segments of `key`. After a failure they start over.
    pub fn handle_copied_body(
        &mut self,
        context: &mut Context<impl Storage>,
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
                self.continue_pull(context, node, pull)?;
            }
        }
        Ok(())
    }

    fn create_listing(
        &self,
        context: &Context<impl Storage>,
        request: ListRequest,
    ) -> StorageResult<CatchUpMessage> {
        let database = &context.replica.database;
        let (listing, shards, cursor) = match request {
            ListRequest::Changes(request) => {
                let Some((entries, extent)) =
                    database.list_changes(&request.shards, request.position)?
                else {
                    return Ok(CatchUpMessage::UnknownPosition(database.get_lineage()));
                };
                let extent = Extent::Changes(extent);
                // A cursor from a scan says nothing about claims.
                let cursor = (!request.is_backlog).then_some(request.position);
                (Listing { entries, extent }, request.shards, cursor)
            }
            ListRequest::Outcomes { shards, start } => {
                let records = database.read_mutable_outcomes(start, shards.end, LISTING_SIZE)?;
                let entries = Vec::from_iter(
                    (records.iter()).map(|(key, record)| (*key, record.header.ballot)),
                );
                let extent = Extent::Outcomes {
                    resume_key: entries.get(LISTING_SIZE - 1).map(|(key, _)| *key),
                    state: self.catch_up.sources.describe_shards(database, &shards),
                };
                (Listing { entries, extent }, Vec::new(), None)
            }
        };
        let records = context
            .replica
            .iter_tracked_claims(cursor)
            .filter(|(key, _)| shards.iter().any(|range| range.contains(&key.get_shard())));
        Ok(CatchUpMessage::Listing {
            listing,
            map_version: context.shared.topology.map.get_version(),
            records: records.map(|(key, record)| (key, record.clone())).collect(),
        })
    }

    fn handle_pull_reply(
        &mut self,
        context: &mut Context<impl Storage>,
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

        match (reply, &pull.request) {
            (
                CatchUpMessage::Listing {
                    listing,
                    map_version,
                    records,
                },
                _,
            ) => {
                context.replica.merge_records(&records)?;
                pull.peer_map_version = map_version;
                if let (ListRequest::Changes(request), Extent::Changes(extent)) =
                    (&mut pull.request, &listing.extent)
                {
                    let (sources, node) = (&mut self.catch_up.sources, sender.node);
                    if extent.backlog > MAX_BACKLOG
                        && (sources.get_source_mut(node))
                            .is_some_and(|source| source.discard_unscanned(request))
                    {
                        self.advance_pulls(context);
                        return Ok(());
                    }
                    let (database, imports) = (&context.replica.database, &extent.imports);
                    if !sources.check_imports(
                        database,
                        node,
                        request,
                        imports,
                        pull.awaited_sequence,
                    )? {
                        pull.awaited_sequence = extent.position.sequence;
                        self.catch_up.request_polls(|other| other != node);
                        return self.repeat_pull(context, node, pull);
                    }
                }
                for (key, ballot) in &listing.entries {
                    let has_missing_disks =
                        (context.shared.topology).has_missing_disks(key.get_shard());
                    if (context.replica).needs_copy(*key, *ballot, has_missing_disks)? {
                        pull.missing_entries.push((*key, *ballot));
                    }
                }
                pull.extent = Some(listing.extent);
            }
            (CatchUpMessage::Outcomes(records, damaged_shards), request) => {
                let entries = pull
                    .missing_entries
                    .drain(..records.len().min(pull.missing_entries.len()));
                let is_poll = matches!(request, ListRequest::Changes(_));
                for ((key, ballot), record) in Vec::from_iter(entries).into_iter().zip(records) {
                    if is_poll && is_lost(&damaged_shards, (key, ballot), record.as_ref()) {
                        return self.repeat_pull(context, sender.node, pull);
                    }
                    let Some(record) = record else { continue };
                    if !self.has_space_for_copy(context, key, &record) {
                        // Dropping the pull keeps the cursors before this outcome.
                        self.catch_up.stalled_sources.insert(sender);
                        return Ok(());
                    }
                    if self.copy_outcome(context, sender.node, key, Arc::new(record))? {
                        pull.downloading_keys.insert(key);
                    }
                }
            }
            (CatchUpMessage::UnknownPosition(lineage), ListRequest::Changes(request)) => {
                if let Some(source) = self.catch_up.sources.get_source_mut(sender.node) {
                    source.rewind_position(request, &lineage);
                }
            }
            _ => context.shared.counters.malformed_messages += 1,
        }
        self.continue_pull(context, sender.node, pull)
    }

    /// Requests the listing of `pull` again, after a pause.
    fn repeat_pull(
        &mut self,
        context: &mut Context<impl Storage>,
        node: NodeId,
        pull: Pull,
    ) -> StorageResult {
        let (now, index) = (context.shared.now, pull.index);
        if let Some(peer) = self.catch_up.peers.get_mut(&node) {
            peer.pulls[index] = Some(Pull {
                awaited_sequence: pull.awaited_sequence,
                ..Pull::new(index, pull.request, now, now + RETRANSMIT_INTERVAL)
            });
        }
        self.advance_pulls(context);
        Ok(())
    }

    fn has_space_for_copy(
        &self,
        context: &Context<impl Storage>,
        key: Key,
        record: &OutcomeRecord,
    ) -> bool {
        let database = &context.replica.database;
        (!database.is_full() || self.catch_up.full_disk_bytes <= FULL_DISK_COPY_BYTES)
            && context.downloads.has_disk_space(database, key, record)
    }

    /// Stores a fetched outcome, and returns whether that waits for a download of its segments.
    fn copy_outcome(
        &mut self,
        context: &mut Context<impl Storage>,
        source: NodeId,
        key: Key,
        record: Arc<OutcomeRecord>,
    ) -> StorageResult<bool> {
        if context.replica.lifetimes.has_ended(&record) {
            context.replica.merge_ended_outcome(key, &record)?;
            return Ok(false);
        }
        context.shared.counters.outcomes_copied += 1;
        self.catch_up.full_disk_bytes += record.estimate_size();
        if let Some(body) = record.get_segmented_body()
            && !context.replica.database.has_body(key, body)?
        {
            context.downloads.start_download(
                context.shared,
                &mut context.replica.database,
                key,
                LocatedOutcome { record, source },
                Consumer::CatchUp { source },
            )?;
            return Ok(true);
        }
        context.replica.merge_outcome(key, &record)?;
        Ok(false)
    }

    /// Puts `pull` back if it has outcomes left to copy, and advances the cursors otherwise.
    fn continue_pull(
        &mut self,
        context: &mut Context<impl Storage>,
        node: NodeId,
        pull: Pull,
    ) -> StorageResult {
        let now = context.shared.now;
        let Some(peer) = self.catch_up.peers.get_mut(&node) else {
            return Ok(());
        };
        if !pull.missing_entries.is_empty() || !pull.downloading_keys.is_empty() {
            let index = pull.index;
            peer.pulls[index] = Some(Pull {
                message_id: None,
                send_time: now,
                ..pull
            });
        } else if let Some(Extent::Outcomes { resume_key, state }) = pull.extent {
            let index = pull.index - SCAN;
            self.continue_scan(
                context,
                node,
                index,
                resume_key,
                state,
                pull.peer_map_version,
            )?;
        } else if let (ListRequest::Changes(request), Some(Extent::Changes(extent))) =
            (&pull.request, &pull.extent)
        {
            let (sources, database) = (&mut self.catch_up.sources, &mut context.replica.database);
            let shards = sources.complete_changes(database, node, request, extent)?;
            let source = (sources.get_source_mut(node)).expect("each peer has a source");
            let (change_time, change_version) = self.polls.last_change;
            peer.is_poll_due |= match request.is_backlog {
                // A seal may wait for changes that follow the backlog's last listing.
                true => extent.backlog == 0,
                false => extent.backlog > 0,
            };
            if extent.backlog == 0 && source.shards.iter().eq(&shards) {
                peer.complete_polls.record_poll(pull.start_time, database);
            }
            // A peer with an older map may still save outcomes in a configuration without this node.
            let is_current =
                pull.peer_map_version >= change_version && pull.start_time >= change_time;
            if extent.backlog == 0 && is_current {
                let map = &context.shared.topology.map;
                (self.polls).record_poll(map, source.incarnation, &shards, pull.start_time);
                self.polls.store_polled_shards(map, database)?;
            } else if extent.backlog == 0
                && !request.is_backlog
                && now < change_time + MAINTENANCE_INTERVAL
            {
                // This node cannot be a survivor until a peer has seen it join, so it asks again soon.
                peer.pulls[CHANGES] = source.create_changes_request(false).map(|request| {
                    Pull::new(
                        CHANGES,
                        ListRequest::Changes(request),
                        now,
                        now + BACKGROUND_PAUSE,
                    )
                });
            }
        }
        self.advance_pulls(context);
        self.advance_steps(context)
    }
}
