//! Adds a text field to canonical parameters.

use crate::canonical::head::{self, Head};
use crate::canonical::{Error, MAX_DEPTH, Value, canonicalize_cbor};

/// Why [`insert_text`] has failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InsertError {
    #[error("the path must be 1 to {MAX_DEPTH} non-empty keys joined by dots")]
    InvalidPath,
    #[error("the parameter {0:?} already has a value")]
    Occupied(String),
    #[error(transparent)]
    Params(#[from] Error),
}

/// Returns the canonical form of `canonical` with `text` at `path`, whose keys are joined by dots.
/// It creates the maps that are absent, and appends to an array at `path`.
pub fn insert_text(canonical: &[u8], path: &str, text: &str) -> Result<Vec<u8>, InsertError> {
    let keys = Vec::from_iter(path.split('.'));
    if keys.len() > MAX_DEPTH || keys.contains(&"") {
        return Err(InsertError::InvalidPath);
    }
    let mut output = Vec::new();
    let mut current = Some(Value::parse(canonical)?);
    let refuse_prefix = |key_count| InsertError::Occupied(keys[..key_count].join("."));
    // Each modified entry is written last in its map, and the final conversion sorts the entries.
    for (index, key) in keys.iter().enumerate() {
        let items = match current {
            Some(map) => Vec::from_iter(map.iter_items(head::MAP).ok_or(refuse_prefix(index))?),
            None => Vec::new(),
        };
        current = current.and_then(|map| map.get(key));
        let entry_count = items.len() / 2 + usize::from(current.is_none());
        Head::new(head::MAP, entry_count as u64).encode(&mut output);
        let other_entries = (items.chunks(2)).filter(|entry| entry[0].as_str() != Some(key));
        output.extend(other_entries.flatten().flat_map(|item| item.encoded));
        write_text(key, &mut output);
    }
    if let Some(value) = current {
        let elements = value.as_array().ok_or(refuse_prefix(keys.len()))?;
        Head::new(head::ARRAY, elements.len() as u64 + 1).encode(&mut output);
        output.extend(elements.flat_map(|element| element.encoded));
    }
    write_text(text, &mut output);
    Ok(canonicalize_cbor(&output)?.into_owned())
}

fn write_text(text: &str, output: &mut Vec<u8>) {
    Head::new(head::TEXT, text.len() as u64).encode(output);
    output.extend_from_slice(text.as_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::canonical::canonicalize_json;

    fn insert_in_json(json: &str, path: &str) -> Result<Vec<u8>, InsertError> {
        insert_text(&canonicalize_json(json.as_bytes())?, path, "x")
    }

    #[test]
    fn result_is_the_canonical_form_of_the_complete_parameters() {
        for (json, path, expected) in [
            ("{}", "image", r#"{"image":"x"}"#),
            ("{}", "a.b.c", r#"{"a":{"b":{"c":"x"}}}"#),
            (r#"{"a":[]}"#, "a", r#"{"a":["x"]}"#),
            (r#"{"a":["y"],"b":1}"#, "a", r#"{"a":["y","x"],"b":1}"#),
            (
                r#"{"zz":90071992547409.93,"a":{"cc":0.1},"b":null}"#,
                "a.b",
                r#"{"zz":90071992547409.93,"a":{"cc":0.1,"b":"x"},"b":null}"#,
            ),
        ] {
            let expected = canonicalize_json(expected.as_bytes()).unwrap();
            assert_eq!(insert_in_json(json, path), Ok(expected), "{json} {path}");
        }
    }

    #[test]
    fn existing_values_and_invalid_paths_are_refused() {
        for (path, occupied_path) in [("a", "a"), ("a.b", "a.b"), ("a.b.c", "a.b"), ("l.b", "l")] {
            assert_eq!(
                insert_in_json(r#"{"a":{"b":1},"l":[{}]}"#, path),
                Err(InsertError::Occupied(occupied_path.into()))
            );
        }
        for path in ["", "a.", "a..b", &["a"; MAX_DEPTH + 1].join(".")] {
            assert_eq!(insert_in_json("{}", path), Err(InsertError::InvalidPath));
        }
    }
}
