//! A next hop that keeps answering, but reads its Interests late.

use nearfield_wire::ErrorCode;

use crate::network::Network;
use crate::peers::*;

const STEP_MS: u64 = 10;
const STEPS_PER_PERIOD: usize = 30;

/// Runs 300 ms periods of load. In a slow one, the zone's first compute node answers old Interests
/// and reads new ones only at the end. Returns whether each period had a busy reply.
fn run_periods(
    network: &mut Network,
    zone: &Zone,
    calls_per_step: usize,
    slow_periods: [bool; 3],
) -> [bool; 3] {
    let (device, node) = (zone.devices[0], zone.computes[0]);
    let mut calls = (0..).map(Call::new);
    calls
        .by_ref()
        .take(300)
        .for_each(|call| network.send_call(device, &call));
    let mut old_jobs = network.take_jobs(&[node]);
    network.advance_ms(100);
    calls
        .by_ref()
        .take(10)
        .for_each(|call| network.send_call(device, &call));
    slow_periods.map(|is_slow| {
        network.set_paused(node, is_slow);
        for _ in 0..STEPS_PER_PERIOD {
            network.advance_ms(STEP_MS);
            network.send_result(&old_jobs.pop().unwrap());
            calls
                .by_ref()
                .take(calls_per_step)
                .for_each(|call| network.send_call(device, &call));
        }
        network.set_paused(node, false);
        network.take_replies(device).contains(&Err(ErrorCode::Busy))
    })
}

#[test]
fn lasting_backlog_is_refused_until_the_next_hop_catches_up() {
    let (mut network, zone) = create_zone(1, 1);
    assert_eq!(
        run_periods(&mut network, &zone, 4, [true, true, false]),
        [false, true, false]
    );
}

#[test]
fn slow_link_with_little_load_is_not_congested() {
    let (mut network, zone) = create_zone(1, 1);
    assert_eq!(run_periods(&mut network, &zone, 1, [true; 3]), [false; 3]);
}

#[test]
fn congested_node_is_avoided_while_another_can_take_the_load() {
    let (mut network, zone) = create_zone(1, 2);
    assert_eq!(run_periods(&mut network, &zone, 12, [true; 3]), [false; 3]);
    let job_count = network.take_jobs(&zone.computes[..1]).len();
    assert!(job_count < 12 * STEPS_PER_PERIOD, "{job_count} jobs");
}
