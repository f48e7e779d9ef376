//! The forwarding information base, rebuilt from the next hops' announcements.

use std::collections::BTreeSet;
use std::rc::Rc;

use hashbrown::{HashMap, HashSet};
use nearfield_wire::binding::{
    RouteTable, get_binding, get_own_version, get_site, is_within_size_limit, replace_site,
};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::limits::{MAX_VERSION_BYTES, SHARD_COUNT};
use nearfield_wire::link::{
    Announcement, FunctionRoute, RouteKey, VERSION_TTL, VersionScope, ZoneLoad,
};
use nearfield_wire::{ErrorCode, Failure, FunctionName, NameError, Shard, Time};
use smallvec::SmallVec;

use super::bound_targets::BoundTargets;
use super::forks::{
    AnnouncedRoute, list_disputed_functions, remove_overruled_routes, summarize_routes,
};
use super::next_hop::{HopIndex, Locality, NextHop};
use super::removals::{remove_outdated_routes, remove_routes_of_empty_site};
pub use super::route::Route;
use super::route::{FULL_SHARE, FunctionEntry, find_cost, find_share};
use super::sites::{SiteList, SiteRequest, find_next_home_version};
use super::target::Target;
use super::window::Window;

#[derive(Debug, Default)]
pub struct Fib {
    hops: Vec<Option<NextHop>>,
    /// Routes are never removed, because pending entries refer to them by index.
    routes: Vec<Route>,
    functions: Vec<FunctionEntry>,
    /// Each function's entries, one for each site. This router's site comes first.
    function_indexes: HashMap<FunctionName, SmallVec<[usize; 2]>>,
    pub sites: SiteList,
    /// The functions for which this router cannot tell the current routes from a fork's.
    /// They are not listed.
    disputed_functions: Vec<(String, FunctionName)>,
    /// Whether one next hop overrules another's route, or would if that one were silent.
    has_overruled_routes: bool,
    bound_targets: BoundTargets,
    /// The same keys as text, so that an HTTP call parses no name.
    names: HashMap<String, FunctionName>,
    /// The next hops that replicate each shard.
    replicas: Vec<SmallVec<[HopIndex; 4]>>,
    /// The FIB has every activation of its site that had completed by this time.
    confirmed_at: Option<Time>,
    /// That confirmation was of a site without functions.
    is_confirmed_empty: bool,
    /// Describes this router's zone.
    zone_load: ZoneLoad,
}

impl Fib {
    pub fn new(site: &str) -> Self {
        Self {
            sites: SiteList::new(site),
            ..Self::default()
        }
    }

    /// Takes the sites from `nodes`, which are all those of the cluster file.
    pub fn set_nodes(&mut self, nodes: &[NodeConfig]) {
        self.sites.set_nodes(nodes);
        self.rebuild();
    }

    pub fn add_hop(&mut self, hop: NextHop) -> HopIndex {
        let index = self
            .hops
            .iter()
            .position(Option::is_none)
            .unwrap_or_else(|| {
                self.hops.push(None);
                self.hops.len() - 1
            });
        self.hops[index] = Some(hop);
        HopIndex(index as u32)
    }

    pub fn remove_hop(&mut self, index: HopIndex) {
        self.replace_shards(index, &[]);
        self.hops[index.0 as usize] = None;
        self.rebuild();
    }

    /// Returns whether the next hop has withdrawn a function.
    pub fn set_announcement(&mut self, index: HopIndex, announcement: Announcement) -> bool {
        self.replace_shards(index, &announcement.shards);
        let [previous, current] =
            [&self.get_hop(index).announcement, &announcement].map(|listing| {
                let routes = listing.functions.iter();
                HashSet::<usize>::from_iter(
                    routes.filter_map(|route| self.find_index(route.get_key())),
                )
            });
        for function_index in previous.symmetric_difference(&current) {
            self.functions[*function_index].is_withdrawn = previous.contains(function_index);
        }
        let is_remote = announcement.sites.site != self.sites.own;
        let hop = self.get_hop_mut(index);
        if is_remote && matches!(hop.locality, Locality::Sibling | Locality::OtherZone) {
            hop.locality = Locality::OtherSite;
        }
        (hop.announcement, hop.has_announced) = (announcement, true);
        self.rebuild();
        !previous.is_subset(&current)
    }

