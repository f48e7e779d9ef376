//! Finds the sites that a `function` command applies to, and keeps a function in one home.
//!
//! A version runs only in the sites whose maps have published it.

use std::path::Path;
use std::ptr;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use nearfield_daemon::config::{ClusterConfig, load_functions_file};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{Activation, ClusterMap, FULL_SHARE_PPM, FunctionVersion, VersionState};
use nearfield_package::FileScanner;
use tokio::time::timeout;

use super::deploy::LocalPackage;
use super::placement::check_functions;
use super::reservation::reserve_versions;
use super::{ControllerClient, format_share};
use crate::sites::{AbsentError, label_error, run_in_sites, visit_sites};

/// How long a command waits for the map of a site that, according to the home, has no version of its own.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(3);

/// A site, and its map unless the controllers have not answered.
pub(super) struct SiteMap<'a> {
    pub client: &'a ControllerClient,
    pub map: anyhow::Result<ClusterMap>,
    /// Whether the command deploys in this site.
    pub is_selected: bool,
    /// The versions of the functions file that run in this site.
    pub packages: Vec<LocalPackage>,
    /// Why the workers of its new versions have not become ready.
    pub staging_error: Option<anyhow::Error>,
}

impl AsRef<ClusterConfig> for SiteMap<'_> {
    fn as_ref(&self) -> &ClusterConfig {
        &self.client.config
    }
}

impl SiteMap<'_> {
    pub fn get_name(&self) -> &str {
        self.client.config.get_site()
    }

    pub fn runs_function(&self, function: &FunctionConfig) -> bool {
        function.runs_at_site(self.get_name(), self.client.config.list_sites()[0])
    }

    pub fn iter_deployable_packages(&self) -> impl Iterator<Item = &LocalPackage> {
        (self.packages.iter()).filter(|_| self.is_selected && self.staging_error.is_none())
    }

    fn require_map(&self) -> anyhow::Result<&ClusterMap> {
        match (&self.map, &self.staging_error) {
            (Err(error), _) | (_, Some(error)) => Err(anyhow!("{error:#}")),
            (Ok(map), None) => Ok(map),
        }
    }
}

/// It is false for a retired version, which runs nowhere.
pub(super) fn has_home(version: &FunctionVersion) -> bool {
    version.state != VersionState::Retired && !version.is_site_scoped()
}

pub(super) fn list_versions<'a>(map: &'a ClusterMap, name: &str) -> &'a [FunctionVersion] {
    (map.get_functions().get(name)).map_or(&[], |function| &function.versions)
}

/// Returns whether the site of `map` is the home of the function `name`.
pub(super) fn is_home_site(map: &ClusterMap, name: &str) -> bool {
    (list_versions(map, name).iter())
        .any(|version| version.state == VersionState::Published && has_home(version))
}

/// For the map of the function's home, returns whether another site may serve a version of its own.
pub(super) fn has_site_scope(map: &ClusterMap, name: &str) -> bool {
    (list_versions(map, name).iter())
        .any(|version| version.state != VersionState::Staged && version.is_site_scoped())
}

/// Returns the one of several sites that is the home of `version`. It waits for no other site, once any
/// map has the version.
pub(super) async fn find_home<'a>(
    clients: &'a [ControllerClient],
    name: &str,
    version: &str,
) -> Option<&'a ControllerClient> {
    if clients.len() == 1 {
        return None;
    }
    let reads = (clients.iter()).map(async |client| Some((client, client.read_map().await.ok()?)));
    let mut reads = FuturesUnordered::from_iter(reads);
    while let Some(read) = reads.next().await {
        if let Some((client, map)) = read
            && let Some(found) = map.find_version(name, version)
        {
            return has_home(found).then_some(client);
        }
    }
    None
}

/// Carries out `activation` in the sites that run its version.
pub(super) async fn activate_in_sites(
    clients: &[ControllerClient],
    activation: &Activation,
) -> anyhow::Result<()> {
    let (name, version) = (&activation.function, &activation.version);
    let home = find_home(clients, name, version).await;
    run_in_sites(clients, async |client| {
        if let Some(home) = home.filter(|home| !ptr::eq(*home, client)) {
            require_inactive(client, home, name).await?;
            return Err(AbsentError::create("the version has another home"));
        }
        client.activate_version(activation.clone()).await?;
        Ok(match activation.share_ppm {
            FULL_SHARE_PPM => format!("version {version} of {name} is active"),
            share_ppm => format!(
                "version {version} of {name} gets {} of the requests",
                format_share(share_ppm)
            ),
        })
    })
    .await?;
    match home.is_none() && clients.len() > 1 {
        true => check_same_code(clients, name, version).await,
        false => Ok(()),
    }
}

