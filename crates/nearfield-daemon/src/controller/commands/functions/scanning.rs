//! Reads the files of a declaration that a command is about to pin.

use anstream::eprintln;
use anyhow::{Context, anyhow};
use nearfield_membership::ClusterMap;
use nearfield_membership::function::FunctionConfig;
use nearfield_worker::package::{FileScanner, LocalDeclaration, Requirements, write_lock_file};

/// Returns a declaration whose manifest is `Ok`. If a requirement lacks a hash, this first writes a
/// lock file, unless `map` has the version already, whose digest must not change.
pub(super) fn scan_declaration(
    config: FunctionConfig,
    scanner: &FileScanner,
    map: &ClusterMap,
) -> anyhow::Result<LocalDeclaration> {
    let name = config.name.to_string();
    let scan = |config| {
        let local = LocalDeclaration::scan(config, scanner);
        let version = local
            .to_version()
            .map_err(|error| anyhow!("{name}: {error}"))?;
        anyhow::Ok((local, version.digest))
    };
    let (local, digest) = scan(config)?;
    let mut versions = map
        .get_functions()
        .get(&name)
        .into_iter()
        .flat_map(|function| &function.versions);
    if local.unpinned_requirement.is_some()
        && versions.all(|pinned| pinned.digest != digest)
        && let Some(requirements) = Requirements::load(&local.config)?
    {
        let path = write_lock_file(&local.config, &requirements).with_context(|| name.clone())?;
        eprintln!(
            "wrote the hashes of the wheels to {}; keep it with the code",
            path.display()
        );
        return Ok(scan(local.config)?.0);
    }
    Ok(local)
}