    pub fn lists_withdrawn_function(&self, hop: &NextHop) -> bool {
        (hop.announcement.functions.iter()).any(|route| self.is_withdrawn(route))
    }

    fn is_withdrawn(&self, route: &FunctionRoute) -> bool {
        (self.find_index(route.get_key())).is_some_and(|index| self.functions[index].is_withdrawn)
    }

    fn find_index(&self, (site, function): RouteKey<'_>) -> Option<usize> {
        let mut indexes = self.function_indexes.get(function)?.iter().copied();
        indexes.find(|index| self.functions[*index].description.site == site)
    }

    /// Iterates over the sites in which `function` is or was listed.
    #[inline]
    fn iter_entries(&self, function: &[u8]) -> impl Iterator<Item = &FunctionEntry> + Clone {
        let indexes = self.function_indexes.get(function);
        (indexes.map_or(&[][..], |indexes| indexes).iter()).map(|index| &self.functions[*index])
    }

    /// Ignores the routes to withdrawn functions through the next hops that satisfy `is_expired`, and
    /// returns whether that is a change.
    pub fn set_expired_hops(&mut self, is_expired: impl Fn(&NextHop) -> bool) -> bool {
        self.set_hop_flags(is_expired, |hop| &mut hop.is_expired)
    }

    /// Likewise for all routes through the next hops that satisfy `is_unreachable`.
    pub fn set_unreachable_hops(&mut self, is_unreachable: impl Fn(&NextHop) -> bool) -> bool {
        self.set_hop_flags(is_unreachable, |hop| &mut hop.is_unreachable)
    }

    fn set_hop_flags(
        &mut self,
        compute_flag: impl Fn(&NextHop) -> bool,
        get_flag: impl Fn(&mut NextHop) -> &mut bool,
    ) -> bool {
        let mut has_change = false;
        for (_, hop) in self.iter_hops_mut() {
            let flag = compute_flag(hop);
            has_change |= std::mem::replace(get_flag(hop), flag) != flag;
        }
        if has_change {
            self.rebuild();
        }
        has_change
    }

    /// Only a responsive compute node overrules a fork's routes, and only a responsive zone router
    /// decides a failover.
    pub fn handle_suspicion_change(&mut self) {
        if self.has_overruled_routes || !self.disputed_functions.is_empty() || self.has_sites() {
            self.rebuild();
        }
    }

    /// Lets the lease of `index` count again, if it has answered a probe that was sent after the conflict.
    pub fn confirm_lease(&mut self, index: HopIndex, sent_at: Time) -> bool {
        let hop = self.get_hop_mut(index);
        let is_change = hop.is_lease_doubted && Some(sent_at) >= hop.lease_checked_at;
        if is_change {
            hop.is_lease_doubted = false;
            self.rebuild();
        }
        is_change
    }

    #[inline]
    pub fn has_sites(&self) -> bool {
        !self.sites.others.is_empty()
    }

    /// Lists the sites whose functions this router does not know. With `is_direct_only`, it counts only
    /// its compute nodes.
    pub fn list_unknown_sites(&self, is_direct_only: bool) -> Vec<String> {
        let hops = self.iter_hops().map(|(_, hop)| hop);
        let hops = hops.filter(|hop| !is_direct_only || hop.locality == Locality::Direct);
        self.sites.list_unknown_sites(&Vec::from_iter(hops))
    }

