//! `reset`, which any compute node can carry out.

use anyhow::bail;
use nearfield_client::Request;
use nearfield_monitor::inspection::{InspectRequest, RESET_PATH};
use nearfield_server::AdminError;
use nearfield_wire::{ErrorCode, Role};

use super::ControllerClient;

impl ControllerClient {
    /// Clears the saved failure or the exhausted attempts of `request` under `version`, or else the
    /// active version. Returns whether there was anything to clear.
    pub async fn reset_request(
        &self,
        request: &Request,
        version: Option<String>,
    ) -> anyhow::Result<bool> {
        let body = InspectRequest::new(request, version);
        let mut last_error = "the cluster file has none".to_owned();
        for node in self.config.list_nodes(Role::Compute) {
            match self.admin.post_json(node, RESET_PATH, &body).await {
                Ok(was_cleared) => return Ok(was_cleared),
                Err(AdminError::Refused { failure, .. })
                    if !matches!(failure.code, ErrorCode::Unavailable | ErrorCode::Busy) =>
                {
                    bail!(failure.message)
                }
                Err(error) => last_error = error.to_string(),
            }
        }
        bail!("no compute node could reset the request: {last_error}")
    }
}
