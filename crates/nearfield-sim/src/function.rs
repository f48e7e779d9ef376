//! The simulated functions. Their parameters prescribe their behaviour.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use nearfield_checker::{IdentityId, ResultRecord, hash_bytes};
use nearfield_client::{Blob, Request};
use nearfield_executor::{Execution, ExecutionResult};
use nearfield_membership::FunctionVersion;
use nearfield_membership::function::{FunctionClass, FunctionConfig, FunctionKind, ProgressMode};
use nearfield_wire::canonical::Value;
use nearfield_wire::{Key, compute_sha256};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::json;

use crate::scenario::choose_value;
use crate::timeline::Timeline;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retentions {
    pub results: Duration,
    pub errors: Duration,
}

impl Retentions {
    pub fn from_version(version: &FunctionVersion) -> Option<Self> {
        Some(Self {
            results: version.retention?,
            errors: version.error_retention?,
        })
    }
}

pub const IMAGE_BYTES: usize = 64 << 10;

pub const FUNCTION_NAMES: [&str; 3] = ["/simulated/short", "/simulated/long", "/simulated/other"];
pub const SHORT_FUNCTION_INDEX: u16 = 0;
pub const LONG_FUNCTION_INDEX: u16 = 1;
/// Another function of the short class. Its workers may accept batches.
pub const OTHER_FUNCTION_INDEX: u16 = 2;
pub const FUNCTION_VERSION: &str = "1";
/// The function that is declared in each of `VERSIONS`.
pub const VERSIONED_FUNCTION: &str = "/simulated/versioned";
pub const VERSIONS: [&str; 2] = ["1", "2"];
/// The function with short retentions, which only some scenarios declare.
pub const EXPIRING_FUNCTION: &str = "/simulated/expiring";
const PROGRESS_PERIOD: Duration = Duration::from_millis(400);
/// A result starts with the parameters' digest, the function's index and the execution ID.
const RESULT_HEADER_BYTES: usize = 32 + 2 + 8;
const ERROR_PREFIX: &str = "error of execution ";

pub fn list_functions(retentions: Option<Retentions>) -> Vec<FunctionConfig> {
    let declare_function = |name: &str, class| FunctionConfig {
        class,
        progress: ProgressMode::Reported,
        blobs: vec!["image".into()],
        // An identity has one outcome in the history.
        error_retention: Some(FunctionConfig::FOREVER),
        // No run is long enough to expire an outcome.
        retention: (class == FunctionClass::Long).then_some(Duration::from_hours(96)),
        ..FunctionConfig::new(
            name.parse().expect("the name is valid"),
            FUNCTION_VERSION,
            FunctionKind::Worker,
        )
    };
    let declare_version = |version: &str| FunctionConfig {
        version: version.into(),
        ..declare_function(VERSIONED_FUNCTION, FunctionClass::Short)
    };
    let expiring_function = retentions.map(|retentions| FunctionConfig {
        retention: Some(retentions.results),
        error_retention: Some(retentions.errors),
        ..declare_function(EXPIRING_FUNCTION, FunctionClass::Short)
    });
    let functions = [
        declare_function(FUNCTION_NAMES[0], FunctionClass::Short),
        declare_function(FUNCTION_NAMES[1], FunctionClass::Long),
        FunctionConfig {
            max_batch_size: 4,
            ..declare_function(FUNCTION_NAMES[2], FunctionClass::Short)
        },
        declare_version(VERSIONS[0]),
        declare_version(VERSIONS[1]),
    ];
    functions.into_iter().chain(expiring_function).collect()
}

/// Draws the request with the unique `serial_number`. Returns it with its function's index.
pub fn generate_request(
    timeline: &mut Timeline,
    serial_number: usize,
    crashes_node: bool,
    blob: Option<Blob>,
) -> (Request, u16) {
    let functions = [
        SHORT_FUNCTION_INDEX,
        SHORT_FUNCTION_INDEX,
        OTHER_FUNCTION_INDEX,
        LONG_FUNCTION_INDEX,
    ];
    let function = choose_value(&mut timeline.rng, &functions);
    let is_long = function == LONG_FUNCTION_INDEX;
    let runtime = timeline.draw_duration(if is_long { 0.1..=25.0 } else { 0.001..=0.3 });
    let request = generate_request_with_runtime(
        &mut timeline.rng,
        serial_number,
        function,
        runtime,
        true,
        crashes_node,
        blob,
    );
    (request, function)
}

/// Draws a request without blobs, which usually ends in a small result within a round of faults.
pub fn generate_small_request(
    timeline: &mut Timeline,
    serial_number: usize,
    long_probability: f64,
) -> (Request, u16) {
    let is_long = timeline.rng.random_bool(long_probability);
    let max_seconds = choose_value(&mut timeline.rng, &[0.04, 0.04, 0.04, 1.0, 4.0, 25.0]);
    let runtime = timeline.draw_duration(0.001..=max_seconds);
    let ending = if timeline.rng.random_ratio(1, 12) {
        "error"
    } else {
        "result"
    };
    let function = is_long.into();
    (
        build_plain_request(function, serial_number, runtime, ending),
        function,
    )
}