    /// Fails if `function` is disputed in any site.
    fn check_dispute(&self, function: &[u8]) -> Result<(), Failure> {
        let mut functions = self.disputed_functions.iter();
        let Some((_, function)) = functions.find(|(_, name)| name.as_bytes() == function) else {
            return Ok(());
        };
        let message = format!(
            "forks of the cluster map disagree on the versions of {function}; run `nearfield status`"
        );
        Err(Failure::new(ErrorCode::Unavailable, message))
    }

    /// Lists the conflicting routes of each disputed function, so that receivers detect the dispute too.
    /// With `is_direct_only`, it omits the adopted description, which routers would echo to each other.
    pub fn list_disputed_routes(&self, is_direct_only: bool) -> Vec<FunctionRoute> {
        let list_routes = |(site, function): &(String, FunctionName)| {
            let key = (&**site, function);
            let announced = (self.iter_hops())
                .filter(|(_, hop)| !is_direct_only || hop.locality == Locality::Direct)
                .flat_map(|(_, hop)| &hop.announcement.functions)
                .filter(|route| route.get_key() == key);
            let adopted =
                (self.find_description(key).filter(|_| !is_direct_only)).map(|description| {
                    FunctionRoute {
                        is_unconfirmed: true,
                        ..description.clone()
                    }
                });
            summarize_routes(announced.chain(&adopted))
        };
        self.disputed_functions
            .iter()
            .flat_map(list_routes)
            .collect()
    }

    #[inline]
    pub fn get_hop(&self, index: HopIndex) -> &NextHop {
        self.hops[index.0 as usize]
            .as_ref()
            .expect("the next hop's face is open")
    }

    #[inline]
    pub fn get_hop_mut(&mut self, index: HopIndex) -> &mut NextHop {
        self.hops[index.0 as usize]
            .as_mut()
            .expect("the next hop's face is open")
    }

    #[inline]
    pub fn iter_hops(&self) -> impl Iterator<Item = (HopIndex, &NextHop)> {
        iter_hops(&self.hops)
    }

    pub fn iter_hops_mut(&mut self) -> impl Iterator<Item = (HopIndex, &mut NextHop)> {
        (0..)
            .zip(&mut self.hops)
            .filter_map(|(index, hop)| Some((HopIndex(index), hop.as_mut()?)))
    }

    #[inline]
    pub fn parse_function_name(&self, text: &str) -> Result<FunctionName, NameError> {
        self.names
            .get(text)
            .map_or_else(|| text.parse(), |name| Ok(name.clone()))
    }

    /// Finds a function that some next hop lists for `remote_site`, or else for this router's site.
    #[inline]
    pub fn find_function(
        &self,
        remote_site: Option<&str>,
        function: &[u8],
    ) -> Option<&FunctionEntry> {
        (self.iter_entries(function))
            .find(|entry| entry.is_listed && entry.remote_site.as_deref() == remote_site)
    }

    pub fn is_listed(&self, function: &[u8]) -> bool {
        self.iter_entries(function).any(|entry| entry.is_listed)
    }

    /// Returns the target of a device's request, for [`Self::select_target`] to bind. It is `None` if no
    /// site has the function or the named version.
    #[inline]
    pub fn find_device_target(
        &self,
        function: &[u8],
        request: SiteRequest<'_>,
    ) -> Result<Option<Rc<Target>>, Failure> {
        if !self.has_sites()
            && request.pattern.or(request.device_site).is_none()
            && let Some(entry) = self.find_function(None, function)
        {
            return Ok(Some(entry.active.clone()));
        }
        // The jobs from before a site's renaming keep their identities, so the device's site has them.
        let is_local_query = !request.method.may_start_work() && request.device_site.is_none();
        let current_pattern = (request.pattern)
            .filter(|pattern| is_local_query && self.names_former_site(function, pattern))
            .map(|pattern| replace_site(pattern, &self.sites.own));
        let current_request = SiteRequest {
            pattern: current_pattern.as_deref().or(request.pattern),
            ..request
        };
        let Some(entry) =
            (self.sites).select_entry(self.iter_entries(function), current_request)?
        else {
            return self
                .check_absence(function, current_request.pattern)
                .map(|()| None);
        };
        let Some(pattern) = request.pattern else {
            return Ok(Some(entry.active.clone()));
        };
        let version = match get_binding(pattern.as_bytes()) {
            [] => entry.description.find_deployed_version(pattern),
            _ => Some(pattern).filter(|pattern| is_within_size_limit(pattern)),
        };
        Ok(version.and_then(|version| entry.find_target(&self.routes, version.as_bytes())))
    }

