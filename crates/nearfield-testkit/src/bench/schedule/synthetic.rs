//! The built-in workloads. A schedule is a pure function of its parameters, so every load process
//! and every load machine generates the same one and keeps the requests of its own devices.

use std::collections::VecDeque;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{Input, ScheduledRequest};
use crate::bench::images::ImageMix;
use crate::bench::stand_ins::PLAN_RUNTIME_PER_CONTAINER;
use crate::bench::topology::Topology;

const OCR_DEADLINE_MS: u32 = 2_000;
const PLAN_DEADLINE_MS: u32 = 120_000;
const MAX_BURST_SIZE: u32 = 50;
/// The requests of a burst arrive within half of an OCR runtime, so they merge while it is pending.
const BURST_WINDOW_US: f64 = 10_000.0;
/// One burst copy and one Zipf repeat per two first-seen requests make the traffic 50% first-seen,
/// 25% burst copies and 25% repeats.
const REPEATS_PER_IMAGE: f64 = 0.5;
const BURST_PROBABILITY: f64 = 1.0 / MAX_BURST_SIZE as f64;
const REQUESTS_PER_IMAGE: f64 = 2.0;
/// When a truck passes a portal, its cameras send 1 to this many new images within the window.
const MAX_PORTAL_IMAGE_COUNT: u32 = 39;
const PORTAL_WINDOW_US: f64 = 50_000.0;
const CAMERAS_PER_PORTAL: u32 = 8;
const SHORTEST_PLAN: Duration = Duration::from_millis(100);
pub const LONGEST_PLAN: Duration = Duration::from_secs(90);
const GOLDEN_RATIO_CONJUGATE: f64 = 0.618_033_988_749_895;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum WorkloadName {
    /// OCR, half first-seen and half bursts and repeats, uneven across edges; one stack plan a second
    Port,
    /// The same, but each OCR request carries a fresh image and runs in a worker process
    PortImages,
    /// Crops and camera frames for several functions, in bursts from portals, uneven across zones
    PortFrames,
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
    pub image_mix: ImageMix,
}

