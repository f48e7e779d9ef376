//! The backup file: a line with the format version, a checksummed line with the [`Index`], and then
//! each distinct chunk of the index's packages, in the order of their manifests.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Read, Seek, Write};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, bail, ensure};
use nearfield_daemon::cancelled_jobs::CancelledJobs;
use nearfield_daemon::checksummed_line::{decode_checksummed_line, encode_checksummed_line};
use nearfield_membership::Function;
use nearfield_membership::migration::{migrate_json, released};
use nearfield_package::{ChunkLocation, Manifest};
use nearfield_wire::config::DEFAULT_SITE;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tempfile::NamedTempFile;

use crate::control::{Catalog, LogEntry};

const MAGIC: &str = "nearfield-backup ";
const FORMAT_VERSION: &str = "2";
const MAX_VERSION_LINE_BYTES: u64 = 32;

/// The contents of text files, by relative path.
pub type Files = BTreeMap<PathBuf, String>;

#[derive(Serialize, Deserialize)]
pub struct Index {
    pub unix_seconds: u64,
    /// The cluster file's content.
    pub cluster_file: String,
    /// Its `functions_file`, if that lies in the same directory.
    pub functions_files: Files,
    /// Empty for a cluster without credentials.
    pub credentials: Files,
    pub log_entries: Vec<LogEntry>,
    pub sites: BTreeMap<String, SiteBackup>,
    /// The packages of all sites.
    pub manifests: Vec<Manifest>,
}

#[derive(Serialize, Deserialize)]
pub struct SiteBackup {
    #[serde(default)]
    pub cancelled_jobs: CancelledJobs,
    pub catalog: Catalog,
}

impl Index {
    /// Lists the distinct chunks of the packages, stored in the file `path` from `offset` on.
    pub fn locate_chunks(&self, path: &Path, mut offset: u64) -> Vec<ChunkLocation> {
        let mut digests = HashSet::new();
        let chunks = (self.manifests.iter()).flat_map(|manifest| manifest.locate_chunks(path));
        let mut chunks = Vec::from_iter(chunks.filter(|chunk| digests.insert(chunk.digest)));
        for chunk in &mut chunks {
            (chunk.path, chunk.offset) = (path.into(), offset);
            offset += chunk.length;
        }
        chunks
    }
}

/// Writes a file that only its owner can read, and that appears only once it is complete.
pub struct ArchiveWriter {
    path: PathBuf,
    file: NamedTempFile,
}

impl ArchiveWriter {
    /// Fails if `path` has another content than an earlier backup.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let create = || {
            match path.metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => bail!(error),
                Ok(metadata) => ensure!(
                    metadata.is_file()
                        && (metadata.len() == 0
                            || read_version(&mut BufReader::new(File::open(path)?))?.is_some()),
                    "it exists and is not a Nearfield backup"
                ),
            }
            let file = NamedTempFile::new_in(path.with_file_name("."))?;
            let path = path.into();
            Ok(Self { path, file })
        };
        create().with_context(|| describe_write_failure(path))
    }

    pub fn write_index(&mut self, index: &Index) -> anyhow::Result<()> {
        let line = encode_checksummed_line(index);
        self.write_bytes(format!("{MAGIC}{FORMAT_VERSION}\n{line}").as_bytes())
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        (self.file.write_all(bytes)).with_context(|| describe_write_failure(&self.path))
    }

    /// Returns the file's length.
    pub fn persist_file(self) -> anyhow::Result<u64> {
        let Self { path, file } = self;
        let persist = || {
            file.as_file().sync_data()?;
            let length = file.persist(&path)?.metadata()?.len();
            File::open(path.with_file_name("."))?.sync_all()?;
            std::io::Result::Ok(length)
        };
        persist().with_context(|| describe_write_failure(&path))
    }
}

fn describe_write_failure(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Returns the index of the backup at `path`, and a reader of the chunks after it.
pub fn read_index(path: &Path) -> anyhow::Result<(Index, BufReader<File>)> {
    let mut reader = BufReader::new(File::open(path)?);
    let version = read_version(&mut reader)?.context("it is not a Nearfield backup")?;
    ensure!(
        ["1", FORMAT_VERSION].contains(&version.as_str()),
        "it has format version {version:?}, and this release reads versions up to {FORMAT_VERSION}"
    );
    let index = decode_index(&version, &read_line(&mut reader)?).context("its index is damaged")?;
    Ok((index, reader))
}

/// Verifies every byte of the backup at `path`. Returns its index and the locations of its chunks.
pub fn read_archive(path: &Path) -> anyhow::Result<(Index, Vec<ChunkLocation>)> {
    let (index, mut reader) = read_index(path)?;
    for name in index.credentials.keys().chain(index.functions_files.keys()) {
        ensure!(
            is_inside_directory(name),
            "it names the file {name:?}, which is outside the cluster's directory"
        );
    }
    let index_end = reader.stream_position()?;
    let chunks = index.locate_chunks(path, index_end);
    let expected_length = index_end + chunks.iter().map(|chunk| chunk.length).sum::<u64>();
    let length = reader.get_ref().metadata()?.len();
    ensure!(
        length == expected_length,
        "it is damaged: it has {length} bytes instead of {expected_length}"
    );
    if let Some(ChunkLocation { offset, length, .. }) =
        chunks.iter().find(|chunk| chunk.read_chunk().is_err())
    {
        bail!("it is damaged within the {length} bytes at offset {offset}");
    }
    Ok((index, chunks))
}

/// Releases up to 0.6.0 wrote format `version` 1, which has one site.
fn decode_index(version: &str, line: &str) -> anyhow::Result<Index> {
    let mut index: Value = decode_checksummed_line(line)?;
    if version == "1" {
        if let Some(Value::Object(functions)) = index.pointer_mut("/catalog/functions") {
            (functions.values_mut()).try_for_each(migrate_json::<released::Function, Function>)?;
        }
        let members = index.as_object_mut().context("it is not a JSON object")?;
        let site = ["cancelled_jobs", "catalog"].map(|key| members.remove_entry(key));
        let site = Map::from_iter(site.into_iter().flatten());
        members.insert("sites".into(), json!({DEFAULT_SITE: site}));
    }
    Ok(serde_json::from_value(index)?)
}

pub fn is_inside_directory(relative_path: &Path) -> bool {
    (relative_path.components()).all(|component| matches!(component, Component::Normal(_)))
}

/// Returns `None` if the file is not a backup.
fn read_version(reader: &mut impl BufRead) -> std::io::Result<Option<String>> {
    let line = read_line(&mut reader.take(MAX_VERSION_LINE_BYTES))?;
    Ok((line.strip_prefix(MAGIC)).map(|version| version.trim_end().into()))
}

fn read_line(reader: &mut impl BufRead) -> std::io::Result<String> {
    let mut line = Vec::new();
    reader.read_until(b'\n', &mut line)?;
    Ok(String::from_utf8_lossy(&line).into())
}
