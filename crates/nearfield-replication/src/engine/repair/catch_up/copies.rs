//! Advances scans from their listings to their bulk copies and cursors, and repairs damage with them.

use std::sync::Arc;

use nearfield_membership::NodeId;
use nearfield_wire::Key;

use super::iter_members;
use super::scan::{CopyRequest, Phase, Scan};
use crate::database::StorageResult;
use crate::engine::repair::{Context, Repair};
use crate::limits::{
    DAMAGE_TIMEOUT, FULL_DISK_COPY_BYTES, MAX_CONCURRENT_SCANS, RETRANSMIT_INTERVAL, SCANS_PER_PEER,
};
use crate::listing::SourceState;
use crate::message::covers_range;
use crate::topology::ShardSet;
use crate::{CopyError, Import, ImportError, ImportFiles, Storage, StorageError};

impl Repair {
    /// Peers have the same outcomes, so a scan leaves alone the shards that a responsive peer is delivering.
    pub(super) fn start_scans(&mut self, context: &mut Context<impl Storage>) {
        let (catch_up, shared) = (&mut self.catch_up, &mut *context.shared);
        let peers = catch_up.peers.iter();
        let scans = (peers.filter(|(node, _)| !shared.links.is_suspected(**node)))
            .flat_map(|(_, peer)| peer.scanner.scans.iter().flatten());
        let mut scan_count = scans.clone().count();
        let mut reserved_shards = ShardSet::from_iter(scans.map(|scan| scan.shards.clone()));
        for index in 0..SCANS_PER_PEER {
            for (source, (node, peer)) in catch_up.sources.iter_sources().zip(&mut catch_up.peers) {
                let (scanner, is_suspected) = (&mut peer.scanner, shared.links.is_suspected(*node));
                if scan_count < MAX_CONCURRENT_SCANS
                    && scanner.scans[index].is_none()
                    && (!is_suspected || scanner.scans.iter().all(Option::is_none))
                    && !catch_up.stalled_sources.contains(&source.incarnation)
                    && (shared.wakeup).check_deadline(shared.now, scanner.resume_time)
                    && let Some(scan) =
                        scanner.start_scan(index, shared.now, source, &reserved_shards)
                    && !is_suspected
                {
                    reserved_shards.insert(scan.shards.clone());
                    scan_count += 1;
                }
            }
        }
    }

    /// Continues the scan on `node` after a listing, all of whose outcomes this disk now has.
    pub(super) fn continue_scan(
        &mut self,
        context: &mut Context<impl Storage>,
        node: NodeId,
        index: usize,
        resume_key: Option<Key>,
        state: SourceState,
        map_version: u64,
    ) -> StorageResult {
        let catch_up = &mut self.catch_up;
        let Some(scanner) = catch_up.peers.get_mut(&node).map(|peer| &mut peer.scanner) else {
            return Ok(());
        };
        let Some(mut scan) = scanner.scans[index].take() else {
            return Ok(());
        };
        let inherits_cursors = map_version >= catch_up.restart_version;
        let (start, inherits_cursors) =
            (scan.start.take()).unwrap_or_else(|| (state.clone(), inherits_cursors));
        let database = &mut context.replica.database;
        let next_phase = match (scan.phase, resume_key) {
            _ if covers_range(&start.damaged_shards, &scan.shards) => None,
            (Phase::Listing(_), Some(key)) => Some(Phase::Listing(key)),
            (Phase::Listing(_), None) if state.may_have_results => {
                catch_up.last_message_id += 1;
                catch_up.copy_requests.push_back(CopyRequest {
                    id: catch_up.last_message_id,
                    source: node,
                    shards: scan.shards.clone(),
                    progress: Arc::downgrade(&scan.progress),
                });
                Some(Phase::Copying(catch_up.last_message_id))
            }
            _ => None,
        };
        if let Some(phase) = next_phase {
            (scan.phase, scan.start) = (phase, Some((start, inherits_cursors)));
            scanner.scans[index] = Some(scan);
            return Ok(());
        }
        let states = [&start, &state];
        let import_sequence = match scan.phase {
            Phase::Confirming(sequence) => sequence,
            _ => None,
        };
        (catch_up.sources).complete_scan(
            database,
            node,
            &scan.shards,
            states,
            import_sequence,
            inherits_cursors,
        )?;
        catch_up.tally.record_scan(&scan);
        scanner.resize_scans(context.shared.now, &scan);
        scanner.damaged_shards.remove(scan.shards);
        (scanner.refused_shards).extend(&start.damaged_shards | &state.damaged_shards);
        let damaged_shards = database.list_damaged_shards();
        for peer in catch_up.peers.values_mut() {
            peer.scanner.damaged_shards = &peer.scanner.damaged_shards & &damaged_shards;
        }
        Ok(())
    }

    pub fn poll_copy_request(&mut self) -> Option<CopyRequest> {
        self.catch_up.copy_requests.pop_front()
    }

