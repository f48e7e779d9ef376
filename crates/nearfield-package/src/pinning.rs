//! Compares a node's own declarations with the versions in the cluster map.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{
    ClusterMap, CodeSource, FunctionVersion, VersionProposal, VersionState,
};
use nearfield_wire::Sha256Digest;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::limits::MAX_VERSION_BYTES;

use crate::command_files::CommandFiles;
use crate::external_scripts::is_external_copy;
use crate::omissions::check_hidden_files;
use crate::originals::{check_original_references, check_unrecorded_directory};
use crate::relocation::{align_directory, refers_to_directory};
use crate::requirements::check_search_path;
use crate::{FileScanner, Manifest, PackageError, Requirements, format_short_digest};

/// The most files of one version whose own digests are in the map.
const MAX_LISTED_FILES: usize = 64;
/// Bounds the search for the outputs among the files that the map does not list.
const MAX_COMPARED_MANIFESTS: usize = 64;

/// A table of a functions file, with the files that it pins on this machine.
#[derive(Clone, Debug, PartialEq)]
pub struct LocalDeclaration {
    pub config: FunctionConfig,
    pub manifest: Result<Manifest, String>,
    /// A requirement that needs a lock file. Only a version that an earlier release pinned may have one.
    pub unpinned_requirement: Option<String>,
    /// Why no new version may have this declaration. One that an earlier release pinned keeps running.
    pub refusal: Option<String>,
    /// Whether the refusal is for a script outside `directory`, which no node runs.
    has_external_script: bool,
    command_files: CommandFiles,
}

/// Where the files of an [`Assignment`] come from.
#[derive(Clone, Debug, PartialEq)]
pub enum Origin {
    /// The function's `directory` on this node.
    Installed(Manifest),
    /// Other nodes, or nowhere for a package without files.
    Package(Option<Sha256Digest>),
}

/// A version that the node runs.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    /// Has the map's version and settings.
    pub config: FunctionConfig,
    pub digest: Sha256Digest,
    pub origin: Origin,
    /// Why the node starts no process of the version, and only serves its saved outcomes.
    pub refusal: Option<String>,
}

#[derive(Debug, Default)]
pub struct FunctionPlan {
    pub assignments: Vec<Assignment>,
    /// The last confirmed settings of packages. They serve until the new ones are confirmed.
    pub fallbacks: Vec<Assignment>,
    /// The assignments that only unconfirmed settings place on this node. Their workers start, but get no
    /// requests, whose failures would stay saved after a failed deployment.
    pub unconfirmed_placements: Vec<Assignment>,
    pub proposals: Vec<VersionProposal>,
    /// Each way in which the node differs from the map, and so does not serve a version.
    pub differences: Vec<String>,
    /// Whether a version that the node will run is still to be pinned.
    pub awaits_pinning: bool,
}

impl Assignment {
    fn new(mut config: FunctionConfig, pinned: &FunctionVersion, origin: Origin) -> Self {
        config.version.clone_from(&pinned.version);
        Self {
            config,
            digest: pinned.digest,
            origin,
            refusal: None,
        }
    }

    /// Returns whether the two differ at most in their settings.
    pub fn is_same_version(&self, other: &Self) -> bool {
        (&self.config.name, &self.config.version, self.digest)
            == (&other.config.name, &other.config.version, other.digest)
    }

    /// Returns whether the version runs from the files that `local` declares.
    pub fn is_from(&self, local: &LocalDeclaration) -> bool {
        matches!(&self.origin, Origin::Installed(manifest) if self.config.name == local.config.name
            && self.digest == local.config.compute_digest(manifest.compute_digest()))
    }
}

impl LocalDeclaration {
    /// Reads the files of `config`. It blocks.
    pub fn scan(config: FunctionConfig, scanner: &FileScanner) -> Self {
        Self::read_files(config, scanner, true)
    }

    /// Like `scan`, but does not decompress the archives of one of the installed `versions`. That is
    /// slow, and can refuse only a new version.
    pub fn rescan(
        config: FunctionConfig,
        scanner: &FileScanner,
        versions: &[FunctionVersion],
    ) -> Self {
        let local = Self::read_files(config, scanner, false);
        match versions.iter().any(|pinned| {
            local
                .match_files(pinned)
                .is_ok_and(|manifest| local.manifest == Ok(manifest))
        }) {
            true => local,
            false => Self::scan(local.config, scanner),
        }
    }

