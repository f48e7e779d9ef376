//! Reads the hosts file.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use nearfield_wire::Role;
use nearfield_wire::config::{DEFAULT_SITE, is_valid_label};

use crate::deploy::rows::split_rows;

pub(crate) const NODE_ROLES: [Role; 5] = [
    Role::Controller,
    Role::ZoneRouter,
    Role::Compute,
    Role::Edge,
    Role::Witness,
];
const MAX_NODES_PER_ROLE: usize = 500;
/// A node's name includes its site, and has at most 63 characters.
const MAX_SITE_LENGTH: usize = 40;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Host {
    /// A lowercase DNS name, or an IP address without brackets.
    pub address: String,
    pub site: String,
    /// Whether the line names the site.
    pub has_site_prefix: bool,
    pub zone: String,
    pub node_counts: BTreeMap<Role, usize>,
}

impl Host {
    pub fn is_witness(&self) -> bool {
        self.node_counts.contains_key(&Role::Witness)
    }
}

pub(crate) fn read_hosts(path: &Path) -> anyhow::Result<Vec<Host>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    parse_hosts(&text).map_err(|error| anyhow!("{}:{error}", path.display()))
}

/// Each error starts with its line number.
pub(crate) fn parse_hosts(text: &str) -> anyhow::Result<Vec<Host>> {
    let mut hosts = Vec::new();
    for (line_number, fields) in split_rows(text)? {
        let fields = Vec::from_iter(fields.iter().map(String::as_str));
        hosts.push(parse_host(&fields, &hosts).map_err(|error| anyhow!("{line_number}: {error}"))?);
    }
    ensure!(
        !hosts.is_empty(),
        "1: the file lists no host; write one `HOST ZONE [ROLE]...` per line"
    );
    Ok(hosts)
}

fn parse_host(fields: &[&str], earlier_hosts: &[Host]) -> anyhow::Result<Host> {
    let [address, zone, ref roles @ ..] = *fields else {
        bail!(
            "expected `HOST ZONE [ROLE]...`, but found only {:?}",
            fields.concat()
        );
    };
    let address = parse_address(address)?;
    let has_site_prefix = zone.contains('/');
    let (site, zone) = zone.split_once('/').unwrap_or((DEFAULT_SITE, zone));
    ensure!(
        is_valid_label(site) && site.len() <= MAX_SITE_LENGTH,
        "zone: the site {site:?} must be 1 to {MAX_SITE_LENGTH} ASCII letters, digits and inner hyphens"
    );
    ensure!(
        (earlier_hosts.iter()).all(|host| host.address != address || host.site != site),
        "host: {address} is listed twice; put all its roles on one line"
    );
    ensure!(
        parse_role(zone).is_err() || zone == Role::Witness.as_str() && !roles.is_empty(),
        "zone: {zone:?} is a role, so the host or the zone is missing"
    );
    ensure!(
        is_valid_label(zone),
        "zone: {zone:?} must be 1 to 63 ASCII letters, digits and inner hyphens"
    );
    let mut node_counts = BTreeMap::new();
    for field in roles {
        let (role, count) = parse_role(field)?;
        ensure!(
            node_counts.insert(role, count).is_none(),
            "roles: {role} is listed twice; write {role}*2 for two nodes"
        );
    }
    if node_counts.is_empty() {
        node_counts.extend([(Role::Edge, 1), (Role::Compute, 1)]);
    }
    let host = Host {
        address,
        site: site.into(),
        has_site_prefix,
        zone: zone.into(),
        node_counts,
    };
    check_witness_zone(&host, earlier_hosts)?;
    Ok(host)
}

/// A witness that fails together with compute nodes breaks no tie.
fn check_witness_zone(host: &Host, earlier_hosts: &[Host]) -> anyhow::Result<()> {
    let zone_hosts = (earlier_hosts.iter().chain([host]))
        .filter(|other| other.site == host.site && other.zone == host.zone);
    let has_role = |role| (zone_hosts.clone()).any(|host| host.node_counts.contains_key(&role));
    let serving_role = [Role::Compute, Role::Edge, Role::ZoneRouter]
        .into_iter()
        .find(|role| has_role(*role));
    if let Some(role) = serving_role.filter(|_| has_role(Role::Witness)) {
        bail!(
            "roles: zone {:?} has both witness and {role} nodes; a witness needs a zone of its own, at a third location",
            host.zone
        );
    }
    Ok(())
}

