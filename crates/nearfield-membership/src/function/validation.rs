//! The rules for one `[[function]]` table.

use std::path::{Component, Path};
use std::time::Duration;

use nearfield_wire::Role;
use nearfield_wire::config::{InvalidKey, NodeConfig, require};
use nearfield_wire::limits::MAX_VERSION_BYTES;
use serde::{Deserialize, Deserializer};

use super::{FunctionConfig, FunctionKind, GPU_VARIABLE, SECRETS_VARIABLE};

pub(super) fn deserialize_version<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<String, D::Error> {
    let version = String::deserialize(deserializer)?;
    let is_version_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.+".contains(&byte);
    if (1..=MAX_VERSION_BYTES).contains(&version.len()) && version.bytes().all(is_version_byte) {
        return Ok(version);
    }
    Err(serde::de::Error::custom(format!(
        "must be 1 to {MAX_VERSION_BYTES} ASCII letters, digits, '-', '_', '.' or '+'"
    )))
}

impl FunctionConfig {
    const MAX_CONCURRENCY: u32 = 1024;
    const MAX_BATCH_SIZE: u32 = 1024;
    const MAX_REQUESTS_IN_FLIGHT: u32 = 4096;
    /// No process fits in less, so a smaller value is in another unit.
    const MIN_MEMORY_BYTES: u64 = 1 << 20;
    const MAX_SECRET_COUNT: usize = 64;
    /// `NAME_MAX` of Linux.
    const MAX_SECRET_NAME_BYTES: usize = 255;
    const MAX_DURATION: Duration = Duration::from_hours(100 * 366 * 24);

    /// `nodes` are those of every site, in the order of the cluster file.
    pub fn validate(&self, nodes: &[NodeConfig]) -> Result<(), InvalidKey> {
        self.validate_command()?;
        require(
            (1..=Self::MAX_CONCURRENCY).contains(&self.concurrency.unwrap_or(1)),
            "concurrency",
            format!("must be from 1 to {}", Self::MAX_CONCURRENCY),
        )?;
        self.validate_worker_keys()?;
        self.validate_multiplexing()?;
        self.validate_paths()?;
        self.validate_secrets()?;
        if let Some(memory_bytes) = self.memory_bytes {
            require(
                self.kind != FunctionKind::Fault,
                "memory_bytes",
                "does not apply to kind \"fault\"",
            )?;
            require(
                memory_bytes >= Self::MIN_MEMORY_BYTES,
                "memory_bytes",
                format!(
                    "must be at least {}, in bytes; omit the key for no limit",
                    Self::MIN_MEMORY_BYTES
                ),
            )?;
        }
        for (key, duration) in [
            ("max_runtime", Some(self.max_runtime)),
            ("startup_timeout", Some(self.startup_timeout)),
            ("idle_timeout", self.idle_timeout),
            ("retention", self.retention),
            (
                "error_retention",
                self.error_retention.filter(|value| *value != Self::FOREVER),
            ),
        ] {
            require(
                duration
                    .is_none_or(|duration| !duration.is_zero() && duration <= Self::MAX_DURATION),
                key,
                "must be more than zero and at most 100 years",
            )?;
        }
        require(
            self.nodes.as_ref().is_none_or(|nodes| !nodes.is_empty()),
            "nodes",
            "must name a node; omit the key to run the function on every compute node",
        )?;
        for (index, name) in self.nodes.iter().flatten().enumerate() {
            require(
                (nodes.iter()).any(|node| node.role == Role::Compute && node.name == *name),
                format!("nodes[{index}]"),
                format!("the cluster has no compute node named {name:?}"),
            )?;
        }
        self.validate_placement(nodes)?;
        self.validate_sites(nodes)?;
        for (index, callee) in self.calls.iter().enumerate() {
            require(
                !callee.as_bytes().is_empty(),
                format!("calls[{index}]"),
                "must be a function's name, such as \"/port/ocr\"",
            )?;
        }
        for (index, path) in self.blobs.iter().enumerate() {
            require(
                path.split('.')
                    .all(|key| !key.is_empty() && !key.contains(['[', ']', '*', '/', '$'])),
                format!("blobs[{index}]"),
                "must be parameter keys joined by dots, such as \"image.chunks\"; arrays need no index",
            )?;
        }
        Ok(())
    }

    fn validate_placement(&self, nodes: &[NodeConfig]) -> Result<(), InvalidKey> {
        let has_node = |config: &Self| {
            (nodes.iter()).any(|node| node.role == Role::Compute && config.is_placed_on(node))
        };
        let without_gpus = Self {
            gpus: 0,
            ..self.clone()
        };
        require(
            self.labels.is_empty() || has_node(&without_gpus),
            "labels",
            format!(
                "no compute node that may run the function has all of {:?}",
                self.labels
            ),
        )?;
        require(
            self.gpus == 0 || has_node(self),
            "gpus",
            format!(
                "no compute node that may run the function lists {} or more `gpus` in the cluster file",
                self.gpus
            ),
        )?;
        require(
            self.gpus == 0 || !self.environment.contains_key(GPU_VARIABLE),
            "gpus",
            format!("sets {GPU_VARIABLE}, so `environment` must not"),
        )
    }

