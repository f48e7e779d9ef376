use std::time::Duration;

use nearfield_transport::{Dialer, Reactor, create_runtime, spawn_task};
use nearfield_wire::{
    ChunkedData, Content, Data, Endpoint, FaceId, Frame, IdentityRef, Outbox, Peer, Signature,
    Time, tlv,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::yield_now;

#[derive(Default)]
struct Echo {
    faces: Vec<FaceId>,
    timeout: Option<Time>,
    events: Vec<&'static str>,
}

impl Endpoint for Echo {
    fn handle_open(&mut self, _: Time, face: FaceId, _: &Peer, _: &mut impl Outbox) {
        self.faces.push(face);
    }

    fn handle_frame(&mut self, _: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        self.events.push("frame");
        out.send(face, |buffer| buffer.extend_from_slice(frame));
    }

    fn handle_close(&mut self, _: Time, _: FaceId, _: &mut impl Outbox) {
        self.events.push("close");
    }

    fn handle_timeout(&mut self, now: Time, _: &mut impl Outbox) {
        assert!(now >= self.timeout.take().unwrap());
        self.events.push("timeout");
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.timeout
    }
}

fn run_with_reactor(test: impl AsyncFnOnce(Reactor<Echo>)) {
    create_runtime().unwrap().block_on(async {
        let reactor = Reactor::new(Echo::default(), Dialer::Device(Box::new(|_| None)));
        tokio::time::timeout(Duration::from_secs(60), test(reactor))
            .await
            .unwrap();
    });
}

async fn wait_until(reactor: &Reactor<Echo>, condition: impl Fn(&Echo) -> bool) {
    while !reactor.inspect(&condition) {
        yield_now().await;
    }
}

/// The pipe holds 16 bytes, so any larger frame blocks until the test reads.
async fn attach_pipe(reactor: &Reactor<Echo>) -> (DuplexStream, FaceId) {
    let (client, server) = tokio::io::duplex(16);
    let (index, attached) = (reactor.inspect(|echo| echo.faces.len()), reactor.clone());
    spawn_task(async move { attached.attach(server, &Peer::new_device("device")).await });
    wait_until(reactor, |echo| echo.faces.len() > index).await;
    (client, reactor.inspect(|echo| echo.faces[index]))
}

fn create_frame(fill: u8, length: usize) -> Vec<u8> {
    let mut frame = Vec::new();
    tlv::write_element(&mut frame, 6, &vec![fill; length]);
    frame
}

async fn expect_bytes(stream: &mut DuplexStream, expected: &[u8]) {
    let mut received = vec![0; expected.len()];
    stream.read_exact(&mut received).await.unwrap();
    assert_eq!(received, expected);
}

#[test]
fn blocked_face_delays_no_other_and_small_frames_overtake_bulk() {
    run_with_reactor(async |reactor| {
        let (mut slow, slow_face) = attach_pipe(&reactor).await;
        let (mut fast, _) = attach_pipe(&reactor).await;
        for fill in [1, 2] {
            reactor.with(|_, _, links| {
                links.send_bulk(slow_face, |buffer| buffer.extend(create_frame(fill, 500)))
            });
        }
        fast.write_all(&create_frame(9, 4)).await.unwrap();
        expect_bytes(&mut fast, &create_frame(9, 4)).await;
        reactor
            .with(|_, _, links| links.send(slow_face, |buffer| buffer.extend(create_frame(3, 4))));
        expect_bytes(
            &mut slow,
            &[
                create_frame(1, 500),
                create_frame(3, 4),
                create_frame(2, 500),
            ]
            .concat(),
        )
        .await;
    });
}

#[test]
fn small_frame_overtakes_a_queued_chunked_packet_but_never_splits_one() {
    let content = bytes::Bytes::from(vec![5; 300_000]);
    let data = Data {
        token: &[],
        load: None,
        trace: None,
        name: &[],
        identity: IdentityRef {
            function: &[],
            version: &[],
            params: &[],
        },
        content: Content::Inline(&content),
    };
    let mut packet = Vec::new();
    data.encode(&mut packet, Signature::DigestSha256);
    run_with_reactor(async |reactor| {
        let (mut client, face) = attach_pipe(&reactor).await;
        for _ in 0..2 {
            let chunked = ChunkedData::new(data, content.clone());
            reactor.with(|_, _, links| links.send_chunked(face, chunked));
        }
        expect_bytes(&mut client, &packet[..100]).await;
        reactor.with(|_, _, links| links.send(face, |buffer| buffer.extend(create_frame(3, 4))));
        expect_bytes(
            &mut client,
            &[&packet[100..], &create_frame(3, 4), &packet].concat(),
        )
        .await;
        assert_eq!(reactor.with(|_, _, links| links.get_queued_bytes(face)), 0);
    });
}

#[test]
fn lazy_frame_arrives_alone_and_close_writes_the_queue() {
    run_with_reactor(async |reactor| {
        let (mut client, face) = attach_pipe(&reactor).await;
        for fill in [1, 2] {
            reactor.with(|_, _, links| {
                links.send_lazy(face, |buffer| buffer.extend(create_frame(fill, 4)))
            });
            expect_bytes(&mut client, &create_frame(fill, 4)).await;
        }
        reactor.with(|_, _, links| {
            links.send(face, |buffer| buffer.extend(create_frame(3, 4)));
            links.close(face);
        });
        let mut remainder = Vec::new();
        client.read_to_end(&mut remainder).await.unwrap();
        assert_eq!(remainder, create_frame(3, 4));
        assert_eq!(reactor.inspect(|echo| echo.events.clone()), ["close"]);
    });
}

#[test]
fn input_that_arrived_during_a_pause_precedes_the_timeout() {
    run_with_reactor(async |reactor| {
        let (mut client, server) = std::os::unix::net::UnixStream::pair().unwrap();
        server.set_nonblocking(true).unwrap();
        let server = tokio::net::UnixStream::from_std(server).unwrap();
        let attached = reactor.clone();
        spawn_task(async move { attached.attach(server, &Peer::new_device("device")).await });
        wait_until(&reactor, |echo| !echo.faces.is_empty()).await;

        reactor.with(|echo, now, _| echo.timeout = Some(now + Duration::from_millis(1)));
        std::thread::sleep(Duration::from_millis(5));
        std::io::Write::write_all(&mut client, &create_frame(1, 4)).unwrap();
        wait_until(&reactor, |echo| echo.events.len() == 2).await;
        assert_eq!(
            reactor.inspect(|echo| echo.events.clone()),
            ["frame", "timeout"]
        );
    });
}

#[test]
fn backlog_of_several_buffers_is_counted_and_keeps_its_order() {
    run_with_reactor(async |reactor| {
        let (mut stream, face) = attach_pipe(&reactor).await;
        let frames = Vec::from_iter((0..50).map(|fill| create_frame(fill, 60_000)));
        let expected = frames.concat();
        reactor.with(|_, _, out| {
            for frame in &frames {
                out.send(face, |buffer| buffer.extend_from_slice(frame));
            }
            assert_eq!(out.get_queued_bytes(face), expected.len());
        });
        expect_bytes(&mut stream, &expected).await;
        reactor.with(|_, _, out| assert_eq!(out.get_queued_bytes(face), 0));
    });
}

#[test]
fn incomplete_frames_of_one_device_leave_memory_for_another() {
    run_with_reactor(async |reactor| {
        let attach_device = |name| {
            let ((client, server), attached) = (tokio::io::duplex(64 << 10), reactor.clone());
            spawn_task(async move { attached.attach(server, &Peer::new_device(name)).await });
            client
        };
        let mut streams = [(); 16].map(|()| attach_device("stalled"));
        let frame = create_frame(1, 16 << 20);
        for stream in &mut streams {
            stream
                .write_all(&frame[..frame.len() - 1000])
                .await
                .unwrap();
        }
        let (mut stream, frame) = (attach_device("other"), create_frame(2, 2 << 20));
        stream.write_all(&frame).await.unwrap();
        expect_bytes(&mut stream, &frame[..10]).await;
    });
}
