//! What a device does with the packets that an edge router sends.

use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::limits::{MAX_BLOB_BYTES, PROGRESS_INTERVAL, PROGRESS_TIMEOUT};
use nearfield_wire::link::{
    LinkMessage, PendingCall, ProgressReport, RequestState, TransferMessage, decode_token,
};
use nearfield_wire::transfer::{FetchError, FetchEvent, LinkActivity, send_to, serve_range};
use nearfield_wire::{
    BlobReference, Channel, Content, Data, ErrorCode, FaceId, Failure, Method, Outbox, Packet,
    SilenceDetector, Time,
};

use super::call::{Call, Download, NOTICE_MARGIN};
use super::connection::{Connection, LATE_CONFIRMATION_DELAY};
use super::slow_link::BACKLOG_PROBE_VALUE;
use super::{Device, Event, ReplyOrigin, send_withdrawal};
use crate::{CallResult, Progress, RequestStatus, VersionedStatus};

/// Two reports of one advance place it at most about this far apart, as their transit times differ.
const REPORT_JITTER: Duration = Duration::from_millis(20);

/// The connection on which a packet arrived.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub edge: usize,
    pub face: FaceId,
}

impl Device {
    pub(super) fn handle_packet(
        &mut self,
        now: Time,
        source: Source,
        frame: &[u8],
        out: &mut impl Outbox,
    ) {
        match Packet::parse(frame) {
            Ok(Packet::Data(data)) => {
                if let Some(id) = self.match_reply(now, source, data.token) {
                    self.handle_data(now, source, id, &data, out);
                } else if let Content::Reference(_) = data.content
                    && let Some(id) = decode_token(data.token)
                    && !self.calls.contains_key(&id)
                {
                    send_withdrawal(source.face, id, out);
                }
            }
            Ok(Packet::Nack(nack)) => {
                if let Some(id) = self.match_reply(now, source, nack.token) {
                    self.handle_nack(now, source.edge, id, nack.parse_failure(), out);
                }
            }
            Ok(Packet::Message(Channel::Link, payload)) => {
                // A later release may add messages, so an undecodable one is not an error.
                if let Ok(message) = LinkMessage::decode(payload) {
                    self.handle_link_message(now, source, message, out);
                }
            }
            Ok(_) => {}
            // The frame may have been a reply. Closing makes the device ask again.
            Err(_) => out.close(source.face),
        }
    }

    /// Returns the call that awaits a reply with `token` from `source`.
    fn match_reply(&mut self, now: Time, source: Source, token: &[u8]) -> Option<u64> {
        let id = decode_token(token)?;
        let is_awaited = |call: &&Call| {
            call.is_pending_at(source.edge) && !call.is_downloading_from(source.edge)
        };
        let Some(call) = self.calls.get(&id).filter(is_awaited) else {
            self.events.push_back(Event::ExtraReply { id });
            return None;
        };
        // The reply to an old Interest says nothing about the uplink now.
        if now - call.get_submit_time() <= SilenceDetector::MAX_TIMEOUT
            && let Some(open) = self.links.pool.get_connection_mut(source.edge)
        {
            open.record_reply(now, call.get_submit_time());
        }
        Some(id)
    }

