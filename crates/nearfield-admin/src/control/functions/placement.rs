//! Refuses a deployment that would move a function between sites unasked, or that a silent site may
//! contradict.

use anyhow::{bail, ensure};
use nearfield_membership::function::{FunctionConfig, FunctionScope};
use nearfield_membership::{ClusterMap, FunctionVersion, VersionState};

use super::sites::{SiteMap, has_home, is_home_site, list_versions};

/// Fails unless `functions` may be deployed in the selected ones of `sites`.
pub(super) fn check_functions(
    sites: &[SiteMap<'_>],
    functions: &[FunctionConfig],
    activate: bool,
) -> anyhow::Result<()> {
    functions.iter().try_for_each(|function| {
        check_placement(sites, function, activate)?;
        check_explicit_version(sites, function)?;
        check_silent_homes(sites, function)?;
        check_callees(sites, function, functions)?;
        check_callers(sites, function, functions)
    })
}

fn iter_maps<'a, 'b>(
    sites: &'a [SiteMap<'b>],
) -> impl Iterator<Item = (&'a SiteMap<'b>, &'a ClusterMap)> {
    (sites.iter()).filter_map(|site| Some((site, site.map.as_ref().ok()?)))
}

/// Fails if deploying `function` would move its requests to other sites without an explicit command.
fn check_placement(
    sites: &[SiteMap<'_>],
    function: &FunctionConfig,
    activate: bool,
) -> anyhow::Result<()> {
    let name = &function.name.to_string();
    for (site, map) in iter_maps(sites) {
        let site_name = site.get_name();
        ensure!(
            site.runs_function(function) || !is_home_site(map, name),
            "the home of {name} is site {site_name}, and its saved results cannot move. Keep `home = {site_name:?}`, \
             or give them up: retire every version with --force, and then deploy a new one"
        );
        // The scan compares the digest, which covers both keys, in each site that runs the function.
        let has_same_placement = |pinned: &FunctionVersion| {
            site.runs_function(function)
                && (pinned.state == VersionState::Retired
                    || pinned.is_site_scoped() == (function.scope == FunctionScope::Site))
        };
        ensure!(
            (map.find_version(name, &function.version)).is_none_or(|pinned| pinned.state
                == VersionState::Staged
                || has_same_placement(pinned)),
            "version {} of {name} has another `home` or `scope` in site {site_name}; give it a new `version`",
            function.version
        );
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

/// Fails if a site would begin to serve `function` itself, while one that does not answer may be its home.
fn check_silent_homes(sites: &[SiteMap<'_>], function: &FunctionConfig) -> anyhow::Result<()> {
    let name = &function.name.to_string();
    let has_new_site = iter_maps(sites).any(|(site, map)| {
        site.runs_function(function)
            && (function.scope == FunctionScope::Home
                || site.is_selected && map.find_active_version(name).is_none())
    });
    if !has_new_site || iter_maps(sites).any(|(_, map)| is_home_site(map, name)) {
        return Ok(());
    }
    for site in sites {
        if let Err(error) = &site.map {
            let site = site.get_name();
            bail!("site {site} may be the home of {name}, and does not answer: {error:#}");
        }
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
                site.get_name()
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
                site.get_name()
            );
        }
    }
    Ok(())
}

/// Fails if a caller of `function`, other than those in `declared`, gets requests in a site that `function`
/// leaves.
fn check_callers(
    sites: &[SiteMap<'_>],
    function: &FunctionConfig,
    declared: &[FunctionConfig],
) -> anyhow::Result<()> {
    for (site, map) in iter_maps(sites).filter(|(site, _)| !site.runs_function(function)) {
        let callers = (map.get_functions().keys()).flat_map(|name| {
            (list_versions(map, name).iter())
                .filter(|version| map.gets_requests(name, &version.version))
                .filter_map(|version| FunctionConfig::from_declaration(&version.declaration).ok())
        });
        for caller in callers.filter(|caller| caller.calls.contains(&function.name)) {
            ensure!(
                declared.iter().any(|other| other.name == caller.name),
                "{} has {} in `calls`, which would not run in its site {}; give both the same `home`, or the \
                 callee `scope = \"site\"`",
                caller.name,
                function.name,
                site.get_name()
            );
        }
    }
    Ok(())
}
