//! What a waiter can be told, and the part of the executor that tells it.

use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::Notice;
use nearfield_wire::link::{CallCutoff, LinkMessage, RequestState, StatusReply};
use nearfield_wire::transfer::Offers;
use nearfield_wire::{
    BlobReference, Content, Data, ErrorCode, FaceId, Failure, IdentityRef, Nack, Outbox, Signature,
    Source, StageTimes, Time, Trace, encode_name,
};

use crate::Counters;
use crate::waiters::Waiter;

#[derive(Debug)]
pub(crate) enum Reply {
    /// Bytes that two replicas have synced.
    Result(Bytes),
    /// The same, for a result that routers pull in segments.
    LargeResult(BlobReference, Bytes),
    Failure(Failure),
    /// Answers a lookup, a cancellation or a submission.
    Status(RequestState, Option<f32>),
}

impl Reply {
    pub fn new_failure(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::Failure(Failure::new(code, message))
    }

    /// Returns whether every later call gets the same reply, until an operator intervenes.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::Failure(failure) => matches!(
                failure.code,
                ErrorCode::FunctionError | ErrorCode::AttemptsExhausted
            ),
            Self::Status(..) => false,
            _ => true,
        }
    }

    /// Without `cancelled_caller`, the cancellation applies to every caller.
    pub fn new_cancelled(cancelled_caller: Option<u64>, call_cutoff: Option<CallCutoff>) -> Self {
        Self::Failure(Failure {
            cancelled_caller,
            call_cutoff: call_cutoff.map(Box::new),
            ..Failure::new(ErrorCode::Cancelled, "the request was cancelled")
        })
    }
}

impl From<Notice> for Reply {
    fn from(notice: Notice) -> Self {
        match notice {
            // With `retry_after_ms`, no router tries another node.
            Notice::TransientError {
                message,
                retry_after,
            } => Self::Failure(Failure {
                retry_after_ms: Some(convert_to_millis(retry_after)),
                ..Failure::new(ErrorCode::Unavailable, message)
            }),
        }
    }
}

/// Why a node does not accept a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("every execution slot for the function is in use")]
    NoSlot { retry_after: Duration },
    #[error("the request would wait too long for a worker to finish before its deadline")]
    TooLate { retry_after: Duration },
    #[error("compute.max_pending_identities requests are pending")]
    TooManyJobs,
    #[error("too many lookups and cancellations are pending")]
    TooManyQueries,
    #[error("no result is saved, and the edge router is limiting new work during an overload")]
    Shed,
    #[error("other requests hold all of compute.input_memory_bytes")]
    NoInputMemory,
    #[error(
        "submitted jobs hold this device's share of compute.submission_memory_bytes, or of the free disk space"
    )]
    NoSubmissionMemory,
    #[error("other results hold all of compute.result_memory_bytes")]
    NoResultMemory,
    #[error("the compute node is draining")]
    Draining,
    #[error("the compute node cannot renew its lease")]
    LeaseLow,
    #[error("disk full: the compute node has no space for new results")]
    DiskFull,
    #[error("disk full: the request's replicas have no space for new results")]
    ReplicaDiskFull,
    #[error("disk full: the compute node has no space for the program's blobs")]
    BlobDiskFull,
}

impl Refusal {
    fn to_failure(self) -> Failure {
        let retry_after_ms = match self {
            Self::NoSlot { retry_after } | Self::TooLate { retry_after } => {
                convert_to_millis(retry_after)
            }
            Self::DiskFull | Self::ReplicaDiskFull | Self::BlobDiskFull => 5000,
            // The node is cut off rather than loaded, so the caller should try another edge router.
            Self::LeaseLow => return Failure::new(ErrorCode::Unavailable, self.to_string()),
            _ => 100,
        };
        Failure::new_busy(self.to_string(), retry_after_ms)
    }
}

impl From<Refusal> for Reply {
    fn from(refusal: Refusal) -> Self {
        Self::Failure(refusal.to_failure())
    }
}

/// Rounds up, so that a retry is never early.
fn convert_to_millis(duration: Duration) -> u32 {
    u32::try_from(duration.as_micros().div_ceil(1000)).unwrap_or(u32::MAX)
}

