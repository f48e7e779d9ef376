//! The query and response of `GET /v1/failures`, which every edge router serves.

use serde::{Deserialize, Serialize};

pub const FAILURES_PATH: &str = "/v1/failures";
pub const DEFAULT_FAILURE_LIMIT: u16 = 100;

/// One busy refusal or failure notice that a device was sent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FailureRecord {
    pub unix_ms: i64,
    /// The name in the device's credential, or its socket address.
    pub device: String,
    pub function: String,
    /// `None` when the request was refused before its parameters were canonicalized.
    pub params_sha256: Option<String>,
    pub code: String,
    pub message: String,
    /// The node that failed or refused.
    pub node: String,
    /// The edge router that replied.
    pub edge: String,
    /// Failures of this device since its previous record that the log left out to bound its size.
    pub omitted_count: u64,
}

/// Selects the newest `limit` matching records. The response lists them oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FailureQuery {
    /// A device name, or an IP address to match each of its connections.
    pub device: Option<String>,
    pub code: Option<String>,
    pub since_unix_ms: Option<i64>,
    pub until_unix_ms: Option<i64>,
    pub limit: Option<u16>,
}

impl FailureQuery {
    pub fn get_limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_FAILURE_LIMIT).into()
    }

    pub fn matches_record(&self, record: &FailureRecord) -> bool {
        let host = nearfield_config::split_address(&record.device).map(|(host, _)| host);
        self.device
            .as_deref()
            .is_none_or(|device| device == record.device || Some(device) == host)
            && self.code.as_ref().is_none_or(|code| *code == record.code)
            && self
                .since_unix_ms
                .is_none_or(|since| since <= record.unix_ms)
            && self
                .until_unix_ms
                .is_none_or(|until| record.unix_ms <= until)
    }
}

/// Reads the wall clock.
pub fn read_unix_ms() -> i64 {
    jiff::Timestamp::now().as_millisecond()
}