    #[inline]
    fn names_former_site(&self, function: &[u8], version: &str) -> bool {
        get_site(version)
            .is_some_and(|site| (self.sites).is_former_site(site, self.iter_entries(function)))
    }

    /// Returns the target of the next version of `target`'s function, after `label`, whose home is not the site
    /// named `searched_site`.
    #[cold]
    pub fn find_home_target(
        &self,
        target: &Target,
        searched_site: &str,
        label: Option<&str>,
    ) -> Option<Rc<Target>> {
        let entries = (self.iter_entries(target.function.as_bytes()))
            .filter(|entry| entry.description.site != searched_site);
        let (entry, label) = find_next_home_version(entries, label)?;
        let version = entry.description.get_qualified_version(label);
        entry.find_target(&self.routes, version.as_bytes())
    }

    /// Lists each silent site and function that last had a version with that home.
    pub fn list_silent_homes(&self) -> Vec<(String, FunctionName)> {
        (self.functions.iter())
            .filter(|entry| entry.is_remote() && !entry.is_listed && !entry.is_removed)
            .map(|entry| &entry.description)
            .filter(|route| route.list_labels().any(|label| route.is_home_of(label)))
            .map(|route| (route.site.clone(), route.function.clone()))
            .collect()
    }

    /// Returns a silent site that a zone router remembers as a home of `function`.
    #[cold]
    pub fn find_silent_home(&self, function: &FunctionName) -> Option<&str> {
        (self.iter_hops())
            .flat_map(|(_, hop)| &hop.announcement.unlisted.silent_homes)
            .find(|(site, name)| name == function && self.sites.is_silent(site))
            .map(|(site, _)| &**site)
    }

    /// Fails if `function`, or its version `pattern`, may exist although it is not listed.
    #[cold]
    fn check_absence(&self, function: &[u8], pattern: Option<&str>) -> Result<(), Failure> {
        self.check_dispute(function)?;
        let mut sites = self.list_unknown_sites(false);
        // Without any route, a request waits for the first ones.
        let awaits_routes = !self.has_functions() && sites.contains(&self.sites.own);
        sites.retain(|site| {
            pattern.and_then(get_site).is_none_or(|named| named == site)
                && !(self.iter_entries(function))
                    .any(|entry| entry.is_listed && entry.description.site == *site)
        });
        if sites.is_empty() || awaits_routes {
            return Ok(());
        }
        let message = format!(
            "no reachable site has {}{}; these sites are unreachable: {}",
            pattern.map_or("", |_| "this version of "),
            nearfield_wire::format_name(function),
            sites.join(", ")
        );
        Err(Failure::new(ErrorCode::Unavailable, message))
    }

    /// Returns the latest description of a function that is or was listed.
    pub fn find_description(&self, key: RouteKey<'_>) -> Option<&FunctionRoute> {
        Some(&self.functions[self.find_index(key)?].description)
    }

    #[inline]
    pub fn get_route(&self, target: &Target) -> Option<&Route> {
        Some(&self.routes[target.route_index?])
    }