    fn read_files(
        mut config: FunctionConfig,
        scanner: &FileScanner,
        searches_archives: bool,
    ) -> Self {
        config.relocates_embedded_paths = refers_to_directory(&config);
        let requirements = Requirements::load(&config).ok().flatten();
        let (manifest, refusal) = match scanner.scan_files(&config, searches_archives) {
            Ok((manifest, refusal)) => {
                let mut aligned = config.clone();
                align_directory(&mut aligned, &manifest);
                let refusal = refusal
                    .or_else(|| check_hidden_files(&config, &manifest).err())
                    .or_else(|| check_original_references(&aligned, &manifest).err())
                    .or_else(|| check_search_path(&config).err())
                    .or_else(|| requirements.as_ref()?.check_exact_versions().err());
                (Ok(manifest), refusal)
            }
            Err(error) => (Err(error.to_string()), None),
        };
        Self {
            manifest,
            has_external_script: matches!(refusal, Some(PackageError::ExternalScript(_))),
            refusal: refusal.map(|error| error.to_string()),
            unpinned_requirement: requirements
                .and_then(|found| found.find_unresolved_line(&config)),
            command_files: CommandFiles::list(&config),
            config,
        }
    }

    /// Returns the declaration of a function that is placed on other nodes, without reading its files.
    pub fn without_files(config: FunctionConfig) -> Self {
        Self {
            config,
            manifest: Err("the node does not run the function".into()),
            unpinned_requirement: None,
            refusal: None,
            has_external_script: false,
            command_files: CommandFiles::default(),
        }
    }

    /// Returns the installed version that the declaration defines.
    pub fn to_version(&self) -> Result<FunctionVersion, String> {
        let manifest = self.manifest.as_ref()?;
        let files_digest = manifest.compute_digest();
        let digest = self.config.compute_digest(files_digest);
        let listed_files = manifest.files.iter().take(MAX_LISTED_FILES);
        let file_digests = listed_files.map(|(path, entry)| (path.clone(), entry.compute_digest()));
        Ok(FunctionVersion {
            version: match self.config.version.as_str() {
                "" => format_short_digest(&digest),
                version => version.into(),
            },
            digest,
            declaration: self.config.without_node_settings().to_declaration(),
            files_digest,
            retention: self.config.retention,
            error_retention: self.config.get_error_retention(),
            attempt_retention: self.config.get_attempt_retention(),
            source: CodeSource::Installed {
                file_digests: file_digests.collect(),
            },
            state: VersionState::Published,
        })
    }

    /// Returns whether this declares the installed version `pinned`.
    pub fn is_installed_as(&self, pinned: &FunctionVersion) -> bool {
        self.match_files(pinned).is_ok()
    }

    /// Returns the declaration as a package that `function deploy` stages.
    pub fn to_package_version(&self) -> Result<FunctionVersion, String> {
        Ok(FunctionVersion {
            declaration: self.config.to_declaration(),
            source: CodeSource::Package,
            state: VersionState::Staged,
            ..self.to_version()?
        })
    }

    /// Returns the version that `nearfield up` gives the declaration in `map`. Edited code under an
    /// unchanged `version` becomes `VERSION+DIGEST`. A refused declaration keeps the version that it has.
    pub fn to_development_version(&self, map: &ClusterMap) -> Result<FunctionVersion, String> {
        let mut new = self.to_version()?;
        let function = map.get_functions().get(&self.config.name.to_string());
        let versions = function.map_or(&[][..], |function| &function.versions);
        if let Some((pinned, _)) = self.find_installed_version(versions) {
            return Ok(self.apply_settings(pinned));
        }
        if let Some(refusal) = &self.refusal {
            return Err(refusal.clone());
        }
        let Some(pinned) = function.and_then(|function| function.find_version(&new.version)) else {
            return Ok(new);
        };
        if pinned.digest != new.digest {
            let suffix = format!("+{}", format_short_digest(&new.digest));
            new.version.truncate(MAX_VERSION_BYTES - suffix.len());
            new.version += &suffix;
        }
        let retired = function.and_then(|function| function.find_version(&new.version));
        if let Some(retired) = retired.filter(|old| old.state == VersionState::Retired) {
            let config = FunctionConfig {
                relocates_embedded_paths: retired.relocates_embedded_paths(),
                ..self.config.without_node_settings()
            };
            new.declaration = config.to_declaration();
        }
        Ok(new)
    }

