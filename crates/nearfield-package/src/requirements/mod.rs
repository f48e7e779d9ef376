//! A function's Python requirements: which wheels they pin, and for which interpreter.

mod environment;
mod includes;
mod local_wheels;
mod lock;
mod resolution;
mod search_path;
mod virtual_environment;

use std::io::{BufRead, BufReader, Read};
use std::path::{Component, Path};
use std::sync::LazyLock;

use itertools::Itertools;
use nearfield_membership::function::FunctionConfig;
use nearfield_wire::{Sha256Digest, compute_sha256};
use regex::Regex;

pub use self::environment::Interpreter;
pub use self::lock::write_lock_file;
pub(crate) use self::search_path::check_search_path;
use crate::{Manifest, PackageError, describe_io};

/// uv would otherwise look for settings in directories that functions can write.
const SYSTEM_SETTINGS_PATH: &str = "/etc/uv/uv.toml";
const SHORT_OPTIONS: [(&str, &str); 5] = [
    ("-c", "--constraint "),
    ("-e", "--editable "),
    ("-f", "--find-links "),
    ("-i", "--index-url "),
    ("-r", "--requirement "),
];
/// These options refer to files that a version need not pin.
const FILE_OPTIONS: [&str; 3] = ["--constraint", "--editable", "--requirement"];
const MAX_SHEBANG_BYTES: u64 = 256;
/// Matches `NAME==VERSION`, with optional extras.
static EXACT_REQUIREMENT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)^[\w.-]+ ?(\[[\w., -]*\])? ?\(?===? ?[\w.!+-]+\)?$")
        .expect("the pattern is valid")
});

/// A pip requirements file, or the lock file that is current for it.
#[derive(Clone)]
pub struct Requirements {
    /// Relative to the function's directory.
    pub path: String,
    /// The digests in lock files and in the keys of installations cover these bytes.
    content: Vec<u8>,
}

impl Requirements {
    /// Returns `None` if `config` has no `requirements`.
    pub fn load(config: &FunctionConfig) -> Result<Option<Self>, PackageError> {
        let Some(source) = Self::load_source(config)? else {
            return Ok(None);
        };
        let lock = Self::read_file(config, source.get_lock_path()).ok();
        let lock = lock.filter(|lock| {
            lock.content
                .starts_with(source.format_lock_header().as_bytes())
        });
        Ok(Some(lock.unwrap_or(source)))
    }

    /// Reads the file that `requirements` names, whether or not it has a lock file.
    pub fn load_source(config: &FunctionConfig) -> Result<Option<Self>, PackageError> {
        let path = config.requirements.clone();
        path.map(|path| Self::read_file(config, path)).transpose()
    }

    fn read_file(config: &FunctionConfig, path: String) -> Result<Self, PackageError> {
        let full_path = config.directory.join(&path);
        let content = std::fs::read(&full_path).map_err(describe_io(&full_path))?;
        let requirements = Self { path, content };
        match encoding_rs::UTF_8.decode(&requirements.content) {
            (text, _, false) if !text.contains('\0') => Ok(requirements),
            _ => Err(PackageError::Invalid(format!(
                "{} is neither UTF-8 nor UTF-16 with a byte order mark; save it as UTF-8",
                full_path.display()
            ))),
        }
    }

    /// Like uv, it reads UTF-16 after a byte order mark, and otherwise UTF-8.
    fn decode_text(&self) -> String {
        let (text, ..) = encoding_rs::UTF_8.decode(&self.content);
        text.replace("\r\n", "\n").replace('\r', "\n")
    }

    /// Returns a line that could install other bytes on another node or on another day.
    pub fn find_unpinned_line(&self) -> Option<String> {
        (self.list_lines().into_iter())
            .map(|(_, line)| line)
            .find(|line| !self.is_pinned(line))
    }

