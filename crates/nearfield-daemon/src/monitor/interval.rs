//! What happened between two polls of the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::monitor::history::Traffic;
use crate::monitor::overview::{StatusResponse, Totals};
use crate::monitor::status::{NodeStatus, RoleStatus};
use crate::monitor::traffic::VersionTraffic;

#[derive(Debug, Default, Serialize)]
pub(crate) struct Interval {
    seconds: f64,
    totals: Totals,
    requests_by_node: BTreeMap<String, u64>,
    #[serde(skip)]
    pub traffic: Traffic,
}

impl Interval {
    /// Subtracts node by node, so that a node that restarts or misses a poll causes no spike.
    pub fn new(
        duration: Duration,
        earlier: &BTreeMap<String, NodeStatus>,
        later: &[StatusResponse<'_>],
        active_versions: &BTreeMap<String, String>,
    ) -> Self {
        let mut interval = Self {
            seconds: duration.as_secs_f64(),
            ..Self::default()
        };
        for (node, later) in later {
            let (Some(earlier), Ok(later)) = (earlier.get(&node.name), later) else {
                continue;
            };
            interval.totals.add_difference(
                Totals::from_status(node.role, later),
                Totals::from_status(node.role, earlier),
            );
            let request_count = get_request_count(later).saturating_sub(get_request_count(earlier));
            interval
                .requests_by_node
                .insert(node.name.clone(), request_count);
            if let (RoleStatus::Router(earlier), RoleStatus::Router(later)) =
                (&earlier.detail, &later.detail)
            {
                for traffic in &later.traffic {
                    interval.add_traffic(&traffic.version, traffic, &earlier.traffic);
                }
                for traffic in &later.unrouted_traffic {
                    if let Some(version) = active_versions.get(&traffic.function) {
                        interval.add_traffic(version, traffic, &earlier.unrouted_traffic);
                    }
                }
            }
        }
        interval
    }

    fn add_traffic(&mut self, version: &str, later: &VersionTraffic, earlier: &[VersionTraffic]) {
        let earlier = earlier
            .iter()
            .find(|earlier| earlier.function == later.function && earlier.version == later.version);
        let key = (later.function.clone(), version.into());
        let sum = self.traffic.entry(key).or_default();
        sum.add_difference(later, earlier.unwrap_or(&VersionTraffic::default()));
    }
}

fn get_request_count(status: &NodeStatus) -> u64 {
    match &status.detail {
        RoleStatus::Router(router) => router.counters.requests,
        RoleStatus::Compute(compute) => compute.counters.requests,
        RoleStatus::Controller(_) => 0,
    }
}

#[cfg(test)]
mod tests {
    use nearfield_wire::Role;
    use nearfield_wire::config::NodeConfig;

    use super::*;
    use crate::monitor::status::RouterStatus;

    fn create_status(request_count: u64) -> NodeStatus {
        let mut router = RouterStatus::default();
        router.counters.requests = request_count;
        NodeStatus {
            name: String::new(),
            not_ready_reason: None,
            detail: RoleStatus::Router(router),
        }
    }

    #[test]
    fn restarts_missed_polls_and_zone_routers_add_no_requests() {
        let cases = [
            ("steady", Role::Edge, Some(100), 130),
            ("restarted", Role::Edge, Some(9000), 0),
            ("missed", Role::Edge, None, 9000),
            ("zone-router", Role::ZoneRouter, Some(0), 30),
        ]
        .map(|(name, role, earlier, later)| {
            let node = NodeConfig::new(
                name.into(),
                role,
                "zone".into(),
                String::new(),
                String::new(),
            );
            (node, earlier, later)
        });
        let earlier =
            BTreeMap::from_iter((cases.iter()).filter_map(|(node, count, _)| {
                Some((node.name.clone(), create_status((*count)?)))
            }));
        let later = cases
            .each_ref()
            .map(|(node, _, count)| (node, Ok(create_status(*count))));

        assert_eq!(
            Interval::new(Duration::from_secs(2), &earlier, &later, &BTreeMap::new())
                .totals
                .requests,
            30
        );
    }
}
