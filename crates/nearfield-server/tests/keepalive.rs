//! An idle link between nodes carries keepalives as data, which TCP retransmits.

use std::time::Duration;

use nearfield_config::NodeArguments;
use nearfield_server::{Dialer, NodeContext, Reactor, create_runtime, read_frame};
use nearfield_wire::{Endpoint, FaceId, Outbox, Peer, Role, Time};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

const CLUSTER_FILE: &str = r#"
data_directory = "data"

[[node]]
name = "edge-0"
role = "edge"
zone = "quay"
ndn_address = "127.0.0.1:1"
http_address = "127.0.0.1:2"

[[node]]
name = "zone-router-0"
role = "zone-router"
zone = "quay"
ndn_address = "127.0.0.1:3"
http_address = "127.0.0.1:4"

[[node]]
name = "compute-0"
role = "compute"
zone = "quay"
ndn_address = "127.0.0.1:5"
http_address = "127.0.0.1:6"

[[node]]
name = "controller-0"
role = "controller"
zone = "quay"
ndn_address = "127.0.0.1:7"
http_address = "127.0.0.1:8"
"#;

#[derive(Default)]
struct EventRecorder(Vec<&'static str>);

impl Endpoint for EventRecorder {
    fn handle_open(&mut self, _: Time, _: FaceId, _: &Peer, _: &mut impl Outbox) {
        self.0.push("open");
    }

    fn handle_frame(&mut self, _: Time, _: FaceId, _: &[u8], _: &mut impl Outbox) {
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
    let (config, node) = (directory.path().join("cluster.toml"), "edge-0".into());
    std::fs::write(&config, CLUSTER_FILE)?;
    let context = NodeContext::load(&NodeArguments { config, node }, &[Role::Edge])?;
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
