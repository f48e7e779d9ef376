//! Turns scheduled inputs into requests without delaying the thread that sends them.

use std::collections::HashMap;
use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::Result;

use super::protocol::Assignment;
use crate::bench::images::ImageGenerator;
use crate::bench::schedule::{Input, ScheduledRequest, Source, trace};
use crate::bench::stand_ins::{InputGenerator, PreparedInput};

/// How many stack plans are built ahead of their send time.
const PLAN_LOOKAHEAD: usize = 4;

pub struct Inputs {
    generator: InputGenerator,
    /// In schedule order. A manifest takes milliseconds to build, so another thread does it.
    plans: Receiver<PreparedInput>,
    /// By image index. They are hashed before the run, which leaves the cores to the cluster.
    images: Option<HashMap<u32, PreparedInput>>,
    traced: Vec<PreparedInput>,
}

/// Returns the schedule of the assignment's devices.
pub fn load_schedule(assignment: &Assignment) -> Result<(Vec<ScheduledRequest>, Inputs)> {
    let is_own_device = |device| assignment.share.contains(device);
    let (schedule, traced, seed, request_count) = match &assignment.source {
        Source::Workload(workload) => (
            workload.generate_requests(
                &assignment.topology,
                assignment.device_count,
                is_own_device,
            ),
            Vec::new(),
            workload.seed,
            workload.get_request_count(),
        ),
        Source::Trace(path) => {
            let traced = trace::load_requests(path, &assignment.functions, is_own_device)?;
            (traced.requests, traced.inputs, 0, 0)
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
    let (sender, plans) = sync_channel(PLAN_LOOKAHEAD);
    std::thread::spawn(move || {
        plan_sizes
            .into_iter()
            .try_for_each(|(index, container_count)| {
                sender
                    .send(plan_generator.generate_plan(index, container_count))
                    .ok()
            })
    });
    let images = assignment.source.get_image_mix().map(|mix| {
        let generator = ImageGenerator::new(mix, seed, request_count);
        let mut images = HashMap::new();
        for request in &schedule {
            if let Input::Ocr(index) = request.input {
                images
                    .entry(index)
                    .or_insert_with(|| generator.generate_input(index));
            }
        }
        images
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

impl Inputs {
    /// Must be called once for each scheduled request, in order.
    pub fn take_input(&mut self, input: Input) -> PreparedInput {
        match input {
            Input::Ocr(image) => match &self.images {
                Some(images) => images[&image].clone(),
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
