//! The claim protocol, replicated outcome storage and shard reconfiguration.
//!
//! Per identity this is Paxos with a lock on running the function. A compute node embeds one
//! [`Engine`], which coordinates the node's own operations and is a replica of the shards that the
//! cluster map assigns to the node. `docs/internals/claims.md` describes the protocol.
//!
//! This crate is sans-IO. It reads no clock, opens no socket, reaches the disk only through
//! [`Storage`], and may depend only on `nearfield-wire` and `nearfield-membership`.

#![deny(clippy::disallowed_methods)]

mod age;
mod ballot;
mod claim_record;
mod database;
mod discard_rules;
mod engine;
mod event;
#[cfg(any(test, feature = "simulation"))]
mod fixtures;
mod job;
mod lifetimes;
mod limits;
mod listing;
mod map_index;
mod message;
#[cfg(feature = "simulation")]
mod message_kind;
mod migration;
#[cfg(test)]
mod model;
mod operation;
mod outcome;
mod replica;
mod result_copy;
mod result_query;
mod rule;
mod settings;
mod storage;
mod stored_result;
mod topology;

pub use ballot::Ballot;
pub use database::{
    OpenError, is_salvaged, read_disk_label, read_left_generation, read_outcome_position,
    read_stored_map, repair_salvaged_outcomes,
};
pub use discard_rules::{DiscardRules, ResultFacts, ResultGroup};
pub use engine::{
    Engine, GrantReport, KeyReport, Match, OutcomeReport, OutcomeSearch, RepairProgress,
    ResultSample, SearchPage, Statistics,
};
pub use event::{
    Event, FailureReason, Notice, ReadError, ReadEvent, ReadId, ResetResult, UploadEvent,
};
pub use job::{
    CancellationRecord, JobDescription, JobEvent, JobInputs, JobRecord, JobRequest, JobState,
    JobUpdate,
};
pub use limits::{GAP_REPORT_VALIDITY, MAX_ATTEMPTS};
pub use message::describe_message;
#[cfg(feature = "simulation")]
pub use message_kind::{MessageKind, classify_message, find_queued_upload};
pub use migration::record_last_write_time;
pub use outcome::{Outcome, OutcomeKind};
pub use replica::read_age_report;
pub use result_copy::{CopyError, ResultCopy, ResultExport, ResultSource};
pub use result_query::{Coverage, ResultQuery};
#[cfg(feature = "simulation")]
pub use rule::REMOVED_RULE;
pub use rule::Rule;
pub use settings::Settings;
pub use storage::{
    CHUNK_BYTES, Import, ImportError, ImportFiles, ImportSummary, MemoryImporter, MemorySnapshot,
    MemoryStorage, ResultImporter, ResultSnapshot, ScanVisitor, ShardDigests, Storage,
    StorageError, SyncId, Table,
};
pub use stored_result::{SliceSummary, StoredResult, Window};

/// A hash table whose entries are contiguous, and whose order does not depend on the hasher's seed.
type KeyMap<V> = indexmap::IndexMap<nearfield_wire::Key, V, hashbrown::DefaultHashBuilder>;
