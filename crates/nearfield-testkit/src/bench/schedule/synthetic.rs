//! The built-in workloads. A schedule is a pure function of its parameters, so every load process
//! and every load machine generates the same one and keeps the requests of its own devices.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{Input, ScheduledRequest};
use crate::bench::images::ImageShape;
use crate::bench::stand_ins::PLAN_RUNTIME_PER_CONTAINER;
use crate::bench::topology::Attachment;

const OCR_DEADLINE_MS: u32 = 2_000;
const PLAN_DEADLINE_MS: u32 = 120_000;
const MAX_BURST_SIZE: u32 = 50;
/// The requests of a burst arrive within half of an OCR runtime, so they merge while it is pending.
const BURST_WINDOW_US: f64 = 10_000.0;
/// Two first-seen requests per Zipf repeat, and one burst copy per two first-seen requests, make
/// the traffic 50% first-seen, 25% burst copies and 25% repeats.
const FIRST_SEEN_PROBABILITY: f64 = 2.0 / 3.0;
const BURST_PROBABILITY: f64 = 1.0 / MAX_BURST_SIZE as f64;
const REQUESTS_PER_PORT_ARRIVAL: f64 = 4.0 / 3.0;
const SHORTEST_PLAN: Duration = Duration::from_millis(100);
pub const LONGEST_PLAN: Duration = Duration::from_secs(90);
const GOLDEN_RATIO_CONJUGATE: f64 = 0.618_033_988_749_895;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum WorkloadName {
    /// OCR, half first-seen and half bursts and repeats, uneven across edges; one stack plan a second
    Port,
    /// The same, but each OCR request carries a fresh image and runs in a worker process
    PortImages,
    /// First-seen OCR requests only, evenly from all devices
    Distinct,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Workload {
    pub name: WorkloadName,
    pub seed: u64,
    /// OCR requests per second.
    pub rate: u32,
    pub duration: Duration,
    /// The runtime of the longest stack plan. Zero omits the plans.
    pub longest_plan: Duration,
    pub image_shape: ImageShape,
}

impl Workload {
    /// Returns the requests of the devices that `is_own_device` accepts, in time order.
    pub fn generate_requests(
        &self,
        attachment: Attachment,
        is_own_device: impl Fn(u32) -> bool,
    ) -> Vec<ScheduledRequest> {
        let mut random = SmallRng::seed_from_u64(self.seed);
        let devices = self.build_device_distribution(attachment, &mut random);
        let mut requests = Vec::new();
        let mut emit = |request: ScheduledRequest| {
            if is_own_device(request.device) {
                requests.push(request);
            }
        };
        self.generate_plans(&devices, &mut random, &mut emit);
        let end_us = self.generate_ocr(attachment.device_count, &devices, &mut random, &mut emit);

        // Poisson arrivals, conditioned on their count: the run has exactly the requested rate.
        let time_scale = self.duration.as_micros() as f64 / end_us;
        for request in requests
            .iter_mut()
            .filter(|request| matches!(request.input, Input::Ocr(_)))
        {
            request.at_us = (request.at_us as f64 * time_scale) as u64;
        }
        requests.sort_by_key(|request| request.at_us);
        requests
    }

    pub fn get_request_count(&self) -> u64 {
        self.get_ocr_request_count()
            .saturating_add(self.get_plan_count().into())
    }

    fn get_plan_count(&self) -> u32 {
        match self.name {
            WorkloadName::Port | WorkloadName::PortImages if !self.longest_plan.is_zero() => {
                self.duration.as_secs_f64().ceil() as u32
            }
            _ => 0,
        }
    }

    fn get_ocr_request_count(&self) -> u64 {
        (f64::from(self.rate) * self.duration.as_secs_f64()).round() as u64
    }

    /// In `port`, the edge of rank `r` has weight `1 / sqrt(r)`: the busiest of 400 carries ten
    /// times the mean load.
    fn build_device_distribution(
        &self,
        attachment: Attachment,
        random: &mut SmallRng,
    ) -> WeightedIndex<f64> {
        let mut edge_ranks: Vec<u32> = (1..=attachment.edge_count).collect();
        edge_ranks.shuffle(random);
        let weights = (0..attachment.device_count).map(|device| match self.name {
            WorkloadName::Port | WorkloadName::PortImages => {
                f64::from(edge_ranks[attachment.get_edge(device)]).powf(-0.5)
            }
            WorkloadName::Distinct => 1.0,
        });
        WeightedIndex::new(weights).expect("there is a device, and every weight is positive")
    }

    /// Emits every OCR request and returns the time at which the next would arrive.
    fn generate_ocr(
        &self,
        device_count: u32,
        devices: &WeightedIndex<f64>,
        random: &mut SmallRng,
        emit: &mut impl FnMut(ScheduledRequest),
    ) -> f64 {
        let is_port = self.name != WorkloadName::Distinct;
        let requests_per_arrival = if is_port {
            REQUESTS_PER_PORT_ARRIVAL
        } else {
            1.0
        };
        let mean_gap_us = 1e6 * requests_per_arrival / f64::from(self.rate);
        let mut remaining_count = self.get_ocr_request_count();
        let (mut now_us, mut image_count) = (0.0, 0);
        loop {
            now_us -= mean_gap_us * (1.0 - random.random::<f64>()).ln();
            if remaining_count == 0 {
                return now_us;
            }
            let mut emit_request = |at_us: f64, device, image, is_repeat| {
                if remaining_count > 0 {
                    remaining_count -= 1;
                    emit(ScheduledRequest {
                        at_us: at_us as u64,
                        device,
                        deadline_ms: OCR_DEADLINE_MS,
                        input: Input::Ocr(image),
                        is_repeat,
                    });
                }
            };
            let device = random.sample(devices) as u32;
            if is_port && image_count > 0 && !random.random_bool(FIRST_SEEN_PROBABILITY) {
                emit_request(now_us, device, sample_zipf_index(image_count, random), true);
                continue;
            }
            emit_request(now_us, device, image_count, false);
            if is_port && random.random_bool(BURST_PROBABILITY) {
                for offset in 1..random.random_range(2..=MAX_BURST_SIZE) {
                    let at_us = now_us + random.random::<f64>() * BURST_WINDOW_US;
                    emit_request(at_us, (device + offset) % device_count, image_count, true);
                }
            }
            image_count += 1;
        }
    }

    /// Runtimes are log-uniform. A low-discrepancy sequence that starts with the longest plan covers
    /// the whole range in every run.
    fn generate_plans(
        &self,
        devices: &WeightedIndex<f64>,
        random: &mut SmallRng,
        emit: &mut impl FnMut(ScheduledRequest),
    ) {
        let runtime_ratio = SHORTEST_PLAN.div_duration_f64(self.longest_plan).min(1.0);
        let duration_us = self.duration.as_micros() as u64;
        for index in 0..self.get_plan_count() {
            let second_us = u64::from(index) * 1_000_000;
            let exponent = (f64::from(index) * GOLDEN_RATIO_CONJUGATE).fract();
            let runtime = self.longest_plan.mul_f64(runtime_ratio.powf(exponent));
            let container_count = runtime.div_duration_f64(PLAN_RUNTIME_PER_CONTAINER).round();
            emit(ScheduledRequest {
                at_us: random.random_range(second_us..=duration_us.min(second_us + 999_999)),
                device: random.sample(devices) as u32,
                deadline_ms: PLAN_DEADLINE_MS,
                input: Input::Plan {
                    index,
                    container_count: (container_count as u16).max(1),
                },
                is_repeat: false,
            });
        }
    }
}

/// Samples an index below `count`, with probability about proportional to `1 / (index + 1)`.
fn sample_zipf_index(count: u32, random: &mut SmallRng) -> u32 {
    let rank = f64::from(count + 1).powf(random.random()) as u32;
    rank.clamp(1, count) - 1
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const ATTACHMENT: Attachment = Attachment {
        device_count: 30_000,
        edge_count: 400,
    };
    const PORT: Workload = Workload {
        name: WorkloadName::Port,
        seed: 7,
        rate: 5_000,
        duration: Duration::from_secs(60),
        longest_plan: LONGEST_PLAN,
        image_shape: ImageShape {
            chunk_count: std::num::NonZeroU32::MIN,
            chunk_bytes: 16,
        },
    };

    #[test]
    fn port_has_the_documented_mix() {
        let requests = PORT.generate_requests(ATTACHMENT, |_| true);
        assert_eq!(requests.len(), 300_000 + 60);
        assert!(requests.is_sorted_by_key(|request| request.at_us));

        let mut images = HashMap::new();
        let mut edge_loads = [0; 400];
        let mut container_counts = Vec::new();
        let mut burst_copy_count = 0;
        for request in &requests {
            edge_loads[ATTACHMENT.get_edge(request.device)] += 1;
            match request.input {
                Input::Ocr(image) => {
                    assert_eq!(request.is_repeat, images.contains_key(&image));
                    let (first_us, count) = images.entry(image).or_insert((request.at_us, 0));
                    *count += 1;
                    burst_copy_count += u32::from(*count > 1 && request.at_us < *first_us + 11_000);
                }
                Input::Plan {
                    container_count, ..
                } => container_counts.push(container_count),
                Input::Traced(_) => panic!("a workload has no traced input"),
            }
        }
        assert!(
            (147_000..153_000).contains(&images.len()),
            "{}",
            images.len()
        );
        assert!(
            (70_000..80_000).contains(&burst_copy_count),
            "{burst_copy_count}"
        );
        assert!(
            images[&0].1 > 3_000,
            "the hottest image has {} requests",
            images[&0].1
        );
        assert!(edge_loads.iter().any(|&load| load > 7 * 300_000 / 400));
        assert_eq!(container_counts.iter().max(), Some(&30_000));
        assert!(
            container_counts
                .iter()
                .any(|count| (33..40).contains(count))
        );
    }

    #[test]
    fn distinct_never_repeats_an_image() {
        let workload = Workload {
            name: WorkloadName::Distinct,
            rate: 100,
            ..PORT
        };
        let requests = workload.generate_requests(ATTACHMENT, |_| true);
        assert!(
            requests
                .iter()
                .map(|request| request.input)
                .eq((0..6_000).map(Input::Ocr))
        );
    }

    #[test]
    fn a_share_of_the_devices_gets_its_share_of_the_same_schedule() {
        let workload = Workload { rate: 100, ..PORT };
        let mut expected = workload.generate_requests(ATTACHMENT, |_| true);
        expected.retain(|request| request.device % 3 == 1);
        assert_eq!(
            workload.generate_requests(ATTACHMENT, |device| device % 3 == 1),
            expected
        );
    }
}
