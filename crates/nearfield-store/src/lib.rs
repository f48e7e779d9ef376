//! [`DiskStorage`], the durable implementation of [`nearfield_claims::Storage`].
//!
//! A write goes to an in-memory buffer and to a write-ahead log. A sync thread commits the log in
//! groups. A maintenance thread flushes full buffers into an LSM tree, compacts it, and keeps an
//! in-memory index of its outcomes. The event loop shares no lock with either thread that is held
//! during a sync.
//!
//! The crate depends on `nearfield-claims` for the trait and `nearfield-config` for its settings,
//! and on no async runtime.

mod directory;
mod disk_storage;
mod error;
mod format;
mod key;
mod log;
mod maintenance;
mod pacer;
mod salvage;
mod space;
mod syncer;
mod tree;
mod write_buffer;

pub use disk_storage::DiskStorage;
pub use salvage::{quarantine_store, salvage_stores};
pub use space::DiskUsage;
