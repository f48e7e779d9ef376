//! The sans-IO core of a device. The async client, the load generator and the simulator all run it.

#![deny(clippy::disallowed_methods)]

mod call;
mod connection;
mod links;
mod pool;
mod prober;
mod redialer;
mod replies;
mod segments;
mod site;
mod slow_link;
mod uploads;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::link::{InterestUpdate, LinkMessage};
use nearfield_wire::transfer::{Fetcher, LinkActivity, WorkSpawner, send_to};
use nearfield_wire::{Endpoint, ErrorCode, FaceId, Failure, Frame, Method, Outbox, Peer, Time};

use self::call::Call;
use self::connection::Connection;
use self::links::Links;
use self::pool::Routes;
use self::replies::Source;
use self::segments::SegmentSender;
use self::uploads::{Uploads, is_backlogged};
use crate::{CallResult, Edge, MAX_EDGE_COUNT, Progress, Request, RequestStatus, VersionedStatus};

/// Calls expire up to twice this much early, so that one scan serves nearby expiries.
const EXPIRY_MARGIN: Duration = Duration::from_micros(500);

/// The bytes that a device requests from one edge router at once. They fill a quarter of its default
/// `max_device_queue_bytes`, past which it closes the connection.
const MAX_REQUESTED_BYTES: u64 = 8 << 20;

/// The settings of a [`Device`].
#[derive(Clone, Debug)]
pub struct DeviceConfig {
    /// In order of preference. The device connects to a later one only while the earlier ones fail
    /// or are slow.
    pub edges: Vec<Edge>,
    /// Pending calls move to another edge router when theirs is silent this long despite a probe,
    /// and the other answers. The time grows while probes are slow.
    pub silence_timeout: Duration,
    /// If not zero, a call that times out on a healthy edge gets [`Event::Overdue`] and stays pending
    /// this much longer. A checker sets it to see whether the edge's reply is late or missing.
    pub deadline_grace: Duration,
    /// Without it, the device assembles and hashes large content itself.
    pub work_spawner: Option<WorkSpawner>,
}

impl DeviceConfig {
    /// The default of [`silence_timeout`](Self::silence_timeout).
    pub const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_millis(200);

    /// Returns the default settings for `edges`, which are in order of preference.
    pub fn new(edges: Vec<Edge>) -> Self {
        Self {
            edges,
            silence_timeout: Self::DEFAULT_SILENCE_TIMEOUT,
            deadline_grace: Duration::ZERO,
            work_spawner: None,
        }
    }
}

/// What happened to the call `id`.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The call's execution has advanced.
    Progress {
        /// The call's ID.
        id: u64,
        /// How far it is, and when it advanced.
        progress: Progress,
    },
    /// Every submitted call gets exactly one.
    Reply {
        /// The call's ID.
        id: u64,
        /// The result, or why there is none.
        reply: Result<CallResult, Failure>,
        /// Whether the network or the device itself produced `reply`.
        origin: ReplyOrigin,
    },
    /// Without [`DeviceConfig::deadline_grace`], the call would have failed now with `code`.
    Overdue {
        /// The call's ID.
        id: u64,
        /// The code of the timeout.
        code: ErrorCode,
    },
    /// The call was sent again, which allows one [`Event::ExtraReply`].
    Resent {
        /// The call's ID.
        id: u64,
    },
    /// A reply that the device did not await was dropped.
    ExtraReply {
        /// The call's ID.
        id: u64,
    },
    /// A result with another identity was dropped.
    RejectedResult {
        /// The call's ID.
        id: u64,
    },
}

/// What produced an [`Event::Reply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyOrigin {
    /// An edge router sent the reply.
    Network,
    /// The device timed the call out, because it had lost its edge router, found none, or had a slow link to it.
    EdgeLost,
    /// The device timed the call out although its edge router was healthy throughout.
    EdgeOverdue,
}

/// One device: its pending calls and its connections to edge routers.
pub struct Device {
    links: Links,
    /// Keyed by call ID, which is also the PIT token. The fixed hasher keeps simulations repeatable.
    calls: HashMap<u64, Call, FixedState>,
    /// No call expires before this time.
    next_expiry: Time,
    /// The routes that the calls follow. `None` if a call may need another Interest.
    routes: Option<Routes>,
    deadline_grace: Duration,
    fetcher: Fetcher<FaceId, u64>,
    uploads: Uploads,
    segments: SegmentSender,
    events: VecDeque<Event>,
    /// The replies to lookups and cancellations that are neither a result nor a failure.
    statuses: VecDeque<(u64, VersionedStatus)>,
}

