//! The parameters of one run.
//!
//! Each seed enables only some kinds of fault. Rare states need many faults of few kinds, which a
//! uniform mix of all kinds almost never produces.

use std::time::Duration;

use nearfield_executor::ComputeSettings;
use nearfield_forwarder::Limits;
use nearfield_membership::ControlSettings;
use nearfield_replication::MessageKind;
use nearfield_wire::Shard;
use nearfield_wire::config::DEFAULT_SITE;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::fault_kind::FaultKind;
use crate::function::Retentions;
use crate::network::NetworkModel;

#[derive(Clone, Debug)]
pub struct Topology {
    pub zone_count: usize,
    pub zone_routers_per_zone: usize,
    pub edge_count: usize,
    pub compute_count: usize,
    /// Compute nodes that are absent at bootstrap and may join later.
    pub spare_count: usize,
    pub controller_count: usize,
    pub device_count: usize,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub topology: Topology,
    /// It divides the number of zones and that of controllers.
    pub site_count: usize,
    /// Every site has the functions with `scope = "site"`.
    pub has_site_functions: bool,
    /// The history lacks their sites, which the run must detect.
    pub drops_sites: bool,
    /// A witness node and the last controller are in a zone of their own.
    pub has_witness: bool,
    pub network: NetworkModel,
    pub max_sync_seconds: f64,
    /// Added to each commit of the controllers' log, which then batches more changes.
    pub extra_commit_delay: Duration,
    /// The longest time from an event to the batch that handles it.
    pub max_wake_up_seconds: f64,
    pub compute: ComputeSettings,
    pub control: ControlSettings,
    pub router_limits: Limits,
    /// Edge routers may forward straight to compute nodes.
    pub has_direct_links: bool,
    pub short_hash_mask: u32,
    /// How long requests and faults arrive.
    pub duration: Duration,
    pub identity_count: usize,
    pub fault_kinds: Vec<FaultKind>,
    pub fault_count: usize,
    /// How many more executions may lose two of the replicas that have granted them.
    pub grantor_loss_count: usize,
    /// Every request has its own blob, and bursts of calls are larger.
    pub has_contended_uploads: bool,
    /// The probability that a worker crashes, reports a transient error or never reads its request.
    pub worker_fault_probability: f64,
    /// A killed worker exits within one of these times.
    pub max_kill_seconds: Vec<f64>,
    /// Each node has one worker of the function that accepts batches.
    pub has_batches: bool,
    /// Each process waits for the disk the first time that it reads a key.
    pub has_cold_reads: bool,
    /// Devices pass results to further requests as references.
    pub has_pipelines: bool,
    /// A run that delivers more than this has a livelock.
    pub max_traffic_bytes: u64,
    /// The probability that a call is a lookup or a cancellation.
    pub query_probability: f64,
    /// Devices send `submit` in place of each detached call.
    pub submits_detached_calls: bool,
    /// If set, the nodes also have the function whose outcomes expire.
    pub retentions: Option<Retentions>,
    pub interleavings: Option<Interleavings>,
    /// Edge routers lose some of their replies, which the run must detect.
    pub drops_replies: bool,
    /// If false, even a busy reply fails the run.
    pub allows_failures: bool,
}

pub fn choose_value<T: Copy>(rng: &mut SmallRng, values: &[T]) -> T {
    *values.choose(rng).expect("`values` is not empty")
}

impl Scenario {
    /// Returns a scenario with default settings, and with neither requests nor faults.
    pub fn new(topology: Topology) -> Self {
        Self {
            topology,
            site_count: 1,
            has_site_functions: false,
            drops_sites: false,
            has_witness: false,
            network: NetworkModel::default(),
            max_sync_seconds: 0.002,
            extra_commit_delay: Duration::ZERO,
            max_wake_up_seconds: 0.000_3,
            compute: ComputeSettings::default(),
            control: ControlSettings::default(),
            router_limits: Limits {
                content_store_bytes: 1 << 16,
                ..Limits::default()
            },
            short_hash_mask: u32::MAX,
            duration: Duration::ZERO,
            identity_count: 0,
            fault_kinds: Vec::new(),
            fault_count: 0,
            grantor_loss_count: 0,
            has_contended_uploads: false,
            worker_fault_probability: 0.0,
            max_kill_seconds: vec![0.1, 0.1, 2.0],
            has_batches: false,
            has_direct_links: true,
            has_cold_reads: false,
            has_pipelines: false,
            max_traffic_bytes: u64::MAX,
            query_probability: 0.0,
            submits_detached_calls: false,
            retentions: None,
            interleavings: None,
            drops_replies: false,
            allows_failures: true,
        }
    }

