//! Checks the replies of next hops, and ends entries.

use std::time::Duration;

use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::link::{CANNOT_SERVE, ProgressReport, StatusReply, decode_token};
use nearfield_wire::transfer::send_to;
use nearfield_wire::{
    Content, Data, ErrorCode, Failure, InterestFlags, Method, Nack, Outbox, Time, Trace,
};

use super::Forwarder;
use super::invalidation::{compute_cache_expiry, forbid_caching};
use super::lookup::IncomingRequest;
use crate::Observer;
use crate::replier::{Reply, Request};
use crate::shedding::record_busy_reply;
use crate::table::content_store::ResultContent;
use crate::table::entry::WAITER_USAGE;
use crate::table::entry_id::EntryId;
use crate::table::next_hop::{HopIndex, Locality};

/// A next hop's progress timeout is relayed if this router's own is at most this far away. Both count
/// from the same report, and differ only by its transit time.
const MAX_NOTICE_LEAD: Duration = Duration::from_millis(100);

impl<O: Observer> Forwarder<O> {
    #[inline]
    pub(super) fn handle_data(
        &mut self,
        now: Time,
        hop: HopIndex,
        data: &Data<'_>,
        out: &mut impl Outbox,
    ) {
        let Some(id) = self.match_reply(now, hop, data.token) else {
            return;
        };
        if let Some(short_hash) = self.pit.prefetch_successors(id) {
            self.content_store.prefetch_bucket(short_hash);
        }
        if data.identity != self.pit.get(id).get_identity() {
            return self.reject_reply(now, id, hop, "the result of a different request", out);
        }
        if self.pit.get(id).get_method() == Method::Cancel {
            let failure = self.replier.create_failure(
                ErrorCode::NotFound,
                "the work has finished, and its result is saved",
            );
            return self.finish_entry(now, id, Reply::Failure(&failure), out);
        }
        let sender = self.faces.get_hop_face(self.fib.get_hop(hop)).clone();
        let mut trace = data.trace.unwrap_or(Trace {
            node: &sender.peer.name,
            ..Trace::default()
        });
        if self.fib.get_hop(hop).lacks_deletion {
            trace = forbid_caching(trace);
        }
        match data.content {
            Content::Inline(bytes) => self.finish_entry(
                now,
                id,
                Reply::Result(ResultContent::Inline(bytes), trace),
                out,
            ),
            Content::Reference(reference) if self.pit.get(id).omits_content() => {
                let reply = Reply::Result(ResultContent::Omitted(&reference.encode()), trace);
                self.finish_entry(now, id, reply, out)
            }
            Content::Reference(reference) => {
                self.start_result_fetch(now, id, hop, reference, trace, out)
            }
        }
    }

    pub(super) fn handle_status(
        &mut self,
        now: Time,
        hop: HopIndex,
        status: StatusReply<'_>,
        out: &mut impl Outbox,
    ) {
        match self.match_reply(now, hop, &status.token.to_be_bytes()) {
            Some(id) if self.pit.get(id).get_method() == Method::Call => {
                self.reject_reply(now, id, hop, "a status for a call", out)
            }
            Some(id) => self.finish_entry(now, id, Reply::Status(status), out),
            None => {}
        }
    }

    pub(super) fn handle_progress(&mut self, now: Time, hop: HopIndex, reports: &[ProgressReport]) {
        for report in reports {
            if let Some(id) = self.find_awaiting_entry(hop, report.token) {
                let advanced_at = now - Duration::from_millis(report.age_ms.into());
                let (entry, events) = (self.pit.get_mut(id), &mut self.replier.local_events);
                (self.progress).record_progress(now, entry, advanced_at, report.fraction, events);
                self.shedder.release_entry(&mut self.fib, entry);
            }
        }
    }

