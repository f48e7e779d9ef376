//! Pins the scripts that `command` names outside the function's directory, with the modules beside them.
//!
//! Their paths in a manifest follow from the text of `command`, so a node relocates them without the originals.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

use nearfield_membership::function::FunctionConfig;
use nearfield_wire::compute_sha256;

use crate::package::originals::DIRECTORY_CHANGE_WORDS;
use crate::package::path_references::{find_paths, is_delimiter, make_relative};
use crate::package::privacy::PrivatePaths;
use crate::package::requirements::is_interpreter;
use crate::package::selection::expand_glob;
use crate::package::{Manifest, PackageError, describe_io, format_short_digest};

/// Holds a subdirectory for each directory of external scripts. Version digests cover this name.
const EXTERNAL_DIRECTORY: &str = ".nearfield-external";
const SCRIPT_EXTENSIONS: [&str; 11] = [
    "py", "sh", "bash", "js", "mjs", "rb", "pl", "php", "lua", "jl", "R",
];
/// `is_interpreter` recognizes the names of Python.
const INTERPRETER_NAMES: [&str; 7] = ["sh", "bash", "dash", "zsh", "node", "ruby", "perl"];
/// Their files belong to the operating system, like the host's libraries.
const SYSTEM_DIRECTORIES: [&str; 12] = [
    "/bin",
    "/etc",
    "/lib",
    "/nix/store",
    "/sbin",
    "/snap",
    "/usr/bin",
    "/usr/lib",
    "/usr/lib64",
    "/usr/libexec",
    "/usr/sbin",
    "/usr/share",
];
/// One of these is beside the directory in which a virtual environment, conda or a version manager
/// installs its launchers.
const RUNTIME_MARKERS: [&str; 3] = ["pyvenv.cfg", "conda-meta", "shims"];
const LAUNCHER_DIRECTORY_NAMES: [&str; 3] = ["bin", "condabin", "shims"];
/// These give the path of a Python module.
const MODULE_PATH_EXPRESSIONS: [&str; 7] = [
    "__file__",
    "__spec__.origin",
    "__loader__.",
    "inspect.getfile",
    "getabsfile",
    "getsourcefile",
    "co_filename",
];
/// With these too, a script finds files from its own path.
const OWN_PATH_EXPRESSIONS: [&str; 13] = [
    "sys.path[0]",
    "(sys.argv[0])",
    "BASH_SOURCE",
    "${0%",
    "${0:",
    "__FILE__",
    "__dir__",
    "__DIR__",
    "__dirname",
    "__filename",
    "import.meta",
    "FindBin",
    "require_relative",
];
const FRAME_PATH_EXPRESSION: &str = "f_code.co_filename";
/// A usage or log message has these too, so they count only with a path operation.
const PROGRAM_NAME_EXPRESSIONS: [&str; 6] = [
    "$0",
    "${0}",
    "argv[0]",
    "arg[0]",
    "$PROGRAM_NAME",
    FRAME_PATH_EXPRESSION,
];
const PATH_FUNCTIONS: [&str; 5] = ["dirname", "readlink", "realpath", "abspath", "expand_path"];
/// These are path operations only after a dot.
const PATH_ATTRIBUTES: [&str; 4] = ["parent", "parents", "with_name", "with_suffix"];
/// After one of these, a path operation on any line may apply to the script's own path.
const OWN_PATH_ASSIGNMENTS: [&str; 6] = [
    "=$0",
    "=${0}",
    "=\"$0",
    "=\"${0}",
    " = sys.argv[0]",
    FRAME_PATH_EXPRESSION,
];
/// Each of these takes a Python path up by one directory.
const PARENT_DIRECTORY_WORDS: [&str; 3] = ["parent", "dirname", "with_name"];
/// These can take a Python path up by any number of directories.
const ANCESTOR_EXPRESSIONS: [&str; 7] = [
    ".parents",
    "pardir",
    "path.split(",
    "\"..\"",
    "'..'",
    "../",
    "/..",
];
/// With these, Python code reads the data files of a package.
const RESOURCE_WORDS: [&str; 5] = [
    "resources",
    "importlib_resources",
    "pkg_resources",
    "pkgutil",
    "__path__",
];
/// These import the package that their first argument names.
const RESOURCE_FUNCTIONS: [&str; 9] = [
    "files(",
    "get_data(",
    "open_binary(",
    "open_text(",
    "read_binary(",
    "read_text(",
    "resource_filename(",
    "resource_stream(",
    "resource_string(",
];
/// These find the module that their first argument names.
const IMPORT_FUNCTIONS: [&str; 5] = [
    "import_module",
    "__import__",
    "find_spec",
    "resolve_name",
    "run_module",
];
/// Without one of these, the result of `find_spec` only shows whether a module exists.
const SPEC_LOADING_WORDS: [&str; 4] = [
    "module_from_spec",
    "loader",
    "origin",
    "submodule_search_locations",
];
/// These import the modules that a pickle names.
const UNPICKLING_EXPRESSIONS: [&str; 14] = [
    "import pickle as",
    "from dill import",
    "from joblib import load",
    "from joblib import dump, load",
    "shelve.open",
    "yaml.unsafe_load",
    "pickle.load",
    "from pickle import",
    "Unpickler",
    "read_pickle",
    "allow_pickle=True",
    "dill.load",
    "joblib.load",
    "torch.load",
];
/// These runtimes resolve the modules of a script from its path, by rules that are not followed here.
const PATH_RESOLVING_RUNTIMES: [&str; 6] = ["js", "mjs", "node", "php", "jl", "julia"];
const MODULE_KEYWORDS: [&str; 5] = [
    "import",
    "include",
    "include_once",
    "require",
    "require_once",
];

