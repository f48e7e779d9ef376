//! Runs a command in several sites, and names those that it has missed.
//!
//! Sites share no state, so a site that fails neither stops nor delays the others. With a single site
//! nothing is labelled.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anstream::println;
use anyhow::anyhow;
use futures_util::future::join_all;
use nearfield_daemon::config::{ClusterArguments, ClusterConfig};
use serde_json::{Value, json};

/// Selects the sites that a command covers.
#[derive(clap::Args)]
pub struct SiteArguments {
    /// Only this site [default: every site]
    #[arg(long, value_name = "SITE")]
    pub site: Option<String>,
    #[command(flatten)]
    pub cluster: ClusterArguments,
}

impl SiteArguments {
    /// Returns the view of each selected site.
    pub fn load_sites(&self) -> anyhow::Result<Vec<ClusterConfig>> {
        let config = self.cluster.load_config()?;
        Ok(match &self.site {
            Some(site) => vec![config.require_site(site)?],
            None => config.split_sites(),
        })
    }
}

/// Says that a site lacks what the command names. It is an error only if every site does.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AbsentError(String);

impl AbsentError {
    pub fn create(message: impl Into<String>) -> anyhow::Error {
        Self(message.into()).into()
    }
}

/// Starts each line of `text` with the site of `view`, unless the file has only one.
pub fn label_lines(view: &ClusterConfig, text: impl std::fmt::Display) -> String {
    let text = text.to_string();
    if !view.has_several_sites() {
        return text;
    }
    let site = view.get_site();
    Vec::from_iter(text.lines().map(|line| format!("site {site}: {line}"))).join("\n")
}

pub fn label_error(view: &ClusterConfig, error: anyhow::Error) -> anyhow::Error {
    anyhow!(label_lines(view, format_args!("{error:#}")))
}

/// Runs `task` for all `sites` at once. Returns the values of those that succeed, and an error that
/// names the others.
pub async fn visit_sites<'a, S: AsRef<ClusterConfig> + 'a, T>(
    sites: impl IntoIterator<Item = &'a S>,
    task: impl AsyncFn(&'a S) -> anyhow::Result<T>,
) -> (Vec<T>, anyhow::Result<()>) {
    let tasks = (sites.into_iter()).map(async |site| (site.as_ref(), task(site).await));
    let (mut values, mut names, mut messages) = (Vec::new(), Vec::new(), Vec::new());
    let mut absence = None;
    for (view, result) in join_all(tasks).await {
        match result {
            Ok(value) => values.push(value),
            Err(error) if !view.has_several_sites() => return (values, Err(error)),
            Err(error) if error.is::<AbsentError>() => absence = absence.or(Some(error)),
            Err(error) => {
                names.push(view.get_site());
                messages.push(label_error(view, error).to_string());
            }
        }
    }
    if names.is_empty() {
        let outcome = absence.filter(|_| values.is_empty()).map_or(Ok(()), Err);
        return (values, outcome);
    }
    let (names, messages) = (names.join(", "), messages.join("\n"));
    let error =
        anyhow!("missed these sites: {names}; repeat the command to complete it\n{messages}");
    (values, Err(error))
}

/// Runs `task` for all `sites` at once, and prints each summary as soon as its site has ended.
pub async fn run_in_sites<'a, S: AsRef<ClusterConfig> + 'a>(
    sites: impl IntoIterator<Item = &'a S>,
    task: impl AsyncFn(&'a S) -> anyhow::Result<String>,
) -> anyhow::Result<()> {
    let print_summary = async |site: &'a S| {
        println!("{}", label_lines(site.as_ref(), task(site).await?));
        Ok(())
    };
    visit_sites(sites, print_summary).await.1
}

/// Prints the report that `task` returns for each of `sites`. Those of a file with several sites get
/// headings, or with `is_json` become the members of an object `sites`.
pub async fn print_reports<S: AsRef<ClusterConfig>>(
    sites: &[S],
    is_json: bool,
    task: impl AsyncFn(&S) -> anyhow::Result<String>,
) -> anyhow::Result<()> {
    let (reports, outcome) = visit_sites(sites, async |site| {
        Ok((site.as_ref().get_site(), task(site).await?))
    })
    .await;
    let output = if !sites[0].as_ref().has_several_sites() {
        String::from_iter(reports.into_iter().map(|(_, report)| report))
    } else if is_json {
        let members = (reports.iter())
            .map(|(site, report)| Ok((site, serde_json::from_str::<Value>(report)?)))
            .collect::<anyhow::Result<BTreeMap<_, _>>>()?;
        format!("{:#}\n", json!({"sites": members}))
    } else {
        let sections = (reports.iter()).map(|(site, report)| format!("Site {site}\n\n{report}"));
        Vec::from_iter(sections).join("\n")
    };
    write_output(&output).and(outcome)
}

/// Writes to standard output, whose reader may have left.
pub fn write_output(output: &str) -> anyhow::Result<()> {
    match io::stdout().write_all(output.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