fn build_params(serial_number: usize, runtime: Duration, ending: &str) -> serde_json::Value {
    json!({
        "serial_number": serial_number,
        "runtime_us": runtime.as_micros() as u64,
        "stall_us": 0,
        "result_bytes": 64,
        "ending": ending,
        "image": [],
    })
}

/// Builds a request without blobs for the function with the index `function`.
pub fn build_plain_request(
    function: u16,
    serial_number: usize,
    runtime: Duration,
    ending: &str,
) -> Request {
    let params = build_params(serial_number, runtime, ending);
    Request::new(FUNCTION_NAMES[usize::from(function)], params.to_string())
        .expect("the request is valid")
}

/// Builds a request with four chunks of 16 KiB, which no other request names.
pub fn build_image_request(serial_number: usize, runtime: Duration) -> Request {
    let chunks = [0, 1, 2, 3].map(|index| {
        let pattern = (4 * serial_number as u64 + index).to_le_bytes();
        Blob::new(pattern.repeat((16 << 10) / pattern.len())).expect("the blob is small")
    });
    let mut params = build_params(serial_number, runtime, "result");
    params["image"] = chunks.iter().map(Blob::to_hex_digest).collect();
    Request::new(
        FUNCTION_NAMES[usize::from(SHORT_FUNCTION_INDEX)],
        params.to_string(),
    )
    .and_then(|request| chunks.into_iter().try_fold(request, Request::with_blob))
    .expect("the request is valid")
}

/// Builds a request of 20 ms that names the blobs `digests`, and supplies none of them.
pub fn build_stage_request(
    function: u16,
    serial_number: usize,
    digests: Vec<String>,
    result_bytes: usize,
) -> Request {
    let mut params = build_params(serial_number, Duration::from_millis(20), "result");
    params["image"] = digests.into();
    params["result_bytes"] = result_bytes.into();
    Request::new(FUNCTION_NAMES[usize::from(function)], params.to_string())
        .expect("the request is valid")
}

/// Sometimes returns one of a few blobs, so that different identities share transfers.
fn generate_shared_blob(rng: &mut SmallRng) -> Option<Blob> {
    rng.random_ratio(1, 8).then(|| {
        let (byte, length) = choose_value(rng, &[(0, 1), (1, 300), (2, 300), (3, 70_000)]);
        Blob::new(vec![byte; length]).expect("the blob is small")
    })
}

/// The request attaches `blob`, or without one sometimes a shared blob.
pub fn generate_request_with_runtime(
    rng: &mut SmallRng,
    serial_number: usize,
    function: u16,
    runtime: Duration,
    may_stall: bool,
    crashes_node: bool,
    blob: Option<Blob>,
) -> Request {
    let blob = blob.or_else(|| generate_shared_blob(rng));
    let params = json!({
        "serial_number": serial_number,
        "runtime_us": runtime.as_micros() as u64,
        "stall_us": if may_stall && rng.random_ratio(1, 25) { 4_000_000 } else { 0 },
        "result_bytes": if rng.random_ratio(1, 12) { choose_value(rng, &[9_000, 33_000, 70_000]) } else { 64 },
        "ending": if crashes_node { "crash" } else if rng.random_ratio(1, 12) { "error" } else { "result" },
        "padding": "x".repeat(if rng.random_ratio(1, 8) { 4_200 } else { 0 }),
        "image": Vec::from_iter(blob.iter().map(Blob::to_hex_digest)),
    });
    let request = Request::new(FUNCTION_NAMES[usize::from(function)], params.to_string())
        .and_then(|request| blob.into_iter().try_fold(request, Request::with_blob));
    request.expect("the request is valid")
}

pub fn build_versioned_request(serial_number: usize) -> Request {
    build_request(VERSIONED_FUNCTION, serial_number, Duration::from_millis(20))
}

/// Builds a request without blobs, which succeeds.
pub fn build_request(function: &str, serial_number: usize, runtime: Duration) -> Request {
    let params = build_params(serial_number, runtime, "result");
    Request::new(function, params.to_string()).expect("the request is valid")
}

pub fn build_expiring_request(serial_number: usize, ending: &str) -> Request {
    let params = build_params(serial_number, Duration::from_millis(20), ending);
    Request::new(EXPIRING_FUNCTION, params.to_string()).expect("the request is valid")
}

/// Returns the version of `VERSIONED_FUNCTION` that computed `content`.
pub fn parse_version(content: &[u8]) -> &'static str {
    VERSIONS[usize::from(content[32]) - FUNCTION_NAMES.len()]
}

fn get_field<'a>(params: &'a [u8], name: &str) -> Value<'a> {
    let params = Value::parse(params).expect("a function receives canonical parameters");
    params.get(name).expect("every request has every field")
}

fn get_number(params: &[u8], name: &str) -> u64 {
    get_field(params, name)
        .as_u64()
        .expect("the field is a number")
}

