//! `nearfield backup` and `nearfield restore`: what a cluster cannot recompute.

mod archive;
mod create;
mod local_files;
mod restore;

use std::path::PathBuf;
use std::process::ExitCode;

use nearfield_transport::create_runtime;

use crate::sites::SiteArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save the credentials, revocations, functions and deletions; the file contains private keys
    Backup {
        /// The file to write; an earlier backup there is replaced
        file: PathBuf,
        #[command(flatten)]
        cluster: SiteArguments,
    },
    /// Apply a backup, and the log of later revocations and deletions, to a new or restored cluster
    Restore {
        /// A file that `nearfield backup` wrote
        file: PathBuf,
        /// Confirm that this node's machine is off, so that it need not answer (repeatable)
        #[arg(long, value_name = "NODE")]
        offline: Vec<String>,
        #[command(flatten)]
        cluster: SiteArguments,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let runtime = create_runtime()?;
        match self {
            Self::Backup { file, cluster } => {
                runtime.block_on(create::create_backup(&file, &cluster))?;
            }
            Self::Restore {
                file,
                offline,
                cluster,
            } => runtime.block_on(restore::restore_backup(&file, &cluster, &offline))?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
