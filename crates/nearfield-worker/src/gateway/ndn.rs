//! Relays one NDN connection. Only Interests and Nacks change on the way.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_transport::{BoxedStream, YieldingStream, read_frame};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_FRAME_BYTES};
use nearfield_wire::link::{
    InterestUpdate, LinkMessage, RangeRequest, TransferMessage, decode_token,
};
use nearfield_wire::transfer::serve_range;
use nearfield_wire::{
    Channel, Content, Envelope, Failure, Interest, InterestFlags, InterestOptions, Method, Nack,
    Packet, Priority, Reference, Signature,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, split};
use tokio::sync::mpsc;

use super::session::Session;
use crate::gateway::parent::{CallRequest, ChildCall};

const QUEUE_LENGTH: usize = 16;
const REDIAL_INTERVAL: Duration = Duration::from_millis(200);
/// An unmodified NDN client gets the largest result in one Data.
const MAX_RELAYED_FRAME_BYTES: usize = MAX_BLOB_BYTES + MAX_FRAME_BYTES;

/// The calls that await their replies on one connection.
#[derive(Default)]
struct PendingCalls {
    /// By PIT token and name.
    interests: HashMap<(Vec<u8>, Vec<u8>), ChildCall>,
    /// The calls whose large results the function has yet to pull, by PIT token.
    downloads: HashMap<u64, ChildCall>,
    /// The PIT token of each of the function's transfers.
    transfers: HashMap<u64, u64>,
}

enum Destination {
    Edge,
    Function,
}

pub(crate) async fn relay_connection(
    session: Rc<Session>,
    mut stream: BoxedStream,
    edge_index: usize,
) -> io::Result<()> {
    if let Some((tls, token)) = session.get_credentials() {
        stream = tls.accept_device(stream, token).await?;
    }
    let (function_reader, function_writer) = split(YieldingStream::new(stream));
    let (to_edge, edge_queue) = mpsc::channel(QUEUE_LENGTH);
    let (to_function, function_queue) = mpsc::channel(QUEUE_LENGTH);
    let calls = RefCell::new(PendingCalls::default());
    let send_frames = async |(destination, frames)| match destination {
        Destination::Edge => to_edge.send(frames).await,
        Destination::Function => to_function.send(frames).await,
    };
    let read_function = read_frames(function_reader, async |frame| {
        let output = calls.borrow_mut().handle_function_frame(&session, frame);
        send_frames(output).await
    });
    let mut run_ends = session.run_ends.subscribe();
    let abandon_calls = async {
        loop {
            run_ends.changed().await.map_err(io::Error::other)?;
            let frames = calls.borrow().encode_abandonments();
            to_edge.send(frames).await.map_err(io::Error::other)?;
        }
    };
    // The function's connection stays open meanwhile, so that its run records the calls that wait.
    let exchange_with_edge = async {
        let stream = loop {
            match session.gateway.edges.connect_ndn(edge_index).await {
                Ok(stream) => break stream,
                Err(_) => tokio::time::sleep(REDIAL_INTERVAL).await,
            }
        };
        let (edge_reader, edge_writer) = split(YieldingStream::new(stream));
        let read_edge = read_frames(edge_reader, async |frame| {
            let output = calls.borrow_mut().handle_edge_frame(frame);
            send_frames(output).await
        });
        tokio::select! {
            result = read_edge => result,
            result = write_frames(edge_writer, edge_queue) => result,
        }
    };
    tokio::select! {
        result = read_function => result,
        result = abandon_calls => result,
        result = exchange_with_edge => result,
        result = write_frames(function_writer, function_queue) => result,
    }
}

