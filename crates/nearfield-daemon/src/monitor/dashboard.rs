//! Serves the dashboard's files and its data. Nodes are polled only on a browser's request.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::body::Bytes;
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode};
use nearfield_transport::http::{Request, Response, create_failure_response, create_response};
use nearfield_transport::{AdminClient, create_runtime};
use nearfield_wire::{ErrorCode, Failure};
use serde::Serialize;
use tokio::sync::Mutex;

use crate::config::ClusterConfig;
use crate::monitor::history::{History, MAX_WINDOW, RecentTraffic};
use crate::monitor::interval::Interval;
use crate::monitor::overview::{Overview, StatusResponse};
use crate::monitor::polling::poll_nodes_with_time;
use crate::monitor::requests::RequestRecord;
use crate::monitor::saved_results::SavedResults;
use crate::monitor::status::{NodeStatus, RoleStatus, STATUS_PATH};
use crate::process::NodeContext;

const OVERVIEW_PATH: &str = "/v1/overview";
/// Viewers share a poll that ended less than this long ago.
const CACHE_LIFETIME: Duration = Duration::from_millis(1500);
/// A sample of the saved results reads every compute node's disk.
const RESULT_SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

#[derive(Default)]
pub struct Dashboard {
    /// By site. Each is locked during a poll, so that concurrent viewers wait for it.
    last_polls: RefCell<BTreeMap<String, Arc<Mutex<Option<ClusterPoll>>>>>,
}

struct ClusterPoll {
    sample_time: Instant,
    end_time: Instant,
    statuses: BTreeMap<String, NodeStatus>,
    /// The recent failures in each edge router's last answer, however old it is.
    edge_failures: BTreeMap<String, Vec<RequestRecord>>,
    history: History,
    /// With the time of their sample.
    saved_results: (Instant, Option<SavedResults>),
    json: Bytes,
}

#[derive(Serialize)]
struct OverviewBody<'a> {
    site: &'a str,
    sites: Vec<&'a str>,
    #[serde(flatten)]
    overview: Overview,
    interval: Option<Interval>,
    recent_traffic: Vec<RecentTraffic>,
    saved_results: Option<SavedResults>,
}