    /// Returns a line for which a new version needs a lock file: an unpinned one, or one whose extras
    /// nothing has resolved.
    pub fn find_unresolved_line(&self, config: &FunctionConfig) -> Option<String> {
        let mut lines = self.list_lines().into_iter().map(|(_, line)| line);
        (self.find_unpinned_line())
            .or_else(|| lines.find(|line| has_unresolved_extras(line) && !self.is_lock(config)))
    }

    /// Fails for a line that passes for pinned, but allows several versions.
    pub(crate) fn check_exact_versions(&self) -> Result<(), PackageError> {
        let mut lines = self.list_lines().into_iter().map(|(_, line)| line);
        match lines.find(|line| !is_option(line) && self.is_pinned(line) && !is_exact(line)) {
            None => Ok(()),
            Some(line) => Err(PackageError::Invalid(format!(
                "{}: the requirement {:?} does not name one version; write NAME==VERSION, or a range without `==` and `--hash`",
                self.path,
                remove_suffixes(&line)
            ))),
        }
    }

    /// Returns whether uv must refuse every file that lacks a pinned hash.
    pub fn requires_hashes(&self) -> bool {
        !self.is_self_contained() && self.find_unpinned_line().is_none()
    }

    /// Returns whether every wheel comes from the function's own files.
    pub fn is_self_contained(&self) -> bool {
        let is_own = |location: &String| is_own_path(location) && !location.ends_with(".html");
        (self.list_lines().iter()).any(|(_, line)| line == "--no-index")
            && self.list_wheel_locations().iter().all(is_own)
    }

    /// Covers everything in the package of `manifest` that decides what is installed.
    pub fn compute_digest(&self, manifest: &Manifest) -> Sha256Digest {
        let mut inputs = manifest.clone();
        if self.find_unpinned_line().is_none() {
            inputs.files.retain(|path, _| path.ends_with(".whl"));
        }
        // uv resolves `--find-links` against this file's directory, which then decides between wheels.
        let mut wheel_directories = inputs.files.keys().map(|path| Path::new(path).parent());
        let is_ambiguous = self.is_self_contained() && !wheel_directories.all_equal();
        let path = if is_ambiguous { &self.path } else { "" };
        compute_sha256(&[&inputs.encode(), &self.content, path.as_bytes()].concat())
    }

    /// Returns the option with which uv reads only the machine's own settings, or none at all.
    pub fn get_settings_option(&self) -> String {
        match !self.is_self_contained() && Path::new(SYSTEM_SETTINGS_PATH).exists() {
            true => format!("--config-file={SYSTEM_SETTINGS_PATH}"),
            false => "--no-config".into(),
        }
    }

    fn get_lock_path(&self) -> String {
        format!("{}.lock", self.path)
    }

    fn format_lock_header(&self) -> String {
        let digest = hex::encode(compute_sha256(&self.content));
        format!("# Nearfield generated this file from requirements with the SHA-256\n# {digest}\n")
    }

    /// Lists the lines with their numbers. It joins continued ones, drops comments, and gives
    /// options their long names.
    fn list_lines(&self) -> Vec<(usize, String)> {
        let mut lines = Vec::<(usize, String)>::new();
        let mut is_continued = false;
        for (number, line) in (1..).zip(self.decode_text().lines()) {
            let words = line.split_whitespace();
            let line = Vec::from_iter(words.take_while(|word| !word.starts_with('#'))).join(" ");
            let content = line.trim_end_matches('\\');
            match lines.last_mut().filter(|_| is_continued) {
                Some((_, previous)) => previous.push_str(content),
                None => lines.push((number, content.into())),
            }
            is_continued = line.ends_with('\\');
        }
        lines.retain(|(_, line)| !line.is_empty());
        for (_, line) in &mut lines {
            for (short_name, long_name) in SHORT_OPTIONS {
                if let Some(value) = line.strip_prefix(short_name) {
                    *line = format!("{long_name}{}", value.trim_start_matches([' ', '=']));
                }
            }
        }
        lines
    }

