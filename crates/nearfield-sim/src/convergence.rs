//! The phases of a run, and the state that the cluster must reach after its faults have healed.

use std::time::Duration;

use nearfield_membership::{Incarnation, NodeState, Operation};
use nearfield_wire::{Key, Shard};

use crate::host::HostId;
use crate::process::Process;
use crate::simulation::Simulation;
use crate::test_request::Call;
use crate::trace::trace;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Exceeds the longest fault, the lease and the repair delay together.
const PHASE_TIMEOUT: Duration = Duration::from_secs(240);
/// Covers a retransmission, a redial and a probe.
const RECONNECTION_TIME: Duration = Duration::from_secs(3);

/// `Err` describes the first thing that is not yet as required.
type Condition = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

impl Simulation {
    pub fn run_scenario(&mut self) {
        self.start_cluster();
        self.wait_until("the cluster starts", Self::check_membership);
        self.run_for(POLL_INTERVAL);
        self.schedule_workload();
        self.schedule_faults();
        self.run_for(self.scenario.duration);
        self.wait_for_recovery();
        self.verify_final_state();
        self.check_uploads();
    }

    pub fn wait_for_recovery(&mut self) {
        while self.faults.unfinished_count > 0 {
            self.run_for(POLL_INTERVAL);
        }
        self.wait_until("half-open connections time out", |simulation| {
            require!(!simulation.network.has_half_open_link(), "one remains");
            Ok(())
        });
        self.run_for(RECONNECTION_TIME);
        for site in 0..self.scenario.site_count {
            self.schedule_callback(PHASE_TIMEOUT / 2, move |simulation| {
                simulation.confirm_unprovable_deaths(site)
            });
        }
        self.wait_until("the cluster recovers", |simulation| {
            simulation
                .check_idle()
                .and_then(|()| simulation.check_membership())
        });
    }

    /// Lost nodes that are most of their group could be renewing each other's leases. Only an
    /// operator can declare them dead.
    fn confirm_unprovable_deaths(&mut self, site: usize) {
        let map = self.consensus[site].get_map();
        let is_evicting = |member: &Incarnation| !map.is_live(*member) && !map.is_dead(*member);
        let unprovable = map.iter_records().filter(|record| {
            is_evicting(&record.incarnation)
                && record.witness_sets.iter().any(|set| {
                    let members = set.members.iter().copied();
                    2 * members.filter(is_evicting).count() > set.members.len().max(2)
                })
        });
        let nodes =
            Vec::from_iter(unprovable.map(|record| map[record.incarnation.node].name.clone()));
        for node in nodes {
            self.recorder.coverage.increment("operator", "confirm-dead");
            self.submit_site_operation(site, Operation::ConfirmDead { node });
        }
    }

    /// Requests every identity once more, and checks the tables and the whole history.
    pub fn verify_final_state(&mut self) {
        self.replace_lost_references();
        self.faults.exit_count_at_recovery = Some(self.recorder.history.exits.len());
        self.clear_deleted_results();
        for test_request_index in 0..self.workload.test_requests.len() {
            let remaining_retries =
                if self.may_be_in_doubt(self.workload.test_requests[test_request_index].key) {
                    3
                } else {
                    u32::MAX
                };
            let delay = self.timeline.draw_duration(0.0..=0.2);
            self.schedule_call(
                Call {
                    remaining_retries,
                    is_final: true,
                    ..Call::new(test_request_index)
                },
                delay,
            );
        }
        self.wait_until("every identity is answered", Self::check_final_replies);
        self.wait_until("every table is empty", |simulation| {
            simulation
                .check_idle()
                .and_then(|()| simulation.check_membership())
        });
        self.wait_until("every outcome is replicated", Self::check_replication);

        // A reply of another site's edge router may still be on its way to the device.
        self.run_for(2 * self.scenario.network.site_latency);
        self.check_edge_replies();
        self.check_cancellation_effects();
        self.check_promises();
    }

    pub fn wait_until(&mut self, description: &str, check_condition: impl Fn(&Self) -> Condition) {
        let deadline = self.timeline.now + PHASE_TIMEOUT;
        while let Err(error) = check_condition(self) {
            assert!(
                self.timeline.now < deadline,
                "timed out waiting until {description}: {error}"
            );
            self.run_for(POLL_INTERVAL);
        }
        trace!(self, "phase ends: {description}");
    }

    pub fn list_replicas(&self, shard: Shard) -> Vec<HostId> {
        let map = self.consensus.get_map();
        let members = &map.get_shard_copyset(shard).current.members;
        members
            .iter()
            .map(|member| self.network.resolve_address(&map[member.node].address))
            .collect()
    }

    /// Whether `node remove` has finished, after which the operator stops starting the node.
    pub fn is_removed(&self, host: HostId) -> bool {
        let map = self.consensus.get_map();
        map.find_node(&self.peers[host].name)
            .is_some_and(|node| match node.state {
                NodeState::Member => false,
                NodeState::Removed => map.count_shards(|copyset| copyset.depends_on(node.id)) == 0,
                NodeState::ForceRemoved => true,
            })
    }

