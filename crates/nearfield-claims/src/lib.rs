//! The claim protocol, replicated outcome storage and shard reconfiguration.

mod storage;

pub use storage::{MemoryStorage, ScanVisitor, Storage, StorageError, SyncId, Table};