impl PendingCalls {
    fn handle_function_frame(
        &mut self,
        session: &Session,
        frame: Vec<u8>,
    ) -> (Destination, Vec<u8>) {
        match Packet::parse(&frame) {
            Ok(Packet::Interest(interest)) => {
                return match self.begin_call(session, &interest) {
                    Ok(frame) => (Destination::Edge, frame),
                    Err(failure) => (
                        Destination::Function,
                        encode_nack(interest.token, interest.name, &failure),
                    ),
                };
            }
            Ok(Packet::Message(Channel::Link, payload)) => {
                if let Ok(LinkMessage::Transfer(TransferMessage::Request(request))) =
                    LinkMessage::decode(payload)
                    && self.downloads.contains_key(&request.token)
                {
                    self.transfers.insert(request.transfer, request.token);
                }
            }
            // The edge router has the same parser, and refuses a malformed frame.
            _ => {}
        }
        (Destination::Edge, frame)
    }

    /// Returns the Interest as the edge router gets it.
    fn begin_call(&mut self, session: &Session, interest: &Interest) -> Result<Vec<u8>, Failure> {
        let mut call = session.begin_call(CallRequest {
            key: interest.name.into(),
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
        let envelope = Envelope {
            token: interest.token,
            flags,
            options: InterestOptions {
                version: call.version.as_bytes(),
                priority: call.lineage.priority,
                caller: call.lineage.caller,
                depth: call.lineage.depth,
                traceparent: interest.options.traceparent.or(call.lineage.traceparent),
                ..interest.options
            },
            ..Envelope::default()
        };
        let frame = interest.encode_with(&envelope, call.timeout.as_millis() as u64);
        (self.interests).insert((interest.token.into(), interest.name.into()), call);
        Ok(frame)
    }

    /// Withdraws from each call whose run has ended.
    fn encode_abandonments(&self) -> Vec<u8> {
        let mut frames = Vec::new();
        let orphans = (self.interests.iter()).filter(|(_, call)| call.get_parent().is_none());
        for token in orphans.filter_map(|((token, _), _)| decode_token(token)) {
            let update = InterestUpdate {
                token,
                lifetime_ms: 0,
                priority: Priority::Low,
                flags: InterestFlags::ABANDONED,
            };
            LinkMessage::Update(update).encode(&mut frames);
        }
        frames
    }

    /// Returns the segments for `request`, if it is for a blob of the call's parent.
    fn serve_parent_blob(&self, request: &RangeRequest) -> Option<Vec<u8>> {
        let (_, call) = (self.interests.iter())
            .find(|((token, _), _)| decode_token(token) == Some(request.token))?;
        let (parent, mut frames) = (call.get_parent()?, Vec::new());
        let (_, content) = (parent.blobs.iter()).find(|(digest, _)| *digest == request.digest)?;
        serve_range((), request, Some(content), &mut |(), message| {
            LinkMessage::Transfer(message).encode(&mut frames)
        });
        Some(frames)
    }

    fn handle_edge_frame(&mut self, frame: Vec<u8>) -> (Destination, Vec<u8>) {
        match Packet::parse(&frame) {
            Ok(Packet::Data(data)) => {
                let call = self
                    .interests
                    .remove(&(data.token.into(), data.name.into()));
                match (call, data.content, decode_token(data.token)) {
                    (Some(call), Content::Reference(_), Some(token)) if !call.omits_content => {
                        self.downloads.insert(token, call);
                    }
                    (Some(call), ..) => call.settle(),
                    (None, ..) => {}
                }
            }
            Ok(Packet::Nack(nack)) => {
                if let Some(call) = self
                    .interests
                    .remove(&(nack.token.into(), nack.name.into()))
                {
                    let failure = call.fail(nack.parse_failure());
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
                // The state of pending work is no outcome, so the call stays unsettled.
                Ok(LinkMessage::Status(status)) => {
                    (self.interests)
                        .retain(|(token, _), _| decode_token(token) != Some(status.token));
                }
                _ => {}
            },
            _ => {}
        }
        (Destination::Function, frame)
    }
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
    mut queue: mpsc::Receiver<Vec<u8>>,
) -> io::Result<()> {
    while let Some(frame) = queue.recv().await {
        writer.write_all(&frame).await?;
        if queue.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}
