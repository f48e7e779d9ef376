//! Chooses the site that answers a device's request. Unlike a next hop, the site can change the result.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_wire::binding::{get_own_version, get_site};
use nearfield_wire::config::{NodeConfig, is_valid_label};
use nearfield_wire::link::{DeviceOrigin, FunctionRoute, VersionScope};
use nearfield_wire::{ErrorCode, Failure, Method, Role};

use super::next_hop::{Locality, NextHop};
use super::route::FunctionEntry;

/// The site of a device whose first edge router has an unknown address. It is no valid name.
const UNKNOWN_SITE: &str = "?";

/// What the choice of a site depends on, besides the function.
#[derive(Clone, Copy, Debug)]
pub struct SiteRequest<'a> {
    /// The version that the device names.
    pub pattern: Option<&'a str>,
    /// The device's site, unless it is this router's.
    pub device_site: Option<&'a str>,
    pub method: Method,
    /// This router's site has answered `unavailable`.
    pub has_failed: bool,
    /// This router had every activation of its site when the request arrived.
    pub has_fresh_versions: bool,
}

/// What the device's site has deployed of a function, which decides whether a request may leave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SitePolicy {
    /// The scope of the named version there, or else that of the active one.
    Scope(VersionScope),
    NoVersion,
    Unknown,
}

