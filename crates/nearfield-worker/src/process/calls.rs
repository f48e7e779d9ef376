//! Directs a process's calls of other functions to its node's gateway.

use tokio::process::Command;

use crate::context::FunctionContext;
use crate::gateway::Endpoint;

/// Returns the listeners for the process of `command`, which must not outlive them. A version that
/// predates `calls` has none, and connects to edge routers itself.
pub(super) fn open_endpoint(
    function: &FunctionContext,
    command: &mut Command,
) -> Result<Option<Endpoint>, String> {
    let (config, gateway) = (&function.config, &function.runner.options.gateway);
    let Some(gateway) = gateway.as_ref().filter(|_| !config.predates_calls) else {
        return Ok(None);
    };
    let endpoint = Endpoint::open(gateway)
        .map_err(|error| format!("cannot listen for the function's calls: {error}"))?;
    let variables = endpoint.get_variables().iter().cloned();
    command.envs(variables.filter(|(name, _)| !config.environment.contains_key(*name)));
    Ok(Some(endpoint))
}
