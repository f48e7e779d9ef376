//! Drives the device core against scripted edge routers.

use std::time::Duration;

use nearfield_client::{
    Blob, CallResult, Device, DeviceConfig, Edge, ErrorCode, Event, Failure, ReplyOrigin, Request,
};
use nearfield_transfer::{send_to, serve_range};
use nearfield_wire::link::{
    Announcement, LinkMessage, ProgressReport, RangeRequest, TransferMessage,
};
use nearfield_wire::{
    BlobReference, Content, Data, Endpoint, FaceId, IdentityRef, Interest, MemoryOutbox, Nack,
    Packet, Peer, Role, Signature, Time, compute_sha256,
};

struct Harness {
    device: Device,
    out: MemoryOutbox,
    faces: slotmap::SlotMap<FaceId, ()>,
    now: Time,
}

impl Harness {
    /// Returns a device with three edges, and its connection to the first.
    fn start() -> (Self, FaceId) {
        let edges = ["a", "b", "c"].map(|name| Edge {
            name: name.into(),
            address: name.into(),
        });
        let mut harness = Self {
            device: Device::new(DeviceConfig::new(edges.into())),
            out: MemoryOutbox::default(),
            faces: slotmap::SlotMap::with_key(),
            now: Time::ZERO,
        };
        harness.device.start(harness.now, &mut harness.out);
        let face = harness.accept_dial("a");
        (harness, face)
    }

    fn accept_dial(&mut self, name: &str) -> FaceId {
        assert!(
            self.out.dials.contains(&(name.into(), Some(name.into()))),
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
        }
        self.now = end;
    }

    /// Advances while `face` shows signs of life.
    fn advance_responsively_to(&mut self, face: FaceId, millis: u64) {
        for step in (self.now.as_millis()..millis).step_by(50).chain([millis]) {
            self.advance_to(step);
            self.send_message(face, LinkMessage::ProbeReply(0));
        }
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
            .handle_frame(self.now, face, &frame, &mut self.out);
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

#[test]
fn delivers_one_reply_and_then_idles() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(face);
    assert!(parse_interest(&interest).has_valid_digest());
    harness.send_data(face, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");

    harness.send_data(face, build_data(&interest));
    assert_eq!(harness.take_events(), [Event::ExtraReply { id: 1 }]);
    assert_eq!(harness.device.poll_timeout(), None);
    assert_eq!(harness.out.dials.len(), 1);
}

#[test]
fn rejects_result_with_other_function_or_parameters() {
    let (mut harness, face) = Harness::start();
    for id in [1, 2] {
        harness.submit(id, build_request());
        let interest = harness.take_interest(face);
        let mut data = build_data(&interest);
        match id {
            1 => data.identity.function = b"\x08\x01g",
            _ => data.identity.params = b"\xa1\x61v\x02",
        }
        harness.send_data(face, data);
        assert_eq!(
            harness.device.poll_event(),
            Some(Event::RejectedResult { id })
        );
        assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::Unavailable));
    }
}

#[test]
fn reports_the_deadline_itself() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request().with_deadline(Duration::from_secs(2)));
    harness.advance_responsively_to(face, 1_970);
    assert_eq!(harness.take_reply(), None);
    harness.advance_to(1_975);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::DeadlineExceeded), ReplyOrigin::EdgeOverdue))
    );
}

#[test]
fn leaves_a_closed_edge_at_once_and_returns_when_idle() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request().with_deadline(Duration::from_secs(2)));
    harness.advance_to(30);
    harness.close_face(first);
    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    assert_eq!(parse_interest(&interest).lifetime_ms, 1_970);
    harness.send_data(second, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");

    let first = harness.accept_dial("a");
    harness.advance_to(5_000);
    harness.submit(2, build_request());
    harness.take_interest(first);
    assert_eq!(harness.out.dials.last(), Some(&("b".into(), None)));
}

#[test]
fn connects_to_a_spare_edge_but_stays_if_the_probe_is_answered() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    harness.advance_to(150);
    let second = harness.accept_dial("b");
    harness.advance_to(199);
    harness.advance_responsively_to(first, 1_000);
    assert!(harness.out.take_frames(second).is_empty());
    harness.send_data(first, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    harness.submit(2, build_request());
    assert_eq!(harness.out.dials.last(), Some(&("b".into(), None)));
}

