//! Commits a change of a function's traffic without undoing a concurrent command's.

use std::time::{Duration, Instant};

use anyhow::ensure;
use nearfield_daemon::controller::ActivationRequest;
use nearfield_membership::{FunctionChange, Operation, Precondition, Traffic};
use tokio::time::sleep;

use super::ControllerClient;
use crate::control::client::POLL_INTERVAL;

/// An operation that the leader has taken commits within this time, unless the leader changes.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

impl ControllerClient {
    /// Commits `change` only while the traffic is `expected`, which defaults to the current one.
    /// Returns the resulting traffic.
    pub(super) async fn commit_traffic(
        &self,
        function: &str,
        change: FunctionChange,
        expected: Option<Traffic>,
    ) -> anyhow::Result<Traffic> {
        self.commit_ordered_traffic(function, change, expected, None)
            .await
    }

    /// Like [`commit_traffic`](Self::commit_traffic), but submits `change` only while the leader confirms
    /// that no activation has started after `order`.
    pub(super) async fn commit_ordered_traffic(
        &self,
        function: &str,
        change: FunctionChange,
        expected: Option<Traffic>,
        order: Option<ActivationRequest>,
    ) -> anyhow::Result<Traffic> {
        let mut map = self.read_map().await?;
        let expected = expected.unwrap_or_else(|| Traffic::from_map(&map, function));
        let change = change.with_precondition(Precondition::Traffic(expected));
        let operation = Operation::ChangeFunction {
            function: function.into(),
            change: change.clone(),
        };
        let mut deadline = Instant::now();
        while !(change.is_applied(&map, function)).map_err(anyhow::Error::msg)? {
            if Instant::now() < deadline {
                sleep(POLL_INTERVAL).await;
            } else if let Some(order) = &order
                // A later activation either has started by this check, or follows `expected`.
                && !self.order_activation(order).await?
            {
                // The previous leader may have committed an earlier submission.
                ensure!(
                    change.is_applied(&self.read_map().await?, function) == Ok(true),
                    "the controllers' leader has changed, so a later activation of {function} may have superseded this one; repeat the command"
                );
            } else {
                self.submit_operation(&operation).await?;
                deadline = Instant::now() + COMMIT_TIMEOUT;
            }
            map = self.read_map().await?;
        }
        Ok(Traffic::from_map(&map, function))
    }
}
