//! Overlapping random faults on nodes of every role.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{self, Heal, Isolate, Kill, Pause, Restart, Resume};
use nearfield_wire::Role;
use rand::prelude::*;

use crate::cluster::{start_cluster, wait_until_idle};
use crate::load::Load;
use crate::measurement::{record_time, select_scale};

const MAX_CONCURRENT_FAULTS: usize = 4;
/// These lie on both sides of the probe timeout, the progress timeout and the lease.
const FAULT_DURATIONS_MS: [u64; 7] = [0, 100, 400, 1500, 4000, 9000, 12_000];

#[test]
#[ignore = "waits for several leases to expire"]
fn random_faults_break_no_promise_and_the_cluster_recovers() -> Result<()> {
    let seed = std::env::var("NEARFIELD_FAULT_SEED").map_or(Ok(1), |text| text.parse())?;
    let mut random = StdRng::seed_from_u64(seed);
    let duration_s = select_scale(20, 90);
    let cluster = start_cluster(&["--edge-routers", "6"])?;
    let mut targets = cluster.load_inventory()?.nodes;
    // Listing the compute nodes three times gives them over half of the faults.
    targets.extend(
        [
            cluster.list_nodes(Role::Compute)?,
            cluster.list_nodes(Role::Compute)?,
        ]
        .concat(),
    );
    let saved = Load::start_distinct(&cluster, 1, 300, seed)?.check_promises()?;
    let load = Load::start_port(&cluster, duration_s)?;

    let end = Instant::now() + Duration::from_secs(duration_s);
    let mut pending_repairs: Vec<(Instant, FaultAction, &str)> = Vec::new();
    let mut fault_count = 0;
    while Instant::now() < end || !pending_repairs.is_empty() {
        sleep(Duration::from_millis(random.random_range(0..400)));
        let now = Instant::now();
        for (_, repair, node) in pending_repairs.extract_if(.., |(time, ..)| *time <= now) {
            println!("{:.1?} before the end: {repair:?} {node}", end - now);
            cluster.apply_fault(repair, node)?;
        }
        let node = targets.choose(&mut random).unwrap().name.as_str();
        let (fault, repair) = *[(Kill, Restart), (Pause, Resume), (Isolate, Heal)]
            .choose(&mut random)
            .unwrap();
        let duration = Duration::from_millis(*FAULT_DURATIONS_MS.choose(&mut random).unwrap());
        if now < end
            && pending_repairs.len() < MAX_CONCURRENT_FAULTS
            && pending_repairs.iter().all(|(.., faulty)| *faulty != node)
        {
            println!("{:.1?} before the end: {fault:?} {node}", end - now);
            cluster.apply_fault(fault, node)?;
            pending_repairs.push((end.min(now + duration), repair, node));
            fault_count += 1;
        }
    }

    wait_until_idle(&cluster)?;
    let recovery_time = end.elapsed();
    let requests = load.check_promises()?;
    Load::start_distinct(&cluster, 1, 300, seed)?
        .check_promises()?
        .expect_same_results(&saved);
    Load::start_distinct(&cluster, 1, 300, !seed)?
        .check_promises()?
        .expect_only_results();
    let description = format!(
        "seed {seed}, {fault_count} faults, {:?} of {} requests; recovery",
        requests.count_errors(),
        requests.0.len()
    );
    record_time(&description, recovery_time, 15_000);
    Ok(())
}
