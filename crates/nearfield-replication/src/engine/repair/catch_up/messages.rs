//! Answers peers' catch-up requests, and applies the replies to this node's.

use std::sync::Arc;

use nearfield_membership::{Incarnation, NodeId};
use nearfield_wire::Key;

use super::pacer::is_paced;
use super::{CHANGES, Pull, SCAN, encode_cursors_key};
use crate::database::StorageResult;
use crate::engine::downloads::Consumer;
use crate::engine::repair::{Context, Repair};
use crate::limits::{
    BACKGROUND_PAUSE, FETCH_BYTES, FULL_DISK_COPY_BYTES, LISTING_COPY_COUNT, LISTING_SIZE,
    MAINTENANCE_INTERVAL,
};
use crate::message::{CatchUpMessage, ListRequest, Message};
use crate::operation::LocatedOutcome;
use crate::outcome::OutcomeRecord;
use crate::{Storage, Table};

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
                (Self::create_listing(context, request)?, LISTING_COPY_COUNT)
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
                (CatchUpMessage::Outcomes(records), outcome_count)
            }
            reply => return self.handle_pull_reply(context, sender, id, reply),
        };
        if is_paced {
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
        context: &Context<impl Storage>,
        request: ListRequest,
    ) -> StorageResult<CatchUpMessage> {
        let database = &context.replica.database;
        let (listing, shards, cursor) = match request {
            ListRequest::Changes { shards, position } => {
                let Some(listing) = database.list_changes(&shards, position)? else {
                    return Ok(CatchUpMessage::UnknownPosition);
                };
                (listing, shards, Some(position))
            }
            ListRequest::Outcomes { start, end_shard } => {
                let listing = database.list_outcomes(start, end_shard, LISTING_SIZE)?;
                let listed_end = listing
                    .get_resume_key()
                    .map_or(end_shard, |key| key.get_shard() + 1);
                let listed_shards = start.get_shard()..listed_end;
                (listing, vec![listed_shards], None)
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
                pull.is_peer_map_current = map_version >= self.polls.last_change.1;
                for (key, ballot) in &listing.entries {
                    if !context
                        .replica
                        .database
                        .recent_writes
                        .contains(*key, *ballot)
                        && context
                            .replica
                            .database
                            .read_outcome_header(*key)?
                            .is_none_or(|header| header.ballot < *ballot)
                    {
                        pull.missing_entries.push((*key, *ballot));
                    }
                }
                pull.listing = Some(listing);
            }
            (CatchUpMessage::Outcomes(records), _) => {
                let entries = pull
                    .missing_entries
                    .drain(..records.len().min(pull.missing_entries.len()));
                for (key, record) in entries
                    .zip(records)
                    .filter_map(|((key, _), record)| Some((key, record?)))
                {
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
            (CatchUpMessage::UnknownPosition, ListRequest::Changes { shards, .. }) => {
                if let Some(peer) = self.catch_up.peers.get_mut(&sender.node) {
                    shards
                        .iter()
                        .for_each(|range| peer.source.discard_cursors(range.clone()));
                }
            }
            _ => context.shared.counters.malformed_messages += 1,
        }
        self.continue_pull(context, sender.node, pull)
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
        let Some(peer) = self.catch_up.peers.get_mut(&node) else {
            return Ok(());
        };
        let index = if matches!(pull.request, ListRequest::Changes { .. }) {
            CHANGES
        } else {
            SCAN
        };
        if !pull.missing_entries.is_empty() || !pull.downloading_keys.is_empty() {
            peer.pulls[index] = Some(Pull {
                message_id: None,
                send_time: context.shared.now,
                ..pull
            });
        } else if let Some(listing) = &pull.listing {
            let previous_cursors = peer.source.cursors.clone();
            peer.source.complete_listing(&pull.request, listing);
            if peer.source.cursors != previous_cursors {
                context.replica.database.write(
                    Table::Metadata,
                    &encode_cursors_key(node),
                    &peer.source.cursors,
                )?;
            }
            match (&pull.request, listing.is_complete) {
                (ListRequest::Changes { shards, .. }, true)
                    if pull.is_peer_map_current && pull.start_time >= self.polls.last_change.0 =>
                {
                    let source = peer.source.incarnation;
                    let map = &context.shared.topology.map;
                    self.polls.record_poll(map, source, shards, pull.start_time);
                    self.polls
                        .store_polled_shards(map, &mut context.replica.database)?;
                }
                // This node cannot be a survivor until a peer has seen it join, so it asks again soon.
                (ListRequest::Changes { .. }, true)
                    if context.shared.now < self.polls.last_change.0 + MAINTENANCE_INTERVAL =>
                {
                    let request = peer.source.create_changes_request();
                    peer.pulls[CHANGES] = request.map(|request| {
                        Pull::new(
                            request,
                            context.shared.now,
                            context.shared.now + BACKGROUND_PAUSE,
                        )
                    });
                }
                (ListRequest::Changes { .. }, false) => peer.is_poll_due = true,
                _ => {}
            }
        }
        self.advance_pulls(context);
        self.advance_steps(context)
    }
}
