//! Decides when a function version that has committed is in effect on every edge router.

use std::time::Duration;

use nearfield_wire::link::VERSION_TTL;
use nearfield_wire::{Role, Time};

/// The version TTLs of a silent edge router and of its zone router run out in turn.
const SILENT_ROUTER_DELAY: Duration = VERSION_TTL.saturating_mul(2);

/// A router's or compute node's answer to one poll.
#[derive(Clone, Debug)]
pub struct VersionReport<'a> {
    pub name: &'a str,
    pub role: Role,
    pub zone: &'a str,
    /// `None` if the node did not answer, or has yet to learn any version.
    pub version: Option<String>,
    /// The compute node did not answer, and is neither dead in the map nor known to be stopped.
    pub may_hold_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivationStatus<'a> {
    Complete,
    /// The named node has another version. A restarting router could adopt it.
    StaleNode(&'a str),
    /// The named compute node may have another version, which a restarting router adopts until the
    /// node's lease has expired.
    AwaitingLeaseExpiry(&'a str),
    AwaitingVersionTtl,
    /// No zone router of the named zone confirms. Together with a silent compute node, they could give
    /// a restarting edge router another version.
    SilentZone(&'a str),
    /// Behind a partition, the zone router could be refreshing the edge router's versions.
    Unprovable {
        edge: &'a str,
        zone_router: &'a str,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct ActivationTracker {
    last_stale_at: Time,
}

impl ActivationTracker {
    /// Starts tracking a version that had committed by `now`.
    pub fn new(now: Time) -> Self {
        Self { last_stale_at: now }
    }

    /// Takes one report for each router and compute node of the cluster.
    pub fn handle_reports<'a>(
        &mut self,
        now: Time,
        version: &str,
        reports: &[VersionReport<'a>],
    ) -> ActivationStatus<'a> {
        let stale_node = reports.iter().find(|report| {
            report
                .version
                .as_ref()
                .is_some_and(|other| other != version)
        });
        let iter_silent = |role| {
            reports
                .iter()
                .filter(move |report| report.role == role && report.version.is_none())
        };
        let silent_pair = iter_silent(Role::ZoneRouter).find_map(|zone_router| {
            let edge = iter_silent(Role::Edge).find(|edge| edge.zone == zone_router.zone)?;
            Some(ActivationStatus::Unprovable {
                edge: edge.name,
                zone_router: zone_router.name,
            })
        });
        let silent_zone = iter_silent(Role::ZoneRouter).find(|silent| {
            let iter_zone = |role| {
                (reports.iter())
                    .filter(move |report| report.role == role && report.zone == silent.zone)
            };
            iter_silent(Role::Compute).next().is_some()
                && iter_zone(Role::Edge).next().is_some()
                && iter_zone(Role::ZoneRouter).all(|report| report.version.is_none())
        });
        if let Some(status) = stale_node
            .map(|report| ActivationStatus::StaleNode(report.name))
            .or(silent_pair)
            .or(silent_zone.map(|report| ActivationStatus::SilentZone(report.zone)))
        {
            self.last_stale_at = now;
            status
        } else if let Some(report) = reports.iter().find(|report| report.may_hold_lease) {
            ActivationStatus::AwaitingLeaseExpiry(report.name)
        } else if reports
            .iter()
            .all(|report| report.version.is_some() || report.role == Role::Compute)
            || now >= self.last_stale_at + SILENT_ROUTER_DELAY
        {
            ActivationStatus::Complete
        } else {
            ActivationStatus::AwaitingVersionTtl
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the status of version 2 after `elapsed_seconds`, given the versions of an edge router,
    /// its zone router and a compute node.
    fn get_status(versions: [Option<&str>; 3], elapsed_seconds: u64) -> ActivationStatus<'static> {
        let roles = [Role::Edge, Role::ZoneRouter, Role::Compute];
        let reports =
            Vec::from_iter(
                roles
                    .into_iter()
                    .zip(versions)
                    .map(|(role, version)| VersionReport {
                        name: role.as_str(),
                        role,
                        zone: "quay",
                        version: version.map(String::from),
                        may_hold_lease: false,
                    }),
            );
        ActivationTracker::new(Time::ZERO).handle_reports(
            Time::from_millis(1000 * elapsed_seconds),
            "2",
            &reports,
        )
    }

    #[test]
    fn a_stale_compute_node_delays_an_activation_but_a_dead_one_does_not() {
        assert_eq!(
            get_status([Some("2"), Some("2"), Some("1")], 60),
            ActivationStatus::StaleNode("compute")
        );
        assert_eq!(
            get_status([Some("2"), Some("2"), None], 0),
            ActivationStatus::Complete
        );
    }

    #[test]
    fn a_silent_compute_node_delays_an_activation_while_it_may_hold_a_lease() {
        let report = VersionReport {
            name: "compute",
            role: Role::Compute,
            zone: "quay",
            version: None,
            may_hold_lease: true,
        };
        assert_eq!(
            ActivationTracker::new(Time::ZERO).handle_reports(
                Time::from_millis(60_000),
                "2",
                &[report]
            ),
            ActivationStatus::AwaitingLeaseExpiry("compute")
        );
    }

    #[test]
    fn one_zone_router_of_each_zone_must_confirm_while_a_compute_node_is_silent() {
        assert_eq!(
            get_status([Some("2"), None, None], 60),
            ActivationStatus::SilentZone("quay")
        );
        assert_eq!(
            get_status([Some("2"), None, Some("2")], 60),
            ActivationStatus::Complete
        );
    }

    #[test]
    fn a_silent_edge_loses_its_lease_only_if_its_zone_routers_confirm() {
        assert_eq!(
            get_status([None, Some("2"), Some("2")], 9),
            ActivationStatus::AwaitingVersionTtl
        );
        assert_eq!(
            get_status([None, Some("2"), Some("2")], 10),
            ActivationStatus::Complete
        );
        assert_eq!(
            get_status([None, None, Some("2")], 60),
            ActivationStatus::Unprovable {
                edge: "edge",
                zone_router: "zone-router"
            }
        );
    }
}
