//! The faces to routers, and what this node announces on them.

use nearfield_membership::{ClusterMap, Incarnation, NodeState};
use nearfield_wire::link::{Announcement, FunctionRoute, LinkMessage, NodeAddress};
use nearfield_wire::{FaceId, Outbox};

use crate::ComputeConfig;
use crate::catalog::Catalog;

pub(crate) struct Announcer {
    routers: Vec<FaceId>,
    zone: String,
    announcement: Announcement,
    has_lease: bool,
    is_lease_expired: bool,
}

impl Announcer {
    pub fn new(config: &ComputeConfig) -> Self {
        Self {
            routers: Vec::new(),
            zone: config.descriptor.zone.clone(),
            announcement: Announcement {
                short_slots: config.settings.slots,
                long_slots: config.settings.long_slots,
                address: config.descriptor.address.clone(),
                ..Announcement::default()
            },
            has_lease: false,
            is_lease_expired: true,
        }
    }

    pub fn get_routes(&self) -> &[FunctionRoute] {
        &self.announcement.functions
    }

    pub fn is_draining(&self) -> bool {
        self.announcement.draining
    }

    pub fn has_router(&self) -> bool {
        !self.routers.is_empty()
    }

    pub fn add_router(&mut self, face: FaceId, out: &mut impl Outbox) {
        self.routers.push(face);
        self.send_announcement(&[face], out);
    }

    pub fn remove_router(&mut self, face: FaceId) {
        self.routers.retain(|router| *router != face);
    }

    pub fn set_lease(&mut self, has_lease: bool, out: &mut impl Outbox) {
        let had_lease = std::mem::replace(&mut self.has_lease, has_lease);
        if has_lease && !had_lease {
            self.send_announcement(&self.routers, out);
        }
    }

    /// An activation does not wait for a node whose lease has expired, so routers must know of it.
    pub fn set_lease_expired(&mut self, is_expired: bool, out: &mut impl Outbox) {
        if std::mem::replace(&mut self.is_lease_expired, is_expired) != is_expired {
            self.send_announcement(&self.routers, out);
        }
    }

    pub fn start_drain(&mut self, out: &mut impl Outbox) {
        self.announcement.draining = true;
        self.send_announcement(&self.routers, out);
    }

    /// Announces the routes of `catalog`, the shards of `incarnation` and the zone's compute nodes, if any has changed.
    pub fn announce_map(
        &mut self,
        catalog: &Catalog,
        map: &ClusterMap,
        incarnation: Incarnation,
        out: &mut impl Outbox,
    ) {
        let copysets = map
            .get_copysets()
            .iter()
            .filter(|copyset| copyset.has_member(incarnation));
        let shards: Vec<_> = copysets
            .flat_map(|copyset| copyset.shards.clone())
            .collect();
        let members = (map.iter_compute_nodes())
            .filter(|node| node.zone == self.zone && node.state == NodeState::Member);
        // Routers only count them, so the addresses are left out.
        let members = Vec::from_iter(members.map(|node| NodeAddress {
            name: node.name.clone(),
            address: String::new(),
        }));
        if self.update_routes(catalog, map)
            || shards != self.announcement.shards
            || members != self.announcement.next_hops
        {
            (self.announcement.shards, self.announcement.next_hops) = (shards, members);
            self.send_announcement(&self.routers, out);
        }
    }

    /// Announces the routes of `catalog`, if they have changed.
    pub fn announce_routes(&mut self, catalog: &Catalog, map: &ClusterMap, out: &mut impl Outbox) {
        if self.update_routes(catalog, map) {
            self.send_announcement(&self.routers, out);
        }
    }

    /// Returns whether the routes have changed. Only then does their epoch change, so that other
    /// changes of the map never reach the edges.
    fn update_routes(&mut self, catalog: &Catalog, map: &ClusterMap) -> bool {
        let routes = &mut self.announcement.functions;
        let (epoch, lineage) = (routes.first())
            .map(|route| (route.epoch, route.lineage.clone()))
            .unwrap_or_default();
        let have_changed = catalog.list_routes(epoch, &lineage) != *routes;
        if have_changed {
            *routes = catalog.list_routes(map.get_version(), &map.create_route_lineage());
        }
        have_changed
    }

    fn send_announcement(&self, faces: &[FaceId], out: &mut impl Outbox) {
        // Before its first lease the node would refuse every new request.
        if !self.has_lease && !self.announcement.draining {
            return;
        }
        let mut announcement = self.announcement.clone();
        for route in &mut announcement.functions {
            route.is_unconfirmed = self.is_lease_expired;
        }
        announcement.unlisted.has_lease =
            announcement.functions.is_empty() && !self.is_lease_expired;
        let message = LinkMessage::Announcement(announcement);
        faces.iter().for_each(|face| message.send(*face, out));
    }
}
