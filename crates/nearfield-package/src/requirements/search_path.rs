//! Checks that a command keeps `PYTHONPATH`. An interpreter that a launcher, a `#!` line or a script starts
//! by its path on the host is outside the function's virtual environment, and finds the wheels only there.

use std::fs::File;
use std::io::Read;

use nearfield_membership::function::FunctionConfig;

use super::is_interpreter;
use crate::PackageError;

const MAX_SCRIPT_BYTES: u64 = 64 << 10;

/// Fails if `command`, or a script that it names before Python, hides the function's `requirements`.
pub(crate) fn check_search_path(config: &FunctionConfig) -> Result<(), PackageError> {
    if config.requirements.is_none() {
        return Ok(());
    }
    let command = config.command.join(" ");
    let scripts = (split_words(&command).into_iter())
        .take_while(|word| !is_interpreter(config, word))
        .filter_map(|word| Some((format!("{word:?}"), read_wrapper(config, &word)?)));
    for (source, text) in [("`command`".to_owned(), command.clone())]
        .into_iter()
        .chain(scripts)
    {
        let words = split_words(&text);
        if let Some(word) =
            (0..words.len()).find_map(|index| find_override(config, &words[index..]))
        {
            return Err(PackageError::Invalid(format!(
                "{source} has `{word}`, so Python would import the host's libraries instead of `requirements`, \
                 which it finds through PYTHONPATH; keep that variable, or extend it as \"$PYTHONPATH:DIRECTORY\""
            )));
        }
    }
    Ok(())
}

/// Drops quotes, and keeps a command substitution in the value of `PYTHONPATH` inside its word.
fn split_words(text: &str) -> Vec<String> {
    let text = text
        .replace(['"', '\'', '\\'], "")
        .replace([';', '&', '|'], " ");
    let is_incomplete = |word: &&mut String| {
        word.starts_with("PYTHONPATH=")
            && (word.matches('(').count() > word.matches(')').count()
                || word.matches('`').count() % 2 == 1)
    };
    let mut words = Vec::<String>::new();
    for word in text.split_whitespace() {
        match words.last_mut().filter(is_incomplete) {
            Some(previous) => *previous += &format!(" {word}"),
            None => words.push(word.trim_start_matches('(').into()),
        }
    }
    words
}

/// Returns a shell script without its comments, or the `#!` line of another script.
fn read_wrapper(config: &FunctionConfig, name: &str) -> Option<String> {
    let path = Some(config.directory.join(name)).filter(|path| path.is_file())?;
    let mut content = Vec::new();
    File::open(path)
        .ok()?
        .take(MAX_SCRIPT_BYTES)
        .read_to_end(&mut content)
        .ok()?;
    let text = String::from_utf8_lossy(&content);
    match text.lines().next()?.strip_prefix("#!") {
        Some(line) if !line.split(' ').any(|word| word.ends_with("sh")) => Some(line.into()),
        None if text.contains('\0') || name.ends_with(".py") => None,
        _ => {
            let lines = text.lines().filter_map(|line| line.split('#').next());
            Some(Vec::from_iter(lines).join("\n"))
        }
    }
}

/// Returns the option or assignment with which the command that starts `words` discards `PYTHONPATH`.
fn find_override(config: &FunctionConfig, words: &[String]) -> Option<String> {
    let (first, arguments) = words.split_first()?;
    let second = arguments.first().map_or("", String::as_str);
    if let Some(value) = first.strip_prefix("PYTHONPATH=") {
        return (!value.contains("PYTHONPATH")).then(|| first.clone());
    }
    match (first.rsplit('/').next()?, second) {
        ("env", "-" | "-i" | "--ignore-environment")
        | ("unset" | "-u" | "--unset", "PYTHONPATH")
        | (_, "-uPYTHONPATH" | "--unset=PYTHONPATH") => Some(format!("{first} {second}")),
        (name, _) if is_interpreter(config, name) => find_isolation_option(arguments).cloned(),
        _ => None,
    }
}

/// Returns the option among Python's own that contains `-I` or `-E`.
fn find_isolation_option(arguments: &[String]) -> Option<&String> {
    let mut arguments = arguments.iter();
    loop {
        let argument = arguments.next()?;
        let letters = argument.strip_prefix('-')?;
        let index = letters.find(['I', 'E', 'c', 'm', 'W', 'X']);
        match letters.as_bytes()[index.unwrap_or(letters.len())..] {
            [b'I' | b'E', ..] => return Some(argument),
            [b'c' | b'm', ..] => return None,
            [b'W' | b'X'] => drop(arguments.next()),
            _ => {}
        }
    }
}
