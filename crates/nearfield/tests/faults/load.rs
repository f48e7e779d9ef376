//! Runs `nearfield bench` in the background, and reads its history.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nearfield_checker::{IdentityId, RequestRecord};
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, wait_until};
use nearfield_wire::{ErrorCode, Role};
use serde::Deserialize;
use tempfile::NamedTempFile;

use crate::cluster::RECOVERY_TIMEOUT;
use crate::measurement::{compute_interval, select_scale};

pub const OCR_RUNTIME: Duration = Duration::from_millis(20);

pub struct Load {
    process: Option<Child>,
    history_path: PathBuf,
}

impl Load {
    /// Starts the `port` workload, and returns once its requests are running.
    pub fn start_port(cluster: &LocalCluster, duration_s: u64) -> Result<Self> {
        let count_executions =
            || cluster.sum_metric(&[Role::Compute], "nearfield_executions_started_total");
        let initial_count = count_executions()?;
        let load = Self::spawn_bench(
            cluster,
            duration_s,
            select_scale(200, 2000),
            &["--longest-plan", "2s"],
        )?;
        wait_until("the load runs", RECOVERY_TIMEOUT, || {
            Ok(count_executions()? > initial_count + 20.0)
        })?;
        Ok(load)
    }

    /// Starts OCR requests that depend only on `seed` and `rate`, without repeats.
    pub fn start_distinct(
        cluster: &LocalCluster,
        duration_s: u64,
        rate: u32,
        seed: u64,
    ) -> Result<Self> {
        let arguments = [
            "--workload",
            "distinct",
            "--longest-plan",
            "0s",
            "--seed",
            &seed.to_string(),
        ];
        Self::spawn_bench(cluster, duration_s, rate, &arguments)
    }

    fn spawn_bench(
        cluster: &LocalCluster,
        duration_s: u64,
        rate: u32,
        arguments: &[&str],
    ) -> Result<Self> {
        let (_, history_path) =
            NamedTempFile::with_prefix_in("history-", cluster.get_directory())?.keep()?;
        let process = cluster
            .build_command(&["bench", "--devices", select_scale("60", "600")])
            .args([
                "--duration",
                &format!("{duration_s}s"),
                "--rate",
                &rate.to_string(),
            ])
            .args(arguments)
            .arg("--history")
            .arg(&history_path)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        Ok(Self {
            process: Some(process),
            history_path,
        })
    }

    /// Waits for the last reply. Fails if the load's checkers found a violation of any promise.
    pub fn check_promises(mut self) -> Result<OcrRequests> {
        let output = self
            .process
            .take()
            .context("the load has ended")?
            .wait_with_output()?;
        let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        ensure!(output.status.success(), "bench failed:\n{report}");

        #[derive(Deserialize)]
        struct Run {
            functions: Vec<String>,
        }
        #[derive(Deserialize)]
        struct Line {
            run: Option<Run>,
            request: Option<RequestRecord>,
        }
        let text = std::fs::read_to_string(&self.history_path)?;
        let mut lines = text
            .lines()
            .map(serde_json::from_str)
            .collect::<Result<Vec<Line>, _>>()?
            .into_iter();
        let run = lines
            .next()
            .and_then(|line| line.run)
            .context("the history has no header")?;
        let requests = lines.filter_map(|line| line.request);
        Ok(OcrRequests(
            requests
                .filter(|request| {
                    run.functions[usize::from(request.identity.function)] == OCR_FUNCTION
                })
                .collect(),
        ))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

/// A non-empty selection from a history.
pub struct OcrRequests(pub Vec<RequestRecord>);

impl OcrRequests {
    #[track_caller]
    pub fn select_requests(&self, predicate: impl Fn(&RequestRecord) -> bool) -> Self {
        let selected: Vec<_> = self
            .0
            .iter()
            .filter(|request| predicate(request))
            .cloned()
            .collect();
        assert!(!selected.is_empty(), "the load sent no matching request");
        Self(selected)
    }

    /// Selects the requests sent after `fault_us` whose identity had no earlier request pending or
    /// failed, so that no node can have held its claim at that time.
    #[track_caller]
    pub fn select_unclaimed(&self, fault_us: u64) -> Self {
        let mut is_saved: HashMap<IdentityId, bool> = HashMap::new();
        for request in self.0.iter().filter(|request| request.sent_us <= fault_us) {
            *is_saved.entry(request.identity).or_default() |= request
                .get_result()
                .is_some_and(|(_, received_us)| received_us <= fault_us);
        }
        self.select_requests(|request| {
            request.sent_us > fault_us && is_saved.get(&request.identity) != Some(&false)
        })
    }

    pub fn count_errors(&self) -> BTreeMap<ErrorCode, usize> {
        let mut counts = BTreeMap::new();
        for (code, _) in self.0.iter().filter_map(RequestRecord::get_failure) {
            *counts.entry(code).or_default() += 1;
        }
        counts
    }

    #[track_caller]
    pub fn expect_only_results(&self) {
        assert_eq!(
            self.count_errors(),
            BTreeMap::new(),
            "of {} requests",
            self.0.len()
        );
    }

    /// Checks that this replay of `original` got the same bytes for every identity.
    #[track_caller]
    pub fn expect_same_results(&self, original: &Self) {
        self.expect_only_results();
        let hash_results = |requests: &Self| -> HashMap<_, _> {
            requests
                .0
                .iter()
                .filter_map(|request| {
                    Some((request.identity, request.get_result()?.0.content_hash))
                })
                .collect()
        };
        let (actual, expected) = (hash_results(self), hash_results(original));
        let changed_count = expected
            .iter()
            .filter(|(identity, hash)| actual.get(identity) != Some(hash))
            .count();
        assert!(
            !expected.is_empty() && changed_count == 0,
            "{changed_count} of {} results changed",
            expected.len()
        );
    }

    /// Returns a quantile of the time from send to reply, of any kind.
    pub fn compute_latency(&self, quantile: f64) -> Duration {
        let latencies = self.0.iter().filter_map(|request| {
            Some(compute_interval(
                request.sent_us,
                request.reply?.received_us,
            ))
        });
        let mut latencies = Vec::from_iter(latencies);
        latencies.sort_unstable();
        latencies[((latencies.len() - 1) as f64 * quantile) as usize]
    }
}
