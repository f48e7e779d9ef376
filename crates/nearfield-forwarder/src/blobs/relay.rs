//! Relays a compute node's blob transfers along the reverse path.
//!
//! A transfer is bound to one waiter, and its segments pass through as they arrive. When that
//! waiter leaves or lacks the blob, the router interrupts the transfer, and binds the fetcher's
//! next one to another waiter.

use std::collections::BTreeMap;

use nearfield_wire::link::{CloseReason, RangeRequest, Segment, TransferMessage};
use nearfield_wire::transfer::{WINDOW_BYTES, send_to, serve_range};
use nearfield_wire::{FaceId, Outbox, Sha256Digest};

use super::cache::BlobCache;
use crate::ForwarderConfig;
use crate::table::entry_id::EntryId;
use crate::table::face::FaceTable;
use crate::table::inputs::BlobSearch;
use crate::table::pit::Pit;

/// Separates relay identifiers from those of the router's own result fetches, which count from 1.
const RELAY_ID_FLAG: u64 = 1 << 62;

#[derive(Clone, Copy, Debug)]
struct Relay {
    entry: EntryId,
    digest: Sha256Digest,
    /// The fetcher's face and transfer identifier.
    upstream: (FaceId, u64),
    /// The waiter's face and PIT token.
    source: (FaceId, u64),
    /// Bytes requested and not yet relayed. A source cannot fill the upstream queue with more.
    credit_bytes: u32,
}

impl Relay {
    fn penalize_source(&self, pit: &mut Pit, amount: u32) {
        let search = pit
            .get_mut(self.entry)
            .ensure_extension()
            .inputs
            .blob_searches
            .entry(self.digest)
            .or_default();
        let penalty = search.penalties.entry(self.source).or_default();
        *penalty = penalty.saturating_add(amount);
    }
}

/// A relay's key is also its transfer identifier towards the source.
#[derive(Debug)]
pub struct BlobRelay {
    pub cache: BlobCache,
    relays: BTreeMap<u64, Relay>,
    by_upstream: BTreeMap<(FaceId, u64), u64>,
    created_count: u64,
}

impl BlobRelay {
    pub fn new(config: &ForwarderConfig) -> Self {
        Self {
            cache: BlobCache::new(config),
            relays: BTreeMap::new(),
            by_upstream: BTreeMap::new(),
            created_count: 0,
        }
    }

    pub fn get_count(&self) -> usize {
        self.relays.len()
    }

    /// `entry` is the one that `request` names, if the next hop behind `face` owes it a reply.
    pub fn handle_request(
        &mut self,
        pit: &mut Pit,
        face: FaceId,
        entry: Option<EntryId>,
        request: &RangeRequest,
        out: &mut impl Outbox,
    ) {
        let upstream = (face, request.transfer);
        let existing_id = self.by_upstream.get(&upstream).copied();
        let upload = entry.and_then(|id| {
            pit.get(id)
                .extension
                .as_ref()?
                .inputs
                .uploads
                .get(&request.digest)
        });
        if let (None, Some(upload)) = (existing_id, upload) {
            serve_range(face, request, Some(&upload.content), &mut send_to(out));
            return;
        }
        if existing_id.is_none() && entry.is_some() && self.cache.serve_blob(face, request, out) {
            return;
        }
        let send = &mut send_to(out);
        let Some(relay_id) =
            existing_id.or_else(|| self.create_relay(pit, entry?, upstream, request.digest))
        else {
            return send(
                face,
                TransferMessage::Missing {
                    transfer: request.transfer,
                },
            );
        };
        let relay = self
            .relays
            .get_mut(&relay_id)
            .expect("an indexed relay exists");
        relay.credit_bytes = relay
            .credit_bytes
            .saturating_add(request.length)
            .min(WINDOW_BYTES);
        let request = RangeRequest {
            transfer: relay_id,
            token: relay.source.1,
            digest: relay.digest,
            ..*request
        };
        send(relay.source.0, TransferMessage::Request(request));
    }

