//! The edge router's window on new work.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::link::CANNOT_SERVE;
use nearfield_wire::{ErrorCode, InterestFlags, Peer, Priority, Time, compute_sha256};

use crate::blobs::{Download, create_content};
use crate::direct::create_direct_zone;
use crate::network::{Network, NodeId};
use crate::peers::*;

/// An edge router with one compute node, whose event loop serves `capacity` Interests a second.
struct Load {
    network: Network,
    zone: Zone,
    devices: Vec<NodeId>,
    capacity: u64,
    /// Added to every result, as by a slow link.
    latency: Duration,
    /// The node refuses an Interest at once if this many are waiting.
    max_backlog: usize,
    /// Changes the call of the device with an index.
    customize_call: fn(usize, &mut Call),
    backlog: VecDeque<Job>,
    finished: VecDeque<(Time, Job)>,
    call_count: usize,
    step: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    /// For each device.
    result_counts: Vec<u64>,
    failure_counts: Vec<u64>,
    refusal_count: u64,
    max_backlog: u64,
    /// Counts only the Interests that carry inputs.
    max_attached_backlog: usize,
}

impl Load {
    fn new(device_count: usize, capacity: u64) -> Self {
        let (mut network, zone) = create_direct_zone(1, |_| {});
        let devices = (0..device_count)
            .map(|index| network.add_peer(Peer::new_device(index.to_string()), &zone.edges[..1]))
            .collect();
        Self {
            network,
            zone,
            devices,
            capacity,
            latency: Duration::from_millis(20),
            max_backlog: usize::MAX,
            customize_call: |_, _| {},
            backlog: VecDeque::new(),
            finished: VecDeque::new(),
            call_count: 0,
            step: 0,
        }
    }

    /// Each device sends its element of `rates` per second, with a deadline of 2 s.
    fn run_seconds(&mut self, seconds: u64, rates: &[u64]) -> Outcome {
        let count_events = |step: u64, rate: u64| (step + 1) * rate / 1000 - step * rate / 1000;
        let mut outcome = Outcome::default();
        let network = &mut self.network;
        for _ in 0..seconds * 1000 {
            for (index, (&device, &rate)) in self.devices.iter().zip(rates).enumerate() {
                for _ in 0..count_events(self.step + 37 * index as u64, rate) {
                    let mut call = Call {
                        lifetime_ms: 2000,
                        ..Call::new(self.call_count)
                    };
                    self.call_count += 1;
                    (self.customize_call)(index, &mut call);
                    network.send_call(device, &call);
                }
            }
            for job in network.take_jobs(&self.zone.computes) {
                if job.flags.contains(InterestFlags::NO_NEW_WORK) || job.lifetime_ms < 10 {
                    network.send_refusal(&job, ErrorCode::Busy, Some(10));
                } else if self.backlog.len() >= self.max_backlog {
                    outcome.refusal_count += 1;
                    network.send_refusal(&job, ErrorCode::Busy, Some(1000));
                } else {
                    self.backlog.push_back(job);
                }
            }
            for _ in 0..count_events(self.step, self.capacity) {
                let end = network.now + self.latency;
                (self.finished).extend(self.backlog.pop_front().map(|job| (end, job)));
            }
            while let Some((_, job)) = self.finished.pop_front_if(|(end, _)| *end <= network.now) {
                network.send_result(&job);
            }
            outcome.max_backlog = outcome.max_backlog.max(self.backlog.len() as u64);
            let attached = (self.backlog.iter()).filter(|job| !job.attachments.is_empty());
            outcome.max_attached_backlog = outcome.max_attached_backlog.max(attached.count());
            network.advance_ms(1);
            self.step += 1;
        }
        for &device in &self.devices {
            let replies = network.take_replies(device);
            let result_count = replies.iter().flatten().count();
            outcome.result_counts.push(result_count as u64);
            (outcome.failure_counts).push((replies.len() - result_count) as u64);
        }
        outcome
    }
}

fn check_overload(capacity: u64, rates: &[u64], min_percent: u64) {
    let mut load = Load::new(rates.len(), capacity);
    load.run_seconds(1, &[5]);
    load.run_seconds(4, rates);
    let outcome = load.run_seconds(6, rates);
    let result_count: u64 = outcome.result_counts.iter().sum();
    assert!(
        result_count >= 6 * capacity * min_percent / 100,
        "goodput is below {min_percent}% of the capacity: {outcome:?}"
    );
    assert!(outcome.max_backlog <= 12 + capacity / 4, "{outcome:?}");
}