fn parse_address(field: &str) -> anyhow::Result<String> {
    if let Ok(ip) = field.trim_matches(['[', ']']).parse::<IpAddr>() {
        ensure!(
            !ip.is_unspecified(),
            "host: other nodes cannot connect to {ip}"
        );
        return Ok(ip.to_string());
    }
    let name = field.strip_suffix('.').unwrap_or(field);
    let is_dns_name = name.split('.').all(is_valid_label)
        && name.contains(|character: char| character.is_ascii_alphabetic());
    ensure!(
        is_dns_name,
        "host: {field:?} must be a DNS name or an IP address, without a port"
    );
    Ok(name.into())
}

fn parse_role(field: &str) -> anyhow::Result<(Role, usize)> {
    let (name, count) = field.split_once('*').unwrap_or((field, "1"));
    let role = NODE_ROLES.into_iter().find(|role| role.as_str() == name);
    // A host keeps its zone routers unless its line has a count.
    let min_count = usize::from(role != Some(Role::ZoneRouter));
    let count = count
        .parse()
        .ok()
        .filter(|count| (min_count..=MAX_NODES_PER_ROLE).contains(count));
    role.zip(count).with_context(|| {
        format!("roles: {field:?} must be edge, zone-router, compute, controller or witness, optionally with a count from *1 to *{MAX_NODES_PER_ROLE}")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_and_spreadsheet_exports_give_the_same_hosts() {
        let expected = [
            Host {
                address: "a.example".into(),
                site: DEFAULT_SITE.into(),
                has_site_prefix: false,
                zone: "quay".into(),
                node_counts: [(Role::Edge, 4), (Role::Controller, 1)].into(),
            },
            Host {
                address: "fd00::1".into(),
                site: DEFAULT_SITE.into(),
                has_site_prefix: false,
                zone: "yard".into(),
                node_counts: [(Role::Edge, 1), (Role::Compute, 1)].into(),
            },
        ];
        for text in [
            "rack,Roles,Zone,Host\nrack #2,\"edge*4\ncontroller\",quay,a.example\n3,,yard,fd00::1",
            "host zone roles\na.example quay edge*4,controller\nfd00::1 yard",
            "# The port\na.example  quay edge*4 controller # rack 2\n\nfd00::1\tyard",
            "sep=;\r\nHost;Zone;Roles\r\nA.example.;Quay;\"edge*4, controller\"\r\n;;\r\n[FD00:0::1];Yard;\r\n",
        ] {
            assert_eq!(parse_hosts(text).unwrap(), expected);
        }
    }

    #[test]
    fn errors_name_the_line_and_the_column() {
        for (text, expected) in [
            ("", "1: the file lists no host"),
            ("a quay\nb", "2: expected `HOST ZONE"),
            ("a quay\n\na yard", "3: host: a is listed twice"),
            ("a x/quay\na x/yard", "2: host: a is listed twice"),
            ("a /quay", "1: zone: the site \"\""),
            ("a x/y/quay", "1: zone: \"y/quay\""),
            ("a,,edge", "1: zone: \"edge\" is a role"),
            ("a quay_1", "1: zone: \"quay_1\""),
            ("10.0.0.256 quay", "1: host: \"10.0.0.256\""),
            ("../a quay", "1: host: \"../a\""),
            ("a quay router", "1: roles: \"router\""),
            ("a witness", "1: zone: \"witness\" is a role"),
            (
                "a quay\nb quay witness",
                "2: roles: zone \"quay\" has both witness and compute",
            ),
            (
                "a gate witness edge",
                "1: roles: zone \"gate\" has both witness and edge",
            ),
            ("a quay edge*0", "1: roles: \"edge*0\""),
            (
                "host,zone,services\na,quay,edge",
                "1: the header has no roles column",
            ),
            ("a,quay,\"edge\nb yard\"", "1: a quoted field"),
            ("# The port\nhost,zone\n\n\na,quay\n\nb,", "7: zone: \"\""),
            (
                "Port machines\nhost,zone\na,quay",
                "2: the header must come first",
            ),
        ] {
            let message = parse_hosts(text).unwrap_err().to_string();
            assert!(message.starts_with(expected), "{text:?} gave {message:?}");
        }
    }
}
