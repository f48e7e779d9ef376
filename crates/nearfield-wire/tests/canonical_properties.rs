//! Properties over random parameters, with ciborium as the independent reference encoder.

use std::collections::BTreeMap;

use ciborium::Value;
use nearfield_wire::canonical::{canonicalize, is_canonical, to_json};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::TestRng;

/// Builds a map in canonical key order, which ciborium preserves.
fn build_map(entries: BTreeMap<String, Value>) -> Value {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|(key, _)| key.len());
    Value::Map(
        entries
            .into_iter()
            .map(|(key, value)| (key.into(), value))
            .collect(),
    )
}

fn generate_params(with_bytes: bool) -> impl Strategy<Value = Value> {
    let float = prop_oneof![
        any::<f64>(),
        any::<f32>().prop_map(f64::from),
        (-99..99).prop_map(|n| f64::from(n) / 8.0)
    ]
    .prop_filter("finite and not an integer in range", |value| {
        value.is_finite() && (value.fract() != 0.0 || value.abs() > 2e19)
    });
    let leaf = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        (any::<u64>(), 0..64).prop_map(|(value, shift)| Value::from(value >> shift)),
        (any::<i64>(), 0..64).prop_map(|(value, shift)| Value::from(value >> shift)),
        float.prop_map(Value::from),
        "(?s).{0,30}".prop_map(Value::from),
        vec(any::<u8>(), 0..30).prop_map(move |bytes| if with_bytes {
            Value::Bytes(bytes)
        } else {
            Value::Null
        }),
    ];
    let value = leaf.prop_recursive(3, 64, 8, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..27).prop_map(Value::Array),
            btree_map(".{0,3}", inner, 0..27).prop_map(build_map),
        ]
    });
    btree_map(".{0,26}", value, 0..6).prop_map(build_map)
}

fn generate_rng() -> impl Strategy<Value = TestRng> {
    Just(()).prop_perturb(|(), rng| rng)
}

fn encode_reference(value: &Value) -> Vec<u8> {
    let mut output = Vec::new();
    ciborium::into_writer(value, &mut output).unwrap();
    output
}

fn shuffle_entries<'a>(
    entries: &'a [(Value, Value)],
    rng: &mut TestRng,
) -> Vec<&'a (Value, Value)> {
    let mut shuffled = Vec::from_iter(entries);
    shuffled.sort_by_cached_key(|_| rng.next_u32());
    shuffled
}

/// Renders `value` with random key order, whitespace, escapes and number notation.
fn encode_loose_json(value: &Value, rng: &mut TestRng) -> String {
    let variant = rng.next_u32() % 4;
    let json = match value {
        Value::Integer(integer) => match (i128::from(*integer), variant) {
            (integer, 0) => format!("{integer}.000"),
            (integer, 1) => format!("{integer}E+0"),
            (integer, 2) if integer != 0 => format!("{integer}00e-2"),
            (integer, _) => integer.to_string(),
        },
        Value::Float(float) if variant > 0 => format!("{float:.*e}", 8 + 8 * variant as usize),
        Value::Float(float) => serde_json::to_string(float).unwrap(),
        Value::Text(text) if variant == 0 => {
            let escapes = text.encode_utf16().map(|unit| format!("\\u{unit:04X}"));
            format!("\"{}\"", escapes.collect::<String>())
        }
        Value::Array(elements) => {
            let elements = elements
                .iter()
                .map(|element| encode_loose_json(element, rng));
            format!("[{}]", Vec::from_iter(elements).join(","))
        }
        Value::Map(entries) => {
            let entries = shuffle_entries(entries, rng)
                .into_iter()
                .map(|(key, value)| {
                    encode_loose_json(key, rng) + ":" + &encode_loose_json(value, rng)
                });
            format!("{{{}}}", Vec::from_iter(entries).join(","))
        }
        scalar => serde_json::to_string(scalar).unwrap(),
    };
    if rng.next_u32().is_multiple_of(3) {
        format!("\t{json} \r\n")
    } else {
        json
    }
}

