//! The sans-IO core of a device. The async client, the load generator and the simulator all run it.

mod call;
mod links;
mod replies;
mod uploads;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;
use nearfield_transfer::{Fetcher, WorkSpawner, send_to};
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::link::{InterestUpdate, LinkMessage};
use nearfield_wire::{
    Endpoint, ErrorCode, FaceId, Failure, InterestFlags, Outbox, Peer, Priority, Time,
};

use self::call::Call;
use self::links::Links;
use self::replies::Source;
use self::uploads::UploadPolicy;
use crate::{CallResult, Edge, MAX_EDGE_COUNT, Progress, Request, RequestStatus};

/// Calls expire up to twice this much early, so that one scan serves nearby expiries.
const EXPIRY_MARGIN: Duration = Duration::from_micros(500);

#[derive(Clone, Debug)]
pub struct DeviceConfig {
    /// In order of preference. The device connects to a later one only while the earlier ones fail.
    pub edges: Vec<Edge>,
    /// Pending calls move to another edge router when theirs is silent this long despite a probe.
    pub silence_timeout: Duration,
    /// If not zero, a call that times out on a healthy edge gets [`Event::Overdue`] and stays pending
    /// this much longer. A checker sets it to see whether the edge's reply is late or missing.
    pub deadline_grace: Duration,
    /// Without it, the device assembles and hashes large content itself.
    pub work_spawner: Option<WorkSpawner>,
}

impl DeviceConfig {
    pub const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_millis(200);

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
    Progress {
        id: u64,
        progress: Progress,
    },
    /// Every submitted call gets exactly one.
    Reply {
        id: u64,
        reply: Result<CallResult, Failure>,
        origin: ReplyOrigin,
    },
    /// Without [`DeviceConfig::deadline_grace`], the call would have failed now with `code`.
    Overdue {
        id: u64,
        code: ErrorCode,
    },
    /// The call was sent again, which allows one [`Event::ExtraReply`].
    Resent {
        id: u64,
    },
    /// A reply that the device did not await was dropped.
    ExtraReply {
        id: u64,
    },
    /// A result with another identity was dropped.
    RejectedResult {
        id: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyOrigin {
    Network,
    /// The device timed the call out, because it had lost its edge router or found none.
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
    /// Whether the active edge was healthy, and had every call, after the last event.
    is_routed: bool,
    deadline_grace: Duration,
    fetcher: Fetcher<FaceId, u64>,
    upload_policy: UploadPolicy,
    events: VecDeque<Event>,
    /// The replies to lookups and cancellations that are neither a result nor a failure.
    statuses: VecDeque<(u64, RequestStatus)>,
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
            is_routed: false,
            deadline_grace: config.deadline_grace,
            // The caller bounds memory by how many calls it makes; each result is at most 64 MiB.
            fetcher: Fetcher::new(u64::MAX, config.work_spawner),
            upload_policy: UploadPolicy::default(),
            events: VecDeque::new(),
            statuses: VecDeque::new(),
        }
    }

    /// Dials the preferred edge router. Call it once, before anything else.
    pub fn start(&mut self, now: Time, out: &mut impl Outbox) {
        self.links.dial_edge(now, out);
    }

    /// Returns whether the device has a healthy connection.
    pub fn is_connected(&self) -> bool {
        self.is_routed
    }

    pub fn get_pending_count(&self) -> usize {
        self.calls.len()
    }

    /// Starts a call. The caller chooses `id` and never reuses it.
    pub fn submit(&mut self, now: Time, id: u64, request: Request, out: &mut impl Outbox) {
        if self.calls.is_empty() {
            self.links.end_idle_period(now, out);
            self.next_expiry = Time::MAX;
            self.route_calls(now, out);
        }
        self.observe_send_queue(now, out);
        let mut call = Call {
            deadline: now + request.get_deadline(),
            attachments: self.upload_policy.select_attachments(now, &request),
            has_sent_attachments: false,
            upload_count: 0,
            offered_edges: 0,
            request,
            last_progress: now,
            fraction: None,
            asked_edges: 0,
            was_sent: false,
            is_displaced: !self.is_routed || self.links.is_probe_overdue(),
            grace: Duration::ZERO,
            download: None,
        };
        call.send_interest(now, id, &self.links, out);
        self.next_expiry = self.next_expiry.min(call.get_expiry());
        assert!(
            self.calls.insert(id, call).is_none(),
            "call ID {id} is already pending"
        );
    }