/// The files outside a function's directory that its version pins.
#[derive(Debug, Default)]
pub(crate) struct ExternalFiles {
    /// The originals, by their path in the manifest.
    pub sources: BTreeMap<String, PathBuf>,
    /// Why one of the scripts cannot be pinned.
    pub refusal: Option<PackageError>,
}

impl ExternalFiles {
    pub fn scan(config: &FunctionConfig) -> Self {
        let mut files = Self::default();
        if config.files.as_ref().is_some_and(Vec::is_empty) {
            return files;
        }
        let scripts = list_external_scripts(config);
        files.refusal = find_indirect_script(config, &scripts).map(|script| {
            PackageError::Invalid(format!(
                "`command` reaches {} through a variable, a directory or a relative path in shell text, so it \
                 cannot be pinned; name it by its absolute path, or set `directory` to one that contains it and \
                 list it in `files`",
                script.display()
            ))
        });
        for script in &scripts {
            let outcome =
                list_script_files(&config.directory, script, &scripts).and_then(|found| {
                    files.sources.extend(found.sources);
                    found.refusal.map_or(Ok(()), Err)
                });
            if let Err(error) = outcome {
                files.refusal.get_or_insert(PackageError::Invalid(format!(
                        "`command` names the script {}, which is outside the function's directory {} and cannot \
                         be pinned: {error}; set `directory` to one that contains it, and list what it needs in `files`",
                        script.display(),
                        config.directory.display()
                    )));
            }
        }
        files
    }
}

/// Returns whether `path` of a manifest is the copy of a file outside the function's directory.
pub(crate) fn is_external_copy(path: &str) -> bool {
    Path::new(path).starts_with(EXTERNAL_DIRECTORY)
}

/// Lists the external scripts that `argument` names and `manifest` has, with their paths in it.
pub(crate) fn find_script_copies(
    argument: &str,
    manifest: &Manifest,
) -> Vec<(Range<usize>, PathBuf)> {
    find_argument_paths(argument, |_, script| {
        let copy = get_copy_directory(script)?.join(script.file_name()?);
        manifest.files.contains_key(copy.to_str()?).then_some(copy)
    })
}

/// Like `find_paths`, but the argument itself, or the value of `--key=value`, may be a relative path.
fn find_argument_paths<'a, T>(
    argument: &'a str,
    match_path: impl Fn(&str, &'a Path) -> Option<T>,
) -> Vec<(Range<usize>, T)> {
    let value_start = argument.find("=..").map(|position| position + 1);
    let whole = [0].into_iter().chain(value_start).find_map(|start| {
        let (prefix, path) = argument.split_at(start);
        Some((start..argument.len(), match_path(prefix, Path::new(path))?))
    });
    whole.map_or_else(|| find_paths(argument, match_path), |whole| vec![whole])
}