    /// Whether the only copies of the outcome of `key` may be on disks that have not returned.
    pub fn may_be_in_doubt(&self, key: Key) -> bool {
        !self
            .consensus
            .get_map()
            .get_shard_copyset(key.get_shard())
            .missing_disks
            .is_empty()
    }

    /// Requires that every member is ready and that every shard has all its replicas.
    pub fn check_membership(&self) -> Condition {
        (0..self.scenario.site_count).try_for_each(|site| self.check_site_membership(site))
    }

    fn check_site_membership(&self, site: usize) -> Condition {
        require!(
            self.consensus[site].has_latest_map(),
            "the controllers have an old map"
        );
        let map = self.consensus[site].get_map();
        for node in map.get_nodes() {
            let host = &self.hosts[self.network.resolve_address(&node.address)];
            if node.state != NodeState::Member {
                require!(
                    node.records.is_empty(),
                    "{} is removed but not dead",
                    node.name
                );
                continue;
            }
            let process = host
                .get_compute_process()
                .ok_or_else(|| format!("{} is down", node.name))?;
            if let Some(reason) = process
                .node
                .find_not_ready_reason(host.clock.to_local_time(self.timeline.now))
            {
                return Err(format!("{} is not ready: {reason}", node.name));
            }
            let is_current =
                process.node.get_agent().get_incarnation() == node.get_live_incarnation();
            require!(
                is_current && node.is_active() && node.records.len() == 1,
                "the map has {node:?}"
            );
        }
        for copyset in map.get_copysets() {
            let is_complete = map.count_live_members(copyset) == copyset.current.members.len();
            require!(
                is_complete && copyset.next.is_none(),
                "the map has {copyset:?}"
            );
        }
        Ok(())
    }

    fn check_idle(&self) -> Condition {
        require!(
            self.workload.unfinished_count == 0,
            "{} calls have no reply",
            self.workload.unfinished_count
        );
        for (host, peer) in self.hosts.iter().zip(&self.peers) {
            require!(
                host.process.is_some() || peer.role.is_member(),
                "{} is down",
                peer.name
            );
            for (table, size) in host.process.iter().flat_map(list_table_sizes) {
                require!(size == 0, "{} has {table}: {size}", peer.name);
            }
        }
        Ok(())
    }

    fn check_final_replies(&self) -> Condition {
        for test_request in &self.workload.test_requests {
            match &test_request.final_reply {
                None => return Err(format!("{:?} is pending", test_request.key)),
                Some(Err(failure)) => require!(
                    self.may_be_in_doubt(test_request.key),
                    "{:?} fails with {failure}",
                    test_request.key
                ),
                Some(Ok(())) => {}
            }
        }
        Ok(())
    }

    fn check_replication(&self) -> Condition {
        for test_request in self.workload.test_requests.iter().filter(|test_request| {
            test_request.is_saved && test_request.final_reply == Some(Ok(()))
        }) {
            for host in self.list_replicas(test_request.key.get_shard()) {
                require!(
                    self.hosts[host].disk.has_outcome(&test_request.key),
                    "{} lacks {:?}",
                    self.peers[host].name,
                    test_request.key
                );
            }
        }
        Ok(())
    }
}

/// Lists the size of everything in `process` that must be empty in an idle, healthy cluster.
fn list_table_sizes(process: &Process) -> Vec<(&'static str, u64)> {
    match process {
        Process::Device(device) => vec![("pending calls", device.get_pending_count() as u64)],
        Process::Router(router) => {
            let statistics = router.get_statistics();
            vec![
                ("PIT entries", statistics.pit_entries),
                ("waiters", statistics.waiters),
                ("pending bytes", statistics.pending_bytes),
                ("transfer bytes", statistics.transfer_bytes),
                ("blob relays", statistics.blob_relays),
                ("suspected next hops", statistics.suspected_next_hops),
                ("identity mismatches", statistics.identity_mismatches),
                ("invalid frames", statistics.invalid_frames),
            ]
        }
        Process::Compute(process) => process.node.get_executor().map_or(Vec::new(), |executor| {
            let (node, claims) = (
                executor.get_statistics(),
                executor.get_engine().get_statistics(),
            );
            vec![
                ("jobs", node.job_count as u64),
                ("damaged shards", claims.damaged_shards as u64),
                ("submissions", node.submission_count as u64),
                ("used slots", node.short_slots.used + node.long_slots.used),
                (
                    "queued jobs",
                    node.short_slots.queued + node.long_slots.queued,
                ),
                ("transfer bytes", node.transfer_bytes),
                ("identity mismatches", node.counters.identity_mismatches),
                ("claim operations", claims.operations as u64),
                ("downloads", claims.downloads as u64),
                ("upload entries", claims.upload_entries as u64),
                ("live grants", claims.live_grants as u64),
                ("malformed messages", claims.malformed_messages),
            ]
        }),
        Process::Controller(_) => Vec::new(),
    }
}
