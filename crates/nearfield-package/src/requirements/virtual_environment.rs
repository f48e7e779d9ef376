//! A virtual environment of a function's interpreter, which finds the requirements without any variable.
//!
//! It holds only links and generated text. A node repairs it whenever it sets up a version, so it needs no sync.

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use nearfield_wire::compute_sha256;
use serde_json::json;

use super::{Interpreter, is_interpreter_name};
use crate::disk::list_directory;
use crate::{Package, PackageError, describe_io, format_short_digest};

const STARTUP_SOURCE: &str = include_str!("sitecustomize.py");
const STARTUP_ORDER_SOURCE: &str = include_str!("startup_order.py");
const STARTUP_MODULE: &str = "_nearfield_startup";
const CONFIG_FILE_NAME: &str = "pyvenv.cfg";
/// Valid as a shell script and as Python. Unlike a `#!` line, it allows any path of the environment.
const COMMAND_HEADER: &str = r#"#!/bin/sh
'''exec' "${0%/*}/../bin/python" "$0" "$@"
' '''
"#;
/// Covers a script's `#!` line, and the start of its second line.
const SCRIPT_HEADER_BYTES: u64 = 512;

pub(super) struct VirtualEnvironment {
    directory: PathBuf,
}

impl VirtualEnvironment {
    /// Creates or repairs the environment for the wheels in `modules_directory`. It lasts as long as
    /// `package`. `command_name` is how the function's `command` names `interpreter`.
    pub fn create(
        package: &Package,
        interpreter: &Interpreter,
        command_name: &str,
        modules_directory: &Path,
    ) -> Result<Self, PackageError> {
        let inputs = format!(
            "{}{command_name}\n{modules_directory:?}",
            interpreter.description
        );
        let digest = format_short_digest(&compute_sha256(inputs.as_bytes()));
        let directory = (package.get_files_directory()).with_file_name(format!("venv-{digest}"));
        let environment = Self { directory };
        (environment.write_files(interpreter, modules_directory))
            .and_then(|()| environment.link_commands(interpreter, command_name))
            .map_err(describe_io(&environment.directory))?;
        Ok(environment)
    }

    /// Returns the function's `sys.executable`.
    pub fn get_executable(&self) -> PathBuf {
        self.directory.join("bin/python")
    }

    /// Returns the directory for `PATH`. Unlike `bin`, it hides none of the host's other commands.
    pub fn get_interpreters_directory(&self) -> PathBuf {
        self.directory.join("interpreters")
    }

    /// Returns the directory for `PYTHONPATH`, which holds only `sitecustomize` and `encodings`.
    pub fn get_startup_directory(&self) -> PathBuf {
        self.directory.join("startup")
    }

    /// Returns a directory for `PATH`, in which each Python script of `scripts_directory` has a command that
    /// runs it in this environment. The installer has given the scripts the host's interpreter.
    pub fn wrap_scripts(&self, scripts_directory: &Path) -> Result<PathBuf, PackageError> {
        let directory = self.directory.join("commands");
        for script in list_directory(scripts_directory).filter(|path| is_python_script(path)) {
            let command = directory.join(script.file_name().unwrap_or_default());
            let source = format!(
                "{COMMAND_HEADER}import runpy, sys\n\
                 if not getattr(sys.flags, 'safe_path', sys.flags.isolated): sys.path[0] = {}\n\
                 runpy.run_path({}, run_name='__main__')\n",
                json!(scripts_directory.to_string_lossy()),
                json!(script.to_string_lossy()),
            );
            write_file(&command, &source)
                .and_then(|()| fs::set_permissions(&command, fs::Permissions::from_mode(0o755)))
                .map_err(describe_io(&command))?;
        }
        Ok(directory)
    }

    fn write_files(&self, interpreter: &Interpreter, modules_directory: &Path) -> io::Result<()> {
        // JSON's strings and lists are valid Python.
        let arguments = json!({
            "environment": self.directory.to_string_lossy(),
            "installation": modules_directory.to_string_lossy(),
            "host_executable": interpreter.path,
            "prefixes": interpreter.prefixes,
            "abi_tag": interpreter.abi_tag,
        });
        let source = format!("{STARTUP_SOURCE}\n\nconfigure_process(**{arguments})\n");
        let site_directory = self.directory.join(&interpreter.site_directory);
        let module_path = site_directory.join(STARTUP_MODULE);
        let startup_directory = self.get_startup_directory();
        write_file(&startup_directory.join("sitecustomize.py"), &source)?;
        write_file(
            &startup_directory.join("encodings.py"),
            STARTUP_ORDER_SOURCE,
        )?;
        write_file(&module_path.with_extension("py"), &source)?;
        write_file(
            &module_path.with_extension("pth"),
            &format!("import {STARTUP_MODULE}\n"),
        )?;
        // The module adds the host's site directories, which may be those of another virtual environment.
        let config = format!(
            "home = {}/bin\ninclude-system-site-packages = false\n",
            interpreter.base_prefix
        );
        write_file(&self.directory.join(CONFIG_FILE_NAME), &config)
    }

    fn link_commands(&self, interpreter: &Interpreter, command_name: &str) -> io::Result<()> {
        let host_executable = Path::new(&interpreter.path);
        let bin_directory = self.directory.join("bin");
        let versioned_name = format!("python3.{}", interpreter.minor_version);
        let own_name = command_name.rsplit('/').next().unwrap_or_default();
        for directory in [&bin_directory, &self.get_interpreters_directory()] {
            fs::create_dir_all(directory)?;
            for name in ["python", "python3", &versioned_name, own_name] {
                create_link(host_executable, &directory.join(name))?;
            }
        }
        // Programs look for the host's commands beside `sys.executable`.
        for path in list_directory(host_executable.parent().unwrap_or(host_executable)) {
            let name = path.file_name().unwrap_or_default();
            if name != CONFIG_FILE_NAME && !is_interpreter_name(&name.to_string_lossy()) {
                create_link(&path, &bin_directory.join(name))?;
            }
        }
        Ok(())
    }
}

/// Recognizes both forms that an installer writes: a `#!` line, and a shell command for an unusual path.
fn is_python_script(path: &Path) -> bool {
    let mut header = Vec::new();
    let _ = fs::File::open(path)
        .and_then(|file| file.take(SCRIPT_HEADER_BYTES).read_to_end(&mut header));
    let header = String::from_utf8_lossy(&header);
    let first_line = header
        .lines()
        .next()
        .and_then(|line| line.strip_prefix("#!"));
    header.starts_with("#!/bin/sh\n'''exec' ")
        || (first_line.and_then(|line| line.rsplit('/').next())).is_some_and(is_interpreter_name)
}

/// Keeps an existing `link`, so the name of one of its directories must determine `target`.
pub(super) fn create_link(target: &Path, link: &Path) -> io::Result<()> {
    match std::os::unix::fs::symlink(target, link) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

/// Replaces `path` atomically, since running functions may read it meanwhile.
fn write_file(path: &Path, content: &str) -> io::Result<()> {
    if fs::read(path).is_ok_and(|existing| existing == content.as_bytes()) {
        return Ok(());
    }
    let directory = path.parent().unwrap_or(path);
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(content.as_bytes())?;
    file.persist(path)?;
    Ok(())
}
