//! Decides which nodes run on each host, and gives them names and ports.
//!
//! A node's name ties it to its disk and certificate, so existing nodes never change.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{bail, ensure};
use nearfield_wire::Role;
use nearfield_wire::config::{DEFAULT_SITE, NodeConfig, split_address};

use crate::deploy::hosts::{Host, NODE_ROLES};

const ZONE_ROUTERS_PER_ZONE: usize = 2;
const HTTP_PORT_OFFSET: u16 = 2000;

/// Returns the nodes that the `hosts` of one site call for, on ports that no other site uses.
pub(crate) fn assign_site_nodes(
    mut hosts: Vec<Host>,
    current_nodes: &[NodeConfig],
    dropped_nodes: &[NodeConfig],
    other_site_nodes: &[NodeConfig],
    was_issued: impl Fn(&str) -> bool,
) -> anyhow::Result<Vec<NodeConfig>> {
    let previous_nodes = &add_returning_nodes(&hosts, current_nodes, dropped_nodes);
    check_previous_hosts(&hosts, current_nodes)?;
    // A line with only `zone-router*0` changes none of the host's other roles, which in a new cluster
    // are the default ones.
    for host in (hosts.iter_mut()).filter(|host| host.node_counts.values().all(|count| *count == 0))
    {
        for role in [Role::Edge, Role::Compute] {
            host.node_counts.insert(
                role,
                count_host_nodes(previous_nodes, host, role)
                    .max(usize::from(previous_nodes.is_empty())),
            );
        }
    }
    ensure!(
        !hosts.iter().all(Host::is_witness),
        "the hosts file lists only witnesses"
    );
    let has_listed_controllers =
        (hosts.iter()).any(|host| host.node_counts.contains_key(&Role::Controller));
    let controller_count = match count_controllers(previous_nodes) {
        0 => choose_controller_count(&hosts),
        previous_count => previous_count,
    };
    let mut witness_controller_count = 0;
    for host in hosts.iter_mut().filter(|host| host.is_witness()) {
        witness_controller_count += *host.node_counts.entry(Role::Controller).or_insert(1);
    }
    if !has_listed_controllers {
        let count = controller_count.saturating_sub(witness_controller_count);
        add_default_role(
            hosts.iter_mut().filter(|host| !host.is_witness()).collect(),
            Role::Controller,
            count,
            previous_nodes,
        );
        if witness_controller_count > 0 {
            release_controllers(&mut hosts, count);
        }
    }
    let mut routed_zones = BTreeSet::from_iter(hosts.iter().map(|host| host.zone.clone()));
    routed_zones.retain(|zone| {
        !hosts
            .iter()
            .any(|host| host.zone == *zone && host.is_witness())
    });
    for zone in routed_zones {
        let zone_hosts = hosts.iter_mut().filter(|host| host.zone == zone).collect();
        add_default_role(
            zone_hosts,
            Role::ZoneRouter,
            ZONE_ROUTERS_PER_ZONE,
            previous_nodes,
        );
    }

    let mut nodes = Vec::new();
    for node in previous_nodes {
        let host = hosts.iter_mut().find(|host| is_on_host(node, host));
        if let Some(count @ 1..) = host.and_then(|host| host.node_counts.get_mut(&node.role)) {
            *count -= 1;
            nodes.push(node.clone());
        }
    }

    let mut addresses: HashSet<_> = previous_nodes
        .iter()
        .chain(other_site_nodes)
        .flat_map(|node| [node.ndn_address.clone(), node.http_address.clone()])
        .collect();
    for role in NODE_ROLES {
        // The controllers are a fixed set of names, so a replacement takes over the vacant one.
        let is_controller = role == Role::Controller;
        let named_nodes = if is_controller {
            &nodes
        } else {
            previous_nodes
        };
        let used_names: HashSet<_> = named_nodes.iter().map(|node| node.name.clone()).collect();
        let names = (0..)
            .map(|index| match &*hosts[0].site {
                DEFAULT_SITE => format!("{role}-{index}"),
                site => format!("{role}-{site}-{index}"),
            })
            .filter(|name| !used_names.contains(name) && (is_controller || !was_issued(name)));
        let new_hosts = hosts.iter().flat_map(|host| {
            std::iter::repeat_n(host, host.node_counts.get(&role).copied().unwrap_or(0))
        });
        for (host, name) in new_hosts.zip(names) {
            let ndn_port = get_first_ndn_port(role);
            let [ndn_address, http_address] = [ndn_port, ndn_port + HTTP_PORT_OFFSET]
                .map(|port| allocate_address(&host.address, port, &mut addresses));
            nodes.push(NodeConfig {
                site: host.site.clone(),
                ..NodeConfig::new(name, role, host.zone.clone(), ndn_address, http_address)
            });
        }
    }
    ensure!(
        previous_nodes.is_empty() || count_controllers(&nodes) == controller_count,
        "the cluster has {controller_count} controllers and the hosts file lists {}; the number cannot change{}",
        count_controllers(&nodes),
        if witness_controller_count > 0 {
            ", and a witness host runs one of them"
        } else {
            ""
        }
    );
    // A later run cannot spread them again: the old process would keep running under the same name.
    if !has_listed_controllers
        && count_controllers(previous_nodes) > 0
        && find_controller_majority_host(previous_nodes).is_none()
        && let Some(address) = find_controller_majority_host(&nodes)
    {
        bail!(
            "most controllers would run on {address}, whose loss would then stop them all; add a replacement host \
             in the same edit, or list the `controller` roles to accept that"
        );
    }
    Ok(nodes)
}

