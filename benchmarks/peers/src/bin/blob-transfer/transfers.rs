//! Back-to-back calls that each move new content of one size.

use std::fmt;
use std::ops::AddAssign;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use nearfield_client::{Blob, Client, Request};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_PARAMS_BYTES};
use serde_json::json;
use tokio::runtime::Builder;

use crate::content::{get_content, update_checksum};
use crate::http::HttpConnection;
use crate::worker::{BUILT_IN_FUNCTION, FUNCTION, describe_inputs};

const PREPARATION_THREAD_COUNT: usize = 8;
const MANIFEST_ROW: &str =
    r#"{"id":"NRHU0000017","weight_kg":21400,"departure":"2027-01-09T04:00Z"}"#;

#[derive(Clone, Copy, ValueEnum)]
pub enum TransferKind {
    /// A blob that reaches the compute node. Every other kind also passes through a worker
    NdnUpload,
    NdnBlob,
    HttpBlob,
    NdnParams,
    HttpParams,
    NdnResult,
    HttpResult,
}

impl TransferKind {
    pub fn get_max_size(self) -> usize {
        match self {
            Self::NdnParams | Self::HttpParams => MAX_PARAMS_BYTES,
            _ => MAX_BLOB_BYTES,
        }
    }

    /// A phase ends early if its transfers exceed this rate.
    fn get_max_bytes_per_second(self) -> f64 {
        match self {
            Self::NdnParams | Self::HttpParams => 2e8,
            _ => 1.6e9,
        }
    }
}

impl fmt::Display for TransferKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = self.to_possible_value().expect("no variant is skipped");
        formatter.pad(value.get_name())
    }
}

/// Bytes over the time of whole calls, from submitting a request to having its result.
#[derive(Default)]
pub struct Throughput {
    byte_count: usize,
    duration: Duration,
}

impl Throughput {
    pub fn get_megabytes_per_second(&self) -> f64 {
        self.byte_count as f64 / self.duration.as_secs_f64() / 1e6
    }
}

impl AddAssign for Throughput {
    fn add_assign(&mut self, other: Self) {
        self.byte_count += other.byte_count;
        self.duration += other.duration;
    }
}

enum PreparedRequest {
    Ndn(Request),
    Http {
        params: String,
        blob: Option<&'static [u8]>,
    },
}

struct PreparedCall {
    request: PreparedRequest,
    expected_result: Bytes,
}

pub struct TransferLoad {
    kind: TransferKind,
    size: usize,
    client: Client,
    connection: HttpConnection,
    calls: Vec<PreparedCall>,
    next_index: usize,
}

impl TransferLoad {
    pub fn new(
        kind: TransferKind,
        size: usize,
        client: Client,
        http_address: &str,
    ) -> Result<Self> {
        Ok(Self {
            kind,
            size,
            client,
            connection: HttpConnection::connect(http_address)?,
            calls: Vec::new(),
            next_index: 0,
        })
    }

    /// Builds and hashes enough requests for `duration`, so that the transfers have no gaps.
    pub fn prepare_calls(&mut self, duration: Duration) -> Result<()> {
        let (kind, size) = (self.kind, self.size);
        let byte_count = (kind.get_max_bytes_per_second() * duration.as_secs_f64()) as usize;
        let call_count = byte_count.div_ceil(size.max(100_000));
        let indexes = self.next_index..self.next_index + call_count - self.calls.len();
        self.next_index = indexes.end;
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..PREPARATION_THREAD_COUNT).map(|offset| {
                let indexes = (indexes.clone().skip(offset)).step_by(PREPARATION_THREAD_COUNT);
                let calls = indexes.map(move |index| prepare_call(kind, size, index));
                scope.spawn(|| calls.collect::<Result<Vec<_>>>())
            }));
            for thread in threads {
                let calls = thread.join().expect("`prepare_call` does not panic")?;
                self.calls.extend(calls);
            }
            Ok(())
        })
    }

    /// Makes one call after another for `duration`, and checks every result.
    pub fn run_calls(&mut self, duration: Duration) -> Result<Throughput> {
        let runtime = Builder::new_current_thread().build()?;
        let mut throughput = Throughput::default();
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline
            && let Some(call) = self.calls.pop()
        {
            let start = Instant::now();
            let result: &[u8] = match call.request {
                PreparedRequest::Ndn(request) => {
                    &runtime.block_on(self.client.call(request))?.content
                }
                PreparedRequest::Http { ref params, blob } => {
                    self.connection.call_function(params.as_bytes(), blob)?
                }
            };
            throughput += Throughput {
                byte_count: self.size,
                duration: start.elapsed(),
            };
            let is_expected = match self.kind {
                // The rest of a built-in function's result is random.
                TransferKind::NdnUpload => result.starts_with(&call.expected_result),
                _ => result == call.expected_result,
            };
            ensure!(is_expected, "wrong {} result", self.kind);
        }
        Ok(throughput)
    }
}

fn prepare_upload(content: &'static [u8]) -> Result<PreparedCall> {
    let blob = Blob::new(content)?;
    let params = json!({"image": blob.to_hex_digest()});
    let request = Request::new(BUILT_IN_FUNCTION, params.to_string())?.with_blob(blob)?;
    let digest = hex::encode(request.get_params_sha256());
    Ok(PreparedCall {
        request: PreparedRequest::Ndn(request),
        expected_result: format!(r#"{{"params_sha256":"{digest}""#).into(),
    })
}

fn prepare_call(kind: TransferKind, size: usize, index: usize) -> Result<PreparedCall> {
    use TransferKind::*;
    let content = get_content(index, size);
    let (params, blob, expected_result) = match kind {
        NdnUpload => return prepare_upload(content),
        NdnBlob | HttpBlob => {
            let blob = Blob::new(content)?;
            let params = json!({"index": index, "image": blob.to_hex_digest()});
            let result = describe_inputs(index, 0, update_checksum(0, content));
            (params.to_string(), Some(blob), result.into())
        }
        NdnParams | HttpParams => {
            let rows = vec![MANIFEST_ROW; (size / (MANIFEST_ROW.len() + 1)).saturating_sub(1)];
            let params = format!(r#"{{"index":{index},"rows":[{}]}}"#, rows.join(","));
            (params, None, describe_inputs(index, rows.len(), 0).into())
        }
        NdnResult | HttpResult => {
            let params = json!({"index": index, "result_bytes": size});
            (params.to_string(), None, content.into())
        }
    };
    let request = match kind {
        NdnUpload | NdnBlob | NdnParams | NdnResult => {
            let request = Request::new(FUNCTION, params)?;
            PreparedRequest::Ndn(blob.into_iter().try_fold(request, Request::with_blob)?)
        }
        HttpBlob | HttpParams | HttpResult => PreparedRequest::Http {
            params,
            blob: blob.map(|_| content),
        },
    };
    Ok(PreparedCall {
        request,
        expected_result,
    })
}