    fn validate_paths(&self) -> Result<(), InvalidKey> {
        let globs = self.files.iter().flatten().enumerate();
        let globs = globs.map(|(index, glob)| (format!("files[{index}]"), glob));
        let requirements = self
            .requirements
            .iter()
            .map(|path| ("requirements".into(), path));
        for (key, text) in globs.chain(requirements) {
            let path = text.strip_prefix('!').unwrap_or(text);
            require(
                !path.is_empty()
                    && !path.contains('\\')
                    && (Path::new(path).components())
                        .all(|part| matches!(part, Component::Normal(_) | Component::CurDir)),
                &key,
                format!(
                    "{text:?} must be a relative path inside `directory`, with '/' and without '..'"
                ),
            )?;
            require(
                self.kind != FunctionKind::Fault,
                key,
                "does not apply to kind \"fault\"",
            )?;
        }
        Ok(())
    }

    fn validate_secrets(&self) -> Result<(), InvalidKey> {
        if self.secrets.is_empty() {
            return Ok(());
        }
        require(
            self.kind != FunctionKind::Fault,
            "secrets",
            "does not apply to kind \"fault\"",
        )?;
        require(
            self.secrets.len() <= Self::MAX_SECRET_COUNT,
            "secrets",
            format!("must list at most {} files", Self::MAX_SECRET_COUNT),
        )?;
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        for (index, name) in self.secrets.iter().enumerate() {
            // The message omits the value, which may be a secret's content.
            require(
                (1..=Self::MAX_SECRET_NAME_BYTES).contains(&name.len())
                    && name.bytes().all(is_name_byte)
                    && !name.starts_with('.'),
                format!("secrets[{index}]"),
                "must be the name of a file directly in compute.secrets_directory: ASCII letters, \
                 digits, '-', '_' and '.', without a leading '.'",
            )?;
        }
        require(
            !self.environment.contains_key(SECRETS_VARIABLE),
            "secrets",
            format!("sets {SECRETS_VARIABLE}, so `environment` must not"),
        )
    }

    fn validate_worker_keys(&self) -> Result<(), InvalidKey> {
        require(
            (1..=Self::MAX_BATCH_SIZE).contains(&self.max_batch_size),
            "max_batch_size",
            format!("must be from 1 to {}", Self::MAX_BATCH_SIZE),
        )?;
        require(
            self.max_requests_per_worker != Some(0),
            "max_requests_per_worker",
            "must be at least 1; omit the key to keep workers running",
        )?;
        [
            ("min_workers", self.min_workers.is_some()),
            ("idle_timeout", self.idle_timeout.is_some()),
            ("max_batch_size", self.max_batch_size > 1),
            (
                "max_requests_in_flight",
                self.max_requests_in_flight.is_some(),
            ),
            (
                "max_requests_per_worker",
                self.max_requests_per_worker.is_some(),
            ),
        ]
        .into_iter()
        .try_for_each(|(key, is_set)| {
            require(
                !is_set || self.kind == FunctionKind::Worker,
                key,
                "applies only to kind \"worker\"",
            )
        })?;
        require(
            self.get_min_workers() <= self.get_max_workers(),
            "min_workers",
            format!(
                "must be at most `concurrency`, which is {}",
                self.get_max_workers()
            ),
        )
    }

    fn validate_multiplexing(&self) -> Result<(), InvalidKey> {
        const KEY: &str = "max_requests_in_flight";
        require(
            (1..=Self::MAX_REQUESTS_IN_FLIGHT).contains(&self.get_requests_per_worker()),
            KEY,
            format!("must be from 1 to {}", Self::MAX_REQUESTS_IN_FLIGHT),
        )?;
        [
            (
                self.max_batch_size > 1,
                "cannot be combined with `max_batch_size`; omit one of them",
            ),
            (
                !self.calls.is_empty(),
                "cannot be combined with `calls`, since the node could not tell which request \
                 makes a call; raise `concurrency` instead",
            ),
            (
                self.gpus > 0,
                "cannot be combined with `gpus`, since reruns need further processes; use \
                 `max_batch_size` instead",
            ),
        ]
        .into_iter()
        .try_for_each(|(is_set, message)| require(!is_set || !self.is_multiplexed(), KEY, message))
    }

    fn validate_command(&self) -> Result<(), InvalidKey> {
        if self.kind == FunctionKind::Fault {
            return require(
                self.command.is_empty(),
                "command",
                "does not apply to kind \"fault\"",
            );
        }
        require(
            self.command
                .first()
                .is_some_and(|executable| !executable.is_empty())
                && !self.command.concat().contains('\0'),
            "command",
            "must list an executable and its arguments, such as [\"python3\", \"ocr.py\"]",
        )?;
        for (name, value) in &self.environment {
            require(
                !name.is_empty() && !name.contains(['=', '\0']) && !value.contains('\0'),
                "environment",
                format!("{name:?} = {value:?} is not a valid environment variable"),
            )?;
        }
        Ok(())
    }
}
