//! The FIB's entry for one function, and its route to each version.

use std::rc::Rc;
use std::time::Duration;

use nearfield_wire::binding::{is_in_share, strip_binding};
use nearfield_wire::link::{FunctionClass, FunctionRoute, FunctionShares, ZoneLoad};
use nearfield_wire::{FunctionName, Time};

use super::next_hop::{HopIndex, Locality, NextHop};
use super::target::Target;
use super::window::Window;

pub const FULL_SHARE: u8 = u8::MAX;

/// The next hops of one version of a function.
#[derive(Debug)]
pub struct Route {
    /// How long compute nodes retain a result, if an operator limits it.
    pub retention: Option<Duration>,
    pub(super) target: Rc<Target>,
    /// The cost through each next hop, by hop index.
    pub(super) costs: Vec<Option<u8>>,
    /// The share of its identities that each next hop takes, by hop index.
    pub(super) shares: Vec<u8>,
    pub(super) window: Window,
}

impl Route {
    #[inline]
    pub fn get_cost(&self, hop: HopIndex) -> Option<u8> {
        *self.costs.get(hop.0 as usize)?
    }

    #[inline]
    pub fn get_share(&self, hop: HopIndex) -> u8 {
        *self.shares.get(hop.0 as usize).unwrap_or(&FULL_SHARE)
    }
}

/// One function in one site.
#[derive(Debug)]
pub struct FunctionEntry {
    /// The announced description with the highest epoch, and the highest `deletion_number` of any.
    /// Its costs, `is_unserved` and `is_unconfirmed` are unused.
    pub description: FunctionRoute,
    /// The site of `description`, unless it is this router's.
    pub(super) remote_site: Option<Rc<str>>,
    pub active: Rc<Target>,
    /// The version that gets a share of the requests, and that share in parts per million.
    canary: Option<(Rc<Target>, u32)>,
    /// The route of every version that was ever listed.
    pub(super) route_indexes: Vec<usize>,
    /// Whether any next hop lists the function, with or without a cost.
    pub(super) is_listed: bool,
    pub(super) is_listed_directly: bool,
    /// Whether any next hop lists it without [`FunctionRoute::is_unconfirmed`].
    pub(super) is_confirmed: bool,
    pub(super) is_confirmed_directly: bool,
    /// Whether a next hop has stopped listing it, and none has started since.
    pub(super) is_withdrawn: bool,
    /// Whether the last list of its site's functions lacks it. Otherwise an unlisted function may still exist.
    pub(super) is_removed: bool,
    /// On an edge router: every responsive zone router that lists it sets [`FunctionRoute::is_unserved`].
    pub(super) is_unserved: bool,
}

/// Returns the qualified active version, and the qualified canary with its share.
fn describe_traffic(description: &FunctionRoute) -> (&str, Option<(&str, u32)>) {
    let qualify = |label| description.get_qualified_version(label);
    let canary = (description.other_versions.iter()).find(|other| other.share_ppm > 0);
    (
        qualify(&description.version),
        canary.map(|canary| (qualify(&canary.version), canary.share_ppm)),
    )
}

/// Returns the cost of `version` in a next hop's `description`. A hop that does not list it has
/// missed its deployment or seen its retirement, and can still answer from storage.
pub(super) fn find_cost(description: &FunctionRoute, version: &str) -> Option<u8> {
    let other = description
        .other_versions
        .iter()
        .find(|other| other.version == version);
    other.map_or(description.cost, |other| other.cost)
}

impl FunctionEntry {
    pub(super) fn new(
        description: &FunctionRoute,
        own_site: &str,
        routes: &mut Vec<Route>,
    ) -> Self {
        let mut entry = Self {
            description: description.clone(),
            remote_site: (description.site != own_site).then(|| description.site.as_str().into()),
            active: Target::without_route(description.function.clone(), "", None),
            canary: None,
            route_indexes: Vec::new(),
            is_listed: false,
            is_listed_directly: false,
            is_confirmed: false,
            is_confirmed_directly: false,
            is_withdrawn: false,
            is_removed: false,
            is_unserved: false,
        };
        entry.update_routes(routes);
        entry
    }

    #[inline]
    pub fn is_remote(&self) -> bool {
        self.remote_site.is_some()
    }

