//! No reply comes from other code than the version that its edge router has resolved.
//!
//! Each compute node switches at random between two maps that give version 1 of a function different
//! code. Unlike real forks, the nodes keep their leases, their disks and their links to each other. Real
//! routers with caches are in front of them. The routers would refuse a function whose routes conflict,
//! so they get the latest routes from every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nearfield_executor::propose_versions;
use nearfield_forwarder::{
    CallOptions, Forwarder, ForwarderConfig, LocalEvent, LocalFace, LocalRequest, Params,
};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{ControlMessage, Function, FunctionVersion, MapDelta};
use nearfield_wire::harness::{Input, Network};
use nearfield_wire::link::{Announcement, LinkMessage};
use nearfield_wire::{Endpoint, Method, Packet, Peer, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::*;
use crate::host::list_functions;

const EDGE: usize = ROUTER + 1;
const SEED_COUNT: u64 = 40;
const STEP_COUNT: u64 = 150;

/// Returns the declaration of version 1 with the code `code_index`.
fn declare_code(code_index: usize) -> FunctionConfig {
    FunctionConfig {
        command: vec![format!("code-{code_index}")],
        ..list_functions().remove(0)
    }
}

/// The function has `code_index` further versions, by which the test tells the edge router's routes apart.
fn create_function(code_index: usize, is_qualified: bool) -> Function {
    let version = propose_versions(&[declare_code(code_index)])
        .remove(0)
        .version;
    let marker = FunctionVersion {
        version: "marker".into(),
        ..version.clone()
    };
    Function {
        bare_digests: BTreeSet::from_iter((!is_qualified).then_some(version.digest)),
        versions: [version, marker][..=code_index].into(),
        ..Function::default()
    }
}

struct ForkedCluster {
    cluster: Cluster,
    is_qualified: bool,
    /// Links the routers and, under their own indexes, the compute nodes.
    network: Network,
    routers: BTreeMap<usize, Forwarder<()>>,
    /// The last announcement of each compute node, by its index.
    announcements: BTreeMap<usize, Announcement>,
    device: LocalFace,
    /// The function index of code 0 on each node. That of code 1 follows it.
    first_function_indexes: Vec<usize>,
    /// The node index and the ID of each execution that has ended.
    ended_executions: BTreeSet<(usize, u64)>,
    /// By token: the codes that the edge router has resolved the label to while the request was pending.
    resolved_codes: BTreeMap<u64, BTreeSet<usize>>,
    result_count: usize,
    wrong_result_count: usize,
}

impl ForkedCluster {
    fn new(is_qualified: bool) -> Self {
        let (mut cluster, mut network) = (Cluster::with_slots(4), Network::default());
        let get_peer = |index| match index {
            ROUTER => Peer::new_node("router", Role::ZoneRouter, "quay"),
            EDGE => Peer::new_node("edge", Role::Edge, "quay"),
            _ => Peer::new_node(get_name(index), Role::Compute, "quay"),
        };
        let mut routers = BTreeMap::from([ROUTER, EDGE].map(|index| {
            let peer = get_peer(index);
            let config = ForwarderConfig::new(&peer.name, &peer.zone, peer.role);
            (index, Forwarder::new(config, ()))
        }));
        for (index, peer) in [
            (ROUTER, 0),
            (ROUTER, 1),
            (ROUTER, 2),
            (ROUTER, EDGE),
            (EDGE, ROUTER),
        ] {
            let (router, face) = (routers.get_mut(&index), network.ensure_face(index, peer));
            (router.unwrap()).handle_open(cluster.now, face, &get_peer(peer), &mut network);
        }
        cluster.router_frames = Some(Vec::new());
        let first_function_indexes = Vec::from_iter(cluster.hosts.iter_mut().map(|host| {
            let indexes = [0, 1].map(declare_code).map(|config| {
                let digest = config.compute_digest(None);
                let index = host.node.install_version(config, digest);
                host.node.set_offered(index, true, &mut host.out);
                index
            });
            indexes[0]
        }));
        let device = (routers.get_mut(&EDGE).unwrap()).open_local(&Peer::new_device("crane"));
        let mut forked = Self {
            cluster,
            is_qualified,
            network,
            routers,
            announcements: BTreeMap::new(),
            device,
            first_function_indexes,
            ended_executions: BTreeSet::new(),
            resolved_codes: BTreeMap::new(),
            result_count: 0,
            wrong_result_count: 0,
        };
        (0..NODE_COUNT).for_each(|node_index| forked.set_code(node_index, 0));
        forked.advance_time(20);
        forked
    }

    fn set_code(&mut self, node_index: usize, code_index: usize) {
        let host = &mut self.cluster.hosts[node_index];
        let function = create_function(code_index, self.is_qualified);
        let delta = MapDelta {
            version: host.node.get_agent().get_map().unwrap().get_version() + 1,
            functions: [(PLAIN.into(), function.into())].into(),
            ..MapDelta::default()
        };
        host.push_control_message(&ControlMessage::Delta(delta.into()));
    }

    fn send_request(&mut self, token: u64, number: u32, options: CallOptions<'_>) {
        let identity = create_plain_identity(number);
        let request = LocalRequest {
            token,
            function: PLAIN,
            params: Params::Encoded(identity.as_ref().params),
            blobs: Vec::new(),
            started_at: self.cluster.now,
            timeout: Duration::from_secs(2),
            reports_progress: false,
            options,
        };
        self.resolved_codes.insert(token, BTreeSet::new());
        let edge = self.routers.get_mut(&EDGE).unwrap();
        let reply = edge.submit(self.cluster.now, self.device, request, &mut self.network);
        self.check_replies(reply.map(|reply| LocalEvent::Reply { token, reply }));
    }

    /// Ends the node's executions, each with the index of its code as the result.
    fn finish_executions(&mut self, node_index: usize) {
        let host = &mut self.cluster.hosts[node_index];
        for execution in &host.executions {
            if self.ended_executions.insert((node_index, execution.id)) {
                let code_index = execution.function_index - self.first_function_indexes[node_index];
                let result = ExecutionResult::Result(vec![code_index as u8].into());
                let executor = host.node.get_executor_mut().unwrap();
                executor.handle_execution_ended(
                    self.cluster.now,
                    execution.id,
                    result,
                    &mut host.out,
                );
            }
        }
    }

    /// Passes `frame` on. The routes of an announcement replace those of every node.
    fn send_to_router(&mut self, source: usize, frame: Vec<u8>) {
        let message = match Packet::parse(&frame).unwrap() {
            Packet::Message(_, payload) => LinkMessage::decode(payload).ok(),
            _ => None,
        };
        let Some(LinkMessage::Announcement(latest)) = message else {
            return self.network.send_to_node(source, ROUTER, frame);
        };
        self.announcements.insert(source, latest.clone());
        for (&node_index, announcement) in &mut self.announcements {
            announcement.functions = latest.functions.clone();
            let mut frame = Vec::new();
            LinkMessage::Announcement(announcement.clone()).encode(&mut frame);
            self.network.send_to_node(node_index, ROUTER, frame);
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.cluster.advance_time(1);
            let now = self.cluster.now;
            for (source, frame) in std::mem::take(self.cluster.router_frames.as_mut().unwrap()) {
                self.send_to_router(source, frame);
            }
            for router in self.routers.values_mut() {
                router.handle_timeout(now, &mut self.network);
                router.handle_batch_end(now, &mut self.network);
            }
            while let Some(delivery) = self.network.pop_input(|_| true) {
                let Input::Frame(frame) = delivery.input else {
                    panic!("a router has closed a link");
                };
                match self.routers.get_mut(&delivery.receiver) {
                    Some(router) => {
                        router.handle_frame(now, delivery.face, &frame.into(), &mut self.network);
                        router.handle_batch_end(now, &mut self.network);
                    }
                    None => self.cluster.hosts[delivery.receiver]
                        .push_frame(ROUTER, |buffer| buffer.extend(frame)),
                }
                self.check_replies(None);
            }
        }
    }

    fn check_replies(&mut self, immediate_reply: Option<LocalEvent>) {
        let edge = self.routers.get_mut(&EDGE).unwrap();
        let mut routes = edge.list_functions().into_iter();
        let route = routes.find(|route| route.function.to_string() == PLAIN);
        for codes in self.resolved_codes.values_mut() {
            codes.extend(route.as_ref().map(|route| route.other_versions.len()));
        }
        for event in immediate_reply
            .into_iter()
            .chain(std::iter::from_fn(|| edge.poll_local_event()))
        {
            if let LocalEvent::Reply {
                token,
                reply: Ok(result),
            } = event
            {
                assert_eq!(&*result.version, "1");
                let codes = self.resolved_codes.remove(&token).unwrap();
                self.result_count += 1;
                self.wrong_result_count += usize::from(!codes.contains(&result.content[0].into()));
            }
        }
    }
}

fn run_seed(seed: u64, is_qualified: bool) -> ForkedCluster {
    let (mut forked, mut rng) = (
        ForkedCluster::new(is_qualified),
        SmallRng::seed_from_u64(seed),
    );
    for token in 0..STEP_COUNT {
        let node_index = rng.random_range(0..NODE_COUNT);
        match rng.random_range(0..8) {
            0 => forked.set_code(node_index, rng.random_range(0..2)),
            1..4 => forked.finish_executions(node_index),
            _ => {
                let options = CallOptions {
                    method: [Method::Call, Method::Lookup][usize::from(rng.random_ratio(1, 4))],
                    version: rng.random::<bool>().then_some("1"),
                    ..CallOptions::default()
                };
                forked.send_request(token, rng.random_range(0..12), options);
            }
        }
        forked.advance_time(rng.random_range(1..10));
    }
    forked
}

#[test]
fn every_result_comes_from_the_code_that_the_edge_router_has_resolved() {
    for seed in 0..SEED_COUNT {
        let forked = run_seed(seed, true);
        assert!(forked.result_count >= 10, "seed {seed} has few results");
        assert_eq!(forked.wrong_result_count, 0, "seed {seed}");
    }
}

#[test]
fn bare_labels_return_results_of_other_code() {
    assert!((0..SEED_COUNT).any(|seed| run_seed(seed, false).wrong_result_count > 0));
}