    fn handle_data(
        &mut self,
        now: Time,
        source: Source,
        id: u64,
        data: &Data,
        out: &mut impl Outbox,
    ) {
        let Some(call) = self.calls.get_mut(&id) else {
            return;
        };
        if !call.request.has_identity(data.identity) {
            self.events.push_back(Event::RejectedResult { id });
            let message = format!("the edge router sent the result of {:?}", data.identity);
            return self.handle_edge_error(source.edge, id, message, out);
        }
        let trace = data.trace.unwrap_or_default();
        let result = CallResult {
            content: Bytes::new(),
            function: call.request.get_function().clone(),
            version: String::from_utf8_lossy(data.identity.version).into_owned(),
            params_sha256: call.request.get_params_sha256(),
            source: trace.source,
            node: trace.node.into(),
            stage_times: if trace.source.is_execution() {
                trace.stage_times
            } else {
                Default::default()
            },
        };
        if call.request.omits_content {
            let content = match data.content {
                // From an edge router of release 0.4.0.
                Content::Inline(content) => BlobReference::from_content(content),
                Content::Reference(content) => content,
            };
            let text = call
                .request
                .create_reference(&result.version, content)
                .to_string();
            return self.deliver_result(id, result, text.into(), out);
        }
        match data.content {
            Content::Inline(content) => {
                self.deliver_result(id, result, Bytes::copy_from_slice(content), out)
            }
            // The call has left `source`, which is probably about to exit.
            Content::Reference(_) if call.is_downloading_from(call.edge) => {
                call.remove_edge(source.edge)
            }
            Content::Reference(_) if self.fetcher.is_fully_received(&id) => {
                call.remove_edge(source.edge)
            }
            Content::Reference(reference) => {
                let download = Box::new(Download {
                    edge: source.edge,
                    result,
                });
                // The previous source has replied, so it must be asked again if this one fails.
                if let Some(previous) = call.download.replace(download) {
                    call.remove_edge(previous.edge);
                }
                let send = &mut send_to(out);
                self.fetcher.cancel(&id, send);
                let length = u64::from(reference.length).min(MAX_BLOB_BYTES as u64);
                self.fetcher
                    .start(now, id, reference.sha256, length, [(source.face, id)], send);
                // The execution has ended, so the download gets a whole progress timeout.
                self.record_download_progress(now, id);
            }
        }
    }

    fn deliver_result(
        &mut self,
        id: u64,
        result: CallResult,
        content: Bytes,
        out: &mut impl Outbox,
    ) {
        let result = CallResult { content, ..result };
        self.finish_call(id, Ok(result), ReplyOrigin::Network, out);
    }

    /// A progress timeout on one path is not final while another path has reported recent progress.
    fn handle_nack(
        &mut self,
        now: Time,
        edge: usize,
        id: u64,
        failure: Failure,
        out: &mut impl Outbox,
    ) {
        if matches!(failure.code, ErrorCode::Busy | ErrorCode::DeadlineExceeded) {
            self.uploads.record_overload();
        }
        if failure.code == ErrorCode::Busy {
            self.links.record_busy(now);
        }
        if failure.code == ErrorCode::MissingBlob
            && let Some(call) = self.calls.get_mut(&id)
            && call.has_offered_inputs(edge)
        {
            call.remove_edge(edge);
            if edge == call.edge {
                call.is_upload_queued = true;
                self.uploads.push_call(id);
            }
        } else if failure.code == ErrorCode::ProgressTimeout
            && let Some(call) = self.calls.get_mut(&id)
            && call.is_displaced
            && call.last_progress > call.get_submit_time()
            && now + NOTICE_MARGIN < call.last_progress + PROGRESS_TIMEOUT
        {
            call.remove_edge(edge);
            self.routes = None;
        } else {
            self.handle_failure(edge, id, failure, out);
        }
    }

    fn handle_edge_error(&mut self, edge: usize, id: u64, message: String, out: &mut impl Outbox) {
        let failure = Failure::new(ErrorCode::Unavailable, message)
            .with_node(self.links.pool.get_node_name(edge));
        self.handle_failure(edge, id, failure, out);
    }

    /// An edge that the call has left, or is leaving, may report its own trouble: a paused router
    /// times its entries out when it resumes. Only a permanent failure from there is final.
    fn handle_failure(&mut self, edge: usize, id: u64, failure: Failure, out: &mut impl Outbox) {
        let Some(call) = self.calls.get_mut(&id) else {
            return;
        };
        let is_serving = edge == call.edge
            && (self.links.pool.get_connection(edge)).is_some_and(Connection::is_responsive);
        if is_serving || !failure.retryable {
            self.finish_call(id, Err(failure), ReplyOrigin::Network, out);
        } else {
            call.remove_edge(edge);
            self.routes = None;
        }
    }

