//! Relays a compute node's blob transfers along the reverse path.
//!
//! A transfer is bound to one waiter, and its segments pass through as they arrive. When that
//! waiter leaves or lacks the blob, the router interrupts the transfer, and binds the fetcher's
//! next one to another waiter. A slow transfer moves to a faster waiter without the fetcher's knowledge.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_wire::limits::PROGRESS_INTERVAL;
use nearfield_wire::link::{CloseReason, RangeRequest, Segment, TransferMessage};
use nearfield_wire::transfer::{SourceSampler, WINDOW_BYTES, send_to, serve_shared_range};
use nearfield_wire::{FaceId, Outbox, Sha256Digest, Time};

use super::store::BlobStore;
use crate::ForwarderConfig;
use crate::table::entry::Entry;
use crate::table::entry_id::EntryId;
use crate::table::face::FaceTable;
use crate::table::inputs::BlobSearch;
use crate::table::pit::Pit;
use crate::table::waiter::Waiter;

/// Separates relay identifiers from those of the router's own result fetches, which count from 1.
const RELAY_ID_FLAG: u64 = 1 << 62;

/// The most by which all relays' windows exceed the default. It bounds what they add to the upstream queues.
const MAX_EXTRA_WINDOW_BYTES: u32 = 128 << 20;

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
    /// The limit of `credit_bytes`, which the fetcher knows.
    window_bytes: u32,
    /// The source owes the bytes from `next_offset` to `requested_end`.
    next_offset: u64,
    requested_end: u64,
    /// When the transfer began, or the fetcher was last sent a segment or a report.
    reported_at: Time,
    /// The fetcher has closed the transfer as stalled, and its next one may resume the relay.
    is_stalled: bool,
    /// Earlier bytes of the fetcher's transfer came from another source.
    has_moved: bool,
    /// The fetcher measures the source, so the relay never moves.
    is_sample: bool,
}

impl Relay {
    fn report_queued(&mut self, now: Time, faces: &FaceTable, out: &mut impl Outbox) {
        let (face, transfer) = self.upstream;
        self.reported_at = now;
        if faces.get(face).is_some_and(|face| !face.is_device()) {
            send_to(out)(face, TransferMessage::Queued { transfer });
        }
    }

    /// Returns the requests for the bytes that the source owes.
    fn list_owed_requests(&self, transfer: u64) -> impl Iterator<Item = RangeRequest> {
        let request = RangeRequest {
            transfer,
            token: self.source.1,
            digest: self.digest,
            offset: self.next_offset,
            length: self.requested_end.saturating_sub(self.next_offset) as u32,
        };
        request.split_windows()
    }

    fn count_stall(&self, pit: &mut Pit) {
        let inputs = &mut pit.get_mut(self.entry).ensure_extension().inputs;
        let stall_count = inputs.stall_counts.entry(self.source).or_default();
        *stall_count = stall_count.saturating_add(1);
    }

    fn penalize_source(&self, pit: &mut Pit, amount: u32) {
        let search = pit.get_mut(self.entry).ensure_blob_search(self.digest);
        let penalty = search.penalties.entry(self.source).or_default();
        *penalty = penalty.saturating_add(amount);
    }
}

/// A relay's key is also its transfer identifier towards the source.
#[derive(Debug)]
pub struct BlobRelay {
    pub cache: BlobStore,
    relays: BTreeMap<u64, Relay>,
    by_upstream: BTreeMap<(FaceId, u64), u64>,
    /// Each relay's source face and key.
    by_source: BTreeSet<(FaceId, u64)>,
    /// The entry of each pending sample, by its source's face and its transfer identifier.
    samples: BTreeMap<(FaceId, u64), EntryId>,
    created_count: u64,
    /// The sum of the relays' `window_bytes` above [`WINDOW_BYTES`].
    extra_window_bytes: u32,
}

