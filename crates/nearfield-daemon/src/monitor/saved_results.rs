//! The count and the bytes of each function version's saved results.
//!
//! No request updates a counter. On demand each compute node adds up the tables of its result files, and
//! reads a bounded sample of its mutable outcomes.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_replication::ResultSample;
use nearfield_transport::AdminClient;
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use serde::{Deserialize, Serialize};

use super::poll_nodes;

/// `GET` on a compute node returns two [`NodeSample`]s: of its mutable outcomes and of its result files.
pub const RESULT_SAMPLE_PATH: &str = "/v1/result-sample";
/// The count of the result files ends after this long.
pub const MAX_COUNT_DURATION: Duration = Duration::from_millis(2500);
/// The sample of the mutable outcomes ends after this many or this long.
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
        let (outcomes, results): (Vec<_>, Vec<_>) = (responses
            .into_iter()
            .filter_map(|(_, samples)| samples.ok()))
        .unzip();
        Self::from_samples([outcomes, results])
    }

    /// Each element of `parts` is extrapolated by itself.
    fn from_samples(parts: impl IntoIterator<Item = Vec<NodeSample>>) -> Option<Self> {
        let (mut totals, mut range_sizes) = (BTreeMap::<_, (f64, f64)>::new(), Vec::new());
        for samples in parts {
            let range_size = (samples.iter()).fold(0_u64, |sum, sample| {
                sum.saturating_add(sample.key_range_size)
            });
            let factor = ResultSample::KEY_SPACE_SIZE as f64 / range_size as f64;
            for results in samples.into_iter().flat_map(|sample| sample.versions) {
                let (count, bytes) = totals
                    .entry((results.function, results.version))
                    .or_default();
                *count += results.count as f64 * factor;
                *bytes += results.bytes as f64 * factor;
            }
            range_sizes.push(range_size);
        }
        let versions = totals
            .into_iter()
            .map(|((function, version), (count, bytes))| VersionResults {
                function,
                version,
                count: count.round() as u64,
                bytes: bytes.round() as u64,
            });
        (!range_sizes.contains(&0)).then(|| Self {
            is_estimate: range_sizes
                .iter()
                .any(|size| *size != ResultSample::KEY_SPACE_SIZE),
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
        let samples = counts.iter().map(|&count| NodeSample {
            key_range_size: ResultSample::KEY_SPACE_SIZE / 4,
            versions: vec![VersionResults {
                function: "/f".into(),
                version: "1".into(),
                count,
                bytes: 10 * count,
            }],
        });
        let results = SavedResults::from_samples([samples.collect()])?;
        Some((results.is_estimate, results.get_count_and_bytes("/f", "1")))
    }

    #[test]
    fn samples_are_extrapolated_unless_they_cover_the_key_space() {
        assert_eq!(sum_quarters(&[1, 2, 3, 4]), Some((false, (10, 100))));
        assert_eq!(sum_quarters(&[1, 2]), Some((true, (6, 60))));
        assert_eq!(sum_quarters(&[]), None);
    }
}
