//! Carries the cancellations of submitted jobs through a backup.
//!
//! A compute node starts the jobs on its disk before `restore` can reach it. So the records are also
//! in a file outside the nodes' directories, which each compute node reads at its start.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use anstream::eprintln;
use anyhow::Context;
use futures_util::{StreamExt, stream};
use nearfield_membership::{ClusterMap, QUORUM};
use nearfield_replication::CancellationRecord;
use nearfield_transport::security::write_private_file;
use nearfield_wire::config::NodeConfig;
use serde::{Deserialize, Serialize};

use crate::checksummed_line::{decode_checksummed_line, encode_checksummed_line};
use crate::config::ClusterConfig;

/// `GET` returns a compute node's records, and `POST` returns once its shards have applied an array of them.
pub(crate) const CANCELLED_JOBS_PATH: &str = "/v1/admin/cancelled-jobs";

pub(crate) const MAX_CANCELLATION_RECORDS: usize = 65_536;

const FILE_NAME: &str = "cancelled-jobs-v1.txt";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_REQUESTS: usize = 16;

/// The latest records, in ascending order. At up to 200 bytes each, they fit in one request.
#[derive(Default, Serialize, Deserialize)]
pub struct CancelledJobs(pub(crate) Vec<CancellationRecord>);

impl CancelledJobs {
    /// Returns the file of the site that `config` is the view of.
    pub fn get_path(config: &ClusterConfig) -> PathBuf {
        (config.get_restore_directory()).join(config.qualify_file_name(FILE_NAME))
    }

    pub fn count_jobs(&self) -> usize {
        self.0.len()
    }

    /// A missing file has no records.
    pub(crate) fn read_file(config: &ClusterConfig) -> anyhow::Result<Self> {
        let path = Self::get_path(config);
        let jobs = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            Err(error) => Err(error.into()),
            Ok(line) => decode_checksummed_line(&line),
        };
        jobs.with_context(|| format!("cannot read {}", path.display()))
    }

    /// Adds the file's records to these, and these to the file. Returns whether the file lacked any.
    pub fn merge_with_file(&mut self, config: &ClusterConfig) -> anyhow::Result<bool> {
        let saved = Self::read_file(config).unwrap_or_else(|error| {
            eprintln!("{error:#}");
            Self::default()
        });
        self.merge_records(&saved.0);
        let line = encode_checksummed_line(self);
        let has_changed = line != encode_checksummed_line(&saved);
        if has_changed {
            write_private_file(&Self::get_path(config), &line)?;
        }
        Ok(has_changed)
    }

    fn merge_records(&mut self, records: &[CancellationRecord]) {
        self.0.extend(records);
        // Each node of release 0.6.0 that committed a cancellation gave it a logical time. The highest one stays.
        self.0
            .sort_unstable_by_key(|record| (record.id, Reverse(record.logical_time)));
        self.0.dedup_by_key(|record| record.id);
        self.0
            .sort_unstable_by_key(|record| (record.logical_time, record.id));
        self.0
            .drain(..self.0.len().saturating_sub(MAX_CANCELLATION_RECORDS));
    }

    /// Also returns the number of shards whose records may be missing, since a quorum of their disks
    /// has not answered.
    pub async fn fetch_from_nodes(
        config: &ClusterConfig,
        map: &ClusterMap,
    ) -> anyhow::Result<(Self, usize)> {
        let client = config.create_admin_client()?.with_timeout(REQUEST_TIMEOUT);
        let mut responses = stream::iter(iter_live_nodes(config, map))
            .map(async |node| {
                (
                    node,
                    client.get_json::<Self>(node, CANCELLED_JOBS_PATH).await,
                )
            })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let (mut jobs, mut answered_names) = (Self::default(), HashSet::new());
        while let Some((node, response)) = responses.next().await {
            if let Ok(response) = response {
                jobs.merge_records(&response.0);
                answered_names.insert(&node.name);
            }
        }
        let unread_count = map.count_shards(|copyset| {
            let read_voters = copyset.iter_voters().filter(|voter| {
                map.is_live(*voter)
                    && answered_names.contains(&map[voter.node].name)
                    && !copyset.missing_disks.contains(&voter.node)
            });
            copyset.iter_disks().count() >= read_voters.count() + QUORUM
        });
        Ok((jobs, unread_count))
    }

    /// Returns why nodes have not confirmed the records. Those of `offline_nodes` are not asked.
    pub async fn send_to_nodes(
        &self,
        config: &ClusterConfig,
        map: &ClusterMap,
        offline_nodes: &[String],
    ) -> anyhow::Result<Vec<String>> {
        let client = config.create_admin_client()?.with_timeout(REQUEST_TIMEOUT);
        let nodes = iter_live_nodes(config, map).filter(|node| !offline_nodes.contains(&node.name));
        let responses = stream::iter(nodes)
            .map(|node| client.post_json::<()>(node, CANCELLED_JOBS_PATH, self))
            .buffered(MAX_CONCURRENT_REQUESTS);
        let errors =
            responses.filter_map(async |response| response.err().map(|error| error.to_string()));
        Ok(errors.collect().await)
    }
}

fn iter_live_nodes<'a>(
    config: &'a ClusterConfig,
    map: &'a ClusterMap,
) -> impl Iterator<Item = &'a NodeConfig> {
    let nodes = (map.iter_compute_nodes()).filter(|node| node.get_live_incarnation().is_some());
    nodes.filter_map(|node| config.find_node(&node.name))
}

#[test]
fn merge_keeps_each_of_the_latest_jobs_once() {
    let create_records = |time_offset| {
        Vec::from_iter(
            (0..=MAX_CANCELLATION_RECORDS as u64).map(|id| CancellationRecord {
                key: nearfield_wire::Key([0; 32]),
                id,
                logical_time: id + time_offset,
            }),
        )
    };
    let mut jobs = CancelledJobs::default();
    jobs.merge_records(&create_records(0));
    jobs.merge_records(&create_records(1));
    assert!((jobs.0.iter().map(|record| record.id)).eq(1..=MAX_CANCELLATION_RECORDS as u64));
}
