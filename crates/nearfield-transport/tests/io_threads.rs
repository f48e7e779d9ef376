//! A reactor whose connections move between threads at random.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use bytes::Bytes;
use nearfield_transport::{Dialer, IoThreads, Reactor, connect_device, create_runtime, spawn_task};
use nearfield_wire::link::{LinkMessage, Segment, TransferMessage};
use nearfield_wire::{
    Attachments, Endpoint, FaceId, Frame, IdentityRef, InterestFlags, InterestOptions, Outbox,
    OutgoingInterest, Packet, Peer, Time, compute_sha256, tlv,
};
use sha2::Digest;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Echo {
    faces: Vec<FaceId>,
    is_muted: bool,
    timeout: Option<Time>,
    events: Vec<&'static str>,
}

impl Endpoint for Echo {
    fn handle_open(&mut self, _: Time, face: FaceId, _: &Peer, _: &mut impl Outbox) {
        self.faces.push(face);
    }

    fn handle_frame(&mut self, _: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        self.events.push("frame");
        match frame.len() {
            _ if self.is_muted => {}
            ..1000 => out.send(face, |buffer| buffer.extend_from_slice(frame)),
            _ => out.send_parts(
                face,
                frame.chunks(30_000).map(Bytes::copy_from_slice).collect(),
            ),
        }
    }

    fn handle_close(&mut self, _: Time, _: FaceId, _: &mut impl Outbox) {
        self.events.push("close");
    }

    fn handle_timeout(&mut self, _: Time, _: &mut impl Outbox) {
        self.timeout = None;
        self.events.push("timeout");
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.timeout
    }
}

/// Returns a reactor with one connection, and the peer's end of it.
async fn connect_reactor<E: Endpoint + 'static>(endpoint: E) -> (Reactor<E>, TcpStream) {
    let dialer = Dialer::Device(Box::new(|_| None));
    let reactor = Reactor::with_io_threads(endpoint, dialer, IoThreads::with_random_placement());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let stream = connect_device(&address, None).await.unwrap();
    let (attached, peer) = (reactor.clone(), listener.accept().unwrap().0);
    spawn_task(async move { attached.attach(stream, &Peer::new_device("device")).await });
    peer.set_nodelay(true).unwrap();
    (reactor, peer)
}

fn run_with_connection(test: impl AsyncFnOnce(Reactor<Echo>, TcpStream, FaceId)) {
    create_runtime().unwrap().block_on(async {
        let (reactor, peer) = connect_reactor(Echo::default()).await;
        wait_until(&reactor, |echo| !echo.faces.is_empty()).await;
        let face = reactor.inspect(|echo| echo.faces[0]);
        (tokio::time::timeout(TEST_TIMEOUT, test(reactor, peer, face)).await).unwrap();
    });
}

async fn wait_until<E: Endpoint + 'static>(reactor: &Reactor<E>, condition: impl Fn(&E) -> bool) {
    while !reactor.inspect(&condition) {
        sleep(POLL_INTERVAL).await;
    }
}

fn create_frame(fill: u8, length: usize) -> Vec<u8> {
    let mut frame = Vec::new();
    tlv::write_element(&mut frame, 6, &vec![fill; length]);
    frame
}

/// Mutes the endpoint, and sends frames until an idle connection is on an I/O thread.
async fn move_to_io_thread(reactor: &Reactor<Echo>, peer: &mut TcpStream) {
    loop {
        reactor.with(|echo, _, _| (echo.is_muted, echo.events) = (true, Vec::new()));
        peer.write_all(&create_frame(0, 1)).unwrap();
        wait_until(reactor, |echo| !echo.events.is_empty()).await;
        sleep(Duration::from_millis(30)).await;
        // A placement that has changed since the connection's last turn takes effect in its next.
        if reactor.with(|_, _, links| links.has_unwritten_output()) {
            return reactor.with(|echo, _, _| echo.events.clear());
        }
    }
}