/// What a reply says besides its content.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReplyHeader<'a> {
    /// The function's expected delay on this node, in milliseconds.
    pub load: Option<u32>,
    pub source: Source,
    /// The node that ran the function, if that is another.
    pub executor: Option<&'a str>,
    pub stage_times: StageTimes,
    pub age_seconds: Option<u32>,
}

pub(crate) struct Replier {
    pub node_name: String,
    pub offers: Offers<FaceId>,
    pub counters: Counters,
    /// The total size of the results that are being hashed.
    unhashed_bytes: u64,
    capacity_bytes: u64,
    name_buffer: Vec<u8>,
}

impl Replier {
    pub fn new(node_name: String, capacity_bytes: u64) -> Self {
        Self {
            node_name,
            offers: Offers::new(capacity_bytes),
            counters: Counters::default(),
            unhashed_bytes: 0,
            capacity_bytes,
            name_buffer: Vec::new(),
        }
    }

    /// Returns the total size of the large results that routers have not yet pulled.
    pub fn get_held_bytes(&self) -> u64 {
        self.unhashed_bytes + self.offers.get_held_bytes()
    }

    pub fn begin_hashing(&mut self, content: &[u8]) -> Result<(), Refusal> {
        if self.unhashed_bytes + content.len() as u64 > self.capacity_bytes {
            return Err(Refusal::NoResultMemory);
        }
        self.unhashed_bytes += content.len() as u64;
        Ok(())
    }

    pub fn end_hashing(&mut self, content: &[u8]) {
        self.unhashed_bytes -= content.len() as u64;
    }

    /// Only the first of `waiters` counts as having started a run.
    pub fn send_replies(
        &mut self,
        now: Time,
        identity: IdentityRef<'_>,
        waiters: impl IntoIterator<Item = Waiter>,
        reply: &Reply,
        header: ReplyHeader<'_>,
        out: &mut impl Outbox,
    ) {
        let mut source = header.source;
        for waiter in waiters {
            let Waiter { face, token, .. } = waiter;
            let load = header.load;
            let content = match reply {
                Reply::Result(bytes) if waiter.omits_content() => {
                    Ok(Content::Reference(BlobReference::from_content(bytes)))
                }
                Reply::Result(bytes) => Ok(Content::Inline(bytes)),
                Reply::LargeResult(reference, _) if waiter.omits_content() => {
                    Ok(Content::Reference(*reference))
                }
                Reply::LargeResult(reference, bytes) => {
                    match (self.offers).insert(now, face, token, reference.sha256, bytes) {
                        true => Ok(Content::Reference(*reference)),
                        false => Err(Refusal::NoResultMemory.to_failure()),
                    }
                }
                Reply::Failure(failure) => Err(failure.clone()),
                &Reply::Status(state, fraction) => {
                    let status = StatusReply {
                        token,
                        state,
                        fraction,
                        version: str::from_utf8(identity.version).unwrap_or_default(),
                    };
                    LinkMessage::Status(status).send(face, out);
                    continue;
                }
            };
            self.name_buffer.clear();
            encode_name(&mut self.name_buffer, identity, &waiter.name_digest);
            let (token, name) = (&token.to_be_bytes(), &self.name_buffer);
            match content {
                Ok(content) => {
                    let trace = Some(Trace {
                        source,
                        node: header.executor.unwrap_or(&self.node_name),
                        stage_times: header.stage_times,
                        age_seconds: header.age_seconds,
                    });
                    let data = Data {
                        token,
                        load,
                        trace,
                        name,
                        identity,
                        content,
                    };
                    out.send(face, |buffer| data.encode(buffer, Signature::Null));
                }
                Err(mut failure) => {
                    match failure.code {
                        ErrorCode::Busy => self.counters.busy += 1,
                        ErrorCode::NotFound => {}
                        _ => self.counters.failures += 1,
                    }
                    failure.node.get_or_insert_with(|| self.node_name.clone());
                    let body = &failure.to_json();
                    let nack = Nack {
                        token,
                        load,
                        name,
                        body,
                    };
                    out.send(face, |buffer| nack.encode(buffer, Signature::Null));
                }
            }
            if source == Source::Run {
                source = Source::Merged;
            }
        }
    }
}
