//! Orders the deployments of a new version across sites, before any of them publishes it.
//!
//! The version is staged in its sites, compared with what the other maps have staged meanwhile, and
//! then reserved in the maps that later commands rely on:
//!
//! - The log of a function's home decides the code of every explicit version, whatever its scope. One with
//!   `scope = "site"` is reserved in the first site before that, whose log decides if there is no home.
//! - A function's home has a version with `scope = "site"` before any other site serves one. So a home
//!   without such a version knows that all sites follow it.
//!
//! See `journal/one-version-two-codes.md`.

use anyhow::{Context, anyhow, ensure};
use futures_util::future::join_all;
use nearfield_membership::function::{FunctionConfig, FunctionScope};
use nearfield_membership::{FunctionChange, FunctionVersion, VersionState};

use super::deploy::LocalPackage;
use super::sites::{SiteMap, has_home, has_site_scope, is_home_site, list_versions};
use crate::sites::label_error;

/// A version that the map of a site must have, in any state but staged.
struct Reservation {
    site_index: usize,
    function: String,
    version: FunctionVersion,
}

/// Prepares the deployment of `functions`, and updates `sites` for it. A site whose workers fail gets
/// a `staging_error`. After a failure of the whole, no version stays staged.
pub(super) async fn reserve_versions(
    sites: &mut [SiteMap<'_>],
    functions: &[FunctionConfig],
) -> anyhow::Result<()> {
    let needs_order = functions.iter().any(|function| {
        is_new_home(sites, function)
            || !function.version.is_empty()
                && list_new_packages(sites).any(|package| is_package_of(package, function))
            || !list_reservations(sites, function).is_empty()
    });
    if !needs_order {
        return Ok(());
    }
    let stagings = join_all(sites.iter().map(async |site| {
        let packages = Vec::from_iter(list_new_packages(std::slice::from_ref(site)));
        match &site.map {
            Ok(map) if !packages.is_empty() => site.client.stage_packages(map, &packages).await,
            _ => Ok(()),
        }
    }))
    .await;
    for (site, staging) in sites.iter_mut().zip(stagings) {
        site.staging_error = staging.err();
    }
    let outcome = commit_reservations(sites, functions).await;
    if outcome.is_err() {
        join_all(sites.iter().map(unstage_versions)).await;
    }
    outcome
}

async fn commit_reservations(
    sites: &mut [SiteMap<'_>],
    functions: &[FunctionConfig],
) -> anyhow::Result<()> {
    // A version whose workers have failed everywhere leaves its name free.
    let functions = Vec::from_iter((functions.iter()).filter(|function| {
        (sites.iter().flat_map(SiteMap::iter_deployable_packages))
            .any(|package| is_package_of(package, function))
    }));
    if functions.is_empty() {
        return Ok(());
    }
    reread_maps(sites).await?;
    (functions.iter()).try_for_each(|function| check_concurrent_versions(sites, function))?;
    for function in functions {
        for reservation in list_reservations(sites, function) {
            let site = &mut sites[reservation.site_index];
            (commit_reservation(site, &reservation).await)
                .map_err(|error| label_error(site.as_ref(), error))?;
        }
    }
    // The rollout that publishes a version fails if another command has changed its entry since.
    for site in sites {
        let Ok(map) = &site.map else { continue };
        for deployment in site
            .packages
            .iter_mut()
            .map(|package| &mut package.deployment)
        {
            if !deployment.was_published() {
                let entry = map.find_version(&deployment.function, &deployment.target.version);
                let entry = entry
                    .cloned()
                    .unwrap_or_else(|| deployment.create_staged_entry());
                deployment.previous = Some(entry);
            }
        }
    }
    Ok(())
}

/// Lists the packages that the command deploys under a name that their site has not given to any code.
fn list_new_packages<'a>(sites: &'a [SiteMap<'_>]) -> impl Iterator<Item = &'a LocalPackage> {
    (sites.iter().flat_map(SiteMap::iter_deployable_packages)).filter(|package| {
        (package.deployment.previous.iter()).all(|previous| previous.state == VersionState::Staged)
    })
}

fn is_package_of(package: &LocalPackage, function: &FunctionConfig) -> bool {
    package.deployment.function == function.name.to_string()
        && (function.version.is_empty() || package.deployment.target.version == function.version)
        && package.deployment.target.is_site_scoped() == (function.scope == FunctionScope::Site)
}

fn is_new_home(sites: &[SiteMap<'_>], function: &FunctionConfig) -> bool {
    let name = &function.name.to_string();
    function.scope == FunctionScope::Home
        && (sites.iter().filter(|site| site.runs_function(function)))
            .any(|site| site.map.as_ref().is_ok_and(|map| !is_home_site(map, name)))
}

fn list_targets<'a>(
    sites: &'a [SiteMap<'_>],
    function: &'a FunctionConfig,
) -> impl Iterator<Item = &'a FunctionVersion> {
    (sites.iter().flat_map(SiteMap::iter_deployable_packages))
        .filter(|package| is_package_of(package, function))
        .map(|package| &package.deployment.target)
}

/// Lists what the maps lack before `function` is published. The first site comes first.
fn list_reservations(sites: &[SiteMap<'_>], function: &FunctionConfig) -> Vec<Reservation> {
    let name = &function.name.to_string();
    let Some(target) = list_targets(sites, function).next() else {
        return Vec::new();
    };
    let maps = || (sites.iter()).filter_map(|site| site.map.as_ref().ok());
    let published = (maps().flat_map(|map| list_versions(map, name)))
        .filter(|version| version.state == VersionState::Published);
    let Some(version) =
        ([target].into_iter().chain(published)).find(|version| version.is_site_scoped())
    else {
        return Vec::new();
    };
    let is_undecided = !function.version.is_empty()
        && (maps().filter_map(|map| map.find_version(name, &version.version)))
            .all(|entry| entry.state == VersionState::Staged);
    let needs_version = |(index, site): &(usize, &SiteMap<'_>)| {
        site.map.as_ref().is_ok_and(|map| {
            let is_home = is_home_site(map, name)
                || function.scope == FunctionScope::Home && site.runs_function(function);
            (*index == 0 || is_home) && is_undecided || is_home && !has_site_scope(map, name)
        })
    };
    Vec::from_iter(
        (sites.iter().enumerate().filter(needs_version)).map(|(site_index, _)| Reservation {
            site_index,
            function: name.clone(),
            version: version.clone(),
        }),
    )
}

async fn reread_maps(sites: &mut [SiteMap<'_>]) -> anyhow::Result<()> {
    let reads = (sites.iter_mut().filter(|site| site.map.is_ok())).map(async |site| {
        let map = site.client.read_map().await;
        site.map = Ok(map.map_err(|error| label_error(site.as_ref(), error))?);
        Ok(())
    });
    join_all(reads).await.into_iter().collect()
}

/// Each command stages before it reads, so at least one of two concurrent commands sees the other.
fn check_concurrent_versions(
    sites: &[SiteMap<'_>],
    function: &FunctionConfig,
) -> anyhow::Result<()> {
    let name = &function.name.to_string();
    for site in sites {
        let Ok(map) = &site.map else { continue };
        for other in list_versions(map, name) {
            let has_other_code = list_targets(sites, function)
                .any(|target| target.version == other.version && target.digest != other.digest);
            ensure!(
                !has_other_code && (site.runs_function(function) || !has_home(other)),
                "another command has given version {} of {name} other code or another `home` in site {}; see \
                 `nearfield function list`",
                other.version,
                site.get_name()
            );
        }
    }
    Ok(())
}

async fn commit_reservation(
    site: &mut SiteMap<'_>,
    reservation: &Reservation,
) -> anyhow::Result<()> {
    let Reservation {
        function, version, ..
    } = reservation;
    let map = site.map.as_ref().map_err(|error| anyhow!("{error:#}"))?;
    let entry = map.find_version(function, &version.version);
    let change = match entry {
        // Unlike a staged entry, a restaged one owns its name. Its workers keep running.
        Some(staged) if (staged.state, staged.digest) == (VersionState::Staged, version.digest) => {
            let restaged = FunctionVersion {
                state: VersionState::Restaged,
                ..staged.clone()
            };
            FunctionChange::replace_version(entry, &restaged)
        }
        Some(entry) if entry.state != VersionState::Staged => {
            FunctionChange::reserve_version(Some(entry), &version.with_retentions_of(entry))
        }
        _ => FunctionChange::reserve_version(entry, version),
    };
    let map = (site.client.change_function(function, change).await)
        .with_context(|| format!("cannot reserve version {} of {function}", version.version))?;
    site.map = Ok(map);
    Ok(())
}

/// Stops the workers that this command has staged in `site`. `function retire` does so if this fails.
async fn unstage_versions(site: &SiteMap<'_>) {
    for package in list_new_packages(std::slice::from_ref(site)) {
        let (name, target) = (&package.deployment.function, &package.deployment.target);
        let Ok(map) = site.client.read_map().await else {
            return;
        };
        let entry =
            (map.find_version(name, &target.version)).filter(|entry| entry.digest == target.digest);
        let change = match entry.map(|entry| entry.state) {
            Some(VersionState::Staged) => FunctionChange::Discard {
                version: target.version.clone(),
                digest: target.digest,
            },
            Some(VersionState::Restaged) => FunctionChange::reserve_version(entry, target),
            _ => continue,
        };
        drop(site.client.change_function(name, change).await);
    }
}
