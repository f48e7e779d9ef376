//! Distributes the compute nodes' load reports, and tells devices whether the zone can serve.

use std::cmp::Reverse;
use std::rc::Rc;

use nearfield_wire::link::{LinkMessage, LoadReport, ZoneLoad};
use nearfield_wire::{Outbox, Role, Time};

use crate::ForwarderConfig;
use crate::table::face::{Face, FaceTable};
use crate::table::fib::Fib;
use crate::table::next_hop::{Health, HopIndex, Locality, NextHop, compute_name_hash};
use crate::table::shares::{advance_shares, record_load_report, summarize_zone_load};
use crate::timing::ZONE_LOAD_INTERVAL;

#[derive(Debug)]
pub struct LoadReporter {
    role: Role,
    name_hash: u64,
    zone_node_count: usize,
    /// What a zone router last sent to the other zone routers, and to its edge routers.
    reports: [ZoneLoad; 2],
    is_outdated: bool,
    /// A node can serve other versions than before, which must not wait for the interval.
    is_urgent: bool,
    updated_at: Time,
}

impl LoadReporter {
    pub fn new(config: &ForwarderConfig) -> Self {
        let zone_load = ZoneLoad {
            can_serve: config.zone_node_count == 0,
            functions: Vec::new(),
        };
        Self {
            role: config.role,
            name_hash: compute_name_hash(&config.name),
            zone_node_count: config.zone_node_count,
            reports: [zone_load.clone(), zone_load],
            is_outdated: false,
            is_urgent: false,
            updated_at: Time::ZERO,
        }
    }

    #[inline]
    pub fn get_update_time(&self) -> Time {
        match (self.is_urgent, self.is_outdated) {
            (true, _) => self.updated_at,
            (false, true) => self.updated_at + ZONE_LOAD_INTERVAL,
            (false, false) => Time::MAX,
        }
    }

    pub fn handle_load_report(&mut self, hop: &mut NextHop, report: LoadReport) {
        if self.role == Role::ZoneRouter {
            self.is_outdated = true;
            self.is_urgent |= record_load_report(hop, report);
        }
    }

    pub fn handle_zone_load(&mut self, fib: &mut Fib, hop: HopIndex, zone_load: ZoneLoad) {
        fib.get_hop_mut(hop).zone_load = Some(zone_load);
        self.refresh_shares(fib);
    }

    /// Follows a change of the next hops or of their reports.
    pub fn refresh_shares(&mut self, fib: &mut Fib) {
        if self.role == Role::ZoneRouter {
            self.is_outdated = true;
            return fib.update_shares();
        }
        let zone_load = select_reporting_parent(fib).and_then(|hop| hop.zone_load.clone());
        fib.set_zone_load(zone_load.unwrap_or_default());
    }

    /// Describes a zone router's zone to its neighbours, if that is due and has changed.
    pub fn update_zone_load(
        &mut self,
        now: Time,
        fib: &mut Fib,
        faces: &FaceTable,
        out: &mut impl Outbox,
    ) {
        if now < self.get_update_time() {
            return;
        }
        let elapsed = (now - self.updated_at).min(ZONE_LOAD_INTERVAL);
        let (zone_load, is_changing) = advance_shares(fib, elapsed, self.zone_node_count);
        (self.is_outdated, self.is_urgent) = (is_changing, false);
        self.updated_at = now;
        let reports = [
            summarize_zone_load(&zone_load),
            self.describe_zone_to_edges(fib, &zone_load),
        ];
        fib.set_zone_load(zone_load);
        let previous = std::mem::replace(&mut self.reports, reports);
        let has_changed = [0, 1].map(|index| previous[index] != self.reports[index]);
        if has_changed.contains(&true) {
            let is_outdated =
                |face: &&Rc<Face>| has_changed[usize::from(face.peer.role == Role::Edge)];
            for face in faces.iter().filter(is_outdated) {
                self.send_zone_load(face, out);
            }
        }
    }

    /// Edge routers follow one zone router, so the others spare them the frequent changes.
    fn describe_zone_to_edges(&self, fib: &Fib, zone_load: &ZoneLoad) -> ZoneLoad {
        let is_followed = |hop: &NextHop| {
            hop.locality == Locality::Sibling
                && hop.get_health() == Health::Healthy
                && hop.zone_load.as_ref().is_some_and(|load| load.can_serve)
                && hop.name_hash < self.name_hash
        };
        match fib.iter_hops().any(|(_, hop)| is_followed(hop)) {
            true => summarize_zone_load(zone_load),
            false => zone_load.clone(),
        }
    }

    pub fn send_zone_load(&self, face: &Face, out: &mut impl Outbox) {
        let report = match (self.role, face.peer.role) {
            (Role::ZoneRouter, Role::ZoneRouter) => &self.reports[0],
            (Role::ZoneRouter, Role::Edge) => &self.reports[1],
            _ => return,
        };
        if let Some(id) = face.id {
            LinkMessage::ZoneLoad(report.clone()).send(id, out);
        }
    }
}

/// The edge routers of a zone follow the same zone router, so that they agree on where an
/// identity goes.
fn select_reporting_parent(fib: &Fib) -> Option<&NextHop> {
    let hops = fib.iter_hops().map(|(_, hop)| hop);
    hops.filter(|hop| hop.locality == Locality::Parent)
        .min_by_key(|hop| {
            let can_serve = hop.zone_load.as_ref().map(|load| load.can_serve);
            (hop.get_health(), Reverse(can_serve), hop.name_hash)
        })
}

/// Whether an edge router's requests can run in its zone. Otherwise each image would cross two
/// zone routers, which cannot carry the load of a zone.
pub fn can_zone_serve(now: Time, fib: &Fib) -> bool {
    let has_report =
        select_reporting_parent(fib).is_some_and(|hop| hop.get_health() != Health::Suspected);
    (fib.get_zone_load().can_serve || !has_report)
        && fib.iter_hops().any(|(_, hop)| {
            hop.get_health() == Health::Healthy
                && (hop.locality == Locality::Parent || fib.has_fresh_versions(now))
                && (hop.announcement.functions.iter()).any(|route| route.cost.is_some())
        })
}
