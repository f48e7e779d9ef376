//! Directs a process's calls of other functions to its node's gateway.

use std::ffi::OsString;

use nearfield_wire::config::split_address;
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
        exempt_edges_from_proxy(command);
        return Ok(None);
    };
    let endpoint = Endpoint::open(gateway)
        .map_err(|error| format!("cannot listen for the function's calls: {error}"))?;
    let variables = endpoint.get_variables().iter().cloned();
    command.envs(variables.filter(|(name, _)| !config.environment.contains_key(*name)));
    exempt_edges_from_proxy(command);
    Ok(Some(endpoint))
}

/// Adds the hosts in `NEARFIELD_HTTP_EDGES` to the list that `http_proxy`, `https_proxy` and `all_proxy`
/// do not apply to. A proxy cannot reach this node's loopback listeners.
fn exempt_edges_from_proxy(command: &mut Command) {
    let addresses = find_variable(command, "NEARFIELD_HTTP_EDGES").unwrap_or_default();
    let addresses = addresses.to_string_lossy();
    let hosts = Vec::from_iter(
        addresses
            .split(',')
            .filter_map(|address| Some(split_address(address)?.0)),
    );
    // HTTP clients differ in which spelling they prefer, so a new one must not hide the other's entries.
    let [lower, upper] = ["no_proxy", "NO_PROXY"].map(|name| find_variable(command, name));
    let lists = [
        ("no_proxy", lower.clone().or(upper.clone())),
        ("NO_PROXY", upper.or(lower)),
    ];
    for (name, list) in lists {
        let value = match list {
            // The wildcard has an effect only as the whole list.
            Some(list) if list == "*" || hosts.is_empty() => list,
            Some(list) => OsString::from_iter([list, ",".into(), hosts.join(",").into()]),
            None => hosts.join(",").into(),
        };
        command.env(name, value);
    }
}

/// Returns the value that the process of `command` gets for `name`, unless it is empty.
fn find_variable(command: &Command, name: &str) -> Option<OsString> {
    let value = match command.as_std().get_envs().find(|(key, _)| *key == name) {
        Some((_, value)) => value.map(OsString::from),
        None => std::env::var_os(name),
    };
    value.filter(|value| !value.is_empty())
}