#[test]
fn overload_keeps_the_capacity_in_use_and_the_backlog_short() {
    for rates in [&[1500][..], &[3000], &[30; 100]] {
        check_overload(1000, rates, 95);
    }
}

#[test]
fn overload_keeps_a_small_capacity_in_use() {
    check_overload(14, &[2; 10], 95);
}

#[test]
fn flooding_device_is_the_only_one_refused() {
    let (mut load, rates) = (Load::new(3, 1000), [5000, 20, 200]);
    load.run_seconds(4, &rates);
    assert_eq!(load.run_seconds(4, &rates).failure_counts[1..], [0, 0]);
}

#[test]
fn light_device_is_served_while_a_flood_keeps_every_result_late() {
    let mut load = Load::new(2, 1000);
    load.run_seconds(1, &[0, 20]);
    load.latency = Duration::from_millis(400);
    let outcome = load.run_seconds(6, &[3000, 20]);
    assert!(outcome.failure_counts[0] > 10_000, "{outcome:?}");
    assert_eq!(outcome.failure_counts[1], 0);
}

#[test]
fn low_priority_is_refused_first() {
    let (mut load, rates) = (Load::new(2, 1000), [700, 700]);
    load.customize_call = |index, call| {
        call.options.priority = [Priority::Normal, Priority::Low][index];
    };
    load.run_seconds(3, &rates);
    let outcome = load.run_seconds(4, &rates);
    assert!(outcome.failure_counts[0] < 4 * 700 / 100, "{outcome:?}");
    load.run_seconds(2, &[0, 1500]);
    let outcome = load.run_seconds(4, &[0, 1500]);
    assert!(outcome.result_counts[1] >= 3800, "{outcome:?}");
}

#[test]
fn load_within_the_capacity_is_not_refused_on_a_slow_path_or_after_a_pause() {
    let mut load = Load::new(1, 1000);
    load.latency = Duration::from_millis(400);
    assert_eq!(load.run_seconds(3, &[950]).failure_counts, [0]);
    load.latency = Duration::from_millis(20);
    load.run_seconds(1, &[300]);
    load.network.advance_ms(400);
    assert_eq!(load.run_seconds(3, &[300]).failure_counts, [0]);
}

#[test]
fn stall_of_a_compute_node_sheds_no_request() {
    for stall_seconds in [1, 2] {
        let (mut load, rates) = (Load::new(10, 1000), [20; 10]);
        load.run_seconds(1, &rates);
        load.capacity = 0;
        load.run_seconds(stall_seconds, &rates);
        load.capacity = 1000;
        load.run_seconds(2, &rates);
        assert_eq!(load.network.get_statistics(load.zone.edges[0]).shed, 0);
    }
}

#[test]
fn path_that_becomes_slow_is_no_backlog() {
    let mut load = Load::new(10, 1000);
    load.run_seconds(1, &[10; 10]);
    load.latency = Duration::from_millis(400);
    assert_eq!(load.run_seconds(9, &[10; 10]).failure_counts, [0; 10]);
}

#[test]
fn limit_ends_on_a_path_that_has_become_slow_during_an_overload() {
    let mut load = Load::new(10, 1000);
    load.run_seconds(3, &[150; 10]);
    load.latency = Duration::from_millis(400);
    load.run_seconds(12, &[10; 10]);
    assert_eq!(load.run_seconds(3, &[10; 10]).failure_counts, [0; 10]);
}

#[test]
fn requests_that_a_responsive_node_cannot_finish_do_not_close_the_window() {
    let (mut network, zone) = create_direct_zone(1, |_| {});
    for id in 0..300 {
        network.advance_ms(20);
        let job = network.start_job(&zone, &Call::new(id));
        assert!(!job.flags.contains(InterestFlags::NO_NEW_WORK));
    }
}

#[test]
fn waits_in_sockets_close_the_window_unless_other_frames_are_read_promptly() {
    for (other_delay_ms, is_shed) in [(400, true), (0, false)] {
        let (mut network, zone) = create_direct_zone(1, |_| {});
        for id in 0..200 {
            network.advance_ms(5);
            let delay_ms = if id % 10 == 0 { other_delay_ms } else { 400 };
            network.out.read_delay = Duration::from_millis(delay_ms);
            let call = Call {
                lifetime_ms: 2000,
                ..Call::new(id)
            };
            network.start_job(&zone, &call);
        }
        assert_eq!(network.get_statistics(zone.edges[0]).shed > 0, is_shed);
    }
}