/// Returns `current_nodes` and the dropped nodes of each of `hosts` that has no current one.
fn add_returning_nodes(
    hosts: &[Host],
    current_nodes: &[NodeConfig],
    dropped_nodes: &[NodeConfig],
) -> Vec<NodeConfig> {
    let is_listed = |node: &NodeConfig| hosts.iter().any(|host| is_on_host(node, host));
    let mut nodes = current_nodes.to_vec();
    for node in dropped_nodes {
        if current_nodes.is_empty() || !is_listed(node) || has_host_of(current_nodes, node) {
            continue;
        }
        match nodes.iter_mut().find(|other| other.name == node.name) {
            // A controller's name has passed to another host, which keeps it for as long as it is listed.
            Some(other) if node.role == Role::Controller && !is_listed(other) => {
                *other = node.clone()
            }
            None if node.role != Role::Controller => {
                // The order of the zone routers decides which of two dials the other.
                let index = nodes.iter().position(|other| {
                    other.role == node.role
                        && (other.name.len(), &other.name) > (node.name.len(), &node.name)
                });
                nodes.insert(index.unwrap_or(nodes.len()), node.clone());
            }
            _ => {}
        }
    }
    nodes
}

/// Records the `previous_nodes` of each host that `nodes` lack, in place of that host's earlier
/// records. Returns whether there are any.
pub(crate) fn record_dropped_hosts(
    dropped_nodes: &mut Vec<NodeConfig>,
    previous_nodes: &[NodeConfig],
    nodes: &[NodeConfig],
) -> bool {
    let mut records = previous_nodes.to_vec();
    records.retain(|node| !has_host_of(nodes, node));
    dropped_nodes.retain(|node| !has_host_of(&records, node));
    dropped_nodes.splice(..0, records.iter().cloned());
    !records.is_empty()
}

fn has_host_of(nodes: &[NodeConfig], node: &NodeConfig) -> bool {
    (nodes.iter())
        .any(|other| other.site == node.site && get_host_address(other) == get_host_address(node))
}

