//! Generates inputs for the stand-in functions, and inspects their results.

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result};
use nearfield_checker::{IdentityId, Outcome, ResultRecord, hash_bytes};
use nearfield_client::{CallResult, Request};
use nearfield_membership::function::{OCR_STAND_IN_NAME, STACK_PLAN_STAND_IN_NAME};
use nearfield_wire::canonical::{Value, canonicalize_json};
use nearfield_wire::{FunctionName, compute_sha256};
use nearfield_worker::derive_container_number;
use serde::Deserialize;
use serde_json::json;

use crate::bench::images::ImageSize;

pub const PLAN_RUNTIME_PER_CONTAINER: Duration = Duration::from_millis(3);
const CHUNK_COUNT: usize = 4;
/// The requests for the crops of one photograph differ in one byte, which tests for loose merging.
const CROPS_PER_PHOTOGRAPH: u32 = 4;

pub const IMAGE_FUNCTION_NAME: &str = "/port/read-image";
pub const IMAGE_FUNCTION_INDEX: usize = 2;

/// The OCR function, the planner, and the function of the image request.
pub static FUNCTIONS: LazyLock<[FunctionName; 3]> = LazyLock::new(|| {
    [
        OCR_STAND_IN_NAME,
        STACK_PLAN_STAND_IN_NAME,
        IMAGE_FUNCTION_NAME,
    ]
    .map(|name| name.parse().expect("the name is valid"))
});

/// A request that is ready to send.
#[derive(Clone)]
pub struct PreparedInput {
    pub request: Request,
    pub identity: IdentityId,
    pub expected: Option<ExpectedAnswer>,
    pub image_size: Option<ImageSize>,
}

/// What the check of an answer needs beside the request's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpectedAnswer {
    /// The containers of a well-formed manifest.
    Plan(ContainerSet),
    /// The checksum of a generated image.
    Image(u64),
}

/// An order-independent summary of the containers in a manifest or a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ContainerSet {
    count: u32,
    id_checksum: u64,
}

impl ContainerSet {
    fn from_ids<'a>(ids: impl ExactSizeIterator<Item = Option<&'a str>>) -> Self {
        let count = ids.len() as u32;
        let hashes = ids.flatten().map(|id| hash_bytes(id.as_bytes()));
        Self {
            count,
            id_checksum: hashes.fold(0, u64::wrapping_add),
        }
    }

    fn from_manifest(params: &[u8]) -> Option<Self> {
        let containers = Value::parse(params)
            .ok()?
            .get("manifest")?
            .get("containers")?
            .as_array()?;
        Some(Self::from_ids(
            containers.map(|container| container.get("id")?.as_str()),
        ))
    }

    pub fn get_plan_runtime(self) -> Duration {
        PLAN_RUNTIME_PER_CONTAINER * self.count
    }
}

impl PreparedInput {
    /// `functions` is the run's function table.
    pub fn from_json(
        functions: &[FunctionName],
        function: &FunctionName,
        json: &str,
    ) -> Result<Self> {
        let index = functions.iter().position(|name| name == function);
        let index = index.with_context(|| format!("unexpected function {function}"))?;
        Ok(Self::from_canonical(
            function,
            index,
            canonicalize_json(json.as_bytes())?,
        ))
    }

    pub fn from_canonical(function: &FunctionName, index: usize, params: Vec<u8>) -> Self {
        let is_plan = *function == FUNCTIONS[1];
        let containers = is_plan.then(|| ContainerSet::from_manifest(&params));
        let expected = containers.flatten().map(ExpectedAnswer::Plan);
        let request = Request::from_canonical(function.clone(), params.into());
        let identity = IdentityId {
            params_sha256: request.get_params_sha256(),
            function: index as u16,
        };
        Self {
            request,
            identity,
            expected,
            image_size: None,
        }
    }
}

/// Derives parameters from a seed and an index.
#[derive(Clone)]
pub struct InputGenerator {
    seed: u64,
    /// Canonical OCR parameters. Patching them is cheaper than encoding, and keeps them canonical.
    ocr_template: Vec<u8>,
    chunk_offsets: [usize; CHUNK_COUNT],
    /// The high byte of `crop.x`.
    crop_offset: usize,
}