#[test]
fn silent_next_hops_get_few_inputs_and_no_refusal_follows() {
    let (mut load, rates) = (Load::new(10, 100), [2; 10]);
    load.customize_call = |_, call| {
        let blob = create_content(200);
        call.attachments = vec![(compute_sha256(&blob), blob)];
    };
    load.run_seconds(1, &rates);
    load.network.set_paused(load.zone.computes[0], true);
    load.network.set_paused(load.zone.routers[0], true);
    load.run_seconds(3, &rates);
    load.network.set_paused(load.zone.computes[0], false);
    load.network.set_paused(load.zone.routers[0], false);
    let outcome = load.run_seconds(1, &rates);
    assert!(outcome.max_attached_backlog <= 60 / 3, "{outcome:?}");
    // The other Interests arrive without their inputs, and none arrives twice.
    assert!(outcome.max_backlog <= 60, "{outcome:?}");
    assert_eq!(load.run_seconds(2, &rates).failure_counts, [0; 10]);
}

#[test]
fn window_opens_after_an_overload_although_long_runs_fill_it() {
    let (mut network, zone) = create_direct_zone(1, |_| {});
    let long_jobs = Vec::from_iter((1000..1010).map(|id| {
        let call = Call {
            lifetime_ms: 60_000,
            ..Call::new(id)
        };
        network.start_job(&zone, &call)
    }));
    let (mut last_shed_ms, mut pending_jobs) = (None, Vec::new());
    for (id, elapsed_ms) in (0..10_000).step_by(50).enumerate() {
        network.advance_ms(50);
        let is_overloaded = (100..1000).contains(&elapsed_ms);
        network.out.read_delay = Duration::from_millis(if is_overloaded { 400 } else { 0 });
        (long_jobs.iter()).for_each(|job| network.send_progress(job, 0));
        let call = Call {
            lifetime_ms: 2000,
            ..Call::new(id)
        };
        let job = network.start_job(&zone, &call);
        if job.flags.contains(InterestFlags::NO_NEW_WORK) {
            last_shed_ms = Some(elapsed_ms);
            network.send_refusal(&job, ErrorCode::Busy, Some(10));
        } else {
            pending_jobs.push(job);
        }
        if !is_overloaded {
            (pending_jobs.drain(..)).for_each(|job| network.send_result(&job));
        }
    }
    assert!(matches!(last_shed_ms, Some(..5000)), "{last_shed_ms:?}");
}

#[test]
fn refusals_close_the_window_only_for_the_same_device_and_a_similar_deadline() {
    let mut load = Load::new(2, 1000);
    load.max_backlog = 80;
    load.run_seconds(2, &[3000]);
    let outcome = load.run_seconds(3, &[3000]);
    assert!(outcome.result_counts[0] >= 2850, "{outcome:?}");
    assert!(outcome.refusal_count <= 3000 / 4, "{outcome:?}");
    for id in 0..500 {
        let calls = [(0, 120_000), (1, 2000)].map(|(index, lifetime_ms)| {
            let call = Call::new(1_000_000 + 2 * id + index);
            (
                load.devices[index],
                Call {
                    lifetime_ms,
                    ..call
                },
            )
        });
        for (device, call) in calls {
            load.network.send_call(device, &call);
            let job = expect_one(load.network.take_jobs(&load.zone.computes));
            assert!(!job.flags.contains(InterestFlags::NO_NEW_WORK));
        }
    }
}

#[test]
fn busy_replies_relayed_by_a_zone_router_do_not_close_the_window() {
    let (mut network, zone) = create_direct_zone(1, |_| {});
    for id in 0..200 {
        network.advance_ms(10);
        // The entries that stay pending exceed the lowest limit.
        network.start_job(&zone, &Call::new(2 * id));
        let direct_job = network.start_job(&zone, &Call::new(2 * id + 1));
        assert!(!direct_job.flags.contains(InterestFlags::NO_NEW_WORK));
        network.send_refusal(&direct_job, ErrorCode::Busy, Some(CANNOT_SERVE));
        let relayed_job = expect_one(network.take_jobs(&zone.computes));
        assert_ne!(relayed_job.face, direct_job.face);
        network.send_refusal(&relayed_job, ErrorCode::Busy, Some(CANNOT_SERVE));
        network.assert_failure(zone.devices[0], ErrorCode::Busy);
    }
    assert_eq!(network.get_statistics(zone.edges[0]).shed, 0);
}

