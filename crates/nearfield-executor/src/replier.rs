//! Sends replies to waiters, and holds the large results that routers pull.

use nearfield_wire::link::{LinkMessage, StatusReply};
use nearfield_wire::transfer::Offers;
use nearfield_wire::{
    BlobReference, Content, Data, ErrorCode, FaceId, IdentityRef, Nack, Outbox, Signature, Source,
    StageTimes, Time, Trace, encode_name,
};

use crate::Counters;
use crate::reply::{Refusal, Reply};
use crate::waiters::Waiter;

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

/// Returns whether `code` is final, and rests on the absence of a saved result.
fn denies_result(code: ErrorCode) -> bool {
    matches!(
        code,
        ErrorCode::NotFound | ErrorCode::MissingBlob | ErrorCode::AttemptsExhausted
    )
}

pub(crate) struct Replier {
    pub node_name: String,
    pub offers: Offers<FaceId>,
    pub counters: Counters,
    /// From then on, other nodes may have replaced this one and the replicas that it reaches.
    pub lease_expiry: Time,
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
            lease_expiry: Time::ZERO,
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
                Reply::Failure(failure)
                    if now >= self.lease_expiry && denies_result(failure.code) =>
                {
                    Err(Refusal::LeaseLow.to_failure())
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