impl InputGenerator {
    pub fn new(seed: u64) -> Self {
        let chunks: [_; CHUNK_COUNT] = std::array::from_fn(|index| index.to_string().repeat(64));
        let crop = json!({"x": 0xff10, "y": 420, "width": 640, "height": 160});
        let params = json!({"chunks": chunks, "crop": crop, "model_version": "2.4.1"});
        let ocr_template =
            canonicalize_json(params.to_string().as_bytes()).expect("the template is valid");
        let find_offset = |placeholder: &[u8]| {
            let offset = ocr_template
                .windows(placeholder.len())
                .position(|bytes| bytes == placeholder);
            offset.expect("the template contains its placeholders")
        };
        let chunk_offsets = chunks.map(|chunk| find_offset(chunk.as_bytes()));
        let crop_offset = find_offset(&[0xff, 0x10]);
        Self {
            seed,
            ocr_template,
            chunk_offsets,
            crop_offset,
        }
    }

    pub fn generate_ocr(&self, image: u32) -> PreparedInput {
        let mut params = self.ocr_template.clone();
        let photograph =
            u128::from(self.seed) << 64 | u128::from(image / CROPS_PER_PHOTOGRAPH) << 8;
        for (chunk, offset) in (0..).zip(self.chunk_offsets) {
            let digest = compute_sha256(&(photograph | chunk).to_be_bytes());
            hex::encode_to_slice(digest, &mut params[offset..offset + 64])
                .expect("the length matches");
        }
        params[self.crop_offset] = 1 + (image % CROPS_PER_PHOTOGRAPH) as u8;
        PreparedInput::from_canonical(&FUNCTIONS[0], 0, params)
    }

    /// Takes tens of milliseconds for a full yard of 30,000 containers, which is about 2 MB.
    pub fn generate_plan(&self, index: u32, container_count: u16) -> PreparedInput {
        let plan = u128::from(self.seed) << 64 | u128::from(index) << 16;
        let containers: Vec<_> = (0..container_count)
            .map(|container| {
                let digest = compute_sha256(&(plan | u128::from(container)).to_be_bytes());
                let id = derive_container_number(&digest);
                let weight_kg = 2_200 + u16::from_be_bytes([digest[16], digest[17]]) % 28_000;
                let (day, hour) = (1 + digest[18] % 28, digest[19] % 24);
                let departure = format_args!("2027-02-{day:02}T{hour:02}:00:00Z");
                format!(r#"{{"id":"{id}","weight_kg":{weight_kg},"departure":"{departure}"}}"#)
            })
            .collect();
        let json = format!(
            r#"{{"manifest":{{"containers":[{}]}}}}"#,
            containers.join(",")
        );
        PreparedInput::from_json(&*FUNCTIONS, &FUNCTIONS[1], &json).expect("the manifest is valid")
    }
}

#[derive(Deserialize)]
struct StandInResult<'a> {
    params_sha256: &'a str,
    execution_id: &'a str,
    container_id: Option<&'a str>,
    slots: Option<Vec<Slot>>,
}

#[derive(Deserialize)]
struct Slot {
    id: serde_json::Value,
}

/// Inspects a result. `has_stand_ins` says whether the stand-ins serve their names in this cluster.
/// Any other function's content is opaque, so only the identity on its Data packet is known.
pub fn inspect_result(
    result: &CallResult,
    expected: Option<ExpectedAnswer>,
    has_stand_ins: bool,
) -> Outcome {
    let mut record = ResultRecord {
        params_sha256: result.params_sha256,
        is_answer_correct: true,
        execution_id: 0,
        content_hash: hash_bytes(&result.content),
        version_hash: hash_bytes(result.version.as_bytes()) as u32,
    };
    let is_stand_in = has_stand_ins && FUNCTIONS[..IMAGE_FUNCTION_INDEX].contains(&result.function);
    if is_stand_in || matches!(expected, Some(ExpectedAnswer::Image(_))) {
        let content = serde_json::from_slice::<StandInResult>(&result.content);
        record.is_answer_correct = content.is_ok_and(|content| {
            record.execution_id = hash_bytes(content.execution_id.as_bytes());
            hex::decode_to_slice(content.params_sha256, &mut record.params_sha256).is_ok()
                && has_correct_answer(&content, result, expected)
        });
    }
    Outcome::Result(record)
}

