//! Finds the accepted jobs, cancellations and packages that lack synced copies.
//!
//! `status --wait` and `node remove` both wait for them, as they do for shards.

use std::time::Duration;

use crate::monitor::status::{ComputeStatus, NodeStatus, RedundancyStatus, RoleStatus};

/// The reports of some compute nodes.
pub(crate) struct RedundancyReports<'a> {
    nodes: Vec<(&'a NodeStatus, &'a ComputeStatus)>,
}

impl<'a> RedundancyReports<'a> {
    /// Ignores the statuses of other roles.
    pub fn new(statuses: impl Iterator<Item = &'a NodeStatus>) -> Self {
        let nodes = statuses.filter_map(|status| match &status.detail {
            RoleStatus::Compute(compute) => Some((status, compute)),
            _ => None,
        });
        Self {
            nodes: nodes.collect(),
        }
    }

    fn iter_reports(&self) -> impl Iterator<Item = (&'a str, &'a RedundancyStatus)> {
        (self.nodes.iter())
            .filter_map(|(status, node)| Some((status.name.as_str(), node.redundancy.as_ref()?)))
    }

    /// Describes the jobs and cancellations that lack copies under the map `map_version` or a later
    /// one. Those younger than `min_age` do not count, because a busy cluster always has some.
    pub fn describe_record_waits(&self, map_version: u64, min_age: Duration) -> Vec<String> {
        let mut waits = Vec::new();
        for (name, report) in self.iter_reports() {
            if report.map_version < map_version {
                waits.push(format!(
                    "{name} has yet to check its jobs against the latest cluster map."
                ));
            }
            let job_hint = " If this lasts, a replica is unreachable, or lacks disk space or compute.submission_memory_bytes.";
            for (records, noun, hint) in [
                (report.jobs, "accepted jobs", job_hint),
                (report.cancellations, "cancellations", ""),
            ] {
                let count = records.count;
                if count > 0 && u128::from(records.max_age_ms) >= min_age.as_millis() {
                    waits.push(format!(
                        "{count} {noun} on {name} wait for copies on their replicas.{hint}"
                    ));
                }
            }
        }
        if !waits.is_empty() {
            waits.extend(self.nodes.iter().filter_map(|(status, _)| {
                Some(format!(
                    "{} is not ready: {}.",
                    status.name,
                    status.not_ready_reason.as_ref()?
                ))
            }));
        }
        waits
    }

    /// Lists the hexadecimal digest and a version of each package in the newest reported map.
    pub fn iter_packages(&self) -> impl Iterator<Item = (&'a String, &'a String)> {
        let newest = self
            .iter_reports()
            .max_by_key(|(_, report)| report.map_version);
        newest
            .into_iter()
            .flat_map(|(_, report)| &report.published_packages)
    }

    pub fn count_package_copies(&self, digest: &String) -> usize {
        let nodes = self.nodes.iter();
        nodes
            .filter(|(_, node)| node.functions.stored_packages.contains(digest))
            .count()
    }

    /// Describes the package `digest` of `version`, unless `copy_count` nodes or all have synced it.
    pub fn describe_package_wait(
        &self,
        digest: &String,
        version: &str,
        copy_count: usize,
    ) -> Option<String> {
        let expected_count = copy_count.min(self.nodes.len());
        match self.count_package_copies(digest) {
            0 => Some(format!(
                "No active node has the package of {version}. Unless a draining node is handing it over, start a node that has it, deploy the version again, or retire it."
            )),
            count if count < expected_count => Some(format!(
                "The package of {version} has {count} of {expected_count} copies. If this lasts, look for `cannot get package` in the nodes' logs."
            )),
            _ => None,
        }
    }
}

#[test]
fn a_wait_for_copies_names_the_node_that_is_not_ready() {
    let create_status = |name: &str, not_ready_reason: Option<&str>, count| {
        let mut redundancy = RedundancyStatus::default();
        redundancy.cancellations.count = count;
        NodeStatus {
            name: name.into(),
            not_ready_reason: not_ready_reason.map(String::from),
            capabilities: Default::default(),
            detail: RoleStatus::Compute(ComputeStatus {
                redundancy: Some(redundancy),
                ..Default::default()
            }),
        }
    };
    let describe_waits = |count| {
        let statuses = [
            create_status("compute-0", Some("its disk hangs"), 0),
            create_status("compute-1", None, count),
        ];
        RedundancyReports::new(statuses.iter())
            .describe_record_waits(0, Duration::ZERO)
            .concat()
    };
    assert_eq!(describe_waits(0), "");
    assert!(describe_waits(1).contains("compute-0 is not ready: its disk hangs"));
}