    pub fn format_site(&self, site: usize) -> String {
        match self.site_count {
            1 => DEFAULT_SITE.into(),
            _ => format!("site-{site}"),
        }
    }

    pub fn generate_random(rng: &mut SmallRng) -> Self {
        let mut scenario = Self::new(Topology {
            zone_count: choose_value(rng, &[1, 2, 3, 3, 3, 4]),
            zone_routers_per_zone: choose_value(rng, &[1, 2, 2]),
            edge_count: rng.random_range(2..=4),
            compute_count: choose_value(rng, &[2, 3, 3, 3, 4, 4, 5, 6, 6, 7]),
            spare_count: rng.random_range(1..=2),
            controller_count: choose_value(rng, &[3, 3, 3, 5]),
            device_count: rng.random_range(2..=6),
        });
        scenario.network.max_latency_seconds = choose_value(rng, &[0.000_2, 0.002, 0.015]);
        if rng.random_ratio(1, 4) {
            // Behind a proxy, a connection outlives a long one-way loss.
            scenario.network.node_silence_timeout *= 15;
        }
        scenario.max_sync_seconds = choose_value(rng, &[0.000_5, 0.005, 0.04]);
        scenario.draw_settings(rng);
        scenario.worker_fault_probability = choose_value(rng, &[0.0, 0.0, 0.1, 0.5]);
        scenario.has_batches = rng.random();
        scenario.has_cold_reads = rng.random_ratio(1, 3);
        scenario.max_traffic_bytes = 2 << 30;
        if rng.random_ratio(1, 4) {
            scenario.has_direct_links = false;
        }
        scenario.query_probability = choose_value(rng, &[0.0, 0.0, 0.1, 0.3]);
        scenario.duration = Duration::from_secs(choose_value(rng, &[2, 5, 15, 40]));
        scenario.identity_count = choose_value(rng, &[2, 6, 20]);

        let kind_count = choose_value(
            rng,
            &[0, 1, 2, 2, 3, 3, 3, 4, 4, 6, 6, FaultKind::ALL.len()],
        );
        scenario.fault_kinds = FaultKind::ALL
            .choose_multiple(rng, kind_count)
            .copied()
            .collect();
        scenario.fault_count = if kind_count == 0 {
            0
        } else {
            choose_value(rng, &[1, 3, 6, 12, 24])
        };
        scenario
    }

    /// Small limits make a small workload reach the paths for full tables and queues.
    fn draw_settings(&mut self, rng: &mut SmallRng) {
        self.compute.slots = choose_value(rng, &[1, 2, 8]);
        self.compute.long_slots = choose_value(rng, &[1, 4]);
        self.control.copyset_width = choose_value(rng, &[2, 4, self.control.copyset_width]);
        self.control.repair_delay /= choose_value(rng, &[1, 12, 60]);
        self.router_limits.content_store_bytes = choose_value(rng, &[0, 0, 1 << 12, 1 << 20]);
        if rng.random_ratio(1, 8) {
            self.router_limits.max_pending_requests = 6;
            self.compute.max_pending_identities = 4;
        }
        if rng.random_ratio(1, 4) {
            self.short_hash_mask = 0;
        }
    }
}

/// The parameters and the state of the rounds.
#[derive(Clone, Debug)]
pub struct Interleavings {
    /// Every identity is in the copyset of this shard.
    pub shard: Shard,
    pub max_identities_per_round: usize,
    /// The entries of `FILTERED_KINDS` that this run uses.
    pub filtered_kinds: Vec<(MessageKind, f64, &'static [u64])>,
    /// The probability that a round loses the catch-up messages, which would repair most partial
    /// states within a second.
    pub catch_up_loss_probability: f64,
    pub long_probability: f64,
    /// Coordinators often lose the controllers, and so act on an old map.
    pub has_map_lag: bool,
    /// How many more calls the messages of this round may cause.
    pub reaction_count: usize,
}
