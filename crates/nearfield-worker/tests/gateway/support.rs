//! A gateway whose edge routers and function process are sockets of the test.

use std::rc::Rc;
use std::time::Duration;

use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_transport::create_runtime;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::link::{FunctionRoute, VersionRoute};
use nearfield_wire::{IdentityRef, Lineage, Role};
use nearfield_worker::gateway::{Edges, Endpoint, Gateway, ParentRun};
use tokio::net::{TcpListener, TcpStream};

pub const CALLEE: &str = "/child";
pub const EXECUTION_ID: u64 = 1;
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Fixture {
    pub gateway: Rc<Gateway>,
    /// Each is one edge router's NDN listener and its HTTP listener.
    pub edges: [TcpListener; 2],
    pub endpoint: Endpoint,
}

pub fn describe_edge(listener: &TcpListener) -> NodeConfig {
    let address = listener.local_addr().unwrap().to_string();
    NodeConfig::new(
        "edge".into(),
        Role::Edge,
        "a".into(),
        address.clone(),
        address,
    )
}

/// Runs `test` during a run that is bound to version 1 of the callee.
pub fn run_test(test: impl AsyncFnOnce(&Fixture)) {
    create_runtime().unwrap().block_on(async {
        let bind_listener = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let edges = [bind_listener().await, bind_listener().await];
        let nodes = edges.iter().map(describe_edge).collect();
        let gateway = Gateway::new(
            Edges {
                nodes,
                credentials: None,
            },
            None,
        );
        let endpoint = Endpoint::open(&gateway).unwrap();
        let fixture = Fixture {
            gateway,
            edges,
            endpoint,
        };
        fixture.begin_run("1");
        let outcome = tokio::time::timeout(TEST_TIMEOUT, test(&fixture)).await;
        outcome.expect("the test has timed out");
    });
}

impl Fixture {
    pub fn begin_run(&self, callee_version: &str) {
        let mut config = FunctionConfig::new("/parent".parse().unwrap(), "1", FunctionKind::Worker);
        config.calls = [CALLEE.parse().unwrap()].into();
        let mut route = FunctionRoute::new(CALLEE.parse().unwrap(), "1");
        route.other_versions.push(VersionRoute {
            version: "2".into(),
            class: route.class,
            cost: Some(0),
            share_ppm: 500_000,
        });
        let version = format!("1,{CALLEE}@{callee_version}");
        let (lineage, blobs) = (Lineage::default(), std::iter::empty());
        let run = ParentRun::new(&config, version.as_bytes(), lineage, &[route], blobs);
        let identity = IdentityRef {
            function: config.name.as_bytes(),
            version: version.as_bytes(),
            params: b"\xa0",
        };
        self.gateway
            .begin_run([(EXECUTION_ID, identity.to_identity())], run);
        self.endpoint.set_execution(EXECUTION_ID);
    }

    /// Ends the run, and returns why its error would not be saved.
    pub fn end_run(&self) -> Option<String> {
        Some(self.gateway.end_execution(EXECUTION_ID)?.description)
    }

    #[track_caller]
    pub fn assert_unsettled(&self, expected_text: &str) {
        let description = self.end_run().expect("the run's error would be saved");
        assert!(description.contains(expected_text), "{description}");
    }

    /// No watchdog observes the run, so a slow test counts as paused. That reason is checked last.
    #[track_caller]
    pub fn assert_calls_settled(&self) {
        assert_eq!(self.end_run().filter(|text| !text.contains("paused")), None);
    }

    /// Connects to the address at `index` in the function's environment variable `name`.
    pub async fn connect_function(&self, name: &str, index: usize) -> TcpStream {
        let mut variables = self.endpoint.get_variables().iter();
        let (_, addresses) = variables.find(|variable| variable.0 == name).unwrap();
        let address = addresses.to_str().unwrap().split(',').nth(index).unwrap();
        TcpStream::connect(address).await.unwrap()
    }
}
