//! The files of function versions.
//!
//! A [`Manifest`] lists a version's files and the digests of their chunks. Its own digest is in the
//! cluster map, so it pins every byte.
//!
//! - [`FileScanner`] builds the manifest of a declaration from its directory.
//! - [`plan_functions`] compares a node's declarations with the map, and says what the node runs.
//! - [`PackageStore`] holds a node's copies of files, from which every function runs.
//! - [`Requirements`] pins a function's wheels, and an [`Installation`] holds them unpacked.
//! - [`Relay`] moves a package's chunks between nodes, along the trees of [`SourceTree`].
//!
//! The crate reads and writes files and runs uv to write a lock file, but has no runtime and opens no socket.
//! It may depend on the wire and membership types.

mod command_files;
mod content;
mod credential_search;
mod disk;
mod external_scripts;
mod installations;
mod manifest;
mod omissions;
mod originals;
mod path_references;
mod pinning;
mod privacy;
mod redirections;
mod relay;
mod relocation;
mod requirements;
mod scanner;
mod selection;
mod sources;
mod store;
mod wheel_records;

use std::path::{Path, PathBuf};

pub use content::Package;
pub use installations::{Installation, get_installation_link};
pub use manifest::{CHUNK_BYTES, ChunkLocation, FileEntry, MAX_MANIFEST_BYTES, Manifest};
pub use omissions::list_omitted_paths;
pub use originals::{check_redeployment, check_unrecorded_directory};
pub use pinning::{Assignment, FunctionPlan, LocalDeclaration, Origin, plan_functions};
pub use redirections::{
    HOST_PACKAGES_QUERY, Redirection, add_host_packages, list_python_packages, list_redirections,
};
pub use relay::{Relay, RelayEvent};
pub use relocation::{align_directory, relocate_function};
pub use requirements::{Interpreter, Requirements, find_interpreter, write_lock_file};
pub use scanner::FileScanner;
pub use sources::{SourceTree, list_seed_nodes};
pub use store::PackageStore;

#[derive(Debug, thiserror::Error)]
pub enum PackageError {
    #[error("{}: {error}", path.display())]
    Io {
        path: PathBuf,
        error: std::io::Error,
    },
    #[error("{0}")]
    Invalid(String),
    #[error(
        "{} holds a cluster's credentials or node data, which no function may pin; \
         move it, or exclude it in `files` with a leading '!'",
        .0.display()
    )]
    Private(PathBuf),
    #[error(
        "`command` runs {}, which is outside the function's directory and so is not pinned; set `directory` to \
         one that contains it, list the files that it needs in `files`, and give a deployed function a new `version`",
        .0.display()
    )]
    ExternalScript(PathBuf),
    #[error(
        "the disk has {} MiB free, {} MiB are reserved for results, and the package needs {} MiB more; \
         retire versions, delete results or enlarge the disk",
        free_bytes >> 20, reserved_bytes >> 20, byte_count >> 20
    )]
    NoSpace {
        byte_count: u64,
        free_bytes: u64,
        reserved_bytes: u64,
    },
}

/// Returns a function that adds `path` to an I/O error.
fn describe_io(path: &Path) -> impl Fn(std::io::Error) -> PackageError {
    move |error| PackageError::Io {
        path: path.into(),
        error,
    }
}

/// Returns the start of `digest` in hexadecimal, for people to read.
pub fn format_short_digest(digest: &nearfield_wire::Sha256Digest) -> String {
    hex::encode(&digest[..6])
}
