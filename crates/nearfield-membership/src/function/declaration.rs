//! What the cluster map pins of a declaration.
//!
//! Each key is of one of three kinds. *Result keys* are in the version's digest. *Cluster settings*
//! have one value for the cluster, which may change. The others belong to each node.

use std::collections::BTreeSet;
use std::ops::Not;
use std::path::{Path, PathBuf};

use nearfield_wire::{Sha256Digest, compute_sha256};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{FunctionConfig, FunctionKind, FunctionScope};
use crate::FunctionVersion;

/// The content of [`FunctionVersion::declaration`]: the keys of `config`, followed by those that no
/// functions file may set.
#[derive(Default, Serialize, Deserialize)]
struct Declaration<C> {
    #[serde(flatten)]
    config: C,
    #[serde(default, skip_serializing_if = "Not::not")]
    predates_calls: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    relocates_embedded_paths: bool,
    /// See [`FunctionVersion::mark_settings_unconfirmed`].
    #[serde(default, skip_serializing_if = "Not::not")]
    is_unconfirmed: bool,
}

/// What a retired version keeps of its [`FunctionConfig`].
#[derive(Default, Serialize, Deserialize)]
struct RetiredConfig {
    #[serde(skip_serializing_if = "Option::is_none")]
    directory: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "FunctionScope::is_home")]
    scope: FunctionScope,
}

impl<C: Serialize> Declaration<C> {
    fn encode_json(&self) -> String {
        serde_json::to_string(self).expect("every key is text")
    }
}

/// Decodes the keys that the declaration of a version in any state has.
fn decode_common_keys(text: &str) -> Declaration<RetiredConfig> {
    serde_json::from_str(text).unwrap_or_default()
}

impl FunctionVersion {
    /// Returns [`FunctionConfig::relocates_embedded_paths`], also for a retired version.
    pub fn relocates_embedded_paths(&self) -> bool {
        decode_common_keys(&self.declaration).relocates_embedded_paths
    }

    /// Returns [`FunctionConfig::directory`]. A retired version has it only if its declaration named it.
    pub fn find_directory(&self) -> Option<PathBuf> {
        decode_common_keys(&self.declaration).config.directory
    }

    /// Returns whether the version has `scope = "site"`. One that was retired before protocol version 2
    /// has lost that key.
    pub fn is_site_scoped(&self) -> bool {
        decode_common_keys(&self.declaration).config.scope == FunctionScope::Site
    }

    /// Marks the settings of a published version as ones that a failing command may still revert. A
    /// concurrent command that succeeds with the same settings removes the mark, and so prevents that.
    pub fn mark_settings_unconfirmed(&mut self) {
        if let Ok(mut declaration) =
            serde_json::from_str::<Declaration<FunctionConfig>>(&self.declaration)
        {
            declaration.is_unconfirmed = true;
            self.declaration = declaration.encode_json();
        }
    }

    pub(crate) fn has_unconfirmed_settings(&self) -> bool {
        decode_common_keys(&self.declaration).is_unconfirmed
    }

    /// Returns this entry with the relocation of `pinned`, an entry of the same version. It affects
    /// results, but is not in the digest.
    pub fn with_relocation_of(&self, pinned: &Self) -> Self {
        let Ok(original) = FunctionConfig::from_declaration(&self.declaration) else {
            return self.clone();
        };
        let mut config = FunctionConfig {
            relocates_embedded_paths: pinned.relocates_embedded_paths(),
            ..original.clone()
        };
        if self.is_package()
            && pinned.is_package()
            && let Some(directory) = pinned.find_directory()
            && (config.has_path_in(&directory) || config.has_path_in(&config.directory))
        {
            config.directory = directory;
        }
        match config == original {
            true => self.clone(),
            false => Self {
                declaration: config.to_declaration(),
                ..self.clone()
            },
        }
    }

    /// Keeps only the relocation rule and the relocated directory, which affect results but are not in
    /// the digest. With `keeps_scope` it also keeps `scope`, since other sites may still run the version.
    pub(crate) fn discard_declaration(&mut self, keeps_scope: bool) {
        let mut retired = decode_common_keys(&self.declaration);
        if !keeps_scope {
            retired.config.scope = FunctionScope::default();
        }
        if let Ok(config) = FunctionConfig::from_declaration(&self.declaration) {
            (retired.config.directory)
                .take_if(|path| !self.is_package() || !config.has_path_in(path));
        }
        (retired.predates_calls, retired.is_unconfirmed) = (false, false);
        self.declaration = retired.encode_json();
    }
}

impl FunctionConfig {
    /// Encodes the declaration for the cluster map.
    pub fn to_declaration(&self) -> String {
        let (kind, command) = self.get_pinned_command();
        let config = Self {
            kind,
            command,
            directory: self.directory.to_string_lossy().into_owned().into(),
            ..self.clone()
        };
        let declaration = Declaration {
            config,
            predates_calls: self.predates_calls,
            relocates_embedded_paths: self.relocates_embedded_paths,
            is_unconfirmed: false,
        };
        declaration.encode_json()
    }

