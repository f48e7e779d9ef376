//! Drives the device core against scripted edge routers.

mod failover;
mod known_issues;
mod replies;
mod roaming;
mod selection;
mod sites;
mod slow_link;
mod transfers;

use std::time::Duration;

use nearfield_client::{
    Blob, CallResult, Device, DeviceConfig, Edge, ErrorCode, Event, Failure, ReplyOrigin, Request,
};
use nearfield_wire::link::{
    Announcement, LinkMessage, ProgressReport, RangeRequest, TransferMessage,
};
use nearfield_wire::transfer::{WorkSpawner, send_to, serve_range};
use nearfield_wire::{
    BlobReference, Content, Data, Endpoint, FaceId, IdentityRef, Interest, MemoryOutbox, Nack,
    Packet, Peer, Role, Signature, Time, compute_sha256,
};

struct Harness {
    device: Device,
    out: MemoryOutbox,
    faces: slotmap::SlotMap<FaceId, ()>,
    now: Time,
    /// The time in milliseconds, the face and the value of each delayed reply.
    probe_replies: Vec<(u64, FaceId, u64)>,
}

impl Harness {
    /// Returns a device with three edges, and its connection to the first.
    fn start() -> (Self, FaceId) {
        Self::start_with_edges(&["a", "b", "c"])
    }

    fn start_with_edges(names: &[&str]) -> (Self, FaceId) {
        Self::start_with_grace(names, Duration::ZERO)
    }

    fn start_with_grace(names: &[&str], deadline_grace: Duration) -> (Self, FaceId) {
        Self::start_with_options(names, deadline_grace, None)
    }

    fn start_with_options(
        names: &[&str],
        deadline_grace: Duration,
        work_spawner: Option<WorkSpawner>,
    ) -> (Self, FaceId) {
        let edges = names.iter().map(|&name| Edge {
            name: name.into(),
            address: name.into(),
        });
        let mut harness = Self {
            device: Device::new(DeviceConfig {
                deadline_grace,
                work_spawner,
                ..DeviceConfig::new(edges.collect())
            }),
            out: MemoryOutbox::default(),
            faces: slotmap::SlotMap::with_key(),
            now: Time::ZERO,
            probe_replies: Vec::new(),
        };
        harness.device.start(harness.now, &mut harness.out);
        let face = harness.accept_dial(names[0]);
        (harness, face)
    }

    /// Opens a connection, and answers its first probe.
    fn accept_dial(&mut self, name: &str) -> FaceId {
        let face = self.open_face(name);
        self.answer_probes(face);
        face
    }

    fn take_probes(&mut self, face: FaceId) -> Vec<u64> {
        let mut values = Vec::new();
        self.out.frames.retain(|(target, frame)| {
            if let (true, Ok(Packet::Message(_, payload))) = (*target == face, Packet::parse(frame))
                && let Ok(LinkMessage::Probe(value)) = LinkMessage::decode(payload)
            {
                values.push(value);
                return false;
            }
            true
        });
        values
    }

    fn answer_probes(&mut self, face: FaceId) {
        for value in self.take_probes(face) {
            self.send_message(face, LinkMessage::ProbeReply(value));
        }
    }

    fn open_face(&mut self, name: &str) -> FaceId {
        let address = name.trim_end_matches("#2");
        assert!(
            (self.out.dials).contains(&(name.into(), Some(address.into()))),
            "{name} was not dialed"
        );
        let face = self.faces.insert(());
        self.device.handle_open(
            self.now,
            face,
            &Peer::new_node(name, Role::Edge, ""),
            &mut self.out,
        );
        face
    }

    fn submit(&mut self, id: u64, request: Request) {
        self.device.submit(self.now, id, request, &mut self.out);
    }

    fn close_face(&mut self, face: FaceId) {
        self.device.handle_close(self.now, face, &mut self.out);
    }

    fn advance_to(&mut self, millis: u64) {
        let end = Time::from_millis(millis);
        while let Some(timeout) = self.device.poll_timeout().filter(|&timeout| timeout <= end) {
            self.now = self.now.max(timeout);
            self.device.handle_timeout(self.now, &mut self.out);
            assert!(
                self.device
                    .poll_timeout()
                    .is_none_or(|next| next > self.now)
            );
        }
        self.now = end;
    }

