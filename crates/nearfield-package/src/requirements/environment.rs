//! Makes a function find its installed requirements before the host's packages.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use nearfield_membership::function::FunctionConfig;
use nearfield_wire::compute_sha256;

use super::find_interpreter;
use super::virtual_environment::{VirtualEnvironment, create_link};
use crate::disk::list_directory;
use crate::path_references::make_relative;
use crate::{Package, PackageError, describe_io, format_short_digest};

/// Prints one line for each variable in [`Interpreter::parse`]. An installation's key covers the first two.
const INTERPRETER_QUERY: &str = "import pkgutil, sys, sysconfig; print(sys.executable); \
    print(sys.implementation.cache_tag, sysconfig.get_config_var('SOABI'), sysconfig.get_platform()); \
    print(sys.version_info[1]); \
    print(*sys.builtin_module_names, *(module[1] for module in pkgutil.iter_modules())); \
    print(sys.implementation.cache_tag + sys.abiflags); \
    print(sys.base_prefix); print(sys.prefix); print(sys.exec_prefix); \
    print(sysconfig.get_path('purelib', 'posix_prefix', {'base': '.'}))";

/// The Python for which a node installs a function's requirements.
pub struct Interpreter {
    pub path: String,
    /// Equal for two interpreters that can share an installation.
    pub description: String,
    pub minor_version: u32,
    standard_modules: BTreeSet<String>,
    /// Differs between two interpreters in one directory.
    pub(super) abi_tag: String,
    pub(super) base_prefix: String,
    /// `sys.prefix` and `sys.exec_prefix` before `site` runs.
    pub(super) prefixes: [String; 2],
    /// Relative to a virtual environment.
    pub(super) site_directory: String,
}

impl Interpreter {
    /// With these arguments, an interpreter prints the input of [`Self::parse`].
    pub const QUERY_ARGUMENTS: [&str; 4] = ["-I", "-S", "-c", INTERPRETER_QUERY];

    pub fn parse(output: &str) -> Option<Self> {
        let [
            path,
            platform,
            minor_version,
            modules,
            abi_tag,
            base_prefix,
            prefix,
            exec_prefix,
            site_directory,
        ] = Vec::from_iter(output.lines())[..]
        else {
            return None;
        };
        // Debian keeps its own `sitecustomize` among the standard modules.
        let modules = modules.split(' ').filter(|name| *name != "sitecustomize");
        Some(Self {
            path: path.into(),
            description: format!("{path}\n{platform}\n"),
            minor_version: minor_version.parse().ok()?,
            standard_modules: modules.map(String::from).collect(),
            abi_tag: abi_tag.into(),
            base_prefix: base_prefix.into(),
            prefixes: [prefix.into(), exec_prefix.into()],
            site_directory: site_directory.into(),
        })
    }

    /// Makes `config` use the modules and the commands in `installation` before the host's. It blocks.
    pub fn activate_installation(
        &self,
        config: &mut FunctionConfig,
        package: &Package,
        installation: &Path,
    ) -> Result<(), PackageError> {
        let modules_directory =
            (self.hide_backports(package, installation)).map_err(describe_io(installation))?;
        let name = find_interpreter(config);
        let environment = VirtualEnvironment::create(package, self, &name, &modules_directory)?;
        // A launcher, such as a version manager's shim, may set variables that the interpreter needs.
        let is_launcher = !self.is_executable(config, &name);
        // No virtual environment applies to a `#!` line or a script that has the host's path.
        insert_after_own_paths(config, &modules_directory);
        prepend_path(config, "PYTHONPATH", &environment.get_startup_directory());
        let scripts_directory = installation.join("bin");
        if scripts_directory.is_dir() {
            prepend_path(config, "PATH", &scripts_directory);
            prepend_path(
                config,
                "PATH",
                &environment.wrap_scripts(&scripts_directory)?,
            );
        }
        if !is_launcher {
            prepend_path(config, "PATH", &environment.get_interpreters_directory());
            let mut arguments = config.command.iter_mut();
            if let Some(path) = arguments.find(|argument| **argument == name && name.contains('/'))
            {
                *path = environment.get_executable().to_string_lossy().into();
            }
        }
        Ok(())
    }

    /// Returns whether the command `name` is this interpreter's own executable.
    fn is_executable(&self, config: &FunctionConfig, name: &str) -> bool {
        which::which_in(name, get_variable(config, "PATH"), &config.directory)
            .is_ok_and(|path| path.canonicalize().ok() == fs::canonicalize(&self.path).ok())
    }

    /// `PYTHONPATH` precedes the standard library. So if `installation` has a module with a standard name,
    /// this returns a directory of links to its other entries, which lasts as long as `package`.
    fn hide_backports(&self, package: &Package, installation: &Path) -> io::Result<PathBuf> {
        let (backports, others): (Vec<_>, Vec<_>) =
            list_directory(installation).partition(|path| self.is_standard_module(path));
        if backports.is_empty() {
            return Ok(installation.into());
        }
        let digest = compute_sha256(format!("{backports:?}").as_bytes());
        let name = format!("site-packages-{}", format_short_digest(&digest));
        let directory = package.get_files_directory().with_file_name(name);
        fs::create_dir_all(&directory)?;
        for path in others {
            let link = directory.join(path.file_name().unwrap_or_default());
            create_link(&path, &link)?;
        }
        Ok(directory)
    }

    fn is_standard_module(&self, path: &Path) -> bool {
        let file_name = path.file_name().unwrap_or_default().to_string_lossy();
        let (name, suffix) = file_name.split_once('.').unwrap_or((&file_name, ""));
        self.standard_modules.contains(name)
            && matches!(suffix.rsplit('.').next(), Some("" | "py" | "pyc" | "so"))
    }
}

fn get_variable(config: &FunctionConfig, variable: &str) -> Option<String> {
    (config.environment.get(variable).cloned()).or_else(|| env::var(variable).ok())
}

/// Puts `directory` on `PYTHONPATH`, after the function's pinned directories and before the host's.
fn insert_after_own_paths(config: &mut FunctionConfig, directory: &Path) {
    let is_declared = config.environment.contains_key("PYTHONPATH");
    let value = get_variable(config, "PYTHONPATH").filter(|value| !value.is_empty());
    let (own_paths, host_paths): (Vec<_>, Vec<_>) = (value
        .iter()
        .flat_map(|value| value.split(':')))
    .partition(|path| is_declared && make_relative(&config.directory, Path::new(path)).is_some());
    let value = [own_paths, vec![&directory.to_string_lossy()], host_paths]
        .concat()
        .join(":");
    config.environment.insert("PYTHONPATH".into(), value);
}

fn prepend_path(config: &mut FunctionConfig, variable: &str, directory: &Path) {
    let inherited = get_variable(config, variable);
    let paths = [directory.to_string_lossy().into_owned()].into_iter();
    let paths = Vec::from_iter(paths.chain(inherited.filter(|value| !value.is_empty())));
    config.environment.insert(variable.into(), paths.join(":"));
}
