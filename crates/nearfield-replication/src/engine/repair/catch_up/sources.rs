//! How much of each peer's disk this node has copied, and the rules by which those cursors advance.
//!
//! A poll of a peer's change log advances a cursor. A *scan* creates one: it lists the mutable outcomes of
//! some shards by key, and copies their results in bulk.

use std::collections::BTreeMap;
use std::ops::Range;

use nearfield_membership::{Incarnation, NodeId};
use nearfield_wire::{Key, Shard};

use crate::database::{Database, MetadataTag, StorageResult};
use crate::listing::{ChangeExtent, Cursors, ImportRecord, LogLineage, LogPosition, SourceState};
use crate::message::{ChangesRequest, covers_range};
use crate::outcome::OutcomeRecord;
use crate::rule::Rule;
use crate::topology::ShardSet;
use crate::{Ballot, Storage, Table};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(in crate::engine) struct Source {
    pub incarnation: Incarnation,
    pub cursors: Cursors,
    /// That of the log into which the cursors have last advanced.
    lineage: LogLineage,
    /// The shards to copy.
    pub shards: ShardSet,
    /// The shards whose cursors have reached the end of this incarnation's log at some time.
    copied_shards: ShardSet,
    /// The shards whose cursors come from a scan, and have yet to reach the end of the log.
    scanned_shards: ShardSet,
}

impl Source {
    pub fn has_copied(&self, shards: &Range<Shard>) -> bool {
        covers_range(&self.copied_shards, shards)
    }

    pub fn has_reached(&self, shards: &Range<Shard>, target: LogPosition) -> bool {
        has_reached(&self.cursors, shards, target)
    }

    /// Iterates over the shards that have no cursor.
    pub fn iter_gaps(&self) -> impl Iterator<Item = Range<Shard>> {
        (self.shards.iter()).flat_map(|range| self.cursors.gaps(range))
    }

    /// Returns the request that advances the oldest cursors among the shards that have reached the end
    /// of the log, or with `is_backlog` among the others. Positions of different generations may belong
    /// to different disks, so one request covers one generation.
    pub fn create_changes_request(&self, is_backlog: bool) -> Option<ChangesRequest> {
        let shards: Vec<_> = match is_backlog {
            true => (self.shards.iter())
                .flat_map(|range| self.copied_shards.gaps(range))
                .collect(),
            false => self.copied_shards.iter().cloned().collect(),
        };
        let position = (iter_cursors(&self.cursors, &shards).map(|(_, cursor)| cursor)).min()?;
        let cursors = iter_cursors(&self.cursors, &shards)
            .filter(|(_, cursor)| cursor.generation == position.generation);
        let shards: ShardSet = cursors.map(|(range, _)| range).collect();
        Some(ChangesRequest {
            shards: shards.into_iter().collect(),
            position,
            is_backlog,
        })
    }

    /// Forgets the cursors of `shards`, so that they are scanned again.
    fn discard_cursors(&mut self, shards: Range<Shard>) {
        self.cursors.remove(shards.clone());
        self.copied_shards.remove(shards.clone());
        self.scanned_shards.remove(shards);
    }

    /// Handles the reply that the peer's log, which has `lineage`, lacks the position of `request`. If its
    /// disk is an old copy, the cursors at that position move back to the last entry that both logs have.
    pub fn rewind_position(&mut self, request: &ChangesRequest, lineage: &LogLineage) {
        let Some(prefix) = self.lineage.find_shared_prefix(request.position, lineage) else {
            return self.discard_position(request);
        };
        for range in self.list_shards_at_position(request) {
            self.cursors.insert(range, prefix);
        }
    }

    fn list_shards_at_position(&self, request: &ChangesRequest) -> Vec<Range<Shard>> {
        let cursors = iter_cursors(&self.cursors, &request.shards);
        (cursors.filter_map(|(range, cursor)| (cursor == request.position).then_some(range)))
            .collect()
    }

    /// Forgets the cursors of `request` that are at its position.
    pub fn discard_position(&mut self, request: &ChangesRequest) {
        for range in self.list_shards_at_position(request) {
            self.discard_cursors(range);
        }
    }

    /// Does the same unless a recent scan has set them, and returns whether it has forgotten any.
    pub fn discard_unscanned(&mut self, request: &ChangesRequest) -> bool {
        let shards = (request.shards.iter()).flat_map(|range| self.scanned_shards.gaps(range));
        let (request, previous) = (
            ChangesRequest {
                shards: shards.collect(),
                ..*request
            },
            self.cursors.clone(),
        );
        self.discard_position(&request);
        self.cursors != previous
    }

