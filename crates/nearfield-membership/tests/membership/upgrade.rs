//! An upgrade, node by node, to a simulated release that adds a field and protocol version 2.

use std::sync::Arc;

use nearfield_membership::*;
use nearfield_wire::{Channel, Packet, encode_message};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, VirtualClock, seconds};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Extended<T> {
    #[serde(flatten)]
    known: T,
    #[serde(default)]
    added: Vec<u64>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum NextMessage {
    Snapshot(Extended<Arc<ClusterMap>>),
    Delta(Extended<Arc<MapDelta>>),
    Evicted(Extended<Incarnation>),
}

fn transmit_message<T: DeserializeOwned>(message: &impl Serialize) -> T {
    let mut frame = Vec::new();
    encode_message(&mut frame, Channel::Control, message);
    let Ok(Packet::Message(channel, payload)) = Packet::parse(&frame) else {
        panic!("{frame:?} is not a message");
    };
    channel.decode_message(payload).unwrap()
}

fn check_added_field<T: Clone>(
    known: T,
    create_current: fn(T) -> ControlMessage,
    create_next: fn(Extended<T>) -> NextMessage,
) {
    let current = create_current(known.clone());
    let [with_value, with_default] = [vec![7], Vec::new()].map(|added| {
        let known = known.clone();
        create_next(Extended { known, added })
    });
    assert_eq!(transmit_message::<ControlMessage>(&with_value), current);
    assert_eq!(transmit_message::<NextMessage>(&current), with_default);
}

#[test]
fn an_added_field_is_ignored_by_this_release_and_defaults_in_the_next() {
    let map = Arc::new(Cluster::start(4, 2).get_map().clone());
    let delta = Arc::new(MapDelta {
        nodes: map.get_nodes().to_vec(),
        copysets: map.get_copysets().to_vec(),
        ..MapDelta::default()
    });
    let incarnation = map[NodeId(1)].get_latest_incarnation();
    check_added_field(map, ControlMessage::Snapshot, NextMessage::Snapshot);
    check_added_field(delta, ControlMessage::Delta, NextMessage::Delta);
    check_added_field(incarnation, ControlMessage::Evicted, NextMessage::Evicted);
}

fn restart_host_with_version(cluster: &mut Cluster, index: usize, version: u32) {
    (cluster.controller).record_protocol_version(&index.to_string(), version);
    cluster.restart_host(index);
    cluster.run_for(seconds(3));
}

/// Returns a cluster of `node_count` nodes, whose leader has version 2 and whose follower `version`.
fn start_upgraded_controller(node_count: usize, version: u32) -> Cluster {
    let mut cluster = Cluster::start(node_count, 3);
    let addresses = ["controller", "follower"].map(|name| (name.to_owned(), format!("{name}:1")));
    (cluster.controller).publish_controllers(cluster.now, addresses.into());
    cluster.controller.set_own_protocol_version(2);
    (cluster.controller).record_protocol_version("follower", version);
    cluster
}

#[test]
fn the_protocol_version_rises_only_after_the_last_node_and_controller() {
    let mut cluster = start_upgraded_controller(3, 1);
    for index in 0..3 {
        restart_host_with_version(&mut cluster, index, 2);
        assert_eq!(cluster.count_claiming_hosts(), 3);
        assert_eq!(cluster.get_map().get_protocol_version(), 1);
    }
    restart_host_with_version(&mut cluster, 0, 1);
    cluster.controller.record_protocol_version("follower", 2);
    cluster.run_for(seconds(2));
    assert_eq!(
        cluster.count_claiming_hosts(),
        3,
        "a node may still go back"
    );
    assert_eq!(cluster.get_map().get_protocol_version(), 1);

    restart_host_with_version(&mut cluster, 0, 3);
    assert_eq!(cluster.get_map().get_protocol_version(), 2);
    for host in &cluster.hosts {
        assert_eq!(host.agent.get_map().unwrap().get_protocol_version(), 2);
    }
}

#[test]
fn a_stopped_node_delays_the_protocol_version_until_its_removal() {
    let mut cluster = start_upgraded_controller(4, 2);
    cluster.stop_hosts(&[3]);
    (0..3).for_each(|index| restart_host_with_version(&mut cluster, index, 2));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.get_map().get_protocol_version(), 1);
    let node = "3".into();
    (cluster.submit_operation(Operation::Remove { node, force: true })).unwrap();
    cluster.run_for(seconds(30));
    assert_eq!(cluster.get_map().get_protocol_version(), 2);
}

#[test]
fn a_node_of_the_earlier_release_cannot_register_after_the_upgrade() {
    let mut cluster = start_upgraded_controller(3, 2);
    (0..3).for_each(|index| restart_host_with_version(&mut cluster, index, 2));
    restart_host_with_version(&mut cluster, 0, 1);
    assert_eq!(cluster.count_claiming_hosts(), 2);
    let problem = cluster.hosts[0].agent.get_map_problem().unwrap();
    assert!(
        problem.contains("version 1") && problem.contains("version 2"),
        "{problem}"
    );
    restart_host_with_version(&mut cluster, 0, 2);
    assert_eq!(cluster.count_claiming_hosts(), 3);
}
