//! The commands that observe a cluster.

mod inspect;
mod requests;
mod status;

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use nearfield_transport::{AdminClient, create_runtime};
use serde::Serialize;
use tabwriter::TabWriter;

pub(crate) use self::requests::parse_time;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::monitor::requests::{FAILURES_PATH, REQUESTS_PATH};

use crate::sites::{SiteArguments, write_output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the nodes, pending entries and under-replicated shards
    Status(status::Arguments),
    /// Search the edge routers' logs of every reply
    Requests(requests::Arguments),
    /// Search those logs for failures and busy refusals
    Failures(requests::Arguments),
    /// Show the replicas, holder, attempts and outcome of one request, without running it
    Inspect(inspect::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        create_runtime()?.block_on(async {
            match self {
                Self::Status(arguments) => status::print_report(arguments).await,
                Self::Requests(arguments) => {
                    write_output(&requests::create_report(arguments, REQUESTS_PATH).await?)
                }
                Self::Failures(arguments) => {
                    write_output(&requests::create_report(arguments, FAILURES_PATH).await?)
                }
                Self::Inspect(arguments) => inspect::print_report(arguments).await,
            }
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    sites: SiteArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// How long to wait for each node
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl CommonArguments {
    fn load_sites(&self) -> anyhow::Result<(Vec<ClusterConfig>, AdminClient)> {
        let sites = self.sites.load_sites()?;
        let client = sites[0].create_admin_client()?.with_timeout(self.timeout);
        Ok((sites, client))
    }

    fn format_report<T: Serialize + ?Sized>(
        &self,
        report: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<String> {
        Ok(if self.json {
            serde_json::to_string_pretty(report)? + "\n"
        } else {
            format_text(report)
        })
    }
}

/// Aligns `rows` in columns. Cells can hold text from devices, so control characters become spaces.
pub(crate) fn format_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut writer = TabWriter::new(Vec::new());
    for row in [headings.map(String::from)].into_iter().chain(rows) {
        let line = row
            .map(|cell| cell.replace(char::is_control, " "))
            .join("\t");
        writeln!(writer, "{line}").expect("writing to a Vec cannot fail");
    }
    let table = writer.into_inner().expect("writing to a Vec cannot fail");
    String::from_utf8_lossy(&table)
        .lines()
        .flat_map(|line| [line.trim_end(), "\n"])
        .collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn control_characters_in_cells_do_not_reach_the_terminal() {
        let table = super::format_table(["A", "B"], [["x\ty\n".into(), "\x1b[2J".into()]]);
        assert_eq!(table, "A     B\nx y    [2J\n");
    }
}