/// Whether the function stops reporting progress for longer than the progress timeout.
pub fn has_stall(request: &Request) -> bool {
    get_number(request.get_canonical_params(), "stall_us") > 0
}

pub fn ends_in_error(request: &Request) -> bool {
    get_field(request.get_canonical_params(), "ending").as_str() == Some("error")
}

pub enum Step {
    /// Report progress, and continue after this delay.
    Progress(Duration),
    Finish(ExecutionResult),
    CrashNode,
}

pub struct RunningFunction {
    /// Computed from the bytes that the function received.
    pub identity: IdentityId,
    pub key: Key,
    pub execution_id: u64,
    /// The function stops at its next step, unless that is its last.
    pub is_cancelled: bool,
    /// Replaces the ending that the parameters prescribe.
    failure: Option<ExecutionResult>,
    params: Bytes,
    remaining_runtime: Duration,
    remaining_stall: Duration,
}

impl RunningFunction {
    pub fn new(execution: &Execution, execution_id: u64) -> Self {
        let params = execution.params.clone();
        let expected_blobs = get_field(&params, "image")
            .as_array()
            .expect("the field is an array");
        let digests = execution.blobs.iter().map(|(_, content)| {
            Blob::new(content.to_contiguous())
                .ok()
                .map(|blob| blob.to_hex_digest())
        });
        assert!(
            BTreeSet::from_iter(digests)
                == expected_blobs
                    .map(|digest| digest.as_str().map(String::from))
                    .collect(),
            "P1: a function received other blobs than its parameters name"
        );
        Self {
            identity: IdentityId {
                params_sha256: compute_sha256(&params),
                function: execution.function_index as u16,
            },
            execution_id,
            key: execution.identity.compute_key(),
            is_cancelled: false,
            failure: None,
            remaining_runtime: Duration::from_micros(get_number(&params, "runtime_us")),
            remaining_stall: Duration::from_micros(get_number(&params, "stall_us")),
            params,
        }
    }

    /// The function's next step is its last.
    pub fn kill(&mut self) {
        self.remaining_runtime = Duration::ZERO;
        self.fail_with(ExecutionResult::Crashed("killed by its node".into()));
    }

    pub fn fail_with(&mut self, ending: ExecutionResult) {
        self.remaining_stall = Duration::ZERO;
        if matches!(ending, ExecutionResult::NotStarted(_)) {
            self.remaining_runtime = Duration::ZERO;
        }
        self.failure = Some(ending);
    }

    pub fn advance(&mut self) -> Step {
        let slice = self.remaining_runtime.min(PROGRESS_PERIOD);
        self.remaining_runtime -= slice;
        let delay = if slice.is_zero() {
            std::mem::take(&mut self.remaining_stall)
        } else {
            slice
        };
        if !delay.is_zero() {
            return match self.is_cancelled {
                true => Step::Finish(ExecutionResult::Cancelled),
                false => Step::Progress(delay),
            };
        }
        if let Some(ending) = self.failure.take() {
            return Step::Finish(ending);
        }
        Step::Finish(match get_field(&self.params, "ending").as_str() {
            Some("crash") => return Step::CrashNode,
            Some("error") => ExecutionResult::Error(format!("{ERROR_PREFIX}{}", self.execution_id)),
            _ => ExecutionResult::Result(
                build_result(self.identity, self.execution_id, &self.params).into(),
            ),
        })
    }
}

/// The header repeats, so that a result spliced from two executions is detected.
fn build_result(identity: IdentityId, execution_id: u64, params: &[u8]) -> Vec<u8> {
    let header = [
        &identity.params_sha256[..],
        &identity.function.to_le_bytes(),
        &execution_id.to_le_bytes(),
    ]
    .concat();
    header.repeat((get_number(params, "result_bytes") as usize).div_ceil(RESULT_HEADER_BYTES))
}

pub fn parse_execution_id(content: &[u8]) -> u64 {
    content.last_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// Returns `None` unless `message` is a function's error.
pub fn parse_error_execution_id(message: &str) -> Option<u64> {
    message.split_once(ERROR_PREFIX)?.1.parse().ok()
}

/// Describes the `content` that a device received for `request`.
pub fn parse_result(identity: IdentityId, request: &Request, content: &[u8]) -> ResultRecord {
    let execution_id = parse_execution_id(content);
    ResultRecord {
        params_sha256: content.first_chunk().copied().unwrap_or_default(),
        is_answer_correct: content
            == build_result(identity, execution_id, request.get_canonical_params()),
        execution_id,
        content_hash: execution_id,
        version_hash: 0,
    }
}

/// Describes a function's error as a result, because P1 and P3 apply to every saved outcome.
pub fn parse_error(identity: IdentityId, message: &str) -> ResultRecord {
    let execution_id = parse_error_execution_id(message);
    ResultRecord {
        params_sha256: identity.params_sha256,
        is_answer_correct: execution_id.is_some(),
        execution_id: execution_id.unwrap_or(0),
        content_hash: hash_bytes(message.as_bytes()),
        version_hash: 0,
    }
}