fn get_copy_directory(script: &Path) -> Option<PathBuf> {
    let digest = compute_sha256(script.parent()?.to_str()?.as_bytes());
    Some(Path::new(EXTERNAL_DIRECTORY).join(format_short_digest(&digest)))
}

/// Returns the paths as `command` spells them.
fn list_external_scripts(config: &FunctionConfig) -> Vec<&Path> {
    let mut scripts = Vec::new();
    for (index, argument) in config.command.iter().enumerate() {
        let matches = find_argument_paths(argument, |prefix, script| {
            let is_argument = prefix.is_empty() && !argument.contains(is_delimiter);
            let is_output = is_redirection(prefix);
            let path = config.directory.join(script);
            let prefix = format!("{} {prefix}", config.command[..index].join(" "));
            // The script may exist only on the nodes. In shell text, a missing file may be an output.
            let is_script = match path.is_file() {
                true => !is_output && is_script_file(config, &prefix, &path),
                false => is_argument && !path.exists() && has_script_extension(&path),
            };
            (is_script && is_external(config, &path)).then_some(script)
        });
        scripts.extend(matches.into_iter().map(|(_, script)| script));
    }
    scripts
}

/// Returns an external script that `command` runs by another path than those in `named_scripts`.
fn find_indirect_script(config: &FunctionConfig, named_scripts: &[&Path]) -> Option<PathBuf> {
    let mut text = config.command.join(" ");
    // In this order, `$APP_MAIN` precedes `$APP`.
    for (name, value) in config.environment.iter().rev() {
        for reference in [format!("${{{name}}}"), format!("${name}")] {
            text = (text.replace(&format!("\"{reference}\""), value)).replace(&reference, value);
        }
    }
    let mut working_directory = config.directory.clone();
    let (mut previous_word, mut prefix) = ("", String::new());
    for part in text.split_inclusive(is_delimiter) {
        let word = part.trim_end_matches(is_delimiter);
        let mut path = working_directory.join(word);
        let has_moved = working_directory != config.directory;
        if word.is_empty() {
            prefix += part;
            continue;
        } else if DIRECTORY_CHANGE_WORDS.contains(&previous_word) && path.is_dir() {
            working_directory.clone_from(&path);
        } else if previous_word == "-m" && has_moved {
            path = working_directory.join(word.replace('.', "/"));
            path = match path.is_dir() {
                true => path.join("__main__.py"),
                false => path.with_extension("py"),
            };
        } else if path.is_dir() && follows_interpreter(config, &prefix) {
            path.push("__main__.py");
        }
        if path.is_file()
            && !named_scripts.contains(&Path::new(word))
            && !is_redirection(&prefix)
            && is_script_file(config, &prefix, &path)
            && is_external(config, &path)
        {
            return Some(path);
        }
        previous_word = word;
        prefix += part;
    }
    None
}

/// Returns whether the path after the shell text `prefix` is an output.
fn is_redirection(prefix: &str) -> bool {
    prefix.trim_end_matches([' ', '"', '\'']).ends_with('>')
}

