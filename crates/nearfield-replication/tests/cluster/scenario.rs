//! The steps that tests of two lost replicas share.

use nearfield_replication::{Event, FailureReason};

use crate::harness::{Call, Cluster};

/// A cluster, and the roles of its nodes for one copyset.
pub struct Scenario {
    pub cluster: Cluster,
    pub survivor: usize,
    pub lost_nodes: [usize; 2],
    pub non_replica: usize,
    /// Requests of that copyset.
    pub requests: [u32; 3],
}

impl Scenario {
    pub fn start() -> Self {
        Self::assign_roles(Cluster::start(6))
    }

    pub fn assign_roles(mut cluster: Cluster) -> Self {
        cluster.run_for_millis(20);
        let replicas = cluster.get_replicas(0);
        let mut requests = (0..).filter(|request| cluster.get_replicas(*request) == replicas);
        let requests = std::array::from_fn(|_| requests.next().unwrap());
        Self {
            survivor: replicas[0],
            lost_nodes: [replicas[1], replicas[2]],
            non_replica: cluster.find_non_replica(0),
            requests,
            cluster,
        }
    }

    pub fn kill_lost_nodes(&mut self) {
        self.lost_nodes
            .iter()
            .for_each(|node| self.cluster.kill_node(*node));
    }

    /// Expects request 0 to be unavailable until the lost nodes return, and then to be saved.
    pub fn expect_wait_for_lost_nodes(&mut self, recovery_seconds: u64) {
        self.cluster.run_for_millis(45_000);
        self.cluster
            .expect_failure(self.survivor, 0, FailureReason::Unavailable);
        for node in self.lost_nodes {
            self.cluster.start_node(node);
        }
        self.wait_for_recovery(recovery_seconds);
        self.cluster.expect_outcome(Call::Lookup, self.survivor, 0);
    }

    /// Leaves the lost nodes connected to each other only.
    pub fn isolate_lost_nodes_together(&mut self) {
        let [first, second] = self.lost_nodes;
        self.cluster.set_isolated(first, true);
        self.cluster.set_isolated(second, true);
        let blocked_links = &mut self.cluster.network.blocked_links;
        blocked_links.retain(|link| ![(first, second), (second, first)].contains(link));
    }

    /// Waits until the copyset has opened another configuration.
    #[track_caller]
    pub fn wait_for_recovery(&mut self, timeout_seconds: u64) {
        let get_number = |cluster: &Cluster| cluster.get_copyset(0).current.number;
        let initial_number = get_number(&self.cluster);
        self.cluster.wait_until(timeout_seconds, |cluster| {
            get_number(cluster) > initial_number
        });
        self.cluster.run_for_millis(10);
    }

    /// Saves request 0 on the lost nodes only, after the survivor has granted it, and kills them.
    pub fn lose_both_copies(&mut self) {
        let executor = self.lost_nodes[0];
        self.cluster.start_execution(executor, 0, 1);
        self.cluster.run_for_millis(900);
        self.cluster.set_isolated(self.survivor, true);
        assert!(matches!(
            self.cluster.finish_call(executor, 0),
            Event::Saved { .. }
        ));
        self.kill_lost_nodes();
        self.cluster.set_isolated(self.survivor, false);
        self.wait_for_recovery(40);
        self.cluster
            .expect_failure(self.survivor, 0, FailureReason::InDoubt);
    }
}
