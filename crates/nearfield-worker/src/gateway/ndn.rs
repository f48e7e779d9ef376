//! Relays one NDN connection. Only Interests and Nacks change on the way.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::RangeInclusive;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use nearfield_transport::{BoxedStream, YieldingStream, read_frame};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_FRAME_BYTES, PROGRESS_TIMEOUT};
use nearfield_wire::link::{
    InterestUpdate, LinkMessage, ProgressReport, RangeRequest, TransferMessage, decode_token,
};
use nearfield_wire::transfer::serve_shared_range;
use nearfield_wire::{
    Attachments, Channel, Content, Envelope, ErrorCode, Failure, Interest, InterestFlags,
    InterestOptions, Method, Nack, Packet, Priority, Reference, Signature,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, split};
use tokio::sync::{Notify, mpsc};

use super::session::Session;
use crate::gateway::error_delay::delay_error;
use crate::gateway::parent::{CallRequest, ChildCall, ParentRun};
use crate::gateway::stock_replies::StockReplies;

const QUEUE_LENGTH: usize = 16;
const REDIAL_INTERVAL: Duration = Duration::from_millis(200);
/// A native client fails its calls after `PROGRESS_TIMEOUT` of silence, which it measures itself.
const MAX_EDGE_SILENCE: Duration = PROGRESS_TIMEOUT.saturating_sub(Duration::from_secs(1));
const DELAY_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// An unmodified NDN client gets the largest result in one Data.
pub(crate) const MAX_RELAYED_FRAME_BYTES: usize = MAX_BLOB_BYTES + MAX_FRAME_BYTES;

/// A PIT token, a name and a sequence number.
type InterestKey = (Vec<u8>, Vec<u8>, u64);

/// The calls that await their replies on one connection.
#[derive(Default)]
struct PendingCalls {
    interests: BTreeMap<InterestKey, ChildCall>,
    /// A native client's calls whose runs have ended. It still gets their replies.
    orphans: BTreeMap<InterestKey, ChildCall>,
    interest_count: u64,
    /// The calls whose large results the function has yet to pull, by PIT token.
    downloads: HashMap<u64, ChildCall>,
    /// The PIT token of each of the function's transfers.
    transfers: HashMap<u64, u64>,
    /// By PIT token.
    offers: HashMap<u64, InputOffer>,
    /// Such a client matches replies by name, which has no version, and cannot abandon a call.
    has_stock_client: bool,
    /// Only such a client dials again when its connection closes.
    has_native_client: bool,
    last_edge_frame_at: Option<Instant>,
    /// The edge router's latest frame has announced a drain.
    has_drain_announcement: bool,
}

/// A native client's call whose Interest has left out an input. The client answers `missing-blob`
/// by repeating the Interest with that input, so the function does not see the failure.
struct InputOffer {
    parent: Weak<ParentRun>,
    started_at: Instant,
    is_refused: bool,
}

enum Destination {
    Edge,
    Function,
    Discard,
}

