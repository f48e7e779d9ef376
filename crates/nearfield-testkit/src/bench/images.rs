//! The image request: distinct bytes for each identity, and an answer that depends on every byte.

use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use bytes::Bytes;
use nearfield_client::{Blob, Request};
use nearfield_wire::FunctionName;
use nearfield_wire::canonical::canonicalize_json;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bench::stand_ins::{
    ExpectedAnswer, FUNCTIONS, IMAGE_FUNCTION_INDEX, IMAGE_FUNCTION_NAME, PreparedInput,
};

pub const MAX_IMAGE_BYTES: u32 = 16 << 20;
/// Smaller random blobs would repeat.
const MIN_BLOB_BYTES: u32 = 16;
const MAX_FUNCTION_COUNT: u16 = 60;
const SMALLEST_FRAME_BYTES: f64 = (200 << 10) as f64;
const LARGEST_FRAME_BYTES: f64 = (2 << 20) as f64;
/// The shape of the bounded Pareto distribution between those sizes whose mean is 512 KiB.
const FRAME_SIZE_SHAPE: f64 = 1.015;
const MEAN_FRAME_BYTES: u32 = 512 << 10;
/// Together, the load processes' pools exceed a CPU's caches, as a camera's new frames would.
const MIN_POOL_OFFSET_COUNT: u64 = 64 << 20;
/// It is odd, so multiplying by it permutes the offsets of a pool.
const POOL_STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

/// The images of a workload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::Args)]
pub struct ImageMix {
    /// Chunks in each crop
    #[arg(long = "chunks", value_name = "N", default_value = "4")]
    pub chunk_count: NonZeroU32,
    /// Bytes in each of those chunks
    #[arg(long, value_name = "N", default_value_t = 16 << 10)]
    pub chunk_bytes: u32,
    /// Share of the images of `port-frames` that are frames; 0 sends only crops, and 1 only frames
    #[arg(long, value_name = "SHARE", default_value_t = 0.2)]
    pub frame_share: f64,
    /// Bytes in every frame [default: 200 KiB to 2 MiB, with a mean of 512 KiB]
    #[arg(long, value_name = "N")]
    pub frame_bytes: Option<u32>,
    /// Functions that `port-frames` calls; the Nth is called 1/N as often as the first
    #[arg(long = "functions", value_name = "N", default_value_t = 4)]
    pub function_count: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImageKind {
    /// Several small blobs.
    Crop,
    /// One large blob.
    Frame,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageSize {
    pub kind: ImageKind,
    pub byte_count: u32,
}

impl ImageMix {
    pub fn validate(self) -> Result<()> {
        ensure!(
            self.chunk_bytes >= MIN_BLOB_BYTES,
            "--chunk-bytes must be at least {MIN_BLOB_BYTES}"
        );
        ensure!(
            self.get_crop_bytes() <= MAX_IMAGE_BYTES && self.chunk_count.get() <= 64,
            "an image may have 64 --chunks and {MAX_IMAGE_BYTES} bytes"
        );
        ensure!(
            (0.0..=1.0).contains(&self.frame_share),
            "--frame-share must be from 0 to 1"
        );
        ensure!(
            (self.frame_bytes)
                .is_none_or(|size| (MIN_BLOB_BYTES..=MAX_IMAGE_BYTES).contains(&size)),
            "--frame-bytes must be from {MIN_BLOB_BYTES} to {MAX_IMAGE_BYTES}"
        );
        ensure!(
            (1..=MAX_FUNCTION_COUNT).contains(&self.function_count),
            "--functions must be from 1 to {MAX_FUNCTION_COUNT}"
        );
        Ok(())
    }

    fn get_crop_bytes(self) -> u32 {
        self.chunk_bytes.saturating_mul(self.chunk_count.get())
    }

    pub fn get_mean_bytes(self) -> u64 {
        let frame_bytes = f64::from(self.frame_bytes.unwrap_or(MEAN_FRAME_BYTES));
        let crop_bytes = f64::from(self.get_crop_bytes());
        (frame_bytes * self.frame_share + crop_bytes * (1.0 - self.frame_share)) as u64
    }

    pub fn list_kinds(self) -> Vec<ImageKind> {
        let crop = (self.frame_share < 1.0).then_some(ImageKind::Crop);
        let frame = (self.frame_share > 0.0).then_some(ImageKind::Frame);
        crop.into_iter().chain(frame).collect()
    }

    /// Returns the run's function table: [`FUNCTIONS`], then `/port/read-image-2` and so on.
    pub fn list_functions(self) -> Vec<FunctionName> {
        let names = (2..=self.function_count).map(|rank| format!("{IMAGE_FUNCTION_NAME}-{rank}"));
        let names = names.map(|name| name.parse().expect("the name is valid"));
        FUNCTIONS.iter().cloned().chain(names).collect()
    }

    pub fn sample_size(self, kind: ImageKind, random: &mut SmallRng) -> ImageSize {
        let byte_count = match (kind, self.frame_bytes) {
            (ImageKind::Crop, _) => self.get_crop_bytes(),
            (ImageKind::Frame, Some(byte_count)) => byte_count,
            (ImageKind::Frame, None) => {
                let tail = (SMALLEST_FRAME_BYTES / LARGEST_FRAME_BYTES).powf(FRAME_SIZE_SHAPE);
                let quantile = random.random_range(tail..=1.0);
                (SMALLEST_FRAME_BYTES * quantile.powf(-1.0 / FRAME_SIZE_SHAPE)) as u32
            }
        };
        ImageSize { kind, byte_count }
    }
}

/// Builds image requests. Each blob is a slice of one pool of random bytes, at an offset that no other
/// blob has. So it is distinct and incompressible, and needs neither a copy nor memory of its own.
pub struct ImageGenerator {
    mix: ImageMix,
    pool: Bytes,
    /// A power of two.
    offset_count: u64,
    functions: Vec<FunctionName>,
    popularity: WeightedIndex<f64>,
}

impl ImageGenerator {
    /// Equal arguments give equal images in every process. `image_count` bounds the image indexes.
    pub fn new(mix: ImageMix, seed: u64, image_count: u64) -> Self {
        let blob_count = image_count * u64::from(mix.chunk_count.get());
        let offset_count = blob_count.next_power_of_two().max(MIN_POOL_OFFSET_COUNT);
        let mut pool = vec![0; (offset_count + u64::from(MAX_IMAGE_BYTES)) as usize];
        SmallRng::seed_from_u64(seed).fill_bytes(&mut pool);
        let weights = (1..=mix.function_count).map(|rank| 1.0 / f64::from(rank));
        Self {
            mix,
            pool: pool.into(),
            offset_count,
            functions: mix.list_functions(),
            popularity: WeightedIndex::new(weights).expect("there is a function"),
        }
    }

    /// Returns the size and the function index. They do not depend on the seed, so that the most
    /// repeated images cost the same in every run.
    fn choose_size_and_function(&self, image_index: u32) -> (ImageSize, usize) {
        let mut random = SmallRng::seed_from_u64(image_index.into());
        let kind = if random.random_bool(self.mix.frame_share) {
            ImageKind::Frame
        } else {
            ImageKind::Crop
        };
        let size = self.mix.sample_size(kind, &mut random);
        (size, IMAGE_FUNCTION_INDEX + random.sample(&self.popularity))
    }

    fn list_blobs(&self, image_index: u32, size: ImageSize) -> Vec<Bytes> {
        let chunk_count = self.mix.chunk_count.get();
        let blob_count = match size.kind {
            ImageKind::Crop => chunk_count,
            ImageKind::Frame => 1,
        };
        let first_blob_index = u64::from(image_index) * u64::from(chunk_count);
        let blob_indexes = (first_blob_index..).take(blob_count as usize);
        let blobs = blob_indexes.map(|blob_index| {
            let offset = (blob_index.wrapping_mul(POOL_STRIDE) % self.offset_count) as usize;
            (self.pool).slice(offset..offset + (size.byte_count / blob_count) as usize)
        });
        blobs.collect()
    }

    pub fn generate_input(&self, image_index: u32) -> PreparedInput {
        let (size, function_index) = self.choose_size_and_function(image_index);
        let chunks = self.list_blobs(image_index, size);
        let checksum = compute_checksum(chunks.iter().map(|chunk| &chunk[..]));
        let blobs = Vec::from_iter(
            chunks
                .into_iter()
                .map(|chunk| Blob::new(chunk).expect("the mix is valid")),
        );
        let params = json!({
            "chunks": Vec::from_iter(blobs.iter().map(Blob::to_hex_digest)),
            "crop": {"x": 272, "y": 420, "width": 640, "height": 160},
            "model_version": "2.4.1",
        });
        let params =
            canonicalize_json(params.to_string().as_bytes()).expect("the parameters are valid");
        let input =
            PreparedInput::from_canonical(&self.functions[function_index], function_index, params);
        let request = blobs
            .into_iter()
            .try_fold(input.request, Request::with_blob);
        PreparedInput {
            request: request.expect("the mix is valid"),
            expected: Some(ExpectedAnswer::Image(checksum)),
            image_size: Some(size),
            ..input
        }
    }
}

/// Depends on every byte and on the order of `chunks`.
pub fn compute_checksum<'a>(chunks: impl Iterator<Item = &'a [u8]>) -> u64 {
    chunks.fold(0, |checksum, chunk| xxh3_64_with_seed(chunk, checksum))
}

#[cfg(test)]
pub mod tests {
    use std::collections::HashSet;

