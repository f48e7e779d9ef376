//! Turns scheduled inputs into requests without delaying the thread that sends them.

use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::Result;

use super::protocol::Assignment;
use crate::bench::schedule::{Input, ScheduledRequest, Source, trace};
use crate::bench::stand_ins::{InputGenerator, PreparedInput};

/// How many stack plans are built ahead of their send time.
const PLAN_LOOKAHEAD: usize = 4;
/// How many bytes of images are generated and hashed ahead of their send time.
const IMAGE_LOOKAHEAD_BYTES: u64 = 32 << 20;
const MAX_IMAGE_LOOKAHEAD: u64 = 1024;

pub struct Inputs {
    generator: InputGenerator,
    /// In schedule order. A manifest takes milliseconds to build, so another thread does it.
    plans: Receiver<PreparedInput>,
    /// The same for the OCR requests of a workload with images.
    images: Option<Receiver<PreparedInput>>,
    traced: Vec<PreparedInput>,
}

/// Returns the schedule of the assignment's devices.
pub fn load_schedule(assignment: &Assignment) -> Result<(Vec<ScheduledRequest>, Inputs)> {
    let is_own_device = |device| assignment.share.contains(device);
    let (schedule, traced, seed) = match &assignment.source {
        Source::Workload(workload) => {
            let attachment = assignment.topology.get_attachment(assignment.device_count);
            (
                workload.generate_requests(attachment, is_own_device),
                Vec::new(),
                workload.seed,
            )
        }
        Source::Trace(path) => {
            let traced = trace::load_requests(path, &assignment.functions, is_own_device)?;
            (traced.requests, traced.inputs, 0)
        }
    };

    let plan_sizes: Vec<_> = schedule
        .iter()
        .filter_map(|request| match request.input {
            Input::Plan {
                index,
                container_count,
            } => Some((index, container_count)),
            _ => None,
        })
        .collect();
    let generator = InputGenerator::new(seed);
    let plan_generator = generator.clone();
    let plans = prepare_inputs(
        PLAN_LOOKAHEAD,
        plan_sizes,
        move |(index, container_count)| plan_generator.generate_plan(index, container_count),
    );
    let images = assignment.source.get_image_shape().map(|shape| {
        let lookahead = MAX_IMAGE_LOOKAHEAD.min(IMAGE_LOOKAHEAD_BYTES / shape.get_image_bytes());
        let image_indexes = schedule.iter().filter_map(|request| match request.input {
            Input::Ocr(image_index) => Some(image_index),
            _ => None,
        });
        prepare_inputs(
            lookahead as usize,
            image_indexes.collect(),
            move |image_index| shape.generate_input(seed, image_index),
        )
    });
    Ok((
        schedule,
        Inputs {
            generator,
            plans,
            images,
            traced,
        },
    ))
}

/// Runs `generate` on each of `keys` on a new thread, at most `lookahead` ahead of the receiver.
fn prepare_inputs<Key: Send + 'static>(
    lookahead: usize,
    keys: Vec<Key>,
    generate: impl Fn(Key) -> PreparedInput + Send + 'static,
) -> Receiver<PreparedInput> {
    let (sender, receiver) = sync_channel(lookahead);
    std::thread::spawn(move || {
        keys.into_iter()
            .all(|key| sender.send(generate(key)).is_ok())
    });
    receiver
}

impl Inputs {
    /// Must be called once for each scheduled request, in order.
    pub fn take_input(&mut self, input: Input) -> PreparedInput {
        match input {
            Input::Ocr(image) => match &self.images {
                Some(images) => images
                    .recv()
                    .expect("the thread builds every scheduled image"),
                None => self.generator.generate_ocr(image),
            },
            Input::Plan { .. } => self
                .plans
                .recv()
                .expect("the thread builds every scheduled plan"),
            Input::Traced(index) => self.traced[index as usize].clone(),
        }
    }
}
