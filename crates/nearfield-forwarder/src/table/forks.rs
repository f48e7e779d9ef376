//! Finds routes from forks of the map, whose epochs are not comparable.
//!
//! Their lineages diverge, or they give one label different code, which one history never does.
//! See `journal/router-survives-fork.md`.

use std::cmp::max_by_key;
use std::collections::BTreeMap;

use hashbrown::HashMap;
use nearfield_wire::link::{FunctionRoute, RouteKey};

use super::next_hop::{HopIndex, Locality, NextHop};

/// A route in a next hop's announcement.
pub type AnnouncedRoute<'a> = (HopIndex, &'a NextHop, &'a FunctionRoute);

/// Removes the unconfirmed routes that conflict with a responsive compute node that has a lease, and
/// returns whether there were any. The last announcement of a silent node may predate the fork.
pub fn remove_overruled_routes(routes: &mut Vec<AnnouncedRoute<'_>>) -> bool {
    let leased_routes: HashMap<_, _> = (routes.iter())
        .filter(|(_, hop, route)| {
            let is_responsive = !hop.silence.is_suspected() && !hop.is_lease_doubted;
            hop.locality == Locality::Direct && is_responsive && !route.is_unconfirmed
        })
        .map(|&(.., route)| (route.get_key(), route))
        .collect();
    let route_count = routes.len();
    routes.retain(|(.., route)| {
        let leased_route = leased_routes.get(&route.get_key());
        !(route.is_unconfirmed && leased_route.is_some_and(|leased| leased.conflicts_with(route)))
    });
    routes.len() < route_count
}

/// Lists the functions for which two of `routes` conflict.
pub fn list_disputed_functions<'a>(routes: &[AnnouncedRoute<'a>]) -> Vec<RouteKey<'a>> {
    let mut qualified_versions = HashMap::new();
    let mut latest_routes = HashMap::new();
    let mut functions = Vec::new();
    for &(.., route) in routes {
        // Without a fork, all routes so far are ancestors of the latest one.
        let latest = latest_routes.entry(route.get_key()).or_insert(route);
        let mut has_conflict = route.is_forked_from(latest);
        *latest = max_by_key(*latest, route, |route| route.epoch);
        for label in route.list_labels() {
            let version = route.get_qualified_version(label);
            let first_version = qualified_versions.entry((route.get_key(), label));
            has_conflict |= *first_version.or_insert(version) != version;
        }
        if has_conflict && !functions.contains(&route.get_key()) {
            functions.push(route.get_key());
        }
    }
    functions
}

/// Returns the latest of `routes` for each branch and set of qualified versions, with and without a
/// lease. They have no costs, because the sender forwards no request for a disputed function.
pub fn summarize_routes<'a>(routes: impl Iterator<Item = &'a FunctionRoute>) -> Vec<FunctionRoute> {
    let mut routes = Vec::from_iter(routes);
    routes.sort_by_key(|route| route.epoch);
    let latest_routes = BTreeMap::from_iter(routes.into_iter().map(|route| {
        let versions = (route.list_labels()).map(|label| route.get_qualified_version(label));
        let branch = route.lineage.find_branch(route.epoch);
        (
            (Vec::from_iter(versions), branch, route.is_unconfirmed),
            route,
        )
    }));
    let mut summary = Vec::from_iter(latest_routes.into_values().cloned());
    for route in &mut summary {
        route.cost = None;
        (route.other_versions.iter_mut()).for_each(|other| other.cost = None);
    }
    summary
}
