//! Converts the node's state to the status from which its metrics and readiness are served.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_compute::{ComputeNode, Executor};
use nearfield_monitor::status::{ComputeStatus, NodeStatus, RoleStatus, RunningExecution};
use nearfield_server::{NodeContext, read_clock};
use nearfield_store::DiskStorage;
use nearfield_wire::format_name;

const MIN_LISTED_RUNTIME: Duration = Duration::from_secs(1);

pub(crate) fn get_status(context: &NodeContext, node: &ComputeNode<DiskStorage>) -> NodeStatus {
    let now = read_clock();
    let statistics = node
        .get_executor()
        .map(Executor::get_statistics)
        .unwrap_or_default();
    let disk_usage = node.get_storage().map(DiskStorage::get_usage);
    let executions = statistics
        .executions
        .iter()
        .filter(|execution| now - execution.started_at >= MIN_LISTED_RUNTIME)
        .map(|execution| RunningExecution {
            function: format_name(execution.identity.as_ref().function),
            params_sha256: hex::encode(execution.identity.as_ref().compute_params_sha256()),
            attempt: execution.attempt.into(),
            elapsed_ms: (now - execution.started_at).as_millis() as u64,
            fraction: execution.fraction,
        });
    let name = &context.node.name;
    let mut installed_versions: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for function in context
        .config
        .functions
        .iter()
        .filter(|function| function.runs_on_node(name))
    {
        installed_versions
            .entry(function.name.to_string())
            .or_default()
            .push(function.version.clone());
    }
    NodeStatus {
        name: name.into(),
        not_ready_reason: node.find_not_ready_reason(now).map(String::from),
        detail: RoleStatus::Compute(ComputeStatus {
            short_slots: statistics.short_slots,
            long_slots: statistics.long_slots,
            pending_identities: statistics.job_count as u64,
            counters: statistics.counters,
            store_bytes: disk_usage.map_or(0, |usage| usage.used_bytes),
            disk_available_bytes: disk_usage.map_or(0, |usage| usage.free_bytes),
            executions: executions.collect(),
            installed_versions,
            active_versions: context
                .config
                .functions
                .iter()
                .filter_map(|function| {
                    let version = node.get_executor()?.get_active_version(&function.name)?;
                    Some((function.name.to_string(), version.to_owned()))
                })
                .collect(),
        }),
    }
}
