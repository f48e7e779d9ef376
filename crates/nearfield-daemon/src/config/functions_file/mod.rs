//! The functions file.

use std::path::Path;

use nearfield_membership::function::{FunctionConfig, FunctionKind, StandInSettings};
use nearfield_wire::config::{InvalidKey, require};
use serde::Deserialize;

use super::{ClusterConfig, ConfigError, load_document};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FunctionsFile {
    #[serde(default, rename = "function")]
    functions: Vec<FunctionConfig>,
}

impl FunctionsFile {
    fn validate(&self, cluster: &ClusterConfig) -> Result<(), InvalidKey> {
        for (index, function) in self.functions.iter().enumerate() {
            let table = format!("function[{index}]");
            function
                .validate(&cluster.nodes)
                .map_err(|error| error.prefix_key(&table))?;
            let FunctionConfig { name, version, .. } = function;
            require(
                !self.functions[..index]
                    .iter()
                    .any(|other| other.name == *name && other.version == *version),
                format!("{table}.version"),
                match version.is_empty() {
                    true => format!("{name} is declared twice without a version"),
                    false => format!("version {version:?} of {name} is declared twice"),
                },
            )?;
        }
        Ok(())
    }
}

/// Reads and validates a functions file. `path` must be absolute.
pub fn load_functions_file(
    path: &Path,
    cluster: &ClusterConfig,
) -> Result<Vec<FunctionConfig>, ConfigError> {
    let mut file = load_document(path, |file: &FunctionsFile| file.validate(cluster))?;
    for function in &mut file.functions {
        function.directory = path
            .with_file_name(&function.directory)
            .components()
            .collect();
        if function.kind == FunctionKind::Worker {
            function.concurrency.get_or_insert(1);
        }
    }
    Ok(file.functions)
}

/// Returns the stand-ins and the declared functions. A declaration replaces a stand-in of its name.
pub(crate) fn load_cluster_functions(
    config: &ClusterConfig,
) -> Result<Vec<FunctionConfig>, ConfigError> {
    let declared_functions = match &config.functions_file {
        Some(path) => load_functions_file(path, config)?,
        None => Vec::new(),
    };
    let mut functions: Vec<_> = (config.stand_ins.iter())
        .flat_map(StandInSettings::list_functions)
        .filter(|stand_in| {
            declared_functions
                .iter()
                .all(|function| function.name != stand_in.name)
        })
        .collect();
    functions.extend(declared_functions);
    Ok(functions)
}

#[cfg(test)]
mod tests;