pub(crate) async fn relay_connection(
    session: Rc<Session>,
    mut stream: BoxedStream,
    edge_index: usize,
) -> io::Result<()> {
    let replies = StockReplies::new(stream.get_socket().expect("the stream was accepted"))?;
    (session.stock_replies.borrow_mut()).retain(|replies| replies.strong_count() > 0);
    (session.stock_replies.borrow_mut()).push(Rc::downgrade(&replies));
    if let Some((tls, token)) = session.get_credentials() {
        stream = tls.accept_device(stream, token).await?;
    }
    let (function_reader, function_writer) = split(YieldingStream::new(stream));
    let (to_edge, mut edge_queue) = mpsc::channel(QUEUE_LENGTH);
    let (to_function, mut function_queue) = mpsc::channel(QUEUE_LENGTH);
    let calls = RefCell::new(PendingCalls::default());
    let send_frames = async |(destination, frames): (_, Vec<u8>)| match destination {
        Destination::Edge => to_edge.send(frames).await,
        Destination::Function => {
            if calls.borrow().has_stock_client {
                replies.record_reply(&frames);
            }
            // A cancelled send leaves the count too high, which only replaces the process once.
            replies.unsent_frame_count.update(|count| count + 1);
            to_function.send(frames).await
        }
        Destination::Discard => Ok(()),
    };
    let read_function = read_frames(function_reader, async |frame| {
        let output = calls.borrow_mut().handle_function_frame(&session, frame);
        send_frames(output).await
    });
    let mut run_ends = session.run_ends.subscribe();
    let abandon_calls = async {
        loop {
            run_ends.changed().await.map_err(io::Error::other)?;
            let frames = calls.borrow_mut().abandon_orphans();
            to_edge.send(frames).await.map_err(io::Error::other)?;
        }
    };
    // The function's connection stays open meanwhile, so that its run records the calls that wait.
    let exchange_with_edge = async |edge_queue: &mut _| {
        let (edge, stream) = loop {
            match session.connect_edge(edge_index).await {
                Some(connection) => break connection,
                None => tokio::time::sleep(REDIAL_INTERVAL).await,
            }
        };
        let (edge_reader, edge_writer) = split(YieldingStream::new(stream));
        let drained = Notify::new();
        let relay_edge_frame = async |frame| {
            let output = calls.borrow_mut().handle_edge_frame(frame);
            if std::mem::take(&mut calls.borrow_mut().has_drain_announcement) {
                edge.record_drain();
                // Both of a process's listeners may lead to this router. Its client dials again.
                if calls.borrow().is_empty()
                    && to_function.capacity() == QUEUE_LENGTH
                    && session.gateway.edges.list_edges().len() > 1
                {
                    drained.notify_one();
                }
            }
            send_frames(output).await
        };
        // A delayed Nack's call stays in `calls`, where its client or its run's end may abandon it.
        let (to_delay, mut delay_queue) = mpsc::unbounded_channel();
        let read_edge = read_frames(edge_reader, async |frame| {
            let Some((delay, token)) = calls.borrow().delay_nack(&session, &frame) else {
                return relay_edge_frame(frame).await;
            };
            let send_frames = &send_frames;
            _ = to_delay.send(async move {
                let mut delay = std::pin::pin!(delay);
                // A native client fails a call after `PROGRESS_TIMEOUT` without progress.
                while tokio::time::timeout(DELAY_REPORT_INTERVAL, &mut delay)
                    .await
                    .is_err()
                {
                    if let Some(token) = token {
                        _ = send_frames((Destination::Function, encode_progress(token))).await;
                    }
                }
                frame
            });
            Ok(())
        });
        let relay_delayed_nacks = async {
            let delays = stream::poll_fn(|context| delay_queue.poll_recv(context));
            let mut frames = delays.buffer_unordered(usize::MAX);
            while let Some(frame) = frames.next().await {
                relay_edge_frame(frame).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        tokio::select! {
            () = drained.notified() => Ok(()),
            result = read_edge => result,
            result = relay_delayed_nacks => result,
            result = write_frames(edge_writer, edge_queue, || {}) => result,
        }
    };
    // The next run would take the reply to an ended run's call for its own. A new connection to the
    // edge router carries no such reply, and closing the old one abandons the call.
    let reconnect_after_orphans = async {
        let mut run_ends = session.run_ends.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = run_ends.wait_for(|()| calls.borrow_mut().remove_stock_orphans()) => {}
                result = exchange_with_edge(&mut edge_queue) => {
                    if result.is_ok() || calls.borrow().has_native_client {
                        return result;
                    }
                    // A closed connection would fail every later call where the gateway cannot see it.
                    while edge_queue.try_recv().is_ok() {}
                    let nacks = calls.borrow_mut().fail_pending_calls();
                    for nack in nacks {
                        (send_frames((Destination::Function, nack)).await)
                            .map_err(io::Error::other)?;
                    }
                    tokio::time::sleep(REDIAL_INTERVAL).await;
                    continue;
                }
            }
            while edge_queue.try_recv().is_ok() {}
        }
    };
    let record_write = || replies.unsent_frame_count.update(|count| count - 1);
    // The end of a run must be handled before the next run's first Interest.
    tokio::select! {
        biased;
        result = reconnect_after_orphans => result,
        result = abandon_calls => result,
        result = read_function => result,
        result = write_frames(function_writer, &mut function_queue, record_write) => result,
    }
}

