//! The functions that a cluster declares, and those of them that this node runs.

use std::collections::BTreeMap;

use nearfield_config::{FunctionClass, FunctionConfig};
use nearfield_wire::IdentityRef;
use nearfield_wire::link::{self, FunctionRoute};

use crate::ComputeConfig;

pub(crate) struct Catalog {
    declared: Vec<FunctionConfig>,
    installed: Vec<FunctionConfig>,
    /// Why each installed function's command cannot start.
    start_errors: Vec<Option<String>>,
}

impl Catalog {
    pub fn new(config: &ComputeConfig) -> Self {
        let installed = config.list_installed_functions();
        Self {
            declared: config.functions.clone(),
            start_errors: vec![None; installed.len()],
            installed,
        }
    }

    /// Returns the index of the installed function and version that `identity` names.
    pub fn find_installed(&self, identity: IdentityRef<'_>) -> Option<usize> {
        find_version(&self.installed, identity.function, identity.version)
    }

    pub fn get_installed(&self, index: usize) -> &FunctionConfig {
        &self.installed[index]
    }

    pub fn get_start_error(&self, index: usize) -> Option<&str> {
        self.start_errors[index].as_deref()
    }

    pub fn set_start_error(&mut self, index: usize, error: Option<String>) {
        self.start_errors[index] = error;
    }

    /// Lists one route per function name, for its version in `active_versions` or else its first.
    pub fn list_routes(
        &self,
        active_versions: &BTreeMap<String, String>,
        epoch: u64,
    ) -> Vec<FunctionRoute> {
        let mut routes: Vec<FunctionRoute> = Vec::new();
        for first in &self.declared {
            if routes.iter().any(|route| route.function == first.name) {
                continue;
            }
            let version = active_versions
                .get(&first.name.to_string())
                .unwrap_or(&first.version);
            let find_active =
                |functions| find_version(functions, first.name.as_bytes(), version.as_bytes());
            // A node whose functions file lacks the active version still announces it, without a route.
            let function = find_active(&self.declared).map_or(first, |index| &self.declared[index]);
            routes.push(FunctionRoute {
                function: first.name.clone(),
                version: version.clone(),
                epoch,
                class: match function.class {
                    FunctionClass::Short => link::FunctionClass::Short,
                    FunctionClass::Long => link::FunctionClass::Long,
                },
                cost: find_active(&self.installed).map(|_| 0),
                retention: function.retention,
                blob_fields: function.blobs.clone(),
                other_versions: Vec::new(),
            });
        }
        routes
    }
}

fn find_version(functions: &[FunctionConfig], name: &[u8], version: &[u8]) -> Option<usize> {
    functions.iter().position(|function| {
        function.name.as_bytes() == name && function.version.as_bytes() == version
    })
}