/// Returns `script` and the Python modules that it imports from its own directory, directly or not.
///
/// A refusal for their text leaves the list as it is, so a version that is already pinned still matches.
fn list_script_files(
    directory: &Path,
    script: &Path,
    all_scripts: &[&Path],
) -> Result<ExternalFiles, PackageError> {
    let source = directory.join(script);
    // Python searches the directory of a link's target.
    let resolved = source.canonicalize().map_err(describe_io(&source))?;
    let root = resolved.parent().expect("a file has a directory");
    let name = script.file_name().expect("a script is a file");
    let mut private_paths = PrivatePaths::default();
    let mut files = BTreeMap::from([(PathBuf::from(name), resolved.clone())]);
    let mut unread_paths = vec![resolved.clone()];
    let mut module_names = BTreeSet::new();
    let mut texts = BTreeMap::new();
    while let Some(path) = unread_paths.pop() {
        let content = std::fs::read(&path).map_err(describe_io(&path))?;
        let text = String::from_utf8_lossy(&content);
        for module in list_imported_modules(&text) {
            if !module_names.insert(module.to_owned()) {
                continue;
            }
            let package_glob = match root.join(module).join("__init__.py").exists() {
                true => module.to_owned(),
                false => format!("{module}/**/*.py"),
            };
            let module_globs = ["py", "so", "*.so"].map(|suffix| format!("{module}.{suffix}"));
            for glob in module_globs.iter().chain([&package_glob]) {
                for relative in expand_glob(root, glob, &mut private_paths)? {
                    let path = root.join(&relative);
                    if files.insert(relative, path.clone()).is_none()
                        && path.extension() == Some("py".as_ref())
                    {
                        unread_paths.push(path);
                    }
                }
            }
        }
        texts.insert(path, text.into_owned());
    }
    let refusal = (texts.iter())
        .try_for_each(|(path, text)| {
            check_path_independence(path, text, find_package(root, path).is_some())
        })
        .and_then(|()| check_package_paths(root, &texts))
        .and_then(|()| check_omitted_files(root, &texts, &module_names, &files, &mut private_paths))
        .err();
    let copy_directory = get_copy_directory(script).expect("`command` is text");
    let has_other_root = |other: &&&Path| {
        get_copy_directory(other).as_ref() == Some(&copy_directory)
            && (directory.join(other).canonicalize()).is_ok_and(|path| path.parent() != Some(root))
    };
    if let Some(other) = all_scripts
        .iter()
        .find(has_other_root)
        .filter(|_| files.len() > 1)
    {
        return Err(PackageError::Invalid(format!(
            "its copy would share the modules of {} with that of {}, whose original is in another directory",
            root.display(),
            other.display()
        )));
    }
    let check_file = |(relative, source): (PathBuf, PathBuf)| {
        if private_paths.is_private(&source) {
            return Err(PackageError::Private(source));
        }
        let path = copy_directory.join(relative).into_os_string().into_string();
        let path = path.map_err(|_| PackageError::Invalid(format!("{source:?} is not UTF-8")))?;
        Ok((path, source))
    };
    let sources = files
        .into_iter()
        .map(check_file)
        .collect::<Result<_, _>>()?;
    Ok(ExternalFiles { sources, refusal })
}

/// Returns the top-level package with `__init__.py` below `root` that contains `path`.
fn find_package(root: &Path, path: &Path) -> Option<PathBuf> {
    let package = root.join(path.strip_prefix(root).ok()?.iter().next()?);
    package.join("__init__.py").exists().then_some(package)
}

/// Fails if a package in `texts` takes its own path, and may derive from it a path outside the package.
fn check_package_paths(root: &Path, texts: &BTreeMap<PathBuf, String>) -> Result<(), PackageError> {
    let self_locating_packages: BTreeSet<_> = (texts.iter())
        .filter(|(_, text)| find_module_path(text).is_some() || text.contains("__path__"))
        .filter_map(|(path, _)| find_package(root, path))
        .collect();
    let may_leave_directory = |line: &&str| {
        let code = strip_comment(line);
        let words = split_identifiers(code).filter(|word| PARENT_DIRECTORY_WORDS.contains(word));
        // The first step from `__file__` gives the module's own directory.
        words.count() > usize::from(find_module_path(code).is_some())
            || (ANCESTOR_EXPRESSIONS.iter()).any(|expression| code.contains(expression))
    };
    for (path, text) in texts {
        if find_package(root, path).is_some_and(|package| self_locating_packages.contains(&package))
            && let Some(line) = text.lines().find(may_leave_directory)
        {
            return Err(PackageError::Invalid(format!(
                "{} has `{}`, and so may need files above its package",
                path.display(),
                line.trim()
            )));
        }
    }
    Ok(())
}

