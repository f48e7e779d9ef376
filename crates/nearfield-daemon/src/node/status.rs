//! Converts the node's state to the status from which its metrics and readiness are served.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_executor::Executor;
use nearfield_store::DiskStorage;
use nearfield_transport::read_clock;
use nearfield_wire::binding::strip_binding;
use nearfield_wire::format_name;

use crate::monitor::status::{
    CatchUpStatus, ComputeStatus, JobCounts, NodeStatus, RoleStatus, RunningExecution,
};
use crate::node::driver::Driver;
use crate::process::NodeContext;

const MIN_LISTED_RUNTIME: Duration = Duration::from_secs(1);

pub(crate) fn get_status(context: &NodeContext, driver: &Driver) -> NodeStatus {
    let (now, node) = (read_clock(), &driver.node);
    let statistics = node
        .get_executor()
        .map(Executor::get_statistics)
        .unwrap_or_default();
    let engine = node.get_executor().map(Executor::get_engine);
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
    let functions = driver.get_functions_status();
    let not_ready_reason = (node.find_not_ready_reason(now).map(String::from))
        .or_else(|| {
            driver
                .functions
                .find_not_ready_reason(node.get_agent().get_map()?)
        })
        .or_else(|| {
            Some(
                functions
                    .find_version_without_workers()?
                    .describe_missing_workers(),
            )
        });
    NodeStatus {
        name: context.node.name.clone(),
        not_ready_reason,
        detail: RoleStatus::Compute(ComputeStatus {
            short_slots: statistics.short_slots,
            long_slots: statistics.long_slots,
            pending_identities: statistics.job_count as u64,
            checkpoint_bytes: statistics.checkpoint_bytes,
            counters: statistics.counters,
            store_bytes: disk_usage.map_or(0, |usage| usage.used_bytes),
            blocking_reads: node
                .get_storage()
                .map_or(0, DiskStorage::get_blocking_read_count),
            disk_available_bytes: disk_usage.map_or(0, |usage| usage.free_bytes),
            disk_seconds_left: disk_usage
                .and_then(|usage| driver.disk_growth.predict_seconds_left(usage)),
            repair: engine.and_then(|engine| engine.estimate_repair_progress(now)),
            damaged_shards: engine.map_or(0, |engine| engine.count_damaged_shards() as u64),
            executions: executions.collect(),
            functions,
            submitted_jobs: node.get_executor().map_or(Vec::new(), count_submitted_jobs),
            recent_failures: driver.functions.list_failures(&context.node.name),
            upstream_names: context.upstream_names.borrow().clone(),
            redundancy: (node.get_executor()).map(|executor| executor.get_redundancy_status()),
            catch_up: Some(
                engine.map_or_else(CatchUpStatus::default, |engine| CatchUpStatus {
                    generation: engine.get_incarnation().generation,
                    age_ms: (engine.get_catch_up_age(now)).map(|age| age.as_millis() as u64),
                }),
            ),
        }),
    }
}

fn count_submitted_jobs(executor: &Executor<DiskStorage>) -> Vec<JobCounts> {
    let pending = (executor.iter_pending_submissions()).map(|identity| (identity, 1, 0));
    let scheduled = (executor.iter_scheduled_submissions()).map(|identity| (identity, 0, 1));
    let mut counts_by_version = BTreeMap::new();
    for (identity, pending_count, scheduled_count) in pending.chain(scheduled) {
        let identity = identity.as_ref();
        let (function, version) = (identity.function, strip_binding(identity.version));
        let counts = (counts_by_version.entry((function, version))).or_insert_with(|| JobCounts {
            function: format_name(function),
            version: String::from_utf8_lossy(version).into(),
            ..JobCounts::default()
        });
        counts.pending += pending_count;
        counts.scheduled += scheduled_count;
    }
    counts_by_version.into_values().collect()
}