/// Refuses a hosts file that is probably a mistake.
fn check_previous_hosts(hosts: &[Host], previous_nodes: &[NodeConfig]) -> anyhow::Result<()> {
    let previous_addresses = BTreeSet::from_iter(previous_nodes.iter().map(get_host_address));
    let kept_hosts =
        Vec::from_iter((hosts.iter()).filter(|host| previous_addresses.contains(&*host.address)));
    ensure!(
        !kept_hosts.is_empty() || hosts.len() >= previous_addresses.len(),
        "the hosts file lists none of the cluster's {} hosts; list every host that stays, or pass another --output \
         for a new cluster",
        previous_addresses.len()
    );
    for host in kept_hosts {
        ensure!(
            previous_nodes.iter().any(|node| is_on_host(node, host)),
            "the nodes of {} are not in zone {:?}; to move the host, retire its nodes and then add it again",
            host.address,
            host.zone
        );
    }
    Ok(())
}

/// Returns the address of the host that runs more than half of the controllers.
pub(crate) fn find_controller_majority_host(nodes: &[NodeConfig]) -> Option<&str> {
    let controllers = nodes.iter().filter(|node| node.role == Role::Controller);
    let addresses = Vec::from_iter(controllers.map(get_host_address));
    addresses.iter().copied().find(|address| {
        addresses.iter().filter(|other| *other == address).count() * 2 > addresses.len()
    })
}

/// A host that does not list `role` keeps its nodes of that role. If no host lists it, more are
/// added up to `count`, spread over the zones.
fn add_default_role(
    mut hosts: Vec<&mut Host>,
    role: Role,
    count: usize,
    previous_nodes: &[NodeConfig],
) {
    let is_listed = hosts
        .iter()
        .any(|host| host.node_counts.contains_key(&role));
    let mut zone_counts = HashMap::<String, usize>::new();
    for host in &mut hosts {
        let kept_count = count_host_nodes(previous_nodes, host, role);
        host.node_counts.entry(role).or_insert(kept_count);
        *zone_counts.entry(host.zone.clone()).or_default() += kept_count;
    }
    if is_listed {
        return;
    }
    for _ in zone_counts.values().sum()..count {
        let host = hosts
            .iter_mut()
            .min_by_key(|host| (zone_counts[&host.zone], host.node_counts[&role]))
            .expect("every zone has a host");
        *host.node_counts.entry(role).or_default() += 1;
        *zone_counts.entry(host.zone.clone()).or_default() += 1;
    }
}

/// Leaves `count` controllers outside the witness hosts, which take over the other names. The zone with
/// the most gives one up.
fn release_controllers(hosts: &mut [Host], count: usize) {
    let mut hosts = Vec::from_iter(hosts.iter_mut().filter(|host| !host.is_witness()));
    let get_count = |host: &Host| host.node_counts[&Role::Controller];
    for _ in count..hosts.iter().map(|host| get_count(host)).sum() {
        let mut zone_counts = HashMap::<String, usize>::new();
        for host in &hosts {
            *zone_counts.entry(host.zone.clone()).or_default() += get_count(host);
        }
        let host = (hosts.iter_mut())
            .max_by_key(|host| (zone_counts[&host.zone], get_count(host)))
            .expect("a host has a controller");
        host.node_counts
            .insert(Role::Controller, get_count(host) - 1);
    }
}

pub(crate) fn get_host_address(node: &NodeConfig) -> &str {
    split_address(&node.ndn_address)
        .expect("the cluster file is validated")
        .0
}

fn is_on_host(node: &NodeConfig, host: &Host) -> bool {
    node.zone == host.zone && get_host_address(node) == host.address
}

fn count_host_nodes(nodes: &[NodeConfig], host: &Host, role: Role) -> usize {
    nodes
        .iter()
        .filter(|node| node.role == role && is_on_host(node, host))
        .count()
}