/// Fails if the import system may give `texts` a file below `root` that `files` lacks.
fn check_omitted_files(
    root: &Path,
    texts: &BTreeMap<PathBuf, String>,
    module_names: &BTreeSet<String>,
    files: &BTreeMap<PathBuf, PathBuf>,
    private_paths: &mut PrivatePaths,
) -> Result<(), PackageError> {
    let mut check_globs = |globs: &[&str], reason: &str| {
        for glob in globs {
            for relative in expand_glob(root, glob, private_paths)? {
                let path = root.join(&relative);
                if !files.contains_key(&relative) && !texts.contains_key(&path) {
                    let message = format!("it may need {}, {reason}", path.display());
                    return Err(PackageError::Invalid(message));
                }
            }
        }
        Ok(())
    };
    let mut words = texts.values().flat_map(|text| split_identifiers(text));
    if words.any(|word| RESOURCE_WORDS.contains(&word)) {
        let names = module_names.iter().map(String::as_str);
        let packages = Vec::from_iter(names.filter(|name| root.join(name).is_dir()));
        check_globs(&packages, "a data file of a package without `__init__.py`")?;
    }
    for (path, text) in texts {
        let code = Vec::from_iter(text.lines().map(strip_comment)).join("\n");
        for target in list_import_targets(&code, find_package(root, path).is_some()) {
            match target {
                ImportTarget::OwnPackage => {}
                ImportTarget::Module(name) => check_globs(
                    &[&format!("{name}.py"), &format!("{name}/**/*.py")],
                    "which it names without an `import`",
                )?,
                ImportTarget::Computed => check_globs(
                    &["*.py", "*/__init__.py"],
                    "since it unpickles, or imports by a computed name",
                )?,
            }
        }
    }
    Ok(())
}

fn find_module_path(text: &str) -> Option<&'static str> {
    (MODULE_PATH_EXPRESSIONS.into_iter()).find(|expression| text.contains(expression))
}

/// What Python code may import other than by a statement.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ImportTarget<'a> {
    /// The package of the calling module, which is copied whole.
    OwnPackage,
    /// This top-level module, or one of its submodules.
    Module(&'a str),
    Computed,
}

/// `code` has no comments.
fn list_import_targets(code: &str, is_in_package: bool) -> BTreeSet<ImportTarget<'_>> {
    let mut targets = BTreeSet::new();
    let executes_import = |line: &str| {
        line.contains("exec(") && line.contains("import ") && line.contains(['+', '%', '{'])
    };
    if (UNPICKLING_EXPRESSIONS.iter()).any(|expression| code.contains(expression))
        || code.lines().any(executes_import)
    {
        targets.insert(ImportTarget::Computed);
    }
    let has_word = |word: &str| split_identifiers(code).any(|other| other == word);
    // A script's own functions have these names too.
    let functions = IMPORT_FUNCTIONS.into_iter().filter(|name| match *name {
        "resolve_name" => has_word("pkgutil"),
        "run_module" => has_word("runpy"),
        _ => true,
    });
    for (start, name) in functions.flat_map(|name| code.match_indices(name)) {
        let (before, after) = (&code[..start], &code[start + name.len()..]);
        if before.ends_with("def ") || after.starts_with(is_identifier_character) {
            continue;
        }
        let line_prefix = before.rsplit('\n').next().unwrap_or_default().trim();
        let is_value = line_prefix.ends_with(['.', '(', '=']) && !line_prefix.starts_with("from ");
        match after.trim_start_matches(' ').strip_prefix('(') {
            // A check for optional libraries takes their names from literals elsewhere in `code`.
            Some(arguments)
                if name == "find_spec"
                    && arguments
                        .split_once(')')
                        .is_some_and(|(argument, _)| is_identifier(argument))
                    && !SPEC_LOADING_WORDS.into_iter().any(has_word) =>
            {
                let literals = code
                    .split(['"', '\''])
                    .filter_map(|text| text.split('.').next());
                targets.extend(
                    literals
                        .filter(|text| is_identifier(text))
                        .map(ImportTarget::Module),
                );
                continue;
            }
            Some(arguments) => targets.insert(parse_import_target(arguments, is_in_package)),
            // The function may be called under another name.
            None if is_value || after.starts_with(" as ") => targets.insert(ImportTarget::Computed),
            None => continue,
        };
    }
    targets
}

