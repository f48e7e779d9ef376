//! Builds the stored value of a 182-byte OCR result, with the layout and entropy of a real one.

use rand::Rng;

pub const FUNCTION: &str = "/port/ocr-container-id";

#[allow(dead_code, reason = "the benchmark shares this file")]
pub fn build_outcome(random: &mut impl Rng) -> Vec<u8> {
    let header = (
        1,
        random.random_range(1..1_u64 << 27),
        random.random_range(0..150_u16),
        1,
        0,
        1,
        0,
    );
    let function: nearfield_wire::FunctionName = FUNCTION.parse().unwrap();
    let (params, result) = build_params_and_result(random);
    postcard::to_stdvec(&(header, function.as_bytes(), "1", params, 0, result)).unwrap()
}

pub fn build_params_and_result(random: &mut impl Rng) -> (Vec<u8>, String) {
    let mut params = b"\xa3dcrop\xa4ax\x19".to_vec();
    for key in ["ay\x19", "ewidth\x19", "fheight\x19", "fchunks"] {
        params.extend(random.random_range(256..2048_u16).to_be_bytes());
        params.extend(key.as_bytes());
    }
    params.push(0x84);
    for _ in 0..4 {
        params.extend(b"\x78\x40");
        params.extend(hex::encode(random.random::<[u8; 32]>()).as_bytes());
    }
    params.extend(b"mmodel_versiona7");
    let owner_code: String = (0..3).map(|_| random.random_range('A'..='Z')).collect();
    let result = format!(
        r#"{{"params_sha256":"{}","execution_id":"{}","node":"compute-{}","container_id":"{owner_code}U{:07}"}}"#,
        hex::encode(random.random::<[u8; 32]>()),
        hex::encode(random.random::<[u8; 16]>()),
        random.random_range(0..10),
        random.random_range(0..10_000_000),
    );
    assert_eq!(result.len(), 182);
    (params, result)
}
