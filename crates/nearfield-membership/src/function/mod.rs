//! A function's declaration, and the `[stand_ins]` table of the cluster file.

mod declaration;
mod retention;
mod sites;
mod validation;

use std::collections::BTreeMap;
use std::ops::Not;
use std::path::PathBuf;
use std::time::Duration;

use nearfield_wire::FunctionName;
use nearfield_wire::config::{InvalidKey, NodeConfig, require};
use nearfield_wire::limits::DEFAULT_DEADLINE;
use serde::{Deserialize, Serialize};

pub use self::sites::{FunctionScope, list_sites};

pub const OCR_STAND_IN_NAME: &str = "/port/ocr-container-id";
pub const STACK_PLAN_STAND_IN_NAME: &str = "/port/stack-plan";
/// The node sets it for a function with the key `gpus`.
pub const GPU_VARIABLE: &str = "CUDA_VISIBLE_DEVICES";
/// The node sets it for a function with the key `secrets`.
pub const SECRETS_VARIABLE: &str = "NEARFIELD_SECRETS";
const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const STAND_IN_MAX_RUNTIME: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StandInSettings {
    /// The share of a stand-in's runtime in which it burns CPU. It sleeps for the rest.
    pub cpu_share: f64,
}

impl StandInSettings {
    pub fn validate(&self) -> Result<(), InvalidKey> {
        require(
            (0.0..=1.0).contains(&self.cpu_share),
            "cpu_share",
            "must be from 0 to 1",
        )
    }

    /// Returns the declarations of the OCR stand-in and the stack plan stand-in.
    pub fn list_functions(&self) -> [FunctionConfig; 2] {
        let cpu_share = self.cpu_share;
        let declare = |name: &str, kind, class| FunctionConfig {
            class,
            max_runtime: STAND_IN_MAX_RUNTIME,
            ..FunctionConfig::new(name.parse().expect("the name is valid"), "1", kind)
        };
        [
            declare(
                OCR_STAND_IN_NAME,
                FunctionKind::OcrStandIn { cpu_share },
                FunctionClass::Short,
            ),
            declare(
                STACK_PLAN_STAND_IN_NAME,
                FunctionKind::StackPlanStandIn { cpu_share },
                FunctionClass::Long,
            ),
        ]
    }
}

/// The slots that a function runs in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FunctionClass {
    #[default]
    Short,
    Long,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FunctionKind {
    /// Persistent processes that speak the worker protocol.
    Worker,
    /// One process per execution: parameters on stdin, the result on stdout.
    Program,
    /// A built-in for fault tests, whose parameters make it stall, fail or crash its node.
    Fault,
    #[serde(skip)]
    OcrStandIn { cpu_share: f64 },
    #[serde(skip)]
    StackPlanStandIn { cpu_share: f64 },
}

/// What counts as an execution's progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProgressMode {
    /// Its process is alive and within `max_runtime`.
    #[default]
    Automatic,
    /// Only the function's own reports.
    Reported,
}

/// One version of one function. Of a function's versions, a new cluster activates the first listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FunctionConfig {
    pub name: FunctionName,
    /// Empty if the version is derived from the digest of the declaration and the files.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    #[serde(deserialize_with = "validation::deserialize_version")]
    pub version: String,
    pub kind: FunctionKind,
    /// The executable and its arguments. No shell interprets them.
    #[serde(default)]
    pub command: Vec<String>,
    /// The command's working directory, relative to the functions file. Loading makes it absolute.
    #[serde(default)]
    pub directory: PathBuf,
    /// Globs, in `directory`, of the files that the version pins besides those that `command`
    /// names. A leading `!` excludes. The function runs from a copy of the pinned files.
    pub files: Option<Vec<String>>,
    /// A pip requirements file in `directory`, which each node installs for the function.
    pub requirements: Option<String>,
    /// Variables added to the node's environment.
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
    /// The files of `compute.secrets_directory` that the function may read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub secrets: Vec<String>,
    /// The most executions at once on one node. With `None`, only the node's slots limit them.
    /// Loading sets it for every worker function.
    pub concurrency: Option<u32>,
    /// The workers that each node keeps without demand, or `None` for `concurrency`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_workers: Option<u32>,
    /// How long a worker above `min_workers` stays without being needed.
    #[serde(default, with = "duration", skip_serializing_if = "Option::is_none")]
    pub idle_timeout: Option<Duration>,
    #[serde(default)]
    pub class: FunctionClass,
    #[serde(default = "get_default_timeout", with = "duration")]
    pub max_runtime: Duration,
    /// How long a worker may take to become ready.
    #[serde(default = "get_default_timeout", with = "duration")]
    pub startup_timeout: Duration,
    #[serde(default)]
    pub progress: ProgressMode,
    /// The one site that runs the function, or `None` for the first site of the cluster file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub home: Option<String>,
    #[serde(default, skip_serializing_if = "FunctionScope::is_home")]
    pub scope: FunctionScope,
    /// With [`FunctionScope::Site`], a call may move to another site if its own cannot serve it.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub failover: bool,
    /// The compute nodes that run the function, or `None` for all of them.
    pub nodes: Option<Vec<String>>,
    /// The labels that a node needs to run the function.
    #[serde(default)]
    pub labels: Vec<String>,
    /// How many of its node's `gpus` each process gets.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub gpus: u32,
    /// The most memory of each worker or program, with its descendants.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_bytes: Option<u64>,
    /// The parameters that hold blob digests, as dot-separated keys. An array at any step stands
    /// for each of its elements.
    #[serde(default)]
    pub blobs: Vec<String>,
    /// The functions that this one calls.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub calls: Vec<FunctionName>,
    /// A release without `calls` has pinned the version, so it may call any function, unbound.
    #[serde(skip)]
    pub predates_calls: bool,
    /// Paths to pinned files are also relocated inside longer text and under other names of `directory`.
    /// Pinning sets it if the declaration has a path in `directory`. Releases up to 0.5.0 never did.
    #[serde(skip)]
    pub relocates_embedded_paths: bool,
    /// Lists the paths at which the sandbox replaces originals with their pinned copies. A node sets it
    /// when it installs the version.
    #[serde(skip)]
    pub redirections_file: Option<PathBuf>,
    /// How long outcomes are stored, or `None` for ever.
    #[serde(default, with = "duration")]
    pub retention: Option<Duration>,
    /// How long errors and crashed attempts are stored, or [`Self::FOREVER`]. With `None`, each has
    /// its own default.
    #[serde(default, with = "retention")]
    pub error_retention: Option<Duration>,
    /// How many requests a worker answers before it is replaced, or `None` for no limit.
    pub max_requests_per_worker: Option<u64>,
    /// The most requests that a worker receives at once.
    #[serde(default = "get_default_batch_size")]
    pub max_batch_size: u32,
    /// The most requests that a worker runs at once, each by itself. With `None`, it is 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_requests_in_flight: Option<u32>,
}

