//! An idle link between nodes carries keepalives as data, which TCP retransmits.

use std::time::Duration;

use nearfield_transport::{Dialer, LocalNode, Reactor, create_runtime, read_frame};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Endpoint, FaceId, Frame, Outbox, Peer, Role, Time};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

#[derive(Default)]
struct EventRecorder(Vec<&'static str>);

impl Endpoint for EventRecorder {
    fn handle_open(&mut self, _: Time, _: FaceId, _: &Peer, _: &mut impl Outbox) {
        self.0.push("open");
    }

    fn handle_frame(&mut self, _: Time, _: FaceId, _: &Frame, _: &mut impl Outbox) {
        self.0.push("frame");
    }

    fn handle_close(&mut self, _: Time, _: FaceId, _: &mut impl Outbox) {
        self.0.push("close");
    }

    fn handle_timeout(&mut self, _: Time, _: &mut impl Outbox) {}

    fn poll_timeout(&self) -> Option<Time> {
        None
    }
}

#[test]
fn dialer_repeats_its_hello_and_endpoint_receives_no_keepalive() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let node = NodeConfig::new(
        "edge-0".into(),
        Role::Edge,
        "quay".into(),
        "127.0.0.1:1".into(),
        "127.0.0.1:2".into(),
    );
    let context = LocalNode::load(
        node,
        directory.path(),
        None,
        Vec::new(),
        &Default::default(),
        [].into(),
    )?;
    create_runtime()?.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let reactor = Reactor::new(EventRecorder::default(), Dialer::Node(context));
        // The peer echoes each Hello, so it has the dialer's name.
        reactor.with(|_, _, links| links.connect("edge-0", &address));
        let (mut stream, _) = listener.accept().await?;
        let mut frames = Vec::new();
        for _ in 0..3 {
            let frame = read_frame(&mut stream, 1000);
            let frame = tokio::time::timeout(Duration::from_secs(30), frame).await??;
            stream.write_all(&frame).await?;
            frames.push(frame);
        }
        assert!(frames.iter().all(|frame| *frame == frames[0]));
        assert_eq!(reactor.inspect(|recorder| recorder.0.clone()), ["open"]);
        Ok(())
    })
}