    /// Returns the final target of a device's request for `target`, whose version `is_named` by the
    /// device or else is the active one.
    #[inline]
    pub fn select_target(
        &mut self,
        target: &Rc<Target>,
        params: &[u8],
        is_named: bool,
    ) -> Result<Rc<Target>, Failure> {
        let remote_site = target.remote_site.as_deref();
        let Some(entry) = self.find_function(remote_site, target.function.as_bytes()) else {
            self.check_dispute(target.function.as_bytes())?;
            return Ok(target.clone());
        };
        let selected = match is_named {
            true => target.clone(),
            false => entry.select_target(params).clone(),
        };
        let version = &*selected.version;
        if !entry.description.calls.contains_key(version)
            && entry.description.get_scope(version) == VersionScope::Home
            && get_binding(version.as_bytes()).is_empty()
        {
            return Ok(selected);
        }
        let params_sha256 = selected.to_identity(params).compute_params_sha256();
        let (function, pattern) = (&selected.function, &*selected.qualified_version);
        let routes = SiteRoutes(self, remote_site);
        let version = match get_site(pattern).filter(|site| *site != entry.description.site) {
            Some(former_site) if self.names_former_site(function.as_bytes(), pattern) => {
                let pattern = replace_site(pattern, &entry.description.site);
                replace_site(
                    &routes.bind_request(function, &pattern, &params_sha256)?,
                    former_site,
                )
            }
            _ => routes.bind_request(function, pattern, &params_sha256)?,
        };
        Ok(match is_named {
            true => selected.with_version(&version),
            false => self.bound_targets.find_or_add(&selected, version),
        })
    }

    /// Returns the target that replaces `target` for a device's request from `arrived_at`. There is
    /// one if the edge router was out of contact during an activation.
    #[inline]
    pub fn find_successor(
        &mut self,
        target: &Rc<Target>,
        params: &[u8],
        arrived_at: Time,
    ) -> Option<Rc<Target>> {
        if arrived_at <= target.superseded_at.get() {
            return None;
        }
        let successor = self.select_target(target, params, false).ok()?;
        (successor.qualified_version != target.qualified_version).then_some(successor)
    }

    /// Whether some version is not reachable through `hop`.
    pub fn lacks_route(&self, hop: HopIndex) -> bool {
        self.routes
            .iter()
            .any(|route| route.get_cost(hop).is_none())
    }

    /// Returns the target for any qualified `version` of a function that is or was listed. Its site is the one
    /// that `version` names, or else the version's home.
    #[inline]
    pub fn find_target(&self, function: &[u8], version: &[u8]) -> Option<Rc<Target>> {
        let mut entries = self.iter_entries(function);
        let text = str::from_utf8(version).ok()?;
        let entry = match get_site(text) {
            Some(site) if self.sites.is_former_site(site, entries.clone()) => {
                entries.find(|entry| !entry.is_remote())
            }
            Some(site) => entries.find(|entry| entry.description.site == site),
            None if !self.has_sites() => entries.next(),
            None => entries.min_by_key(|entry| {
                let label = get_own_version(text);
                let is_home = entry.is_listed && entry.description.is_home_of(label);
                // A retired version keeps its route, and its outcomes.
                (
                    !is_home,
                    entry.find_route(&self.routes, label.as_bytes()).is_none(),
                )
            }),
        };
        entry?.find_target(&self.routes, version)
    }

    #[inline]
    pub fn get_replicas(&self, shard: Shard) -> &[HopIndex] {
        self.replicas
            .get(usize::from(shard))
            .map_or(&[], |hops| hops)
    }

    pub fn has_functions(&self) -> bool {
        self.functions.iter().any(|entry| entry.is_listed)
    }

    /// Lists the functions with the cost through this router. With `is_direct_only`, routes through
    /// other zone routers are left out, so that routers never echo a route to each other.
    pub fn list_functions(&self, is_direct_only: bool) -> Vec<FunctionRoute> {
        let hops = || {
            self.iter_hops()
                .filter(|(_, hop)| !is_direct_only || hop.locality == Locality::Direct)
        };
        let describe_function = |entry: &FunctionEntry| {
            let find_cost = |version: &str| {
                let route = entry.find_route(&self.routes, version.as_bytes())?;
                let costs = hops().filter_map(|(index, _)| route.get_cost(index));
                Some(costs.min()?.saturating_add(1))
            };
            let mut description = entry.description.clone();
            description.is_unserved = !is_direct_only
                && description.get_scope(&description.version) == VersionScope::Failover
                && !self.is_served(&entry.active);
            description.is_unconfirmed =
                !(entry.is_confirmed_directly || entry.is_confirmed && !is_direct_only);
            description.cost = find_cost(&description.version);
            for other in &mut description.other_versions {
                other.cost = find_cost(&other.version);
            }
            description
        };
        (self.functions.iter())
            .filter(|entry| entry.is_listed_directly || entry.is_listed && !is_direct_only)
            .map(describe_function)
            .collect()
    }