    fn list_wheel_locations(&self) -> Vec<String> {
        let lines = self.list_lines().into_iter();
        let locations = lines.filter_map(|(_, line)| parse_wheel_location(&line).map(String::from));
        locations.collect()
    }

    /// The keys of existing installations depend on this, so a new version has further checks.
    fn is_pinned(&self, line: &str) -> bool {
        let requirement = remove_marker(line);
        if is_option(line) {
            !FILE_OPTIONS.iter().any(|option| line.starts_with(option))
        } else if line.contains("--hash") {
            true
        } else if requirement.contains(".whl") {
            is_own_path(
                requirement
                    .split_once('@')
                    .map_or(requirement, |pair| pair.1.trim()),
            )
        } else {
            requirement.contains("==")
                && !requirement.contains(['*', '@'])
                && self.is_self_contained()
        }
    }
}

fn parse_option<'a>(line: &'a str, option: &str) -> Option<&'a str> {
    Some(
        line.strip_prefix(option)?
            .trim_matches([' ', '=', '"', '\'']),
    )
}

fn parse_wheel_location(line: &str) -> Option<&str> {
    parse_option(line, "--find-links")
}

/// Returns whether the requirement in `line` allows one version only.
fn is_exact(line: &str) -> bool {
    let requirement = remove_suffixes(line);
    EXACT_REQUIREMENT.is_match(requirement) || requirement.contains(".whl")
}

/// A line with hashes comes from a resolver, which has also listed what its extras need.
fn has_unresolved_extras(line: &str) -> bool {
    !is_option(line) && !line.contains("--hash") && remove_marker(line).contains('[')
}

fn is_option(line: &str) -> bool {
    line.starts_with("--")
}

/// Removes the marker and the hashes.
fn remove_suffixes(line: &str) -> &str {
    remove_marker(line.split("--hash").next().unwrap_or_default())
}

fn remove_marker(line: &str) -> &str {
    line.split(';').next().unwrap_or_default().trim()
}

/// Returns whether `text` is no URL, and can only name one of the function's own files.
fn is_own_path(text: &str) -> bool {
    !text.contains([':', '$', '~'])
        && (Path::new(text).components())
            .all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
}

/// Returns the first Python interpreter that `command` names, also inside a shell's argument or on
/// the `#!` line of a script, or else `python3`.
pub fn find_interpreter(config: &FunctionConfig) -> String {
    let find_in_text = |text: &str| {
        let words = text.split([' ', '\t', '\n', ';', '"', '\'']);
        [text]
            .into_iter()
            .chain(words)
            .find(|word| is_interpreter(config, word))
            .map(String::from)
    };
    let find_in_shebang = |argument: &String| {
        let path = Some(config.directory.join(argument)).filter(|path| path.is_file())?;
        let file = std::fs::File::open(path).ok()?.take(MAX_SHEBANG_BYTES);
        find_in_text(
            BufReader::new(file)
                .lines()
                .next()?
                .ok()?
                .strip_prefix("#!")?,
        )
    };
    (config.command.iter())
        .find_map(|argument| find_in_text(argument).or_else(|| find_in_shebang(argument)))
        .unwrap_or_else(|| "python3".into())
}

/// Accepts an interpreter's name, or the path of an existing file with such a name.
pub(crate) fn is_interpreter(config: &FunctionConfig, word: &str) -> bool {
    let name = word.rsplit('/').next().unwrap_or_default();
    is_interpreter_name(name) && (name == word || config.directory.join(word).is_file())
}

/// Accepts names such as `python`, `pypy3` and `python3.13t`.
fn is_interpreter_name(name: &str) -> bool {
    let version = name.strip_prefix("python").or(name.strip_prefix("pypy"));
    version.is_some_and(|version| version.chars().all(|c| "0123456789.t".contains(c)))
}
