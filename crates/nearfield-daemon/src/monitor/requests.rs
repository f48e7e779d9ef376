//! The query and response of `GET /v1/requests` and `GET /v1/failures`, which every edge router
//! serves.

use futures_util::{StreamExt, stream};
use nearfield_transport::AdminClient;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{ErrorCode, Stage, StageTimes};
use serde::{Deserialize, Serialize};

use super::polling::MAX_CONCURRENT_REQUESTS;

pub const REQUESTS_PATH: &str = "/v1/requests";
pub const FAILURES_PATH: &str = "/v1/failures";
pub const DEFAULT_RECORD_LIMIT: u16 = 100;
pub(crate) const MAX_MESSAGE_BYTES: usize = 4096;
/// The `code` of a record whose reply was a result.
pub const RESULT_CODE: &str = "result";

/// One reply that a device was sent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RequestRecord {
    pub unix_ms: i64,
    /// The name in the device's credential, or its socket address.
    pub device: String,
    pub function: String,
    /// Empty when `params_sha256` is `None`.
    pub version: String,
    /// `None` when the request was refused before its parameters were canonicalized.
    pub params_sha256: Option<String>,
    /// [`RESULT_CODE`], an error code, or the state in the reply to a submit, lookup or cancel.
    pub code: String,
    pub message: String,
    /// The node that ran the function, had the result, failed or refused.
    pub node: String,
    /// The edge router that replied.
    pub edge: String,
    pub latency_us: u64,
    /// For a result: `run`, `merged`, `stored` or `cached`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stage_us: Option<StageMicroseconds>,
    /// From the request's W3C `traceparent`, in hexadecimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace_id: Option<String>,
    /// Failures of this device since its previous record that the log left out to bound its size.
    pub omitted_count: u64,
}

impl RequestRecord {
    pub fn is_refusal(&self) -> bool {
        self.code == ErrorCode::Busy.as_str()
    }
}

/// The time of a result's execution in each [`Stage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StageMicroseconds {
    pub upload: u64,
    pub queue: u64,
    pub claim: u64,
    pub run: u64,
    pub store: u64,
}

impl From<StageTimes> for StageMicroseconds {
    fn from(times: StageTimes) -> Self {
        let [upload, queue, claim, run, store] =
            Stage::ALL.map(|stage| times.get_duration(stage).as_micros() as u64);
        Self {
            upload,
            queue,
            claim,
            run,
            store,
        }
    }
}

/// Selects the newest `limit` matching records. The response lists them oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestQuery {
    /// A device name, or an IP address to match each of its connections.
    pub device: Option<String>,
    pub function: Option<String>,
    /// A prefix of the digest.
    pub params_sha256: Option<String>,
    pub trace_id: Option<String>,
    pub code: Option<String>,
    pub since_unix_ms: Option<i64>,
    pub until_unix_ms: Option<i64>,
    pub limit: Option<u16>,
}

impl RequestQuery {
    pub fn get_limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_RECORD_LIMIT).into()
    }

    /// Returns a text that some field of every matching record contains, preferring a rare one.
    pub fn find_required_text(&self) -> Option<&str> {
        let filters = [
            &self.trace_id,
            &self.params_sha256,
            &self.device,
            &self.function,
            &self.code,
        ];
        filters.into_iter().find_map(Option::as_deref)
    }

    /// Returns whether the query's period overlaps the one from `start_unix_ms` to `end_unix_ms`.
    pub fn overlaps_period(&self, start_unix_ms: i64, end_unix_ms: i64) -> bool {
        self.since_unix_ms.is_none_or(|since| since <= end_unix_ms)
            && (self.until_unix_ms).is_none_or(|until| start_unix_ms <= until)
    }

    pub fn matches_record(&self, record: &RequestRecord) -> bool {
        let host = nearfield_wire::config::split_address(&record.device).map(|(host, _)| host);
        let digest = record.params_sha256.as_deref().unwrap_or_default();
        (self.device.as_deref()).is_none_or(|name| name == record.device || Some(name) == host)
            && (self.function.as_ref()).is_none_or(|function| *function == record.function)
            && (self.params_sha256.as_ref()).is_none_or(|prefix| digest.starts_with(prefix))
            && (self.trace_id.is_none() || self.trace_id == record.trace_id)
            && self.code.as_ref().is_none_or(|code| *code == record.code)
            && self.overlaps_period(record.unix_ms, record.unix_ms)
    }

    /// Orders `records` by time and keeps the newest that the limit allows.
    pub fn keep_newest_records(&self, records: &mut Vec<RequestRecord>) {
        records.sort_by_key(|record| record.unix_ms);
        records.drain(..records.len().saturating_sub(self.get_limit()));
    }
}

/// Reads the wall clock.
pub fn read_unix_ms() -> i64 {
    jiff::Timestamp::now().as_millisecond()
}

/// Returns whether the log of one of `edges` has a reply to `device`.
pub async fn has_logged_device<'a>(
    client: &AdminClient,
    edges: impl IntoIterator<Item = &'a NodeConfig>,
    device: &str,
) -> anyhow::Result<bool> {
    let query = RequestQuery {
        device: Some(device.into()),
        limit: Some(1),
        ..RequestQuery::default()
    };
    let path = format!("{REQUESTS_PATH}?{}", serde_urlencoded::to_string(&query)?);
    let mut responses = stream::iter(edges)
        .map(|edge| client.get_json::<Vec<RequestRecord>>(edge, &path))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS);
    while let Some(response) = responses.next().await {
        if response.is_ok_and(|records| !records.is_empty()) {
            return Ok(true);
        }
    }
    Ok(false)
}
