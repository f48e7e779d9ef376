//! The count and the bytes of each function version's saved results.
//!
//! No request updates a counter. On demand each compute node reads a bounded sample of its store.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_replication::ResultSample;
use nearfield_transport::AdminClient;
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use serde::{Deserialize, Serialize};

use super::poll_nodes;

/// `GET` on a compute node returns a [`NodeSample`].
pub const RESULT_SAMPLE_PATH: &str = "/v1/result-sample";
/// A node's sample ends after this many outcomes or this long.
pub const MAX_SAMPLE_SIZE: usize = 16_384;
pub const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(600);

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeSample {
    /// See [`ResultSample::key_range_size`]. The ranges of two nodes do not overlap.
    pub key_range_size: u64,
    pub versions: Vec<VersionResults>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionResults {
    pub function: String,
    pub version: String,
    pub count: u64,
    /// The length of the results' contents, without identities and replicas.
    pub bytes: u64,
}

/// The totals of a cluster.
#[derive(Clone, Debug, Serialize)]
pub struct SavedResults {
    /// The figures are extrapolated, because a store is larger than a sample or a node is silent.
    pub is_estimate: bool,
    /// Omits a version of which no sample has a result.
    pub versions: Vec<VersionResults>,
}

impl SavedResults {
    /// Samples the compute nodes among `nodes`. Returns `None` if none has read anything.
    pub async fn sample_cluster(client: &AdminClient, nodes: &[NodeConfig]) -> Option<Self> {
        let nodes = nodes.iter().filter(|node| node.role == Role::Compute);
        let responses = poll_nodes(client, nodes, RESULT_SAMPLE_PATH).await;
        Self::from_samples(responses.into_iter().filter_map(|(_, sample)| sample.ok()))
    }

    fn from_samples(samples: impl IntoIterator<Item = NodeSample>) -> Option<Self> {
        let (mut totals, mut key_range_size) = (BTreeMap::<_, (u64, u64)>::new(), 0_u64);
        for sample in samples {
            key_range_size = key_range_size.saturating_add(sample.key_range_size);
            for results in sample.versions {
                let (count, bytes) = totals
                    .entry((results.function, results.version))
                    .or_default();
                *count += results.count;
                *bytes += results.bytes;
            }
        }
        let factor = ResultSample::KEY_SPACE_SIZE as f64 / key_range_size as f64;
        let extrapolate = |sum: u64| (sum as f64 * factor).round() as u64;
        let versions = totals
            .into_iter()
            .map(|((function, version), (count, bytes))| VersionResults {
                function,
                version,
                count: extrapolate(count),
                bytes: extrapolate(bytes),
            });
        (key_range_size > 0).then(|| Self {
            is_estimate: key_range_size != ResultSample::KEY_SPACE_SIZE,
            versions: versions.collect(),
        })
    }

    pub fn get_count_and_bytes(&self, function: &str, version: &str) -> (u64, u64) {
        (self.versions.iter())
            .find(|results| results.function == function && results.version == version)
            .map_or((0, 0), |results| (results.count, results.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sample has the results of one quarter of the key space.
    fn sum_quarters(counts: &[u64]) -> Option<(bool, (u64, u64))> {
        let results = SavedResults::from_samples(counts.iter().map(|&count| NodeSample {
            key_range_size: ResultSample::KEY_SPACE_SIZE / 4,
            versions: vec![VersionResults {
                function: "/f".into(),
                version: "1".into(),
                count,
                bytes: 10 * count,
            }],
        }))?;
        Some((results.is_estimate, results.get_count_and_bytes("/f", "1")))
    }

    #[test]
    fn samples_are_extrapolated_unless_they_cover_the_key_space() {
        assert_eq!(sum_quarters(&[1, 2, 3, 4]), Some((false, (10, 100))));
        assert_eq!(sum_quarters(&[1, 2]), Some((true, (6, 60))));
        assert_eq!(sum_quarters(&[]), None);
    }
}
