//! `function list`.

use bytesize::ByteSize;
use nearfield_daemon::monitor::LatencyHistogram;
use nearfield_daemon::monitor::functions::VersionStatus;
use nearfield_daemon::monitor::saved_results::SavedResults;
use nearfield_membership::{ClusterMap, FunctionVersion, VersionState};
use nearfield_wire::FunctionName;
use serde::Serialize;

use super::bindings::CallGraph;
use super::{ControllerClient, FULL_SHARE_PPM, format_share};
use crate::monitor::format_table;

/// One version, summed over the nodes that answer. Each counts since it started the version.
#[derive(Serialize)]
struct VersionSummary<'a> {
    function: &'a str,
    version: &'a str,
    digest: String,
    state: &'static str,
    source: &'static str,
    share_ppm: u32,
    ready_workers: u32,
    expected_workers: u32,
    executions: u64,
    error_rate: Option<f64>,
    p99_runtime_ms: Option<f64>,
    /// Over the version's whole life, or `None` if no node has counted them.
    saved_results: Option<u64>,
    saved_result_bytes: Option<u64>,
    is_saved_estimate: bool,
    calls: Vec<FunctionName>,
    /// The bound versions that its requests get, if it has `calls`.
    bindings: Vec<String>,
    /// Why some or all of its requests get no binding.
    binding_error: Option<String>,
}

impl<'a> VersionSummary<'a> {
    fn new(
        map: &ClusterMap,
        graph: &CallGraph,
        name: &'a str,
        pinned: &'a FunctionVersion,
        statuses: &[&VersionStatus],
        saved: Option<&SavedResults>,
    ) -> Self {
        let function = &map.get_functions()[name];
        let canary_share = function
            .canary
            .as_ref()
            .map_or(0, |canary| canary.share_ppm);
        let (state, share_ppm) = match pinned.state {
            VersionState::Retired => ("retired", 0),
            VersionState::Staged | VersionState::Restaged => ("deploying", 0),
            _ if map.find_active_version(name) == Some(pinned) => {
                ("active", FULL_SHARE_PPM - canary_share)
            }
            _ if map.gets_requests(name, &pinned.version) => ("canary", canary_share),
            _ => ("standby", 0),
        };
        let mut runtime = LatencyHistogram::default();
        for status in statuses {
            runtime.add_difference(&status.runtime, &LatencyHistogram::default());
        }
        let executions = runtime.get_count();
        let failed_executions: u64 = statuses.iter().map(|status| status.failed_executions).sum();
        let (mut calls, mut bindings) = (Vec::new(), Vec::new());
        if let Ok(function) = name.parse() {
            calls.extend_from_slice(graph.get_calls(&function, &pinned.version));
            if !calls.is_empty() {
                bindings = graph.list_bindings(&function, &pinned.version);
            }
        }
        let (saved_results, saved_result_bytes) =
            (saved.map(|saved| saved.get_count_and_bytes(name, &pinned.version))).unzip();
        Self {
            saved_results,
            saved_result_bytes,
            is_saved_estimate: saved.is_some_and(|saved| saved.is_estimate),
            calls,
            binding_error: bindings.iter().find_map(|binding| binding.clone().err()),
            bindings: bindings.into_iter().flatten().collect(),
            function: name,
            version: &pinned.version,
            digest: hex::encode(pinned.digest),
            state,
            source: if pinned.is_package() {
                "package"
            } else {
                "installed"
            },
            share_ppm,
            ready_workers: statuses.iter().map(|status| status.ready_workers).sum(),
            expected_workers: statuses.iter().map(|status| status.expected_workers).sum(),
            executions,
            error_rate: (executions > 0).then(|| failed_executions as f64 / executions as f64),
            p99_runtime_ms: (executions > 0).then(|| runtime.estimate_quantile_ms(0.99)),
        }
    }

    fn format_bindings(&self) -> String {
        let subject = format!("\nversion {} of {}", self.version, self.function);
        let bindings = (!self.bindings.is_empty()).then(|| {
            format!(
                "{subject} runs with its callees as {}",
                self.bindings.join(" or ")
            )
        });
        let error =
            (self.binding_error.as_ref()).map(|error| format!("{subject} cannot run: {error}"));
        bindings.into_iter().chain(error).collect()
    }

    fn format_row(&self) -> [String; 11] {
        let prefix = if self.is_saved_estimate { "~" } else { "" };
        [
            self.function.into(),
            self.version.into(),
            self.digest[..12].into(),
            self.state.into(),
            format_share(self.share_ppm),
            format!("{}/{}", self.ready_workers, self.expected_workers),
            self.executions.to_string(),
            self.error_rate
                .map_or("-".into(), |rate| format!("{:.1}%", 100.0 * rate)),
            self.p99_runtime_ms
                .map_or("-".into(), |p99| format!("{p99:.1} ms")),
            (self.saved_results).map_or("-".into(), |count| format!("{prefix}{count}")),
            (self.saved_result_bytes).map_or("-".into(), |bytes| {
                format!("{prefix}{}", ByteSize(bytes).display().si())
            }),
        ]
    }
}

impl ControllerClient {
    pub(super) async fn list_functions(&self, as_json: bool) -> anyhow::Result<String> {
        let map = self.read_map().await?;
        let (statuses, saved) = tokio::join!(
            self.poll_functions(&map),
            SavedResults::sample_cluster(&self.admin, &self.config.nodes)
        );
        let statuses = statuses?;
        let (graph, mut summaries) = (CallGraph::new(&map), Vec::new());
        for (name, function) in map.get_functions() {
            for pinned in &function.versions {
                let statuses = statuses
                    .iter()
                    .filter_map(|(_, status)| status.find_usable_version(name, &pinned.version));
                summaries.push(VersionSummary::new(
                    &map,
                    &graph,
                    name,
                    pinned,
                    &Vec::from_iter(statuses),
                    saved.as_ref(),
                ));
            }
        }
        if as_json {
            return Ok(serde_json::to_string_pretty(&summaries)?);
        }
        let table = format_table(
            [
                "FUNCTION", "VERSION", "DIGEST", "STATE", "SHARE", "WORKERS", "RUNS", "ERRORS",
                "P99", "RESULTS", "BYTES",
            ],
            summaries.iter().map(VersionSummary::format_row),
        );
        let differences = statuses.iter().flat_map(|(node, status)| {
            (status.differences.iter()).map(|difference| {
                format!(
                    "\n{} {}",
                    node.name,
                    difference.replace(char::is_control, " ")
                )
            })
        });
        let bindings = String::from_iter(summaries.iter().map(VersionSummary::format_bindings));
        Ok(table.trim_end().to_owned() + &bindings + &String::from_iter(differences))
    }
}