    /// Returns the installed version `pinned` with the settings of this declaration.
    fn apply_settings(&self, pinned: &FunctionVersion) -> FunctionVersion {
        let config = self.config.without_node_settings();
        FunctionVersion {
            declaration: config.to_redeclaration(&pinned.declaration),
            retention: self.config.retention,
            error_retention: self.config.get_error_retention(),
            attempt_retention: self.config.get_attempt_retention(),
            ..pinned.clone()
        }
    }

    /// Returns the one of `versions` that this declares, with its files. Of several, that is the one
    /// that takes the fewest files for outputs.
    fn find_installed_version<'a>(
        &self,
        versions: &'a [FunctionVersion],
    ) -> Option<(&'a FunctionVersion, Manifest)> {
        (versions.iter())
            .filter_map(|pinned| Some((pinned, self.match_files(pinned).ok()?)))
            .min_by_key(|(_, manifest)| Reverse(manifest.files.len()))
    }

    /// Returns this node's files of `pinned`, or how the declaration or the files differ. A file that
    /// `command` names and that did not exist at first is an output, such as a log, unless it is a script.
    fn match_files(&self, pinned: &FunctionVersion) -> Result<Manifest, String> {
        self.match_files_except(pinned, &self.command_files.data_paths)
    }

    /// Returns the assignment of `pinned`, if that lacks only scripts that `command` names. They must not
    /// run, but the version's saved outcomes are still served.
    fn assign_without_scripts(&self, pinned: &FunctionVersion) -> Option<Assignment> {
        let problem = self.match_files(pinned).err()?;
        let CommandFiles {
            data_paths,
            script_paths,
            ..
        } = &self.command_files;
        let optional_paths = [&data_paths[..], script_paths].concat();
        let manifest = self.match_files_except(pinned, &optional_paths).ok()?;
        Some(Assignment {
            refusal: Some(problem),
            ..self.assign_version(pinned, manifest)?
        })
    }

    fn assign_version(&self, pinned: &FunctionVersion, manifest: Manifest) -> Option<Assignment> {
        let config = (self.config).with_cluster_settings(&decode_declaration(pinned).ok()?);
        Some(Assignment {
            refusal: self.refusal.clone().filter(|_| self.has_external_script),
            ..Assignment::new(config, pinned, Origin::Installed(manifest))
        })
    }

    /// Like `match_files`, where `pinned` may lack any of `optional_paths`.
    fn match_files_except(
        &self,
        pinned: &FunctionVersion,
        optional_paths: &[String],
    ) -> Result<Manifest, String> {
        let CodeSource::Installed { file_digests } = &pinned.source else {
            return Err("it was deployed as a package".into());
        };
        if pinned.state == VersionState::Retired {
            return Err("it is retired".into());
        }
        let pinned_config = decode_declaration(pinned)?;
        if let Some(key) = self.config.find_differing_key(&pinned_config) {
            return Err(format!("`{key}` differs"));
        }
        let mut manifest = self.manifest.clone()?;
        // The digest omits `directory`. Here the paths that other nodes relocate would name unpinned files.
        if pinned_config.relocates_embedded_paths
            && !self.config.relocates_embedded_paths
            && check_unrecorded_directory(&self.config, &manifest).is_err()
        {
            return Err("`directory` differs, and `command` or `environment` has absolute paths to its files".into());
        }
        // Release 0.6.0 copied external scripts. No node runs such a version, so its files do not matter.
        if self.has_external_script && file_digests.keys().any(|path| is_external_copy(path)) {
            return Ok(manifest);
        }
        // The map lists only the first files, so whether it pins a later one shows only in the digest.
        let last_listed_path = file_digests.keys().nth(MAX_LISTED_FILES - 1);
        let (undecided_paths, unpinned_paths): (Vec<_>, Vec<_>) = (optional_paths.iter())
            .filter(|path| !file_digests.contains_key(*path))
            .partition(|path| last_listed_path.is_some_and(|last| *path > last));
        manifest
            .files
            .retain(|path, _| !unpinned_paths.contains(&path));
        let subsets = undecided_paths.into_iter().powerset();
        let mut candidates = subsets.take(MAX_COMPARED_MANIFESTS).map(|omitted_paths| {
            let mut candidate = manifest.clone();
            candidate
                .files
                .retain(|path, _| !omitted_paths.contains(&path));
            candidate
        });
        (candidates.find(|candidate| candidate.compute_digest() == pinned.files_digest)).ok_or_else(
            || {
                format!(
                    "{}; other files need a new `version`",
                    describe_file_difference(&manifest, file_digests)
                )
            },
        )
    }
}