fn has_correct_answer(
    content: &StandInResult,
    result: &CallResult,
    expected: Option<ExpectedAnswer>,
) -> bool {
    match expected {
        Some(ExpectedAnswer::Image(checksum)) => {
            content.container_id == Some(&read_container_number(checksum))
        }
        Some(ExpectedAnswer::Plan(manifest)) => content.slots.as_ref().is_some_and(|slots| {
            manifest == ContainerSet::from_ids(slots.iter().map(|slot| slot.id.as_str()))
        }),
        None => {
            result.function == FUNCTIONS[0]
                && content.container_id == Some(&derive_container_number(&result.params_sha256))
        }
    }
}

/// Returns the container number that an image with this checksum shows.
pub fn read_container_number(checksum: u64) -> String {
    derive_container_number(&compute_sha256(&checksum.to_be_bytes()))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::bench::images::ImageGenerator;
    use crate::bench::images::tests::FRAME_MIX;

    fn inspect_content(input: &PreparedInput, mut content: serde_json::Value) -> ResultRecord {
        content["execution_id"] = "e1".into();
        content["params_sha256"] = hex::encode([7; 32]).into();
        let result = CallResult {
            content: content.to_string().into(),
            function: input.request.get_function().clone(),
            version: "1".into(),
            params_sha256: input.identity.params_sha256,
            source: Default::default(),
            node: String::new(),
            stage_times: Default::default(),
        };
        match inspect_result(&result, input.expected, true) {
            Outcome::Result(record) => record,
            Outcome::Failure(code) => panic!("unexpected {code}"),
        }
    }

    #[test]
    fn generated_parameters_are_canonical_and_distinct() {
        let mut identities = HashSet::new();
        for generator in [InputGenerator::new(0), InputGenerator::new(1)] {
            let plans = (0..10).map(|index| generator.generate_plan(index, 1));
            for input in (0..1000)
                .map(|image| generator.generate_ocr(image))
                .chain(plans)
            {
                assert!(nearfield_wire::canonical::is_canonical(
                    input.request.get_canonical_params()
                ));
                assert!(identities.insert(input.identity));
            }
        }
    }

    #[test]
    fn detects_a_wrong_container_number_and_reports_the_functions_own_digest() {
        let input = InputGenerator::new(0).generate_ocr(0);
        let expected = derive_container_number(&input.identity.params_sha256);
        let record = inspect_content(&input, json!({"container_id": expected}));
        assert_eq!(
            (record.is_answer_correct, record.params_sha256),
            (true, [7; 32])
        );
        assert!(!inspect_content(&input, json!({"container_id": "CSQU3054383"})).is_answer_correct);
    }

    #[test]
    fn detects_the_answer_for_another_image() {
        let generator = ImageGenerator::new(FRAME_MIX, 7, 2);
        let inputs = [0, 1].map(|image_index| generator.generate_input(image_index));
        for (index, other) in inputs.iter().enumerate() {
            let Some(ExpectedAnswer::Image(checksum)) = other.expected else {
                panic!("an image has a checksum")
            };
            let content = json!({"container_id": read_container_number(checksum)});
            assert_eq!(
                inspect_content(&inputs[0], content).is_answer_correct,
                index == 0
            );
        }
    }

    #[test]
    fn a_plan_must_place_exactly_the_manifests_containers() {
        let manifest = r#"{"manifest": {"containers": [{"id": "A"}, {"id": "B"}]}}"#;
        let input = PreparedInput::from_json(&*FUNCTIONS, &FUNCTIONS[1], manifest).unwrap();
        for (ids, expected) in [
            (&["B", "A"][..], true),
            (&["A"], false),
            (&["A", "A"], false),
        ] {
            let slots: Vec<_> = ids.iter().map(|id| json!({"id": id})).collect();
            assert_eq!(
                inspect_content(&input, json!({"slots": slots})).is_answer_correct,
                expected
            );
        }
    }
}
