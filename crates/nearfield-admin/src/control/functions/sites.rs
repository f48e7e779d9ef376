//! Finds the sites that a `function` command applies to, and keeps a function in one home.
//!
//! A version is only in the maps of the sites that run it.

use std::path::Path;
use std::{ptr, slice};

use anyhow::{anyhow, bail, ensure};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use nearfield_daemon::config::{ClusterConfig, load_functions_file};
use nearfield_membership::function::{FunctionConfig, FunctionScope};
use nearfield_membership::{Activation, ClusterMap, FULL_SHARE_PPM, FunctionVersion, VersionState};
use nearfield_package::FileScanner;

use super::deploy::LocalPackage;
use super::{ControllerClient, format_share};
use crate::sites::{AbsentError, label_error, run_in_sites, visit_sites};

/// A site, and its map unless the controllers have not answered.
struct SiteMap<'a> {
    client: &'a ControllerClient,
    map: anyhow::Result<ClusterMap>,
}

impl AsRef<ClusterConfig> for SiteMap<'_> {
    fn as_ref(&self) -> &ClusterConfig {
        &self.client.config
    }
}

impl SiteMap<'_> {
    fn runs_function(&self, function: &FunctionConfig) -> bool {
        let config = &self.client.config;
        function.runs_at_site(config.get_site(), config.list_sites()[0])
    }
}

/// Returns the `scope` and the `home` of `version`.
fn get_placement(version: &FunctionVersion) -> (FunctionScope, Option<String>) {
    (FunctionConfig::from_declaration(&version.declaration))
        .map_or_else(|_| Default::default(), |config| (config.scope, config.home))
}

fn has_home(version: &FunctionVersion) -> bool {
    get_placement(version).0 == FunctionScope::Home
}

fn list_versions<'a>(map: &'a ClusterMap, name: &str) -> &'a [FunctionVersion] {
    (map.get_functions().get(name)).map_or(&[], |function| &function.versions)
}

