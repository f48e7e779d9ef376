//! Reads the stand-in functions' execution logs, `NODE.jsonl` for each compute node.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nearfield_checker::{ExecutionRecord, IdentityId, ProcessId, hash_bytes};
use rayon::prelude::*;
use serde::Deserialize;

use crate::topology::Topology;

pub struct ExecutionLogs {
    /// The path and the offset to read from, in the order of [`Topology::compute_nodes`].
    files: Vec<(PathBuf, u64)>,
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
    pub fn open(directory: &Path, topology: &Topology) -> Result<Self> {
        ensure!(
            directory.is_dir(),
            "execution log directory {} does not exist",
            directory.display()
        );
        let nodes = topology.compute_nodes.iter();
        let files = nodes.map(|node| (directory.join(format!("{}.jsonl", node.name)), 0));
        Ok(Self {
            files: files.collect(),
        })
    }

    /// Skips the lines written so far. A run with a fresh seed shares no identity with them.
    pub fn skip_existing_lines(&mut self) {
        for (path, offset) in &mut self.files {
            *offset = path.metadata().map_or(0, |metadata| metadata.len());
        }
    }

    pub fn read_executions(&self, functions: &[String]) -> Result<Vec<ExecutionRecord>> {
        let per_node = self
            .files
            .par_iter()
            .enumerate()
            .map(|(node, (path, offset))| {
                read_log(path, *offset, node as u32, functions)
                    .with_context(|| format!("cannot read {}", path.display()))
            });
        Ok(per_node.collect::<Result<Vec<_>>>()?.concat())
    }
}

fn read_log(
    path: &Path,
    offset: u64,
    node: u32,
    functions: &[String],
) -> Result<Vec<ExecutionRecord>> {
    let mut reader = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        file => BufReader::with_capacity(1 << 18, file?),
    };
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
