//! Recognizes the credentials and the data of any cluster, which no package may contain.
//!
//! Directories are recognized by what they hold, and keys and tokens by their bytes, so neither a
//! new name nor a link hides them.

use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use flate2::write::MultiGzDecoder;
use nearfield_wire::config::CLUSTER_FILE_NAME;
use regex::bytes::Regex;

/// Exceeds the length of a key's header and of a token.
const MAX_CREDENTIAL_BYTES: usize = 32 << 10;
const ELF_MAGIC: &[u8] = b"\x7fELF";
const GZIP_MAGIC: &[u8] = b"\x1f\x8b\x08";

/// A directory that has all the entries of one row is private, with everything below it.
const PRIVATE_DIRECTORY_MARKERS: [&[&str]; 8] = [
    &["authority.key", "token.key"],
    &["authority.pem", "token.pub"],
    &["host-lock.json"],
    &["raft-state"],
    &["revocations-v1.txt"],
    &["failures-v1.0.jsonl"],
    &["request-logs"],
    &["format", "log-0", "tree"],
];
/// `nearfield up` and `nearfield init` create one of these beside the cluster file.
const CLUSTER_DIRECTORY_MARKERS: [&str; 3] = ["credentials", "logs", "nodes"];
/// The private entries of a cluster's directory, which may hold a function's code as well.
const CLUSTER_ENTRY_NAMES: [&str; 7] = [
    "bootstrapped",
    "cluster.json",
    "credentials",
    "executions",
    "hosts",
    "logs",
    "nodes",
];

/// Matches a P-256 or Ed25519 key in PKCS #8, which are the kinds that a cluster has, or a JSON Web
/// Token with an Ed25519 signature, whose claims it captures. The key may be in a string literal.
static CREDENTIAL_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let key = r"BEGIN PRIVATE KEY-----(?:\s|\\[nr])*(?:M...AgEAMBMGByqGSM49AgEGCCqGSM49AwEH|M..CAQ[AE]wBQYDK2VwBCIEI)";
    let token = r"\.(eyJ[\w-]+)\.[\w-]{86}";
    Regex::new(&format!("(?-u){key}|{token}")).expect("the pattern is valid")
});

/// Returns whether `content` has a cluster's private key or one of its tokens.
fn contains_credential(content: &[u8]) -> bool {
    CREDENTIAL_PATTERN.captures_iter(content).any(|captures| {
        captures.get(1).is_none_or(|claims| {
            let claims = BASE64_URL_SAFE_NO_PAD.decode(claims.as_bytes());
            String::from_utf8_lossy(&claims.unwrap_or_default()).contains("\"issued_unix_us\"")
        })
    })
}

/// Searches one file, chunk by chunk. The first chunk decides how.
#[derive(Default)]
pub(crate) enum CredentialSearch {
    #[default]
    Empty,
    /// Cryptographic libraries embed the keys of their self-tests.
    Elf,
    Plain(SearchWindow),
    Gzip(Box<MultiGzDecoder<SearchWindow>>),
}

impl CredentialSearch {
    pub fn inspect_chunk(&mut self, chunk: &[u8]) {
        if matches!(self, Self::Empty) {
            *self = if chunk.starts_with(ELF_MAGIC) {
                Self::Elf
            } else if chunk.starts_with(GZIP_MAGIC) {
                Self::Gzip(MultiGzDecoder::new(SearchWindow::default()).into())
            } else {
                Self::Plain(SearchWindow::default())
            };
        }
        match self {
            Self::Empty | Self::Elf => {}
            Self::Plain(window) => window.search_bytes(chunk),
            // A damaged archive is searched up to the damage.
            Self::Gzip(decoder) => drop(decoder.write_all(chunk)),
        }
    }

    /// Returns whether the file has a credential.
    pub fn finish(self) -> bool {
        match self {
            Self::Empty | Self::Elf => false,
            Self::Plain(window) => window.has_credential,
            Self::Gzip(mut decoder) => {
                drop(decoder.try_finish());
                decoder.get_ref().has_credential
            }
        }
    }
}

/// Keeps enough of the previous bytes to find a credential that spans two writes.
#[derive(Default)]
pub(crate) struct SearchWindow {
    bytes: Vec<u8>,
    has_credential: bool,
}

impl SearchWindow {
    fn search_bytes(&mut self, bytes: &[u8]) {
        (self.bytes).drain(..self.bytes.len().saturating_sub(MAX_CREDENTIAL_BYTES));
        self.bytes.extend_from_slice(bytes);
        self.has_credential |= contains_credential(&self.bytes);
    }
}

impl Write for SearchWindow {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.search_bytes(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum DirectoryKind {
    Ordinary,
    /// The data directory of `nearfield up`, or the output directory of `nearfield init`.
    Cluster,
    Private,
}

/// Examines each directory once.
#[derive(Default)]
pub(crate) struct PrivatePaths(HashMap<PathBuf, DirectoryKind>);

impl PrivatePaths {
    /// Returns whether `path`, with its links resolved, is or lies in credentials or node data.
    pub fn is_private(&mut self, path: &Path) -> bool {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        (path.is_dir() && self.classify_directory(&path) == DirectoryKind::Private)
            || (path.ancestors().zip(path.ancestors().skip(1))).any(|(entry, parent)| {
                match self.classify_directory(parent) {
                    DirectoryKind::Ordinary => false,
                    DirectoryKind::Cluster => {
                        (CLUSTER_ENTRY_NAMES.iter()).any(|name| entry.ends_with(name))
                    }
                    DirectoryKind::Private => true,
                }
            })
    }

    /// Returns whether wildcards skip `path`.
    pub fn is_skipped(&mut self, path: &Path) -> bool {
        self.is_private(path)
            || (path.is_dir() && self.classify_directory(path) == DirectoryKind::Cluster)
    }

    fn classify_directory(&mut self, directory: &Path) -> DirectoryKind {
        let has_entry = |name: &&str| directory.join(name).exists();
        *self.0.entry(directory.into()).or_insert_with(|| {
            if (PRIVATE_DIRECTORY_MARKERS.iter()).any(|names| names.iter().all(has_entry)) {
                DirectoryKind::Private
            } else if has_entry(&CLUSTER_FILE_NAME)
                && CLUSTER_DIRECTORY_MARKERS.iter().any(has_entry)
            {
                DirectoryKind::Cluster
            } else {
                DirectoryKind::Ordinary
            }
        })
    }
}
