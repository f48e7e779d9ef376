//! The forwarding information base, rebuilt from the next hops' announcements.

use std::rc::Rc;
use std::time::Duration;

use hashbrown::HashMap;
use nearfield_wire::limits::{MAX_VERSION_BYTES, SHARD_COUNT};
use nearfield_wire::link::{Announcement, FunctionRoute, VERSION_LEASE};
use nearfield_wire::{FunctionName, NameError, Shard, Time};
use smallvec::SmallVec;

use super::latency::RouteLatency;
use super::next_hop::{Health, HopIndex, Locality, NextHop};
use super::target::Target;

/// The next hops of one function.
#[derive(Debug)]
pub struct Route {
    /// The announced description with the highest epoch. Its cost is unused.
    pub description: FunctionRoute,
    pub active: Rc<Target>,
    /// The cost through each next hop, by hop index.
    costs: Vec<Option<u8>>,
    /// Whether any next hop lists the function, with or without a cost.
    is_listed: bool,
    is_listed_directly: bool,
    latency: RouteLatency,
}

impl Route {
    #[inline]
    pub fn get_cost(&self, hop: HopIndex) -> Option<u8> {
        *self.costs.get(hop.0 as usize)?
    }
}

#[derive(Debug, Default)]
pub struct Fib {
    hops: Vec<Option<NextHop>>,
    /// Routes are never removed, because pending entries refer to them by index.
    routes: Vec<Route>,
    route_indexes: HashMap<FunctionName, usize>,
    /// The same keys as text, so that an HTTP call parses no name.
    names: HashMap<String, FunctionName>,
    /// The next hops that replicate each shard. Empty on an edge router.
    replicas: Vec<SmallVec<[HopIndex; 4]>>,
    /// The send time of the latest completed round trip. Announcements precede replies on a link,
    /// so the FIB was current then.
    confirmed_at: Time,
}