    /// Advances while `face` answers probes.
    fn advance_responsively_to(&mut self, face: FaceId, millis: u64) {
        self.advance_with_delays(&[(face, 0)], millis);
    }

    /// Advances while each face answers probes after its delay in milliseconds.
    fn advance_with_delays(&mut self, delays: &[(FaceId, u64)], millis: u64) {
        for step in self.now.as_millis()..=millis {
            self.advance_to(step);
            for &(face, delay_ms) in delays {
                for value in self.take_probes(face) {
                    self.probe_replies.push((step + delay_ms, face, value));
                }
            }
            let due_replies = self.probe_replies.extract_if(.., |reply| reply.0 <= step);
            for (_, face, value) in Vec::from_iter(due_replies) {
                self.send_message(face, LinkMessage::ProbeReply(value));
            }
        }
    }

    /// Makes a call that is answered at once, and returns the face that it used.
    fn complete_call(&mut self) -> FaceId {
        self.submit(1000 + self.now.as_nanos(), build_request());
        let (face, interest) = self.out.frames.pop().unwrap();
        self.send_data(face, build_data(&interest));
        assert_eq!(self.take_content(), b"answer");
        face
    }

    fn take_interest(&mut self, face: FaceId) -> Vec<u8> {
        let mut frames = self.out.take_frames(face);
        frames.retain(|frame| matches!(Packet::parse(frame), Ok(Packet::Interest(_))));
        assert_eq!(frames.len(), 1);
        frames.remove(0)
    }

    fn send_frame(&mut self, face: FaceId, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        encode(&mut frame);
        self.device
            .handle_frame(self.now, face, &frame.into(), &mut self.out);
    }

    fn send_message(&mut self, face: FaceId, message: LinkMessage) {
        self.send_frame(face, |frame| message.encode(frame));
    }

    fn send_data(&mut self, face: FaceId, data: Data) {
        self.send_frame(face, |frame| data.encode(frame, Signature::Null));
    }

    fn send_nack(&mut self, face: FaceId, interest: &[u8], code: ErrorCode) {
        let Interest { token, name, .. } = parse_interest(interest);
        let nack = Nack {
            token,
            load: None,
            name,
            body: &Failure::new(code, "").to_json(),
        };
        self.send_frame(face, |frame| nack.encode(frame, Signature::Null));
    }

    fn take_events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.device.poll_event()).collect()
    }

    /// Returns the only reply among the new events, if there is one.
    fn take_reply(&mut self) -> Option<(Result<CallResult, ErrorCode>, ReplyOrigin)> {
        let mut replies = self
            .take_events()
            .into_iter()
            .filter_map(|event| match event {
                Event::Reply { reply, origin, .. } => {
                    Some((reply.map_err(|failure| failure.code), origin))
                }
                _ => None,
            });
        replies.next().inspect(|_| assert_eq!(replies.next(), None))
    }

    fn take_content(&mut self) -> Vec<u8> {
        self.take_reply().unwrap().0.unwrap().content.into()
    }
}

fn build_request() -> Request {
    Request::new("/port/f", r#"{"v": 1}"#).unwrap()
}

fn parse_interest(frame: &[u8]) -> Interest<'_> {
    let Ok(Packet::Interest(interest)) = Packet::parse(frame) else {
        panic!("expected an Interest")
    };
    interest
}

fn parse_transfer(frame: &[u8]) -> TransferMessage<'_> {
    let Ok(Packet::Message(_, payload)) = Packet::parse(frame) else {
        panic!("expected a message")
    };
    let Ok(LinkMessage::Transfer(message)) = LinkMessage::decode(payload) else {
        panic!("expected a transfer")
    };
    message
}

fn build_data(interest: &[u8]) -> Data<'_> {
    let Interest {
        token,
        name,
        prefix,
        params,
        ..
    } = parse_interest(interest);
    let identity = IdentityRef {
        function: prefix,
        version: b"1",
        params,
    };
    Data {
        token,
        load: None,
        trace: None,
        name,
        identity,
        content: Content::Inline(b"answer"),
    }
}