mod duration {
    pub use humantime_serde::serialize;
    use serde::{Deserialize, Deserializer};

    pub fn deserialize<'de, D: Deserializer<'de>, T>(deserializer: D) -> Result<T, D::Error>
    where
        humantime_serde::Serde<T>: Deserialize<'de>,
    {
        humantime_serde::deserialize(deserializer).map_err(|_| {
            serde::de::Error::custom(
                r#"must be a duration with a unit, such as "500ms", "90s" or "30d""#,
            )
        })
    }
}

fn get_default_timeout() -> Duration {
    DEFAULT_DEADLINE
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

fn get_default_batch_size() -> u32 {
    1
}

impl FunctionConfig {
    /// Returns a declaration with every optional key at its default.
    pub fn new(name: FunctionName, version: &str, kind: FunctionKind) -> Self {
        Self {
            name,
            version: version.into(),
            kind,
            command: Vec::new(),
            directory: ".".into(),
            files: None,
            requirements: None,
            environment: BTreeMap::new(),
            secrets: Vec::new(),
            concurrency: None,
            min_workers: None,
            idle_timeout: None,
            class: FunctionClass::default(),
            max_runtime: get_default_timeout(),
            startup_timeout: get_default_timeout(),
            progress: ProgressMode::default(),
            home: None,
            scope: FunctionScope::default(),
            failover: false,
            nodes: None,
            labels: Vec::new(),
            gpus: 0,
            memory_bytes: None,
            blobs: Vec::new(),
            calls: Vec::new(),
            predates_calls: false,
            relocates_embedded_paths: false,
            redirections_file: None,
            retention: None,
            error_retention: None,
            max_requests_per_worker: None,
            max_batch_size: get_default_batch_size(),
            max_requests_in_flight: None,
        }
    }

    pub fn get_max_workers(&self) -> u32 {
        self.concurrency.unwrap_or(1)
    }

    pub fn get_min_workers(&self) -> u32 {
        self.min_workers.unwrap_or(self.get_max_workers())
    }

    pub fn get_requests_per_worker(&self) -> u32 {
        self.max_requests_in_flight.unwrap_or(1)
    }

    /// Returns whether a worker runs several independent requests at once.
    pub fn is_multiplexed(&self) -> bool {
        self.get_requests_per_worker() > 1
    }

    pub fn get_idle_timeout(&self) -> Duration {
        self.idle_timeout.unwrap_or(DEFAULT_IDLE_TIMEOUT)
    }

    /// Returns whether nodes start and stop the function's workers as its demand changes.
    pub fn follows_demand(&self) -> bool {
        self.get_min_workers() < self.get_max_workers()
    }

    pub fn runs_on_node(&self, node_name: &str) -> bool {
        (self.nodes.as_ref()).is_none_or(|nodes| nodes.iter().any(|node| node == node_name))
    }

    /// Returns whether `node` satisfies `nodes`, `labels` and `gpus`.
    pub fn is_placed_on(&self, node: &NodeConfig) -> bool {
        node.role != nearfield_wire::Role::Witness
            && self.runs_on_node(&node.name)
            && self.labels.iter().all(|label| node.labels.contains(label))
            && self.gpus as usize <= node.gpus.len()
    }
}
