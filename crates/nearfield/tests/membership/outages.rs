//! Lasting losses of several hosts, after which the rest must keep serving without an operator.

use std::thread::sleep;

use anyhow::Result;
use nearfield_membership::LEASE_DURATION;
use nearfield_testkit::local::FaultAction::Kill;
use nearfield_testkit::local::harness::{OCR_FUNCTION, build_ocr_params, wait_until};

use crate::support::*;

#[test]
fn loss_of_a_zone_a_host_and_the_controllers_expires_no_other_lease() -> Result<()> {
    // Nodes `compute-{3z}` to `compute-{3z + 2}` are in zone `z`.
    let cluster = start_cluster(&["--compute-nodes=9"])?;
    let nodes = Vec::from_iter((0..9).map(|index| format!("compute-{index}")));
    apply_faults(&cluster, Kill, &["controller-0", "controller-1"])?;
    for node in &nodes[..4] {
        cluster.apply_fault(Kill, node)?;
    }
    sleep(3 * LEASE_DURATION);
    for node in &nodes[4..] {
        cluster.wait_until_ready(node)?;
    }
    let mut seed = 0;
    wait_until("a shard with two replicas runs a request", TIMEOUT, || {
        seed += 1;
        let params = build_ocr_params(seed, 1).to_string();
        Ok(cluster.call("edge-2", OCR_FUNCTION, &params)?.status == 200)
    })
}
