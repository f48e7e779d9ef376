//! Serves the dashboard's files and its data. Nodes are polled only on a browser's request.

use std::time::{Duration, Instant};

use hyper::body::Bytes;
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode};
use nearfield_server::http::{Request, Response, create_response};
use nearfield_server::{AdminClient, NodeContext};
use serde::Serialize;
use tokio::sync::Mutex;

use crate::interval::Interval;
use crate::overview::Overview;
use crate::poll_nodes;
use crate::status::{NodeStatus, STATUS_PATH};

const OVERVIEW_PATH: &str = "/v1/overview";
/// Viewers share a poll that ended less than this long ago.
const CACHE_LIFETIME: Duration = Duration::from_millis(1500);
/// Rates over a longer interval would not describe the present.
const MAX_INTERVAL: Duration = Duration::from_secs(15);
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

#[derive(Default)]
pub struct Dashboard {
    /// Locked during a poll, so that concurrent viewers wait for it.
    last_poll: Mutex<Option<ClusterPoll>>,
}

struct ClusterPoll {
    start_time: Instant,
    end_time: Instant,
    statuses: Vec<Option<NodeStatus>>,
    json: Bytes,
}

#[derive(Serialize)]
struct OverviewBody {
    #[serde(flatten)]
    overview: Overview,
    interval: Option<Interval>,
}

impl Dashboard {
    /// Answers `/`, `/dashboard/*` and `/v1/overview`. Returns `None` for other requests.
    pub async fn handle_request(
        &self,
        request: &Request,
        context: &NodeContext,
    ) -> Option<Response> {
        if request.method() != Method::GET {
            return None;
        }
        let mut response = match request.uri().path() {
            OVERVIEW_PATH => create_response(
                StatusCode::OK,
                "application/json",
                self.get_overview(request, context).await,
            ),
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

    async fn get_overview(&self, request: &Request, context: &NodeContext) -> Bytes {
        let mut last_poll = self.last_poll.lock().await;
        if let Some(poll) = &*last_poll
            && poll.end_time.elapsed() < CACHE_LIFETIME
        {
            return poll.json.clone();
        }
        let start_time = Instant::now();
        let client = AdminClient::for_caller(context, request).with_timeout(NODE_TIMEOUT);
        let responses = poll_nodes(&client, &context.config.nodes, STATUS_PATH).await;
        let interval = last_poll
            .as_ref()
            .filter(|poll| start_time - poll.start_time < MAX_INTERVAL)
            .map(|poll| Interval::new(start_time - poll.start_time, &poll.statuses, &responses));
        let body = OverviewBody {
            overview: Overview::new(&responses),
            interval,
        };
        let json = Bytes::from(serde_json::to_vec(&body).expect("an overview has only text keys"));
        let statuses = responses
            .into_iter()
            .map(|(_, response)| response.ok())
            .collect();
        *last_poll = Some(ClusterPoll {
            start_time,
            end_time: Instant::now(),
            statuses,
            json: json.clone(),
        });
        json
    }
}

/// Returns the content type and the content of the file at `path`.
fn find_asset(path: &str) -> Option<(&'static str, &'static str)> {
    let script = match path {
        "/" => return Some(("text/html", include_str!("../dashboard/index.html"))),
        "/dashboard/style.css" => {
            return Some(("text/css", include_str!("../dashboard/style.css")));
        }
        "/dashboard/chart.js" => include_str!("../dashboard/chart.js"),
        "/dashboard/dom.js" => include_str!("../dashboard/dom.js"),
        "/dashboard/format.js" => include_str!("../dashboard/format.js"),
        "/dashboard/main.js" => include_str!("../dashboard/main.js"),
        "/dashboard/nodes.js" => include_str!("../dashboard/nodes.js"),
        "/dashboard/summary.js" => include_str!("../dashboard/summary.js"),
        "/dashboard/tables.js" => include_str!("../dashboard/tables.js"),
        _ => return None,
    };
    Some(("text/javascript", script))
}
