//! Reads a TOML file and locates its errors.

use std::path::{Path, PathBuf};

use nearfield_wire::config::InvalidKey;
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {}: {error}", path.display())]
    Read {
        path: PathBuf,
        error: std::io::Error,
    },
    #[error(
        "no cluster in {}; start one with `nearfield up`, or pass --data-dir or --config",
        .0.display()
    )]
    NoLocalCluster(PathBuf),
    #[error("{}:{line}: {key}: {message}", path.display())]
    Invalid {
        path: PathBuf,
        line: usize,
        key: String,
        message: String,
    },
}

/// Reads the TOML file at `path` and applies `validate` to its content.
pub fn load_document<T: DeserializeOwned>(
    path: &Path,
    validate: impl FnOnce(&T) -> Result<(), InvalidKey>,
) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path).map_err(|error| ConfigError::Read {
        path: path.into(),
        error,
    })?;
    parse_document(path, &text, validate)
}

/// Like [`load_document`], for `text` that is already in memory.
pub fn parse_document<T: DeserializeOwned>(
    path: &Path,
    text: &str,
    validate: impl FnOnce(&T) -> Result<(), InvalidKey>,
) -> Result<T, ConfigError> {
    let create_error = |offset: usize, key: String, message: &str| ConfigError::Invalid {
        path: path.into(),
        line: 1 + text
            .bytes()
            .take(offset)
            .filter(|&byte| byte == b'\n')
            .count(),
        key,
        message: message.into(),
    };
    let convert_error = |key: String, error: &toml::de::Error| {
        create_error(
            error.span().map_or(0, |span| span.start),
            key,
            error.message(),
        )
    };
    let table =
        DeTable::parse(text).map_err(|error| convert_error("TOML syntax".into(), &error))?;
    let document =
        serde_path_to_error::deserialize(toml::Deserializer::from(table)).map_err(|error| {
            let key = error
                .path()
                .iter()
                .next()
                .map_or("top level".into(), |_| error.path().to_string());
            convert_error(key, error.inner())
        })?;
    validate(&document).map_err(|invalid| {
        create_error(
            find_key_offset(text, &invalid.key),
            invalid.key,
            &invalid.message,
        )
    })?;
    Ok(document)
}

/// Returns the offset of `key` in `text`, or that of its nearest table when the key is absent.
fn find_key_offset(text: &str, key: &str) -> usize {
    let root = DeValue::Table(DeTable::parse_recoverable(text).0.into_inner());
    let (mut value, mut offset) = (&root, 0);
    for segment in key
        .split(['.', '[', ']'])
        .filter(|segment| !segment.is_empty())
    {
        let child = segment
            .parse::<usize>()
            .map_or_else(|_| value.get(segment), |index| value.get(index));
        let Some(child) = child else { break };
        (value, offset) = (child.get_ref(), child.span().start);
    }
    offset
}
