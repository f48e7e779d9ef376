//! Blocking HTTP requests to the nodes of a cluster without credentials.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nearfield_daemon::monitor::status::{NodeStatus, STATUS_PATH};
use nearfield_wire::Role;
use serde_json::Value;
use ureq::http::{HeaderMap, Response};
use ureq::{Agent, Body};

use super::LocalCluster;

/// Longer than the default deadline of a call, so that the edge router answers first.
const HTTP_TIMEOUT: Duration = Duration::from_secs(150);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const CALL_DEADLINE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct HttpReply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

impl HttpReply {
    fn read(response: Response<Body>) -> Result<Self> {
        let (head, body) = response.into_parts();
        let body = body.into_with_config().read_to_vec()?;
        Ok(Self {
            status: head.status.as_u16(),
            headers: head.headers,
            body,
        })
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    pub fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    pub fn parse_json(&self) -> Result<Value> {
        serde_json::from_slice(&self.body)
            .with_context(|| format!("expected JSON, got {:.200}", self.get_text()))
    }

    /// Returns `error.code` of a busy or failure reply.
    pub fn get_error_code(&self) -> Option<String> {
        Some(self.parse_json().ok()?["error"]["code"].as_str()?.into())
    }

    /// Returns the JSON body of a reply with status 200, and an error for any other reply.
    pub fn into_result(self) -> Result<Value> {
        ensure!(
            self.status == 200,
            "expected status 200, got {}: {}",
            self.status,
            self.get_text()
        );
        self.parse_json()
    }
}

fn create_agent(timeout: Duration) -> Agent {
    Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false)
        .timeout_global(Some(timeout))
        .build()
        .into()
}

/// Sends `GET path` to `HOST:PORT`.
pub fn send_get(address: &str, path: &str) -> Result<HttpReply> {
    let url = format!("http://{address}{path}");
    HttpReply::read(
        create_agent(STATUS_TIMEOUT)
            .get(&url)
            .call()
            .with_context(|| format!("GET {url}"))?,
    )
}

/// Sends `POST path` with the JSON `body` to `HOST:PORT`.
pub fn send_post(address: &str, path: &str, body: &[u8]) -> Result<HttpReply> {
    let url = format!("http://{address}{path}");
    let request = create_agent(HTTP_TIMEOUT)
        .post(&url)
        .content_type("application/json");
    HttpReply::read(request.send(body).with_context(|| format!("POST {url}"))?)
}

impl LocalCluster {
    /// Calls `function` with the JSON `params` through the edge router `edge`, with a 30 s deadline.
    pub fn call(&self, edge: &str, function: &str, params: &str) -> Result<HttpReply> {
        self.call_with_deadline(edge, function, params, CALL_DEADLINE)
    }

    pub fn call_with_deadline(
        &self,
        edge: &str,
        function: &str,
        params: &str,
        deadline: Duration,
    ) -> Result<HttpReply> {
        let path = format!("/v1/call{function}?deadline_ms={}", deadline.as_millis());
        send_post(&self.get_node(edge)?.http_address, &path, params.as_bytes())
    }

    pub fn get_status(&self, node: &str) -> Result<NodeStatus> {
        let reply = send_get(&self.get_node(node)?.http_address, STATUS_PATH)?;
        Ok(serde_json::from_value(reply.into_result()?)?)
    }

    /// Returns the Prometheus `metric` of `node`, summed over its labels.
    pub fn get_metric(&self, node: &str, metric: &str) -> Result<f64> {
        let text = send_get(&self.get_node(node)?.http_address, "/metrics")?.get_text();
        text.lines()
            .filter_map(|line| {
                line.strip_prefix(metric)
                    .filter(|rest| rest.starts_with([' ', '{']))
            })
            .filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok())
            .reduce(|sum, value| sum + value)
            .with_context(|| format!("{node} does not export {metric}"))
    }

    /// Sums `metric` over the running nodes that have one of `roles`.
    pub fn sum_metric(&self, roles: &[Role], metric: &str) -> Result<f64> {
        let nodes = self.load_inventory()?.nodes;
        let selected = nodes
            .iter()
            .filter(|node| node.running && roles.contains(&node.role));
        selected
            .map(|node| self.get_metric(&node.name, metric))
            .sum()
    }

    /// Sums the pending entries of every running router.
    pub fn count_pit_entries(&self) -> Result<u64> {
        Ok(self.sum_metric(&[Role::Edge, Role::ZoneRouter], "nearfield_pit_entries")? as u64)
    }
}
