//! Turns scheduled inputs into requests without delaying the thread that sends them.

use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::Result;

use super::protocol::Assignment;
use crate::schedule::{Input, ScheduledRequest, Source, trace};
use crate::stand_ins::{InputGenerator, PreparedInput};

/// How many stack plans are built ahead of their send time.
const PLAN_LOOKAHEAD: usize = 4;

pub struct Inputs {
    generator: InputGenerator,
    /// In schedule order. A manifest takes milliseconds to build, so another thread does it.
    plans: Receiver<PreparedInput>,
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
    let (sender, plans) = sync_channel(PLAN_LOOKAHEAD);
    std::thread::spawn(move || {
        for (index, container_count) in plan_sizes {
            if sender
                .send(plan_generator.generate_plan(index, container_count))
                .is_err()
            {
                break;
            }
        }
    });
    Ok((
        schedule,
        Inputs {
            generator,
            plans,
            traced,
        },
    ))
}

impl Inputs {
    /// Must be called once for each scheduled request, in order.
    pub fn take_input(&mut self, input: Input) -> PreparedInput {
        match input {
            Input::Ocr(image) => self.generator.generate_ocr(image),
            Input::Plan { .. } => self
                .plans
                .recv()
                .expect("the thread builds every scheduled plan"),
            Input::Traced(index) => self.traced[index as usize].clone(),
        }
    }
}
