//! The functions file.

use std::path::Path;

use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_wire::config::{InvalidKey, NodeConfig, require};
use serde::Deserialize;

use super::{ConfigError, load_document};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FunctionsFile {
    #[serde(default, rename = "function")]
    functions: Vec<FunctionConfig>,
}

impl FunctionsFile {
    fn validate(&self, nodes: &[NodeConfig]) -> Result<(), InvalidKey> {
        for (index, function) in self.functions.iter().enumerate() {
            let table = format!("function[{index}]");
            function
                .validate(nodes)
                .and_then(|()| function.validate_callee_sites(&self.functions, nodes))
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
    nodes: &[NodeConfig],
) -> Result<Vec<FunctionConfig>, ConfigError> {
    let mut file = load_document(path, |file: &FunctionsFile| file.validate(nodes))?;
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

#[cfg(test)]
mod tests;
