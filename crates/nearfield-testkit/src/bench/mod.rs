//! The `bench` command: an open-loop load generator that checks every reply.
//!
//! A coordinator starts load processes, each of which runs a share of the devices on real
//! connections. Afterwards it joins their records with the functions' execution logs, runs
//! `nearfield-checker` and prints a report.
//!
//! It observes a cluster only from outside.

mod arguments;
mod clock;
mod coordinator;
mod executions;
mod floor;
mod host;
mod image_record;
mod image_worker;
mod images;
mod load;
mod recording;
mod report;
mod run_conditions;
mod schedule;
mod stand_ins;
mod topology;

use std::fs::File;
use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::bench::arguments::BenchArguments;
use crate::bench::executions::ExecutionLogs;
use crate::bench::host::HostMonitor;
use crate::bench::recording::Recording;
use crate::bench::report::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Send open-loop load, check every reply, and exit non-zero if a promise was violated
    Bench(Box<BenchArguments>),
    /// One load process of `bench`
    #[command(hide = true, name = load::COMMAND_NAME)]
    BenchLoad,
    /// The worker that the workloads with images call
    #[command(hide = true, name = image_worker::COMMAND_NAME)]
    BenchWorker,
    /// The server against which `bench` samples the floor of a remote cluster
    #[command(hide = true)]
    BenchFloor(floor::ServerArguments),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Bench(arguments) => run_bench(&arguments),
            Self::BenchWorker => image_worker::run_worker().map(|()| ExitCode::SUCCESS),
            Self::BenchFloor(arguments) => {
                floor::run_server(&arguments).map(|()| ExitCode::SUCCESS)
            }
            Self::BenchLoad => load::run_load_process().map(|()| ExitCode::SUCCESS),
        }
    }
}

fn run_bench(arguments: &BenchArguments) -> Result<ExitCode> {
    // Created first, so that a wrong path fails before the run.
    let history_file = arguments.history.as_ref().map(|path| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    });
    let history_file = history_file.transpose()?;

    let mut recording = if arguments.check.is_empty() {
        coordinator::record_run(arguments)?
    } else {
        read_recording(arguments)?
    };
    let report = Report::build(&mut recording, &arguments.split_at);
    let mut stdout = std::io::stdout().lock();
    if arguments.json {
        writeln!(stdout, "{}", serde_json::to_string(&report)?)?;
        if !report.verdict.is_clean() {
            eprint!("{}", report.verdict);
        }
    } else {
        write!(stdout, "{report}")?;
    }
    if let Some(mut file) = history_file {
        recording
            .write_file(&mut file)
            .context("cannot write the history")?;
    }
    Ok(if report.verdict.is_clean() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn read_recording(arguments: &BenchArguments) -> Result<Recording> {
    let mut recording = Recording::read_files(&arguments.check)?;
    if let Some(directory) = &arguments.executions {
        let logs = ExecutionLogs::open(directory.clone())?;
        recording.add_executions(&logs, &HostMonitor::new(None))?;
    }
    Ok(recording)
}