/// Fails if sites have given `version` to different code, as concurrent deployments of release 0.7.0 could.
async fn check_same_code(
    clients: &[ControllerClient],
    name: &str,
    version: &str,
) -> anyhow::Result<()> {
    let (digests, outcome) = visit_sites(clients, async |client| {
        let map = client.read_map().await?;
        Ok(map.find_version(name, version).map(|pinned| pinned.digest))
    })
    .await;
    ensure!(
        digests.windows(2).all(|pair| pair[0] == pair[1]),
        "the sites have different code as version {version} of {name}, as `nearfield function list` shows; \
         deploy a new version"
    );
    outcome
}

/// Fails if the site of `client` serves the function `name` itself, and so ignores `home`.
///
/// The site may be silent only if the home's map shows that it has no version. It is asked even then,
/// since deployments of release 0.7.0 and installed versions leave no record in the home.
async fn require_inactive(
    client: &ControllerClient,
    home: &ControllerClient,
    name: &str,
) -> anyhow::Result<()> {
    let map = match timeout(FOLLOWER_TIMEOUT, client.read_map()).await {
        Ok(map) => map?,
        Err(_) if !has_site_scope(&home.read_map().await?, name) => return Ok(()),
        Err(_) => client.read_map().await?,
    };
    if let Some(FunctionVersion { version, .. }) = map.find_active_version(name) {
        bail!(
            "its devices still get its own version {version} of {name}; to send them to the home site, run \
             `nearfield function retire {name} {version} --force --site {}`",
            client.config.get_site()
        );
    }
    Ok(())
}

/// Deploys each version of the functions file at `path` in the sites that run it, or only in
/// `selected_site`. Nothing is deployed if any site that answers refuses a declaration.
pub(super) async fn deploy_in_sites(
    clients: &[ControllerClient],
    selected_site: Option<&str>,
    path: &Path,
    activate: bool,
) -> anyhow::Result<()> {
    let config = &clients[0].config;
    let functions = load_functions_file(&std::path::absolute(path)?, config.list_file_nodes())?;
    ensure!(
        !functions.is_empty(),
        "{} has no [[function]] table",
        path.display()
    );
    for (index, function) in functions.iter().enumerate().filter(|_| activate) {
        ensure!(
            (functions[..index].iter()).all(|other| other.name != function.name),
            "--activate needs a file with one version of each function"
        );
    }
    let reads = clients.iter().map(async |client| SiteMap {
        client,
        map: client.read_map().await,
        is_selected: selected_site.is_none_or(|name| client.config.get_site() == name),
        packages: Vec::new(),
        staging_error: None,
    });
    let mut sites = join_all(reads).await;
    let describe_refusal = |error: anyhow::Error| error.context("nothing was deployed");
    if sites.len() > 1 {
        check_functions(&sites, &functions, activate).map_err(describe_refusal)?;
    }

    let scanner = FileScanner::new(config.credentials.as_deref())
        .with_secrets_directory(config.compute.secrets_directory.clone());
    for site in &mut sites {
        let Ok(map) = &site.map else { continue };
        site.packages = (functions.iter())
            .filter(|function| site.runs_function(function))
            .map(|function| LocalPackage::scan(function.clone(), &scanner, map))
            .collect::<anyhow::Result<_>>()
            .map_err(|error| label_error(site.as_ref(), error))?;
    }
    if sites.len() > 1 {
        (reserve_versions(&mut sites, &functions).await).map_err(describe_refusal)?;
    }
    run_in_sites(sites.iter().filter(|site| site.is_selected), async |site| {
        let mut summary = Err(AbsentError::create(
            "no function of the file runs in this site",
        ));
        if (functions.iter()).any(|function| site.runs_function(function)) {
            let (map, packages) = (site.require_map()?, Vec::from_iter(&site.packages));
            summary = Ok((site.client.deploy_packages(map, &packages, activate)).await?);
        }
        let others =
            (functions.iter()).filter(|function| activate && !site.runs_function(function));
        let checks = others.map(async |function| {
            let home = (sites.iter().find(|home| home.runs_function(function)))
                .expect("the functions file names only sites of the cluster file");
            require_inactive(site.client, home.client, &function.name.to_string()).await
        });
        (join_all(checks).await.into_iter()).collect::<anyhow::Result<()>>()?;
        summary
    })
    .await
}