#[test]
fn leaves_two_silent_edges_within_300_ms_and_ignores_a_stale_failure() {
    let (mut harness, first) = Harness::start();
    harness.advance_to(10_000);
    harness.submit(1, build_request());
    harness.advance_to(10_149);
    assert_eq!(harness.out.dials.len(), 1);
    harness.advance_to(10_200);
    let third = harness.accept_dial("c");
    let interest = harness.take_interest(third);
    harness.send_nack(first, &interest, ErrorCode::ProgressTimeout);
    assert_eq!(harness.take_events(), [Event::Resent { id: 1 }]);
    harness.send_data(third, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
}

#[test]
fn moves_a_call_that_a_draining_edge_refuses() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    let announcement = Announcement {
        draining: true,
        ..Announcement::default()
    };
    harness.send_message(first, LinkMessage::Announcement(announcement));
    harness.send_nack(first, &interest, ErrorCode::Unavailable);
    let second = harness.accept_dial("b");
    assert_eq!(harness.take_interest(second), interest);
    assert_eq!(harness.take_reply(), None);
}

#[test]
fn failover_does_not_reset_the_progress_timeout() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_responsively_to(first, 1_100);
    let report = ProgressReport {
        token: 1,
        age_ms: 100,
        fraction: None,
    };
    harness.send_message(first, LinkMessage::Progress(vec![report]));
    harness.advance_responsively_to(first, 3_000);
    harness.close_face(first);
    let second = harness.accept_dial("b");
    harness.advance_responsively_to(second, 3_990);
    assert_eq!(harness.take_reply(), None);
    harness.advance_to(4_000);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::ProgressTimeout), ReplyOrigin::EdgeLost))
    );
}

#[test]
fn a_repeated_report_of_a_stalled_execution_is_not_progress() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    for (now_ms, age_ms, expected_count) in [(500, 100, 1), (750, 345, 0), (1_000, 0, 1)] {
        harness.advance_responsively_to(face, now_ms);
        let report = ProgressReport {
            token: 1,
            age_ms,
            fraction: None,
        };
        harness.send_message(face, LinkMessage::Progress(vec![report]));
        assert_eq!(harness.take_events().len(), expected_count);
    }
}

#[test]
fn leaves_an_edge_that_sends_progress_but_answers_no_probe() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    for now_ms in [50, 100, 150, 200] {
        let report = ProgressReport {
            token: 1,
            age_ms: 0,
            fraction: None,
        };
        harness.send_message(first, LinkMessage::Progress(vec![report]));
        harness.advance_to(now_ms);
    }
    let second = harness.accept_dial("b");
    harness.take_interest(second);
}

#[test]
fn asks_again_when_one_edge_times_out_a_call_that_advances_through_another() {
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_to(200);
    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    harness.advance_responsively_to(second, 2_900);
    let report = ProgressReport {
        token: 1,
        age_ms: 0,
        fraction: None,
    };
    harness.send_message(first, LinkMessage::Progress(vec![report]));
    harness.advance_responsively_to(second, 3_200);
    harness.send_nack(second, &interest, ErrorCode::ProgressTimeout);
    assert_eq!(harness.take_reply(), None);
    harness.take_interest(second);
}

#[test]
fn reports_a_progress_timeout_that_a_healthy_edge_omits() {
    let (mut harness, face) = Harness::start();
    harness.submit(1, build_request());
    harness.advance_responsively_to(face, 3_100);
    assert_eq!(harness.take_reply(), None);
    harness.advance_responsively_to(face, 3_150);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::ProgressTimeout), ReplyOrigin::EdgeOverdue))
    );
}

#[test]
fn fails_after_3_s_without_any_edge() {
    let (mut harness, first) = Harness::start();
    harness.close_face(first);
    harness.submit(1, build_request());
    harness.advance_to(3_000);
    assert_eq!(harness.out.dials.len(), 3);
    assert_eq!(
        harness.take_reply(),
        Some((Err(ErrorCode::Unavailable), ReplyOrigin::EdgeLost))
    );
}