impl Device {
    /// # Panics
    ///
    /// Panics unless `config` lists from one to [`MAX_EDGE_COUNT`] edge routers.
    pub fn new(config: DeviceConfig) -> Self {
        let edge_count = config.edges.len();
        assert!(
            (1..=MAX_EDGE_COUNT).contains(&edge_count),
            "edge count {edge_count} is out of range"
        );
        Self {
            links: Links::new(config.edges, config.silence_timeout),
            calls: HashMap::default(),
            next_expiry: Time::MAX,
            routes: None,
            deadline_grace: config.deadline_grace,
            // The caller bounds memory by how many calls it makes; each result is at most 64 MiB.
            fetcher: Fetcher::new(u64::MAX, config.work_spawner)
                .for_offers()
                .with_max_link_bytes(MAX_REQUESTED_BYTES),
            uploads: Uploads::default(),
            segments: SegmentSender::new(),
            events: VecDeque::new(),
            statuses: VecDeque::new(),
        }
    }

    /// For a driver that does not call [`Endpoint::handle_drain`]: keeps up to `byte_count` bytes of
    /// segments in a send queue, which must last for one tick of the driver's timer.
    #[doc(hidden)]
    pub fn with_segment_queue_bytes(mut self, byte_count: usize) -> Self {
        self.segments.max_queued_bytes = byte_count;
        self
    }

    /// Dials the preferred edge router. Call it once, before anything else.
    pub fn start(&mut self, now: Time, out: &mut impl Outbox) {
        self.links.start(now, out);
    }

    /// Returns what the device may pass to [`Outbox::connect`]: its edge routers, in order. A sole
    /// one is listed again as `NAME#2`, for the connection that replaces a dead one.
    pub fn get_dial_targets(&self) -> &[Edge] {
        &self.links.pool.edges
    }

    /// Returns whether the device has a connection to an edge router that is not draining.
    pub fn is_connected(&self) -> bool {
        self.links.pool.get_active().is_some()
    }

    /// Returns the number of calls that await a reply.
    pub fn get_pending_count(&self) -> usize {
        self.calls.len()
    }

    /// Starts a call. The caller chooses `id` and never reuses it.
    pub fn submit(&mut self, now: Time, id: u64, request: Request, out: &mut impl Outbox) {
        if self.calls.is_empty() {
            self.next_expiry = Time::MAX;
        }
        (self.links.prober).prepare_call(now, &mut self.links.pool, !self.calls.is_empty(), out);
        self.route_calls(now, out);
        let attachments = self.uploads.select_attachments(now, &request);
        let mut call = Call::new(now, request, attachments);
        (self.links.retry_budget).record_request(call.count_attached_bytes());
        call.is_displaced = !self
            .links
            .pool
            .get_active()
            .is_some_and(Connection::is_responsive);
        if self.is_connected() && !(self.uploads.is_empty() && self.is_uplink_free(out)) {
            call.has_met_backlog = true;
            call.withhold_inputs();
        }
        call.send_interest(now, id, &self.links, &mut self.events, out);
        if let Some(open) = (self.links.pool.get_active()).filter(|_| call.has_bulk_interest()) {
            self.segments.interleave_segment(open.face, out);
        }
        self.next_expiry = self.next_expiry.min(call.get_expiry());
        assert!(
            self.calls.insert(id, call).is_none(),
            "call ID {id} is already pending"
        );
    }

    /// Forgets a call without a reply. An execution that has started continues, and its result is
    /// saved. Queued work is dropped if no other caller waits for it, unless it is detached.
    pub fn cancel(&mut self, id: u64, out: &mut impl Outbox) {
        if let Some(open) =
            (self.calls.get(&id)).and_then(|call| self.links.pool.get_connection(call.edge))
        {
            send_withdrawal(open.face, id, out);
        }
        self.remove_call(id, out);
    }

