//! Turns the delays that a zone's compute nodes report into the share of its identities that each
//! keeps. See `journal/load-shares.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::FunctionName;
use nearfield_wire::link::{
    CANNOT_SERVE, FunctionClass, FunctionLoad, FunctionShares, LoadReport, STARTS_ON_DEMAND,
    ZoneLoad,
};

use super::fib::Fib;
use super::next_hop::{Health, Locality, NextHop, NodeLoad};
use super::route::FULL_SHARE;

/// A node's share falls while its delay exceeds one and a half times the usual one, plus this.
const DELAY_TOLERANCE_MS: u64 = 10;
/// How long a share takes to fall from full to nothing. Reports lag behind the queues, so a faster
/// reaction makes all edge routers leave a node together and overload the next.
const FALL_DURATION: Duration = Duration::from_secs(1);
/// How long it takes to rise, also on a node that has just become able to serve.
const RISE_DURATION: Duration = Duration::from_secs(2);

/// Replaces the loads of `hop`, and returns whether it can serve other versions than before.
pub fn record_load_report(hop: &mut NextHop, report: LoadReport) -> bool {
    let count_served = |loads: &[NodeLoad]| {
        [STARTS_ON_DEMAND, CANNOT_SERVE]
            .map(|bound| (loads.iter().filter(|load| load.report.delay_ms < bound)).count())
    };
    let previous = std::mem::take(&mut hop.loads);
    let keep_share = |report: FunctionLoad| {
        let old = previous.iter().find(|old| {
            (&old.report.function, &old.report.version) == (&report.function, &report.version)
        });
        let share = old.map_or(0.0, |old| old.share);
        NodeLoad { report, share }
    };
    hop.loads = report.functions.into_iter().map(keep_share).collect();
    count_served(&hop.loads) != count_served(&previous)
}

/// Advances the shares of a zone that should have `node_count` compute nodes by `elapsed`. Returns
/// the zone's description, and whether the shares will change further without a new report.
pub fn advance_shares(fib: &mut Fib, elapsed: Duration, node_count: usize) -> (ZoneLoad, bool) {
    let mut versions =
        BTreeMap::<(&FunctionName, &str), (FunctionClass, Vec<NodeShare<'_>>)>::new();
    let mut serving_count = 0;
    for (_, hop) in (fib.iter_hops_mut()).filter(|(_, hop)| hop.locality == Locality::Direct) {
        let is_healthy = hop.get_health() == Health::Healthy;
        let routes = &hop.announcement.functions;
        // A site may have no function of its own, and only relay requests to their homes.
        let mut is_serving = hop.has_announced && routes.is_empty();
        for NodeLoad { report, share } in &mut hop.loads {
            let can_serve = is_healthy && report.delay_ms != CANNOT_SERVE;
            is_serving |= can_serve;
            let route = routes
                .iter()
                .find(|route| route.function == report.function);
            let class = route.map_or(FunctionClass::Short, |route| route.class);
            let key = (&report.function, report.version.as_str());
            let (_, nodes) = versions.entry(key).or_insert((class, Vec::new()));
            nodes.push(NodeShare {
                name_hash: hop.name_hash,
                delay_ms: can_serve.then_some(report.delay_ms.into()),
                share,
            });
        }
        serving_count += usize::from(is_serving && is_healthy);
    }
    let mut zone_load = ZoneLoad {
        can_serve: 2 * serving_count >= node_count,
        functions: Vec::new(),
    };
    let mut is_changing = false;
    for ((function, version), (class, mut nodes)) in versions {
        exclude_unloaded_nodes(&mut nodes);
        is_changing |= advance_version(class, &mut nodes, elapsed);
        let shares = list_reduced_shares(class, &nodes);
        if !shares.is_empty() {
            zone_load.functions.push(FunctionShares {
                function: function.clone(),
                version: version.into(),
                is_served: nodes.iter().any(|node| node.delay_ms.is_some()),
                shares,
            });
        }
    }
    (zone_load, is_changing)
}

struct NodeShare<'a> {
    name_hash: u64,
    /// `None` if the node cannot serve.
    delay_ms: Option<u64>,
    share: &'a mut f32,
}

/// Leaves a version to the nodes that have a worker for it, if there are any.
fn exclude_unloaded_nodes(nodes: &mut [NodeShare<'_>]) {
    let unloaded_ms = u64::from(STARTS_ON_DEMAND);
    if (nodes.iter().filter_map(|node| node.delay_ms)).any(|delay_ms| delay_ms < unloaded_ms) {
        for node in nodes {
            node.delay_ms.take_if(|delay_ms| *delay_ms == unloaded_ms);
        }
    }
}

/// Returns whether some share has yet to reach its bound.
fn advance_version(class: FunctionClass, nodes: &mut [NodeShare<'_>], elapsed: Duration) -> bool {
    let mut delays_ms = Vec::from_iter(nodes.iter().filter_map(|node| node.delay_ms));
    delays_ms.sort_unstable();
    // At least half of the nodes keep their short requests, which would overload any fewer. A long
    // request should go to a free slot, and one report says all about that.
    let (usual_index, fall, rise) = match class {
        FunctionClass::Short => (
            delays_ms.len().saturating_sub(1) / 2,
            elapsed.div_duration_f32(FALL_DURATION),
            elapsed.div_duration_f32(RISE_DURATION),
        ),
        FunctionClass::Long => (0, 1.0, 1.0),
    };
    let mut is_changing = false;
    for node in nodes {
        let (step, bound) = match node.delay_ms {
            None => (-1.0, 0.0),
            Some(delay_ms) if delay_ms > delays_ms[usual_index] * 3 / 2 + DELAY_TOLERANCE_MS => {
                (-fall, 0.0)
            }
            Some(_) => (rise, 1.0),
        };
        *node.share = (*node.share + step).clamp(0.0, 1.0);
        is_changing |= *node.share != bound;
    }
    is_changing
}

/// For a short function the median share counts as full, so nodes that start together keep their own
/// identities.
fn list_reduced_shares(class: FunctionClass, nodes: &[NodeShare<'_>]) -> Vec<(u64, u8)> {
    let serving = nodes.iter().filter(|node| node.delay_ms.is_some());
    let mut sorted = Vec::from_iter(serving.map(|node| *node.share));
    sorted.sort_unstable_by(f32::total_cmp);
    let convert_share = |node: &NodeShare<'_>| {
        let deficit = match class {
            FunctionClass::Short => sorted[sorted.len() / 2] - *node.share,
            FunctionClass::Long => 1.0 - *node.share,
        };
        (f32::from(FULL_SHARE) * (1.0 - deficit)).max(1.0) as u8
    };
    (nodes.iter())
        .map(|node| {
            (
                node.name_hash,
                node.delay_ms.map_or(0, |_| convert_share(node)),
            )
        })
        .filter(|&(_, share)| share < FULL_SHARE)
        .collect()
}

/// Keeps only the nodes that cannot serve, which rarely change.
pub fn summarize_zone_load(zone_load: &ZoneLoad) -> ZoneLoad {
    let mut summary = zone_load.clone();
    summary.functions.retain_mut(|function| {
        function.shares.retain(|&(_, share)| share == 0);
        !function.shares.is_empty()
    });
    summary
}