/// `arguments` is the code after the opening parenthesis of one of `IMPORT_FUNCTIONS`.
fn parse_import_target(arguments: &str, is_in_package: bool) -> ImportTarget<'_> {
    let line = arguments.trim_start().lines().next().unwrap_or_default();
    let names_own_package = (["__name__", "__package__"].iter())
        .flat_map(|name| line.match_indices(name))
        .any(|(start, _)| !line[..start].ends_with('.'));
    if is_in_package && names_own_package {
        return ImportTarget::OwnPackage;
    }
    let module = match split_string_argument(arguments) {
        // The second argument is the package of a relative name.
        Some((literal, rest)) if literal.starts_with('.') => {
            (rest.split_once(',')).and_then(|(_, package)| split_string_argument(package))
        }
        first_argument => first_argument,
    };
    let top_level_name = module.and_then(|(literal, rest)| {
        let (name, has_suffix) =
            (literal.split_once(['.', ':'])).map_or((literal, false), |(name, _)| (name, true));
        // Whatever is appended or substituted after a dot leaves `name` as it is.
        let is_fixed =
            rest.starts_with([',', ')']) || (has_suffix && rest.starts_with(['+', '%', '.']));
        (is_fixed && is_identifier(name)).then_some(name)
    });
    top_level_name.map_or(ImportTarget::Computed, ImportTarget::Module)
}

/// If the first of `arguments` starts with a string literal, returns its content and the code after it.
fn split_string_argument(arguments: &str) -> Option<(&str, &str)> {
    let (prefix, rest) = arguments.trim_start().split_once(['"', '\''])?;
    let (literal, rest) = rest.split_once(['"', '\''])?;
    // The prefix may have a keyword, and letters such as `f`.
    (prefix
        .chars()
        .all(|character| character.is_ascii_alphabetic() || character == '='))
    .then_some((literal, rest.trim_start()))
}

/// Returns the Python `line` up to its first `#` outside a string.
fn strip_comment(line: &str) -> &str {
    let mut open_quote = None;
    let mut characters = line.char_indices();
    while let Some((index, character)) = characters.next() {
        match (character, open_quote) {
            ('\\', _) => _ = characters.next(),
            ('#', None) => return &line[..index],
            ('"' | '\'', None) => open_quote = Some(character),
            _ if open_quote == Some(character) => open_quote = None,
            _ => {}
        }
    }
    line
}

fn split_identifiers(text: &str) -> impl Iterator<Item = &str> + Clone {
    text.split(|character| !is_identifier_character(character))
        .filter(|word| !word.is_empty())
}

fn is_identifier(text: &str) -> bool {
    !text.is_empty() && text.chars().all(is_identifier_character)
}

fn is_identifier_character(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Returns a superset of the top-level modules that the Python source `text` imports by a literal name.
fn list_imported_modules(text: &str) -> Vec<&str> {
    let mut modules = Vec::new();
    let mut is_continued = false;
    for statement in (text.split('\n')).flat_map(|line| strip_comment(line).split(';')) {
        let code = statement.trim_end();
        let words = split_identifiers(code);
        let is_import = is_continued
            || (words.clone())
                .any(|word| matches!(word, "import" | "import_module" | "__import__"));
        match words.clone().next() {
            Some("from") => modules.extend(words.clone().nth(1)),
            _ if is_import => modules.extend(words),
            _ => {}
        }
        is_continued = is_import && code.ends_with(['\\', '(']);
    }
    for call in RESOURCE_FUNCTIONS {
        let arguments = text.split(call).skip(1);
        let literals = arguments.filter_map(|rest| rest.trim_start().strip_prefix(['"', '\'']));
        modules.extend(literals.filter_map(|literal| split_identifiers(literal).next()));
    }
    modules
}

fn find_path_operation(line: &str) -> Option<&'static str> {
    let attributes = (line.split('.').skip(1)).filter_map(|rest| {
        rest.split(|character| !is_identifier_character(character))
            .next()
    });
    (PATH_FUNCTIONS.into_iter())
        .find(|name| split_identifiers(line).any(|word| word == *name))
        .or_else(|| {
            (PATH_ATTRIBUTES.into_iter()).find(|name| attributes.clone().any(|word| word == *name))
        })
        .or_else(|| Some("path.split").filter(|_| line.contains("path.split(")))
}

