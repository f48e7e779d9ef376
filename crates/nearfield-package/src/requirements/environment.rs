//! Gives a function the variables through which it finds its installed requirements before the host's packages.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use nearfield_membership::function::FunctionConfig;
use nearfield_wire::compute_sha256;

use crate::disk::list_directory;
use crate::{Package, PackageError, describe_io, format_short_digest};

/// Holds only [`STARTUP_MODULE`], for all packages of a node.
const STARTUP_DIRECTORY: &str = "python-startup";
const STARTUP_MODULE: &str = "sitecustomize";
const STARTUP_SOURCE: &str = include_str!("sitecustomize.py");
/// Prints the interpreter's path, what decides which wheels and bytecode it can load, its version and its
/// standard modules. An installation's key covers the first two lines.
const INTERPRETER_QUERY: &str = "import pkgutil, sys, sysconfig; print(sys.executable); \
    print(sys.implementation.cache_tag, sysconfig.get_config_var('SOABI'), sysconfig.get_platform()); \
    print(sys.version_info[1]); \
    print(*sys.builtin_module_names, *(module[1] for module in pkgutil.iter_modules()))";

/// The Python for which a node installs a function's requirements.
pub struct Interpreter {
    pub path: String,
    /// Equal for two interpreters that can share an installation.
    pub description: String,
    pub minor_version: u32,
    standard_modules: BTreeSet<String>,
}

impl Interpreter {
    /// With these arguments, an interpreter prints the input of [`Self::parse`].
    pub const QUERY_ARGUMENTS: [&str; 4] = ["-I", "-S", "-c", INTERPRETER_QUERY];

    pub fn parse(output: &str) -> Option<Self> {
        let [path, platform, minor_version, modules] = Vec::from_iter(output.lines())[..] else {
            return None;
        };
        // Debian keeps its own `sitecustomize` among the standard modules.
        let modules = modules.split(' ').filter(|name| *name != STARTUP_MODULE);
        Some(Self {
            path: path.into(),
            description: format!("{path}\n{platform}\n"),
            minor_version: minor_version.parse().ok()?,
            standard_modules: modules.map(String::from).collect(),
        })
    }

    /// Puts the modules and the commands in `installation` first on the search paths of `config`. It blocks.
    pub fn activate_installation(
        &self,
        config: &mut FunctionConfig,
        package: &Package,
        installation: &Path,
    ) -> Result<(), PackageError> {
        let startup_directory = package.disk.directory.join(STARTUP_DIRECTORY);
        write_startup_module(&startup_directory).map_err(describe_io(&startup_directory))?;
        let modules_directory =
            (self.hide_backports(package, installation)).map_err(describe_io(installation))?;
        prepend_path(config, "PYTHONPATH", &modules_directory);
        prepend_path(config, "PYTHONPATH", &startup_directory);
        if installation.join("bin").is_dir() {
            prepend_path(config, "PATH", &installation.join("bin"));
        }
        Ok(())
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
            match std::os::unix::fs::symlink(&path, link) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => result?,
            }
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

/// Running functions may import the module meanwhile.
fn write_startup_module(directory: &Path) -> io::Result<()> {
    let path = directory.join(STARTUP_MODULE).with_extension("py");
    if fs::read(&path).is_ok_and(|content| content == STARTUP_SOURCE.as_bytes()) {
        return Ok(());
    }
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(STARTUP_SOURCE.as_bytes())?;
    file.persist(path)?;
    Ok(())
}

fn prepend_path(config: &mut FunctionConfig, variable: &str, directory: &Path) {
    let inherited = (config.environment.remove(variable)).or_else(|| env::var(variable).ok());
    let paths = [directory.to_string_lossy().into_owned()].into_iter();
    let paths = Vec::from_iter(paths.chain(inherited.filter(|value| !value.is_empty())));
    config.environment.insert(variable.into(), paths.join(":"));
}
