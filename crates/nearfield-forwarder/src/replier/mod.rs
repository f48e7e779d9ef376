//! Sends the one reply to each request, in the form that its requester understands.

mod backlog;
mod downloads;
mod paced;
mod packet_limit;
mod packets;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::binding::strip_digests;
use nearfield_wire::link::{LinkMessage, StatusReply};
use nearfield_wire::transfer::Offers;
use nearfield_wire::{
    ErrorCode, FaceId, Failure, IdentityRef, InterestFlags, Method, Outbox, Reference, Source,
    Time, Trace, Traceparent, compute_parameters_digest, format_name,
};

use self::backlog::ReplyBacklog;
use self::downloads::DownloadTable;
use self::paced::PacedReplies;
pub use self::packet_limit::STANDARD_PACKET_BYTES;
use crate::table::content_store::ResultContent;
use crate::table::face::Face;
use crate::table::target::Target;
use crate::table::waiter::Waiter;
use crate::timing::RETRY_AFTER_MS;
use crate::{
    ForwarderConfig, LocalEvent, LocalResult, LocalTrace, Observer, ReplyRecord, Statistics,
};

/// A canonical request.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    pub target: &'a Rc<Target>,
    pub params: &'a [u8],
}

impl<'a> Request<'a> {
    #[inline]
    pub fn get_identity(&self) -> IdentityRef<'a> {
        self.target.to_identity(self.params)
    }

    /// Returns the identity as devices and operators see it, without the digests of its code.
    #[inline]
    fn get_device_identity(&self) -> IdentityRef<'a> {
        IdentityRef {
            version: self.target.version.as_bytes(),
            ..self.get_identity()
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Reply<'a> {
    Result(ResultContent<'a>, Trace<'a>),
    /// A next hop's status of work that was looked up, cancelled or submitted.
    Status(StatusReply<'a>),
    Failure(&'a Failure),
}

#[derive(Debug)]
pub struct Replier<O> {
    pub observer: O,
    /// Only the counters are kept current.
    pub statistics: Statistics,
    pub offers: Offers<FaceId>,
    pub local_events: VecDeque<LocalEvent>,
    pub backlog: ReplyBacklog,
    pub downloads: DownloadTable,
    paced: PacedReplies,
    max_transfer_bytes: usize,
    node_name: String,
    max_stock_packet_bytes: Option<usize>,
    name_buffer: Vec<u8>,
    /// The last failure with its JSON body. Equal failures come in bursts.
    last_failure: Option<(Failure, Vec<u8>)>,
}

impl<O: Observer> Replier<O> {
    pub fn new(config: &ForwarderConfig, observer: O) -> Self {
        Self {
            observer,
            statistics: Statistics::default(),
            offers: Offers::new(config.limits.max_transfer_bytes as u64),
            local_events: VecDeque::new(),
            downloads: DownloadTable::default(),
            max_transfer_bytes: config.limits.max_transfer_bytes,
            paced: PacedReplies::new(config.limits.max_transfer_bytes),
            backlog: ReplyBacklog::new(config.limits.max_transfer_bytes),
            node_name: config.name.clone(),
            max_stock_packet_bytes: config.limits.max_stock_packet_bytes,
            name_buffer: Vec::new(),
            last_failure: None,
        }
    }

    /// Creates a failure that originates at this router.
    pub fn create_failure(&self, code: ErrorCode, message: impl Into<String>) -> Failure {
        let retry_after_ms = (code == ErrorCode::Busy).then_some(RETRY_AFTER_MS);
        Failure {
            retry_after_ms,
            ..Failure::new(code, message).with_node(&self.node_name)
        }
    }

    #[inline]
    pub fn send_reply(
        &mut self,
        now: Time,
        waiter: Waiter,
        request: Request<'_>,
        reply: Reply<'_>,
        out: &mut impl Outbox,
    ) {
        if waiter.is_stock_client()
            && waiter.face.id.is_some()
            && let Reply::Result(content, _) = reply
            && let Err(failure) =
                self.check_packet_size(&waiter, request.get_device_identity(), content)
        {
            return self.write_reply(now, waiter, request, Reply::Failure(&failure), out);
        }
        if let Reply::Result(ResultContent::Large(sha256, content), trace) = reply
            && waiter.face.is_open.get()
            && !waiter.omits_content()
        {
            if waiter.is_stock_client() {
                return self.enqueue_paced_reply(now, waiter, request, (sha256, content), out);
            }
            let content = (sha256, content, trace);
            return match waiter.face.id.filter(|_| waiter.face.is_device()) {
                Some(face) => self.enqueue_download(now, (face, waiter), request, content, out),
                None => self.offer_result(now, waiter, request, content, out),
            };
        }
        self.write_reply(now, waiter, request, reply, out);
    }

    /// Records the refusal of a request that has no canonical identity. `target` is set if
    /// `function` is known.
    pub fn record_refusal(
        &mut self,
        now: Time,
        face: &Face,
        function: &[u8],
        counted_version: Option<&str>,
        traceparent: Option<Traceparent>,
        failure: &Failure,
    ) {
        self.count_reply(Some(failure));
        if face.is_device() {
            self.observer.observe_reply(&ReplyRecord {
                sent_at: now,
                peer: &face.peer,
                function: &format_name(function),
                counted_version,
                latency: Duration::ZERO,
                state: None,
                failure: Some(failure),
                trace: None,
                identity: None,
                traceparent,
            });
        }
    }

    /// Tells a waiter that its deadline has passed. `has_progress` shows that a node has the work.
    pub fn send_deadline_failure(
        &mut self,
        now: Time,
        waiter: Waiter,
        request: Request<'_>,
        has_progress: bool,
        out: &mut impl Outbox,
    ) {
        let elapsed_ms = (now - waiter.arrived_at).as_millis();
        let is_detached = waiter.flags.contains(InterestFlags::DETACH);
        let advice = match waiter.method {
            Method::Submit => "two replicas have not confirmed the job, so submit it again",
            Method::Call if is_detached && has_progress => {
                "a compute node has accepted the detached request, and `lookup` returns its state or result"
            }
            Method::Call if is_detached => {
                "the detached request continues, and `lookup` shows whether it was accepted; `submit` confirms that itself"
            }
            _ => "work that has started continues, and a retry joins it",
        };
        let message = format!("no result after {elapsed_ms} ms; {advice}");
        let failure = self.create_failure(ErrorCode::DeadlineExceeded, message);
        self.write_reply(now, waiter, request, Reply::Failure(&failure), out);
    }

    /// Answers an Interest that offered a blob which the router lacks. The device sends the Interest
    /// again with the blob, so this one counts neither as a request nor as a failure.
    pub fn request_offered_inputs(
        &mut self,
        waiter: Waiter,
        request: Request<'_>,
        out: &mut impl Outbox,
    ) {
        self.statistics.requests -= 1;
        if let Some(face) = waiter.face.id {
            let failure = self.create_failure(
                ErrorCode::MissingBlob,
                "the edge router lacks an offered blob",
            );
            self.send_packet(face, &waiter, request, Err(&failure), out);
        }
    }

    pub fn create_transfer_refusal(&self) -> Failure {
        self.create_failure(
            ErrorCode::Busy,
            "large results in transit fill the router's max_transfer_bytes",
        )
    }

    pub fn get_held_bytes(&self) -> u64 {
        self.offers.get_held_bytes() + (self.paced.held_bytes + self.downloads.held_bytes) as u64
    }

    fn refuse_large_result(
        &mut self,
        now: Time,
        waiter: Waiter,
        request: Request<'_>,
        out: &mut impl Outbox,
    ) {
        let failure = self.create_transfer_refusal();
        self.write_reply(now, waiter, request, Reply::Failure(&failure), out);
    }

    #[inline]
    fn write_reply(
        &mut self,
        now: Time,
        waiter: Waiter,
        request: Request<'_>,
        reply: Reply<'_>,
        out: &mut impl Outbox,
    ) {
        if !waiter.face.is_open.get() {
            return self.record_undelivered_reply(now, &waiter, request, reply);
        }
        let identity = request.get_device_identity();
        let token = waiter.get_numeric_token();
        let reply = match reply {
            Reply::Result(content, mut trace) => {
                if waiter.is_merged && trace.source == Source::Run {
                    trace.source = Source::Merged;
                }
                Ok((content, trace))
            }
            Reply::Failure(failure) => Err(failure),
            Reply::Status(mut status) => {
                if status.version.is_empty() {
                    status.version = &request.target.qualified_version;
                }
                let device_version = strip_digests(status.version);
                if waiter.face.is_device() {
                    status.version = &device_version;
                    let version = status.version.as_bytes();
                    self.observer.observe_reply(&ReplyRecord {
                        state: Some(status.state),
                        identity: Some(IdentityRef {
                            version,
                            ..identity
                        }),
                        ..create_reply_record(now, &waiter, request)
                    });
                }
                return match waiter.face.id {
                    Some(face) => {
                        LinkMessage::Status(StatusReply { token, ..status }).send(face, out)
                    }
                    None => self.local_events.push_back(LocalEvent::Status {
                        token,
                        state: status.state,
                        fraction: status.fraction,
                        version: status.version.into(),
                    }),
                };
            }
        };
        self.count_reply(reply.err());
        if waiter.face.is_device() {
            self.observer.observe_reply(&ReplyRecord {
                failure: reply.err(),
                trace: reply.ok().map(|(_, trace)| trace),
                ..create_reply_record(now, &waiter, request)
            });
        }
        if let Some(face) = waiter.face.id {
            self.send_packet(face, &waiter, request, reply, out);
            return self.backlog.record_send(&waiter.face, out);
        }
        let reply = reply.map_err(Failure::clone).map(|(content, trace)| {
            let reference = waiter.omits_content().then(|| {
                Box::new(Reference {
                    function: request.target.function.clone(),
                    version: request.target.version.to_string(),
                    parameters_digest: compute_parameters_digest(identity.params),
                    content: content.to_blob_reference(),
                })
            });
            let (content, large_content_sha256) = match content {
                ResultContent::Inline(bytes) if reference.is_none() => {
                    (Bytes::copy_from_slice(bytes), None)
                }
                ResultContent::Large(sha256, bytes) if reference.is_none() => {
                    (bytes.clone(), Some(*sha256))
                }
                _ => (Bytes::new(), None),
            };
            LocalResult {
                version: request.target.version.clone(),
                params_sha256: identity.compute_params_sha256(),
                content,
                large_content_sha256,
                reference,
                trace: LocalTrace::new(trace),
            }
        });
        self.local_events
            .push_back(LocalEvent::Reply { token, reply });
    }

    /// Records a progress timeout of a device that has disconnected. The device's own timer has the same
    /// duration and may fire first. Other replies are omitted, since the disconnection can cause them.
    #[cold]
    fn record_undelivered_reply(
        &mut self,
        now: Time,
        waiter: &Waiter,
        request: Request<'_>,
        reply: Reply<'_>,
    ) {
        if let Reply::Failure(failure) = reply
            && failure.code == ErrorCode::ProgressTimeout
            && waiter.face.is_device()
        {
            self.count_reply(Some(failure));
            self.observer.observe_reply(&ReplyRecord {
                failure: Some(failure),
                ..create_reply_record(now, waiter, request)
            });
        }
    }

    #[inline]
    fn count_reply(&mut self, failure: Option<&Failure>) {
        match failure.map(|failure| failure.code) {
            None => self.statistics.results += 1,
            Some(ErrorCode::Busy) => self.statistics.busy += 1,
            Some(_) => self.statistics.failures += 1,
        }
    }
}

/// Returns the fields that every kind of reply to `waiter` has.
#[inline]
fn create_reply_record<'a>(now: Time, waiter: &'a Waiter, request: Request<'a>) -> ReplyRecord<'a> {
    ReplyRecord {
        sent_at: now,
        peer: &waiter.face.peer,
        function: &request.target.function_text,
        counted_version: request.target.get_announced_version(),
        latency: now - waiter.arrived_at,
        state: None,
        failure: None,
        trace: None,
        identity: Some(request.get_device_identity()),
        traceparent: waiter.get_traceparent(),
    }
}
