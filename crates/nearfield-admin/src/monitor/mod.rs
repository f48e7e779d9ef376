//! The commands that observe a cluster.

mod inspect;
mod requests;
mod status;

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use nearfield_transport::{AdminClient, create_runtime};
use serde::Serialize;
use tabwriter::TabWriter;

pub(crate) use self::requests::parse_time;
use nearfield_daemon::config::{ClusterArguments, ClusterConfig};
use nearfield_daemon::monitor::requests::{FAILURES_PATH, REQUESTS_PATH};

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
        let output = create_runtime()?.block_on(async {
            match self {
                Self::Status(arguments) => status::create_report(arguments).await,
                Self::Requests(arguments) => {
                    requests::create_report(arguments, REQUESTS_PATH).await
                }
                Self::Failures(arguments) => {
                    requests::create_report(arguments, FAILURES_PATH).await
                }
                Self::Inspect(arguments) => inspect::create_report(arguments).await,
            }
        })?;
        match io::stdout().write_all(output.as_bytes()) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(ExitCode::SUCCESS),
        }
    }
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// How long to wait for each node
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl CommonArguments {
    fn load_cluster(&self) -> anyhow::Result<(ClusterConfig, AdminClient)> {
        let config = self.cluster.load_config()?;
        let client = config.create_admin_client()?.with_timeout(self.timeout);
        Ok((config, client))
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