/// In three or four zones, five controllers lose their quorum with a zone and one more host. Nine keep it,
/// if no host needs two.
fn choose_controller_count(hosts: &[Host]) -> usize {
    let zones = BTreeSet::from_iter(hosts.iter().map(|host| &host.zone));
    let is_large = |zone: &&String| hosts.iter().filter(|host| host.zone == **zone).count() >= 3;
    match hosts.len() {
        _ if matches!(zones.len(), 3 | 4) && zones.iter().all(is_large) => 9,
        5.. => 5,
        _ => 3,
    }
}

fn count_controllers(nodes: &[NodeConfig]) -> usize {
    nodes
        .iter()
        .filter(|node| node.role == Role::Controller)
        .count()
}

fn get_first_ndn_port(role: Role) -> u16 {
    match role {
        Role::ZoneRouter => 7400,
        Role::Compute => 7500,
        Role::Witness => 7600,
        Role::Controller => 7700,
        // The port registered for NDN.
        _ => 6363,
    }
}

fn allocate_address(host: &str, first_port: u16, used_addresses: &mut HashSet<String>) -> String {
    let host = if host.contains(':') {
        &format!("[{host}]")
    } else {
        host
    };
    (first_port..=u16::MAX)
        .map(|port| format!("{host}:{port}"))
        .find(|address| used_addresses.insert(address.clone()))
        .expect("a host has fewer listeners than ports")
}

#[cfg(test)]
mod tests {
    use nearfield_membership::{FaultTolerance, LossKind};

    use super::*;
    use crate::deploy::hosts::parse_hosts;
    use crate::deploy::sites::assign_nodes;

    const HOSTS: &str = "a quay\nb quay\nc quay\nd yard\ne yard\nf gate\ng gate\n";

    fn assign_from_text(
        text: &str,
        previous_nodes: &[NodeConfig],
    ) -> anyhow::Result<Vec<NodeConfig>> {
        assign_nodes(parse_hosts(text)?, previous_nodes, &[], |_| false)
    }

    fn list_hosts(nodes: &[NodeConfig], role: Role) -> String {
        nodes
            .iter()
            .filter(|node| node.role == role)
            .map(get_host_address)
            .collect()
    }

    #[test]
    fn default_roles_survive_the_loss_of_any_zone() {
        let nodes = assign_from_text(HOSTS, &[]).unwrap();
        assert_eq!(list_hosts(&nodes, Role::Controller), "abdef");
        assert_eq!(list_hosts(&nodes, Role::ZoneRouter), "abdefg");
        assert_eq!(list_hosts(&nodes, Role::Compute), "abcdefg");
    }

    const ROOMS: &str = "a east\nb east\nc east\nd west\ne west\nf west\n";

    fn survives_any_zone(nodes: &[NodeConfig]) -> bool {
        let tolerance = FaultTolerance::evaluate_nodes(nodes).unwrap();
        tolerance.fatal_losses[&LossKind::Zone].is_none()
    }

    #[test]
    fn a_witness_host_has_one_controller_and_no_router() {
        for text in [
            format!("{ROOMS}w office witness"),
            format!("w witness witness\n{ROOMS}"),
        ] {
            let nodes = assign_from_text(&text, &[]).unwrap();
            let own_nodes = nodes.iter().filter(|node| get_host_address(node) == "w");
            let roles = Vec::from_iter(own_nodes.map(|node| node.role));
            assert_eq!(roles, [Role::Controller, Role::Witness]);
            assert!(survives_any_zone(&nodes));
            assert_eq!(assign_from_text(&text, &nodes).unwrap(), nodes);
        }
    }

    #[test]
    fn a_witness_that_joins_two_rooms_takes_a_controller_from_the_room_with_more() {
        let before = assign_from_text(ROOMS, &[]).unwrap();
        assert!(
            FaultTolerance::evaluate_nodes(&before)
                .unwrap()
                .lacks_witness
        );
        assert!(!survives_any_zone(&before));
        let after = assign_from_text(&format!("{ROOMS}w office witness"), &before).unwrap();
        assert!(survives_any_zone(&after));
        let dropped = before.iter().filter(|node| !after.contains(node));
        assert_eq!(
            Vec::from_iter(dropped.map(|node| node.role)),
            [Role::Controller]
        );
    }

