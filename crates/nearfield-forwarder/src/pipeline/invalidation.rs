//! Decides how long a result stays in the content store, and removes it after a deletion or a change
//! of retention.

use std::time::Duration;

use nearfield_wire::limits::MAX_CLOCK_RATIO;
use nearfield_wire::link::{Announcement, FunctionRoute, VERSION_TTL};
use nearfield_wire::{FunctionName, Outbox, Time, Trace};

use super::Forwarder;
use crate::Observer;
use crate::table::entry_id::EntryId;
use crate::table::fib::Fib;
use crate::table::next_hop::{HopIndex, Locality};
use crate::table::target::Target;

impl<O: Observer> Forwarder<O> {
    /// Ensures that no later request for `function` gets a result that this router holds or has
    /// already asked for. It empties the whole content store.
    pub fn clear_cached_results(&mut self, function: &FunctionName) {
        self.content_store.clear();
        self.invalidate_entries(function);
    }

    /// Ensures that no later request for `function` gets a reply that this router has already asked for.
    pub fn invalidate_entries(&mut self, function: &FunctionName) {
        self.invalidate_targets(|target| target.function == *function);
    }

    /// Like [`Self::clear_cached_results`], for the site of `route` only.
    fn clear_route_results(&mut self, route: &FunctionRoute) {
        let remote_site = Some(&*route.site).filter(|site| *site != self.config.site);
        if remote_site.is_none() {
            self.content_store.clear();
        }
        self.invalidate_targets(|target| {
            target.function == route.function && target.remote_site.as_deref() == remote_site
        });
    }

    fn invalidate_targets(&mut self, is_selected: impl Fn(&Target) -> bool) {
        for id in self.list_all_entries() {
            let entry = self.pit.get_mut(id);
            if is_selected(&entry.target) {
                entry.ensure_extension().result.is_invalidated = true;
            }
        }
    }

    /// Clears the results that were cached before a deletion in `announcement`, or under a longer
    /// retention than it sets. That includes those of a function that was removed and is now deployed
    /// again.
    pub(super) fn clear_outdated_results(&mut self, announcement: &Announcement) {
        for announced in &announcement.functions {
            let Some(known) = self.fib.find_description(announced.get_key()) else {
                continue;
            };
            let has_shorter_retention = announced.epoch >= known.epoch
                && announced
                    .retention
                    .is_some_and(|retention| retention < known.retention.unwrap_or(Duration::MAX));
            if has_shorter_retention || announced.deletion_number > known.deletion_number {
                self.clear_route_results(announced);
            }
        }
    }

    /// Handles an `announcement` that gives a label other code than the adopted description does. The
    /// forks' deletion numbers are not comparable, and a compute node's last announcement may be outdated.
    pub(super) fn check_for_fork(
        &mut self,
        now: Time,
        sender: HopIndex,
        announcement: &Announcement,
        out: &mut impl Outbox,
    ) {
        let mut has_conflict = false;
        for announced in &announcement.functions {
            let known = self.fib.find_description(announced.get_key());
            if known.is_some_and(|known| known.conflicts_with(announced)) {
                self.clear_route_results(announced);
                has_conflict = true;
            }
        }
        if !has_conflict {
            return;
        }
        // Routers announce the dispute that a doubt causes, and must not renew each other's doubts.
        let is_from_router = self.fib.get_hop(sender).locality != Locality::Direct;
        let is_recent = |time| is_from_router && now < time + VERSION_TTL;
        for (index, hop) in self.fib.iter_hops_mut() {
            if hop.locality == Locality::Direct && index != sender {
                if !hop.lease_checked_at.is_some_and(is_recent) {
                    (hop.lease_checked_at, hop.is_lease_doubted) = (Some(now), true);
                }
                self.liveness.send_probe(now, hop, out);
            }
        }
    }

    /// Returns `trace` with the age that the entry's result can have reached by `now`. The next hop
    /// measured it after the first waiter had arrived.
    #[inline]
    pub(super) fn update_result_age<'a>(
        &self,
        now: Time,
        id: EntryId,
        trace: Trace<'a>,
    ) -> Trace<'a> {
        if self.pit.get(id).is_invalidated() {
            return forbid_caching(trace);
        }
        let first_waiter = self.pit.get(id).first_waiter.as_ref();
        let elapsed = now - first_waiter.map_or(Time::ZERO, |waiter| waiter.arrived_at);
        let add_elapsed = |age: u32| age.saturating_add(to_seconds(elapsed).saturating_add(1));
        Trace {
            age_seconds: trace.age_seconds.map(add_elapsed),
            ..trace
        }
    }
}

/// Returns `trace` with the age at which neither this router nor one downstream caches the result.
#[inline]
pub(super) fn forbid_caching(trace: Trace<'_>) -> Trace<'_> {
    Trace {
        age_seconds: Some(u32::MAX),
        ..trace
    }
}

/// Returns when a result of `target` must leave the content store, or `None` if it must not enter.
#[inline]
pub(super) fn compute_cache_expiry(
    now: Time,
    fib: &Fib,
    target: &Target,
    age_seconds: Option<u32>,
) -> Option<Time> {
    // A deletion waits only for the routers of its own site.
    if target.remote_site.is_some() {
        return None;
    }
    let retention = get_retention_seconds(fib, target);
    let age = age_seconds.or((retention == u32::MAX).then_some(0))?;
    // The age counter may advance faster than this router's clock.
    let lifetime_seconds = (f64::from(retention.saturating_sub(age)) / MAX_CLOCK_RATIO) as u64;
    (lifetime_seconds > 0).then(|| now + Duration::from_secs(lifetime_seconds))
}

/// Returns an upper bound on the age of a result that is cached until `expiry`.
#[inline]
pub(super) fn compute_cached_age(now: Time, fib: &Fib, target: &Target, expiry: Time) -> u32 {
    get_retention_seconds(fib, target).saturating_sub(to_seconds(expiry - now))
}

#[inline]
fn get_retention_seconds(fib: &Fib, target: &Target) -> u32 {
    let retention = fib.get_route(target).and_then(|route| route.retention);
    retention.map_or(u32::MAX, to_seconds)
}

/// Rounds down, and saturates.
#[inline]
fn to_seconds(duration: Duration) -> u32 {
    duration.as_secs().try_into().unwrap_or(u32::MAX)
}
