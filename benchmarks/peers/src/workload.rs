//! OCR-like requests that differ in a 64-bit identifier, and their expected results.

use std::sync::LazyLock;

use memchr::memmem::Finder;

pub const FUNCTION: &str = "/port/ocr-container-id";
const PARAMS_BYTES: usize = 300;
/// Precedes the identifier in every encoding of a request.
const ID_MARKER: &str = "c0ffee";

/// An identifier in hexadecimal.
pub type IdText = [u8; 16];

pub fn format_id(id: u64) -> IdText {
    let mut text = [0; 16];
    hex::encode_to_slice(id.to_be_bytes(), &mut text).expect("16 digits hold 8 bytes");
    text
}

fn find_id_offset(request: &[u8]) -> Option<usize> {
    static FINDER: LazyLock<Finder<'_>> = LazyLock::new(|| Finder::new(ID_MARKER));
    Some(FINDER.find(request)? + ID_MARKER.len())
}

pub fn create_result(id: &IdText) -> [u8; 64] {
    std::array::from_fn(|index| id[index % id.len()])
}

/// The backend's function: its result depends on the request's bytes.
pub fn compute_result(request: &[u8]) -> [u8; 64] {
    let id = find_id_offset(request).and_then(|offset| request[offset..].first_chunk());
    create_result(id.unwrap_or(&[0; 16]))
}

/// One encoding of the parameters, whose identifier is replaced in place.
pub struct Template {
    bytes: Vec<u8>,
    id_offset: usize,
}

impl Template {
    pub fn new_json() -> Self {
        let chunks = [ID_MARKER, "9f86d0", "2c26b4"].map(|prefix| format!("{prefix:7<64}"));
        let crop = serde_json::json!({"x": 120, "y": 48, "width": 640, "height": 160});
        let params =
            serde_json::json!({"chunks": chunks, "crop": crop, "model_version": "v".repeat(45)});
        Self::new(params.to_string().into())
    }

    pub fn new_cbor() -> Self {
        let bytes = nearfield_canonical::canonicalize_json(&Self::new_json().bytes)
            .expect("the template is valid JSON");
        assert_eq!(bytes.len(), PARAMS_BYTES);
        Self::new(bytes)
    }

    pub fn new_query() -> Self {
        Self::new(format!("{ID_MARKER:7<PARAMS_BYTES$}").into())
    }

    pub fn render_params(&mut self, id: u64) -> &[u8] {
        self.bytes[self.id_offset..][..16].copy_from_slice(&format_id(id));
        &self.bytes
    }

    fn new(bytes: Vec<u8>) -> Self {
        Self {
            id_offset: find_id_offset(&bytes).expect("the template has the marker"),
            bytes,
        }
    }
}