impl PendingCalls {
    fn is_empty(&self) -> bool {
        self.interests.is_empty() && self.orphans.is_empty() && self.downloads.is_empty()
    }

    fn handle_function_frame(
        &mut self,
        session: &Session,
        frame: Vec<u8>,
    ) -> (Destination, Vec<u8>) {
        let packet = Packet::parse(&frame);
        self.has_native_client |= matches!(packet, Ok(Packet::Message(..)));
        match packet {
            Ok(Packet::Interest(interest)) => {
                return match self.begin_call(session, &interest) {
                    Ok(frame) => (Destination::Edge, frame),
                    Err(failure) => (
                        Destination::Function,
                        encode_nack(interest.token, interest.name, &failure),
                    ),
                };
            }
            Ok(Packet::Message(Channel::Link, payload)) => match LinkMessage::decode(payload) {
                Ok(LinkMessage::Transfer(TransferMessage::Request(request)))
                    if self.downloads.contains_key(&request.token) =>
                {
                    self.transfers.insert(request.transfer, request.token);
                }
                Ok(LinkMessage::Update(update))
                    if update.flags.contains(InterestFlags::ABANDONED) =>
                {
                    (self.interests.iter_mut())
                        .filter(|((token, ..), _)| decode_token(token) == Some(update.token))
                        .for_each(|(_, call)| call.abandon());
                }
                _ => {}
            },
            // The edge router has the same parser, and refuses a malformed frame.
            _ => {}
        }
        (Destination::Edge, frame)
    }

    /// Returns the Interest as the edge router gets it.
    fn begin_call(&mut self, session: &Session, interest: &Interest) -> Result<Vec<u8>, Failure> {
        let is_native = interest.flags.contains(InterestFlags::NATIVE);
        self.has_stock_client |= !is_native;
        self.has_native_client |= is_native;
        let mut call = session.begin_call(CallRequest {
            // A native client keeps a call's token when it fails over.
            key: [interest.name, if is_native { interest.token } else { &[] }].concat(),
            function: interest.prefix,
            version: interest.options.version,
            references: Reference::decode_list(interest.options.references)?,
            timeout: Duration::from_millis(interest.lifetime_ms),
        })?;
        if interest.options.method == Method::Call {
            call.record_work(Bytes::copy_from_slice(interest.params));
        }
        call.omits_content = interest.flags.contains(InterestFlags::NO_CONTENT);
        let mut flags = interest.flags | InterestFlags::CHILD;
        flags.set(
            InterestFlags::PRIVATE_INPUTS,
            call.lineage.has_private_inputs,
        );
        let version = call.create_version_pattern();
        let envelope = Envelope {
            token: interest.token,
            flags,
            options: InterestOptions {
                version: version.as_bytes(),
                priority: call.lineage.priority,
                caller: call.lineage.caller,
                depth: call.lineage.depth,
                traceparent: interest.options.traceparent.or(call.lineage.traceparent),
                ..interest.options
            },
            ..Envelope::default()
        };
        let frame = interest.encode_with(&envelope, call.timeout.as_millis() as u64);
        let mut inputs = interest.options.attachments.iter();
        if is_native
            && inputs.any(|(digest, content)| Attachments::is_offer(digest, content))
            && let Some(token) = decode_token(interest.token)
        {
            (self.offers).retain(|_, offer| offer.parent.strong_count() > 0);
            self.offers.entry(token).or_insert(InputOffer {
                parent: Weak::clone(&call.parent),
                started_at: call.started_at,
                is_refused: false,
            });
        }
        self.interest_count += 1;
        let key = (
            interest.token.into(),
            interest.name.into(),
            self.interest_count,
        );
        self.interests.insert(key, call);
        Ok(frame)
    }

    /// Returns whether a stock client had a pending call of a run that has ended.
    fn remove_stock_orphans(&mut self) -> bool {
        let is_orphan = |_: &_, call: &mut ChildCall| call.get_parent().is_none();
        self.has_stock_client && self.interests.extract_if(.., is_orphan).count() > 0
    }

