//! Finds the packages that lack synced copies.
//!
//! `status --wait` and `node remove` both wait for them, as they do for shards.

use crate::monitor::status::{ComputeStatus, NodeStatus, RedundancyStatus, RoleStatus};

/// The reports of some compute nodes.
pub struct RedundancyReports<'a> {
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

    /// Names the nodes whose reports predate the map `map_version`.
    pub fn describe_map_waits(&self, map_version: u64) -> Vec<String> {
        let lagging = (self.iter_reports()).filter(|(_, report)| report.map_version < map_version);
        let mut waits = Vec::from_iter(
            lagging.map(|(name, _)| format!("{name} has yet to apply the latest cluster map.")),
        );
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
    let create_status = |name: &str, not_ready_reason: Option<&str>, map_version| {
        let redundancy = RedundancyStatus {
            map_version,
            ..Default::default()
        };
        NodeStatus {
            name: name.into(),
            not_ready_reason: not_ready_reason.map(String::from),
            detail: RoleStatus::Compute(ComputeStatus {
                redundancy: Some(redundancy),
                ..Default::default()
            }),
        }
    };
    let describe_waits = |map_version| {
        let statuses = [
            create_status("compute-0", Some("its disk hangs"), 1),
            create_status("compute-1", None, map_version),
        ];
        RedundancyReports::new(statuses.iter())
            .describe_map_waits(1)
            .concat()
    };
    assert_eq!(describe_waits(1), "");
    assert!(describe_waits(0).contains("compute-0 is not ready: its disk hangs"));
}