impl BlobRelay {
    pub fn new(config: &ForwarderConfig) -> Self {
        Self {
            cache: BlobStore::new(config),
            relays: BTreeMap::new(),
            by_upstream: BTreeMap::new(),
            by_source: BTreeSet::new(),
            samples: BTreeMap::new(),
            created_count: 0,
            extra_window_bytes: 0,
        }
    }

    pub fn get_count(&self) -> usize {
        self.relays.len() + self.samples.len()
    }

    /// `entry` is the one that `request` names, if the next hop behind `face` owes it a reply.
    pub fn handle_request(
        &mut self,
        now: Time,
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
            let content = upload.content.clone().into();
            serve_shared_range(face, request, Some(&content), &mut send_to(out));
            return;
        }
        if existing_id.is_none()
            && entry.is_some_and(|id| self.cache.serve_blob(face, pit.get(id), request, out))
        {
            return;
        }
        let relay_id = match (existing_id, entry) {
            (Some(relay_id), _) => Ok(relay_id),
            (None, Some(id)) => select_source(now, pit.get_mut(id), request)
                .map(|source| self.bind_transfer(now, pit, (id, source), face, request, out)),
            (None, None) => Err(TransferMessage::Missing {
                transfer: request.transfer,
            }),
        };
        let relay_id = match relay_id {
            Ok(relay_id) => relay_id,
            Err(reply) => return send_to(out)(face, reply),
        };
        let relay = self
            .relays
            .get_mut(&relay_id)
            .expect("an indexed relay exists");
        let end = request.offset.saturating_add(request.length.into());
        let is_resumed = std::mem::take(&mut relay.is_stalled);
        let offset = if is_resumed {
            relay.requested_end
        } else {
            request.offset
        };
        let length = (end - offset) as u32;
        if is_resumed && length == 0 {
            return;
        }
        relay.requested_end = end;
        relay.credit_bytes = relay
            .credit_bytes
            .saturating_add(length)
            .min(relay.window_bytes);
        let request = RangeRequest {
            transfer: relay_id,
            token: relay.source.1,
            digest: relay.digest,
            offset,
            length,
        };
        send_to(out)(relay.source.0, TransferMessage::Request(request));
    }

    /// Returns the entry of the relay for which `segment` from `face` begins an input.
    pub fn find_started_entry(&self, face: FaceId, segment: &Segment<'_>) -> Option<EntryId> {
        let relay = (segment.offset == 0).then(|| self.relays.get(&segment.transfer))??;
        (relay.source.0 == face && relay.next_offset == 0 && !relay.is_sample)
            .then_some(relay.entry)
    }

    /// Passes a source's message upstream. Returns false if it belongs to no relay.
    pub fn relay_response(
        &mut self,
        now: Time,
        pit: &mut Pit,
        faces: &FaceTable,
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
            return self.handle_sample_response(now, pit, face, &message, out);
        };
        match message {
            _ if relay.is_stalled => {
                self.remove_relay(pit, relay_id, CloseReason::Stalled, out);
            }
            TransferMessage::Queued { .. } if !is_device(faces, face) => {
                relay.report_queued(now, faces, out);
                self.find_faster_source(now, pit, relay_id, 0, out);
            }
            TransferMessage::Window { window_bytes, .. } if !is_device(faces, face) => {
                self.widen_window(relay_id, window_bytes, out);
            }
            TransferMessage::Segment(segment)
                if segment.bytes.len().max(1) <= relay.credit_bytes as usize =>
            {
                relay.credit_bytes -= segment.bytes.len().max(1) as u32;
                relay.next_offset += segment.bytes.len() as u64;
                relay.requested_end = relay.requested_end.min(segment.total_length);
                relay.reported_at = now;
                let (digest, (face, transfer)) = (relay.digest, relay.upstream);
                let (entry, source) = (pit.get(relay.entry), Some(relay.source));
                if !entry.has_private_inputs() {
                    let find_blob_key = || {
                        let waiter = entry
                            .iter_waiters()
                            .find(|waiter| waiter.get_link() == source);
                        Some((waiter?.caller, digest))
                    };
                    (self.cache).assemble_segment((face, transfer), find_blob_key, &segment);
                }
                send_to(out)(
                    face,
                    TransferMessage::Segment(Segment {
                        transfer,
                        ..segment
                    }),
                );
                self.find_faster_source(now, pit, relay_id, segment.bytes.len(), out);
            }
            TransferMessage::Interrupted { .. } => {
                relay.count_stall(pit);
                self.interrupt_relay(pit, relay_id, out);
            }
            _ => {
                relay.penalize_source(pit, BlobSearch::EXCLUDED);
                self.interrupt_relay(pit, relay_id, out);
            }
        }
        true
    }

    /// Tells the fetchers that wait for the device on `face` that its link is carrying bytes. Returns
    /// whether there were any.
    pub fn report_queued_transfers(
        &mut self,
        now: Time,
        pit: &mut Pit,
        faces: &FaceTable,
        face: FaceId,
        out: &mut impl Outbox,
    ) -> bool {
        let mut reported_ids = Vec::new();
        for (_, relay_id) in self.by_source.range((face, 0)..=(face, u64::MAX)) {
            let relay = self
                .relays
                .get_mut(relay_id)
                .expect("an indexed relay exists");
            if !relay.is_stalled
                && relay.next_offset < relay.requested_end
                && relay.reported_at + PROGRESS_INTERVAL <= now
            {
                relay.report_queued(now, faces, out);
                reported_ids.push(*relay_id);
            }
        }
        for &relay_id in &reported_ids {
            self.find_faster_source(now, pit, relay_id, 0, out);
        }
        !reported_ids.is_empty()
    }

    /// The relay's source has sent `segment_length` bytes, or has them queued. Ends the relay if a waiter
    /// has brought the whole blob, and otherwise samples another waiter if the upload is slow.
    fn find_faster_source(
        &mut self,
        now: Time,
        pit: &mut Pit,
        relay_id: u64,
        segment_length: usize,
        out: &mut impl Outbox,
    ) {
        let relay = self.relays[&relay_id];
        let entry = pit.get_mut(relay.entry);
        let inputs = &mut entry.ensure_extension().inputs;
        if let Some(upload) = inputs.uploads.get(&relay.digest) {
            let (face, transfer) = relay.upstream;
            for request in relay.list_owed_requests(transfer) {
                let content = upload.content.clone().into();
                serve_shared_range(face, &request, Some(&content), &mut send_to(out));
            }
            self.remove_relay(pit, relay_id, CloseReason::Finished, out);
            return;
        }
        if relay.is_sample {
            if let Some(sampler) = inputs.sampler.as_mut().filter(|_| segment_length > 0) {
                sampler.prefer_source(relay.source);
            }
            return;
        }
        let mut sampler = inputs.sampler.take().expect("a relay has a sampler");
        sampler.record_segment(segment_length);
        let waiters = entry.iter_waiters().filter(|waiter| waiter.is_interested());
        if let Some(source) = sampler.select_candidate(now, waiters.filter_map(Waiter::get_link)) {
            self.close_sample(&mut sampler, out);
            let transfer = self.allocate_id();
            sampler.request_sample(now, source, (transfer, relay.digest), &mut send_to(out));
            self.samples.insert((source.0, transfer), relay.entry);
        }
        entry.ensure_extension().inputs.sampler = Some(sampler);
    }

    pub fn close_sample(&mut self, sampler: &mut SourceSampler<FaceId>, out: &mut impl Outbox) {
        if let Some(closed) = sampler.close_sample(&mut send_to(out)) {
            self.samples.remove(&closed);
        }
    }

    /// Returns false if `message` belongs to no sample.
    fn handle_sample_response(
        &mut self,
        now: Time,
        pit: &mut Pit,
        face: FaceId,
        message: &TransferMessage<'_>,
        out: &mut impl Outbox,
    ) -> bool {
        let Some(&id) = self.samples.get(&(face, message.get_transfer())) else {
            return false;
        };
        if matches!(
            message,
            TransferMessage::Queued { .. } | TransferMessage::Window { .. }
        ) {
            return true;
        }
        let inputs = &mut pit.get_mut(id).ensure_extension().inputs;
        let sampler = inputs.sampler.as_mut().expect("a sample has a sampler");
        let faster_source = sampler.evaluate_sample(now, message);
        self.close_sample(sampler, out);
        let Some(source) = faster_source else {
            return true;
        };
        for relay_id in inputs.relay_ids.clone() {
            let relay = self.relays[&relay_id];
            if !relay.is_stalled
                && relay.source != source
                && pit.get(id).select_blob_source(&relay.digest) == Some(source)
            {
                self.remove_relay(pit, relay_id, CloseReason::Finished, out);
                let relay = Relay {
                    source,
                    has_moved: true,
                    ..relay
                };
                let relay_id = self.insert_relay(now, pit, relay);
                for request in relay.list_owed_requests(relay_id) {
                    send_to(out)(source.0, TransferMessage::Request(request));
                }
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
        let relay = self
            .relays
            .get_mut(&relay_id)
            .expect("an indexed relay exists");
        let is_device = is_device(faces, relay.source.0);
        relay.is_stalled = is_device && reason == CloseReason::Stalled;
        let relay = *relay;
        // The invalid bytes may have come from the earlier source.
        let reason = match reason {
            CloseReason::Corrupt if relay.has_moved => CloseReason::Finished,
            reason => reason,
        };
        if !relay.is_stalled {
            self.remove_relay(pit, relay_id, reason, out);
        }
        if reason == CloseReason::Stalled {
            relay.count_stall(pit);
            let inputs = &mut pit.get_mut(relay.entry).ensure_extension().inputs;
            inputs.stall_start = inputs.stall_start.max(relay.reported_at);
        }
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

    /// Returns the relay from `source` for the transfer that `request` from `face` begins.
    fn bind_transfer(
        &mut self,
        now: Time,
        pit: &mut Pit,
        (id, source): (EntryId, (FaceId, u64)),
        face: FaceId,
        request: &RangeRequest,
        out: &mut impl Outbox,
    ) -> u64 {
        let (upstream, digest) = ((face, request.transfer), request.digest);
        let extension = pit.get_mut(id).ensure_extension();
        let stalled_id = extension.inputs.relay_ids.iter().copied().find(|relay_id| {
            let relay = &self.relays[relay_id];
            relay.is_stalled && (relay.digest, relay.source) == (digest, source)
        });
        if let Some(relay_id) = stalled_id {
            if self.try_resume_relay(now, relay_id, upstream, request) {
                return relay_id;
            }
            self.remove_relay(pit, relay_id, CloseReason::Stalled, out);
        }
        let relay = Relay {
            entry: id,
            digest,
            upstream,
            source,
            credit_bytes: 0,
            window_bytes: WINDOW_BYTES,
            next_offset: request.offset,
            requested_end: request.offset,
            reported_at: now,
            is_stalled: false,
            has_moved: false,
            is_sample: request.is_sample(),
        };
        let relay_id = self.insert_relay(now, pit, relay);
        let waiter = (pit.get(id).iter_waiters()).find(|waiter| waiter.get_link() == Some(source));
        if let Some(window_bytes) = waiter.and_then(Waiter::get_upload_window) {
            self.widen_window(relay_id, window_bytes, out);
        }
        relay_id
    }

    /// Lets the fetcher have `window_bytes` outstanding, if the router's budget allows.
    fn widen_window(&mut self, relay_id: u64, window_bytes: u32, out: &mut impl Outbox) {
        let relay = (self.relays.get_mut(&relay_id)).expect("an indexed relay exists");
        let extra_bytes = window_bytes.saturating_sub(relay.window_bytes);
        if relay.is_sample || extra_bytes > MAX_EXTRA_WINDOW_BYTES - self.extra_window_bytes {
            return;
        }
        self.extra_window_bytes += extra_bytes;
        relay.window_bytes += extra_bytes;
        let (face, transfer) = relay.upstream;
        send_to(out)(
            face,
            TransferMessage::Window {
                transfer,
                window_bytes,
            },
        );
    }

    fn insert_relay(&mut self, now: Time, pit: &mut Pit, relay: Relay) -> u64 {
        let relay_id = self.allocate_id();
        let inputs = &mut pit.get_mut(relay.entry).ensure_extension().inputs;
        inputs.relay_ids.push(relay_id);
        inputs.is_measured |= relay.is_sample;
        (inputs.sampler)
            .get_or_insert_with(|| SourceSampler::new(now, relay.source).into())
            .record_relay(now, relay.source, relay.is_sample);
        self.relays.insert(relay_id, relay);
        self.extra_window_bytes += relay.window_bytes - WINDOW_BYTES;
        self.by_upstream.insert(relay.upstream, relay_id);
        self.by_source.insert((relay.source.0, relay_id));
        relay_id
    }

    fn allocate_id(&mut self) -> u64 {
        self.created_count += 1;
        RELAY_ID_FLAG | self.created_count
    }

    /// Binds a stalled relay to the transfer `upstream`, if `request` asks for all that its device owes.
    /// The device sends those bytes in any case, so on a slow link a second copy would queue behind them.
    fn try_resume_relay(
        &mut self,
        now: Time,
        relay_id: u64,
        upstream: (FaceId, u64),
        request: &RangeRequest,
    ) -> bool {
        let relay = self
            .relays
            .get_mut(&relay_id)
            .expect("an indexed relay exists");
        let range = request.offset..=request.offset.saturating_add(request.length.into());
        if relay.next_offset != request.offset || !range.contains(&relay.requested_end) {
            return false;
        }
        self.by_upstream.remove(&relay.upstream);
        self.cache.discard_assembly(relay.upstream);
        self.by_upstream.insert(upstream, relay_id);
        (relay.upstream, relay.reported_at) = (upstream, now);
        relay.is_sample = request.is_sample();
        true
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
        self.by_source.remove(&(relay.source.0, relay_id));
        self.extra_window_bytes -= relay.window_bytes - WINDOW_BYTES;
        self.cache.discard_assembly(relay.upstream);
        if let Some(id) = pit.find_token(relay.entry.to_token()) {
            let inputs = &mut pit.get_mut(id).ensure_extension().inputs;
            inputs.relay_ids.retain(|&other_id| other_id != relay_id);
            inputs.is_measured = true;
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

/// Returns the waiter for the transfer that `request` begins, or else the reply to `request`.
///
/// A stall takes a third of the progress timeout, so a router that has only silent devices first
/// lets the fetcher try its other sources. It does so once for each blob, and not for a sample.
fn select_source(
    now: Time,
    entry: &mut Entry,
    request: &RangeRequest,
) -> Result<(FaceId, u64), TransferMessage<'static>> {
    let (digest, transfer) = (request.digest, request.transfer);
    if request.is_sample()
        && let Some(source) = entry.find_unmeasured_source()
    {
        return Ok(source);
    }
    let Some(source) = entry.select_blob_source(&digest) else {
        entry.ensure_blob_search(digest).is_exhausted = true;
        return Err(TransferMessage::Missing { transfer });
    };
    let waiter = (entry.iter_waiters()).find(|waiter| waiter.get_link() == Some(source));
    if !waiter.is_some_and(|waiter| waiter.face.is_silent_device(now)) {
        return Ok(source);
    }
    if let Some(source) = entry.find_live_source(now, &digest) {
        return Ok(source);
    }
    let search = entry.ensure_blob_search(digest);
    match request.is_sample() || std::mem::replace(&mut search.has_reported_silence, true) {
        true => Ok(source),
        false => Err(TransferMessage::Interrupted { transfer }),
    }
}

fn is_device(faces: &FaceTable, face: FaceId) -> bool {
    faces.get(face).is_some_and(|face| face.is_device())
}
