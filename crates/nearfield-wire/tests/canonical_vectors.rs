//! The published test vectors, and one case for each rule that they leave out.

use std::collections::BTreeSet;

use nearfield_wire::canonical::{
    Error, MAX_DEPTH, MAX_PARAMS_BYTES, Reason, canonicalize, canonicalize_json, is_canonical,
    to_json,
};
use serde_json::Value;

fn load_vectors(section: &str) -> Vec<Value> {
    let vectors: Value = serde_json::from_str(include_str!("canonical_vectors.json")).unwrap();
    vectors[section].as_array().unwrap().clone()
}

fn encode_as_hex(input: &[u8]) -> String {
    hex::encode(canonicalize(input).unwrap())
}

fn get_reason(input: &[u8]) -> Reason {
    assert!(!is_canonical(input));
    match canonicalize(input) {
        Err(Error::Invalid { reason, .. }) => reason,
        other => panic!(
            "expected invalid parameters for {}, got {other:?}",
            input.escape_ascii()
        ),
    }
}

fn wrap_json(value: &str) -> Vec<u8> {
    format!(r#"{{"v":{value}}}"#).into_bytes()
}

fn wrap_cbor(value_hex: &str) -> Vec<u8> {
    hex::decode(format!("a16176{value_hex}")).unwrap()
}

#[test]
fn valid_vectors_have_the_expected_distinct_encodings() {
    let mut encodings = BTreeSet::new();
    for vector in load_vectors("valid") {
        let expected = vector["cbor_hex"].as_str().unwrap();
        for json in vector["json"].as_array().unwrap() {
            assert_eq!(
                encode_as_hex(json.as_str().unwrap().as_bytes()),
                expected,
                "{json}"
            );
        }
        let canonical = hex::decode(expected).unwrap();
        assert!(is_canonical(&canonical), "{expected}");
        assert_eq!(
            encode_as_hex(to_json(&canonical).unwrap().as_bytes()),
            expected
        );
        assert!(encodings.insert(canonical));
    }
}

#[test]
fn invalid_vectors_are_refused() {
    for json in load_vectors("invalid") {
        let result = canonicalize(json.as_str().unwrap().as_bytes());
        assert!(
            matches!(result, Err(Error::Invalid { .. })),
            "{json}: {result:?}"
        );
    }
}

#[test]
fn boundary_numbers_have_one_encoding() {
    for (json, expected_hex) in [
        ("1.8446744073709551615e19", "1bffffffffffffffff"),
        ("18446744073709551616.0", "fa5f800000"),
        ("9007199254740992.5", "c482201b0140000000000005"),
        ("-9223372036854775809.0", "c482003b8000000000000000"),
        ("5.684341886080802e-14", "fa29800000"),
        ("0.1000000000000000000000000", "fb3fb999999999999a"),
        ("0e99999999999999999999", "00"),
        ("-0.0e-5", "f98000"),
        ("0.00000000000000000000000000001E+29", "01"),
        ("5e-324", "fb0000000000000001"),
        ("5.960464477539063e-8", "f90001"),
    ] {
        assert_eq!(
            canonicalize_json(&wrap_json(json)),
            Ok(wrap_cbor(expected_hex)),
            "{json}"
        );
    }
}

#[test]
fn neighbouring_decimals_have_distinct_identities_and_reach_the_function_exactly() {
    // Each range has several decimals per float. The last also has floats midway between two.
    for (first, fraction_digits) in [
        (9_007_199_254_740_900_i64, 2),
        (17_000_000_001_234_500, 7),
        (-1_700_000_000_123_456_789, 9),
        (5_629_499_534_213_120, 1),
    ] {
        let mut encodings = BTreeSet::new();
        for mantissa in (first..first + 1000).filter(|mantissa| mantissa % 10 != 0) {
            let mut text = mantissa.to_string();
            text.insert(text.len() - fraction_digits, '.');
            let canonical = canonicalize_json(&wrap_json(&text)).unwrap();
            assert!(is_canonical(&canonical), "{text}");
            let rendered = to_json(&canonical).unwrap();
            assert_eq!(canonicalize_json(rendered.as_bytes()).unwrap(), canonical);
            let is_float = canonical[3] != 0xc4;
            assert!(
                is_float || rendered.as_bytes() == wrap_json(&text),
                "{text}"
            );
            assert!(encodings.insert(canonical), "{text}");
        }
    }
}

#[test]
fn decimal_fraction_has_the_identity_of_its_json() {
    for (value_hex, json) in [
        ("c4822001", "0.1"),
        ("d8049f21186eff", "1.1"),
        ("c4820203", "300"),
        ("c482221b013fffffffffffda", "90071992547409.882"),
        ("c482221b014000000000000a", "90071992547409.93"),
        ("c48239014304", "4e-324"),
    ] {
        let expected = canonicalize_json(&wrap_json(json)).unwrap();
        assert_eq!(
            canonicalize(&wrap_cbor(value_hex)).unwrap(),
            expected,
            "{json}"
        );
        assert_eq!(
            is_canonical(&wrap_cbor(value_hex)),
            wrap_cbor(value_hex) == expected
        );
    }
}

#[test]
fn invalid_json_reports_the_broken_rule() {
    for (json, expected) in [
        ("100000000000000000000", Reason::IntegerOutOfRange),
        ("18446744073709551617.0", Reason::PrecisionLoss),
        ("1.00000000000000000001", Reason::PrecisionLoss),
        (&format!("0.{}", "3".repeat(70_000)), Reason::PrecisionLoss),
        ("1e99999999999999999999", Reason::FloatOverflow),
        ("1e-99999999999999999999", Reason::FloatUnderflow),
        ("01", Reason::Expected("`,` or `}`")),
        ("1.", Reason::Expected("a digit")),
        ("[1,]", Reason::Expected("a JSON value")),
        (r#""\udc00""#, Reason::LoneSurrogate),
        (r#""\ud800\u0041""#, Reason::LoneSurrogate),
        (r#""\u+041""#, Reason::Expected("four hexadecimal digits")),
        (r#""\é""#, Reason::Expected("an escape character")),
        ("\"\n\"", Reason::ControlCharacter),
        ("\"", Reason::UnexpectedEnd),
    ] {
        assert_eq!(get_reason(&wrap_json(json)), expected, "{json}");
    }
    assert_eq!(get_reason(b"{\"v\":\"\xff\"}"), Reason::InvalidUtf8);
}

#[test]
fn invalid_cbor_reports_the_broken_rule() {
    let malformed_fraction = Reason::Expected("a decimal fraction of two 64-bit integers");
    for (value_hex, expected) in [
        ("c101", Reason::Tag),
        ("c48101", malformed_fraction.clone()),
        ("c48220c24101", malformed_fraction.clone()),
        ("c49f200102ff", malformed_fraction),
        ("c48219019001", Reason::FloatOverflow),
        ("f7", Reason::UnsupportedItem(0xf7)),
        ("f814", Reason::UnsupportedItem(0xf8)),
        ("ff", Reason::UnsupportedItem(0xff)),
        ("1c", Reason::UnsupportedItem(0x1c)),
        ("f97e00", Reason::NotFinite),
        ("f97c00", Reason::NotFinite),
        ("3b8000000000000000", Reason::IntegerOutOfRange),
        ("63eda080", Reason::InvalidUtf8),
        ("7f61c361a9ff", Reason::InvalidUtf8),
        (
            "7f4161ff",
            Reason::Expected("a string chunk of the same type"),
        ),
        ("a10101", Reason::Expected("a text key")),
        ("a261610178016102", Reason::DuplicateKey("a".into())),
        ("9bffffffffffffffff", Reason::UnexpectedEnd),
        ("5bffffffffffffffff", Reason::UnexpectedEnd),
        ("0000", Reason::TrailingData),
    ] {
        assert_eq!(get_reason(&wrap_cbor(value_hex)), expected, "{value_hex}");
    }
    assert_eq!(get_reason(&[0x80]), Reason::NotAMap);
}

#[test]
fn depth_limit_counts_the_top_level_map() {
    let build_json = |depth: usize| wrap_json(&("[".repeat(depth - 1) + &"]".repeat(depth - 1)));
    let build_cbor = |depth: usize| wrap_cbor(&("81".repeat(depth - 2) + "80"));
    assert_eq!(
        canonicalize_json(&build_json(MAX_DEPTH)),
        Ok(build_cbor(MAX_DEPTH))
    );
    assert!(is_canonical(&build_cbor(MAX_DEPTH)));
    for depth in [MAX_DEPTH + 1, 100_000] {
        assert_eq!(get_reason(&build_json(depth)), Reason::TooDeep);
        assert_eq!(get_reason(&build_cbor(depth)), Reason::TooDeep);
        assert!(to_json(&build_cbor(depth)).is_err());
    }
}

#[test]
fn size_limit_applies_to_the_input_and_to_the_canonical_form() {
    let build_input = |size: usize| wrap_json(&format!("\"{}\"", "x".repeat(size - 8)));
    assert!(canonicalize(&build_input(MAX_PARAMS_BYTES)).is_ok());
    let size = MAX_PARAMS_BYTES + 1;
    assert_eq!(
        canonicalize(&build_input(size)),
        Err(Error::TooLarge { size })
    );

    // Each 4-byte `0.1,` becomes a 9-byte float.
    let expanding = wrap_json(&format!("[{}0]", "0.1,".repeat(MAX_PARAMS_BYTES / 9)));
    assert!(matches!(
        canonicalize(&expanding),
        Err(Error::TooLarge { .. })
    ));
}

#[test]
fn errors_name_the_field_and_offset() {
    let get_message = |json: &str| canonicalize(json.as_bytes()).unwrap_err().to_string();
    assert_eq!(
        get_message(r#"{"a":1,"crop":[0,{"x":1e400}]}"#),
        "number overflows a 64-bit float at byte offset 22 in field `crop[1].x`"
    );
    assert_eq!(
        get_message(r#"{"crop":{"x\n":1,"x\n":2}}"#),
        r"duplicate key `x\n` at byte offset 17 in field `crop`"
    );
}

#[test]
fn byte_strings_render_as_hexadecimal() {
    assert_eq!(to_json(&wrap_cbor("4200ff")).unwrap(), r#"{"v":"00ff"}"#);
}