    /// Encodes the declaration to replace `pinned`, which declares the same version. A change of
    /// settings does not end the calls of a version that predates `calls`, or change its relocation.
    pub fn to_redeclaration(&self, pinned: &str) -> String {
        let pinned = decode_common_keys(pinned);
        let config = Self {
            predates_calls: pinned.predates_calls,
            relocates_embedded_paths: pinned.relocates_embedded_paths,
            ..self.clone()
        };
        config.to_declaration()
    }

    /// Decodes the output of [`to_declaration`](Self::to_declaration).
    pub fn from_declaration(text: &str) -> Result<Self, serde_json::Error> {
        let declaration: Declaration<Self> = serde_json::from_str(text)?;
        Ok(Self {
            predates_calls: declaration.predates_calls,
            relocates_embedded_paths: declaration.relocates_embedded_paths,
            ..declaration.config
        })
    }

    /// Computes the digest of the result keys and `files_digest`. Cluster maps store it, so its
    /// input must never change for an existing declaration.
    pub fn compute_digest(&self, files_digest: Option<Sha256Digest>) -> Sha256Digest {
        let mut keys = self.list_result_keys().to_vec();
        keys.retain(|(key, _)| *key != "calls" || !self.calls.is_empty());
        keys.retain(|(key, _)| *key != "secrets" || !self.secrets.is_empty());
        keys.retain(|(key, _)| *key != "home" || self.home.is_some());
        keys.retain(|(key, _)| *key != "scope" || !self.scope.is_home());
        let input = json!([keys, files_digest]);
        compute_sha256(input.to_string().as_bytes())
    }

    /// Returns the first result key that has another value in `other`.
    pub fn find_differing_key(&self, other: &Self) -> Option<&'static str> {
        let mut pairs = self
            .list_result_keys()
            .into_iter()
            .zip(other.list_result_keys());
        pairs.find_map(|(own, other)| (own != other).then_some(own.0))
    }

    /// Returns this declaration with the cluster settings of `source`.
    pub fn with_cluster_settings(&self, source: &Self) -> Self {
        Self {
            class: source.class,
            max_runtime: source.max_runtime,
            progress: source.progress,
            failover: source.failover,
            retention: source.retention,
            error_retention: source.error_retention,
            max_batch_size: source.max_batch_size,
            max_requests_in_flight: source.max_requests_in_flight,
            predates_calls: source.predates_calls,
            relocates_embedded_paths: source.relocates_embedded_paths,
            ..self.clone()
        }
    }

    /// Returns the result keys, the cluster settings and the placement, with every other key at its
    /// default.
    pub fn without_node_settings(&self) -> Self {
        Self {
            command: self.command.clone(),
            environment: self.environment.clone(),
            blobs: self.blobs.clone(),
            calls: self.calls.clone(),
            secrets: self.secrets.clone(),
            requirements: self.requirements.clone(),
            home: self.home.clone(),
            scope: self.scope,
            nodes: self.nodes.clone(),
            labels: self.labels.clone(),
            gpus: self.gpus,
            ..Self::new(self.name.clone(), &self.version, self.kind).with_cluster_settings(self)
        }
    }

    /// Returns whether the text of `command` or `environment` contains `directory`.
    fn has_path_in(&self, directory: &Path) -> bool {
        // Paths are relocated by their components, so `/srv//app/.` stands for `/srv/app`.
        let normalize = |text: &Path| {
            PathBuf::from_iter(text.components())
                .to_string_lossy()
                .into_owned()
        };
        let directory = normalize(directory);
        (self.command.iter().chain(self.environment.values()))
            .any(|text| normalize(Path::new(text)).contains(&directory))
    }

    /// A stand-in has no kind in a functions file, and runs only from a node's own declaration.
    fn get_pinned_command(&self) -> (FunctionKind, Vec<String>) {
        match self.kind {
            FunctionKind::OcrStandIn { .. } | FunctionKind::StackPlanStandIn { .. } => {
                (FunctionKind::Fault, vec!["stand-in".into()])
            }
            kind => (kind, self.command.clone()),
        }
    }

    fn list_result_keys(&self) -> [(&'static str, Value); 10] {
        let calls = BTreeSet::from_iter(self.calls.iter().map(ToString::to_string));
        let (kind, command) = self.get_pinned_command();
        [
            ("version", json!(self.version)),
            ("kind", json!(kind)),
            ("command", json!(command)),
            ("environment", json!(Vec::from_iter(&self.environment))),
            ("blobs", json!(BTreeSet::from_iter(&self.blobs))),
            ("requirements", json!(self.requirements)),
            ("calls", json!(calls)),
            ("secrets", json!(BTreeSet::from_iter(&self.secrets))),
            ("home", json!(self.home)),
            ("scope", json!(self.scope)),
        ]
    }
}
