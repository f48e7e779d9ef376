//! Decides when a function version that has committed is in effect on every edge router.
//!
//! A router serves a version only within [`VERSION_TTL`] of its confirmation by a compute node with a
//! lease, or by more than half of a zone's compute nodes and zone routers. So every node with a lease
//! and half of each zone must have the version.

use std::time::Duration;

use nearfield_wire::link::VERSION_TTL;
use nearfield_wire::{Role, Time};

/// The version TTL of a silent router, with slack for its clock's rate.
const SILENT_ROUTER_DELAY: Duration = VERSION_TTL.saturating_add(Duration::from_secs(1));

/// A router's or compute node's answer to one poll.
#[derive(Clone, Debug)]
pub struct VersionReport<'a> {
    pub name: &'a str,
    pub role: Role,
    pub zone: &'a str,
    /// `None` if the node did not answer, has yet to learn any version, or is an unconfirmed router.
    pub version: Option<String>,
    /// The node's host has refused the connection, or the operator has named it as offline.
    pub is_stopped: bool,
    /// The node is a compute node that is not dead in the map.
    pub may_hold_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivationStatus<'a> {
    Complete,
    /// The named node has another version.
    StaleNode(&'a str),
    /// The named compute node is silent, and may confirm another version until its lease has expired.
    AwaitingLeaseExpiry(&'a str),
    /// Most of the named zone is silent. Behind a partition, it keeps confirming another version.
    SilentZone(&'a str),
    AwaitingVersionTtl,
}

/// Tracks a version that has committed.
#[derive(Clone, Copy, Debug, Default)]
pub struct ActivationTracker {
    /// The end of the first poll since which no node could have confirmed another version.
    settled_since: Option<Time>,
}

impl ActivationTracker {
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
        let is_silent = |report: &&VersionReport| report.version.is_none() && !report.is_stopped;
        let leased_node = (reports.iter().filter(is_silent)).find(|report| report.may_hold_lease);
        let mut routers = reports.iter().filter(|report| report.role != Role::Compute);
        let silent_zone = routers.clone().map(|router| router.zone).find(|zone| {
            let voters =
                (reports.iter()).filter(|report| report.zone == *zone && report.role != Role::Edge);
            2 * voters.clone().filter(is_silent).count() > voters.count()
        });
        // An edge router that drains has closed its listener, and may still answer.
        let is_current = |router: &VersionReport| {
            router.version.is_some() || router.is_stopped && router.role == Role::ZoneRouter
        };
        if let Some(status) = (stale_node.map(|report| ActivationStatus::StaleNode(report.name)))
            .or(silent_zone.map(ActivationStatus::SilentZone))
            .or(leased_node.map(|report| ActivationStatus::AwaitingLeaseExpiry(report.name)))
        {
            self.settled_since = None;
            status
        } else if routers.all(is_current)
            || now >= *self.settled_since.get_or_insert(now) + SILENT_ROUTER_DELAY
        {
            ActivationStatus::Complete
        } else {
            ActivationStatus::AwaitingVersionTtl
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ActivationStatus::*;
    use super::*;

    const HOST: [Role; 3] = [Role::Edge, Role::ZoneRouter, Role::Compute];

    /// Returns a zone's reports, given the versions of each host's edge router, zone router and compute node.
    fn create_reports(hosts: &[[Option<&str>; 3]]) -> Vec<VersionReport<'static>> {
        let nodes = hosts.iter().flat_map(|host| HOST.into_iter().zip(host));
        Vec::from_iter(nodes.map(|(role, version)| VersionReport {
            name: role.as_str(),
            role,
            zone: "quay",
            version: version.map(String::from),
            is_stopped: false,
            may_hold_lease: false,
        }))
    }

    /// Returns the status of version 2 once polls have given `reports` for `elapsed_seconds`.
    fn get_status<'a>(reports: &[VersionReport<'a>], elapsed_seconds: u64) -> ActivationStatus<'a> {
        let mut tracker = ActivationTracker::default();
        tracker.handle_reports(Time::ZERO, "2", reports);
        tracker.handle_reports(Time::from_millis(1000 * elapsed_seconds), "2", reports)
    }

    #[test]
    fn a_stale_compute_node_delays_an_activation_but_a_dead_one_does_not() {
        let reports = create_reports(&[[Some("2"), Some("2"), Some("1")]]);
        assert_eq!(get_status(&reports, 60), StaleNode("compute"));
        let reports = create_reports(&[[Some("2"), Some("2"), None]]);
        assert_eq!(get_status(&reports, 0), Complete);
    }

    #[test]
    fn a_silent_compute_node_delays_an_activation_while_it_may_hold_a_lease() {
        let mut reports = create_reports(&[[Some("2"), Some("2"), None]]);
        reports[2].may_hold_lease = true;
        assert_eq!(get_status(&reports, 60), AwaitingLeaseExpiry("compute"));
    }

    #[test]
    fn half_of_each_zone_must_confirm_or_be_stopped() {
        let mut reports = create_reports(&[[Some("2"), None, None]]);
        assert_eq!(get_status(&reports, 60), SilentZone("quay"));
        reports[1].is_stopped = true;
        assert_eq!(get_status(&reports, 0), Complete);
    }

    #[test]
    fn a_silent_host_delays_an_activation_until_its_versions_have_expired() {
        let reports = create_reports(&[[Some("2"); 3], [None; 3]]);
        assert_eq!(get_status(&reports, 5), AwaitingVersionTtl);
        assert_eq!(get_status(&reports, 6), Complete);
    }
}