    /// Returns the next reply to a lookup or a cancellation that is neither a result nor a failure.
    pub fn poll_status(&mut self) -> Option<(u64, RequestStatus)> {
        self.poll_versioned_status()
            .map(|(id, reply)| (id, reply.status))
    }

    /// Like [`poll_status`](Self::poll_status), with the version of the work.
    pub fn poll_versioned_status(&mut self) -> Option<(u64, VersionedStatus)> {
        self.statuses.pop_front()
    }

    fn remove_call(&mut self, id: u64, out: &mut impl Outbox) {
        if self
            .calls
            .remove(&id)
            .is_some_and(|call| call.download.is_some())
        {
            self.fetcher.cancel(&id, &mut send_to(out));
        }
    }

    /// Returns the next event. Drain the events after every other call.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn finish_call(
        &mut self,
        id: u64,
        reply: Result<CallResult, Failure>,
        origin: ReplyOrigin,
        out: &mut impl Outbox,
    ) {
        self.remove_call(id, out);
        self.events.push_back(Event::Reply { id, reply, origin });
    }

    /// Moves the calls whose edge has closed, drains or is lost. Its result is still accepted if it
    /// comes first. An edge that is merely slow keeps its calls, and gets no new ones.
    fn route_calls(&mut self, now: Time, out: &mut impl Outbox) {
        self.classify_silences();
        let sent_calls = self.calls.values().filter(|call| call.was_sent);
        let get_used_edges = || sent_calls.fold(0, |mask, call| mask | 1 << call.edge);
        (self.links).update(now, !self.calls.is_empty(), get_used_edges, out);
        let routes = self.links.pool.get_routes();
        let mut lost_cancellation_ids = Vec::new();
        if self.routes.replace(routes) != Some(routes) {
            for (&id, call) in &mut self.calls {
                if routes.responsive_edges & (1 << call.edge) == 0 {
                    call.is_displaced = true;
                    self.next_expiry = self.next_expiry.min(call.get_expiry());
                }
                if call.was_sent && call.request.method == Method::Cancel {
                    // A second copy could end the work of a later call.
                    lost_cancellation_ids.extend((!call.is_pending_at(call.edge)).then_some(id));
                } else if routes.serving_edges & (1 << call.edge) == 0
                    || !(call.is_pending_at(call.edge) || call.is_upload_queued)
                {
                    if routes
                        .active_face
                        .is_some_and(|face| is_backlogged(face, out))
                    {
                        call.withhold_inputs();
                    }
                    call.send_interest(now, id, &self.links, &mut self.events, out);
                }
            }
        }
        for id in lost_cancellation_ids {
            let message = "the edge router was lost during the cancellation; repeat it";
            let failure = Failure::new(ErrorCode::Unavailable, message);
            self.finish_call(id, Err(failure), ReplyOrigin::EdgeLost, out);
        }
        self.send_uploads(now, out);
        self.segments.send_segments(now, out);
    }

    /// Scans the calls once for each connection that has become suspected.
    fn classify_silences(&mut self) {
        for (edge, entry) in self.links.pool.connections.iter_mut().enumerate() {
            if let Some(open) = entry
                && open.silence.is_suspected()
                && open.is_behind_transfer.is_none()
                && let Some(probe_time) = open.silence.get_unanswered_probe()
            {
                let mut calls = self.calls.values().filter(|call| call.edge == edge);
                open.is_behind_transfer =
                    Some(calls.any(|call| call.may_delay_probe(open, probe_time)));
            }
        }
    }

    /// Scans the calls. While replies arrive in time, this runs once per deadline interval.
    fn expire_calls(&mut self, now: Time, out: &mut impl Outbox) {
        let is_routed = self
            .links
            .pool
            .get_active()
            .is_some_and(Connection::is_responsive);
        let horizon = now + 2 * EXPIRY_MARGIN;
        let mut expired = Vec::new();
        self.next_expiry = Time::MAX;
        for (&id, call) in &self.calls {
            match call.get_expiry() {
                expiry if expiry > horizon => self.next_expiry = self.next_expiry.min(expiry),
                _ => expired.push(id),
            }
        }
        for id in expired {
            let Some(call) = self.calls.get_mut(&id) else {
                continue;
            };
            let is_past_deadline = call.get_reply_time() <= horizon && call.was_sent;
            let (code, message) = match (is_routed, is_past_deadline) {
                (false, false) => (ErrorCode::Unavailable, "no edge router is reachable"),
                (_, true) => (
                    ErrorCode::DeadlineExceeded,
                    "no reply arrived before the deadline",
                ),
                (true, false) => (
                    ErrorCode::ProgressTimeout,
                    "no progress was reported for 3 s",
                ),
            };
            // An overloaded edge router's refusal may be as late as its result.
            if code == ErrorCode::DeadlineExceeded {
                self.uploads.record_overload();
            }
            if call.has_sent_attachments
                && call.last_progress == call.get_submit_time()
                && call.last_progress + PROGRESS_TIMEOUT <= horizon
            {
                self.uploads.record_upload_timeout(now);
            }
            let connection = self.links.pool.get_connection_mut(call.edge);
            // The edge router counts the deadline from the Interest's arrival.
            let is_reply_due = !call.is_displaced
                && call.max_transit_time <= Some(self.deadline_grace / 2)
                && !(is_past_deadline && call.download.is_some());
            let connection = connection.filter(|open| is_reply_due && open.was_prompt());
            let origin = if connection.is_none() {
                ReplyOrigin::EdgeLost
            } else if let Some(open) = connection.filter(|_| call.grace < self.deadline_grace) {
                // A reply that is due by the middle of the grace period precedes that probe's answer.
                open.send_probe(now, out);
                open.silence.record_probe(now);
                if call.grace.is_zero() {
                    self.events.push_back(Event::Overdue { id, code });
                }
                call.grace += self.deadline_grace / 2;
                self.next_expiry = self.next_expiry.min(call.get_expiry());
                continue;
            } else {
                ReplyOrigin::EdgeOverdue
            };
            self.finish_call(id, Err(Failure::new(code, message)), origin, out);
        }
    }
}

