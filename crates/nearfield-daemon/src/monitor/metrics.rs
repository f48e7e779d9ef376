//! Renders a node's status as Prometheus metrics. Request paths only increment plain integers.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;
use std::time::{SystemTime, UNIX_EPOCH};

use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeCounterValue, EncodeGaugeValue, NoLabelSet, text,
};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::monitor::functions::VersionStatus;
use crate::monitor::status::{
    ComputeStatus, ControllerStatus, NodeStatus, RoleStatus, RouterStatus,
};
use crate::monitor::traffic::VersionTraffic;
use crate::process::NodeContext;

pub(crate) const METRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) fn encode_metrics(context: &NodeContext, status: NodeStatus) -> String {
    let mut registry = Registry::with_prefix("nearfield");
    registry.register_collector(Box::new(NodeCollector {
        node: context.node.clone(),
        certificate_expiry: context.local.get_certificate_expiry(),
        status,
    }));
    let mut output = String::new();
    text::encode(&mut output, &registry).expect("writing to a String cannot fail");
    output
}

#[derive(Debug)]
struct NodeCollector {
    node: NodeConfig,
    certificate_expiry: Option<SystemTime>,
    status: NodeStatus,
}

impl Collector for NodeCollector {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut writer = MetricWriter(encoder);
        let NodeConfig { name, role, .. } = &self.node;
        let labels = [("version", env!("CARGO_PKG_VERSION"))];
        writer
            .0
            .encode_descriptor("node_info", "The node's release.", None, MetricType::Gauge)?
            .encode_family(&labels)?
            .encode_gauge(&1)?;
        writer.write_gauge(
            "ready",
            "1 when /readyz succeeds.",
            self.status.not_ready_reason.is_none().into(),
        )?;
        if let Some(expiry) = self.certificate_expiry {
            let seconds = expiry
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs();
            writer.write_gauge(
                "certificate_expiry_timestamp_seconds",
                "When the node's certificate expires.",
                seconds,
            )?;
        }
        match &self.status.detail {
            RoleStatus::Router(router) if *role == Role::Edge => {
                writer.write_router_metrics(router)?;
                writer.write_device_metrics(router)?;
                writer.write_labeled_device_metrics(router)
            }
            RoleStatus::Router(router) => writer.write_router_metrics(router),
            RoleStatus::Compute(compute) => writer.write_compute_metrics(compute),
            RoleStatus::Controller(controller) => writer.write_controller_metrics(name, controller),
        }
    }
}

struct MetricWriter<'a>(DescriptorEncoder<'a>);