    fn handle_link_message(
        &mut self,
        now: Time,
        source: Source,
        message: LinkMessage,
        out: &mut impl Outbox,
    ) {
        let Some(open) = self.links.pool.get_connection_mut(source.edge) else {
            return;
        };
        // A transfer advances only by round trips, and on a slow link a probe queues behind it.
        if matches!(message, LinkMessage::Transfer(_)) {
            open.record_reply(now, Time::ZERO);
        }
        match message {
            LinkMessage::Announcement(announcement) => open.is_draining = announcement.draining,
            LinkMessage::EdgeSite(notice) => {
                (self.links.site).handle_notice(&mut self.links.pool, source.edge, notice, out)
            }
            LinkMessage::NotReady => open.has_not_ready_notice = true,
            LinkMessage::ProbeReply(BACKLOG_PROBE_VALUE) => {
                self.handle_backlog_reply(now, source, out)
            }
            LinkMessage::ProbeReply(sent_at) => {
                self.handle_probe_reply(now, source.edge, Time::from_nanos(sent_at), out)
            }
            LinkMessage::Probe(value) => LinkMessage::ProbeReply(value).send(source.face, out),
            // The call has had its reply, perhaps from another edge router.
            LinkMessage::CheckCall(id, _) if !self.calls.contains_key(&id) => {
                send_withdrawal(source.face, id, out)
            }
            LinkMessage::CheckWaiter(id) | LinkMessage::CheckCall(id, _) => {
                if let Some(call) = self.calls.get_mut(&id)
                    && call.edge == source.edge
                {
                    // An earlier edge router may still deliver `cancelled`.
                    call.pending_edges &= 1 << source.edge;
                    // The reply takes a second round trip. On a faster link both fit the timeout.
                    if call.request.method == Method::Cancel
                        && now - call.started_at >= LATE_CONFIRMATION_DELAY
                        && open.may_have_long_round_trip(now)
                    {
                        call.late_confirmation_at = now;
                        open.backlog_probe.check_backlog(now, source.face, out);
                    }
                    let pending_call = PendingCall {
                        started_at_ns: call.started_at.as_nanos(),
                        confirmed_at_ns: now.as_nanos(),
                        check_id: match message {
                            LinkMessage::CheckCall(_, check_id) => check_id,
                            _ => 0,
                        },
                        ..PendingCall::default()
                    };
                    LinkMessage::ConfirmCall(id, pending_call).send(source.face, out)
                }
            }
            LinkMessage::Progress(reports) => {
                reports
                    .iter()
                    .for_each(|report| self.handle_progress(now, report));
            }
            LinkMessage::Status(reply) => {
                if let Some(id) = self.match_reply(now, source, &reply.token.to_be_bytes())
                    && self.calls[&id].request.method != Method::Call
                {
                    let status = match reply.state {
                        RequestState::Queued => RequestStatus::Queued,
                        RequestState::Running => RequestStatus::Running {
                            fraction: reply.fraction,
                        },
                        RequestState::Cancelled => RequestStatus::Cancelled,
                    };
                    self.remove_call(id, out);
                    let version = reply.version.into();
                    self.statuses
                        .push_back((id, VersionedStatus { status, version }));
                }
            }
            LinkMessage::Transfer(TransferMessage::Request(range)) => {
                let content = self.calls.get_mut(&range.token).and_then(|call| {
                    call.is_pulled = true;
                    call.request.find_content(&range.digest)
                });
                match content {
                    Some(content) => {
                        (self.segments).add_request(source.face, range, content.clone().into())
                    }
                    None => _ = serve_range(source.face, &range, None, &mut send_to(out)),
                }
            }
            LinkMessage::Transfer(TransferMessage::Close { transfer, .. }) => {
                self.segments.remove_transfer(source.face, transfer)
            }
            LinkMessage::Transfer(message) => {
                self.fetcher
                    .handle_message(now, source.face, &message, &mut send_to(out));
                self.handle_fetch_events(now, out);
                if matches!(message, TransferMessage::Segment(_)) {
                    self.record_link_activity(now, source, LinkActivity::Segment, out);
                }
            }
            LinkMessage::Receiving => {
                self.record_link_activity(now, source, LinkActivity::PeerReport, out)
            }
            _ => {}
        }
    }