impl Workload {
    /// Returns the requests of the devices that `is_own_device` accepts, in time order.
    pub fn generate_requests(
        &self,
        topology: &Topology,
        device_count: u32,
        is_own_device: impl Fn(u32) -> bool,
    ) -> Vec<ScheduledRequest> {
        let mut random = SmallRng::seed_from_u64(self.seed);
        let devices = self.build_device_distribution(topology, device_count, &mut random);
        let mut requests = Vec::new();
        let mut emit = |request: ScheduledRequest| {
            if is_own_device(request.device) {
                requests.push(request);
            }
        };
        self.generate_plans(&devices, &mut random, &mut emit);
        let end_us = self.generate_ocr(device_count, &devices, &mut random, &mut emit);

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
    /// times the mean load. In `port-frames` the zones have these weights, in the cluster file's order.
    fn build_device_distribution(
        &self,
        topology: &Topology,
        device_count: u32,
        random: &mut SmallRng,
    ) -> WeightedIndex<f64> {
        let mut edge_ranks: Vec<u32> = (1..=topology.edges.len() as u32).collect();
        edge_ranks.shuffle(random);
        let ranks = match self.name {
            WorkloadName::Port | WorkloadName::PortImages => edge_ranks,
            WorkloadName::PortFrames => topology.list_zone_ranks(),
            WorkloadName::Distinct => vec![1; topology.edges.len()],
        };
        let attachment = topology.get_attachment(device_count);
        let weights = (0..device_count)
            .map(|device| f64::from(ranks[attachment.get_edge(device)]).powf(-0.5));
        WeightedIndex::new(weights).expect("there is a device, and every weight is positive")
    }

    /// Emits every OCR request and returns the time at which the next arrival would end.
    fn generate_ocr(
        &self,
        device_count: u32,
        devices: &WeightedIndex<f64>,
        random: &mut SmallRng,
        emit: &mut impl FnMut(ScheduledRequest),
    ) -> f64 {
        let has_repeats = self.name != WorkloadName::Distinct;
        let (max_group_size, group_window_us, camera_count) = match self.name {
            WorkloadName::PortFrames => {
                (MAX_PORTAL_IMAGE_COUNT, PORTAL_WINDOW_US, CAMERAS_PER_PORTAL)
            }
            _ => (1, 0.0, 1),
        };
        // An arrival is either a group of new images with their burst copies, or one repeat.
        let mean_group_size = f64::from(1 + max_group_size) / 2.0;
        let (group_probability, requests_per_group) = if has_repeats {
            (
                1.0 / (1.0 + mean_group_size * REPEATS_PER_IMAGE),
                mean_group_size * REQUESTS_PER_IMAGE,
            )
        } else {
            (1.0, mean_group_size)
        };
        let mean_gap_us = 1e6 * group_probability * requests_per_group / f64::from(self.rate);
        let mut remaining_count = self.get_ocr_request_count();
        let (mut now_us, mut image_count) = (0.0, 0);
        // A repeat must not precede its image, so it waits for the end of that image's window.
        let (mut window_ends, mut repeatable_count) = (VecDeque::new(), 0);
        loop {
            now_us -= mean_gap_us * (1.0 - random.random::<f64>()).ln();
            if remaining_count == 0 {
                return now_us + group_window_us;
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
            while let Some((_, count)) = window_ends.pop_front_if(|(end_us, _)| *end_us <= now_us) {
                repeatable_count = count;
            }
            if !random.random_bool(group_probability) {
                if repeatable_count > 0 {
                    emit_request(
                        now_us,
                        device,
                        sample_zipf_index(repeatable_count, random),
                        true,
                    );
                }
                continue;
            }
            for index in 0..random.random_range(1..=max_group_size) {
                let first_us = now_us + random.random::<f64>() * group_window_us;
                let camera = (device + index % camera_count) % device_count;
                emit_request(first_us, camera, image_count, false);
                if has_repeats && random.random_bool(BURST_PROBABILITY) {
                    for offset in 1..random.random_range(2..=MAX_BURST_SIZE) {
                        let at_us = first_us + random.random::<f64>() * BURST_WINDOW_US;
                        emit_request(at_us, (camera + offset) % device_count, image_count, true);
                    }
                }
                image_count += 1;
            }
            window_ends.push_back((now_us + group_window_us, image_count));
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
    use crate::bench::images::tests::FRAME_MIX;
    use crate::bench::topology::Node;

    const DEVICE_COUNT: u32 = 30_000;
    const PORT: Workload = Workload {
        name: WorkloadName::Port,
        seed: 7,
        rate: 5_000,
        duration: Duration::from_secs(60),
        longest_plan: LONGEST_PLAN,
        image_mix: FRAME_MIX,
    };

    /// 400 edge routers in two zones.
    fn build_topology() -> Topology {
        let edges = (0..400).map(|index| Node {
            zone: format!("zone-{}", index % 2),
            ..Node::default()
        });
        Topology {
            edges: edges.collect(),
            ..Topology::default()
        }
    }

    #[test]
    fn port_frames_is_half_first_seen_with_bursts_and_uneven_zones() {
        let workload = Workload {
            name: WorkloadName::PortFrames,
            ..PORT
        };
        let requests = workload.generate_requests(&build_topology(), DEVICE_COUNT, |_| true);
        assert_eq!(requests.len(), 300_000);
        assert!(requests[299_999].at_us <= 60_010_000);

        let attachment = build_topology().get_attachment(DEVICE_COUNT);
        let (mut images, mut zone_loads) = (HashMap::new(), [0; 2]);
        let mut counts_by_interval = [0_u32; 601];
        for request in &requests {
            let Input::Ocr(image) = request.input else {
                panic!("port-frames has no stack plans")
            };
            assert_eq!(request.is_repeat, images.insert(image, ()).is_some());
            zone_loads[attachment.get_edge(request.device) % 2] += 1;
            counts_by_interval[request.at_us as usize / 100_000] += u32::from(!request.is_repeat);
        }
        assert!(
            (147_000..153_000).contains(&images.len()),
            "{}",
            images.len()
        );
        assert!(
            (168_000..183_000).contains(&zone_loads[0]),
            "{zone_loads:?}"
        );
        // Independent arrivals with a mean of 250 would stay below 320.
        assert!(counts_by_interval.iter().any(|&count| count > 400));
    }

    #[test]
    fn port_has_the_documented_mix() {
        let requests = PORT.generate_requests(&build_topology(), DEVICE_COUNT, |_| true);
        assert_eq!(requests.len(), 300_000 + 60);
        assert!(requests.is_sorted_by_key(|request| request.at_us));

        let mut images = HashMap::new();
        let attachment = build_topology().get_attachment(DEVICE_COUNT);
        let mut edge_loads = [0; 400];
        let mut container_counts = Vec::new();
        let mut burst_copy_count = 0;
        for request in &requests {
            edge_loads[attachment.get_edge(request.device)] += 1;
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
        let requests = workload.generate_requests(&build_topology(), DEVICE_COUNT, |_| true);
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
        let mut expected = workload.generate_requests(&build_topology(), DEVICE_COUNT, |_| true);
        expected.retain(|request| request.device % 3 == 1);
        assert_eq!(
            workload.generate_requests(&build_topology(), DEVICE_COUNT, |device| device % 3 == 1),
            expected
        );
    }
}