    pub(super) fn handle_nack(
        &mut self,
        now: Time,
        hop: HopIndex,
        nack: &Nack<'_>,
        out: &mut impl Outbox,
    ) {
        let failure = nack.parse_failure();
        let Some(id) = self.match_reply(now, hop, nack.token) else {
            return;
        };
        let entry = self.pit.get(id);
        let digest = entry.compute_digest();
        if !nack.name.starts_with(entry.target.function.as_bytes()) || !nack.name.ends_with(&digest)
        {
            return self.reject_reply(now, id, hop, "the failure of a different request", out);
        }
        let is_current_hop = self.pit.get_hop(id) == Some(hop);
        let has_recent_progress =
            entry.has_progress && now - entry.last_progress < PROGRESS_TIMEOUT - MAX_NOTICE_LEAD;
        let (is_stale, is_pinned) = (entry.is_stale(now), entry.is_pinned());
        // A router relays a drain as `unavailable` if it has no other node for the request.
        if failure.code == ErrorCode::Unavailable && is_current_hop {
            self.mark_admitted_entry(id);
        }
        match failure.code {
            _ if is_pinned || failure.call_cutoff.is_some() => {
                self.finish_entry(now, id, Reply::Failure(&failure), out)
            }
            // The node dropped abandoned work before it heard of a new waiter.
            ErrorCode::DeadlineExceeded if is_current_hop && !is_stale => {
                self.send_interest(now, id, &digest, hop, out);
            }
            ErrorCode::DeadlineExceeded if is_current_hop => {
                self.finish_entry(now, id, Reply::Failure(&failure), out)
            }
            // The function's own transient error, which another node would not improve on.
            ErrorCode::Unavailable if failure.retry_after_ms.is_some() => {
                self.finish_entry(now, id, Reply::Failure(&failure), out)
            }
            ErrorCode::MissingBlob
                if is_current_hop
                    && (self.blob_relay.cache).reopen_blob_searches(self.pit.get_mut(id)) =>
            {
                self.send_interest(now, id, &digest, hop, out);
            }
            // Progress has arrived on another path, so only this one has stalled.
            ErrorCode::ProgressTimeout if is_current_hop && has_recent_progress && !is_stale => {
                self.send_interest(now, id, &digest, hop, out);
            }
            ErrorCode::Busy => self.handle_busy_reply(now, id, hop, (failure, nack.load), out),
            // Another path would reach the same stalled execution or the same devices.
            ErrorCode::ProgressTimeout | ErrorCode::MissingBlob => {
                self.handle_refusal(now, id, hop, (failure, false), out)
            }
            code if code.is_retryable() || code == ErrorCode::UnknownFunction => {
                self.handle_refusal(now, id, hop, (failure, true), out)
            }
            _ => self.finish_entry(now, id, Reply::Failure(&failure), out),
        }
    }

    /// A node is busy only if no idle node would take the request over, so no other is asked. The
    /// exception is a node that cannot serve at all.
    fn handle_busy_reply(
        &mut self,
        now: Time,
        id: EntryId,
        hop: HopIndex,
        (mut failure, delay_ms): (Failure, Option<u32>),
        out: &mut impl Outbox,
    ) {
        let next_hop = self.fib.get_hop(hop);

        let is_draining = next_hop.locality == Locality::Direct && next_hop.announcement.draining;
        if is_draining {
            // Downstream routers must not take it as final either.
            failure = Failure::new(ErrorCode::Unavailable, failure.message)
                .with_node(self.get_hop_name(hop));
        }
        let entry = self.pit.get(id);
        let cannot_serve =
            is_draining || (delay_ms == Some(CANNOT_SERVE) && entry.may_start_work());
        // With direct links, a short request goes to a zone router only if its nodes cannot serve.
        // The relayed reply has no delay, and is typically about full disks rather than a backlog.
        let is_fallback = next_hop.locality == Locality::Parent && !self.direct_links.is_empty();
        if !cannot_serve && !is_fallback {
            record_busy_reply(now, &mut self.fib, entry, delay_ms);
        }
        self.handle_refusal(now, id, hop, (failure, cannot_serve), out);
    }

    /// Counts a reply that does not belong to the entry, and asks another next hop.
    #[cold]
    pub(super) fn reject_reply(
        &mut self,
        now: Time,
        id: EntryId,
        hop: HopIndex,
        description: &str,
        out: &mut impl Outbox,
    ) {
        self.replier.statistics.identity_mismatches += 1;
        let node = self.get_hop_name(hop);
        let failure = Failure::new(
            ErrorCode::Unavailable,
            format!("{node} returned {description}"),
        )
        .with_node(node);
        self.handle_refusal(now, id, hop, (failure, true), out);
    }

