//! [`DiskStorage`], the durable implementation of [`nearfield_replication::Storage`].
//!
//! The event loop works on memory only. A write goes to a write buffer, which a sync thread commits
//! to a write-ahead log in groups. A flush thread moves the results of full buffers into immutable
//! files and all else into an LSM tree, other threads merge both and return their space, and reader
//! threads load what is not in memory.
//!
//! The crate depends on `nearfield-replication` for the trait, and on no async runtime.

mod bloom;
mod checkpoint;
mod compression;
mod damaged_file;
mod deleted_file;
mod directory;
mod disk_storage;
mod error;
mod file_reads;
mod format;
mod key;
mod log;
mod maintenance;
mod prefetch;
mod record;
mod results;
mod salvage;
mod settings;
mod space;
mod threads;
mod tree;
mod work_queue;
mod write_buffer;

pub use deleted_file::RetainedFile;
pub use directory::allocate_for_overwrites;
pub use disk_storage::DiskStorage;
pub use results::{
    DiskImporter, DiskSnapshot, ImportedFiles, ResultSearch, ResultTotals, SearchOutput,
};
pub use salvage::{quarantine_store, salvage_stores};
pub use settings::StoreSettings;
pub use space::DiskUsage;