    /// Keeps the later of `cursor` and each current one, unless that has reached the end of the log.
    fn adopt_cursor(&mut self, shards: Range<Shard>, cursor: LogPosition) {
        let mut adopted = &ShardSet::from_iter(self.copied_shards.gaps(&shards)) & &self.shards;
        for (range, _) in iter_cursors(&self.cursors, &[shards]).filter(|own| own.1 >= cursor) {
            adopted.remove(range);
        }
        for range in adopted {
            self.cursors.insert(range.clone(), cursor);
            self.scanned_shards.insert(range);
        }
    }

    fn write_cursors(&self, database: &mut Database<impl Storage>) -> StorageResult {
        let key = encode_peer_key(MetadataTag::Cursors, self.incarnation.node);
        database.write(Table::Metadata, &key, &self.cursors)
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(in crate::engine) struct Sources {
    local: NodeId,
    sources: BTreeMap<NodeId, Source>,
    /// For each node that this process has polled, a part of its log in which it has lost no outcome.
    lossless_spans: BTreeMap<NodeId, (u64, LogPosition)>,
}

impl Sources {
    pub fn new(local: NodeId) -> Self {
        Self {
            local,
            sources: BTreeMap::new(),
            lossless_spans: BTreeMap::new(),
        }
    }

    pub fn get_source(&self, incarnation: Incarnation) -> Option<&Source> {
        (self.sources.get(&incarnation.node)).filter(|source| source.incarnation == incarnation)
    }

    pub fn get_source_mut(&mut self, node: NodeId) -> Option<&mut Source> {
        self.sources.get_mut(&node)
    }

    pub fn iter_sources(&self) -> impl Iterator<Item = &Source> {
        self.sources.values()
    }

    /// Sets the shards to copy from each peer. Returns the nodes that are new, or have lost a shard.
    pub fn set_shards(
        &mut self,
        database: &Database<impl Storage>,
        shared_shards: BTreeMap<Incarnation, ShardSet>,
    ) -> StorageResult<Vec<NodeId>> {
        let (mut previous, mut changed_nodes) = (std::mem::take(&mut self.sources), Vec::new());
        for (incarnation, shards) in shared_shards {
            let source = match previous.remove(&incarnation.node) {
                Some(source) if source.incarnation == incarnation => {
                    if !source.shards.iter().all(|old| covers_range(&shards, old)) {
                        changed_nodes.push(incarnation.node);
                    }
                    Source {
                        copied_shards: &source.copied_shards & &shards,
                        scanned_shards: &source.scanned_shards & &shards,
                        shards,
                        ..source
                    }
                }
                _ => {
                    changed_nodes.push(incarnation.node);
                    let key = encode_peer_key(MetadataTag::PeerLineage, incarnation.node);
                    Source {
                        lineage: database.read(Table::Metadata, &key)?.unwrap_or_default(),
                        incarnation,
                        cursors: read_cursors(database, incarnation.node)?,
                        shards,
                        copied_shards: ShardSet::new(),
                        scanned_shards: ShardSet::new(),
                    }
                }
            };
            self.sources.insert(incarnation.node, source);
        }
        Ok(changed_nodes)
    }

    /// Forgets how much of `shards` was copied from `nodes`. It must precede the deletion of their outcomes.
    pub fn discard_shards(
        &mut self,
        database: &mut Database<impl Storage>,
        nodes: impl Iterator<Item = NodeId>,
        shards: &Range<Shard>,
    ) -> StorageResult {
        for source in self.sources.values_mut() {
            source.discard_cursors(shards.clone());
        }
        for node in nodes {
            let mut cursors = read_cursors(database, node)?;
            if cursors.overlaps(shards) {
                cursors.remove(shards.clone());
                let key = encode_peer_key(MetadataTag::Cursors, node);
                database.write(Table::Metadata, &key, &cursors)?;
            }
        }
        database.record_loss(&ShardSet::from([shards.clone()]))
    }

    /// Describes `shards` of this disk to a peer that scans them.
    pub fn describe_shards(
        &self,
        database: &Database<impl Storage>,
        shards: &Range<Shard>,
    ) -> SourceState {
        let cursors = self.sources.iter().map(|(node, source)| {
            let cursors = iter_cursors(&source.cursors, std::slice::from_ref(shards));
            (*node, cursors.collect::<Cursors>())
        });
        SourceState {
            log_end: database.get_log_end(),
            loss_sequence: database.get_loss_sequence(shards),
            damaged_shards: &database.list_damaged_shards() & &ShardSet::from([shards.clone()]),
            may_have_results: database.storage.may_have_results(),
            cursors: cursors.filter(|(_, cursors)| !cursors.is_empty()).collect(),
        }
    }

    /// Removes the shards with missed `imports` of `node` from its cursors and from `request`.
    ///
    /// It returns false instead for a missed import from `awaited_sequence` on. The caller then polls its
    /// origin, which is much cheaper than a scan, and repeats the request.
    pub fn check_imports(
        &mut self,
        database: &Database<impl Storage>,
        node: NodeId,
        request: &mut ChangesRequest,
        imports: &[ImportRecord],
        awaited_sequence: u64,
    ) -> StorageResult<bool> {
        let index = imports.partition_point(|import| import.sequence < awaited_sequence);
        let (awaited, new) = imports.split_at(index);
        let missed_shards = self.find_missed_imports(database, node, request, awaited)?;
        if let Some(source) = self.sources.get_mut(&node) {
            (missed_shards.into_iter()).for_each(|shards| source.discard_cursors(shards));
            // A cursor that a scan sets before the listing completes has not been checked.
            let cursors = iter_cursors(&source.cursors, &request.shards);
            request.shards = Vec::from_iter(ShardSet::from_iter(cursors.map(|(range, _)| range)));
        }
        Ok((self.find_missed_imports(database, node, request, new)?).is_empty())
    }

    /// Returns the shards of `request` into which `node` has imported results that this disk may lack.
    /// It has them if it is their origin, or has a cursor into the origin's log that is past them.
    fn find_missed_imports(
        &self,
        database: &Database<impl Storage>,
        node: NodeId,
        request: &ChangesRequest,
        imports: &[ImportRecord],
    ) -> StorageResult<ShardSet> {
        let mut missed_shards = ShardSet::new();
        let Some(source) = (self.sources.get(&node)).filter(|_| Rule::CheckImports.is_enforced())
        else {
            return Ok(missed_shards);
        };
        for import in imports {
            let end = LogPosition {
                generation: source.incarnation.generation,
                sequence: import.sequence + 1,
            };
            for (range, cursor) in iter_cursors(&source.cursors, &request.shards) {
                let shards = range.start.max(import.shards.start)..range.end.min(import.shards.end);
                if shards.is_empty() || cursor.has_reached(end) {
                    continue;
                }
                let is_covered = match import.origin {
                    None => false,
                    Some((origin, position)) if origin == self.local => {
                        database.has_retained(&shards, position)
                    }
                    Some((origin, position)) => {
                        self.has_copied_position(database, origin, &shards, position)?
                    }
                };
                missed_shards.extend((!is_covered).then_some(shards));
            }
        }
        Ok(missed_shards)
    }

    /// Returns whether this disk has every outcome of `shards` that `node` had at `position`. A cursor
    /// that follows a later loss on `node` does not show that.
    fn has_copied_position(
        &self,
        database: &Database<impl Storage>,
        node: NodeId,
        shards: &Range<Shard>,
        position: LogPosition,
    ) -> StorageResult<bool> {
        let Some(&(loss_sequence, end)) = self.lossless_spans.get(&node) else {
            return Ok(false);
        };
        let cursors = match self.sources.get(&node) {
            Some(source) => source.cursors.clone(),
            None => read_cursors(database, node)?,
        };
        let is_lossless = loss_sequence <= position.sequence
            && (cursors.overlapping(shards)).all(|(_, cursor)| end.has_reached(*cursor));
        Ok(has_reached(&cursors, shards, position)
            && (is_lossless || !Rule::OriginHasRetained.is_enforced()))
    }

    /// Advances the cursors past the reply to `request`, all of whose outcomes this disk now has. Returns
    /// the shards that it has covered.
    pub fn complete_changes(
        &mut self,
        database: &mut Database<impl Storage>,
        node: NodeId,
        request: &ChangesRequest,
        extent: &ChangeExtent,
    ) -> StorageResult<Vec<Range<Shard>>> {
        let Some(source) = self.sources.get_mut(&node) else {
            return Ok(Vec::new());
        };
        let log_end = LogPosition {
            sequence: extent.position.sequence + extent.backlog,
            ..extent.position
        };
        (self.lossless_spans).insert(node, (extent.loss_sequence, log_end));
        let (mut covered_shards, mut has_advanced) = (ShardSet::new(), false);
        for (range, cursor) in Vec::from_iter(iter_cursors(&source.cursors, &request.shards)) {
            // A scan may have replaced the cursor with an earlier one since the request.
            if !cursor.has_reached(request.position) {
                continue;
            }
            covered_shards.insert(range.clone());
            if !cursor.has_reached(extent.position) {
                source.cursors.insert(range.clone(), extent.position);
                has_advanced = true;
            }
            if extent.backlog == 0 {
                source.copied_shards.insert(range.clone());
                source.scanned_shards.remove(range);
            }
        }
        if source.lineage != extent.lineage {
            source.lineage = extent.lineage.clone();
            let key = encode_peer_key(MetadataTag::PeerLineage, node);
            database.write(Table::Metadata, &key, &source.lineage)?;
        }
        if has_advanced {
            source.write_cursors(database)?;
        }
        Ok(covered_shards.into_iter().collect())
    }

    /// Ends a scan of `shards` on `node`, which reported `start` before it and `end` after it.
    ///
    /// This disk now has all that `node` had at `start`, and so takes over that node's cursors too, if
    /// `inherits_cursors`. That spares it a comparison with the other replicas.
    pub fn complete_scan(
        &mut self,
        database: &mut Database<impl Storage>,
        node: NodeId,
        shards: &Range<Shard>,
        [start, end]: [&SourceState; 2],
        import_sequence: Option<u64>,
        inherits_cursors: bool,
    ) -> StorageResult {
        if let Some(sequence) = import_sequence
            && (start.loss_sequence == end.loss_sequence || !Rule::OriginHasRetained.is_enforced())
        {
            database.set_import_origin(sequence, (node, end.log_end))?;
        }
        let mut intact_shards = vec![shards.clone()];
        if Rule::ScanNeedsIntactSource.is_enforced() {
            if start.loss_sequence != end.loss_sequence {
                return Ok(());
            }
            let damaged_shards = &start.damaged_shards | &end.damaged_shards;
            intact_shards = damaged_shards.gaps(shards).collect();
        }
        let own = [(node, Cursors::from([(shards.clone(), start.log_end)]))];
        for (peer, cursors) in own.iter().chain(&start.cursors) {
            let cursors = iter_cursors(cursors, &intact_shards);
            if *peer == self.local {
                for (range, cursor) in cursors {
                    database.record_refetch(range, cursor)?;
                }
            } else if let Some(source) = self.sources.get_mut(peer)
                && (*peer == node || inherits_cursors)
            {
                cursors.for_each(|(range, cursor)| source.adopt_cursor(range, cursor));
                source.write_cursors(database)?;
            }
        }
        Ok(())
    }
}

/// Returns whether a peer with `damaged_shards` may have lost the outcome that its log lists as `entry`, for
/// which it has sent `record`. A cursor must not pass that entry.
pub fn is_lost(
    damaged_shards: &ShardSet,
    entry: (Key, Ballot),
    record: Option<&OutcomeRecord>,
) -> bool {
    let (key, ballot) = entry;
    damaged_shards.contains(&key.get_shard())
        && record.is_none_or(|record| record.header.ballot < ballot)
        && Rule::CursorStopsAtDamage.is_enforced()
}

fn encode_peer_key(tag: MetadataTag, node: NodeId) -> [u8; 3] {
    let [high, low] = node.0.to_be_bytes();
    [tag as u8, high, low]
}

fn read_cursors(database: &Database<impl Storage>, node: NodeId) -> StorageResult<Cursors> {
    let cursors = database.read(
        Table::Metadata,
        &encode_peer_key(MetadataTag::Cursors, node),
    )?;
    Ok(cursors.unwrap_or_default())
}

fn has_reached(cursors: &Cursors, shards: &Range<Shard>, target: LogPosition) -> bool {
    cursors.gaps(shards).next().is_none()
        && (cursors.overlapping(shards)).all(|(_, cursor)| cursor.has_reached(target))
}

/// Iterates over the parts of `cursors` that are within `shards`.
fn iter_cursors<'a>(
    cursors: &'a Cursors,
    shards: &'a [Range<Shard>],
) -> impl Iterator<Item = (Range<Shard>, LogPosition)> {
    shards.iter().flat_map(|outer| {
        cursors.overlapping(outer).map(|(range, cursor)| {
            (
                range.start.max(outer.start)..range.end.min(outer.end),
                *cursor,
            )
        })
    })
}
