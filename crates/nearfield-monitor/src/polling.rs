//! Sends one request to many nodes.

use futures_util::{StreamExt, stream};
use nearfield_config::NodeConfig;
use nearfield_server::{AdminClient, AdminError};
use serde::de::DeserializeOwned;

/// Below the usual limit of 1,024 open files, and enough that a silent zone costs one timeout.
const MAX_CONCURRENT_REQUESTS: usize = 256;

/// Gets the JSON at `path` from each of `nodes` concurrently. The responses keep the nodes' order.
pub async fn poll_nodes<'a, T: DeserializeOwned>(
    client: &AdminClient,
    nodes: impl IntoIterator<Item = &'a NodeConfig>,
    path: &str,
) -> Vec<(&'a NodeConfig, Result<T, AdminError>)> {
    let mut responses: Vec<_> = stream::iter(nodes.into_iter().enumerate())
        .map(async |(index, node)| (index, (node, client.get_json(node, path).await)))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .collect()
        .await;
    responses.sort_by_key(|(index, _)| *index);
    responses
        .into_iter()
        .map(|(_, response)| response)
        .collect()
}
