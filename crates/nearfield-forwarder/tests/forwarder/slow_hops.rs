//! A next hop that answers everything, but later than the others.

use crate::network::Network;
use crate::peers::*;

const STEP_MS: usize = 10;
const CALLS_PER_SECOND: usize = 1000 / STEP_MS;

/// One zone under a steady load of distinct calls.
struct Load {
    network: Network,
    zone: Zone,
    step: usize,
    /// Each job with the step in which it ends.
    running: Vec<(usize, Job)>,
}

impl Load {
    fn new(router_count: usize, compute_count: usize) -> Self {
        let (network, zone) = create_zone(router_count, compute_count);
        Self {
            network,
            zone,
            step: 0,
            running: Vec::new(),
        }
    }

    /// `get_runtime_ms` takes the indexes of a job's zone router and compute node. Returns the job
    /// counts of the first router and of the first node.
    fn run_seconds(
        &mut self,
        seconds: usize,
        mut get_runtime_ms: impl FnMut(usize, usize) -> usize,
    ) -> (usize, usize) {
        let Self {
            network,
            zone,
            step,
            running,
        } = self;
        let mut counts = (0, 0);
        for _ in 0..seconds * CALLS_PER_SECOND {
            network.send_call(zone.devices[0], &Call::new(*step));
            for job in network.take_jobs(&zone.computes) {
                let router = network
                    .list_faces(job.node)
                    .iter()
                    .position(|&face| face == job.face)
                    .unwrap();
                let node = zone
                    .computes
                    .iter()
                    .position(|&node| node == job.node)
                    .unwrap();
                counts.0 += usize::from(router == 0);
                counts.1 += usize::from(node == 0);
                running.push((*step + get_runtime_ms(router, node) / STEP_MS, job));
            }
            network.advance_ms(STEP_MS as u64);
            *step += 1;
            for (_, job) in running.extract_if(.., |(end, _)| end <= step) {
                network.send_result(&job);
            }
        }
        assert!(
            network
                .take_replies(zone.devices[0])
                .iter()
                .all(Result::is_ok)
        );
        counts
    }

    fn count_slow_next_hops(&self) -> u64 {
        let routers = self.zone.routers.iter().chain(&self.zone.edges);
        routers
            .map(|&router| self.network.get_statistics(router).slow_next_hops)
            .sum()
    }
}

fn slow_down_first(index: usize) -> usize {
    if index == 0 { 50 } else { 20 }
}

#[test]
fn slow_compute_node_is_avoided_until_it_recovers() {
    let mut load = Load::new(1, 4);
    load.run_seconds(5, |_, _| 20);
    let (_, job_count) = load.run_seconds(30, |_, node| slow_down_first(node));
    assert!(
        job_count < 30 * CALLS_PER_SECOND / 4 / 10,
        "{job_count} jobs"
    );
    load.run_seconds(16, |_, _| 20);
    let (_, job_count) = load.run_seconds(4, |_, _| 20);
    assert!(job_count > 4 * CALLS_PER_SECOND / 5, "{job_count} jobs");
}

#[test]
fn slow_zone_router_is_avoided_until_it_recovers() {
    let mut load = Load::new(2, 4);
    let (job_count, _) = load.run_seconds(30, |router, _| slow_down_first(router));
    assert!(
        job_count < 30 * CALLS_PER_SECOND / 2 / 10,
        "{job_count} jobs"
    );
    load.run_seconds(16, |_, _| 20);
    let (job_count, _) = load.run_seconds(4, |_, _| 20);
    assert!(job_count > 4 * CALLS_PER_SECOND / 3, "{job_count} jobs");
}

#[test]
fn slow_node_serves_when_no_other_can() {
    let mut load = Load::new(1, 2);
    load.run_seconds(10, |_, node| slow_down_first(node));
    assert_eq!(load.run_seconds(1, |_, _| 10).1, 0);
    load.network.disconnect_node(load.zone.computes[1]);
    assert_eq!(load.run_seconds(1, |_, _| 50).1, CALLS_PER_SECOND);
}

#[test]
fn shared_slowdown_marks_no_next_hop() {
    let mut load = Load::new(2, 2);
    load.run_seconds(5, |_, _| 20);
    load.run_seconds(10, |_, _| 60);
    assert_eq!(load.count_slow_next_hops(), 0);
}

#[test]
fn occasional_long_job_marks_no_next_hop() {
    let mut load = Load::new(2, 4);
    let mut runtimes = [20; 19].into_iter().chain([70]).cycle();
    load.run_seconds(60, |_, _| runtimes.next().unwrap());
    assert_eq!(load.count_slow_next_hops(), 0);
}
