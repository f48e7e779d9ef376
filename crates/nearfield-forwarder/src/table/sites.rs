//! Chooses the site that answers a device's request. Unlike a next hop, the site can change the result.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_wire::binding::{get_own_version, get_site};
use nearfield_wire::config::{NodeConfig, is_valid_label};
use nearfield_wire::link::{DeviceOrigin, FunctionRoute, VersionScope};
use nearfield_wire::{ErrorCode, Failure, Method, Role};

use super::next_hop::{Locality, NextHop};
use super::route::FunctionEntry;

/// What the choice of a site depends on, besides the function.
#[derive(Clone, Copy, Debug, Default)]
pub struct SiteRequest<'a> {
    /// The version that the device names.
    pub pattern: Option<&'a str>,
    /// The device's site, unless it is this router's.
    pub device_site: Option<&'a str>,
    pub method: Method,
    /// This router's site has answered `unavailable`.
    pub has_failed: bool,
}

/// The sites of the cluster file.
#[derive(Debug, Default)]
pub struct SiteList {
    pub own: String,
    pub(super) others: BTreeSet<String>,
    /// The site of each address of the other sites' edge routers.
    sites_by_address: BTreeMap<String, String>,
}

impl SiteList {
    pub fn new(own: &str) -> Self {
        Self {
            own: own.into(),
            ..Self::default()
        }
    }

    pub fn set_nodes(&mut self, nodes: &[NodeConfig]) {
        let remote_nodes = nodes.iter().filter(|node| node.site != self.own);
        self.others = remote_nodes.clone().map(|node| node.site.clone()).collect();
        let addresses = (remote_nodes.filter(|node| node.role == Role::Edge)).flat_map(|edge| {
            [&edge.ndn_address, &edge.http_address]
                .map(|address| (address.clone(), edge.site.clone()))
        });
        self.sites_by_address = addresses.collect();
    }

    /// Returns the site of a device, if it is known to be another than this router's.
    pub fn find_remote_site<'a>(&'a self, origin: DeviceOrigin<'a>) -> Option<&'a str> {
        let url = origin.first_edge_address;
        let address = url
            .split_once("://")
            .map_or(url, |(_, rest)| rest)
            .split('/')
            .next()?;
        let site = origin
            .site
            .or_else(|| Some(self.sites_by_address.get(address)?))?;
        (site != self.own && is_valid_label(site)).then_some(site)
    }

    /// Lists the sites whose functions none of `hops` knows. It is empty if there is no other site.
    pub fn list_unknown_sites(&self, hops: &[&NextHop]) -> Vec<String> {
        let knows_site = |hop: &NextHop, site: &String| {
            let (routes, status) = (&hop.announcement.functions, &hop.announcement.sites);
            match hop.locality {
                _ if !hop.has_announced || hop.is_unreachable || hop.is_expired => false,
                Locality::Direct => {
                    *site == self.own && !routes.iter().any(|route| route.is_unconfirmed)
                }
                Locality::Parent => !status.unknown_sites.contains(site),
                _ => status.site == *site && !status.unknown_sites.contains(site),
            }
        };
        let own = Some(&self.own).filter(|_| !self.others.is_empty());
        (own.into_iter().chain(&self.others))
            .filter(|site| !hops.iter().any(|hop| knows_site(hop, site)))
            .cloned()
            .collect()
    }

    /// Selects among `entries`, which list one function in different sites. Returns `None` if none has
    /// the version.
    ///
    /// A failover goes to the next site in the order of names, so that a repeated call gets the same
    /// result.
    #[inline]
    pub fn select_entry<'a>(
        &self,
        entries: impl Iterator<Item = &'a FunctionEntry> + Clone,
        request: SiteRequest<'_>,
    ) -> Result<Option<&'a FunctionEntry>, Failure> {
        let candidates = (entries.clone())
            .filter_map(|entry| Some((entry, find_scope(&entry.description, request.pattern)?)));
        let Some((first, _)) = candidates.clone().next() else {
            return Ok(None);
        };
        let required_site = (request.pattern.and_then(get_site))
            .or(request.device_site)
            .unwrap_or(&self.own);
        let may_move =
            request.method == Method::Call && request.pattern.and_then(get_site).is_none();
        let is_allowed = |&(entry, scope): &(&FunctionEntry, VersionScope)| match scope {
            VersionScope::Home => true,
            VersionScope::Site => {
                !entry.is_remote() && request.device_site.is_none() && required_site == self.own
            }
            VersionScope::Failover => may_move || entry.description.site == required_site,
        };
        let best = candidates.filter(is_allowed).min_by_key(|(entry, _)| {
            let site = &entry.description.site;
            let has_failed = request.has_failed && !entry.is_remote();
            (entry.is_unserved || has_failed, *site < self.own, site)
        });
        match best {
            Some((entry, VersionScope::Home)) => {
                check_sole_home(entry, entries).map(|()| Some(entry))
            }
            Some((entry, _)) => Ok(Some(entry)),
            None => Err(self.refuse_crossing(&first.description, required_site, request)),
        }
    }

    #[cold]
    fn refuse_crossing(
        &self,
        route: &FunctionRoute,
        required_site: &str,
        request: SiteRequest<'_>,
    ) -> Failure {
        let (function, own) = (&route.function, &self.own);
        let has_failover = find_scope(route, request.pattern) == Some(VersionScope::Failover);
        let (code, message) = match request.device_site {
            _ if has_failover => (
                ErrorCode::Unavailable,
                format!(
                    "no reachable node of site {required_site:.63} has {function}, and only a call that names no site fails over"
                ),
            ),
            Some(site) => (
                ErrorCode::Unavailable,
                format!(
                    "{function} has no `failover`, and the device of site {site} has reached only an edge router of site {own}"
                ),
            ),
            None if required_site != own => (
                ErrorCode::Forbidden,
                format!(
                    "{function} has no `failover`, so a request in site {own} cannot name site {required_site:.63}"
                ),
            ),
            None => (
                ErrorCode::Unavailable,
                format!("no reachable node of site {own} has {function}, which has no `failover`"),
            ),
        };
        Failure::new(code, message)
    }
}

/// Returns the scope of the version that `pattern` names, or `None` if it is not deployed. Without a
/// pattern, a canary that must stay in its site keeps all requests there.
fn find_scope(route: &FunctionRoute, pattern: Option<&str>) -> Option<VersionScope> {
    if let Some(pattern) = pattern {
        route.find_deployed_version(pattern)?;
        return Some(route.get_scope(get_own_version(pattern)));
    }
    let canaries = (route.other_versions.iter()).filter(|other| other.share_ppm > 0);
    let mut scopes = canaries.map(|canary| route.get_scope(&canary.version));
    let canary_scope = scopes.find(|scope| *scope == VersionScope::Site);
    Some(canary_scope.unwrap_or_else(|| route.get_scope(&route.version)))
}

/// Two homes of one version would each run a request, as after the sites of the cluster file were reordered.
fn check_sole_home<'a>(
    home: &FunctionEntry,
    entries: impl Iterator<Item = &'a FunctionEntry>,
) -> Result<(), Failure> {
    let route = &home.description;
    for other in entries.map(|entry| &entry.description) {
        let is_shared = |label: &&str| route.is_home_of(label) && other.is_home_of(label);
        if other.site != route.site
            && let Some(label) = route.list_labels().find(is_shared)
        {
            let message = format!(
                "sites {} and {} are both the `home` of version {label} of {}; retire it in one",
                route.site, other.site, route.function
            );
            return Err(Failure::new(ErrorCode::Unavailable, message));
        }
    }
    Ok(())
}