    #[test]
    fn dropping_zone_routers_changes_no_other_node() {
        for (hosts, edited_hosts) in [
            (
                "a quay\nb quay\nc quay",
                "a quay zone-router*0\nb quay\nc quay",
            ),
            (
                "b quay\nc quay\nd quay\na quay zone-router\ne quay zone-router",
                "b quay\nc quay\nd quay\na quay zone-router*0\ne quay zone-router",
            ),
        ] {
            let mut expected = assign_from_text(hosts, &[]).unwrap();
            let nodes = assign_from_text(edited_hosts, &expected).unwrap();
            expected.retain(|node| node.name != "zone-router-0");
            assert_eq!(nodes, expected);
            assert_eq!(assign_from_text(edited_hosts, &nodes).unwrap(), expected);
        }
    }

    #[test]
    fn a_new_cluster_gives_the_default_roles_to_a_host_without_zone_routers() {
        let nodes =
            assign_from_text("a quay zone-router*0\nb quay zone-router\nc quay", &[]).unwrap();
        assert_eq!(list_hosts(&nodes, Role::Compute), "ac");
    }

    #[test]
    fn replacing_a_host_changes_no_other_node() {
        let before = assign_from_text(HOSTS, &[]).unwrap();
        let after = assign_from_text(
            &format!("h yard\n{}", HOSTS.replace("e yard\n", "")),
            &before,
        )
        .unwrap();

        let (added, kept): (Vec<_>, Vec<_>) =
            after.iter().partition(|node| get_host_address(node) == "h");
        assert_eq!(
            kept,
            Vec::from_iter(before.iter().filter(|node| get_host_address(node) != "e"))
        );
        let added_names = Vec::from_iter(added.iter().map(|node| &*node.name));
        assert_eq!(
            added_names,
            ["controller-3", "zone-router-6", "compute-7", "edge-7"]
        );
    }

    /// Both routers may be running, since `init` cannot know which of its runs were installed.
    #[test]
    fn a_returning_host_leaves_the_zone_router_that_has_replaced_its_own() {
        let first = assign_from_text(HOSTS, &[]).unwrap();
        let second = assign_from_text(&HOSTS.replace("g gate\n", ""), &first).unwrap();
        let mut dropped_nodes = Vec::new();
        record_dropped_hosts(&mut dropped_nodes, &first, &second);
        let assign_with_dropped = |text: &str, nodes: &[NodeConfig]| {
            assign_nodes(parse_hosts(text).unwrap(), nodes, &dropped_nodes, |_| false).unwrap()
        };
        let third = assign_with_dropped(HOSTS, &second);
        assert_eq!(list_hosts(&third, Role::ZoneRouter), "abdefgf");
        assert!(first.iter().chain(&second).all(|node| third.contains(node)));

        let hosts = HOSTS.replace("f gate", "f gate edge compute zone-router");
        let fourth = assign_with_dropped(&hosts, &third);
        assert!(fourth.len() == first.len() && first.iter().all(|node| fourth.contains(node)));
    }

    #[test]
    fn three_zones_of_three_hosts_get_a_controller_on_each() {
        let lines = ('a'..='i').zip(["quay", "yard", "gate"].iter().cycle());
        let hosts = String::from_iter(lines.map(|(host, zone)| format!("{host} {zone}\n")));
        let nodes = assign_from_text(&hosts, &[]).unwrap();
        assert_eq!(list_hosts(&nodes, Role::Controller), "abcdefghi");
    }

    #[test]
    fn the_number_of_controllers_cannot_change() {
        let before = assign_from_text(HOSTS, &[]).unwrap();
        let error = assign_from_text(&format!("{HOSTS}h gate controller"), &before).unwrap_err();
        assert!(error.to_string().contains("has 5 controllers"), "{error}");
    }
}
