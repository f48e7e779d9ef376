//! Times each conversion on an OCR request and on a full-yard manifest.
//!
//! Run with `cargo bench -p nearfield-wire --bench encode`.

use std::hint::black_box;
use std::time::Instant;

use nearfield_wire::canonical::{canonicalize_json, is_canonical, to_json};
use serde_json::json;

const SAMPLE_COUNT: usize = 9;
const BYTES_PER_SAMPLE: usize = 20 << 20;

fn measure_operation<T>(label: &str, input: &[u8], operation: impl Fn(&[u8]) -> T) {
    let iteration_count = (BYTES_PER_SAMPLE / input.len()) as u32;
    let mut samples = [(); SAMPLE_COUNT].map(|()| {
        let start = Instant::now();
        for _ in 0..iteration_count {
            black_box(operation(black_box(input)));
        }
        start.elapsed() / iteration_count
    });
    samples.sort();
    let (median, worst) = (samples[SAMPLE_COUNT / 2], samples[SAMPLE_COUNT - 1]);
    println!(
        "{label:<18} {:>8} bytes: median {median:.1?}, worst {worst:.1?}",
        input.len()
    );
}

fn main() {
    let ocr = json!({
        "chunks": Vec::from_iter((0..4).map(|index| hex::encode([index; 32]))),
        "crop": {"x": 120, "y": 48, "width": 640, "height": 160},
        "model_version": "2027.1",
    });
    let containers = (0..30_000).map(|index| {
        json!({"id": format!("NRHU{index:07}"), "weight_kg": 2_000 + index, "departure": "2027-01-09"})
    });
    let manifest = json!({"manifest": {"containers": Vec::from_iter(containers)}});
    for params in [ocr, manifest] {
        let json = params.to_string().into_bytes();
        let canonical = canonicalize_json(&json).expect("the parameters are valid");
        measure_operation("is_canonical", &canonical, is_canonical);
        measure_operation("canonicalize_json", &json, canonicalize_json);
        measure_operation("to_json", &canonical, to_json);
    }
}