/// Encodes `value` with random key order, 8-byte arguments and indefinite lengths.
fn encode_loose_cbor(value: &Value, rng: &mut TestRng) -> Vec<u8> {
    let encode_wide = |major: u8, argument: u64, content: &[u8]| {
        [&[major | 27], &argument.to_be_bytes()[..], content].concat()
    };
    let encode_indefinite = |major: u8, content: &[u8]| [&[major | 31], content, &[0xff]].concat();
    let is_alternate = rng.next_u32().is_multiple_of(2);
    let (major, length, content) = match value {
        Value::Integer(integer) => {
            return match i128::from(*integer) {
                small if is_alternate && small.abs() < 1 << 53 => {
                    encode_wide(0xe0, (small as f64).to_bits(), &[])
                }
                negative @ ..0 => encode_wide(0x20, !negative as u64, &[]),
                unsigned => encode_wide(0x00, unsigned as u64, &[]),
            };
        }
        Value::Float(float) => return encode_wide(0xe0, float.to_bits(), &[]),
        Value::Text(text) if is_alternate => (
            0x60,
            0,
            text.chars()
                .flat_map(|character| encode_reference(&character.into()))
                .collect(),
        ),
        Value::Text(text) => (0x60, text.len(), text.clone().into_bytes()),
        Value::Bytes(bytes) if is_alternate => (
            0x40,
            0,
            bytes.iter().flat_map(|&byte| [0x41, byte]).collect(),
        ),
        Value::Bytes(bytes) => (0x40, bytes.len(), bytes.clone()),
        Value::Array(elements) => {
            let content = elements
                .iter()
                .flat_map(|element| encode_loose_cbor(element, rng));
            (0x80, elements.len(), content.collect())
        }
        Value::Map(entries) => {
            let items = shuffle_entries(entries, rng)
                .into_iter()
                .flat_map(|(key, value)| [key, value]);
            (
                0xa0,
                entries.len(),
                items
                    .flat_map(|item| encode_loose_cbor(item, rng))
                    .collect(),
            )
        }
        simple => return encode_reference(simple),
    };
    if is_alternate {
        encode_indefinite(major, &content)
    } else {
        encode_wide(major, length as u64, &content)
    }
}

proptest! {
    #[test]
    fn every_json_encoding_matches_the_reference(params in generate_params(false), mut rng in generate_rng()) {
        let json = encode_loose_json(&params, &mut rng);
        prop_assert_eq!(canonicalize(json.as_bytes())?, encode_reference(&params), "{}", json);
    }

    #[test]
    fn every_cbor_encoding_matches_the_reference(params in generate_params(true), mut rng in generate_rng()) {
        let (loose, expected) = (encode_loose_cbor(&params, &mut rng), encode_reference(&params));
        prop_assert!(is_canonical(&expected) && !is_canonical(&loose));
        prop_assert_eq!(canonicalize(&loose)?, expected);
    }

    #[test]
    fn json_rendering_round_trips(params in generate_params(false)) {
        let canonical = encode_reference(&params);
        let json = to_json(&canonical)?;
        prop_assert_eq!(canonicalize(json.as_bytes())?, canonical);
    }

    /// Wrapping the input in an indefinite-length map bypasses the fast path.
    #[test]
    fn fast_check_agrees_with_conversion_on_corrupted_cbor(
        params in generate_params(true), index: Index, byte: u8,
    ) {
        let mut input = encode_reference(&params);
        *index.get_mut(&mut input) = byte;
        let wrapped = [b"\xbf\x60", &input[..], b"\xff"].concat();
        let is_fixed_point = canonicalize(&wrapped).is_ok_and(|output| output[0] == 0xa1 && output[2..] == input);
        prop_assert_eq!(is_canonical(&input), is_fixed_point && input[0] >> 5 == 5);
    }

    #[test]
    fn corrupted_json_is_accepted_only_if_well_formed(
        params in generate_params(false), mut rng in generate_rng(), index: Index, byte in 0u8..128,
    ) {
        let mut json = encode_loose_json(&params, &mut rng).into_bytes();
        *index.get_mut(&mut json) = byte;
        if let Ok(canonical) = canonicalize(&json) {
            prop_assert!(is_canonical(&canonical));
            serde_json::from_slice::<serde_json::Value>(&json)?;
        }
    }
}
