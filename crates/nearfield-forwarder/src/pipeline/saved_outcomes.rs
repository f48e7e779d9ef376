//! Reads the saved outcome of a function that no reachable node runs.

use nearfield_wire::{Method, Outbox, Role, Time, get_shard};

use super::Forwarder;
use crate::Observer;
use crate::table::entry::{Entry, Scope};
use crate::table::entry_id::EntryId;
use crate::table::next_hop::{Health, HopIndex, Locality};

impl<O: Observer> Forwarder<O> {
    /// Sends the entry's Interest, once, to a next hop that knows the function but does not run it.
    /// Returns false, and does nothing, if a responsive next hop has a route.
    #[inline]
    pub(super) fn request_saved_outcome(
        &mut self,
        now: Time,
        id: EntryId,
        out: &mut impl Outbox,
    ) -> bool {
        let Some(hop) = self.select_storage_hop(self.pit.get(id)) else {
            return false;
        };
        let entry = self.pit.get_mut(id);
        entry.ensure_retries().has_queried_storage = true;
        let digest = entry.compute_digest();
        self.send_interest(now, id, &digest, hop, out);
        true
    }

    /// Whether a refusal from `hop` answers [`Self::request_saved_outcome`]. It does not count as
    /// an out-record, because the same node may start a worker next.
    pub(super) fn is_storage_refusal(&self, id: EntryId, hop: HopIndex) -> bool {
        let entry = self.pit.get(id);
        let route = self.fib.get_route(&entry.target);
        has_queried_storage(entry)
            && self.pit.get_hop(id) == Some(hop)
            && route.is_some_and(|route| route.get_cost(hop).is_none())
    }

    #[inline]
    fn select_storage_hop(&self, entry: &Entry) -> Option<HopIndex> {
        let route = self.fib.get_route(&entry.target)?;
        let list_hops = || (self.fib.iter_hops()).filter(|(_, hop)| !hop.silence.is_suspected());
        if list_hops().any(|(index, _)| route.get_cost(index).is_some())
            || has_queried_storage(entry)
            || entry.get_method() == Method::Cancel
        {
            return None;
        }
        let replicas = self.fib.get_replicas(get_shard(&entry.compute_digest()));
        let site = (entry.target.remote_site.as_deref()).unwrap_or(&self.config.site);
        let may_cross = matches!(entry.scope, Scope::Origin | Scope::Shed);
        list_hops()
            .filter(|(_, hop)| match hop.locality {
                // A zone router may have a route that the edge router has yet to hear of.
                Locality::Direct => self.config.role != Role::Edge,
                Locality::Parent => true,
                Locality::Sibling | Locality::OtherZone | Locality::OtherSite => may_cross,
            })
            .filter(|(_, hop)| {
                let mut functions = hop.announcement.functions.iter();
                functions.any(|listed| listed.get_key() == (site, &entry.target.function))
            })
            .min_by_key(|(index, hop)| {
                (
                    hop.get_health() != Health::Healthy,
                    hop.locality != Locality::Direct,
                    !replicas.contains(index),
                )
            })
            .map(|(index, _)| index)
    }
}

fn has_queried_storage(entry: &Entry) -> bool {
    entry
        .get_retries()
        .is_some_and(|retries| retries.has_queried_storage)
}
