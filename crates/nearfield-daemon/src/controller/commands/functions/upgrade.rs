//! Keeps a declaration from the nodes of a release that cannot read it.

use anyhow::ensure;
use nearfield_membership::function::FunctionConfig;
use nearfield_wire::Capabilities;

use super::ControllerClient;
use crate::monitor::poll_nodes;
use crate::monitor::status::{NodeStatus, STATUS_PATH};

impl ControllerClient {
    /// Fails if one of `configs` has `calls` while a running node would reject or ignore that key.
    pub(super) async fn check_support_for_calls(
        &self,
        configs: &[FunctionConfig],
    ) -> anyhow::Result<()> {
        let Some(config) = configs.iter().find(|config| !config.calls.is_empty()) else {
            return Ok(());
        };
        let mut statuses =
            poll_nodes::<NodeStatus>(&self.admin, self.config.nodes.iter(), STATUS_PATH).await;
        statuses.retain(|(_, status)| {
            (status.as_ref()).is_ok_and(|status| !status.capabilities.contains(Capabilities::CALLS))
        });
        let names = Vec::from_iter(statuses.iter().map(|(node, _)| &*node.name));
        ensure!(
            names.is_empty(),
            "{} has `calls`, which these nodes' release does not know; upgrade them first: {}",
            config.name,
            names.join(", ")
        );
        Ok(())
    }
}