#[test]
fn serves_large_parameters_and_blobs_only_for_their_own_call() {
    let (mut harness, face) = Harness::start();
    let request = Request::new("/port/f", format!(r#"{{"v": "{}"}}"#, "x".repeat(5000))).unwrap();
    let params = request.get_canonical_params().to_vec();
    harness.submit(
        1,
        request
            .with_blob(Blob::new(&b"image"[..]).unwrap())
            .unwrap(),
    );
    let interest = harness.take_interest(face);
    assert_eq!(
        parse_interest(&interest).params,
        BlobReference::from_content(&params).encode()
    );
    harness.submit(2, build_request());
    harness.take_interest(face);

    for (token, content) in [(1, &params[..]), (1, b"image"), (2, b"image")] {
        let digest = compute_sha256(content);
        let range = RangeRequest {
            transfer: 9,
            token,
            digest,
            offset: 0,
            length: 1 << 16,
        };
        harness.send_message(face, LinkMessage::Transfer(TransferMessage::Request(range)));
        match parse_transfer(&harness.out.take_frames(face)[0]) {
            TransferMessage::Segment(segment) if token == 1 => assert_eq!(segment.bytes, content),
            other => assert_eq!(
                (token, other),
                (2, TransferMessage::Missing { transfer: 9 })
            ),
        }
    }
}

/// Answers the range requests on `face`, and checks that the call ends with `result`.
fn serve_result(harness: &mut Harness, face: FaceId, result: &[u8]) {
    while harness.device.get_pending_count() > 0 {
        let mut segments = MemoryOutbox::default();
        for frame in harness.out.take_frames(face) {
            if let TransferMessage::Request(range) = parse_transfer(&frame) {
                serve_range(face, &range, Some(result), &mut send_to(&mut segments));
            }
        }
        assert!(!segments.frames.is_empty(), "the fetch has stalled");
        for segment in segments.take_frames(face) {
            harness.send_frame(face, |frame| *frame = segment);
        }
    }
    assert!(harness.take_content() == result);
}

#[test]
fn keeps_its_download_when_a_draining_edge_also_replies() {
    let result = vec![7; 70_000];
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let announcement = Announcement {
        draining: true,
        ..Announcement::default()
    };
    harness.send_message(first, LinkMessage::Announcement(announcement));
    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    for face in [second, first] {
        let content = Content::Reference(BlobReference::from_content(&result));
        harness.send_data(
            face,
            Data {
                content,
                ..build_data(&interest)
            },
        );
    }
    harness.close_face(first);
    serve_result(&mut harness, second, &result);
}

#[test]
fn fetches_a_large_result_again_after_losing_its_edge() {
    let result: Vec<u8> = (0..2_000_000_u32)
        .map(|index| (index % 251) as u8)
        .collect();
    let content = Content::Reference(BlobReference::from_content(&result));
    let (mut harness, first) = Harness::start();
    harness.submit(1, build_request());
    let interest = harness.take_interest(first);
    harness.send_data(
        first,
        Data {
            content,
            ..build_data(&interest)
        },
    );
    harness.close_face(first);

    let second = harness.accept_dial("b");
    let interest = harness.take_interest(second);
    harness.send_data(
        second,
        Data {
            content,
            ..build_data(&interest)
        },
    );
    serve_result(&mut harness, second, &result);
}

#[test]
fn refuses_invalid_and_oversized_requests() {
    let get_code = |function, params| Request::new(function, params).unwrap_err().code;
    assert_eq!(
        get_code("/f", r#"{"v": 1, "v": 2}"#),
        ErrorCode::InvalidParams
    );
    assert_eq!(get_code("", "{}"), ErrorCode::UnknownFunction);
    let request = build_request()
        .with_blob(Blob::new(vec![0; 64 << 20]).unwrap())
        .unwrap();
    let failure = request.with_blob(Blob::new(vec![1]).unwrap()).unwrap_err();
    assert_eq!(failure.code, ErrorCode::TooLarge);
}

#[test]
fn small_blobs_are_attached_once_and_offered_after_that_or_after_busy() {
    let (mut harness, face) = Harness::start();
    let list_lengths = |interest: &[u8]| {
        let attachments = parse_interest(interest).options.attachments;
        Vec::from_iter(attachments.iter().map(|(_, content)| content.len()))
    };
    let submit_blob = |harness: &mut Harness, id, length| {
        harness.submit(
            id,
            build_request()
                .with_blob(Blob::new(vec![7; length]).unwrap())
                .unwrap(),
        );
        harness.take_interest(face)
    };
    assert!(list_lengths(&submit_blob(&mut harness, 1, 300_000)).is_empty());
    assert_eq!(list_lengths(&submit_blob(&mut harness, 2, 1000)), [1000]);
    let offer = submit_blob(&mut harness, 3, 1000);
    assert_eq!(list_lengths(&offer), [0]);

    harness.send_nack(face, &offer, ErrorCode::MissingBlob);
    assert_eq!(list_lengths(&harness.take_interest(face)), [1000]);
    assert_eq!(harness.take_reply(), None);
    harness.send_nack(face, &offer, ErrorCode::Busy);
    assert_eq!(list_lengths(&submit_blob(&mut harness, 4, 2000)), [0]);

    let (mut harness, face) = Harness::start();
    let request = build_request()
        .with_blob(Blob::new("image").unwrap())
        .unwrap();
    harness.submit(1, request.with_upload_on_demand(true));
    assert_eq!(list_lengths(&harness.take_interest(face)), [0]);
}

#[test]
fn upload_behind_a_lasting_backlog_is_refused_on_the_device() {
    let (mut harness, face) = Harness::start();
    let build_upload = |byte| {
        let blob = Blob::new(vec![byte; 200_000]).unwrap();
        build_request()
            .with_deadline(Duration::from_secs(2))
            .with_blob(blob)
            .unwrap()
    };
    // The first upload stays in the send queue, so the second is only offered.
    harness.submit(1, build_upload(1));
    harness.submit(2, build_upload(2));
    let (_, offer) = harness.out.frames.pop().unwrap();
    assert!(offer.len() < 1000);
    harness.advance_responsively_to(face, 600);
    harness.send_nack(face, &offer, ErrorCode::MissingBlob);
    assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::Busy));
}

#[test]
fn each_edge_that_was_offered_a_blob_may_ask_for_it() {
    let (mut harness, first) = Harness::start();
    let request = build_request()
        .with_blob(Blob::new("image").unwrap())
        .unwrap();
    harness.submit(1, request.with_upload_on_demand(true));
    let offer = harness.take_interest(first);
    harness.advance_to(250);
    let second = harness.accept_dial("b");
    harness.take_interest(second);
    for face in [first, second] {
        harness.send_nack(face, &offer, ErrorCode::MissingBlob);
    }
    assert_eq!(harness.take_reply(), None);
    let interest = harness.take_interest(second);
    assert_eq!(
        parse_interest(&interest).options.attachments.count_bytes(),
        5
    );
    harness.send_nack(second, &interest, ErrorCode::MissingBlob);
    assert_eq!(harness.take_reply().unwrap().0, Err(ErrorCode::MissingBlob));
}

#[test]
fn late_device_waits_longer_before_it_dials_or_moves() {
    let (mut harness, _) = Harness::start();
    harness.submit(1, build_request());
    // The probe's timer is 60 ms late, which extends its timeout by 240 ms.
    harness.now = Time::from_millis(160);
    harness.advance_to(499);
    assert_eq!(harness.out.dials.len(), 1);
    harness.advance_to(500);
    let second = harness.accept_dial("b");
    harness.take_interest(second);
}

#[test]
fn false_suspicion_extends_the_timeout_until_a_prompt_reply() {
    let (mut harness, face) = Harness::start();
    // Returns the number of dials that a call causes, if its reply takes `latency_ms`.
    let mut count_dials = |id, latency_ms| {
        harness.submit(id, build_request());
        harness.out.dials.clear();
        let interest = harness.take_interest(face);
        harness.advance_to(harness.now.as_millis() + latency_ms);
        harness.send_data(face, build_data(&interest));
        assert_eq!(harness.take_content(), b"answer");
        harness.out.dials.len()
    };
    assert!(count_dials(1, 400) > 0 && count_dials(2, 400) > 0);
    assert!((3..10).all(|id| count_dials(id, 400) == 0));
    assert_eq!((count_dials(10, 30), count_dials(11, 160)), (0, 1));
}

#[test]
fn edge_is_not_suspected_while_the_upload_backlog_shrinks() {
    let (mut harness, _) = Harness::start();
    for id in 0..30 {
        let blob = Blob::new(vec![id; 4000]).unwrap();
        harness.submit(id.into(), build_request().with_blob(blob).unwrap());
    }
    for step in 1..=20 {
        harness.out.frames.remove(0);
        harness.advance_to(40 * step);
    }
    assert_eq!(harness.out.dials.len(), 1);
    harness.advance_to(1_100);
    harness.accept_dial("b");
}

#[test]
fn inputs_are_uploaded_at_most_twice() {
    let (mut harness, mut face) = Harness::start();
    let blob = Blob::new("image").unwrap();
    harness.submit(1, build_request().with_blob(blob).unwrap());
    harness.take_interest(face);
    let uploaded_bytes = ["b", "c"].map(|name| {
        harness.close_face(face);
        face = harness.accept_dial(name);
        let offer = harness.take_interest(face);
        harness.send_nack(face, &offer, ErrorCode::MissingBlob);
        let interest = harness.take_interest(face);
        parse_interest(&interest).options.attachments.count_bytes()
    });
    assert_eq!((uploaded_bytes, harness.take_reply()), ([5, 0], None));
}