    /// Returns a Nack for each call that has lost its edge router.
    fn fail_pending_calls(&mut self) -> Vec<Vec<u8>> {
        let calls = std::mem::take(&mut self.interests).into_iter();
        Vec::from_iter(calls.map(|((token, name, _), call)| {
            let message = "the connection to the edge router has failed";
            let failure = call.fail(Failure::new(ErrorCode::Unavailable, message));
            encode_nack(&token, &name, &failure)
        }))
    }

    /// Marks the calls that a native client may have failed while the edge router was silent.
    fn record_edge_frame(&mut self) {
        let previous_time = self.last_edge_frame_at.replace(Instant::now());
        if !self.has_stock_client
            && previous_time.is_none_or(|time| time.elapsed() > MAX_EDGE_SILENCE)
        {
            for call in (self.interests.values_mut()).chain(self.downloads.values_mut()) {
                call.may_have_timed_out |= call.get_elapsed_time() > MAX_EDGE_SILENCE;
            }
        }
    }

    /// Returns the updates that abandon the calls whose runs have ended since the last invocation.
    fn abandon_orphans(&mut self) -> Vec<u8> {
        self.downloads.retain(|_, call| call.get_parent().is_some());
        (self.transfers).retain(|_, token| self.downloads.contains_key(token));
        let mut frames = Vec::new();
        let is_orphan =
            |_: &_, call: &mut ChildCall| !self.has_stock_client && call.get_parent().is_none();
        for (key, call) in self.interests.extract_if(.., is_orphan) {
            if let Some(token) = decode_token(&key.0) {
                let update = InterestUpdate {
                    token,
                    lifetime_ms: 0,
                    priority: Priority::Low,
                    flags: InterestFlags::ABANDONED,
                };
                LinkMessage::Update(update).encode(&mut frames);
            }
            self.orphans.insert(key, call);
        }
        frames
    }

    /// Returns the segments for `request`, if it is for a blob of the call's parent.
    fn serve_parent_blob(&self, request: &RangeRequest) -> Option<Vec<u8>> {
        let (_, call) = (self.interests.iter())
            .find(|((token, ..), _)| decode_token(token) == Some(request.token))?;
        let (parent, mut frames) = (call.get_parent()?, Vec::new());
        let (_, content) = (parent.blobs.iter()).find(|(digest, _)| *digest == request.digest)?;
        serve_shared_range((), request, Some(content), &mut |(), message| {
            LinkMessage::Transfer(message).encode(&mut frames)
        });
        Some(frames)
    }

    /// Returns the result of `delay_error`, if `frame` is the Nack of a pending call, and a native
    /// client's PIT token.
    fn delay_nack(
        &self,
        session: &Session,
        frame: &[u8],
    ) -> Option<(impl Future<Output = ()> + use<>, Option<u64>)> {
        session.run.borrow().upgrade()?.error_delay.get()?;
        let Ok(Packet::Nack(nack)) = Packet::parse(frame) else {
            return None;
        };
        let (_, call) = (self
            .interests
            .range(create_key_range(nack.token, nack.name)))
        .next()?;
        let token = decode_token(nack.token).filter(|_| !self.has_stock_client);
        Some((delay_error(call, &nack.parse_failure())?, token))
    }

    /// Removes the earliest call with `token` and `name` that `is_match` accepts.
    fn take_call(
        &mut self,
        token: &[u8],
        name: &[u8],
        is_match: impl Fn(&ChildCall) -> bool,
    ) -> Option<ChildCall> {
        let keys = create_key_range(token, name);
        let (_, call) = [&mut self.orphans, &mut self.interests]
            .into_iter()
            .find_map(|calls| (calls.extract_if(keys.clone(), |_, call| is_match(call))).next())?;
        Some(call)
    }

    /// Returns whether `failure` only asks the client for the inputs that it has offered.
    fn record_refused_offer(&mut self, token: &[u8], failure: &Failure) -> bool {
        failure.code == ErrorCode::MissingBlob
            && (decode_token(token).and_then(|token| self.offers.get_mut(&token)))
                .is_some_and(|offer| !std::mem::replace(&mut offer.is_refused, true))
    }

    /// After a refusal the client's progress timeout runs ahead of the edge router's, so the client
    /// may have failed `call` without a Nack.
    fn remove_offer(&mut self, token: &[u8], call: &mut ChildCall) {
        let offer = decode_token(token).and_then(|token| self.offers.remove(&token));
        call.may_have_timed_out |= offer
            .is_some_and(|offer| offer.is_refused && offer.started_at.elapsed() > MAX_EDGE_SILENCE);
    }

