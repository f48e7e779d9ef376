//! The options of the `bench` command.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use nearfield_daemon::config::ClusterArguments;
use serde::{Deserialize, Serialize};

use crate::bench::images::ImageMix;
use crate::bench::schedule::synthetic::{LONGEST_PLAN, Workload, WorkloadName};

pub const DEFAULT_DEVICE_COUNT: u32 = 500;
pub const MAX_DEVICE_COUNT: u32 = 1_000_000;

#[derive(Debug, clap::Args)]
pub struct BenchArguments {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// Built-in workload
    #[arg(long, value_name = "NAME", default_value = "port")]
    pub workload: WorkloadName,
    /// Replay a JSON Lines trace of requests and faults instead of a workload
    #[arg(long, value_name = "FILE", conflicts_with = "workload")]
    pub trace: Option<PathBuf>,
    /// OCR requests per second of the workload, over all devices
    #[arg(long, value_name = "N", default_value = "1000")]
    pub rate: NonZeroU32,
    /// Number of devices, each with its own connection [default: 500, or a trace's highest plus one]
    #[arg(long, value_name = "N")]
    pub devices: Option<NonZeroU32>,
    /// How long the workload sends. The run then waits for the remaining replies
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Seed of the workload. A cluster answers a repeated seed from storage [default: random]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Runtime of the longest stack plan; 0s omits plans [default: 3 times the duration, at most 90s]
    #[arg(long, value_name = "DURATION", value_parser = parse_plan_runtime)]
    pub longest_plan: Option<Duration>,
    #[command(flatten)]
    pub image_mix: ImageMix,
    /// Write every request, execution and process exit as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Also report the images' latency for the periods between these times of the run
    #[arg(long, value_name = "TIME,...", value_delimiter = ',', value_parser = humantime::parse_duration)]
    pub split_at: Vec<Duration>,
    /// Number of load processes [default: by device count and rate]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub processes: Option<u32>,

    /// Run the INDEXth of COUNT shares of the devices, counted from 0. Give every share the same options
    #[arg(long, value_name = "INDEX/COUNT", requires = "start_at", help_heading = SEVERAL_MACHINES)]
    pub part: Option<Share>,
    /// Start sending at this Unix time, in seconds
    #[arg(long, value_name = "SECONDS", help_heading = SEVERAL_MACHINES)]
    pub start_at: Option<u32>,
    /// Sample the floor against `nearfield bench-floor` at these addresses [default: loopback, for a local cluster]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', help_heading = SEVERAL_MACHINES)]
    pub floor_servers: Vec<String>,
    /// Send no load; check and report recorded histories, such as those of the parts of one run
    #[arg(long, value_name = "FILE", num_args = 1.., help_heading = SEVERAL_MACHINES)]
    #[arg(conflicts_with_all = ["workload", "trace", "history", "part"])]
    pub check: Vec<PathBuf>,
    /// Directory with every compute node's execution log [default: that of a local cluster]
    #[arg(long, value_name = "DIR", conflicts_with = "part", help_heading = SEVERAL_MACHINES)]
    pub executions: Option<PathBuf>,
}

const SEVERAL_MACHINES: &str = "Several machines";

impl BenchArguments {
    pub fn build_workload(&self) -> Workload {
        Workload {
            name: self.workload,
            // 53 bits survive any JSON reader.
            seed: self.seed.unwrap_or_else(|| rand::random::<u64>() >> 11),
            rate: self.rate.get(),
            duration: self.duration,
            image_mix: match self.workload {
                WorkloadName::PortFrames => self.image_mix,
                _ => ImageMix {
                    frame_share: 0.0,
                    function_count: 1,
                    ..self.image_mix
                },
            },
            longest_plan: self
                .longest_plan
                .unwrap_or(self.duration.saturating_mul(3).min(LONGEST_PLAN)),
        }
    }

    /// Returns the data directory if the cluster is a local one.
    pub fn get_data_directory(&self) -> Option<PathBuf> {
        self.cluster
            .config
            .is_none()
            .then(|| self.cluster.data_dir.clone())
    }
}

fn parse_plan_runtime(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(runtime) if runtime > LONGEST_PLAN => Err(format!("the limit is {LONGEST_PLAN:?}")),
        runtime => runtime.map_err(|error| error.to_string()),
    }
}

/// The devices whose number is `index` modulo `count`. Interleaving gives every share the same load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn subdivide(self, index: u32, count: u32) -> Self {
        Self {
            index: self.index + index * self.count,
            count: self.count * count,
        }
    }

    pub fn contains(self, device: u32) -> bool {
        device % self.count == self.index
    }

    pub fn list_devices(self, device_count: u32) -> impl ExactSizeIterator<Item = u32> {
        (self.index..device_count).step_by(self.count as usize)
    }

    /// Returns the position of `device` in [`list_devices`](Self::list_devices).
    pub fn get_position(self, device: u32) -> usize {
        (device / self.count) as usize
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text
            .split_once('/')
            .map(|(index, count)| (index.parse::<u16>(), count.parse()));
        match numbers {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self {
                index: index.into(),
                count: u16::into(count),
            }),
            _ => Err("expected INDEX/COUNT with INDEX below COUNT, such as 0/3"),
        }
    }
}
