//! Reads the files of a declaration that a command is about to pin.

use anstream::eprintln;
use anyhow::{Context, anyhow, ensure};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{ClusterMap, FunctionVersion, VersionState};
use nearfield_package::{
    FileScanner, LocalDeclaration, Requirements, align_directory, check_redeployment,
    check_unrecorded_directory, list_omitted_paths, write_lock_file,
};

const MAX_REPORTED_PATHS: usize = 100;

/// Returns a declaration whose manifest is `Ok`. If a requirement lacks a hash, this first writes a
/// lock file, unless `map` has the version already, whose digest must not change. It also rewrites a
/// lock file whose local wheels or included files have changed.
fn scan_and_lock(
    config: FunctionConfig,
    scanner: &FileScanner,
    map: &ClusterMap,
) -> anyhow::Result<LocalDeclaration> {
    let name = config.name.to_string();
    let versions = list_versions(map, &name);
    let config = config.with_pinned_home(versions);
    let scan = |config| {
        let local = LocalDeclaration::rescan(config, scanner, versions);
        let version = local
            .to_version()
            .map_err(|error| anyhow!("{name}: {error}"))?;
        anyhow::Ok((local, version.digest))
    };
    let (mut local, digest) = scan(config)?;
    let is_new = versions.iter().all(|pinned| pinned.digest != digest);
    let needs_lock = match Requirements::load(&local.config)? {
        Some(requirements) => {
            requirements.is_stale_lock(&local.config)?
                || is_new
                    && (local.unpinned_requirement.is_some()
                        || requirements.is_incomplete_lock(&local.config)?)
        }
        None => false,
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

/// A function that treats one of these files as optional would silently give other results than in its own directory.
fn report_omitted_paths(local: &LocalDeclaration) {
    let manifest = local.manifest.as_ref().expect("the scan has succeeded");
    let paths = list_omitted_paths(&local.config, manifest);
    let mut names = paths[..paths.len().min(MAX_REPORTED_PATHS)].join(", ");
    if paths.len() > MAX_REPORTED_PATHS {
        names += &format!(" and {} more", paths.len() - MAX_REPORTED_PATHS);
    }
    if !paths.is_empty() {
        eprintln!(
            "note: {} runs without {names}; add what it needs to `files`, and exclude the rest with a leading '!'",
            local.config.name
        );
    }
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
    report_omitted_paths(&local);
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
    let version = local.to_version().map_err(anyhow::Error::msg)?;
    let is_deployed = list_versions(map, &name).iter().any(|deployed| {
        deployed.is_package()
            && deployed.state != VersionState::Staged
            && deployed.digest == version.digest
    });
    check_refusal(&local, is_deployed)?;
    report_omitted_paths(&local);
    let manifest = local.manifest.as_ref().expect("the scan has succeeded");
    let directory = local.config.directory.clone();
    align_directory(&mut local.config, manifest);
    if let Some(deployed) = map.find_version(&name, &version.version)
        && (deployed.is_package() || deployed.state == VersionState::Retired)
        && deployed.digest == version.digest
    {
        if !deployed.relocates_embedded_paths() && deployed.state != VersionState::Staged {
            local.config.relocates_embedded_paths = false;
            local.config.directory = directory;
        }
        local.config.relocates_embedded_paths |= deployed.relocates_embedded_paths();
        match deployed.find_directory() {
            Some(directory) => check_redeployment(&local.config, &directory, manifest),
            None => check_unrecorded_directory(&local.config, manifest),
        }
        .context(name)?;
    }
    Ok(local)
}

#[cfg(test)]
mod tests {
    use nearfield_membership::{Function, FunctionChange, NodeDescriptor};
    use serde_json::json;
    use tempfile::TempDir;

    use super::*;

    /// Declares a program whose script enters `subdirectory` by its absolute path.
    fn declare_program(subdirectory: &str) -> (TempDir, FunctionConfig) {
        let directory = TempDir::new().unwrap();
        std::fs::create_dir(directory.path().join("src")).unwrap();
        std::fs::write(directory.path().join("src/model"), "").unwrap();
        let script = format!("cd {}{subdirectory} && ls", directory.path().display());
        let declaration = json!({
            "name": "/f", "version": "1", "kind": "program", "command": ["sh", "-c", script],
            "files": ["src"], "directory": directory.path(),
        });
        (directory, serde_json::from_value(declaration).unwrap())
    }

    fn create_map(function: Function) -> ClusterMap {
        let descriptors = ["a", "b"].map(|name| NodeDescriptor {
            name: name.into(),
            zone: name.into(),
            address: name.into(),
            is_witness: false,
        });
        let mut map = json!(ClusterMap::new_running(descriptors.into(), 1).unwrap());
        map["functions"] = json!({"/f": function});
        serde_json::from_value(map).unwrap()
    }

    fn clear_relocation(declaration: &str) -> String {
        let mut config = FunctionConfig::from_declaration(declaration).unwrap();
        config.relocates_embedded_paths = false;
        config.to_declaration()
    }

    /// Returns a map in which `version` is retired. With `is_old`, release 0.5.0 had pinned it.
    fn retire_version(mut version: FunctionVersion, is_old: bool) -> ClusterMap {
        version.state = VersionState::Published;
        if is_old {
            version.declaration = clear_relocation(&version.declaration);
        }
        let map = create_map(Function {
            versions: vec![version],
            ..Function::default()
        });
        let change = FunctionChange::Retire {
            version: "1".into(),
            force: true,
        };
        create_map(change.apply_to(&map, "/f").unwrap())
    }

    #[test]
    fn a_retired_version_returns_with_its_relocation_rule() {
        let ((_directory, config), scanner) = (declare_program("/src"), FileScanner::default());
        let local = LocalDeclaration::scan(config.clone(), &scanner);
        for is_old in [false, true] {
            let map = retire_version(local.to_package_version().unwrap(), is_old);
            let deployed = scan_package(config.clone(), &scanner, &map).unwrap().config;
            let map = retire_version(local.to_version().unwrap(), is_old);
            let declaration = local.to_development_version(&map).unwrap().declaration;
            let installed = FunctionConfig::from_declaration(&declaration).unwrap();
            let rules = [deployed, installed].map(|config| config.relocates_embedded_paths);
            assert_eq!(rules, [!is_old; 2]);
        }
    }

    #[test]
    fn a_retired_version_with_absolute_paths_is_refused_from_another_directory() {
        let ((_directory, config), scanner) = (declare_program("/src"), FileScanner::default());
        let version = LocalDeclaration::scan(config.clone(), &scanner).to_package_version();
        let map = retire_version(version.unwrap(), false);
        let (checkout, _) = declare_program("/src");
        let config = FunctionConfig {
            directory: checkout.path().into(),
            ..config
        };
        let error = scan_package(config, &scanner, &map).unwrap_err();
        assert!(
            format!("{error:#}").contains("directory is now"),
            "{error:#}"
        );
    }

    #[test]
    fn a_retired_version_keeps_a_directory_that_it_spells_with_other_separators() {
        for separator in ["//", "/./"] {
            let (directory, mut config) = declare_program("/src");
            config.command[2] = config.command[2].replace('/', separator);
            config.command[2] = config.command[2].replacen(separator, "/", 1);
            let version =
                LocalDeclaration::scan(config, &FileScanner::default()).to_package_version();
            let map = retire_version(version.unwrap(), false);
            let retired = map.find_version("/f", "1").unwrap();
            assert_eq!(retired.find_directory().as_deref(), Some(directory.path()));
        }
    }

    #[test]
    fn a_version_that_was_retired_without_its_directory_is_refused_from_another_one() {
        let ((directory, mut config), scanner) = (declare_program("/src"), FileScanner::default());
        let model_path = directory.path().join("src/model");
        config.environment = [
            ("MODEL".into(), model_path.to_string_lossy().into()),
            ("PYTHONPATH".into(), "/usr/src:/absent".into()),
        ]
        .into();
        let version = LocalDeclaration::scan(config.clone(), &scanner).to_package_version();
        // Release 0.5.0 discards the whole declaration.
        let map = create_map(Function {
            versions: vec![FunctionVersion {
                declaration: String::new(),
                state: VersionState::Retired,
                ..version.unwrap()
            }],
            ..Function::default()
        });
        scan_package(config.clone(), &scanner, &map).unwrap();
        let (checkout, _) = declare_program("/src");
        config.directory = checkout.path().into();
        let error = scan_package(config, &scanner, &map).unwrap_err();
        assert!(
            format!("{error:#}").contains("set a new `version`"),
            "{error:#}"
        );
    }

    #[test]
    fn a_restored_entry_gets_the_relocation_of_the_published_or_retired_one() {
        let ((_directory, config), scanner) = (declare_program("/src"), FileScanner::default());
        let new = LocalDeclaration::scan(config, &scanner)
            .to_package_version()
            .unwrap();
        let old = FunctionVersion {
            declaration: clear_relocation(&new.declaration),
            ..new.clone()
        };
        for (saved, pinned) in [(&old, &new), (&new, &old), (&new, &new)] {
            let map = retire_version(pinned.clone(), false);
            for current in [pinned, map.find_version("/f", "1").unwrap()] {
                assert_eq!(saved.with_relocation_of(current), *pinned);
            }
        }
    }

    #[test]
    fn a_retired_package_returns_although_a_new_one_would_be_refused() {
        let ((_directory, config), scanner) = (declare_program(""), FileScanner::default());
        assert!(scan_package(config.clone(), &scanner, &create_map(Function::default())).is_err());
        let version = LocalDeclaration::scan(config.clone(), &scanner).to_package_version();
        assert!(scan_package(config, &scanner, &retire_version(version.unwrap(), true)).is_ok());
    }
}