/// Tells the edge router on `face` that the call `id` needs neither its work nor its result.
fn send_withdrawal(face: FaceId, id: u64, out: &mut impl Outbox) {
    LinkMessage::Update(InterestUpdate::new_withdrawal(id)).send(face, out);
}

impl Endpoint for Device {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        self.links.handle_open(now, face, &peer.name, out);
        self.route_calls(now, out);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        let Some(edge) = self.links.pool.find_edge(face) else {
            return;
        };
        self.handle_packet(now, Source { edge, face }, frame, out);
        self.route_calls(now, out);
    }

    fn handle_slow_frame(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        if let Some(edge) = self.links.pool.find_edge(face) {
            self.record_link_activity(now, Source { edge, face }, LinkActivity::SlowFrame, out);
            self.route_calls(now, out);
        }
    }

    fn handle_drain(&mut self, now: Time, _face: FaceId, out: &mut impl Outbox) {
        self.send_uploads(now, out);
        self.segments.send_segments(now, out);
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.segments.handle_close(face);
        let Some(edge) = self.links.pool.find_edge(face) else {
            return;
        };
        self.links.pool.connections[edge] = None;
        for (id, call) in &mut self.calls {
            call.remove_edge(edge);
            if call.is_downloading_from(edge) && !self.fetcher.is_fully_received(id) {
                call.download = None;
                self.fetcher.cancel(id, &mut send_to(out));
            }
        }
        self.route_calls(now, out);
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        (self.links.prober).handle_timeout(now, &mut self.links.pool, !self.calls.is_empty(), out);
        self.route_calls(now, out);
        self.fetcher.handle_timeout(now, &mut send_to(out));
        self.handle_fetch_events(now, out);
        if self.next_expiry - EXPIRY_MARGIN <= now {
            self.expire_calls(now, out);
        }
    }

    /// From 10 s after its last call, a device has no timer and sends nothing.
    fn poll_timeout(&self) -> Option<Time> {
        let has_calls = !self.calls.is_empty();
        let timeouts = [
            self.links.poll_timeout(has_calls),
            self.fetcher.poll_timeout(),
            self.uploads.poll_timeout(),
            self.segments.poll_timeout(),
            has_calls.then(|| self.next_expiry - EXPIRY_MARGIN),
        ];
        timeouts.into_iter().flatten().min()
    }
}
