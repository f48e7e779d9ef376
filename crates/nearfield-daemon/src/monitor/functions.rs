//! What a compute node reports about its function versions, and how it receives a package.

use nearfield_wire::link::FunctionRoute;
use serde::{Deserialize, Serialize};

use crate::monitor::LatencyHistogram;

/// `GET` returns a [`FunctionsStatus`].
pub const FUNCTIONS_PATH: &str = "/v1/functions";
/// `POST` of a manifest returns the hexadecimal digests of the chunks that the node lacks. `POST` of
/// one of them to `PACKAGES_PATH/DIGEST` stores it.
pub const PACKAGES_PATH: &str = "/v1/admin/packages";
/// `GET` with a hexadecimal digest appended returns that chunk or manifest of a stored package.
pub const CHUNKS_PATH: &str = "/v1/admin/chunks/";
/// `POST` of a [`RetirementLease`](nearfield_executor::RetirementLease) returns the hexadecimal keys of
/// the node's submitted jobs that need the version.
pub const RETIREMENT_LEASE_PATH: &str = "/v1/admin/retirement-lease";
/// A version counts as failing after this many consecutive failed runs.
pub const FAILED_RUN_COUNT: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FunctionsStatus {
    /// The version of the cluster map that the rest reflects.
    pub map_version: u64,
    /// The versions that the node runs or is installing, oldest first.
    pub versions: Vec<VersionStatus>,
    /// What the node announces to routers.
    pub routes: Vec<FunctionRoute>,
    /// Each way in which the node differs from the cluster map.
    pub differences: Vec<String>,
    /// The hexadecimal digests of the packages that the node has synced to its disk.
    pub stored_packages: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct VersionStatus {
    pub function: String,
    pub version: String,
    /// In hexadecimal.
    pub digest: String,
    pub phase: VersionPhase,
    /// A function without persistent workers counts as one worker.
    pub ready_workers: u32,
    /// The ready workers and those that should be. With `min_workers = 0` it may be zero.
    pub expected_workers: u32,
    /// Nothing uses the version, so its workers start only on demand.
    pub is_stopped: bool,
    /// It has the version's last confirmed settings, which a deployment is replacing.
    pub is_fallback: bool,
    /// The node gives it new requests, as it may while it drains.
    pub is_offered: bool,
    /// Workers whose last start failed.
    pub dead_workers: u32,
    pub worker_restarts: u64,
    pub dropped_log_lines: u64,
    /// Of the function's processes and their descendants.
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    /// The version is the active one, or the canary, and no other installation serves it instead.
    pub gets_requests: bool,
    pub running: u64,
    pub queued: u64,
    /// Why the version cannot be installed, or why no worker starts.
    pub error: Option<String>,
    /// Executions that ended in an error or a crash, since the node started.
    pub failed_executions: u64,
    /// The time since the last execution that ended in a result.
    pub success_age_ms: Option<u64>,
    /// The times since the last [`FAILED_RUN_COUNT`] executions that did not.
    pub failure_ages_ms: Vec<u64>,
    /// The time for which the node has recorded those.
    pub uptime_ms: Option<u64>,
    /// The runtimes of all executions.
    pub runtime: LatencyHistogram,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VersionPhase {
    #[default]
    Fetching,
    /// Its Python requirements are being installed.
    Installing,
    Running,
    /// It finishes its executions and takes no more.
    Draining,
}

impl VersionStatus {
    /// Returns the share of the expected workers that is ready, from 0 to 1.
    pub fn compute_ready_fraction(&self) -> f64 {
        match self.expected_workers {
            0 => 1.0,
            expected_count => f64::from(self.ready_workers) / f64::from(expected_count),
        }
    }

    pub fn describe_missing_workers(&self) -> String {
        let cause = self.error.as_deref().unwrap_or("they are starting");
        format!(
            "version {} of {} has no ready worker: {cause}",
            self.version, self.function
        )
    }
}

impl FunctionsStatus {
    /// Returns an active or canary version that has no ready worker, preferring one whose workers
    /// have not failed.
    pub fn find_version_without_workers(&self) -> Option<&VersionStatus> {
        let versions = self.routes.iter().flat_map(|route| {
            let canaries = route
                .other_versions
                .iter()
                .filter(|other| other.share_ppm > 0);
            let versions = canaries
                .map(|canary| &canary.version)
                .chain([&route.version]);
            versions.map(|version| (route.function.to_string(), version))
        });
        let unready = versions.filter_map(|(function, version)| {
            // After a change of settings, a version has two installations for a moment.
            let statuses = self.versions.iter();
            let statuses =
                statuses.filter(|status| status.function == function && status.version == *version);
            statuses
                .max_by_key(|status| (status.ready_workers, status.expected_workers == 0))
                .filter(|status| status.compute_ready_fraction() == 0.0)
        });
        unready.min_by_key(|status| status.error.is_some())
    }

    /// Iterates over the installations of `version` of `function` that are not draining, oldest first.
    pub fn iter_installations(
        &self,
        function: &str,
        version: &str,
    ) -> impl Iterator<Item = &VersionStatus> {
        self.versions.iter().filter(move |status| {
            status.function == function
                && status.version == version
                && status.phase != VersionPhase::Draining
        })
    }

    /// Returns the installation of `version` of `function` with the highest fraction of ready workers.
    /// During a change of settings, the newest one may be unable to start.
    pub fn find_usable_version(&self, function: &str, version: &str) -> Option<&VersionStatus> {
        let installations = self.iter_installations(function, version);
        (installations.max_by_key(|status| {
            let ready_percentage = (100.0 * status.compute_ready_fraction()) as u32;
            (ready_percentage, status.is_fallback)
        }))
        .or_else(|| self.find_version(function, version))
    }

    /// Returns the newest installation of `version` of `function`.
    pub fn find_version(&self, function: &str, version: &str) -> Option<&VersionStatus> {
        let mut versions = self.versions.iter();
        versions.rfind(|status| status.function == function && status.version == version)
    }
}
