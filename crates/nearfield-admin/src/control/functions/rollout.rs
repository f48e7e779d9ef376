//! Commits a rollout, which the leading controller carries out, and waits for its effect.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use nearfield_daemon::controller::ROLLOUTS_PATH;
use nearfield_membership::{Activation, ClusterMap, Operation, RolloutPlan, Traffic};

use super::ControllerClient;
use crate::control::client::Progress::{Done, Waiting};

impl ControllerClient {
    /// Returns a map in which `plan` has succeeded. Once the plan has committed, the cluster completes
    /// or reverts it without this command.
    pub(super) async fn run_rollout(&self, plan: RolloutPlan) -> anyhow::Result<ClusterMap> {
        let command_id = rand::random();
        let operation = Operation::StartRollout { command_id, plan };
        (self.commit_operation(&operation, |map| map.find_rollout(command_id).is_some())).await?;
        self.wait_until(async |_| {
            let map = (self.read_map().await)
                .context("the command has committed, and the cluster continues it")?;
            let rollout = (map.find_rollout(command_id)).context(
                "the controllers no longer know the command's outcome; see `nearfield function list`",
            )?;
            if let Some(failure) = &rollout.failure {
                bail!("{failure}");
            } else if !rollout.is_running() {
                return Ok(Done(map));
            }
            let waits = self.query_leader(async |node| self.admin.get_json(node, ROLLOUTS_PATH).await);
            let mut waits: BTreeMap<u64, String> = waits.await.unwrap_or_default();
            Ok(Waiting(waits.remove(&rollout.get_id()).unwrap_or_default()))
        })
        .await
    }

    /// Carries out `activation`, and waits until every router follows it. Returns the resulting traffic.
    pub(super) async fn activate_version(&self, activation: Activation) -> anyhow::Result<Traffic> {
        let plan = RolloutPlan {
            activations: vec![activation.clone()],
            ..RolloutPlan::default()
        };
        let name = &activation.function;
        let traffic = Traffic::from_map(&self.run_rollout(plan).await?, name);
        self.wait_for_propagation(&[name]).await?;
        let map = self.read_map().await?;
        (traffic.check_unchanged(&map, name)).map_err(anyhow::Error::msg)?;
        check_share(&map, &activation)?;
        Ok(traffic)
    }
}

/// Fails if the version of `activation` has another share in `map`.
pub(super) fn check_share(map: &ClusterMap, activation: &Activation) -> anyhow::Result<()> {
    let Activation {
        function, version, ..
    } = activation;
    ensure!(
        Traffic::from_map(map, function).get_share(version) == activation.share_ppm,
        "a later activation of {function} has superseded this one"
    );
    Ok(())
}
