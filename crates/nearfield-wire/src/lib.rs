//! The types that every node shares: names, request identities, the NDN packet codec and the
//! interface between a protocol state machine and its driver.
//!
//! This crate performs no I/O and depends on no other Nearfield crate.

#![deny(clippy::disallowed_methods)]

pub mod binding;
mod blob_cache;
pub mod canonical;
pub mod config;
mod endpoint;
mod failure;
mod frame;
#[cfg(feature = "harness")]
pub mod harness;
mod identity;
pub mod limits;
mod lineage;
pub mod link;
mod memory_outbox;
mod name;
mod packet;
mod packet_error;
mod payload;
mod reference;
mod retry_budget;
mod segmented_bytes;
mod selector;
mod silence;
mod time;
pub mod tlv;
mod traceparent;
pub mod transfer;

pub use blob_cache::{BlobCache, BlobKey};
pub use endpoint::{Endpoint, FaceId, Outbox, Peer, Role};
pub use failure::{ErrorCode, Failure, NO_ROUTE_REASON, UNCONFIRMED_REASON};
pub use frame::{Frame, InputHasher, MIN_SHARED_BYTES};
pub use identity::{
    BlobReference, Identity, IdentityRef, Key, Sha256Digest, Shard, compute_parameters_digest,
    compute_sha256, get_shard,
};
pub use lineage::Lineage;
pub use memory_outbox::MemoryOutbox;
pub use name::{FunctionName, NameError, format_name};
pub use packet::{
    Attachment, Attachments, Channel, ChunkedData, Content, Data, Envelope, Interest,
    InterestFlags, InterestOptions, Method, Nack, OutgoingInterest, Packet, Priority,
    RetainedAttachments, Signature, Source, Stage, StageTimes, Trace, compute_caller_id,
    decode_message, encode_message, encode_name,
};
pub use packet_error::PacketError;
pub use payload::Payload;
pub use reference::Reference;
pub use retry_budget::RetryBudget;
pub use segmented_bytes::{SegmentedBytes, SegmentedBytesBuilder};
pub use selector::{OutcomeClass, Selector};
pub use silence::{SilenceDetector, SilenceEvent};
pub use time::Time;
pub use traceparent::Traceparent;