    /// Whether a responsive next hop can start `target`.
    fn is_served(&self, target: &Target) -> bool {
        self.get_route(target).is_some_and(|route| {
            self.iter_hops().any(|(index, hop)| {
                route.get_cost(index).is_some()
                    && route.get_share(index) > 0
                    && !hop.silence.is_suspected()
            })
        })
    }

    /// Returns whether `time` is later than the previous confirmation.
    pub fn confirm_versions(&mut self, time: Time) -> bool {
        let is_later = Some(time) > self.confirmed_at;
        self.confirmed_at = self.confirmed_at.max(Some(time));
        self.is_confirmed_empty = !self.has_own_functions();
        is_later
    }

    pub fn get_confirmation_time(&self) -> Option<Time> {
        self.confirmed_at
    }

    /// Returns whether an answer of `index` vouches for the functions that this router lists for its site. A
    /// router's must have them all, or it would confirm one that it has seen removed.
    pub fn may_confirm_versions(&self, index: HopIndex) -> bool {
        let hop = self.get_hop(index);
        let (routes, own) = (&hop.announcement.functions, &self.sites.own);
        let is_announced = |entry: &FunctionEntry| {
            (routes.iter()).any(|route| route.get_key() == entry.description.get_key())
        };
        let has_routes = routes.iter().any(|route| route.site == *own);
        match hop.locality {
            _ if !hop.has_announced => false,
            Locality::Direct => has_routes || !self.has_own_functions(),
            Locality::OtherSite => false,
            Locality::Parent | Locality::Sibling | Locality::OtherZone => {
                let knows_site =
                    self.has_sites() && !hop.announcement.sites.unknown_sites.contains(own);
                (has_routes || knows_site) && self.iter_own_functions().all(is_announced)
            }
        }
    }

    pub fn has_own_functions(&self) -> bool {
        self.iter_own_functions().next().is_some()
    }

    /// Iterates over the listed functions of this router's site.
    pub fn iter_own_functions(&self) -> impl Iterator<Item = &FunctionEntry> {
        (self.functions.iter()).filter(|entry| entry.is_listed && !entry.is_remote())
    }

    #[inline]
    pub fn get_window(&mut self, target: &Target) -> Option<&mut Window> {
        Some(&mut self.routes[target.route_index?].window)
    }

    pub fn get_zone_load(&self) -> &ZoneLoad {
        &self.zone_load
    }

    pub fn set_zone_load(&mut self, zone_load: ZoneLoad) {
        self.zone_load = zone_load;
        self.update_shares();
    }

    pub fn update_shares(&mut self) {
        for route in &mut self.routes {
            let key = (&route.target.function, &*route.target.version);
            route.shares.clear();
            route.shares.extend(self.hops.iter().map(|hop| {
                (hop.as_ref()).map_or(FULL_SHARE, |hop| find_share(&self.zone_load, hop, key))
            }));
        }
    }

    /// Whether the active versions are recent enough to answer a request that arrives at `now`.
    #[inline]
    pub fn has_fresh_versions(&self, now: Time) -> bool {
        now < self.get_version_expiry()
    }

    #[inline]
    fn get_version_expiry(&self) -> Time {
        self.confirmed_at
            .map_or(Time::ZERO, |time| time + VERSION_TTL)
    }