// One metric a line.
#[rustfmt::skip]
impl MetricWriter<'_> {
    fn write_interest_metrics(&mut self, received: u64, merged: u64, mismatches: u64) -> fmt::Result {
        self.write_counter("interests", "Requests received at this hop.", received)?;
        self.write_counter("merged", "Requests that joined identical pending work.", merged)?;
        self.write_counter("identity_mismatches", "Results rejected for a wrong input identity.", mismatches)
    }

    fn write_router_metrics(&mut self, router: &RouterStatus) -> fmt::Result {
        let counters = router.counters;
        self.write_interest_metrics(counters.requests, counters.merged, counters.identity_mismatches)?;
        self.write_counter("cache_hits", "Requests answered from the content store.", counters.cache_hits)?;
        self.write_counter("failovers", "Pending entries moved to another next hop.", counters.failovers)?;
        self.write_counter("denied_retries", "Resends that the retry budget denied.", counters.denied_retries)?;
        self.write_gauge("pit_entries", "Pending entries.", router.pit_entries)?;
        self.write_counter("shed", "Requests that could not start work because routers or nodes were overloaded.", counters.shed)?;
        self.write_gauge("blob_store_bytes", "Size of the recent blobs.", router.blob_store_bytes)?;
        self.write_gauge("content_store_bytes", "Size of the content store.", router.content_store_bytes)?;
        self.write_gauge("next_hops", "Connected next hops.", router.next_hops)
    }

    fn write_device_metrics(&mut self, edge: &RouterStatus) -> fmt::Result {
        self.write_counter("requests", "Requests from devices.", edge.counters.requests)?;
        self.write_counter("results", "Results sent to devices.", edge.counters.results)?;
        self.write_counter("busy", "Busy refusals sent to devices.", edge.counters.busy)?;
        self.write_counter("unlogged_failures", "Records that the failure log lost.", edge.counters.unlogged_failures)?;
        self.write_counter("unlogged_results", "Records that the result log lost.", edge.counters.unlogged_results)?;
        self.write_gauge("device_connections", "NDN connections and pending HTTP calls.", edge.device_connections)
    }

    fn write_compute_metrics(&mut self, compute: &ComputeStatus) -> fmt::Result {
        let counters = compute.counters;
        self.write_interest_metrics(counters.requests, counters.merged, counters.identity_mismatches)?;
        self.write_counter("executions_started", "Executions started.", counters.executions_started)?;
        self.write_counter("reruns", "Executions started after a crashed attempt.", counters.reruns)?;
        self.write_counter("storage_hits", "Requests answered from storage.", counters.storage_hits)?;
        self.write_counter("handoffs", "Queued requests moved to an idle node.", counters.handoffs)?;
        self.write_counter("abandoned", "Queued requests dropped because their callers had left.", counters.abandoned)?;
        self.write_counter("compute_busy", "Busy refusals sent to routers.", counters.busy)?;
        self.write_counter("compute_failures", "Failure notices sent to routers.", counters.failures)?;
        self.write_gauge("pending_identities", "Identities being looked up, run or saved.", compute.pending_identities)?;
        self.write_gauge("checkpoint_bytes", "Memory of the checkpoints kept for reruns.", compute.checkpoint_bytes)?;
        self.write_gauge("store_bytes", "Size of the store on disk.", compute.store_bytes)?;
        self.write_counter("blocking_reads", "Store reads that the event loop waited for.", compute.blocking_reads)?;
        self.write_gauge("disk_available_bytes", "Space left before claims are refused.", compute.disk_available_bytes)?;
        self.write_gauge("repair_remaining_bytes", "Estimated results left to copy in bulk.", compute.repair.map_or(0, |repair| repair.remaining_bytes))?;
        self.write_gauge("damaged_shards", "Shards whose damaged results are being refetched.", compute.damaged_shards)?;
        for (class, slots) in [("short", compute.short_slots), ("long", compute.long_slots)] {
            self.write_gauge(&format!("{class}_slots"), "Execution slots.", slots.total)?;
            self.write_gauge(&format!("{class}_slots_used"), "Execution slots in use.", slots.used)?;
            self.write_gauge(&format!("{class}_queue_length"), "Requests waiting for a slot.", slots.queued)?;
        }
        self.write_gauge("disk_full", "1 while the node refuses new work for lack of space.", (compute.disk_available_bytes == 0).into())?;
        let versions = &compute.functions.versions;
        self.write_version_metric("workers_ready", "Workers that can take requests.", MetricType::Gauge, versions, |status| u64::from(status.ready_workers))?;
        self.write_version_metric("workers_expected", "Workers that the node should have.", MetricType::Gauge, versions, |status| u64::from(status.expected_workers))?;
        self.write_version_metric("workers_dead", "Workers whose last start failed.", MetricType::Gauge, versions, |status| u64::from(status.dead_workers))?;
        self.write_version_metric("worker_restarts", "Workers that were replaced.", MetricType::Counter, versions, |status| status.worker_restarts)?;
        self.write_version_metric("dropped_log_lines", "Lines of output beyond the log's rate limit.", MetricType::Counter, versions, |status| status.dropped_log_lines)?;
        self.write_version_metric("function_cpu_seconds", "CPU time of the function's processes and their descendants.", MetricType::Counter, versions, |status| status.cpu_seconds)?;
        self.write_version_metric("function_resident_bytes", "Sum of the resident sets of the function's processes and their descendants.", MetricType::Gauge, versions, |status| status.resident_bytes)?;
        self.write_version_metric("function_running", "Running executions.", MetricType::Gauge, versions, |status| status.running)?;
        self.write_version_metric("function_queue_length", "Requests waiting for a slot.", MetricType::Gauge, versions, |status| status.queued)?;
        Ok(())
    }

    fn write_controller_metrics(&mut self, name: &str, controller: &ControllerStatus) -> fmt::Result {
        let is_leader = controller.leader.as_deref() == Some(name);
        self.write_gauge("controller_is_leader", "1 on the Raft leader.", is_leader.into())?;
        self.write_gauge("map_problem", "1 while the leader does not act on its map.", controller.map_problem.is_some().into())?;
        self.write_gauge("map_version", "Version of the cluster map.", controller.map_version)?;
        self.write_gauge("under_replicated_shards", "Shards that lack a replica.", controller.under_replicated_shards)?;
        self.write_gauge("unavailable_shards", "Shards that lack a quorum.", controller.unavailable_shards)
    }
}

