//! Reads the files of a declaration that a command is about to pin.

use anstream::eprintln;
use anyhow::{Context, anyhow, ensure};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{ClusterMap, FunctionVersion};
use nearfield_worker::package::{
    FileScanner, LocalDeclaration, Requirements, align_directory, check_redeployment,
    write_lock_file,
};

/// Returns a declaration whose manifest is `Ok`. If a requirement lacks a hash, this first writes a
/// lock file, unless `map` has the version already, whose digest must not change. It also rewrites a
/// lock file whose local wheels have been rebuilt.
fn scan_and_lock(
    config: FunctionConfig,
    scanner: &FileScanner,
    map: &ClusterMap,
) -> anyhow::Result<LocalDeclaration> {
    let name = config.name.to_string();
    let versions = list_versions(map, &name);
    let scan = |config| {
        let local = LocalDeclaration::rescan(config, scanner, versions);
        let version = local
            .to_version()
            .map_err(|error| anyhow!("{name}: {error}"))?;
        anyhow::Ok((local, version.digest))
    };
    let (mut local, digest) = scan(config)?;
    let needs_lock = match Requirements::load(&local.config)? {
        Some(requirements) if requirements.is_stale_lock(&local.config)? => true,
        _ => {
            local.unpinned_requirement.is_some()
                && versions.iter().all(|pinned| pinned.digest != digest)
        }
    };
    if needs_lock && let Some(source) = Requirements::load_source(&local.config)? {
        let path = write_lock_file(&local.config, &source).with_context(|| name.clone())?;
        eprintln!(
            "wrote the hashes of the wheels to {}; keep it with the code",
            path.display()
        );
        local = scan(local.config)?.0;
    }
    Ok(local)
}

fn list_versions<'a>(map: &'a ClusterMap, name: &str) -> &'a [FunctionVersion] {
    (map.get_functions().get(name)).map_or(&[], |function| &function.versions)
}

/// A refusal stops only a new version.
fn check_refusal(local: &LocalDeclaration, is_pinned: bool) -> anyhow::Result<()> {
    if let Some(refusal) = &local.refusal {
        ensure!(is_pinned, "{}: {refusal}", local.config.name);
        eprintln!("warning: {}: {refusal}", local.config.name);
    }
    Ok(())
}

/// Returns a declaration that may be installed, whose manifest is `Ok`.
pub(super) fn scan_declaration(
    config: FunctionConfig,
    scanner: &FileScanner,
    map: &ClusterMap,
) -> anyhow::Result<LocalDeclaration> {
    let versions = list_versions(map, &config.name.to_string());
    let local = scan_and_lock(config, scanner, map)?;
    check_refusal(
        &local,
        versions.iter().any(|pinned| local.is_installed_as(pinned)),
    )?;
    Ok(local)
}

/// Like [`scan_declaration`], with the `directory` that nodes need to relocate a package.
pub(super) fn scan_package(
    config: FunctionConfig,
    scanner: &FileScanner,
    map: &ClusterMap,
) -> anyhow::Result<LocalDeclaration> {
    let name = config.name.to_string();
    let mut local = scan_and_lock(config, scanner, map)?;
    let is_deployed =
        (list_versions(map, &name).iter()).any(|deployed| local.adopt_package(deployed));
    check_refusal(&local, is_deployed)?;
    let version = local.to_version().map_err(anyhow::Error::msg)?;
    let manifest = local.manifest.as_ref().expect("the scan has succeeded");
    let directory = local.config.directory.clone();
    align_directory(&mut local.config, manifest);
    if let Some(deployed) = map.find_version(&name, &version.version)
        && deployed.is_package()
        && deployed.digest == version.digest
        && let Ok(deployed) = FunctionConfig::from_declaration(&deployed.declaration)
    {
        if !deployed.relocates_embedded_paths
            && map.require_published(&name, &version.version).is_ok()
        {
            local.config.relocates_embedded_paths = false;
            local.config.directory = directory;
        }
        check_redeployment(&local.config, &deployed, manifest).context(name)?;
    }
    Ok(local)
}
