//! Announces the router's routes, and its drain.

use nearfield_wire::link::{Announcement, LinkMessage, NodeAddress, SiteStatus, UnlistedState};
use nearfield_wire::{Outbox, Role, Time};

use crate::table::face::{Face, FaceTable};
use crate::table::fib::Fib;
use crate::table::next_hop::Locality;

#[derive(Debug, Default, PartialEq)]
struct Announcements {
    downstream: Announcement,
    to_zone_routers: Announcement,
}

#[derive(Debug)]
pub struct Announcer {
    role: Role,
    announced: Announcements,
    drain_started_at: Option<Time>,
}

impl Announcer {
    pub fn new(role: Role, fib: &Fib) -> Self {
        let mut announcer = Self {
            role,
            announced: Announcements::default(),
            drain_started_at: None,
        };
        announcer.announced = announcer.create_announcements(fib, &FaceTable::default());
        announcer
    }

    pub fn get_drain_start(&self) -> Option<Time> {
        self.drain_started_at
    }

    pub fn start_drain(&mut self, now: Time, fib: &Fib, faces: &FaceTable, out: &mut impl Outbox) {
        self.drain_started_at.get_or_insert(now);
        self.update_announcements(fib, faces, out);
    }

    fn create_announcements(&self, fib: &Fib, faces: &FaceTable) -> Announcements {
        let create_announcement = |is_direct_only| Announcement {
            // A device learns only that its edge router is draining.
            functions: if self.role == Role::Edge {
                Vec::new()
            } else {
                let mut routes = fib.list_functions(is_direct_only);
                routes.extend(fib.list_disputed_routes(is_direct_only));
                routes
            },
            draining: self.drain_started_at.is_some(),
            sites: match self.role {
                Role::Edge => SiteStatus::default(),
                _ => SiteStatus {
                    site: fib.sites.own.clone(),
                    unknown_sites: fib.list_unknown_sites(is_direct_only),
                },
            },
            ..Announcement::default()
        };
        Announcements {
            downstream: Announcement {
                next_hops: self.list_compute_nodes(fib, faces),
                unlisted: UnlistedState {
                    has_lease: false,
                    silent_homes: match self.role {
                        Role::Edge => Vec::new(),
                        _ => fib.list_silent_homes(),
                    },
                },
                ..create_announcement(false)
            },
            to_zone_routers: create_announcement(true),
        }
    }

    pub fn update_announcements(&mut self, fib: &Fib, faces: &FaceTable, out: &mut impl Outbox) {
        let current = self.create_announcements(fib, faces);
        let previous = std::mem::replace(&mut self.announced, current);
        if previous == self.announced {
            return;
        }
        for face in faces.iter() {
            if self.select_announcement(&previous, face)
                != self.select_announcement(&self.announced, face)
            {
                self.send_announcement(face, out);
            }
        }
    }

    pub fn send_announcement(&self, face: &Face, out: &mut impl Outbox) {
        if let (Some(id), Some(announcement)) =
            (face.id, self.select_announcement(&self.announced, face))
        {
            LinkMessage::Announcement(announcement.clone()).send(id, out);
        }
    }

    fn select_announcement<'a>(
        &self,
        announcements: &'a Announcements,
        face: &Face,
    ) -> Option<&'a Announcement> {
        match (self.role, face.peer.role) {
            (Role::ZoneRouter, Role::ZoneRouter) => Some(&announcements.to_zone_routers),
            (Role::ZoneRouter, Role::Edge) => Some(&announcements.downstream),
            (Role::Edge, _) if face.is_device() && face.is_native.get() => {
                Some(&announcements.downstream)
            }
            _ => None,
        }
    }

    /// Lists the compute nodes that a zone router announces to its edge routers.
    fn list_compute_nodes(&self, fib: &Fib, faces: &FaceTable) -> Vec<NodeAddress> {
        let mut nodes: Vec<_> = fib
            .iter_hops()
            .filter(|(_, hop)| {
                self.role == Role::ZoneRouter
                    && hop.locality == Locality::Direct
                    && !hop.announcement.address.is_empty()
            })
            .map(|(_, hop)| NodeAddress {
                name: faces.get_hop_face(hop).peer.name.clone(),
                address: hop.announcement.address.clone(),
            })
            .collect();
        nodes.sort_unstable();
        nodes
    }
}
