//! Explains the errors of a function that lacks a file, which is usually one that it does not pin.

const HINT: &str = "A function runs from a copy that has only the files that `command` names or `files` lists. \
     A library must be installed on each compute host, or be in `requirements`.";

/// How the C library, Python, Node.js, dash and ONNX Runtime report an absent file.
const MISSING_FILE_PHRASES: [&str; 6] = [
    "No such file",
    "No module named",
    "Cannot find module",
    ": not found",
    "File doesn't exist",
    "no executable file",
];

/// Appends a line that names the key `files` if `message` reports an absent file.
pub(crate) fn append_files_hint(message: String) -> String {
    match MISSING_FILE_PHRASES
        .iter()
        .any(|phrase| message.contains(phrase))
    {
        true => format!("{}\n{HINT}", message.trim_end()),
        false => message,
    }
}