impl MetricWriter<'_> {
    fn write_gauge(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        let value = i64::try_from(value).unwrap_or(i64::MAX);
        self.0
            .encode_descriptor(name, help, None, MetricType::Gauge)?
            .encode_gauge(&value)
    }

    fn write_counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.0
            .encode_descriptor(name, help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    /// Sums the installations of each version, of which there are two after a change of settings.
    fn write_version_metric<V: Default + AddAssign + EncodeCounterValue + EncodeGaugeValue>(
        &mut self,
        name: &str,
        help: &str,
        metric_type: MetricType,
        versions: &[VersionStatus],
        get_value: fn(&VersionStatus) -> V,
    ) -> fmt::Result {
        let mut values = BTreeMap::<_, V>::new();
        for status in versions {
            let labels = [
                ("function", &*status.function),
                ("version", &*status.version),
            ];
            *values.entry(labels).or_default() += get_value(status);
        }
        let mut family = self.0.encode_descriptor(name, help, None, metric_type)?;
        values.iter().try_for_each(|(labels, value)| {
            let mut encoder = family.encode_family(labels)?;
            match metric_type {
                MetricType::Counter => encoder.encode_counter::<NoLabelSet, _, u64>(value, None),
                _ => encoder.encode_gauge(value),
            }
        })
    }

    /// Writes a counter with the labels `function`, `version` and `label`.
    fn write_traffic_counter<'a>(
        &mut self,
        [name, help, label]: [&str; 3],
        edge: &'a RouterStatus,
        list_counts: impl Fn(&'a VersionTraffic) -> Vec<(&'a str, u64)>,
    ) -> fmt::Result {
        let mut family = self
            .0
            .encode_descriptor(name, help, None, MetricType::Counter)?;
        for traffic in &edge.traffic {
            for (value, count) in list_counts(traffic) {
                let labels = [
                    ("function", &*traffic.function),
                    ("version", &*traffic.version),
                    (label, value),
                ];
                family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }
        }
        Ok(())
    }

    /// Label values need no escaping: function names are percent-encoded, and versions validated.
    fn write_labeled_device_metrics(&mut self, edge: &RouterStatus) -> fmt::Result {
        let mut family = self.0.encode_descriptor(
            "failures",
            "Failure notices sent to devices.",
            None,
            MetricType::Counter,
        )?;
        for (code, count) in &edge.failures_by_code {
            family
                .encode_family(&[("code", &**code)])?
                .encode_counter::<NoLabelSet, _, u64>(count, None)?;
        }
        self.write_traffic_counter(
            [
                "function_results",
                "Results sent to devices, by their source.",
                "source",
            ],
            edge,
            |traffic| traffic.results.list_counts().into(),
        )?;
        self.write_traffic_counter(
            [
                "function_failures",
                "Failure notices and busy refusals sent to devices.",
                "code",
            ],
            edge,
            |traffic| {
                (traffic.failures_by_code.iter())
                    .map(|(code, count)| (&**code, *count))
                    .collect()
            },
        )?;
        let mut functions = BTreeMap::<&str, VersionTraffic>::new();
        for traffic in &edge.traffic {
            functions
                .entry(&traffic.function)
                .or_default()
                .add_traffic(traffic);
        }
        let mut family = self.0.encode_descriptor(
            "request_duration_seconds",
            "Time from a device's request to its result.",
            None,
            MetricType::Histogram,
        )?;
        for (function, traffic) in &functions {
            encode_latency(
                family.encode_family(&[("function", &**function)])?,
                &traffic.latency,
            )?;
        }
        let mut family = self.0.encode_descriptor(
            "stage_duration_seconds",
            "Time that the executions which this router's devices started spent in each stage.",
            None,
            MetricType::Histogram,
        )?;
        for (function, traffic) in &functions {
            for (stage, histogram) in &traffic.stage_latency {
                let labels = [("function", &**function), ("stage", stage)];
                encode_latency(family.encode_family(&labels)?, histogram)?;
            }
        }
        Ok(())
    }
}

fn encode_latency(
    mut encoder: prometheus_client::encoding::MetricEncoder<'_>,
    histogram: &crate::monitor::LatencyHistogram,
) -> std::fmt::Result {
    encoder.encode_histogram::<NoLabelSet>(
        histogram.sum_us as f64 / 1e6,
        histogram.get_count(),
        &histogram.list_metric_buckets(),
        None,
    )
}
