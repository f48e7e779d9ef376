//! Compares the losses that `init` and `status` call survivable with what whole engines do.

use std::collections::BTreeSet;

use nearfield_membership::{FaultTolerance, LossKind, NodeDescriptor};
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;

use crate::harness::{Call, Cluster};

const REQUESTS: std::ops::Range<u32> = 0..40;

/// Returns a node for each character of `layout`. Spaces separate the zones. A digit is a compute node
/// on the zone's host of that number, and `w` a witness.
pub fn parse_layout(layout: &str) -> Vec<NodeConfig> {
    let nodes = (layout.split(' ').enumerate())
        .flat_map(|(zone, hosts)| hosts.chars().map(move |host| (zone, host)));
    Vec::from_iter(nodes.enumerate().map(|(index, (zone, host))| {
        let role = if host == 'w' {
            Role::Witness
        } else {
            Role::Compute
        };
        let address = format!("{zone}-{host}:{}", index + 1);
        NodeConfig::new(
            index.to_string(),
            role,
            zone.to_string(),
            address.clone(),
            address,
        )
    }))
}

pub fn start_layout(nodes: &[NodeConfig]) -> Cluster {
    let mut cluster = Cluster::start_nodes(nodes.iter().map(NodeDescriptor::from).collect());
    cluster.run_for_millis(2000);
    cluster
}

/// The harness has no routers and its controller never fails, so each zone and three others get them.
fn evaluate_layout(members: &[NodeConfig]) -> FaultTolerance {
    let mut nodes = members.to_vec();
    let zones = members.iter().map(|node| node.zone.clone());
    for zone in BTreeSet::from_iter(zones.chain(["x", "y", "z"].map(String::from))) {
        for (index, role) in [Role::Controller, Role::ZoneRouter, Role::Edge]
            .repeat(3)
            .into_iter()
            .enumerate()
        {
            let address = format!("other-{zone}-{index}:1");
            nodes.push(NodeConfig::new(
                String::new(),
                role,
                zone.clone(),
                address.clone(),
                address,
            ));
        }
    }
    FaultTolerance::evaluate_nodes(&nodes).unwrap()
}

/// Lists the indexes of the lost nodes, for each distinct loss of `kind`.
fn list_losses(nodes: &[NodeConfig], kind: LossKind) -> BTreeSet<Vec<usize>> {
    let get_host = |node: &NodeConfig| node.ndn_address.split(':').next().map(String::from);
    let pairs = (nodes.iter()).flat_map(|first| nodes.iter().map(move |second| (first, second)));
    BTreeSet::from_iter(pairs.map(|(first, second)| {
        Vec::from_iter((0..nodes.len()).filter(|index| {
            kind != LossKind::Host && nodes[*index].zone == first.zone
                || kind != LossKind::Zone && get_host(&nodes[*index]) == get_host(second)
        }))
    }))
}

fn survives_loss(nodes: &[NodeConfig], lost_nodes: &[usize]) -> bool {
    let mut cluster = start_layout(nodes);
    cluster.expect_outcomes(Call::Claim, 0, REQUESTS);
    cluster.run_for_millis(100);
    lost_nodes.iter().for_each(|node| cluster.kill_node(*node));
    cluster.run_for_millis(15_000);
    let map = cluster.get_map();
    let is_serving = map.count_unavailable_shards() == 0
        && (map.iter_records())
            .all(|record| !lost_nodes.contains(&record.incarnation.node.to_index()));
    if is_serving {
        let is_reader =
            |node: &usize| nodes[*node].role == Role::Compute && !lost_nodes.contains(node);
        let reader = (0..nodes.len()).find(is_reader).unwrap();
        cluster.expect_outcomes(Call::Lookup, reader, REQUESTS);
        cluster.expect_outcomes(Call::Claim, reader, REQUESTS.end..2 * REQUESTS.end);
    }
    is_serving
}

macro_rules! check_layouts {
    ($($name:ident: $layout:literal, $survived_count:literal;)*) => {$(
        #[test]
        fn $name() {
            check_layout($layout, $survived_count);
        }
    )*};
}

/// The layout must survive every loss of the first `survived_count` kinds, in the report and on the
/// engines, and must fail one loss of the next kind in both.
fn check_layout(layout: &str, survived_count: usize) {
    let nodes = parse_layout(layout);
    let report = evaluate_layout(&nodes);
    for (index, (kind, example)) in report
        .fatal_losses
        .iter()
        .enumerate()
        .take(survived_count + 1)
    {
        assert_eq!(example.is_none(), index < survived_count, "{report}");
        let losses = list_losses(&nodes, *kind);
        let fatal_loss = losses.iter().find(|lost| !survives_loss(&nodes, lost));
        assert_eq!(
            fatal_loss.is_none(),
            example.is_none(),
            "{fatal_loss:?}: {report}"
        );
    }
}

check_layouts! {
    two_nodes: "0 0", 0;
    two_nodes_and_a_witness: "0 0 w", 0;
    one_room: "0123", 1;
    one_room_with_two_nodes_on_each_host: "001122", 1;
    one_room_with_three_nodes_on_each_host: "000111222", 0;
    two_rooms: "012 012", 1;
    two_rooms_of_two_and_a_witness: "01 01 w", 2;
    two_rooms_of_three_and_a_witness: "012 012 w", 2;
    two_rooms_of_eight_and_a_witness: "01234567 01234567 w", 2;
    rooms_that_differ_by_one_and_a_witness: "0123 012 w", 2;
    rooms_that_differ_by_two_and_a_witness: "01234 012 w", 1;
    rooms_that_differ_by_two_and_two_witnesses: "01234 012 ww", 2;
    three_zones_of_one: "0 0 0", 2;
    three_zones_of_two: "01 01 01", 2;
    three_zones_of_three: "012 012 012", 3;
    three_unequal_zones: "0123 012 012", 3;
    one_zone_with_most_nodes: "01234 0 01", 1;
    four_zones_of_two: "01 01 01 01", 3;
    five_zones_of_one: "0 0 0 0 0", 3;
}
