//! What happened between two polls of the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::LatencyHistogram;
use crate::overview::{StatusResponse, Totals};
use crate::status::{NodeStatus, RoleStatus};

#[derive(Debug, Default, Serialize)]
pub(crate) struct Interval {
    seconds: f64,
    totals: Totals,
    requests_by_node: BTreeMap<String, u64>,
    /// By function name, for the functions that returned a result.
    latency: BTreeMap<String, LatencySummary>,
}

#[derive(Debug, Serialize)]
struct LatencySummary {
    count: u64,
    p50_ms: f64,
    p99_ms: f64,
}

impl Interval {
    /// Subtracts node by node, so that a node that restarts or misses a poll causes no spike.
    pub fn new(
        duration: Duration,
        earlier: &[Option<NodeStatus>],
        later: &[StatusResponse<'_>],
    ) -> Self {
        let mut interval = Self {
            seconds: duration.as_secs_f64(),
            ..Self::default()
        };
        let mut histograms = BTreeMap::<&str, LatencyHistogram>::new();
        let empty_histogram = LatencyHistogram::default();
        for (earlier, (node, later)) in earlier.iter().zip(later) {
            let (Some(earlier), Ok(later)) = (earlier, later) else {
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
                for (function, histogram) in &later.latency {
                    let earlier_histogram =
                        earlier.latency.get(function).unwrap_or(&empty_histogram);
                    histograms
                        .entry(function)
                        .or_default()
                        .add_difference(histogram, earlier_histogram);
                }
            }
        }
        histograms.retain(|_, histogram| histogram.get_count() > 0);
        for (function, histogram) in histograms {
            let summary = LatencySummary {
                count: histogram.get_count(),
                p50_ms: histogram.estimate_quantile_ms(0.5),
                p99_ms: histogram.estimate_quantile_ms(0.99),
            };
            interval.latency.insert(function.into(), summary);
        }
        interval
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
    use nearfield_config::NodeConfig;
    use nearfield_wire::Role;

    use super::*;
    use crate::status::RouterStatus;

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
        let create_node = |role| {
            NodeConfig::new(
                "node".into(),
                role,
                "zone".into(),
                String::new(),
                String::new(),
            )
        };
        let (edge, zone_router) = (create_node(Role::Edge), create_node(Role::ZoneRouter));
        let cases = [
            (&edge, Some(100), 130),
            (&edge, Some(9000), 0),
            (&edge, None, 9000),
            (&zone_router, Some(0), 30),
        ];
        let earlier = cases.map(|(_, count, _)| count.map(create_status));
        let later = cases.map(|(node, _, count)| (node, Ok(create_status(count))));

        assert_eq!(
            Interval::new(Duration::from_secs(2), &earlier, &later)
                .totals
                .requests,
            30
        );
    }
}