    /// Replaces the shards of the hop's current announcement by `shards`.
    fn replace_shards(&mut self, index: HopIndex, shards: &[Shard]) {
        if self.get_hop(index).announcement.shards == shards {
            return;
        }
        self.replicas.resize_with(SHARD_COUNT, SmallVec::new);
        for shard in std::mem::take(&mut self.get_hop_mut(index).announcement.shards) {
            self.replicas[usize::from(shard) % SHARD_COUNT].retain(|hop| *hop != index);
        }
        for &shard in shards {
            self.replicas[usize::from(shard) % SHARD_COUNT].push(index);
        }
    }

    fn rebuild(&mut self) {
        for entry in &mut self.functions {
            (entry.is_listed, entry.is_listed_directly) = (false, false);
            (entry.is_confirmed, entry.is_confirmed_directly) = (false, false);
        }
        let hops = std::mem::take(&mut self.hops);
        let fib = &*self;
        let reachable_hops = iter_hops(&hops).filter(|(_, hop)| !hop.is_unreachable);
        let descriptions = reachable_hops.flat_map(|(index, hop)| {
            (hop.announcement.functions.iter())
                .filter(|description| (1..=MAX_VERSION_BYTES).contains(&description.version.len()))
                .filter(move |description| !(hop.is_expired && fib.is_withdrawn(description)))
                .map(move |description| (index, hop, description))
        });
        let mut descriptions = Vec::from_iter(descriptions);
        descriptions.sort_by_key(|(.., description)| description.is_unconfirmed);
        self.resolve_conflicts(&mut descriptions);
        self.has_overruled_routes |= remove_outdated_routes(&mut descriptions, &self.sites.own);
        let all_hops = iter_hops(&hops).map(|(_, hop)| hop);
        self.has_overruled_routes |=
            remove_routes_of_empty_site(&mut descriptions, all_hops, &self.sites.own);
        let mut merged = Vec::new();
        for (index, hop, description) in descriptions {
            let function_index = self.merge_description(description, hop.locality);
            merged.push((index, description, function_index));
        }
        for route in &mut self.routes {
            route.costs.clear();
            route.costs.resize(hops.len(), None);
        }
        let mut lacks_deletion = vec![false; hops.len()];
        // For each function, whether a responsive next hop lists it, and the zone routers' verdict.
        let mut unserved_votes = vec![(false, None); self.functions.len()];
        for (hop, description, function_index) in merged {
            let entry = &self.functions[function_index];
            let next_hop = hops[hop.0 as usize].as_ref();
            if let Some(next_hop) = next_hop.filter(|hop| !hop.silence.is_suspected()) {
                let (has_responsive_hop, vote) = &mut unserved_votes[function_index];
                *has_responsive_hop = true;
                if next_hop.locality == Locality::Parent {
                    *vote.get_or_insert(true) &= description.is_unserved;
                }
            }
            lacks_deletion[hop.0 as usize] |= !entry.is_remote()
                && description.deletion_number < entry.description.deletion_number;
            for index in &entry.route_indexes {
                let route = &mut self.routes[*index];
                route.costs[hop.0 as usize] = find_cost(description, &route.target.version);
            }
        }
        for (entry, (has_responsive_hop, vote)) in self.functions.iter_mut().zip(unserved_votes) {
            entry.is_unserved = vote.unwrap_or(!has_responsive_hop);
        }
        self.hops = hops;
        for (index, hop) in self.iter_hops_mut() {
            hop.lacks_deletion = lacks_deletion[index.0 as usize];
        }
        self.update_removals();
        // An announcement without routes has no epoch, so it cannot outdate the function that a node returns with.
        if self.is_confirmed_empty && self.has_own_functions() {
            (self.confirmed_at, self.is_confirmed_empty) = (None, false);
        }
    }