/// Returns the one of several sites that is the home of `version`, with its map. It waits for no other
/// site, once any map has the version.
pub(super) async fn find_home<'a>(
    clients: &'a [ControllerClient],
    name: &str,
    version: &str,
) -> Option<(&'a ControllerClient, ClusterMap)> {
    if clients.len() == 1 {
        return None;
    }
    let reads = (clients.iter()).map(async |client| Some((client, client.read_map().await.ok()?)));
    let mut reads = FuturesUnordered::from_iter(reads);
    while let Some(read) = reads.next().await {
        if let Some((client, map)) = read
            && let Some(found) = map.find_version(name, version)
        {
            return has_home(found).then_some((client, map));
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
    let clients = match &home {
        // Only after a version with `scope = "site"` can another site have the function.
        Some((client, map)) if list_versions(map, name).iter().all(has_home) => {
            slice::from_ref(*client)
        }
        _ => clients,
    };
    run_in_sites(clients, async |client| {
        if home
            .as_ref()
            .is_some_and(|(home, _)| !ptr::eq(*home, client))
        {
            require_inactive(client, &client.read_map().await?, name)?;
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

/// Fails if sites have given `version` to different code, as concurrent deployments can.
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

/// Fails if the site of `client` serves the function `name` itself, and so ignores its home.
fn require_inactive(client: &ControllerClient, map: &ClusterMap, name: &str) -> anyhow::Result<()> {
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
    });
    let mut sites = join_all(reads).await;
    if sites.len() > 1 {
        for function in &functions {
            check_placement(&sites, function, activate)
                .and_then(|()| check_explicit_version(&sites, function))
                .and_then(|()| check_callees(&sites, function, &functions))
                .map_err(|error| error.context("nothing was deployed"))?;
        }
    }

    let scanner = FileScanner::new(config.credentials.as_deref())
        .with_secrets_directory(config.compute.secrets_directory.clone());
    let mut packages = Vec::new();
    for site in &sites {
        let Ok(map) = &site.map else { continue };
        for function in (functions.iter()).filter(|function| site.runs_function(function)) {
            let package = LocalPackage::scan(function.clone(), &scanner, map)
                .map_err(|error| label_error(site.as_ref(), error))?;
            packages.push((site.client.config.get_site(), package));
        }
    }
    sites.retain(|site| selected_site.is_none_or(|name| site.client.config.get_site() == name));
    run_in_sites(&sites, async |site| {
        let (own, others): (Vec<_>, Vec<_>) =
            (functions.iter()).partition(|function| site.runs_function(function));
        let mut summary = Err(AbsentError::create(
            "no function of the file runs in this site",
        ));
        if !own.is_empty() {
            let map = site.map.as_ref().map_err(|error| anyhow!("{error:#}"))?;
            let packages = (packages.iter()).filter(|(name, _)| *name == site.as_ref().get_site());
            let packages = Vec::from_iter(packages.map(|(_, package)| package));
            summary = Ok(site
                .client
                .deploy_packages(map, &packages, activate)
                .await?);
        }
        if let (true, Ok(map)) = (activate, &site.map) {
            for function in others {
                require_inactive(site.client, map, &function.name.to_string())?;
            }
        }
        summary
    })
    .await
}

/// Fails if deploying `function` would move its requests to other sites without an explicit command.
fn check_placement(
    sites: &[SiteMap<'_>],
    function: &FunctionConfig,
    activate: bool,
) -> anyhow::Result<()> {
    let name = &function.name.to_string();
    let is_published_at_home = |map: &ClusterMap| {
        (list_versions(map, name).iter())
            .any(|other| other.state == VersionState::Published && has_home(other))
    };
    let is_new_at_home = function.scope == FunctionScope::Home
        && sites.iter().any(|site| {
            site.runs_function(function)
                && site
                    .map
                    .as_ref()
                    .is_ok_and(|map| !is_published_at_home(map))
        });
    for site in sites {
        let site_name = site.as_ref().get_site();
        let map = match &site.map {
            Ok(map) => map,
            Err(error) if is_new_at_home => {
                bail!("site {site_name} may be the home of {name}, and does not answer: {error:#}")
            }
            Err(_) => continue,
        };
        ensure!(
            site.runs_function(function) || !is_published_at_home(map),
            "the home of {name} is site {site_name}, and its saved results cannot move. Keep `home = {site_name:?}`, \
             or give them up: retire every version with --force, and then deploy a new one"
        );
        if let Some(pinned) = map.find_version(name, &function.version) {
            ensure!(
                pinned.state == VersionState::Staged
                    || get_placement(pinned) == (function.scope, function.home.clone()),
                "version {} of {name} has another `home` or `scope` in site {site_name}; give it a new `version`",
                function.version
            );
        }
        ensure!(
            activate
                || function.scope == FunctionScope::Home
                || !map.find_active_version(name).is_some_and(has_home),
            "site {site_name} is the home of {name}, and the other sites would switch to their first version at \
             once; pass --activate to switch every site"
        );
    }
    Ok(())
}

/// Fails if a site that does not answer may have other code under the explicit `version` of `function`.
///
/// This includes a function with a home: another site can have its versions from an earlier `home` or
/// `scope`. A derived version is a digest of its code, and a pinned one has passed this check before.
fn check_explicit_version(sites: &[SiteMap<'_>], function: &FunctionConfig) -> anyhow::Result<()> {
    let (name, version) = (&function.name.to_string(), &function.version);
    let is_pinned = (sites.iter())
        .filter_map(|site| site.map.as_ref().ok()?.find_version(name, version))
        .any(|found| found.state != VersionState::Staged);
    if version.is_empty() || is_pinned {
        return Ok(());
    }
    for site in sites {
        if let Err(error) = &site.map {
            bail!(
                "site {} does not answer, and may have other code as version {version} of {name}; omit `version`, \
                 or repeat the command when that site answers: {error:#}",
                site.as_ref().get_site()
            );
        }
    }
    Ok(())
}

/// Fails if a callee of `function`, other than those in `declared`, is deployed only in other sites.
fn check_callees(
    sites: &[SiteMap<'_>],
    function: &FunctionConfig,
    declared: &[FunctionConfig],
) -> anyhow::Result<()> {
    for callee in &function.calls {
        let is_active = |site: &SiteMap<'_>| {
            let map = site.map.as_ref().ok()?;
            Some(map.find_active_version(&callee.to_string()).is_some())
        };
        if declared.iter().all(|other| other.name != *callee)
            && sites.iter().any(|site| is_active(site) == Some(true))
            && let Some(site) = (sites.iter())
                .find(|site| site.runs_function(function) && is_active(site) == Some(false))
        {
            bail!(
                "{} has {callee} in `calls`, which does not run in its site {}; give both the same `home`, or the \
                 callee `scope = \"site\"`",
                function.name,
                site.as_ref().get_site()
            );
        }
    }
    Ok(())
}