fn describe_file_difference(
    manifest: &Manifest,
    pinned: &BTreeMap<String, Sha256Digest>,
) -> String {
    let changed = pinned
        .iter()
        .find_map(|(path, digest)| match manifest.files.get(path) {
            None => Some(format!("the file {path:?} is missing")),
            Some(entry) => {
                (entry.compute_digest() != *digest).then(|| format!("the file {path:?} differs"))
            }
        });
    let mut paths = manifest.files.keys().take(MAX_LISTED_FILES);
    changed
        .or_else(|| {
            Some(format!(
                "the file {:?} is new",
                paths.find(|path| !pinned.contains_key(*path))?
            ))
        })
        .unwrap_or_else(|| "the files that `files` matches differ".into())
}

fn decode_declaration(version: &FunctionVersion) -> Result<FunctionConfig, String> {
    FunctionConfig::from_declaration(&version.declaration)
        .map_err(|error| format!("this release cannot read its declaration: {error}"))
}

fn decode_confirmed_settings(
    map: &ClusterMap,
    name: &str,
    version: &FunctionVersion,
) -> Option<FunctionConfig> {
    decode_declaration(&map.find_confirmed_settings(name, version)?).ok()
}

/// Decides what `node`, whose functions file has `declarations`, runs and proposes under `map`.
pub fn plan_functions(
    map: &ClusterMap,
    node: &NodeConfig,
    declarations: &[LocalDeclaration],
) -> FunctionPlan {
    let mut plan = FunctionPlan::default();
    for (index, local) in declarations.iter().enumerate() {
        let is_default =
            (declarations[..index].iter()).all(|other| other.config.name != local.config.name);
        plan.add_settings_proposals(map, local, local.config.is_placed_on(node));
        if local.config.is_placed_on(node) {
            plan.add_installed_version(map, local, is_default);
        }
    }
    for (name, function) in map.get_functions() {
        let versions = function.versions.iter();
        for version in versions
            .filter(|version| version.is_package() && version.state != VersionState::Retired)
        {
            if let Some(config) = decode_confirmed_settings(map, name, version)
                && config.is_placed_on(node)
            {
                let origin = Origin::Package(version.files_digest);
                plan.fallbacks
                    .push(Assignment::new(config, version, origin));
            }
            match decode_declaration(version) {
                Ok(config) if config.is_placed_on(node) => {
                    let origin = Origin::Package(version.files_digest);
                    plan.assignments
                        .push(Assignment::new(config, version, origin));
                }
                Ok(_) => {}
                Err(problem) => plan.add_difference(name, &version.version, &problem),
            }
        }
        plan.check_active_version(map, name, node, declarations);
    }
    plan
}

impl FunctionPlan {
    /// Fills `unconfirmed_placements`. If no active node has a version's confirmed placement, this node
    /// serves it instead, with the longer `max_runtime`. `cluster_nodes` supplies labels and GPUs, and
    /// may lack nodes that joined later.
    pub fn restrict_unconfirmed_placements(
        &mut self,
        map: &ClusterMap,
        cluster_nodes: &[NodeConfig],
    ) {
        for assignment in &mut self.assignments {
            let name = assignment.config.name.to_string();
            let Some(confirmed) = (map.find_version(&name, &assignment.config.version))
                .filter(|version| version.is_package())
                .and_then(|version| decode_confirmed_settings(map, &name, version))
                .filter(|_| {
                    !self
                        .fallbacks
                        .iter()
                        .any(|other| other.is_same_version(assignment))
                })
            else {
                continue;
            };
            let is_placed_on =
                |name: &str| match cluster_nodes.iter().find(|node| node.name == name) {
                    Some(node) => confirmed.is_placed_on(node),
                    None => {
                        confirmed.runs_on_node(name)
                            && confirmed.labels.is_empty()
                            && confirmed.gpus == 0
                    }
                };
            if map
                .iter_compute_nodes()
                .any(|node| node.is_active() && is_placed_on(&node.name))
            {
                self.unconfirmed_placements.push(assignment.clone());
            } else {
                let max_runtime = &mut assignment.config.max_runtime;
                *max_runtime = confirmed.max_runtime.max(*max_runtime);
            }
        }
    }

