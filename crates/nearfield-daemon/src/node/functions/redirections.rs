//! Tells the sandbox at which paths a version could find other bytes than it pins.

use std::path::{Path, PathBuf};

use anyhow::Context;
use nearfield_membership::function::FunctionConfig;
use nearfield_package::{Package, Redirection, list_python_packages};
use nearfield_worker::{Redirections, SharedAncestor};

/// Returns the `redirections_file` of a version with the declaration `config`. It blocks.
pub(super) fn save_redirections(
    paths: Vec<Redirection>,
    config: &FunctionConfig,
    package: &Package,
) -> anyhow::Result<PathBuf> {
    let files_directory = package.get_files_directory();
    let package_directory = files_directory.parent().expect("it is in a package");
    let packages_directory = package_directory.parent().expect("it is in a store");
    let shared_ancestor = find_shared_ancestor(&config.directory, packages_directory);
    let redirections = Redirections {
        python_packages: list_python_packages(config, &paths),
        paths,
        shared_ancestor: shared_ancestor.map(|path| SharedAncestor {
            path,
            packages_directory: packages_directory.into(),
        }),
    };
    (redirections.save(package_directory))
        .with_context(|| format!("cannot write to {}", package_directory.display()))
}

/// Returns the deepest directory other than `/` that contains both paths, if they exist.
fn find_shared_ancestor(original_directory: &Path, packages_directory: &Path) -> Option<PathBuf> {
    let original_directory = original_directory.canonicalize().ok()?;
    // Libraries search the ancestors of a path with its links resolved, or without.
    let spellings = [
        packages_directory.canonicalize().ok()?,
        packages_directory.into(),
    ];
    let mut ancestors = original_directory.ancestors();
    let ancestor =
        ancestors.find(|ancestor| spellings.iter().any(|path| path.starts_with(ancestor)))?;
    ancestor.parent().map(|_| ancestor.into())
}