    fn handle_probe_reply(&mut self, now: Time, edge: usize, sent_at: Time, out: &impl Outbox) {
        let Some(open) = self.links.pool.get_connection(edge) else {
            return;
        };
        // The input delay is the device's own.
        let round_trip = now - out.get_input_delay() - sent_at;
        if open.silence.compute_queueing_delay(round_trip) > self.links.prober.probe_timeout {
            self.uploads.record_overload();
        }
        if !self.deadline_grace.is_zero() {
            // Replies that the same retransmission has released may precede this one.
            let silence_start =
                (open.silence.get_silence_start()).min(sent_at - self.links.prober.probe_timeout);
            let calls = self.calls.values_mut();
            for call in calls.filter(|call| call.edge == edge && call.sent_at < sent_at) {
                (call.max_transit_time).get_or_insert(now - call.sent_at.max(silence_start));
            }
        }
        (self.links).record_probe_reply(now, edge, sent_at, round_trip);
    }

    fn handle_progress(&mut self, now: Time, report: &ProgressReport) {
        let Some(call) = self.calls.get_mut(&report.token) else {
            return;
        };
        let progress = Progress {
            fraction: report.fraction,
            age: Duration::from_millis(report.age_ms.into()),
        };
        let advanced = now - progress.age;
        // A stalled execution repeats its last report with a growing age, which is not progress.
        if advanced <= call.last_progress + REPORT_JITTER && progress.fraction == call.fraction {
            return;
        }
        if !call.grace.is_zero() && now < call.get_reply_time() {
            // Progress has resumed, so the edge owed no notice. It was only briefly silent.
            (call.is_displaced, self.next_expiry) = (true, now);
            return;
        }
        call.last_progress = call.last_progress.max(advanced);
        call.fraction = progress.fraction;
        self.links.prober.last_activity = now;
        self.events.push_back(Event::Progress {
            id: report.token,
            progress,
        });
    }

    fn record_download_progress(&mut self, now: Time, id: u64) {
        if let Some(call) = self.calls.get(&id)
            && call.last_progress + PROGRESS_INTERVAL <= now
        {
            let report = ProgressReport {
                token: id,
                age_ms: 0,
                fraction: call.fraction,
            };
            self.handle_progress(now, &report);
        }
    }

    pub(super) fn handle_fetch_events(&mut self, now: Time, out: &mut impl Outbox) {
        while let Some(event) = self.fetcher.poll_event() {
            match event {
                FetchEvent::Advanced { key: id } => self.record_download_progress(now, id),
                FetchEvent::Finished {
                    key: id, result, ..
                } => {
                    let Some(call) = self.calls.get_mut(&id) else {
                        continue;
                    };
                    match (call.download.take(), result) {
                        (Some(download), Ok(content)) => {
                            self.deliver_result(id, download.result, content.to_contiguous(), out)
                        }
                        // The offer has expired while the device was paused. One that answers a
                        // younger Interest cannot have, which limits the rate of repetitions.
                        (Some(download), Err(FetchError::Missing))
                            if now - call.sent_at >= PROGRESS_TIMEOUT =>
                        {
                            call.remove_edge(download.edge);
                            (call.last_progress, self.routes) = (now, None);
                        }
                        (Some(download), Err(error)) => {
                            let message = format!("cannot fetch the result: {error}");
                            self.handle_edge_error(download.edge, id, message, out);
                        }
                        (None, _) => {}
                    }
                }
            }
        }
    }
}