    /// Adopts `description`. If it divides the requests differently, the targets that have had them
    /// are superseded at `superseded_at`, and the result is true.
    pub(super) fn set_description(
        &mut self,
        description: &FunctionRoute,
        routes: &mut Vec<Route>,
        superseded_at: Time,
    ) -> bool {
        if self.description == *description {
            return false;
        }
        let previous = std::mem::replace(&mut self.description, description.clone());
        let is_activation = describe_traffic(&previous) != describe_traffic(description);
        if is_activation {
            for target in self
                .canary
                .iter()
                .map(|canary| &canary.0)
                .chain([&self.active])
            {
                target.superseded_at.set(superseded_at);
            }
        }
        self.update_routes(routes);
        is_activation
    }

    /// Returns the target of a request that names no version. The choice depends only on the
    /// canonical `params`, so identical requests merge on every router.
    #[inline]
    pub fn select_target(&self, params: &[u8]) -> &Rc<Target> {
        match &self.canary {
            Some((canary, share_ppm))
                if is_in_share(
                    &canary.to_identity(params).compute_params_sha256(),
                    *share_ppm,
                ) =>
            {
                canary
            }
            _ => &self.active,
        }
    }

    pub(super) fn find_route<'a>(&self, routes: &'a [Route], version: &[u8]) -> Option<&'a Route> {
        let mut routes = self.route_indexes.iter().rev().map(|index| &routes[*index]);
        routes.find(|route| route.target.version.as_bytes() == version)
    }

    /// Returns the target for any qualified `version`.
    #[inline]
    pub(super) fn find_target(&self, routes: &[Route], version: &[u8]) -> Option<Rc<Target>> {
        let route = self.find_route(routes, strip_binding(version));
        let target = route.map_or(&self.active, |route| &route.target);
        Some(match target.qualified_version.as_bytes() == version {
            true => target.clone(),
            false => target.with_version(str::from_utf8(version).ok()?),
        })
    }

    fn update_routes(&mut self, routes: &mut Vec<Route>) {
        let FunctionRoute {
            version,
            class,
            other_versions,
            ..
        } = self.description.clone();
        self.active = self.update_route(routes, &version, class);
        self.canary = None;
        for other in other_versions {
            let target = self.update_route(routes, &other.version, other.class);
            if other.share_ppm > 0 {
                self.canary.get_or_insert((target, other.share_ppm));
            }
        }
    }

    /// Returns a target for `version` that is not superseded.
    fn update_route(
        &mut self,
        routes: &mut Vec<Route>,
        version: &str,
        class: FunctionClass,
    ) -> Rc<Target> {
        let existing = self.find_route(routes, version.as_bytes());
        let index = existing
            .and_then(|route| route.target.route_index)
            .unwrap_or(routes.len());
        let qualified_version = self.description.get_qualified_version(version);
        let (function, site) = (&self.description.function, &self.remote_site);
        let create_target = || Target::new(index, function, qualified_version, class, site.clone());
        if index == routes.len() {
            routes.push(Route {
                retention: None,
                target: create_target(),
                costs: Vec::new(),
                shares: Vec::new(),
                window: Window::default(),
            });
            self.route_indexes.push(index);
        }
        let route = &mut routes[index];
        if route.target.class != class
            || *route.target.qualified_version != *qualified_version
            || route.target.superseded_at.get() != Time::MAX
        {
            route.target = create_target();
        }
        route.retention = self.description.retention;
        route.target.clone()
    }
}

/// Returns the share of one version's identities that `hop` takes. `own_zone` describes this
/// router's zone.
pub fn find_share(own_zone: &ZoneLoad, hop: &NextHop, key: (&FunctionName, &str)) -> u8 {
    let find_function = |zone| find_function_shares(zone, key);
    match (hop.locality, &hop.zone_load) {
        (Locality::Direct, _) => find_function(own_zone)
            .and_then(|function| {
                function
                    .shares
                    .iter()
                    .find(|(hash, _)| *hash == hop.name_hash)
            })
            .map_or(FULL_SHARE, |(_, share)| *share),
        // A parent forwards to other zones.
        (Locality::Parent, _) | (_, None) => FULL_SHARE,
        (_, Some(zone)) if find_function(zone).is_some_and(|function| !function.is_served) => 0,
        (_, Some(zone)) if !zone.can_serve => 1,
        _ => FULL_SHARE,
    }
}

fn find_function_shares<'a>(
    zone: &'a ZoneLoad,
    key: (&FunctionName, &str),
) -> Option<&'a FunctionShares> {
    (zone.functions.iter()).find(|shares| (&shares.function, shares.version.as_str()) == key)
}