    fn handle_edge_frame(&mut self, frame: Vec<u8>) -> (Destination, Vec<u8>) {
        self.record_edge_frame();
        match Packet::parse(&frame) {
            Ok(Packet::Data(data)) => {
                let is_bound = |call: &ChildCall| call.accepts_version(data.identity.version);
                let Some(mut call) = self.take_call(data.token, data.name, is_bound) else {
                    return (Destination::Discard, frame);
                };
                self.remove_offer(data.token, &mut call);
                match (data.content, decode_token(data.token)) {
                    (Content::Reference(_), Some(token)) if !call.omits_content => {
                        self.downloads.insert(token, call);
                    }
                    _ => call.settle(),
                }
            }
            Ok(Packet::Nack(nack)) => {
                let failure = nack.parse_failure();
                // After a refused offer, the call stays unsettled until its repetition is settled.
                if let Some(mut call) = self.take_call(nack.token, nack.name, |_| true)
                    && !self.record_refused_offer(nack.token, &failure)
                {
                    self.remove_offer(nack.token, &mut call);
                    let failure = call.fail(failure);
                    let frame = encode_nack(nack.token, nack.name, &failure);
                    return (Destination::Function, frame);
                }
            }
            Ok(Packet::Message(Channel::Link, payload)) => match LinkMessage::decode(payload) {
                Ok(LinkMessage::Transfer(TransferMessage::Segment(segment)))
                    if segment.offset + segment.bytes.len() as u64 == segment.total_length =>
                {
                    let token = self.transfers.remove(&segment.transfer);
                    if let Some(call) = token.and_then(|token| self.downloads.remove(&token)) {
                        call.settle();
                    }
                }
                Ok(LinkMessage::Transfer(TransferMessage::Request(request)))
                    if let Some(frames) = self.serve_parent_blob(&request) =>
                {
                    return (Destination::Edge, frames);
                }
                Ok(LinkMessage::Announcement(announcement)) => {
                    self.has_drain_announcement = announcement.draining;
                }
                // The state of pending work is no outcome, so the call stays unsettled.
                Ok(LinkMessage::Status(status)) => {
                    for calls in [&mut self.orphans, &mut self.interests] {
                        calls.retain(|(token, ..), _| decode_token(token) != Some(status.token));
                    }
                }
                _ => {}
            },
            _ => {}
        }
        (Destination::Function, frame)
    }
}

fn create_key_range(token: &[u8], name: &[u8]) -> RangeInclusive<InterestKey> {
    (token.into(), name.into(), 0)..=(token.into(), name.into(), u64::MAX)
}

fn encode_progress(token: u64) -> Vec<u8> {
    let report = ProgressReport {
        token,
        age_ms: 0,
        fraction: None,
    };
    let mut frame = Vec::new();
    LinkMessage::Progress(vec![report]).encode(&mut frame);
    frame
}

fn encode_nack(token: &[u8], name: &[u8], failure: &Failure) -> Vec<u8> {
    let (body, mut frame) = (&failure.to_json(), Vec::new());
    let nack = Nack {
        token,
        load: None,
        name,
        body,
    };
    nack.encode(&mut frame, Signature::DigestSha256);
    frame
}

async fn read_frames(
    reader: impl AsyncRead + Unpin,
    handle_frame: impl AsyncFn(Vec<u8>) -> Result<(), mpsc::error::SendError<Vec<u8>>>,
) -> io::Result<()> {
    let mut reader = BufReader::new(reader);
    loop {
        let frame = read_frame(&mut reader, MAX_RELAYED_FRAME_BYTES).await?;
        handle_frame(frame).await.map_err(io::Error::other)?;
    }
}

async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    queue: &mut mpsc::Receiver<Vec<u8>>,
    record_write: impl Fn(),
) -> io::Result<()> {
    while let Some(frame) = queue.recv().await {
        writer.write_all(&frame).await?;
        if queue.is_empty() {
            writer.flush().await?;
        }
        record_write();
    }
    Ok(())
}
