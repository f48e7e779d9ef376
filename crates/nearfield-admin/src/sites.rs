//! Runs a command in several sites, and names those that it has missed.
//!
//! Sites share no state, so a site that fails neither stops nor delays the others. With a single site
//! nothing is labelled.

use anstream::println;
use anyhow::{anyhow, ensure};
use futures_util::future::join_all;
use nearfield_daemon::config::{ClusterArguments, ClusterConfig};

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
        let Some(site) = &self.site else {
            return Ok(config.split_sites());
        };
        let sites = config.list_sites();
        ensure!(
            sites.contains(&&**site),
            "the cluster file has no site {site:?}; its sites are {}",
            sites.join(", ")
        );
        Ok(vec![config.select_site(site)])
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

/// Runs `task` for all `sites` at once. Returns the values of those that succeed, and an error that
/// names the others.
pub async fn visit_sites<'a, S: AsRef<ClusterConfig> + 'a, T>(
    sites: impl IntoIterator<Item = &'a S>,
    task: impl AsyncFn(&'a S) -> anyhow::Result<T>,
) -> (Vec<T>, anyhow::Result<()>) {
    let tasks = (sites.into_iter()).map(async |site| (site.as_ref(), task(site).await));
    let (mut values, mut names, mut messages) = (Vec::new(), Vec::new(), Vec::new());
    for (view, result) in join_all(tasks).await {
        match result {
            Ok(value) => values.push(value),
            Err(error) if !view.has_several_sites() => return (values, Err(error)),
            Err(error) => {
                names.push(view.get_site());
                messages.push(label_lines(view, format_args!("{error:#}")));
            }
        }
    }
    if names.is_empty() {
        return (values, Ok(()));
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
