//! Parameters for the stand-in functions.

use nearfield_wire::compute_sha256;
use serde_json::{Value, json};

pub const OCR_FUNCTION: &str = "/port/ocr-container-id";
pub const PLAN_FUNCTION: &str = "/port/stack-plan";

/// Builds an OCR request that takes 5 ms per chunk. Each `seed` gives another identity.
pub fn build_ocr_params(seed: u64, chunk_count: usize) -> Value {
    let chunks = (0..chunk_count)
        .map(|index| hex::encode(compute_sha256(format!("{seed}/{index}").as_bytes())));
    json!({
        "chunks": Vec::from_iter(chunks),
        "crop": {"x": 120, "y": 40, "width": 640, "height": 160},
        "model_version": "2027.1",
    })
}

/// Builds a stack plan request that takes 3 ms per container. Each `seed` gives another identity.
pub fn build_plan_params(seed: u64, container_count: usize) -> Value {
    let containers = (0..container_count).map(|index| {
        json!({
            "id": format!("NRHU{index:07}"),
            "weight_kg": 2_200 + index * 7_919 % 28_000,
            "departure": format!("2027-01-{:02}T{:02}:00Z", 1 + index % 28, index % 24),
        })
    });
    json!({"manifest": {"containers": Vec::from_iter(containers)}, "revision": seed})
}