    fn observe_send_queue(&mut self, now: Time, out: &impl Outbox) {
        let face = self.links.get_active_face();
        let queued_bytes = face.map_or(0, |face| out.get_queued_bytes(face));
        self.upload_policy.record_queue_length(now, queued_bytes);
        self.links.record_queue_length(now, queued_bytes);
    }

    /// Forgets a call without a reply. An execution that has started continues, and its result is
    /// saved. Queued work is dropped if no other caller waits for it, unless it is detached.
    pub fn cancel(&mut self, id: u64, out: &mut impl Outbox) {
        if let Some(face) = self.links.get_active_face()
            && self.calls.contains_key(&id)
        {
            let update = InterestUpdate {
                token: id,
                lifetime_ms: 0,
                priority: Priority::Low,
                flags: InterestFlags::ABANDONED,
            };
            LinkMessage::Update(update).send(face, out);
        }
        self.remove_call(id, out);
    }

    /// Returns the next reply to a lookup or a cancellation that is neither a result nor a failure.
    pub fn poll_status(&mut self) -> Option<(u64, RequestStatus)> {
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

    /// Reacts to a change in the active edge's health: displaces the calls when it fails, and sends
    /// them to the next healthy edge. The old edge's result is still accepted if it comes first.
    fn route_calls(&mut self, now: Time, out: &mut impl Outbox) {
        if self.is_routed && !self.links.is_healthy(self.links.get_active_edge()) {
            self.is_routed = false;
            self.displace_calls();
        }
        if !self.is_routed && self.links.activate_healthy_edge(now) {
            self.is_routed = true;
            for (&id, call) in &mut self.calls {
                if call.send_interest(now, id, &self.links, out) {
                    self.events.push_back(Event::Resent { id });
                }
            }
        }
        if !self.calls.is_empty() {
            self.links.dial_next_edge(now, out);
        }
    }

    fn displace_calls(&mut self) {
        for call in self.calls.values_mut() {
            call.is_displaced = true;
            self.next_expiry = self.next_expiry.min(call.get_expiry());
        }
    }

    /// Scans the calls. While replies arrive in time, this runs once per deadline interval.
    fn expire_calls(&mut self, now: Time, out: &mut impl Outbox) {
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
            let (code, message) = match (self.is_routed, is_past_deadline) {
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
            if call.has_sent_attachments
                && call.last_progress == call.get_submit_time()
                && call.last_progress + PROGRESS_TIMEOUT <= horizon
            {
                self.upload_policy.record_upload_timeout(now);
            }
            let origin = if call.is_displaced {
                ReplyOrigin::EdgeLost
            } else if call.grace < self.deadline_grace {
                call.grace = self.deadline_grace;
                self.next_expiry = self.next_expiry.min(call.get_expiry());
                self.events.push_back(Event::Overdue { id, code });
                continue;
            } else {
                ReplyOrigin::EdgeOverdue
            };
            self.finish_call(id, Err(Failure::new(code, message)), origin, out);
        }
    }
}

impl Endpoint for Device {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        self.links.handle_open(now, face, &peer.name, out);
        self.route_calls(now, out);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &[u8], out: &mut impl Outbox) {
        let Some(edge) = self.links.find_edge(face) else {
            return;
        };
        self.links.record_frame(edge);
        self.handle_packet(now, Source { edge, face }, frame, out);
        self.route_calls(now, out);
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        let Some(edge) = self.links.find_edge(face) else {
            return;
        };
        self.links.handle_close(edge);
        for (id, call) in &mut self.calls {
            call.forget_edge(edge);
            if call.is_downloading_from(edge) {
                call.download = None;
                self.fetcher.cancel(id, &mut send_to(out));
            }
        }
        self.route_calls(now, out);
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        if self.calls.is_empty() {
            return;
        }
        self.observe_send_queue(now, out);
        self.links.handle_timeout(now, out);
        if self.links.is_probe_overdue() {
            self.displace_calls();
        }
        self.route_calls(now, out);
        self.fetcher.handle_timeout(now, &mut send_to(out));
        self.handle_fetch_events(now, out);
        if self.next_expiry - EXPIRY_MARGIN <= now {
            self.expire_calls(now, out);
        }
    }

    /// An idle device has no timer and sends nothing.
    fn poll_timeout(&self) -> Option<Time> {
        (!self.calls.is_empty()).then(|| {
            let fetch_timeout = self.fetcher.poll_timeout().unwrap_or(Time::MAX);
            self.links
                .get_timeout()
                .min(fetch_timeout)
                .min(self.next_expiry - EXPIRY_MARGIN)
        })
    }
}
