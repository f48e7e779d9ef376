//! Decides which states of a node or of the cluster an operator must see.

use nearfield_wire::Role;

use crate::monitor::overview::{NodeState, Overview};
use crate::monitor::status::ComputeStatus;

/// Returns why a compute node that passes `/readyz` cannot take its full share of new work.
pub(crate) fn find_degradation(compute: &ComputeStatus) -> Option<String> {
    if compute.disk_available_bytes == 0 {
        return Some("its disk is full, so it serves only stored results".into());
    }
    if compute.damaged_shards > 0 {
        let shard_count = compute.damaged_shards;
        return Some(format!(
            "it is refetching damaged results of {shard_count} shards"
        ));
    }
    let mut versions = compute.functions.versions.iter();
    let status = versions.find(|status| {
        // Once workers have been replaced, a few may be starting at any time.
        let is_loading =
            status.ready_workers < status.expected_workers && status.worker_restarts == 0;
        status.gets_requests && (status.dead_workers > 0 || is_loading)
    })?;
    let (count, state) = match status.dead_workers {
        0 => (status.expected_workers - status.ready_workers, "starting"),
        dead_count => (dead_count, "dead"),
    };
    let cause = status
        .error
        .as_ref()
        .map_or(String::new(), |error| format!(": {error}"));
    Some(format!(
        "{count} of {} workers of version {} of {} are {state}{cause}",
        status.expected_workers, status.version, status.function
    ))
}

/// Lists the conditions under which requests fail, or would after the next fault.
pub(crate) fn list_outages(overview: &Overview) -> Vec<String> {
    let count_nodes = |role, predicate: fn(NodeState) -> bool| {
        let nodes = overview.nodes.iter();
        nodes
            .filter(|node| node.role == role && predicate(node.state))
            .count()
    };
    let mut outages = Vec::from_iter(overview.map_problem.clone());
    if overview.leader.is_none() {
        outages.push(format!(
            "the controllers have no leader ({} of {} answer)",
            count_nodes(Role::Controller, |state| state != NodeState::Unreachable),
            count_nodes(Role::Controller, |_| true)
        ));
    }
    for (role, noun) in [
        (Role::Edge, "edge router"),
        (Role::ZoneRouter, "zone router"),
    ] {
        if count_nodes(role, |_| true) > 0
            && count_nodes(role, |state| state == NodeState::Ready) == 0
        {
            outages.push(format!("no {noun} is ready"));
        }
    }
    if count_nodes(Role::Compute, |state| {
        matches!(state, NodeState::Ready | NodeState::NotReady)
    }) == 0
    {
        outages.push("no compute node answers".into());
    }
    if let Some(shard_count @ 1..) = overview.unavailable_shards {
        outages.push(format!("{shard_count} shards are unavailable"));
    }
    if overview.unreachable_shards > overview.unavailable_shards.unwrap_or(0) {
        outages.push(format!(
            "most replicas of {} shards do not answer",
            overview.unreachable_shards
        ));
    }
    for version in &overview.versions {
        if version.gets_requests && version.ready_workers == 0 && !version.starts_on_demand {
            outages.push(format!(
                "version {} of {} has no ready worker",
                version.version, version.function
            ));
        }
    }
    outages
}

pub(crate) fn list_failing_versions(overview: &Overview) -> Vec<String> {
    let versions = overview.versions.iter();
    let versions = versions.filter(|summary| summary.gets_requests);
    let descriptions = versions.filter_map(|summary| {
        Some(format!(
            "the last {} of version {} of {} have failed",
            summary.describe_failures()?,
            summary.version,
            summary.function
        ))
    });
    descriptions.collect()
}