/// Fails if the script `text` looks for files from its own `path`. Its copy would lack them.
fn check_path_independence(
    path: &Path,
    text: &str,
    is_in_package: bool,
) -> Result<(), PackageError> {
    let shebang = text.lines().next().filter(|line| line.starts_with("#!"));
    let resolves_modules = (path.extension().and_then(|extension| extension.to_str()))
        .into_iter()
        .chain(split_identifiers(shebang.unwrap_or_default()))
        .any(|word| PATH_RESOLVING_RUNTIMES.contains(&word));
    let assigns_own_path =
        (OWN_PATH_ASSIGNMENTS.iter()).any(|assignment| text.contains(assignment));
    let is_comment = |line: &str| line.trim_start().starts_with('#');
    let find_expression = |line: &str| {
        let find_word = |words: &[&'static str]| {
            (words.iter().copied()).find(|word| split_identifiers(line).any(|other| other == *word))
        };
        (OWN_PATH_EXPRESSIONS
            .into_iter()
            .find(|expression| line.contains(expression)))
        // A package is copied with its data. `check_package_paths` covers the paths of its modules.
        .or_else(|| {
            find_module_path(&line.replace(FRAME_PATH_EXPRESSION, "")).filter(|_| !is_in_package)
        })
        .or_else(|| {
            let has_program_name =
                (PROGRAM_NAME_EXPRESSIONS.iter()).any(|name| line.contains(name));
            find_path_operation(line)
                .filter(|_| has_program_name || (assigns_own_path && !is_comment(line)))
        })
        .or_else(|| Some("%/").filter(|suffix| assigns_own_path && line.contains(suffix)))
        .or_else(|| find_word(&MODULE_KEYWORDS).filter(|_| resolves_modules))
    };
    match text.lines().find_map(find_expression) {
        Some(expression) => Err(PackageError::Invalid(format!(
            "{} uses `{expression}`, and so may need other files beside it",
            path.display()
        ))),
        None => Ok(()),
    }
}

pub(crate) fn has_script_extension(path: &Path) -> bool {
    (SCRIPT_EXTENSIONS.iter()).any(|name| path.extension() == Some(name.as_ref()))
}

/// `prefix` is the text of the command before `path`.
fn is_script_file(config: &FunctionConfig, prefix: &str, path: &Path) -> bool {
    let mut header = Vec::new();
    let _ = File::open(path).and_then(|file| file.take(4).read_to_end(&mut header));
    has_script_extension(path)
        || header.starts_with(b"#!")
        || (follows_interpreter(config, prefix) && header != b"\x7fELF")
}

fn follows_interpreter(config: &FunctionConfig, prefix: &str) -> bool {
    let mut words =
        prefix.split(|character: char| character.is_whitespace() || "\"';&|(".contains(character));
    words
        .rfind(|word| !word.is_empty() && !word.starts_with('-'))
        .is_some_and(|word| {
            is_interpreter(config, word)
                || (INTERPRETER_NAMES.iter()).any(|name| Path::new(word).ends_with(name))
        })
}

/// Returns whether `path` belongs to neither the function's directory nor the host's software.
fn is_external(config: &FunctionConfig, path: &Path) -> bool {
    let resolved = path.canonicalize().unwrap_or_else(|_| path.into());
    make_relative(&config.directory, path).is_none()
        && !is_launcher(config, path)
        && !(SYSTEM_DIRECTORIES.iter()).any(|directory| resolved.starts_with(directory))
}

/// Returns whether `path` is an interpreter's wrapper, or a command that a runtime's installer has written.
fn is_launcher(config: &FunctionConfig, path: &Path) -> bool {
    let is_installed = path.parent().is_some_and(|parent| {
        (LAUNCHER_DIRECTORY_NAMES.iter()).any(|name| parent.ends_with(name))
            && (RUNTIME_MARKERS.iter()).any(|name| parent.with_file_name(name).exists())
    });
    (is_installed && !has_script_extension(path))
        || is_interpreter(config, &path.to_string_lossy())
        || INTERPRETER_NAMES.iter().any(|name| path.ends_with(name))
}
