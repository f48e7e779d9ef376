//! `POST /v1/admin/search`, with which commands find saved outcomes without their parameters.

use std::time::Duration;

use anyhow::Context;
use nearfield_transport::{AdminClient, AdminError};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{
    FunctionName, Key, Selector, Sha256Digest, Shard, compute_parameters_digest, get_shard,
};
use serde::{Deserialize, Serialize};

use crate::monitor::inspection::InspectRequest;
use crate::request_arguments::RequestArguments;

pub const SEARCH_PATH: &str = "/v1/admin/search";
/// Returns the version of the map whose deletions the node applies.
pub const MAP_VERSION_PATH: &str = "/v1/admin/map-version";
/// Returns the latest committed value of the age counter that a compute node knows.
pub const AGE_PATH: &str = "/v1/admin/age";
/// A node answers with a partial page after this long.
pub const PAGE_DURATION: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SearchKind {
    /// Errors and exhausted attempts, which have an index.
    ListFailures,
    /// The selector must name parameters.
    ListOutcomes,
    CountOutcomes,
}

/// A search covers the mutable outcomes by key, and then the result files by shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SearchPosition {
    Outcomes(Key),
    Results(Shard),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchRequest {
    pub selector: Selector,
    pub kind: SearchKind,
    pub start: Option<SearchPosition>,
}

/// A part of one node's matches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchResponse {
    pub identities: Vec<InspectRequest>,
    /// Only one replica counts each outcome, so the counts of all nodes add up.
    pub dated_count: u64,
    /// The same for outcomes of release 0.3.0, which have no time.
    pub undated_count: u64,
    /// The `start` of the next request, unless the search is complete.
    pub next_key: Option<SearchPosition>,
}

/// Passes each page of the matches on `node` to `visit`, until that returns false.
pub async fn search_node(
    client: &AdminClient,
    node: &NodeConfig,
    selector: &Selector,
    kind: SearchKind,
    mut visit: impl FnMut(SearchResponse) -> bool,
) -> Result<(), AdminError> {
    let mut request = SearchRequest {
        selector: selector.clone(),
        kind,
        start: None,
    };
    loop {
        let page: SearchResponse = client.post_json(node, SEARCH_PATH, &request).await?;
        request.start = page.next_key;
        if !visit(page) || request.start.is_none() {
            return Ok(());
        }
    }
}

/// The options that name requests. Each command puts them in a required group named `target`.
#[derive(Debug, clap::Args)]
pub struct TargetArguments {
    /// Function name, such as /port/ocr-container-id
    pub name: FunctionName,
    /// Parameters as a JSON object; @FILE reads JSON or CBOR from a file, and @- from standard input
    #[arg(long, value_name = "JSON|@FILE", group = "target")]
    params: Option<String>,
    /// SHA-256 of the canonical parameters, as `nearfield failures` shows it
    #[arg(long, value_name = "HEX", group = "target", conflicts_with = "params", value_parser = parse_digest)]
    params_sha256: Option<Sha256Digest>,
}

impl TargetArguments {
    /// Returns the request that `--params` names, if it is given, and the outcomes to select.
    pub fn parse_target(
        &self,
        version: Option<String>,
    ) -> anyhow::Result<(Option<nearfield_client::Request>, Selector)> {
        let name = self.name.to_string();
        let request = (self.params.clone())
            .map(|params| RequestArguments { name, params }.to_request())
            .transpose()?;
        let selector = Selector {
            version,
            params_sha256: request
                .as_ref()
                .map(|request| request.get_params_sha256())
                .or(self.params_sha256),
            shard: request
                .as_ref()
                .map(|request| get_shard(&request.with_wire_params(compute_parameters_digest))),
            ..Selector::new(self.name.clone())
        };
        Ok((request, selector))
    }
}

fn parse_digest(text: &str) -> anyhow::Result<Sha256Digest> {
    hex::FromHex::from_hex(text).context("expected 64 hexadecimal digits")
}
