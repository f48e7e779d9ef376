//! Finds the blob digests in a request's parameters.

use std::str::Split;

use nearfield_wire::canonical::Value;
use nearfield_wire::{ErrorCode, Failure, Sha256Digest};

/// The most distinct blobs that one request may name.
const MAX_BLOB_COUNT: usize = 4096;

/// Checks that `params` are canonical, and returns the distinct digests in its `fields`.
///
/// A field is a path of dot-separated keys, and may be absent. An array at any step stands for each
/// of its elements.
pub(crate) fn list_blob_digests(
    params: &[u8],
    fields: &[String],
) -> Result<Vec<Sha256Digest>, Failure> {
    let root = Value::parse(params)
        .map_err(|error| Failure::new(ErrorCode::InvalidParams, error.to_string()))?;
    let mut digests = Vec::new();
    for field in fields {
        collect_digests(root, field.split('.'), &mut digests).ok_or_else(|| {
            let message = format!(
                "parameter {field:?} must be a SHA-256 of 64 hex digits, or an array of them"
            );
            Failure::new(ErrorCode::InvalidParams, message)
        })?;
    }
    digests.sort_unstable();
    digests.dedup();
    if digests.len() > MAX_BLOB_COUNT {
        let message = format!(
            "the parameters name {} blobs; the limit is {MAX_BLOB_COUNT}",
            digests.len()
        );
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    Ok(digests)
}

/// Returns `None` if a value at the end of `path` is not a digest.
fn collect_digests(
    value: Value<'_>,
    mut path: Split<'_, char>,
    digests: &mut Vec<Sha256Digest>,
) -> Option<()> {
    if let Some(mut elements) = value.as_array() {
        return elements.try_for_each(|element| collect_digests(element, path.clone(), digests));
    }
    match path.next().map(|key| value.get(key)) {
        None => digests.push(value.to_digest()?),
        Some(Some(child)) => collect_digests(child, path, digests)?,
        Some(None) => {}
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_digests(json: &str) -> Result<Vec<Sha256Digest>, Failure> {
        let params = nearfield_wire::canonical::canonicalize_json(json.as_bytes()).unwrap();
        list_blob_digests(&params, &["chunks".into(), "camera.mask".into()])
    }

    #[test]
    fn lists_each_digest_once() {
        let (first, second) = ("01".repeat(32), "AB".repeat(32));
        let json =
            format!(r#"{{"chunks": ["{first}", "{first}"], "camera": [{{"mask": "{second}"}}]}}"#);
        assert_eq!(list_digests(&json), Ok(vec![[1; 32], [0xab; 32]]));
        assert_eq!(list_digests("{}"), Ok(vec![]));
    }

    #[test]
    fn invalid_digest_error_names_the_field() {
        for json in [
            r#"{"chunks": ["01"]}"#,
            r#"{"chunks": 7}"#,
            r#"{"chunks": [{}]}"#,
        ] {
            let failure = list_digests(json).unwrap_err();
            assert_eq!(failure.code, ErrorCode::InvalidParams);
            assert!(failure.message.contains("chunks"), "{failure}");
        }
    }

    #[test]
    fn refuses_parameters_that_are_not_canonical() {
        let unsorted_map = b"\xa2\x61b\x01\x61a\x02";
        assert_eq!(
            list_blob_digests(unsorted_map, &[]).unwrap_err().code,
            ErrorCode::InvalidParams
        );
    }
}
