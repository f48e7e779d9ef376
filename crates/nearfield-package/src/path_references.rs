//! Finds absolute paths in the text of a declaration, and relates them to the function's directory.

use std::ops::Range;
use std::path::{Component, Path, PathBuf};

/// The most delimiters, such as spaces, that a path inside longer text may contain.
const MAX_DELIMITERS_PER_PATH: usize = 16;

pub(crate) fn is_delimiter(character: char) -> bool {
    character.is_whitespace() || "\"'`;:,=|&<>()[]{}@".contains(character)
}

/// Lists the absolute paths in `text` for which `match_path` has a value. It gets the preceding text and
/// a candidate, longest first.
pub(crate) fn find_paths<'a, T>(
    text: &'a str,
    match_path: impl Fn(&str, &'a Path) -> Option<T>,
) -> Vec<(Range<usize>, T)> {
    let mut matches = Vec::<(Range<usize>, T)>::new();
    for (start, _) in text.match_indices('/') {
        let (prefix, rest) = text.split_at(start);
        if rest.starts_with("//")
            || !can_precede_path(prefix)
            || matches.last().is_some_and(|(range, _)| start < range.end)
        {
            continue;
        }
        let lengths = rest.match_indices(is_delimiter).map(|(length, _)| length);
        let lengths = Vec::from_iter(lengths.take(MAX_DELIMITERS_PER_PATH).chain([rest.len()]));
        matches.extend(lengths.into_iter().rev().find_map(|length| {
            Some((
                start..start + length,
                match_path(prefix, Path::new(&rest[..length]))?,
            ))
        }));
    }
    matches
}

/// A path follows a delimiter, a short option or `file://`. After `SCHEME:/`, it is a host's name.
fn can_precede_path(prefix: &str) -> bool {
    let word = prefix.rsplit(is_delimiter).next().unwrap_or_default();
    !prefix.ends_with(":/") && matches!(word.trim_end_matches('/').as_bytes(), [] | [b'-', _])
}

/// Returns `None` unless the text of `path` is inside `directory`. It does not read the file system.
pub(crate) fn strip_directory(directory: &Path, path: &Path) -> Option<PathBuf> {
    (path.strip_prefix(directory).unwrap_or(path).components())
        .filter(|part| *part != Component::CurDir)
        .map(|part| matches!(part, Component::Normal(_)).then_some(part))
        .collect()
}

/// Returns the ancestor of an absolute `path` that resolves to `directory`. The rest of `path` is not
/// resolved, so a link inside the directory stays inside it.
pub(crate) fn find_directory_alias<'a>(directory: &Path, path: &'a Path) -> Option<&'a Path> {
    let directory = directory.canonicalize().ok()?;
    path.ancestors().find(|ancestor| {
        ancestor.is_absolute() && ancestor.canonicalize().is_ok_and(|path| path == directory)
    })
}

/// Returns `None` if `path` is outside `directory`, under any of that directory's names.
pub(crate) fn make_relative(directory: &Path, path: &Path) -> Option<PathBuf> {
    strip_directory(directory, path)
        .or_else(|| strip_directory(find_directory_alias(directory, path)?, path))
}
