//! The records of a history. Every `_us` time is in microseconds on one clock: Unix time for a real
//! cluster, simulated time in the simulator.

use std::hash::{DefaultHasher, Hasher};

use nearfield_wire::ErrorCode;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Everything that was observed during a run, in any order.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Function names, indexed by [`IdentityId::function`].
    pub functions: Vec<String>,
    pub requests: Vec<RequestRecord>,
    /// Every execution of the requested identities, or `None` if the logs are unavailable.
    pub executions: Option<Vec<ExecutionRecord>>,
    /// The compute processes that exited. Any other process counts as alive throughout.
    pub exits: Vec<ProcessExit>,
}

/// A function and its parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdentityId {
    /// SHA-256 of the bare canonical parameters.
    #[serde(with = "digest")]
    pub params_sha256: [u8; 32],
    /// Index into [`History::functions`].
    pub function: u16,
}

/// One request, as its device saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub identity: IdentityId,
    pub device: u32,
    /// When the workload scheduled the request. Latency runs from here.
    pub scheduled_us: u64,
    pub sent_us: u64,
    pub deadline_us: u64,
    /// The workload requested this identity earlier, possibly from another load machine.
    pub is_repeat: bool,
    /// When the execution last advanced, as far as the device knows; at least `sent_us`.
    pub last_progress_us: u64,
    /// The longest interval between the send, consecutive progress reports and the reply.
    pub longest_silence_us: u32,
    /// The first reply.
    pub reply: Option<ReplyRecord>,
    pub duplicate_reply_count: u8,
    /// Results that reached the device with another request's identity and were rejected there.
    pub rejected_result_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplyRecord {
    pub received_us: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Result(ResultRecord),
    /// A busy refusal or a failure notice.
    Failure(ErrorCode),
}

/// What a result's content says about its own origin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultRecord {
    /// The digest that the function computed from the bytes that it received.
    #[serde(with = "digest")]
    pub params_sha256: [u8; 32],
    /// The content is a correct answer of the requested function.
    pub is_answer_correct: bool,
    /// [`hash_bytes`] of the execution ID, or zero if the function reports none.
    pub execution_id: u64,
    /// [`hash_bytes`] of the whole content.
    pub content_hash: u64,
    /// Distinguishes function versions, whose results are independent of each other.
    pub version_hash: u32,
}

/// One start of a compute process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    /// Any number that is unique to the node.
    pub node: u32,
    /// The operating system's process ID, or the simulator's start count.
    pub pid: u32,
}

/// The start of one execution, as the function itself logged it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExecutionRecord {
    pub identity: IdentityId,
    /// Compared with [`ResultRecord::execution_id`].
    pub execution_id: u64,
    pub process: ProcessId,
    pub started_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessExit {
    pub process: ProcessId,
    /// The latest time at which the process is known to have been alive.
    pub last_alive_us: u64,
}

/// The records of one identity, each slice in time order.
#[derive(Clone, Copy, Debug)]
pub struct IdentityHistory<'a> {
    /// Never empty.
    pub requests: &'a [RequestRecord],
    pub executions: Option<&'a [ExecutionRecord]>,
}

/// Hashes a result or an execution ID. Every process of one build computes the same value.
pub fn hash_bytes(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}

impl History {
    /// Sorts the records by identity and time, and returns them grouped by requested identity.
    pub fn group_by_identity(&mut self) -> impl ParallelIterator<Item = IdentityHistory<'_>> {
        self.requests.par_sort_unstable_by(|left, right| {
            (&left.identity, left.scheduled_us, left.is_repeat).cmp(&(
                &right.identity,
                right.scheduled_us,
                right.is_repeat,
            ))
        });
        if let Some(executions) = &mut self.executions {
            executions.par_sort_unstable_by(|left, right| {
                (&left.identity, left.started_us).cmp(&(&right.identity, right.started_us))
            });
        }
        let executions = self.executions.as_deref();
        self.requests
            .par_chunk_by(|left, right| left.identity == right.identity)
            .map(move |requests| IdentityHistory {
                requests,
                executions: executions.map(|all| find_executions(all, &requests[0].identity)),
            })
    }
}

fn find_executions<'a>(
    sorted: &'a [ExecutionRecord],
    identity: &IdentityId,
) -> &'a [ExecutionRecord] {
    let tail = &sorted[sorted.partition_point(|execution| execution.identity < *identity)..];
    let matching = tail
        .iter()
        .take_while(|execution| execution.identity == *identity);
    &tail[..matching.count()]
}

impl RequestRecord {
    /// Creates the record of a request that was sent on schedule and has no reply yet.
    pub fn new(identity: IdentityId, device: u32, sent_us: u64, deadline_us: u64) -> Self {
        Self {
            identity,
            device,
            scheduled_us: sent_us,
            sent_us,
            deadline_us,
            is_repeat: false,
            last_progress_us: sent_us,
            longest_silence_us: 0,
            reply: None,
            duplicate_reply_count: 0,
            rejected_result_count: 0,
        }
    }

    /// Records a progress report. `advanced_us` is the time of its receipt minus its age.
    pub fn record_progress(&mut self, advanced_us: u64) {
        self.record_silence(advanced_us);
        self.last_progress_us = self.last_progress_us.max(advanced_us);
    }

    /// Records a reply. Every reply after the first counts as a duplicate.
    pub fn record_reply(&mut self, received_us: u64, outcome: Outcome) {
        if self.reply.is_some() {
            self.duplicate_reply_count = self.duplicate_reply_count.saturating_add(1);
            return;
        }
        self.record_silence(received_us);
        self.reply = Some(ReplyRecord {
            received_us,
            outcome,
        });
    }

    /// Returns the result and the time of its receipt, if the reply was a result.
    pub fn get_result(&self) -> Option<(&ResultRecord, u64)> {
        let reply = self.reply.as_ref()?;
        match &reply.outcome {
            Outcome::Result(result) => Some((result, reply.received_us)),
            Outcome::Failure(_) => None,
        }
    }

    /// Returns the error code and the time of its receipt, if the reply was busy or a failure.
    pub fn get_failure(&self) -> Option<(ErrorCode, u64)> {
        let reply = self.reply.as_ref()?;
        match reply.outcome {
            Outcome::Result(_) => None,
            Outcome::Failure(code) => Some((code, reply.received_us)),
        }
    }

    fn record_silence(&mut self, now_us: u64) {
        let silence_us = now_us.saturating_sub(self.last_progress_us);
        let silence_us = u32::try_from(silence_us).unwrap_or(u32::MAX);
        self.longest_silence_us = self.longest_silence_us.max(silence_us);
    }
}

/// Serializes a digest as hex in text formats and as bytes in binary ones.
mod digest {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(digest: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::serialize(digest, serializer)
        } else {
            digest.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        if deserializer.is_human_readable() {
            hex::deserialize(deserializer)
        } else {
            Deserialize::deserialize(deserializer)
        }
    }
}