    fn update_removals(&mut self) {
        let listed_entries = self.functions.iter().filter(|entry| entry.is_listed);
        let listed_sites =
            BTreeSet::from_iter(listed_entries.map(|entry| &*entry.description.site));
        let hops = Vec::from_iter(iter_hops(&self.hops).map(|(_, hop)| hop));
        self.sites.update_silent_sites(&hops, &listed_sites);
        for entry in &mut self.functions {
            let (site, function) = entry.description.get_key();
            let is_disputed = (self.disputed_functions.iter())
                .any(|(disputed_site, name)| (&**disputed_site, name) == (site, function));
            if entry.is_listed || is_disputed || !self.sites.is_silent(site) {
                entry.is_removed = !entry.is_listed && !is_disputed;
            }
        }
    }

    /// Removes the `routes` that are overruled or disputed. Confirmed routes must come first.
    ///
    /// An adopted description that conflicts with undisputed routes may be a fork's. A confirmed route
    /// replaces it, whatever the epochs are. An unconfirmed one may be the fork's itself.
    fn resolve_conflicts(&mut self, routes: &mut Vec<AnnouncedRoute<'_>>) {
        self.has_overruled_routes = remove_overruled_routes(routes);
        let mut disputed_functions = list_disputed_functions(routes);
        let mut replaced_functions = Vec::new();
        for (.., route) in routes.iter() {
            let function = route.get_key();
            let Some(index) = self.find_index(function) else {
                continue;
            };
            let adopted = &mut self.functions[index].description;
            if !adopted.conflicts_with(route)
                || disputed_functions.contains(&function)
                || replaced_functions.contains(&function)
            {
                continue;
            }
            if route.is_unconfirmed {
                disputed_functions.push(function);
            } else {
                (adopted.epoch, adopted.deletion_number) = (0, 0);
                replaced_functions.push(function);
            }
        }
        routes.retain(|(.., route)| !disputed_functions.contains(&route.get_key()));
        let keys = disputed_functions.into_iter();
        self.disputed_functions =
            Vec::from_iter(keys.map(|(site, name)| (site.into(), name.clone())));
    }

    /// Adopts `description` unless a later epoch is known. The epoch outlives the function's last
    /// next hop, because the first node to return may have missed an activation.
    fn merge_description(&mut self, description: &FunctionRoute, locality: Locality) -> usize {
        let index = (self.find_index(description.get_key())).unwrap_or(self.functions.len());
        if index == self.functions.len() {
            let function = &description.function;
            self.names.insert(function.to_string(), function.clone());
            let entry = FunctionEntry::new(description, &self.sites.own, &mut self.routes);
            let indexes = self.function_indexes.entry(function.clone()).or_default();
            indexes.insert(if entry.is_remote() { indexes.len() } else { 0 }, index);
            self.functions.push(entry);
        }
        let superseded_at = self.get_version_expiry();
        let entry = &mut self.functions[index];
        entry.is_listed = true;
        entry.is_listed_directly |= locality == Locality::Direct;
        entry.is_confirmed |= !description.is_unconfirmed;
        entry.is_confirmed_directly |= !description.is_unconfirmed && locality == Locality::Direct;
        let deletion_number = (entry.description.deletion_number).max(description.deletion_number);
        if description.epoch >= entry.description.epoch
            && entry.set_description(description, &mut self.routes, superseded_at)
        {
            self.bound_targets.supersede_all(superseded_at);
        }
        entry.description.deletion_number = deletion_number;
        index
    }
}

/// The routes of a remote site, or else of this router's.
struct SiteRoutes<'a>(&'a Fib, Option<&'a str>);

impl RouteTable for SiteRoutes<'_> {
    fn find_route(&self, function: &FunctionName) -> Option<&FunctionRoute> {
        Some(
            &self
                .0
                .find_function(self.1, function.as_bytes())?
                .description,
        )
    }
}

#[inline]
fn iter_hops(hops: &[Option<NextHop>]) -> impl Iterator<Item = (HopIndex, &NextHop)> {
    hops.iter()
        .enumerate()
        .filter_map(|(index, hop)| Some((HopIndex(index as u32), hop.as_ref()?)))
}