#[test]
fn frames_keep_their_order_and_bytes_in_both_directions() {
    run_with_connection(async |reactor, mut peer, face| {
        let create_round = |round: u8| {
            [3, 70_000, 0, 300_000, 900]
                .map(|length| create_frame(round, length))
                .concat()
        };
        let mut writer = peer.try_clone().unwrap();
        std::thread::spawn(move || {
            for round in 0..200 {
                // The pause falls inside a frame.
                for part in create_round(round).chunks(200_000) {
                    writer.write_all(part).unwrap();
                    std::thread::sleep(Duration::from_millis(3));
                }
            }
        });
        let read_rounds = spawn_blocking(move || {
            for expected in (0..200).map(create_round) {
                let mut received = vec![0; expected.len()];
                peer.read_exact(&mut received).unwrap();
                assert!(received == expected);
            }
            peer
        });
        let _peer = read_rounds.await.unwrap();
        reactor.stop_io_threads().await;
        assert_eq!(reactor.with(|_, _, links| links.get_queued_bytes(face)), 0);
    });
}

#[test]
fn backlog_is_counted_and_a_small_frame_overtakes_its_bulk() {
    run_with_connection(async |reactor, mut peer, face| {
        move_to_io_thread(&reactor, &mut peer).await;
        let (segment, small_frame) = (Bytes::from(create_frame(1, 60_000)), create_frame(2, 4));
        let bulk_bytes = 1000 * segment.len();
        reactor.with(|_, _, links| {
            (0..1000).for_each(|_| links.send_bulk_parts(face, vec![segment.clone()]))
        });
        sleep(Duration::from_millis(100)).await;
        reactor.with(|_, _, links| {
            assert!(links.get_queued_bytes(face) > bulk_bytes / 2);
            links.send(face, |buffer| buffer.extend(&small_frame));
        });
        let mut received = vec![0; bulk_bytes + small_frame.len()];
        let read = spawn_blocking(move || peer.read_exact(&mut received).map(|()| received));
        let received = read.await.unwrap().unwrap();
        let mut offsets = (0..bulk_bytes / 2).step_by(segment.len());
        assert!(offsets.any(|offset| received[offset..].starts_with(&small_frame)));
    });
}

#[test]
fn bulk_delay_is_the_wait_of_the_oldest_bulk_on_any_thread() {
    run_with_connection(async |reactor, mut peer, face| {
        move_to_io_thread(&reactor, &mut peer).await;
        let get_delay = || reactor.with(|_, _, links| links.get_bulk_delay(face));
        assert_eq!(get_delay(), Duration::ZERO);
        let (segment, pause) = (
            Bytes::from(create_frame(1, 60_000)),
            Duration::from_millis(100),
        );
        reactor.with(|_, _, links| {
            (0..1000).for_each(|_| links.send_bulk_parts(face, vec![segment.clone()]))
        });
        while get_delay() < pause {
            sleep(POLL_INTERVAL).await;
        }
        reactor.stop_io_threads().await;
        assert!(get_delay() >= pause);
        let read = spawn_blocking(move || {
            peer.read_exact(&mut vec![0; 1000 * segment.len()]).unwrap();
            peer
        });
        let _peer = read.await.unwrap();
        assert_eq!(get_delay(), Duration::ZERO);
    });
}

#[test]
fn close_writes_the_queue() {
    run_with_connection(async |reactor, mut peer, face| {
        move_to_io_thread(&reactor, &mut peer).await;
        reactor.with(|_, _, links| {
            links.send(face, |buffer| buffer.extend(create_frame(3, 4)));
            links.close(face);
        });
        let mut remainder = Vec::new();
        let remainder = spawn_blocking(move || peer.read_to_end(&mut remainder).map(|_| remainder));
        assert_eq!(remainder.await.unwrap().unwrap(), create_frame(3, 4));
        assert_eq!(reactor.inspect(|echo| echo.events.clone()), ["close"]);
    });
}

#[test]
fn last_frames_precede_the_close() {
    run_with_connection(async |reactor, mut peer, _| {
        move_to_io_thread(&reactor, &mut peer).await;
        peer.write_all(&create_frame(1, 4).repeat(2)).unwrap();
        drop(peer);
        wait_until(&reactor, |echo| echo.events.contains(&"close")).await;
        let events = reactor.inspect(|echo| echo.events.clone());
        assert_eq!(events, ["frame", "frame", "close"]);
    });
}

