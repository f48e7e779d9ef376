//! Contended requests under random faults. `CLAIMS_SEEDS=START..END` selects the seeds.

use std::time::Duration;

use nearfield_membership::Operation;
use nearfield_replication::{Event, FailureReason, Settings};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::harness::{Call, Cluster};

fn inject_fault(cluster: &mut Cluster) {
    let [node, peer] = [(); 2].map(|()| cluster.random.random_range(0..cluster.nodes.len()));
    match cluster.random.random_range(0..24) {
        0 => cluster.restart_node(node),
        1 => {
            let surviving_write_count = cluster.random.random_range(0..8);
            cluster.cut_power(node, surviving_write_count);
        }
        2 => cluster.nodes[node].is_paused = true,
        3 => cluster.nodes[node].is_sync_stalled = true,
        4 => cluster.set_isolated(node, true),
        5 | 6 => _ = cluster.network.blocked_links.insert((node, peer)),
        7..=9 => cluster.network.close_connections(node),
        10 if cluster.nodes.len() > 3 => {
            _ = cluster.submit_operation(Operation::Drain {
                node: node.to_string(),
            })
        }
        _ => heal_node(cluster, node),
    }
}

fn heal_node(cluster: &mut Cluster, node: usize) {
    cluster.nodes[node].is_paused = false;
    cluster.nodes[node].is_sync_stalled = false;
    cluster.set_isolated(node, false);
    cluster.start_node(node);
}

fn run_seed(seed: u64) {
    let node_count = [2, 3, 4, 6][seed as usize % 4];
    let mut cluster = Cluster::start_with_settings(
        node_count,
        Settings {
            hedge_delay: Duration::from_millis(seed / 4 % 4 * 2),
        },
        seed,
    );
    cluster.delay_probability = cluster.random.random_range(0.0..0.8);
    let request_count = 200;
    for step in 0..request_count * 10 {
        let random = &mut cluster.random;
        let (node, request) = (
            random.random_range(0..node_count),
            (step / 10_u32).saturating_sub(random.random_range(0..4_u32).pow(3)),
        );
        let call = if random.random_bool(0.8) {
            Call::Claim
        } else {
            Call::Lookup
        };
        cluster.function.runtime =
            Duration::from_millis(*[0, 5, 20, 20, 1000].choose(random).unwrap());
        cluster.function.result_bytes = *[None, Some(40), Some(40), Some(40), Some(150_000)]
            .choose(random)
            .unwrap();
        if random.random_bool(0.04) {
            inject_fault(&mut cluster);
        }
        cluster.start_call(call, node, request);
        cluster.run_for_millis(2);
    }

    // Draining nodes exit later, and are started again.
    for _ in 0..8 {
        (0..node_count).for_each(|node| heal_node(&mut cluster, node));
        cluster.run_for_millis(1000);
    }
    cluster.wait_until_replicated();
    cluster.wait_until_idle();
    cluster.function = Default::default();
    for request in 0..request_count {
        let was_saved = cluster.history.outcomes.contains_key(&request);
        match cluster.run_call(Call::Claim, 0, request) {
            Event::Saved { .. } => {}
            Event::Failed {
                reason: FailureReason::Exhausted,
                ..
            } if !was_saved => {}
            event => panic!("request {request} ended with {event:?} after healing"),
        }
    }
}

#[test]
fn random_faults_never_cause_a_second_run_or_outcome() {
    let seeds = std::env::var("CLAIMS_SEEDS").unwrap_or("0..24".into());
    let (start, end) = seeds
        .split_once("..")
        .expect("CLAIMS_SEEDS has the form START..END");
    let seeds = start.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed_seeds: Vec<u64> = seeds
        .filter(|seed| std::panic::catch_unwind(|| run_seed(*seed)).is_err())
        .collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}
