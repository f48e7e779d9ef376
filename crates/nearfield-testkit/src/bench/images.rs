//! The image request: fresh chunks for each identity, and an answer that depends on every byte.

use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use nearfield_client::{Blob, Request};
use nearfield_wire::canonical::canonicalize_json;
use nearfield_wire::compute_sha256;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bench::stand_ins::{ExpectedAnswer, FUNCTIONS, IMAGE_FUNCTION_INDEX, PreparedInput};

const MAX_IMAGE_BYTES: u64 = 16 << 20;
/// Smaller random chunks would repeat.
const MIN_CHUNK_BYTES: u32 = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::Args)]
pub struct ImageShape {
    /// Chunks in each image of `port-images`
    #[arg(long = "chunks", value_name = "N", default_value = "4")]
    pub chunk_count: NonZeroU32,
    /// Bytes in each of those chunks
    #[arg(long, value_name = "N", default_value_t = 16 << 10)]
    pub chunk_bytes: u32,
}

impl ImageShape {
    pub fn validate(self) -> Result<()> {
        ensure!(
            self.chunk_bytes >= MIN_CHUNK_BYTES,
            "--chunk-bytes must be at least {MIN_CHUNK_BYTES}"
        );
        ensure!(
            self.get_image_bytes() <= MAX_IMAGE_BYTES && self.chunk_count.get() <= 64,
            "an image may have 64 --chunks and {MAX_IMAGE_BYTES} bytes"
        );
        Ok(())
    }

    pub fn get_image_bytes(self) -> u64 {
        u64::from(self.chunk_count.get()) * u64::from(self.chunk_bytes)
    }

    /// The same `seed` and `image_index` give the same bytes in every process.
    pub fn generate_input(self, seed: u64, image_index: u32) -> PreparedInput {
        let image_key = u128::from(seed) << 32 | u128::from(image_index);
        let mut random = SmallRng::from_seed(compute_sha256(&image_key.to_be_bytes()));
        let generate_chunk = |_| {
            let mut chunk = vec![0; self.chunk_bytes as usize];
            random.fill_bytes(&mut chunk);
            chunk
        };
        let chunks = Vec::from_iter((0..self.chunk_count.get()).map(generate_chunk));
        let expected = ExpectedAnswer::Image(compute_checksum(chunks.iter().map(Vec::as_slice)));
        let blobs = Vec::from_iter(
            chunks
                .into_iter()
                .map(|chunk| Blob::new(chunk).expect("the shape is valid")),
        );
        let params = json!({
            "chunks": Vec::from_iter(blobs.iter().map(Blob::to_hex_digest)),
            "crop": {"x": 272, "y": 420, "width": 640, "height": 160},
            "model_version": "2.4.1",
        });
        let params =
            canonicalize_json(params.to_string().as_bytes()).expect("the parameters are valid");
        let input = PreparedInput::from_canonical(
            &FUNCTIONS[IMAGE_FUNCTION_INDEX],
            IMAGE_FUNCTION_INDEX,
            params,
        );
        let request = blobs
            .into_iter()
            .try_fold(input.request, Request::with_blob);
        PreparedInput {
            request: request.expect("the shape is valid"),
            expected: Some(expected),
            ..input
        }
    }
}

/// Depends on every byte and on the order of `chunks`.
pub fn compute_checksum<'a>(chunks: impl Iterator<Item = &'a [u8]>) -> u64 {
    chunks.fold(0, |checksum, chunk| xxh3_64_with_seed(chunk, checksum))
}