    /// The only way out of the PIT: removes the entry and gives `reply` to every waiter.
    pub(super) fn finish_entry(
        &mut self,
        now: Time,
        id: EntryId,
        reply: Reply<'_>,
        out: &mut impl Outbox,
    ) {
        let reply = match reply {
            Reply::Result(content, trace) => {
                Reply::Result(content, self.update_result_age(now, id, trace))
            }
            other => other,
        };
        let bulk_delay = (self.pit.get_hop(id)).map_or(Duration::ZERO, |hop| {
            out.get_bulk_delay(self.fib.get_hop(hop).face)
        });
        let mut entry = self.pit.remove(id);
        let is_pinned = entry.is_pinned();
        (self.shedder).record_reply(now, &mut self.fib, &mut entry, reply, bulk_delay);
        self.faces.release_usage(&entry.creator, entry.get_usage());
        let request = Request {
            target: &entry.target,
            params: &entry.params,
        };
        if let Reply::Result(content, trace) = reply
            && let Some(expiry) =
                compute_cache_expiry(now, &self.fib, &entry.target, trace.age_seconds)
        {
            self.content_store.insert(
                entry.short_hash,
                request.get_identity(),
                content,
                trace.node,
                expiry,
            );
        }
        let (mut uploads, mut uploaders) = (Vec::new(), Vec::new());
        let mut merged_waiters = Vec::new();
        let mut references = Box::default();
        if let Some(extension) = entry.extension {
            if extension.result.fetched_trace.is_some() {
                self.result_fetcher.cancel(&id, &mut send_to(out));
            }
            for relay_id in extension.inputs.relay_ids {
                (self.blob_relay).interrupt_relay(&mut self.pit, relay_id, out);
            }
            if let Some(mut sampler) = extension.inputs.sampler {
                self.blob_relay.close_sample(&mut sampler, out);
            }
            for (digest, upload) in extension.inputs.uploads {
                self.faces.release_usage(&upload.owner, upload.get_usage());
                uploads.push((digest, upload.content));
                uploaders.push(upload.owner.caller);
            }
            references = extension.inputs.references;
            merged_waiters = extension.merged.waiters;
            for waiter in &merged_waiters {
                self.faces.release_usage(&waiter.face, WAITER_USAGE);
            }
        }
        let created_at =
            (entry.first_waiter.as_ref()).map_or(Time::ZERO, |waiter| waiter.arrived_at);
        for mut waiter in entry.first_waiter.into_iter().chain(merged_waiters) {
            self.waiter_count -= 1;
            waiter.face.remove_request(waiter.get_key(id));
            let cancellation = match reply {
                Reply::Failure(failure)
                    if failure.code == ErrorCode::Cancelled || failure.call_cutoff.is_some() =>
                {
                    Some(self.limit_cancellation(created_at, &waiter, failure))
                }
                _ => None,
            };
            let reply = (cancellation.iter().flatten().next()).map_or(reply, Reply::Failure);
            let successor = match cancellation {
                _ if is_pinned => None,
                Some(None) => Some(request.target.clone()),
                _ => self.find_successor_target(&waiter, request, reply),
            };
            let successor =
                successor.or_else(|| self.continue_home_search(&mut waiter, request, reply));
            if let Some(target) = &successor {
                // No cache may keep another device's upload for this one.
                if uploaders.iter().any(|&caller| caller != waiter.face.caller) {
                    waiter.flags |= InterestFlags::PRIVATE_INPUTS;
                }
                let arrived_at = waiter.arrived_at;
                let incoming = IncomingRequest {
                    waiter,
                    scope: entry.scope,
                    uploads: uploads.clone(),
                    attachments: Default::default(),
                    references: &references,
                    short_hash: None,
                    last_progress: if entry.awaits_first_route {
                        entry.last_progress
                    } else if cancellation.is_some() {
                        // The device's progress timeout continues too.
                        entry.last_progress.max(arrived_at)
                    } else {
                        now
                    },
                };
                self.look_up_request(now, incoming, Request { target, ..request }, out);
            } else if let Some(search) = waiter.take_home_search() {
                self.finish_home_search(now, waiter, &search, request, out);
            } else {
                let refusal = self.check_freshness(&waiter, request.target, reply).err();
                let reply = refusal.as_ref().map_or(reply, Reply::Failure);
                self.replier.send_reply(now, waiter, request, reply, out);
            }
        }
    }

    pub(super) fn get_hop_name(&self, hop: HopIndex) -> &str {
        &self.faces.get_hop_face(self.fib.get_hop(hop)).peer.name
    }

    /// Returns the entry that `token` names, if `hop` owes it a reply.
    #[inline]
    pub(super) fn find_awaiting_entry(&self, hop: HopIndex, token: u64) -> Option<EntryId> {
        self.pit
            .find_token(token)
            .filter(|&id| self.is_awaiting(id, hop))
    }

    /// Records a reply's liveness, and returns its entry.
    #[inline]
    fn match_reply(&mut self, now: Time, hop: HopIndex, token: &[u8]) -> Option<EntryId> {
        let id = decode_token(token).and_then(|token| self.find_awaiting_entry(hop, token));
        let first_waiter = id.and_then(|id| self.pit.get(id).first_waiter.as_ref());
        let sent_at = first_waiter.map_or(Time::ZERO, |waiter| waiter.arrived_at);
        self.liveness
            .record_reply(now, &mut self.fib, hop, sent_at, &mut self.reroutes);
        id
    }
}