#[test]
fn impossible_deadlines_of_one_device_do_not_close_the_window() {
    let mut load = Load::new(2, 1000);
    load.customize_call = |index, call| call.lifetime_ms = [5, 2000][index];
    assert_eq!(load.run_seconds(3, &[900, 900]).failure_counts[1], 0);
    assert_eq!(load.network.get_statistics(load.zone.edges[0]).shed, 0);
}

#[test]
fn shed_request_travels_without_its_inputs_and_still_gets_a_saved_result() {
    let mut load = Load::new(1, 100);
    load.run_seconds(2, &[500]);
    let Load {
        mut network, zone, ..
    } = load;
    let blob = create_content(200);
    let jobs = Vec::from_iter((1_000_000..1_000_400).map(|id| {
        let call = Call {
            attachments: vec![(compute_sha256(&blob), blob.clone())],
            ..Call::new(id)
        };
        network.start_job(&zone, &call)
    }));
    let last = &jobs[399];
    assert!(last.flags.contains(InterestFlags::NO_NEW_WORK) && last.attachments.is_empty());
    network.send_result(last);
    network.assert_result(zone.devices[0], 1_000_399);

    // A new caller is admitted until it exceeds its share.
    for id in 2_000_000..2_000_400 {
        let blobs = std::slice::from_ref(&blob);
        network.submit_local(zone.edges[0], &encode_params(id), blobs);
    }
    let job = network.take_jobs(&zone.computes).pop().unwrap();
    assert!(job.flags.contains(InterestFlags::NO_NEW_WORK) && job.attachments.is_empty());
    let mut download = Download::start(&mut network, job.node, (job.face, job.token), &blob);
    assert!(download.wait_for_result(&mut network, |_| {}) == Ok(blob));
    let job = network.start_job(&zone, &Call::new_long(1));
    assert!(!job.flags.contains(InterestFlags::NO_NEW_WORK));
}

#[test]
fn growing_backlog_of_segments_starts_a_limit_although_results_are_prompt() {
    let mut load = Load::new(1, 1000);
    let mut count_failures = |bulk_delay_ms| {
        load.network.out.bulk_delay = Duration::from_millis(bulk_delay_ms);
        load.run_seconds(1, &[500]).failure_counts[0]
    };
    assert_eq!([0, 90, 150, 150].map(&mut count_failures), [0; 4]);
    assert!(count_failures(400) > 0);
    assert_eq!([0, 0, 0].map(&mut count_failures)[2], 0);
}

#[test]
fn pulled_input_weighs_as_much_as_an_attached_one() {
    let count_admitted_calls = |pulled_bytes| {
        let mut load = Load::new(1, 1000);
        load.run_seconds(4, &[1500]);
        let (mut network, zone) = (load.network, load.zone);
        let finished_jobs = load.finished.into_iter().map(|(_, job)| job);
        (finished_jobs.chain(load.backlog)).for_each(|job| network.send_result(&job));
        let (job, blob) = (
            network.start_job(&zone, &Call::new(1_000_000)),
            create_content(pulled_bytes),
        );
        Download::start(&mut network, job.node, (job.face, job.token), &blob);
        assert!(network.serve_content(zone.devices[0], Some(&blob)) > 0);
        let jobs = (1_000_001..).map(|id| network.start_job(&zone, &Call::new(id)));
        jobs.take_while(|job| !job.flags.contains(InterestFlags::NO_NEW_WORK))
            .count()
    };
    assert_eq!(
        count_admitted_calls(1000) - count_admitted_calls(2 << 20),
        16
    );
}

#[test]
fn refusals_for_a_full_link_start_a_limit() {
    let (mut network, zone) = create_direct_zone(1, |_| {});
    for &node in zone.computes.iter().chain(&zone.routers) {
        network.set_paused(node, true);
    }
    let (devices, blob) = (network.add_devices(&zone, 10), create_content(250_000));
    for id in 0..600_usize {
        let digest = compute_sha256(&id.to_le_bytes());
        let call = Call {
            attachments: vec![(digest, blob.clone())],
            ..Call::new(id)
        };
        // The devices with even indexes use the first edge router.
        network.send_call(devices[2 * id % devices.len()], &call);
        network.advance_ms(u64::from(id >= 300));
    }
    let statistics = network.get_statistics(zone.edges[0]);
    assert!(statistics.shed > 0, "{statistics:?}");
}
