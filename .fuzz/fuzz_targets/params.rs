//! Canonicalization is idempotent, agrees with the fast check, and preserves what serde_json reads.

#![no_main]

use nearfield_wire::canonical::{Error, Reason, canonicalize, is_canonical, to_json};
use serde_json::Value;

/// Compares numbers as floats, which is all that serde_json preserves of `1.0` or `1e18`.
fn are_equivalent(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::Number(left), Value::Number(right)) => left.as_f64() == right.as_f64(),
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len()
                && left
                    .iter()
                    .zip(right)
                    .all(|(left, right)| are_equivalent(left, right))
        }
        (Value::Object(left), Value::Object(right)) => {
            left.keys().eq(right.keys())
                && left
                    .iter()
                    .all(|(key, value)| are_equivalent(value, &right[key]))
        }
        _ => left == right,
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let result = canonicalize(input);
    assert_eq!(is_canonical(input), result.as_deref() == Ok(input));
    let Ok(canonical) = result else { return };
    assert!(is_canonical(&canonical));

    // An indefinite-length map around the value bypasses the fast path.
    match canonicalize(&[b"\xbf\x60", &canonical[..], b"\xff"].concat()) {
        Ok(wrapped) => assert_eq!(wrapped[2..], canonical[..]),
        Err(error) => assert!(matches!(
            error,
            Error::Invalid {
                reason: Reason::TooDeep,
                ..
            }
        )),
    }

    let json = to_json(&canonical).unwrap();
    let is_cbor_map = input[0] >> 5 == 5;
    if !is_cbor_map {
        assert_eq!(canonicalize(json.as_bytes()).unwrap(), canonical);
        let text = str::from_utf8(input)
            .unwrap()
            .trim_start_matches('\u{feff}');
        assert!(are_equivalent(
            &text.parse().unwrap(),
            &json.parse().unwrap()
        ));
    }
});