impl Fib {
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
        for route in &mut self.routes {
            route.latency.remove_hop(index);
        }
        self.rebuild();
    }

    pub fn set_announcement(&mut self, index: HopIndex, announcement: Announcement) {
        self.replace_shards(index, &announcement.shards);
        self.get_hop_mut(index).set_announcement(announcement);
        self.rebuild();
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

    /// Finds the route of a function that some next hop lists.
    #[inline]
    pub fn find_route(&self, function: &[u8]) -> Option<&Route> {
        Some(&self.routes[*self.route_indexes.get(function)?]).filter(|route| route.is_listed)
    }

    #[inline]
    pub fn get_route(&self, target: &Target) -> Option<&Route> {
        Some(&self.routes[target.route_index?])
    }

    /// Returns the target that replaces `target` for a device's request from `arrived_at`. There is
    /// one if the edge router then knew no version, or was out of contact during an activation.
    #[inline]
    pub fn find_successor(&self, target: &Target, arrived_at: Time) -> Option<Rc<Target>> {
        let route = match self.get_route(target) {
            Some(route) => (arrived_at > target.superseded_at.get()).then_some(route),
            None => self.find_route(target.function.as_bytes()),
        };
        Some(route?.active.clone())
    }

    /// Whether some function is not reachable through `hop`.
    pub fn lacks_route(&self, hop: HopIndex) -> bool {
        self.routes
            .iter()
            .any(|route| route.get_cost(hop).is_none())
    }

    /// Returns the target for any `version` of a function that is or was listed.
    #[inline]
    pub fn find_target(&self, function: &[u8], version: &[u8]) -> Option<Rc<Target>> {
        let route_index = *self.route_indexes.get(function)?;
        let route = &self.routes[route_index];
        if route.active.version.as_bytes() == version {
            return Some(route.active.clone());
        }
        Some(Target::new(
            route_index,
            &route.description,
            str::from_utf8(version).ok()?,
        ))
    }

    /// Returns the target of a request that names `version`. No activation supersedes it.
    pub fn find_deployed_target(&self, function: &[u8], version: &str) -> Option<Rc<Target>> {
        let route_index = *self.route_indexes.get(function)?;
        let description = &self.routes[route_index].description;
        let mut other_versions = description.other_versions.iter();
        (description.version == version || other_versions.any(|other| other.version == version))
            .then(|| Target::new(route_index, description, version))
    }

    #[inline]
    pub fn get_replicas(&self, shard: Shard) -> &[HopIndex] {
        self.replicas
            .get(usize::from(shard))
            .map_or(&[], |hops| hops)
    }

    pub fn has_functions(&self) -> bool {
        self.routes.iter().any(|route| route.is_listed)
    }

    /// Lists the functions with the cost through this router. With `is_direct_only`, routes through
    /// other zone routers are left out, so that routers never echo a route to each other.
    pub fn list_functions(&self, is_direct_only: bool) -> Vec<FunctionRoute> {
        let hops = || {
            self.iter_hops()
                .filter(|(_, hop)| !is_direct_only || hop.locality == Locality::Direct)
        };
        self.routes
            .iter()
            .filter(|route| {
                if is_direct_only {
                    route.is_listed_directly
                } else {
                    route.is_listed
                }
            })
            .map(|route| FunctionRoute {
                cost: hops()
                    .filter_map(|(index, _)| route.get_cost(index))
                    .min()
                    .map(|cost| cost.saturating_add(1)),
                ..route.description.clone()
            })
            .collect()
    }

    #[inline]
    pub fn record_round_trip(&mut self, sent_at: Time) {
        self.confirmed_at = self.confirmed_at.max(sent_at);
    }

    /// Records that `hop` took `latency` for a result. Returns whether that marks it as slow.
    #[inline]
    pub fn record_latency(
        &mut self,
        now: Time,
        hop: HopIndex,
        target: &Target,
        latency: Duration,
    ) -> bool {
        let is_late = target
            .route_index
            .is_some_and(|index| self.routes[index].latency.record_result(hop, latency));
        let is_slow =
            self.get_hop_mut(hop).slowness.record_result(now, is_late) && self.has_timely_half(now);
        if is_slow {
            self.get_hop_mut(hop).slowness.mark_slow(now);
        }
        is_slow
    }

    /// If most direct next hops are late, the cause is shared, and avoiding them would overload the rest.
    #[cold]
    fn has_timely_half(&self, now: Time) -> bool {
        let list_direct_hops = || {
            self.iter_hops()
                .filter(|(_, hop)| hop.locality == Locality::Direct)
        };
        let timely_count = list_direct_hops()
            .filter(|(_, hop)| hop.get_health() == Health::Healthy && hop.slowness.is_timely(now))
            .count();
        2 * timely_count >= list_direct_hops().count()
    }

    /// Whether the active versions are recent enough to answer from the content store.
    #[inline]
    pub fn has_version_lease(&self, now: Time) -> bool {
        now < self.confirmed_at + VERSION_LEASE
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
        for route in &mut self.routes {
            route.costs.clear();
            (route.is_listed, route.is_listed_directly) = (false, false);
        }
        let hops = std::mem::take(&mut self.hops);
        for (hop_index, hop) in iter_hops(&hops) {
            for description in &hop.announcement.functions {
                if !(1..=MAX_VERSION_BYTES).contains(&description.version.len()) {
                    continue;
                }
                let route = self.merge_description(description);
                route.is_listed_directly |= hop.locality == Locality::Direct;
                route.costs.resize(hops.len(), None);
                route.costs[hop_index.0 as usize] = description.cost;
            }
        }
        self.hops = hops;
    }

    /// Adopts `description` unless a later epoch is known. The epoch outlives the function's last
    /// next hop, because the first node to return may have missed an activation.
    fn merge_description(&mut self, description: &FunctionRoute) -> &mut Route {
        let index = *self
            .route_indexes
            .entry(description.function.clone())
            .or_insert(self.routes.len());
        let create_target = || Target::new(index, description, &description.version);
        if index == self.routes.len() {
            self.names.insert(
                description.function.to_string(),
                description.function.clone(),
            );
            self.routes.push(Route {
                description: description.clone(),
                active: create_target(),
                costs: Vec::new(),
                is_listed: false,
                is_listed_directly: false,
                latency: RouteLatency::default(),
            });
        }
        let route = &mut self.routes[index];
        route.is_listed = true;
        if description.epoch >= route.description.epoch {
            let is_new_version = description.version != route.description.version;
            if is_new_version {
                route
                    .active
                    .superseded_at
                    .set(self.confirmed_at + VERSION_LEASE);
            }
            if is_new_version || description.class != route.description.class {
                route.active = create_target();
            }
            route.description = description.clone();
        }
        route
    }
}

#[inline]
fn iter_hops(hops: &[Option<NextHop>]) -> impl Iterator<Item = (HopIndex, &NextHop)> {
    hops.iter()
        .enumerate()
        .filter_map(|(index, hop)| Some((HopIndex(index as u32), hop.as_ref()?)))
}
