//! Validates the options against the cluster and decides what a run will do.

use std::num::NonZero;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::process::raise_file_limit;

use crate::bench::arguments::{BenchArguments, DEFAULT_DEVICE_COUNT, MAX_DEVICE_COUNT, Share};
use crate::bench::load::protocol::Assignment;
use crate::bench::recording::FORMAT_VERSION;
use crate::bench::run_conditions::Run;
use crate::bench::schedule::trace::summarize_trace;
use crate::bench::schedule::{ScheduleSummary, Source};
use crate::bench::topology::Topology;

/// On a busy host a process gets a fraction of a core, and one that needs more falls ever further
/// behind its schedule. See `journal/one-host-latency.md`.
const MAX_DEVICES_PER_PROCESS: u64 = 1_250;
/// At this rate, with a system call per request, a load process uses well under one core.
const REQUESTS_PER_SECOND_PER_PROCESS: u64 = 10_000;
/// The same for the image bytes that a load process encrypts.
const IMAGE_BYTES_PER_SECOND_PER_PROCESS: u64 = 64_000_000;
/// The peak memory per request, over the load processes and the coordinator.
const MEMORY_BYTES_PER_REQUEST: u64 = 400;
/// The same with images, whose requests are built before the run.
const MEMORY_BYTES_PER_IMAGE_REQUEST: u64 = 1500;

pub struct RunPlan {
    pub assignment: Assignment,
    pub summary: ScheduleSummary,
}

impl RunPlan {
    pub fn new(arguments: &BenchArguments, cluster: &ClusterConfig) -> Result<Self> {
        let (source, summary) = match &arguments.trace {
            Some(path) => (Source::Trace(path.clone()), summarize_trace(path)?),
            None => {
                ensure!(
                    cluster.stand_ins.is_some(),
                    "workloads call the stand-in functions; add [stand_ins] to the cluster file, or use --trace"
                );
                ensure!(
                    arguments.part.is_none() || arguments.seed.is_some(),
                    "--part needs --seed, so that every part generates the same workload"
                );
                arguments.image_mix.validate()?;
                let workload = arguments.build_workload();
                let summary = ScheduleSummary {
                    request_count: workload.get_request_count(),
                    device_count: arguments.devices.map_or(DEFAULT_DEVICE_COUNT, NonZero::get),
                    duration_us: workload.duration.as_micros() as u64,
                    functions: workload.image_mix.list_functions(),
                    faults: Vec::new(),
                };
                ensure!(
                    summary.request_count > 0,
                    "--rate and --duration amount to no request"
                );
                (Source::Workload(workload), summary)
            }
        };
        let assignment = Assignment {
            source,
            functions: summary.functions.clone(),
            topology: Topology::from_cluster(cluster)?,
            credentials_directory: cluster.credentials.clone(),
            device_count: arguments.devices.map_or(summary.device_count, NonZero::get),
            share: arguments.part.unwrap_or(Share::WHOLE),
        };
        let plan = Self {
            assignment,
            summary,
        };
        plan.validate(arguments, cluster)?;
        Ok(plan)
    }

    fn validate(&self, arguments: &BenchArguments, cluster: &ClusterConfig) -> Result<()> {
        let (device_count, used_count) = (self.assignment.device_count, self.summary.device_count);
        ensure!(
            used_count <= device_count,
            "the trace names device {}, but --devices is {device_count}",
            used_count - 1
        );
        ensure!(
            device_count <= MAX_DEVICE_COUNT,
            "{device_count} devices exceed the limit of {MAX_DEVICE_COUNT}"
        );
        ensure!(
            self.assignment.share.count <= device_count,
            "--part has more shares than there are devices"
        );
        for fault in &self.summary.faults {
            ensure!(
                arguments.get_data_directory().is_some() && arguments.part.is_none(),
                "a trace with faults needs a local cluster (--data-dir) and no --part"
            );
            let node = &fault.node;
            cluster
                .find_node(node)
                .with_context(|| format!("the trace has a fault on unknown node {node:?}"))?;
        }
        let request_count = self.estimate_request_count();
        let record_bytes = match self.assignment.source.get_image_mix() {
            Some(_) => MEMORY_BYTES_PER_IMAGE_REQUEST,
            None => MEMORY_BYTES_PER_REQUEST,
        };
        ensure!(
            request_count <= nix::sys::sysinfo::sysinfo()?.ram_total() / record_bytes,
            "{request_count} records of {record_bytes} bytes exceed this machine's memory; \
             shorten the run or divide it with --part"
        );
        Ok(())
    }

    /// The count is exact unless the run is divided among several machines.
    pub fn estimate_request_count(&self) -> u64 {
        self.summary.request_count / u64::from(self.assignment.share.count)
    }

    pub fn count_own_devices(&self) -> usize {
        self.assignment
            .share
            .list_devices(self.assignment.device_count)
            .len()
    }

    /// Raises the open-file limit for the load processes to inherit, and returns how many to start.
    pub fn choose_process_count(&self, requested_count: Option<u32>) -> Result<u32> {
        let device_count = self.count_own_devices() as u64;
        // During a failover, a device holds several connections.
        let devices_per_process = (raise_file_limit()? / 3).clamp(1, MAX_DEVICES_PER_PROCESS);
        let rate = self.estimate_request_count() / (self.summary.duration_us / 1_000_000).max(1);
        let image_bytes =
            (self.assignment.source.get_image_mix()).map_or(0, |mix| mix.get_mean_bytes());
        // A part has its machine to itself, except for the cores that run TCP, and encrypting images
        // needs as many. Otherwise larger batches serve the rate better than over a quarter of the cores.
        let core_divisor = if self.assignment.share.count > 1 || image_bytes > 0 {
            2
        } else {
            4
        };
        let core_share = std::thread::available_parallelism()?.get() as u64 / core_divisor;
        let count_for_rate = rate
            .div_ceil(REQUESTS_PER_SECOND_PER_PROCESS + 1)
            .max((rate * image_bytes).div_ceil(IMAGE_BYTES_PER_SECOND_PER_PROCESS))
            .min(core_share);
        let default_count = count_for_rate.max(device_count.div_ceil(devices_per_process));
        Ok(requested_count
            .map_or(default_count, u64::from)
            .min(device_count) as u32)
    }

    pub fn describe_run(&self, start_us: u64) -> Run {
        let (workload, seed) = match &self.assignment.source {
            Source::Workload(workload) => {
                let name = workload
                    .name
                    .to_possible_value()
                    .expect("no workload is hidden");
                (name.get_name().to_owned(), Some(workload.seed))
            }
            Source::Trace(path) => (path.display().to_string(), None),
        };
        Run {
            format_version: FORMAT_VERSION,
            workload,
            seed,
            start_us,
            duration_us: self.summary.duration_us,
            device_count: self.assignment.device_count,
            functions: self
                .summary
                .functions
                .iter()
                .map(ToString::to_string)
                .collect(),
            topology: self.assignment.topology.clone(),
            ..Run::default()
        }
    }
}