    use super::*;

    pub const FRAME_MIX: ImageMix = ImageMix {
        chunk_count: NonZeroU32::new(4).unwrap(),
        chunk_bytes: 16 << 10,
        frame_share: 0.2,
        frame_bytes: None,
        function_count: 60,
    };

    #[test]
    fn the_frame_mix_has_the_documented_sizes_and_no_blob_repeats() {
        const IMAGE_COUNT: u32 = 200_000;
        let generator = ImageGenerator::new(FRAME_MIX, 7, IMAGE_COUNT.into());
        let (mut frame_sizes, mut call_counts) = (Vec::new(), [0; 62]);
        let mut blob_prefixes = HashSet::new();
        for image_index in 0..IMAGE_COUNT {
            let (size, function_index) = generator.choose_size_and_function(image_index);
            call_counts[function_index] += 1;
            match size.kind {
                ImageKind::Crop => assert_eq!(size.byte_count, 64 << 10),
                ImageKind::Frame => frame_sizes.push(size.byte_count as usize),
            }
            for blob in generator.list_blobs(image_index, size) {
                assert!(blob_prefixes.insert(blob.slice(..16)));
            }
        }
        assert!((39_000..41_000).contains(&frame_sizes.len()));
        assert!((frame_sizes.iter()).all(|size| (200 << 10..=2 << 20).contains(size)));
        let mean_kib = frame_sizes.iter().sum::<usize>() / frame_sizes.len() / 1024;
        assert!((507..517).contains(&mean_kib), "{mean_kib}");
        assert!((50..70).contains(&(call_counts[2] / call_counts[61])));
    }
}
