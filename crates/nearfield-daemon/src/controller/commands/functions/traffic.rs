//! Commits a change of a function's traffic without undoing a concurrent command's.

use std::time::{Duration, Instant};

use anyhow::ensure;
use nearfield_membership::{Canary, ClusterMap, FunctionChange, Operation};
use tokio::time::sleep;

use super::ControllerClient;
use crate::controller::commands::client::POLL_INTERVAL;

/// An operation that the leader has taken commits within this time, unless the leader changes.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The versions that get a function's requests.
#[derive(Clone, PartialEq)]
pub(super) struct Traffic {
    pub active: Option<String>,
    pub canary: Option<Canary>,
}

impl Traffic {
    pub fn from_map(map: &ClusterMap, function: &str) -> Self {
        Self {
            active: (map.find_active_version(function)).map(|active| active.version.clone()),
            canary: (map.get_functions().get(function)).and_then(|found| found.canary.clone()),
        }
    }

    /// Fails if the traffic of `function` in `map` is not this.
    pub fn check_unchanged(&self, map: &ClusterMap, function: &str) -> anyhow::Result<()> {
        let current = Self::from_map(map, function);
        ensure!(
            current == *self,
            "a later command has superseded this one; the active version of {function} is {}{}",
            current.active.as_deref().unwrap_or("none"),
            (current.canary).map_or(String::new(), |canary| format!(
                ", and its canary {}",
                canary.version
            ))
        );
        Ok(())
    }
}

impl ControllerClient {
    pub(super) async fn commit_activation(
        &self,
        function: &str,
        version: &str,
    ) -> anyhow::Result<Traffic> {
        let operation = Operation::Activate {
            function: function.into(),
            version: version.into(),
        };
        self.commit_traffic(function, operation, |traffic| {
            traffic.active.as_deref() == Some(version) && traffic.canary.is_none()
        })
        .await
    }

    pub(super) async fn commit_canary(
        &self,
        function: &str,
        canary: Option<Canary>,
    ) -> anyhow::Result<Traffic> {
        let operation = Operation::ChangeFunction {
            function: function.into(),
            change: FunctionChange::SetCanary(canary.clone()),
        };
        (self.commit_traffic(function, operation, |traffic| traffic.canary == canary)).await
    }

    /// Submits `operation` again only while the traffic is unchanged, which shows that it was lost.
    async fn commit_traffic(
        &self,
        function: &str,
        operation: Operation,
        has_committed: impl Fn(&Traffic) -> bool,
    ) -> anyhow::Result<Traffic> {
        let mut map = self.read_map().await?;
        let initial = Traffic::from_map(&map, function);
        let mut deadline = Instant::now();
        while !has_committed(&Traffic::from_map(&map, function)) {
            if Instant::now() < deadline {
                sleep(POLL_INTERVAL).await;
            } else {
                initial.check_unchanged(&map, function)?;
                self.submit_operation(&operation).await?;
                deadline = Instant::now() + COMMIT_TIMEOUT;
            }
            map = self.read_map().await?;
        }
        Ok(Traffic::from_map(&map, function))
    }
}