#[test]
fn input_that_arrived_during_a_pause_precedes_the_timeout() {
    run_with_connection(async |reactor, mut peer, _| {
        for _ in 0..20 {
            move_to_io_thread(&reactor, &mut peer).await;
            reactor.with(|echo, now, _| echo.timeout = Some(now + Duration::from_millis(1)));
            std::thread::sleep(Duration::from_millis(15));
            peer.write_all(&create_frame(1, 4)).unwrap();
            wait_until(&reactor, |echo| echo.events.len() == 2).await;
            assert_eq!(
                reactor.inspect(|echo| echo.events.clone()),
                ["frame", "timeout"]
            );
        }
    });
}

#[test]
fn stalled_protocol_thread_holds_the_sender_back() {
    run_with_connection(async |reactor, mut peer, _| {
        move_to_io_thread(&reactor, &mut peer).await;
        peer.set_write_timeout(Some(Duration::from_millis(500)))
            .unwrap();
        let frame = create_frame(1, 60_000);
        let frame_count = (0..4000)
            .take_while(|_| peer.write_all(&frame).is_ok())
            .count();
        assert!(frame_count < 1000, "{frame_count}");
        wait_until(&reactor, |echo| echo.events.len() >= frame_count).await;
    });
}

/// Requires each segment to come with the hash of its transfer so far.
#[derive(Default)]
struct SegmentChecker {
    contents: BTreeMap<u64, Vec<u8>>,
    complete_count: usize,
    is_closed: bool,
}

impl Endpoint for SegmentChecker {
    const VERIFIES_INPUTS: bool = true;

    fn handle_open(&mut self, _: Time, _: FaceId, _: &Peer, _: &mut impl Outbox) {}

    fn handle_frame(&mut self, _: Time, _: FaceId, frame: &Frame, _: &mut impl Outbox) {
        let Ok(Packet::Message(_, payload)) = Packet::parse(frame) else {
            panic!("the frame is no message");
        };
        let Ok(LinkMessage::Transfer(TransferMessage::Segment(segment))) =
            LinkMessage::decode(payload)
        else {
            panic!("the message is no segment");
        };
        let content = self.contents.entry(segment.transfer).or_default();
        assert_eq!(segment.offset, content.len() as u64);
        content.extend_from_slice(&segment.bytes);
        if content.len() as u64 == segment.total_length {
            let digest = frame.get_segment_hasher().unwrap().clone().finalize();
            assert_eq!(digest[..], compute_sha256(content));
            self.contents.remove(&segment.transfer);
            self.complete_count += 1;
        }
    }

    fn handle_close(&mut self, _: Time, _: FaceId, _: &mut impl Outbox) {
        self.is_closed = true;
    }

    fn handle_timeout(&mut self, _: Time, _: &mut impl Outbox) {}

    fn poll_timeout(&self) -> Option<Time> {
        None
    }
}

#[test]
fn interleaved_transfers_keep_their_order_and_hashes_until_the_close() {
    const SEGMENT_BYTES: u64 = 60_000;
    const SEGMENT_COUNT: u64 = 20;
    create_runtime().unwrap().block_on(async {
        let (reactor, mut peer) = connect_reactor(SegmentChecker::default()).await;
        std::thread::spawn(move || {
            for first_transfer in (0..280).step_by(7) {
                let mut frames = Vec::new();
                for (index, transfer) in (0..SEGMENT_COUNT).flat_map(|index| {
                    (first_transfer..first_transfer + 7).map(move |transfer| (index, transfer))
                }) {
                    let bytes = vec![(index + transfer) as u8; SEGMENT_BYTES as usize];
                    let segment = Segment {
                        transfer,
                        total_length: SEGMENT_COUNT * SEGMENT_BYTES,
                        offset: index * SEGMENT_BYTES,
                        bytes: bytes[..].into(),
                    };
                    LinkMessage::Transfer(TransferMessage::Segment(segment)).encode(&mut frames);
                }
                std::thread::sleep(Duration::from_millis(10));
                peer.write_all(&frames).unwrap();
            }
        });
        let wait = wait_until(&reactor, |checker| checker.is_closed);
        tokio::time::timeout(TEST_TIMEOUT, wait).await.unwrap();
        assert_eq!(reactor.inspect(|checker| checker.complete_count), 280);
    });
}

