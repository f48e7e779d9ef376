//! A reactor whose connections move between threads at random.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use bytes::Bytes;
use nearfield_transport::{Dialer, IoThreads, Reactor, connect_device, create_runtime, spawn_task};
use nearfield_wire::{Endpoint, FaceId, Frame, Outbox, Peer, Time, tlv};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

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

/// Gives `test` the reactor, the peer's end of a connection, and its face.
fn run_with_connection(test: impl AsyncFnOnce(Reactor<Echo>, TcpStream, FaceId)) {
    create_runtime().unwrap().block_on(async {
        let (dialer, threads) = (
            Dialer::Device(Box::new(|_| None)),
            IoThreads::with_random_placement(),
        );
        let reactor = Reactor::with_io_threads(Echo::default(), dialer, threads);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (stream, attached) = (
            connect_device(&address, None).await.unwrap(),
            reactor.clone(),
        );
        spawn_task(async move { attached.attach(stream, &Peer::new_device("device")).await });
        wait_until(&reactor, |echo| !echo.faces.is_empty()).await;
        let (peer, face) = (
            listener.accept().unwrap().0,
            reactor.inspect(|echo| echo.faces[0]),
        );
        peer.set_nodelay(true).unwrap();
        (tokio::time::timeout(Duration::from_secs(120), test(reactor, peer, face)).await).unwrap();
    });
}

async fn wait_until(reactor: &Reactor<Echo>, condition: impl Fn(&Echo) -> bool) {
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
