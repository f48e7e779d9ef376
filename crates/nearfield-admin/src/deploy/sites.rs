//! Lays out each site as a cluster of its own, on hosts that sites may share.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use nearfield_daemon::config::ClusterConfig;
use nearfield_membership::function::FunctionScope;
use nearfield_wire::config::{DEFAULT_SITE, NodeConfig};

use crate::deploy::hosts::Host;
use crate::deploy::layout::assign_site_nodes;

/// Returns the nodes that `hosts` call for. `was_issued` says whether any node ever had a name.
///
/// Existing sites keep their order, because the first is the default `home`.
pub(crate) fn assign_nodes(
    hosts: Vec<Host>,
    current_nodes: &[NodeConfig],
    dropped_nodes: &[NodeConfig],
    was_issued: impl Fn(&str) -> bool,
) -> anyhow::Result<Vec<NodeConfig>> {
    let mut sites = Vec::new();
    let current_sites = current_nodes.iter().map(|node| &node.site);
    for site in current_sites.chain(hosts.iter().map(|host| &host.site)) {
        if !sites.contains(&site) {
            sites.push(site);
        }
    }
    // A forgotten prefix must not create a site. An existing cluster's lines may stay as they are.
    if sites.len() > 1
        && current_nodes.iter().all(|node| node.site != DEFAULT_SITE)
        && let Some(Host { address, zone, .. }) = hosts.iter().find(|host| !host.has_site_prefix)
    {
        bail!("the host {address} has no site, as others do; write its zone as SITE/{zone}");
    }
    let mut nodes = Vec::new();
    for &site in &sites {
        let site_hosts = Vec::from_iter(hosts.iter().filter(|host| host.site == *site).cloned());
        ensure!(
            !site_hosts.is_empty(),
            "the hosts file lists no host of the cluster's site {site:?}. A site keeps its name, so write its zones \
             as {site}/ZONE. To remove a site, first delete its [[node]] tables from the cluster file"
        );
        let (own_nodes, mut other_nodes): (Vec<_>, Vec<_>) =
            (current_nodes.iter().cloned()).partition(|node| node.site == *site);
        let (own_dropped_nodes, other_dropped_nodes): (Vec<_>, Vec<_>) =
            (dropped_nodes.iter().cloned()).partition(|node| node.site == *site);
        // A dropped node may return, and then needs its ports.
        other_nodes.extend(other_dropped_nodes.into_iter().chain(nodes.clone()));
        match assign_site_nodes(
            site_hosts,
            &own_nodes,
            &own_dropped_nodes,
            &other_nodes,
            &was_issued,
        ) {
            Ok(site_nodes) => nodes.extend(site_nodes),
            Err(error) if sites.len() > 1 => bail!("site {site}: {error}"),
            Err(error) => return Err(error),
        }
    }
    Ok(nodes)
}

/// Fails if an installed function of `previous` has another home in `config`.
pub(crate) fn check_homes(previous: &ClusterConfig, config: &ClusterConfig) -> anyhow::Result<()> {
    let list_homes = |config: &ClusterConfig| {
        let default_home = config.list_sites()[0];
        let functions =
            (config.functions.iter()).filter(|other| other.scope == FunctionScope::Home);
        BTreeMap::from_iter(functions.map(|function| {
            let home = function.home.as_deref().unwrap_or(default_home);
            (function.name.to_string(), home.to_owned())
        }))
    };
    let homes = list_homes(config);
    for (name, previous_home) in list_homes(previous) {
        ensure!(
            homes.get(&name).is_none_or(|home| *home == previous_home)
                || !config.list_sites().contains(&&*previous_home),
            "the home of {name} is site {previous_home}, and its saved results cannot move. Keep \
             `home = {previous_home:?}`, or give them up: remove the function, run `init`, retire it with --force, and \
             then add a new version"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use nearfield_wire::Role;

    use super::*;
    use crate::deploy::hosts::parse_hosts;

    const HOSTS: &str = "a quay\nb yard\nc gate\n";

    fn assign_from_text(text: &str, nodes: &[NodeConfig]) -> anyhow::Result<Vec<NodeConfig>> {
        assign_nodes(parse_hosts(text)?, nodes, &[], |_| false)
    }

    #[test]
    fn a_new_site_on_the_same_hosts_gets_every_role_and_changes_no_other_node() {
        let before = assign_from_text(HOSTS, &[]).unwrap();
        let text = format!("a east/quay\nb east/yard\nc east/gate\n{HOSTS}");
        let after = assign_from_text(&text, &before).unwrap();
        let (kept, added) = after.split_at(before.len());
        assert_eq!(kept, before);
        let list_roles = |nodes: &[NodeConfig]| Vec::from_iter(nodes.iter().map(|node| node.role));
        assert_eq!(list_roles(added), list_roles(kept));
        assert!(added.iter().all(|node| node.site == "east"));
        let edge = added.iter().find(|node| node.role == Role::Edge).unwrap();
        assert_eq!([&edge.name, &edge.ndn_address], ["edge-east-0", "a:6364"]);
        let keys =
            (after.iter()).flat_map(|node| [&node.name, &node.ndn_address, &node.http_address]);
        assert_eq!(HashSet::<_>::from_iter(keys).len(), 3 * after.len());
        assert_eq!(assign_from_text(&text, &after).unwrap(), after);
    }

    #[test]
    fn a_forgotten_prefix_creates_no_site() {
        let error = assign_from_text("a west/quay\nb west/yard\nc gate", &[]).unwrap_err();
        assert!(error.to_string().contains("SITE/gate"), "{error}");
        assign_from_text("a west/quay\nb west/yard\nc main/gate", &[]).unwrap();
    }

    #[test]
    fn a_site_keeps_its_name() {
        let before = assign_from_text(HOSTS, &[]).unwrap();
        let error = assign_from_text(&HOSTS.replace(' ', " west/"), &before).unwrap_err();
        assert!(error.to_string().contains("main/ZONE"), "{error}");
        let after = assign_from_text(&HOSTS.replace(' ', " main/"), &before).unwrap();
        assert_eq!(after, before);
    }
}
