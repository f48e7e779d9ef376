//! Reads the stand-in functions' execution logs, `NODE.jsonl` for each compute node.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nearfield_checker::{ExecutionRecord, IdentityId, ProcessId, hash_bytes};
use rayon::prelude::*;
use serde::Deserialize;

use super::run_conditions::Run;

pub struct ExecutionLogs {
    directory: PathBuf,
    /// Where to start reading each file, if not at its beginning.
    offsets: HashMap<PathBuf, u64>,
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
            let length = path.metadata()?.len();
            self.offsets.insert(path, length);
        }
        Ok(())
    }

    /// Numbers the nodes as the run's topology does. Any other node, such as one that joined during
    /// the run, gets a higher number.
    pub fn read_executions(&self, run: &Run) -> Result<Vec<ExecutionRecord>> {
        let nodes = &run.topology.compute_nodes;
        let per_node = self
            .list_files()?
            .into_par_iter()
            .enumerate()
            .map(|(index, path)| {
                let node = nodes
                    .iter()
                    .position(|node| path.file_stem() == Some(node.name.as_ref()));
                let node = node.unwrap_or(nodes.len() + index) as u32;
                let offset = self.offsets.get(&path).copied().unwrap_or(0);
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
        paths.retain(|path| path.extension() == Some("jsonl".as_ref()));
        Ok(paths)
    }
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
