//! The `call`, `submit`, `lookup` and `cancel` commands.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use nearfield_admin::output::write_result;
use nearfield_client::{
    Blob, Client, ClientConfig, DeviceCredentials, Priority, Progress, Request, RequestStatus,
    Traceparent, VersionedStatus,
};
use nearfield_daemon::config::ClusterArguments;
use nearfield_daemon::request_arguments::{RequestArguments, read_input};
use nearfield_transport::security::CredentialsDirectory;
use nearfield_wire::Reference;
use nearfield_wire::limits::MAX_BLOB_BYTES;

/// `EX_TEMPFAIL` of sysexits.h: the same call may succeed later.
const RETRYABLE_EXIT_CODE: u8 = 75;
/// The interval between progress lines when standard error is not a terminal.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Call a function: the result goes to standard output and progress to standard error
    #[command(
        after_help = "Exit status: 0 for a result, 75 for a failure that a retry may clear, 1 otherwise."
    )]
    Call(CallArguments),
    /// Start a job that survives a node's crash, and print its state and version
    #[command(
        after_help = "Exit status: 0 for an accepted job or a result, 75 for a failure that a retry may clear, 1 otherwise."
    )]
    Submit(WorkArguments),
    /// Print a request's saved result, or the state of its work, without starting it
    #[command(
        after_help = "Exit status: 0 for a result, 75 for pending work or a failure that a retry may clear, 1 otherwise."
    )]
    Lookup(QueryArguments),
    /// Cancel a request's queued or running work
    Cancel(QueryArguments),
}

#[derive(Debug, clap::Args)]
pub struct WorkArguments {
    #[command(flatten)]
    query: QueryArguments,
    /// Attach a file that the parameters name by its SHA-256 (repeatable)
    #[arg(long, value_name = "FILE")]
    blob: Vec<PathBuf>,
    /// Supply a blob from a saved result, by the reference that --no-content has printed (repeatable)
    #[arg(long, value_name = "REFERENCE")]
    input: Vec<Reference>,
    /// Order of service under contention; high needs a token that allows it
    #[arg(long, value_name = "high|normal|low", default_value = "normal")]
    priority: Priority,
}

#[derive(Debug, clap::Args)]
pub struct CallArguments {
    #[command(flatten)]
    work: WorkArguments,
    /// Keep the queued work if this command exits or reaches its deadline
    #[arg(long)]
    detach: bool,
}

#[derive(Debug, clap::Args)]
pub struct QueryArguments {
    #[command(flatten)]
    request: RequestArguments,
    /// A deployed version of the function [default: the active one]
    #[arg(long, alias = "function-version")]
    version: Option<String>,
    /// Print the result's reference, SHA-256 and length as JSON, in place of its bytes
    #[arg(long)]
    no_content: bool,
    /// Time to wait for the reply
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    deadline: Duration,
    /// W3C trace context, for the request log, the function and its calls
    #[arg(long, value_name = "00-TRACE_ID-SPAN_ID-FLAGS")]
    traceparent: Option<Traceparent>,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Call as a device of this site [default: the first]
    #[arg(long, value_name = "SITE", conflicts_with = "edge")]
    site: Option<String>,
    /// NDN address of an edge router, instead of a cluster file (repeatable, in order of preference)
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["data_dir", "config"])]
    edge: Vec<String>,
    /// The cluster's CA certificate in PEM; turns on TLS
    #[arg(long, value_name = "FILE", requires = "token_file")]
    ca_file: Option<PathBuf>,
    /// File with a device token [default: the cluster's call.token]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        let prints_reference = match &self {
            Self::Call(CallArguments { work, .. }) | Self::Submit(work) => work.query.no_content,
            Self::Lookup(query) => query.no_content,
            _ => false,
        };
        let pending_exit_code = match self {
            Self::Submit(_) => ExitCode::SUCCESS,
            _ => RETRYABLE_EXIT_CODE.into(),
        };
        let reply = match self {
            Self::Call(arguments) => {
                let request = arguments
                    .work
                    .build_request()?
                    .with_detach(arguments.detach);
                let client = arguments.work.query.connect()?;
                let mut display = ProgressDisplay::new();
                let reply = runtime.block_on(
                    client.call_with_progress(request, |progress| display.show_progress(progress)),
                );
                display.bar.finish_and_clear();
                reply.map(VersionedStatus::from)
            }
            Self::Submit(work) => {
                runtime.block_on(work.query.connect()?.submit(work.build_request()?))
            }
            Self::Lookup(query) => runtime.block_on(
                query
                    .connect()?
                    .lookup(query.build_request()?)
                    .include_version(),
            ),
            Self::Cancel(query) => runtime.block_on(
                query
                    .connect()?
                    .cancel(query.build_request()?)
                    .include_version(),
            ),
        };
        let suffix = match &reply {
            Ok(VersionedStatus { version, .. }) if !version.is_empty() => {
                format!(" (version {})", version.escape_debug())
            }
            _ => String::new(),
        };
        match reply.map(|reply| reply.status) {
            Ok(RequestStatus::Queued) => {
                eprintln!("queued{suffix}");
                Ok(pending_exit_code)
            }
            Ok(RequestStatus::Running { fraction }) => {
                let percentage = fraction.map(|done| format!(": {:.0}%", done * 100.0));
                eprintln!("running{}{suffix}", percentage.unwrap_or_default());
                Ok(pending_exit_code)
            }
            Ok(RequestStatus::Cancelled) => {
                eprintln!("cancelled{suffix}");
                Ok(ExitCode::SUCCESS)
            }
            Ok(RequestStatus::Finished(result)) if prints_reference => {
                let reference: Reference = str::from_utf8(&result.content)?.parse()?;
                let description = serde_json::json!({
                    "reference": reference.to_string(),
                    "sha256": reference.to_hex_digest(),
                    "length": reference.content.length,
                });
                write_result(format!("{description}\n").as_bytes())
                    .context("cannot write the reference")?;
                Ok(ExitCode::SUCCESS)
            }
            Ok(RequestStatus::Finished(result)) => {
                write_result(&result.content).context("cannot write the result")?;
                Ok(ExitCode::SUCCESS)
            }
            Err(failure) => {
                // The message may quote a function's output, which must not control the terminal.
                let is_unsafe =
                    |character: char| character.is_control() && !"\n\t".contains(character);
                eprintln!(
                    "error: {}",
                    failure.to_string().replace(is_unsafe, "\u{fffd}")
                );
                Ok(if failure.retryable {
                    RETRYABLE_EXIT_CODE.into()
                } else {
                    ExitCode::FAILURE
                })
            }
        }
    }
}