/// The sites of the cluster file.
#[derive(Debug, Default)]
pub struct SiteList {
    pub own: String,
    pub(super) others: BTreeSet<String>,
    /// The site of each address of an edge router.
    sites_by_address: BTreeMap<String, String>,
    /// The addresses that the cluster file lacks, each with the site that its edge router or an earlier file has stated.
    stated_addresses: BTreeSet<(String, String)>,
    /// The sites whose list of functions no next hop has at present.
    silent_sites: Vec<String>,
    /// The sites whose list this router has had at some time.
    heard_sites: BTreeSet<String>,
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
        self.others = remote_nodes.map(|node| node.site.clone()).collect();
        let addresses = (nodes.iter().filter(|node| node.role == Role::Edge)).flat_map(|edge| {
            [&edge.ndn_address, &edge.http_address]
                .map(|address| (address.clone(), edge.site.clone()))
        });
        let previous = std::mem::replace(&mut self.sites_by_address, addresses.collect());
        // Devices may still list a retired edge router first.
        let has_site = |site: &String| *site == self.own || self.others.contains(site);
        (self.stated_addresses).extend(previous.into_iter().filter(|(_, site)| has_site(site)));
        (self.stated_addresses).retain(|(address, _)| !self.sites_by_address.contains_key(address));
    }

    /// Returns the site of a device, unless it is known to be this router's.
    pub fn find_remote_site<'a>(&'a self, origin: DeviceOrigin<'a>) -> Option<&'a str> {
        let url = origin.first_edge_address;
        let address = url
            .split_once("://")
            .map_or(url, |(_, rest)| rest)
            .split('/')
            .next()?;
        let site = (origin.site.filter(|site| is_valid_label(site)))
            .or_else(|| self.find_address_site(address))
            .or((!self.others.is_empty()).then_some(UNKNOWN_SITE))?;
        (site != self.own).then_some(site)
    }

    fn find_address_site(&self, address: &str) -> Option<&str> {
        let mut stated = (self.stated_addresses.iter()).filter(|(other, _)| other == address);
        match (
            self.sites_by_address.get(address),
            stated.next(),
            stated.next(),
        ) {
            (Some(site), ..) | (None, Some((_, site)), None) => Some(site),
            _ => None,
        }
    }

    /// Records the site of an edge router's `address`, and returns whether that is new.
    pub fn add_stated_address(&mut self, address: &str, site: &str) -> bool {
        !self.sites_by_address.contains_key(address)
            && is_valid_label(site)
            && self.stated_addresses.insert((address.into(), site.into()))
    }

    pub fn iter_stated_addresses(&self) -> impl Iterator<Item = (&str, &str)> {
        (self.stated_addresses.iter()).map(|(address, site)| (&**address, &**site))
    }

    /// Returns whether `site` is in neither the cluster file nor `entries`, as after its renaming.
    pub fn is_former_site<'a>(
        &self,
        site: &str,
        mut entries: impl Iterator<Item = &'a FunctionEntry>,
    ) -> bool {
        site != self.own
            && !self.others.contains(site)
            && !entries.any(|entry| entry.is_listed && entry.description.site == site)
    }

    /// Takes the next `hops`, and the sites for which they list any function.
    pub(super) fn update_silent_sites(&mut self, hops: &[&NextHop], listed_sites: &BTreeSet<&str>) {
        let mut silent_sites = self.list_unknown_sites(hops);
        silent_sites.retain(|site| !listed_sites.contains(&**site));
        let sites = (self.others.iter()).chain([&self.own]);
        (self.heard_sites).extend(sites.filter(|site| !silent_sites.contains(site)).cloned());
        self.silent_sites = silent_sites;
    }

    pub(super) fn is_silent(&self, site: &str) -> bool {
        self.silent_sites.iter().any(|silent| silent == site)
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

    /// Selects among `entries`, which are those of one function in different sites. Returns `None` if none
    /// lists the version.
    ///
    /// A failover goes to the next site in the order of names, so that a repeated call gets the same
    /// result.
    #[inline]
    pub fn select_entry<'a>(
        &self,
        entries: impl Iterator<Item = &'a FunctionEntry> + Clone,
        request: SiteRequest<'_>,
    ) -> Result<Option<&'a FunctionEntry>, Failure> {
        let listed_entries = entries.clone().filter(|entry| entry.is_listed);
        let candidates = (listed_entries.clone())
            .filter_map(|entry| Some((entry, find_scope(&entry.description, request.pattern)?)));
        let Some((first, _)) = candidates.clone().next() else {
            return Ok(None);
        };
        let is_allowed = |&candidate: &(&FunctionEntry, VersionScope)| {
            let is_allowed_from = |site| self.may_answer(candidate, entries.clone(), site, request);
            match request.device_site {
                Some(UNKNOWN_SITE) => {
                    (self.others.iter().chain([&self.own])).all(|site| is_allowed_from(site))
                }
                site => is_allowed_from(site.unwrap_or(&self.own)),
            }
        };
        let best = candidates.filter(is_allowed).min_by_key(|(entry, _)| {
            let site = &entry.description.site;
            let has_failed = request.has_failed && !entry.is_remote();
            (entry.is_unserved || has_failed, *site < self.own, site)
        });
        match best {
            Some((entry, VersionScope::Home)) => {
                check_sole_home(entry, listed_entries).map(|()| Some(entry))
            }
            Some((entry, _)) => Ok(Some(entry)),
            None => {
                let device_site = request.device_site.unwrap_or(&self.own);
                let policy = self.find_policy(entries, device_site, request);
                Err(self.refuse_crossing(&first.description, policy, request))
            }
        }
    }

    /// Returns whether the site of `entry`, where the version has `scope`, may answer a device of `device_site`.
    #[inline]
    fn may_answer<'a>(
        &self,
        (entry, scope): (&FunctionEntry, VersionScope),
        entries: impl Iterator<Item = &'a FunctionEntry> + Clone,
        device_site: &str,
        request: SiteRequest<'_>,
    ) -> bool {
        let route = &entry.description;
        let named_site = request.pattern.and_then(get_site);
        let may_move = request.method == Method::Call && named_site.is_none();
        let is_required = route.site == named_site.unwrap_or(device_site);
        match scope {
            VersionScope::Site => is_required && route.site == device_site && !entry.is_remote(),
            VersionScope::Failover if !is_required && !may_move => false,
            VersionScope::Home if request.pattern.is_some() => true,
            _ if route.site == device_site => true,
            _ => match self.find_policy(entries.clone(), device_site, request) {
                SitePolicy::Scope(VersionScope::Site) => false,
                SitePolicy::Scope(VersionScope::Home) => request.pattern.is_some(),
                SitePolicy::Scope(VersionScope::Failover) => may_move || is_required,
                // A site without a version of its own follows the home, also while that is unreachable.
                SitePolicy::NoVersion => {
                    let is_home = |other: &FunctionEntry| {
                        !other.is_removed
                            && find_scope(&other.description, None) == Some(VersionScope::Home)
                    };
                    scope == VersionScope::Home
                        || request.pattern.is_some()
                        || !entries.into_iter().any(is_home)
                }
                // A home lists a site-scoped version before any other site has one.
                SitePolicy::Unknown => scope == VersionScope::Home && route.scopes.is_empty(),
            },
        }
    }

    /// A site that is silent keeps its last policy, since a failover exists for that case.
    #[inline]
    fn find_policy<'a>(
        &self,
        mut entries: impl Iterator<Item = &'a FunctionEntry>,
        site: &str,
        request: SiteRequest<'_>,
    ) -> SitePolicy {
        let entry = entries.find(|entry| entry.description.site == site && !entry.is_removed);
        let scope = entry.and_then(|FunctionEntry { description, .. }| {
            find_scope(description, request.pattern).or_else(|| find_scope(description, None))
        });
        // An activation in this router's site does not wait for a router that is cut off.
        let is_known = match site == self.own {
            true => request.has_fresh_versions && !self.is_silent(site),
            false => self.heard_sites.contains(site),
        };
        match scope {
            Some(scope) => SitePolicy::Scope(scope),
            None if is_known => SitePolicy::NoVersion,
            None => SitePolicy::Unknown,
        }
    }

    #[cold]
    fn refuse_crossing(
        &self,
        route: &FunctionRoute,
        policy: SitePolicy,
        request: SiteRequest<'_>,
    ) -> Failure {
        let (function, own) = (&route.function, &self.own);
        let device_site = request.device_site.unwrap_or(own);
        let required_site = (request.pattern.and_then(get_site)).unwrap_or(device_site);
        let scope = find_scope(route, request.pattern);
        let has_failover = policy == SitePolicy::Scope(VersionScope::Failover)
            && (scope != Some(VersionScope::Site) || required_site == device_site)
            || policy == SitePolicy::NoVersion && scope == Some(VersionScope::Failover);
        let (code, message) = match request.device_site {
            Some(UNKNOWN_SITE) => (
                ErrorCode::Unavailable,
                format!(
                    "{function} depends on the device's site, but the device has not reached its first edge router, whose address this one does not know; write it as the cluster file does"
                ),
            ),
            _ if policy == SitePolicy::Unknown && scope != Some(VersionScope::Site) => (
                ErrorCode::Unavailable,
                format!(
                    "no node of site {device_site} has confirmed that requests for {function} may leave that site"
                ),
            ),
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

/// Returns the site and the label of the home's version that follows `label` in the order of names.
pub fn find_next_home_version<'a>(
    entries: impl Iterator<Item = &'a FunctionEntry>,
    label: Option<&str>,
) -> Option<(&'a FunctionEntry, &'a str)> {
    (entries.filter(|entry| !entry.is_removed))
        .flat_map(|entry| (entry.description.list_labels()).map(move |own| (entry, own)))
        .filter(|(entry, own)| Some(*own) > label && entry.description.is_home_of(own))
        .min_by_key(|(_, own)| *own)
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
