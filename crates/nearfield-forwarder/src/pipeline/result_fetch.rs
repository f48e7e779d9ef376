//! Pulls a large result from the next hop that announced it.
//!
//! Each router verifies the whole result before it answers, and then serves it to all its waiters,
//! so the result crosses each link once.

use nearfield_wire::limits::PROGRESS_INTERVAL;
use nearfield_wire::transfer::{FetchError, FetchEvent, send_to};
use nearfield_wire::{BlobReference, ErrorCode, Outbox, Time, Trace};

use super::Forwarder;
use crate::replier::Reply;
use crate::table::content_store::ResultContent;
use crate::table::entry_id::EntryId;
use crate::table::next_hop::HopIndex;
use crate::{LocalTrace, Observer};

impl<O: Observer> Forwarder<O> {
    /// The entry stays pending on `hop`, so probes and failover also cover the transfer.
    pub(super) fn start_result_fetch(
        &mut self,
        now: Time,
        id: EntryId,
        hop: HopIndex,
        reference: BlobReference,
        trace: Trace<'_>,
        out: &mut impl Outbox,
    ) {
        self.pit.get_mut(id).ensure_extension().result.fetched_trace = Some(LocalTrace::new(trace));
        // The execution has ended, so the transfer gets a whole progress timeout.
        self.record_transfer_progress(now, id);
        let (face, token) = (self.fib.get_hop(hop).face, id.to_token());
        let send = &mut send_to(out);
        self.result_fetcher.add_source(now, &id, face, token, send);
        self.result_fetcher.start(
            now,
            id,
            reference.sha256,
            reference.length.into(),
            [(face, token)],
            send,
        );
    }

    fn record_transfer_progress(&mut self, now: Time, id: EntryId) {
        let (entry, events) = (self.pit.get_mut(id), &mut self.replier.local_events);
        if now - entry.last_progress >= PROGRESS_INTERVAL {
            self.progress.record_progress(now, entry, now, None, events);
        }
    }

    pub(super) fn handle_fetch_events(&mut self, now: Time, out: &mut impl Outbox) {
        while let Some(event) = self.result_fetcher.poll_event() {
            match event {
                FetchEvent::Advanced { key } => self.record_transfer_progress(now, key),
                FetchEvent::Finished {
                    key,
                    digest,
                    result: Ok(content),
                } => {
                    let trace = self
                        .pit
                        .get_mut(key)
                        .ensure_extension()
                        .result
                        .fetched_trace
                        .clone()
                        .unwrap_or_default();
                    let content = content.to_contiguous();
                    let reply =
                        Reply::Result(ResultContent::Large(&digest, &content), trace.as_trace());
                    self.finish_entry(now, key, reply, out);
                }
                FetchEvent::Finished {
                    key,
                    result: Err(error),
                    ..
                } => self.handle_fetch_error(now, key, error, out),
            }
        }
    }

    fn handle_fetch_error(
        &mut self,
        now: Time,
        id: EntryId,
        error: FetchError,
        out: &mut impl Outbox,
    ) {
        match (error, self.pit.get_hop(id)) {
            (FetchError::OutOfMemory { .. }, _) => {
                let failure = self.replier.create_transfer_refusal();
                self.finish_entry(now, id, Reply::Failure(&failure), out);
            }
            (FetchError::Corrupt | FetchError::TooLarge { .. }, Some(hop)) => {
                self.reject_reply(
                    now,
                    id,
                    hop,
                    "a result that does not match its SHA-256",
                    out,
                );
            }
            (FetchError::Missing | FetchError::Stalled, Some(hop)) => {
                let message = format!(
                    "cannot fetch the result from {}: {error}",
                    self.get_hop_name(hop)
                );
                let failure = self.replier.create_failure(ErrorCode::Unavailable, message);
                self.handle_refusal(now, id, hop, (failure, true), out);
            }
            // The entry is waiting for a route, and asks again when it has one.
            (_, None) => {}
        }
    }
}