    /// Passes a source's message upstream. Returns false if it belongs to no relay.
    pub fn relay_response(
        &mut self,
        pit: &mut Pit,
        face: FaceId,
        message: TransferMessage<'_>,
        out: &mut impl Outbox,
    ) -> bool {
        let relay_id = message.get_transfer();
        let Some(relay) = self
            .relays
            .get_mut(&relay_id)
            .filter(|relay| relay.source.0 == face)
        else {
            return false;
        };
        match message {
            TransferMessage::Segment(segment)
                if segment.bytes.len().max(1) <= relay.credit_bytes as usize =>
            {
                relay.credit_bytes -= segment.bytes.len().max(1) as u32;
                let (digest, (face, transfer)) = (relay.digest, relay.upstream);
                if !pit.get(relay.entry).has_private_inputs() {
                    self.cache
                        .assemble_segment((face, transfer), digest, &segment);
                }
                send_to(out)(
                    face,
                    TransferMessage::Segment(Segment {
                        transfer,
                        ..segment
                    }),
                );
            }
            TransferMessage::Interrupted { .. } => self.interrupt_relay(pit, relay_id, out),
            _ => {
                relay.penalize_source(pit, BlobSearch::EXCLUDED);
                self.interrupt_relay(pit, relay_id, out);
            }
        }
        true
    }

    pub fn close_transfer(
        &mut self,
        pit: &mut Pit,
        faces: &FaceTable,
        face: FaceId,
        transfer: u64,
        reason: CloseReason,
        out: &mut impl Outbox,
    ) {
        self.cache.close_transfer((face, transfer), reason);
        let Some(&relay_id) = self.by_upstream.get(&(face, transfer)) else {
            return;
        };
        let relay = self.remove_relay(pit, relay_id, reason, out);
        let is_device = faces
            .get(relay.source.0)
            .is_some_and(|face| face.is_device());
        match reason {
            CloseReason::Finished => {}
            CloseReason::Corrupt if is_device => relay.penalize_source(pit, BlobSearch::EXCLUDED),
            // Other devices behind a router may have the right bytes.
            CloseReason::Corrupt | CloseReason::Stalled => relay.penalize_source(pit, 1),
        }
    }

    pub fn handle_close(&mut self, pit: &mut Pit, face: FaceId, out: &mut impl Outbox) {
        let relays = self.relays.iter();
        let relay_ids: Vec<_> = relays
            .filter(|(_, relay)| relay.upstream.0 == face || relay.source.0 == face)
            .map(|(&id, _)| id)
            .collect();
        for relay_id in relay_ids {
            self.interrupt_relay(pit, relay_id, out);
        }
        self.cache.handle_close(face);
    }

    pub fn interrupt_relay(&mut self, pit: &mut Pit, relay_id: u64, out: &mut impl Outbox) {
        let (face, transfer) = self
            .remove_relay(pit, relay_id, CloseReason::Finished, out)
            .upstream;
        send_to(out)(face, TransferMessage::Interrupted { transfer });
    }

    fn create_relay(
        &mut self,
        pit: &mut Pit,
        id: EntryId,
        upstream: (FaceId, u64),
        digest: Sha256Digest,
    ) -> Option<u64> {
        let entry = pit.get_mut(id);
        let source = entry.select_blob_source(&digest);
        let extension = entry.ensure_extension();
        let Some(source) = source else {
            extension
                .inputs
                .blob_searches
                .entry(digest)
                .or_default()
                .is_exhausted = true;
            return None;
        };
        self.created_count += 1;
        let relay_id = RELAY_ID_FLAG | self.created_count;
        extension.inputs.relay_ids.push(relay_id);
        self.relays.insert(
            relay_id,
            Relay {
                entry: id,
                digest,
                upstream,
                source,
                credit_bytes: 0,
            },
        );
        self.by_upstream.insert(upstream, relay_id);
        Some(relay_id)
    }

    fn remove_relay(
        &mut self,
        pit: &mut Pit,
        relay_id: u64,
        reason: CloseReason,
        out: &mut impl Outbox,
    ) -> Relay {
        let relay = self
            .relays
            .remove(&relay_id)
            .expect("an indexed relay exists");
        self.by_upstream.remove(&relay.upstream);
        self.cache.discard_assembly(relay.upstream);
        if let Some(id) = pit.find_token(relay.entry.to_token()) {
            pit.get_mut(id)
                .ensure_extension()
                .inputs
                .relay_ids
                .retain(|&other_id| other_id != relay_id);
        }
        send_to(out)(
            relay.source.0,
            TransferMessage::Close {
                transfer: relay_id,
                reason,
            },
        );
        relay
    }
}
