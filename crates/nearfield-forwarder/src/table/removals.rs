//! Finds the routes to functions that have been removed.
//!
//! A removal has no route that could carry its epoch. But a compute node lists all functions of its map
//! under one epoch, so a function that is missing there had no active version in that epoch.

use hashbrown::HashSet;

use super::forks::AnnouncedRoute;
use super::next_hop::{Locality, NextHop};

/// Removes the routes to the functions that a compute node, or an edge router's zone router, omits in a later
/// epoch of the same history. Returns whether any next hop lists such a function.
///
/// A responsive next hop with a lease keeps its routes, since the removal is not complete without it.
pub fn remove_outdated_routes(routes: &mut Vec<AnnouncedRoute<'_>>, site: &str) -> bool {
    let mut has_omission = false;
    // A zone router's list can lack a function if it hears only outdated nodes, which have no lease.
    for (locality, is_unconfirmed) in [
        (Locality::Direct, false),
        (Locality::Direct, true),
        (Locality::Parent, false),
    ] {
        let sources = routes.iter().filter(|(_, hop, route)| {
            (hop.locality, route.is_unconfirmed, &*route.site) == (locality, is_unconfirmed, site)
        });
        let Some(&(_, source, latest)) = sources.max_by_key(|(.., route)| route.epoch) else {
            continue;
        };
        let keys = HashSet::<_>::from_iter(
            source
                .announcement
                .functions
                .iter()
                .map(|route| route.get_key()),
        );
        routes.retain(|(_, hop, route)| {
            let is_omitted = route.site == site
                && route.epoch < latest.epoch
                && !keys.contains(&route.get_key())
                && !route.is_forked_from(latest);
            has_omission |= is_omitted;
            !(is_omitted && (route.is_unconfirmed || hop.silence.is_suspected()))
        });
    }
    has_omission
}

/// Removes the unconfirmed routes of `site` if a responsive compute node among `hops` has a lease and no function.
/// Its announcement has no epoch, but no activation completes without it. Returns whether that depends on a suspicion.
pub fn remove_routes_of_empty_site<'a>(
    routes: &mut Vec<AnnouncedRoute<'_>>,
    hops: impl Iterator<Item = &'a NextHop>,
    site: &str,
) -> bool {
    let mut has_omission = false;
    for hop in
        hops.filter(|hop| hop.locality == Locality::Direct && hop.announcement.unlisted.has_lease)
    {
        routes.retain(|(.., route)| {
            let is_omitted = route.site == site && route.is_unconfirmed;
            has_omission |= is_omitted;
            !is_omitted || hop.silence.is_suspected()
        });
    }
    has_omission
}