impl Dashboard {
    /// Answers `/`, `/dashboard/*` and `/v1/overview[?site=SITE]`. Returns `None` for other requests.
    pub async fn handle_request(
        &self,
        request: &Request,
        context: &NodeContext,
    ) -> Option<Response> {
        if request.method() != Method::GET {
            return None;
        }
        // A site's name has no character that needs escaping.
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let site = (parameters.find_map(|parameter| parameter.strip_prefix("site=")))
            .unwrap_or(&context.node.site);
        let mut response = match request.uri().path() {
            OVERVIEW_PATH => match self.get_overview(context, site).await {
                Ok(Some(json)) => create_response(StatusCode::OK, "application/json", json),
                Ok(None) => create_failure_response(&Failure::new(
                    ErrorCode::NotFound,
                    format!("the cluster file has no site {site:?}"),
                )),
                Err(error) => create_failure_response(&Failure::new(
                    ErrorCode::Unavailable,
                    format!("cannot poll the nodes: {error}"),
                )),
            },
            path => {
                let (content_type, content) = find_asset(path)?;
                create_response(StatusCode::OK, content_type, content)
            }
        };
        response.headers_mut().extend([
            (
                header::CONTENT_SECURITY_POLICY,
                HeaderValue::from_static(CONTENT_SECURITY_POLICY),
            ),
            (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
        ]);
        Some(response)
    }

    /// Returns `None` if the cluster file has no such `site`.
    async fn get_overview(&self, context: &NodeContext, site: &str) -> io::Result<Option<Bytes>> {
        let last_poll = (self.last_polls.borrow_mut().entry(site.into()).or_default()).clone();
        let mut last_poll = last_poll.lock_owned().await;
        if let Some(poll) = &*last_poll
            && poll.end_time.elapsed() < CACHE_LIFETIME
        {
            return Ok(Some(poll.json.clone()));
        }
        let client = AdminClient::for_node(&context.local).with_timeout(NODE_TIMEOUT);
        let (config_path, initial_config) = (context.config_path.clone(), context.config.clone());
        let name = site.to_owned();
        // Polling hundreds of nodes takes too much CPU time for the thread that renews leases.
        let task = tokio::task::spawn_blocking(move || {
            // Nodes and sites join without a restart of the controllers.
            let view =
                (ClusterConfig::load(&config_path).unwrap_or(initial_config)).select_site(&name);
            if view.nodes.is_empty() {
                return io::Result::Ok(None);
            }
            let poll = create_runtime()?.block_on(poll_site(&client, &view, last_poll.take()));
            Ok(Some(last_poll.insert(poll).json.clone()))
        });
        let json = task.await??;
        if json.is_none() {
            self.last_polls.borrow_mut().remove(site);
        }
        Ok(json)
    }
}

async fn poll_site(
    client: &AdminClient,
    view: &ClusterConfig,
    mut previous: Option<ClusterPoll>,
) -> ClusterPoll {
    let nodes = &view.nodes;
    let refresh_saved_results = async {
        match previous.as_ref().map(|poll| &poll.saved_results) {
            Some(cached @ (time, _)) if time.elapsed() < RESULT_SAMPLE_LIFETIME => cached.clone(),
            _ => (
                Instant::now(),
                SavedResults::sample_cluster(client, nodes).await,
            ),
        }
    };
    let ((responses, sample_time), saved_results) = tokio::join!(
        poll_nodes_with_time(client, nodes, STATUS_PATH),
        refresh_saved_results
    );
    let mut edge_failures = (previous.as_mut()).map_or_else(BTreeMap::new, |poll| {
        std::mem::take(&mut poll.edge_failures)
    });
    let silent_edge_failures = update_edge_failures(&mut edge_failures, &responses);
    let overview = Overview::with_earlier_failures(&responses, silent_edge_failures);
    let (mut interval, mut history) = (None, History::default());
    if let Some(poll) = previous.filter(|poll| sample_time - poll.sample_time < MAX_WINDOW) {
        let duration = sample_time - poll.sample_time;
        let interval = interval.insert(Interval::new(
            duration,
            &poll.statuses,
            &responses,
            &overview.function_versions,
        ));
        history = poll.history;
        history.add_interval(duration, std::mem::take(&mut interval.traffic));
    }
    let body = OverviewBody {
        site: view.get_site(),
        sites: view.list_sites(),
        overview,
        interval,
        recent_traffic: history.summarize_versions(),
        saved_results: saved_results.1.clone(),
    };
    ClusterPoll {
        sample_time,
        end_time: Instant::now(),
        statuses: responses
            .into_iter()
            .filter_map(|(node, response)| Some((node.name.clone(), response.ok()?)))
            .collect(),
        edge_failures,
        history,
        saved_results,
        json: serde_json::to_vec(&body)
            .expect("an overview has only text keys")
            .into(),
    }
}

/// Returns the failures that the edge routers which do not answer have reported earlier.
fn update_edge_failures(
    edge_failures: &mut BTreeMap<String, Vec<RequestRecord>>,
    responses: &[StatusResponse<'_>],
) -> Vec<RequestRecord> {
    let (mut previous, mut silent_edge_failures) = (std::mem::take(edge_failures), Vec::new());
    for (node, response) in responses {
        let failures = match response.as_ref().map(|status| &status.detail) {
            Ok(RoleStatus::Router(router)) => router.recent_failures.clone(),
            Ok(_) => continue,
            Err(_) => {
                let failures = previous.remove(&node.name).unwrap_or_default();
                silent_edge_failures.extend_from_slice(&failures);
                failures
            }
        };
        edge_failures.insert(node.name.clone(), failures);
    }
    silent_edge_failures
}

/// Returns the content type and the content of the file at `path`.
fn find_asset(path: &str) -> Option<(&'static str, &'static str)> {
    let script = match path {
        "/" => return Some(("text/html", include_str!("../../dashboard/index.html"))),
        "/dashboard/style.css" => {
            return Some(("text/css", include_str!("../../dashboard/style.css")));
        }
        "/dashboard/chart.js" => include_str!("../../dashboard/chart.js"),
        "/dashboard/dom.js" => include_str!("../../dashboard/dom.js"),
        "/dashboard/edges.js" => include_str!("../../dashboard/edges.js"),
        "/dashboard/format.js" => include_str!("../../dashboard/format.js"),
        "/dashboard/functions.js" => include_str!("../../dashboard/functions.js"),
        "/dashboard/main.js" => include_str!("../../dashboard/main.js"),
        "/dashboard/nodes.js" => include_str!("../../dashboard/nodes.js"),
        "/dashboard/sites.js" => include_str!("../../dashboard/sites.js"),
        "/dashboard/summary.js" => include_str!("../../dashboard/summary.js"),
        "/dashboard/tables.js" => include_str!("../../dashboard/tables.js"),
        _ => return None,
    };
    Some(("text/javascript", script))
}
