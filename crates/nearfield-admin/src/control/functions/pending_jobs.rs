//! Keeps the retirement of a version from ending accepted jobs, or failing pending calls.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use nearfield_daemon::monitor::functions::RETIREMENT_LEASE_PATH;
use nearfield_executor::RetirementLease;
use nearfield_membership::{ClusterMap, FunctionChange};
use tokio::time::{Instant, timeout_at};

use super::ControllerClient;
use crate::control::client::Progress::{Done, Waiting};

/// After an interrupted command, the nodes accept jobs again within this time.
const LEASE_DURATION: Duration = Duration::from_secs(60);
/// Leaves the rest of the lease for the new map to reach the nodes.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);
/// The record of a job that has just finished ends within this time, and so does an unused reservation.
const JOB_END_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers the eviction of a node that does not answer.
const NODE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CONCURRENT_REQUESTS: usize = 256;

impl ControllerClient {
    /// Commits `change`, which retires `version` of `function`, unless an accepted job runs or calls
    /// that version. The nodes accept no such job between the check and the commit.
    pub(super) async fn retire_without_jobs(
        &self,
        function: &str,
        version: &str,
        change: FunctionChange,
    ) -> anyhow::Result<()> {
        let mut lease = create_lease(function, version, LEASE_DURATION);
        let retire = async {
            self.check_jobs(&lease).await?;
            self.change_function(function, change).await.map(drop)
        };
        let result = timeout_at(Instant::now() + COMMIT_TIMEOUT, retire).await;
        let result =
            result.context("the controllers have not confirmed the change; repeat the command")?;
        if result.is_err()
            && let Ok(map) = self.read_map().await
        {
            lease.duration_ms = 0;
            // The lease of a node that does not answer expires.
            let _ = self.send_lease(&map, &lease).await;
        }
        result
    }

    /// Fails if an accepted job runs or calls `version` of `function`. It changes nothing.
    pub(super) async fn require_no_jobs(
        &self,
        function: &str,
        version: &str,
    ) -> anyhow::Result<()> {
        self.check_jobs(&create_lease(function, version, Duration::ZERO))
            .await
    }

    /// Waits for the requests that are pending now and may call `version` of `function`. Later ones
    /// are bound to it only if they name it, and could delay the command for ever. A new map version
    /// restarts the wait, because it may follow one that gave `version` requests. Fails with `check_map`.
    pub(super) async fn wait_for_callers(
        &self,
        function: &str,
        version: &str,
        check_map: impl Fn(&ClusterMap) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let lease = RetirementLease {
            lists_callers: true,
            ..create_lease(function, version, Duration::ZERO)
        };
        let (mut callers, mut answered_at) = (None::<BTreeSet<String>>, Instant::now());
        let mut map_version = 0;
        self.wait_until(async |_| {
            let map = self.read_map().await?;
            check_map(&map)?;
            if std::mem::replace(&mut map_version, map.get_version()) != map.get_version() {
                callers = None;
            }
            let progress = match self.send_lease(&map, &lease).await {
                Ok(keys) => {
                    answered_at = Instant::now();
                    let callers = callers.get_or_insert_with(|| keys.clone());
                    callers.retain(|key| keys.contains(key));
                    if callers.is_empty() {
                        let is_done = keys.is_empty() || self.read_map().await?.get_version() == map_version;
                        return Ok(if is_done { Done(()) } else { Waiting(String::new()) });
                    }
                    format!(
                        "waiting for {} requests that call version {version:?} of {function}",
                        callers.len()
                    )
                }
                Err(error) => {
                    let problem = format!(
                        "cannot count the requests that call version {version:?} of {function}: {error:#}"
                    );
                    ensure!(
                        answered_at.elapsed() < NODE_TIMEOUT,
                        "{problem}; repeat the command"
                    );
                    problem
                }
            };
            Ok(Waiting(progress))
        }).await
    }

    async fn check_jobs(&self, lease: &RetirementLease) -> anyhow::Result<()> {
        let RetirementLease {
            function, version, ..
        } = lease;
        self.wait_until(async |elapsed| {
            let (problem, timeout) = match self.send_lease(&self.read_map().await?, lease).await {
                Ok(keys) if keys.is_empty() => return Ok(Done(())),
                Ok(keys) => (
                    format!(
                        "{} accepted jobs that need version {version:?} of {function} have neither finished nor been cancelled",
                        keys.len()
                    ),
                    JOB_END_TIMEOUT,
                ),
                Err(error) => (
                    format!(
                        "cannot count the accepted jobs of version {version:?} of {function}: {error:#}"
                    ),
                    NODE_TIMEOUT,
                ),
            };
            ensure!(
                elapsed < timeout,
                "{problem}; `nearfield function retire {function} {version} --force` retires it and ends them"
            );
            Ok(Waiting(problem))
        }).await
    }

    /// Sends `lease` to each live compute node, and returns the keys of the jobs that it covers.
    async fn send_lease(
        &self,
        map: &ClusterMap,
        lease: &RetirementLease,
    ) -> anyhow::Result<BTreeSet<String>> {
        let nodes = (map.iter_compute_nodes()).filter(|node| node.get_live_incarnation().is_some());
        let requests = stream::iter(nodes).map(async |node| {
            let config = (self.config.find_node(&node.name))
                .with_context(|| format!("the cluster file lacks {}", node.name))?;
            Ok(self
                .admin
                .post_json(config, RETIREMENT_LEASE_PATH, lease)
                .await?)
        });
        let responses: Vec<anyhow::Result<Vec<String>>> =
            requests.buffered(MAX_CONCURRENT_REQUESTS).collect().await;
        let mut keys = BTreeSet::new();
        for response in responses {
            keys.extend(response?);
        }
        check_job_holders(map)?;
        Ok(keys)
    }
}

/// Fails if the two replicas that accepted a job or saved an outcome may both be down.
pub(crate) fn check_job_holders(map: &ClusterMap) -> anyhow::Result<()> {
    let shard_count = map.count_unavailable_shards();
    ensure!(shard_count == 0, "{shard_count} shards are unavailable");
    let shard_count = map.count_shards(|copyset| !copyset.missing_disks.is_empty());
    ensure!(
        shard_count == 0,
        "{shard_count} shards lack disks, which `nearfield status` names"
    );
    Ok(())
}

fn create_lease(function: &str, version: &str, duration: Duration) -> RetirementLease {
    RetirementLease {
        command_id: rand::random(),
        function: function.into(),
        version: version.into(),
        duration_ms: duration.as_millis() as u32,
        lists_callers: false,
    }
}

#[test]
fn jobs_cannot_be_counted_while_a_shard_continues_without_two_disks() {
    use nearfield_membership::{MapDelta, NodeDescriptor, NodeId};

    let descriptors = (0..5).map(|index| NodeDescriptor {
        name: format!("compute-{index}"),
        zone: "quay".into(),
        address: format!("compute-{index}:1"),
        is_witness: false,
    });
    let mut map = ClusterMap::new_running(descriptors.collect(), 2).unwrap();
    check_job_holders(&map).unwrap();

    let mut copyset = map.get_shard_copyset(0).clone();
    copyset.missing_disks = (0..5)
        .map(NodeId)
        .filter(|id| !copyset.depends_on(*id))
        .collect();
    let delta = MapDelta {
        version: 2,
        copysets: vec![copyset.into()],
        ..MapDelta::default()
    };
    map.apply_delta(&delta).unwrap();
    assert_eq!(map.count_unavailable_shards(), 0);
    assert!(check_job_holders(&map).is_err());
}
