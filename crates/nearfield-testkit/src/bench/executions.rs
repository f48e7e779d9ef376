//! Reads the stand-in functions' execution logs, `NODE.jsonl` and its predecessor `NODE.jsonl.1` for each
//! compute node.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nearfield_checker::{ExecutionRecord, IdentityId, ProcessId, hash_bytes};
use rayon::prelude::*;
use serde::Deserialize;

use super::run_conditions::Run;

pub struct ExecutionLogs {
    directory: PathBuf,
    /// Where to start reading each file, if not at its beginning. The key is its inode, which a
    /// rotation keeps, and which no other file gets while this one is open.
    offsets: HashMap<u64, (File, u64)>,
}

#[derive(Deserialize)]
struct LogLine<'a> {
    function: &'a str,
    #[serde(with = "hex")]
    params_sha256: [u8; 32],
    execution_id: &'a str,
    pid: u32,
    unix_us: u64,
}

impl ExecutionLogs {
    pub fn open(directory: PathBuf) -> Result<Self> {
        let logs = Self {
            directory,
            offsets: HashMap::new(),
        };
        logs.list_files()?;
        Ok(logs)
    }

    /// Skips the lines written so far. A run with a fresh seed shares no identity with them.
    pub fn skip_existing_lines(&mut self) -> Result<()> {
        for path in self.list_files()? {
            let file = File::open(path)?;
            let metadata = file.metadata()?;
            self.offsets.insert(metadata.ino(), (file, metadata.len()));
        }
        Ok(())
    }

    /// Numbers the nodes as the run's topology does. Any other node, such as one that joined during
    /// the run, gets a higher number.
    pub fn read_executions(&self, run: &Run) -> Result<Vec<ExecutionRecord>> {
        for (file, offset) in self.offsets.values() {
            let metadata = file.metadata()?;
            ensure!(
                metadata.nlink() > 0 || metadata.len() == *offset,
                "a node has discarded part of the run's execution log; use a shorter run"
            );
        }
        let nodes = &run.topology.compute_nodes;
        let per_node = self
            .list_files()?
            .into_par_iter()
            .enumerate()
            .map(|(index, path)| {
                let node = nodes
                    .iter()
                    .position(|node| get_node_name(&path) == Some(&node.name));
                let node = node.unwrap_or(nodes.len() + index) as u32;
                let offset =
                    (self.offsets.get(&path.metadata()?.ino())).map_or(0, |(_, offset)| *offset);
                read_log(&path, offset, node, &run.functions)
                    .with_context(|| format!("cannot read {}", path.display()))
            });
        Ok(per_node.collect::<Result<Vec<_>>>()?.concat())
    }

    fn list_files(&self) -> Result<Vec<PathBuf>> {
        let entries = self.directory.read_dir().with_context(|| {
            format!(
                "cannot list the execution logs in {}",
                self.directory.display()
            )
        })?;
        let mut paths = entries
            .map(|entry| Ok(entry?.path()))
            .collect::<Result<Vec<_>>>()?;
        paths.retain(|path| get_node_name(path).is_some());
        Ok(paths)
    }
}

fn get_node_name(path: &Path) -> Option<&str> {
    let name = path.file_name()?.to_str()?;
    name.strip_suffix(".1")
        .unwrap_or(name)
        .strip_suffix(".jsonl")
}

fn read_log(
    path: &Path,
    offset: u64,
    node: u32,
    functions: &[String],
) -> Result<Vec<ExecutionRecord>> {
    let mut reader = BufReader::with_capacity(1 << 18, File::open(path)?);
    reader.seek(SeekFrom::Start(offset))?;
    let mut executions = Vec::new();
    for text in reader.split(b'\n') {
        let text = text?;
        // A full disk or a power loss can tear a line. If that execution delivered a result, the
        // identity checker reports the result as having no logged origin.
        let Ok(line) = serde_json::from_slice::<LogLine>(&text) else {
            continue;
        };
        if let Some(function) = functions.iter().position(|name| name == line.function) {
            executions.push(ExecutionRecord {
                identity: IdentityId {
                    params_sha256: line.params_sha256,
                    function: function as u16,
                },
                execution_id: hash_bytes(line.execution_id.as_bytes()),
                process: ProcessId {
                    node,
                    pid: line.pid,
                },
                started_us: line.unix_us,
            });
        }
    }
    Ok(executions)
}