impl WorkArguments {
    fn build_request(&self) -> Result<Request> {
        let mut request = self.query.build_request()?.with_priority(self.priority);
        for reference in &self.input {
            request = request.with_reference(reference.clone())?;
        }
        for path in &self.blob {
            request = request.with_blob(Blob::new(read_input(path, MAX_BLOB_BYTES)?)?)?;
        }
        Ok(request)
    }
}

impl QueryArguments {
    fn build_request(&self) -> Result<Request> {
        let request = self.request.to_request()?.with_deadline(self.deadline);
        let request = request.with_traceparent(self.traceparent);
        let request = request.with_content(!self.no_content);
        Ok(match &self.version {
            Some(version) => request.with_version(version)?,
            None => request,
        })
    }

    fn connect(&self) -> Result<Client> {
        Ok(Client::new(self.build_client_config()?)?)
    }

    fn build_client_config(&self) -> Result<ClientConfig> {
        let (config, directory) = if self.edge.is_empty() {
            let mut cluster = self.cluster.load_config()?;
            if let Some(site) = &self.site {
                cluster = cluster.require_site(site)?;
            }
            (
                ClientConfig::from_cluster(&cluster, 0),
                cluster.credentials.map(CredentialsDirectory::new),
            )
        } else {
            (ClientConfig::from_addresses(&self.edge), None)
        };
        let authority = match (&self.ca_file, &directory) {
            (Some(path), _) => read_text(path)?,
            (None, Some(directory)) => directory.read_authority()?,
            (None, None) if self.token_file.is_some() => bail!("--token-file needs --ca-file"),
            (None, None) => return Ok(config),
        };
        let token = match &self.token_file {
            Some(path) => read_text(path)?,
            None => directory
                .context("--ca-file needs --token-file")?
                .read_call_token()?,
        };
        Ok(config.with_credentials(DeviceCredentials::new(&authority, &token)?))
    }
}

fn read_text(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A spinner or a bar on a terminal, and otherwise one line a second.
struct ProgressDisplay {
    bar: ProgressBar,
    next_line: Instant,
}

impl ProgressDisplay {
    const BAR_LENGTH: f32 = 1000.0;

    fn new() -> Self {
        Self {
            bar: ProgressBar::new(Self::BAR_LENGTH as u64),
            next_line: Instant::now(),
        }
    }

    fn show_progress(&mut self, Progress { fraction, .. }: Progress) {
        if !self.bar.is_hidden() {
            let template = match fraction {
                Some(_) => "{spinner} running {elapsed} {wide_bar} {percent}%",
                None => "{spinner} running {elapsed}",
            };
            self.bar
                .set_style(ProgressStyle::with_template(template).expect("the template is valid"));
            self.bar
                .set_position((fraction.unwrap_or(0.0) * Self::BAR_LENGTH) as u64);
        } else if Instant::now() >= self.next_line {
            self.next_line = Instant::now() + PROGRESS_LINE_INTERVAL;
            let state =
                fraction.map_or("running".to_owned(), |done| format!("{:.0}%", done * 100.0));
            eprintln!(
                "progress: {state} after {:.1} s",
                self.bar.elapsed().as_secs_f64()
            );
        }
    }
}
