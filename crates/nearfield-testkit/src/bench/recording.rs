//! Everything recorded in a run, and its JSON Lines file.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nearfield_checker::{ExecutionRecord, History, ProcessExit, RequestRecord};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::run_conditions::Run;
use crate::bench::executions::ExecutionLogs;
use crate::bench::floor::FloorSample;
use crate::bench::host::HostMonitor;
use crate::bench::image_record::ImageRecord;

pub const FORMAT_VERSION: u32 = 1;
/// How many lines are converted in parallel between writes.
const BATCH_LINE_COUNT: usize = 1 << 16;
/// The lines of one block are parsed in parallel.
const READ_BLOCK_BYTES: u64 = 16 << 20;

pub struct Recording {
    pub run: Run,
    pub history: History,
    pub images: Vec<ImageRecord>,
    pub floor: Vec<FloorSample>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line<'a> {
    Run(Box<Run>),
    Request(Cow<'a, RequestRecord>),
    Execution(ExecutionRecord),
    Exit(ProcessExit),
    Image(Cow<'a, ImageRecord>),
    Floor(FloorSample),
}

impl Recording {
    pub fn new(run: Run) -> Self {
        let history = History {
            functions: run.functions.clone(),
            executions: run.has_execution_logs.then(Vec::new),
            ..History::default()
        };
        Self {
            run,
            history,
            images: Vec::new(),
            floor: Vec::new(),
        }
    }

    /// Adds the logged executions, and what `monitor` knows about the exits of their processes.
    pub fn add_executions(&mut self, logs: &ExecutionLogs, monitor: &HostMonitor) -> Result<()> {
        let executions = logs.read_executions(&self.run)?;
        // Each log holds long runs of one process, so this inserts only a few times.
        let runs = executions.chunk_by(|left, right| left.process == right.process);
        let processes: BTreeSet<_> = runs.map(|run| run[0].process).collect();
        self.history.exits = processes
            .into_iter()
            .filter_map(|process| {
                let last_alive_us = monitor.find_last_alive_time(process.pid)?;
                Some(ProcessExit {
                    process,
                    last_alive_us,
                })
            })
            .collect();
        self.history.executions = Some(executions);
        self.run.has_execution_logs = true;
        Ok(())
    }

    pub fn write_file(&self, file: &mut impl Write) -> Result<()> {
        let history = &self.history;
        let executions = history.executions.as_deref().unwrap_or_default();
        write_lines(file, &[&self.run], |&run| Line::Run(Box::new(run.clone())))?;
        write_lines(file, &history.requests, |request| {
            Line::Request(Cow::Borrowed(request))
        })?;
        write_lines(file, executions, |&execution| Line::Execution(execution))?;
        write_lines(file, &history.exits, |&exit| Line::Exit(exit))?;
        write_lines(file, &self.images, |image| {
            Line::Image(Cow::Borrowed(image))
        })?;
        write_lines(file, &self.floor, |&sample| Line::Floor(sample))
    }

    /// Reads and joins the history files of the parts of one run.
    pub fn read_files(paths: &[PathBuf]) -> Result<Self> {
        let mut recording = None;
        for path in paths {
            read_file(path, &mut recording)
                .with_context(|| format!("cannot read history {}", path.display()))?;
        }
        recording.context("the history files are empty")
    }

    fn join_part(&mut self, part: Run) -> Result<()> {
        let run = &mut self.run;
        ensure!(
            (
                part.seed,
                part.device_count,
                &part.functions,
                &part.topology
            ) == (run.seed, run.device_count, &run.functions, &run.topology),
            "its seed, device count, functions or cluster differ from the first file's"
        );
        ensure!(
            !run.has_execution_logs && !part.has_execution_logs,
            "only histories written with --part can be joined"
        );
        run.plan_runtimes.extend(part.plan_runtimes);
        run.hosts.extend(part.hosts);
        run.edge_failover_count += part.edge_failover_count;
        run.device_timeout_count += part.device_timeout_count;
        Ok(())
    }
}

fn write_lines<'a, T: Sync>(
    file: &mut impl Write,
    records: &'a [T],
    to_line: impl Fn(&'a T) -> Line<'a> + Sync,
) -> Result<()> {
    for batch in records.chunks(BATCH_LINE_COUNT) {
        let buffers = batch.par_chunks(1024).map(|chunk| {
            let mut buffer = Vec::new();
            for record in chunk {
                serde_json::to_writer(&mut buffer, &to_line(record))?;
                buffer.push(b'\n');
            }
            Ok(buffer)
        });
        for buffer in buffers.collect::<Result<Vec<_>>>()? {
            file.write_all(&buffer)?;
        }
    }
    Ok(())
}

fn read_file(path: &Path, target: &mut Option<Recording>) -> Result<()> {
    let mut reader = BufReader::new(File::open(path)?);
    let (mut block, mut next_line_number) = (Vec::new(), 1);
    loop {
        block.clear();
        reader
            .by_ref()
            .take(READ_BLOCK_BYTES)
            .read_to_end(&mut block)?;
        reader.read_until(b'\n', &mut block)?;
        if block.is_empty() {
            break;
        }
        let batch: Vec<_> = (next_line_number..)
            .zip(str::from_utf8(&block)?.lines())
            .collect();
        next_line_number += batch.len();
        let lines = batch.into_par_iter().map(|(line_number, text)| {
            serde_json::from_str::<Line>(text).with_context(|| format!("line {line_number}"))
        });
        for line in lines.collect::<Vec<_>>() {
            match (line?, &mut *target) {
                (Line::Run(run), _) if run.format_version != FORMAT_VERSION => {
                    bail!(
                        "format version {} is not {FORMAT_VERSION}",
                        run.format_version
                    )
                }
                (Line::Run(run), None) => *target = Some(Recording::new(*run)),
                (_, None) => bail!("the first line is not a `run` record"),
                (Line::Run(run), Some(recording)) => recording.join_part(*run)?,
                (Line::Request(request), Some(Recording { history, .. })) => {
                    let function = usize::from(request.identity.function);
                    ensure!(
                        function < history.functions.len(),
                        "unknown function index {function}"
                    );
                    history.requests.push(request.into_owned());
                }
                (Line::Execution(execution), Some(Recording { history, .. })) => {
                    history.executions.get_or_insert_default().push(execution);
                }
                (Line::Exit(exit), Some(Recording { history, .. })) => history.exits.push(exit),
                (Line::Image(image), Some(recording)) => recording.images.push(image.into_owned()),
                (Line::Floor(sample), Some(recording)) => recording.floor.push(sample),
            }
        }
    }
    Ok(())
}