/// Records each frame's number, and what its hash says about its first attachment.
#[derive(Default)]
struct PacketRecorder {
    packets: Vec<(u64, Option<bool>)>,
    is_closed: bool,
}

impl Endpoint for PacketRecorder {
    const VERIFIES_INPUTS: bool = true;

    fn handle_open(&mut self, _: Time, _: FaceId, _: &Peer, _: &mut impl Outbox) {}

    fn handle_frame(&mut self, _: Time, _: FaceId, frame: &Frame, _: &mut impl Outbox) {
        let number = match Packet::parse(frame).unwrap() {
            Packet::Interest(interest) => {
                let params = interest.get_identity().unwrap().params;
                u64::from_be_bytes(params.try_into().unwrap())
            }
            Packet::Message(_, payload) => match LinkMessage::decode(payload).unwrap() {
                LinkMessage::Probe(number) => number,
                message => panic!("unexpected {message:?}"),
            },
            packet => panic!("unexpected {packet:?}"),
        };
        self.packets.push((number, frame.is_attachment_valid(0)));
    }

    fn handle_close(&mut self, _: Time, _: FaceId, _: &mut impl Outbox) {
        self.is_closed = true;
    }

    fn handle_timeout(&mut self, _: Time, _: &mut impl Outbox) {}

    fn poll_timeout(&self) -> Option<Time> {
        None
    }
}

/// Encodes in turn an Interest with a valid attachment, one with a corrupt attachment, and a probe.
fn encode_packet(number: u64, content: &Bytes, frames: &mut Vec<u8>) {
    let digest = match number % 3 {
        0 => compute_sha256(content),
        1 => [0; 32],
        _ => return LinkMessage::Probe(number).encode(frames),
    };
    let inputs = [(digest, content.clone())];
    let interest = OutgoingInterest {
        token: &[1],
        flags: InterestFlags::NATIVE,
        options: InterestOptions {
            attachments: Attachments::new(&inputs).unwrap(),
            ..InterestOptions::default()
        },
        identity: IdentityRef {
            function: b"\x08\x01f",
            version: b"1",
            params: &number.to_be_bytes(),
        },
        digest: &[0; 32],
        lifetime_ms: None,
    };
    interest.encode(frames);
}

#[test]
fn packets_keep_their_order_while_other_threads_hash_their_attachments() {
    const BURST_LENGTH: u64 = 60;
    const PACKET_COUNT: u64 = 40 * BURST_LENGTH;
    create_runtime().unwrap().block_on(async {
        let (reactor, mut peer) = connect_reactor(PacketRecorder::default()).await;
        std::thread::spawn(move || {
            let content = Bytes::from(vec![7; 60_000]);
            for first_number in (0..PACKET_COUNT).step_by(BURST_LENGTH as usize) {
                let mut frames = Vec::new();
                for number in first_number..first_number + BURST_LENGTH {
                    encode_packet(number, &content, &mut frames);
                }
                std::thread::sleep(Duration::from_millis(10));
                peer.write_all(&frames).unwrap();
            }
        });
        let wait = wait_until(&reactor, |recorder| recorder.is_closed);
        tokio::time::timeout(TEST_TIMEOUT, wait).await.unwrap();
        let packets = reactor.inspect(|recorder| recorder.packets.clone());
        assert!((packets.iter().map(|(number, _)| *number)).eq(0..PACKET_COUNT));
        assert!(packets.iter().any(|(_, is_valid)| is_valid.is_some()));
        for (number, is_valid) in packets {
            assert!(is_valid.is_none_or(|is_valid| is_valid == (number % 3 == 0)));
        }
    });
}