    pub fn handle_copy_end<S: Storage>(
        &mut self,
        context: &mut Context<S>,
        id: u64,
        result: Result<Import<ImportFiles<S>>, CopyError>,
    ) -> StorageResult {
        if let Err(CopyError::Import(ImportError::Storage(error))) = result {
            return Err(error);
        }
        let catch_up = &mut self.catch_up;
        let mut peers = (catch_up.sources.iter_sources()).zip(catch_up.peers.values_mut());
        let Some((source, index, mut scan, scanner)) = peers.find_map(|(source, peer)| {
            let is_copy = |scan: &mut Scan| scan.phase == Phase::Copying(id);
            let mut scans = peer.scanner.scans.iter_mut().enumerate();
            let (index, scan) =
                scans.find_map(|(index, scan)| Some((index, scan.take_if(is_copy)?)))?;
            Some((source.incarnation, index, scan, &mut peer.scanner))
        }) else {
            return Ok(());
        };
        drop(peers);
        let result = result.and_then(|import| {
            if import.summary.result_count > 0 && context.replica.database.is_full() {
                catch_up.full_disk_bytes += scan.get_received_bytes() as usize;
            }
            match import.summary.result_count > 0 && catch_up.full_disk_bytes > FULL_DISK_COPY_BYTES
            {
                true => Err(ImportError::OutOfSpace.into()),
                false => Ok(import),
            }
        });
        match result {
            Ok(import) => {
                context.shared.counters.outcomes_copied += import.summary.result_count;
                // These get no cursor, as if the source had reported their damage.
                if let Some((start, _)) = &mut scan.start {
                    let shards = import.summary.incomplete_shards.iter();
                    (start.damaged_shards).extend(shards.map(|shard| *shard..*shard + 1));
                }
                scan.phase =
                    Phase::Confirming(context.replica.commit_import(&scan.shards, import)?);
                scanner.scans[index] = Some(scan);
            }
            Err(CopyError::Import(ImportError::OutOfSpace)) => {
                if context.replica.database.is_full() || !scanner.shrink_scans(&scan) {
                    catch_up.stalled_sources.insert(source);
                    // The space that the failed import has returned is not enough.
                    catch_up.required_free_bytes = 2 * scan.get_received_bytes();
                }
                scanner.resume_time = context.shared.now + RETRANSMIT_INTERVAL;
            }
            Err(error) => {
                tracing::info!(%source, shards = ?scan.shards, %error, "a copy of results has failed");
                scanner.resume_time = context.shared.now + RETRANSMIT_INTERVAL;
            }
        }
        self.advance_pulls(context);
        Ok(())
    }

    /// Makes the next scans refetch the shards in which the store has found damage.
    ///
    /// If no peer can show that it has what is missing, it fails with [`StorageError::Corrupt`]. The node
    /// then counts as one with an empty disk, for which the controllers' recovery has rules.
    pub(in crate::engine::repair) fn refetch_damaged_shards(
        &mut self,
        context: &mut Context<impl Storage>,
    ) -> StorageResult {
        let (now, local) = (context.shared.now, context.shared.topology.local);
        let due_shards = context.replica.database.record_damage()?;
        let catch_up = &mut self.catch_up;
        for (source, peer) in (catch_up.sources.iter_sources()).zip(catch_up.peers.values_mut()) {
            peer.scanner.refused_shards.clear();
            peer.scanner.damaged_shards = &due_shards & &source.shards;
        }
        let damaged_shards = context.replica.database.list_damaged_shards();
        let shard_count = damaged_shards.iter().map(|range| range.len()).sum();
        let (previous_count, deadline) = catch_up.damage_deadline;
        catch_up.damage_deadline = (shard_count, now + DAMAGE_TIMEOUT);
        if shard_count == 0 {
            if previous_count > 0 {
                tracing::info!("refetched the damaged results");
            }
            return Ok(());
        }
        let map = Arc::clone(&context.shared.topology.map);
        let mut has_peer = false;
        for copyset in map.get_copysets() {
            let shards =
                ShardSet::from_iter((!copyset.shards.is_empty()).then(|| copyset.shards.clone()));
            if copyset.depends_on(local.node) {
                has_peer |= damaged_shards.overlaps(&copyset.shards)
                    && iter_members(copyset).any(|member| member != local && map.is_live(member));
                continue;
            }
            for range in &due_shards & &shards {
                self.discard_cursors(context, &range)?;
                (context.replica.database).clear_damage(&ShardSet::from([range]))?;
            }
        }
        if shard_count > previous_count {
            tracing::warn!(
                shard_count,
                "refetching the shards that have corrupt results"
            );
        }
        if has_peer && previous_count > 0 && shard_count >= previous_count {
            self.catch_up.damage_deadline.1 = deadline;
            if now >= deadline {
                return Err(StorageError::Corrupt(format!(
                    "no peer has replaced the damaged results of {shard_count} shards within {DAMAGE_TIMEOUT:?}"
                )));
            }
        }
        Ok(())
    }
}