    fn add_installed_version(
        &mut self,
        map: &ClusterMap,
        local: &LocalDeclaration,
        is_default: bool,
    ) {
        let name = local.config.name.to_string();
        let versions = map
            .get_functions()
            .get(&name)
            .map_or(&[][..], |function| &function.versions);
        let stopped_versions =
            (versions.iter()).filter_map(|old| local.assign_without_scripts(old));
        self.assignments.extend(stopped_versions);
        if let Some((pinned, manifest)) = local.find_installed_version(versions) {
            return (self.assignments).extend(local.assign_version(pinned, manifest));
        }
        let own = local.to_version();
        let own_name = own
            .as_ref()
            .map_or(&local.config.version, |own| &own.version)
            .clone();
        match (
            versions.iter().find(|pinned| pinned.version == own_name),
            own,
        ) {
            (Some(pinned), _) if pinned.is_package() => {}
            (Some(pinned), Ok(own))
                if pinned.digest == own.digest && pinned.state != VersionState::Published => {}
            (Some(pinned), _) => {
                let problem = local
                    .match_files(pinned)
                    .expect_err("no version has matched");
                self.add_difference(&name, &own_name, &problem);
            }
            (None, Ok(own)) => match &local.unpinned_requirement {
                None => self.add_proposal(local, own, is_default),
                Some(line) => self.differences.push(format!(
                    "cannot pin {name}: the requirement {line:?} needs a `--hash`, which `uv pip compile --generate-hashes` adds"
                )),
            },
            (None, Err(problem)) => self
                .differences
                .push(format!("cannot pin {name}: {problem}")),
        }
    }

    /// A node votes on a version's settings even if the function is placed on other nodes. It then cannot
    /// tell the versions that differ only in their files apart, but a shorter retention needs every vote.
    fn add_settings_proposals(
        &mut self,
        map: &ClusterMap,
        local: &LocalDeclaration,
        is_placed: bool,
    ) {
        let function = local.config.name.to_string();
        let config = local.config.without_node_settings();
        for pinned in map
            .get_functions()
            .get(&function)
            .iter()
            .flat_map(|function| &function.versions)
        {
            if !pinned.is_package()
                && pinned.declaration != config.to_redeclaration(&pinned.declaration)
                && decode_declaration(pinned)
                    .is_ok_and(|config| config.find_differing_key(&local.config).is_none())
                && (!is_placed || local.is_installed_as(pinned))
            {
                let version = local.apply_settings(pinned);
                self.proposals.push(VersionProposal {
                    function: function.clone(),
                    version,
                    is_default: false,
                });
            }
        }
    }

    /// Reports a node that declares the function `name`, but not the version that gets its requests.
    fn check_active_version(
        &mut self,
        map: &ClusterMap,
        name: &str,
        node: &NodeConfig,
        declarations: &[LocalDeclaration],
    ) {
        let Some(active) = map
            .find_active_version(name)
            .filter(|active| !active.is_package())
        else {
            return;
        };
        let Ok(pinned) = decode_declaration(active) else {
            return;
        };
        if (self.assignments.iter()).any(|assignment| {
            assignment.config.name == pinned.name && assignment.config.version == active.version
        }) {
            return;
        }
        let own = Vec::from_iter(
            declarations
                .iter()
                .filter(|local| local.config.name == pinned.name),
        );
        let problem = match own
            .iter()
            .find(|local| local.config.version == pinned.version)
        {
            // `add_installed_version` has compared a declaration of the same version.
            Some(local)
                if !local.config.is_placed_on(node) || local.config.version == active.version =>
            {
                None
            }
            Some(local) => local.match_files(active).err(),
            None => (own.iter().any(|local| local.config.is_placed_on(node))).then(|| {
                "it is active, but the functions file declares only other versions".into()
            }),
        };
        if let Some(problem) = problem {
            self.add_difference(name, &active.version, &problem);
        }
    }

    fn add_proposal(
        &mut self,
        local: &LocalDeclaration,
        version: FunctionVersion,
        is_default: bool,
    ) {
        let function = local.config.name.to_string();
        if let Some(refusal) = &local.refusal {
            return self
                .differences
                .push(format!("cannot pin {function}: {refusal}"));
        }
        if let Some(path) = &local.command_files.missing_script {
            return self.differences.push(format!(
                "cannot pin {function}: its script {} does not exist",
                path.display()
            ));
        }
        self.awaits_pinning = true;
        self.proposals.push(VersionProposal {
            function,
            version,
            is_default,
        });
    }

    fn add_difference(&mut self, name: &str, version: &str, problem: &str) {
        self.differences.push(format!(
            "does not serve version {version} of {name}: {problem}"
        ));
    }
}
