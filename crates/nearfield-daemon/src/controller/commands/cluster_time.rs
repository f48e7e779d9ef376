//! Reads the time by which compute nodes date outcomes, since the operator's clock may be wrong.

use std::time::{Duration, UNIX_EPOCH};

use anstream::eprintln;
use futures_util::future::join_all;
use hyper::StatusCode;
use nearfield_replication::{ClockReadings, TimeBounds};
use nearfield_transport::AdminError;
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use tokio::time::Instant;

use super::ControllerClient;
use crate::monitor::search::{CLUSTER_TIME_PATH, WALL_CLOCK_PATH};

/// A remote time, which the local monotonic clock advances.
#[derive(Clone, Copy)]
pub struct RemoteClock {
    instant: Instant,
    bounds: TimeBounds,
    /// False if `bounds` may all come from one host's clock, although the cluster has several hosts.
    is_confirmed: bool,
}

type NodeClock<'a> = (&'a NodeConfig, Result<RemoteClock, AdminError>);

impl RemoteClock {
    fn new(instant: Instant, bounds: TimeBounds) -> Self {
        Self {
            instant,
            bounds,
            is_confirmed: true,
        }
    }

    pub fn get_bounds(self) -> TimeBounds {
        self.get_bounds_at(Instant::now())
    }

    /// Fails if the clocks leave the time open. The error begins with `subject`.
    pub fn require_precision(self, subject: &str) -> anyhow::Result<Self> {
        anyhow::ensure!(
            self.is_confirmed && self.bounds.is_precise(),
            "{subject} needs the cluster time; correct the hosts' clocks, or start the stopped hosts"
        );
        Ok(self)
    }

    fn get_bounds_at(self, instant: Instant) -> TimeBounds {
        self.bounds.advance_by(instant - self.instant)
    }
}

impl ControllerClient {
    /// Reads the clocks of compute nodes and controllers. If those leave the time open, it takes a
    /// compute node's cluster time, which includes the votes of stopped hosts. Routers vote only if there
    /// is no second clock, and then the local clock.
    pub async fn read_cluster_clock(&self) -> RemoteClock {
        let is_voter = |role| matches!(role, Role::Compute | Role::Controller);
        let mut clocks = self.read_clocks(is_voter).await;
        let combined = combine_clocks(&clocks, false);
        if let Some(clock) = combined.filter(|clock| clock.bounds.is_precise()) {
            return clock;
        }
        if let Some(clock) = self.read_node_time(&clocks).await {
            return clock;
        }
        if let Some(clock) = combined {
            eprintln!(
                "warning: the hosts' clocks differ by {} s and none has a majority, so outcomes may be dated too late",
                (clock.bounds.latest - clock.bounds.earliest).as_secs()
            );
            return clock;
        }
        clocks.extend(self.read_clocks(|role| !is_voter(role)).await);
        combine_clocks(&clocks, true).expect("the local clock is known")
    }

    /// Fails if the clocks leave the time open. A deletion by age selects by it.
    pub(super) async fn read_precise_clock(&self) -> anyhow::Result<RemoteClock> {
        (self.read_cluster_clock().await).require_precision("nothing was deleted: `delete`")
    }

    /// Returns the narrowest cluster time of the compute nodes that have answered in `clocks`.
    async fn read_node_time(&self, clocks: &[NodeClock<'_>]) -> Option<RemoteClock> {
        let nodes =
            (clocks.iter()).filter(|(node, clock)| node.role == Role::Compute && clock.is_ok());
        let times = join_all(nodes.map(async |(node, _)| {
            let start = Instant::now();
            let mut bounds: TimeBounds = self.admin.get_json(node, CLUSTER_TIME_PATH).await.ok()?;
            let instant = Instant::now();
            bounds.latest = bounds.latest.saturating_add(instant - start);
            Some(RemoteClock::new(instant, bounds))
        }));
        (times.await.into_iter().flatten())
            .min_by_key(|clock| clock.bounds.latest.saturating_sub(clock.bounds.earliest))
    }

    async fn read_clocks(&self, is_selected: impl Fn(Role) -> bool) -> Vec<NodeClock<'_>> {
        let nodes = self
            .config
            .nodes
            .iter()
            .filter(|node| is_selected(node.role));
        join_all(nodes.map(async |node| {
            let start = Instant::now();
            let unix_time = self.admin.get_json(node, WALL_CLOCK_PATH).await;
            let instant = Instant::now();
            let bounds = unix_time.map(|time| TimeBounds::from_reading(time, instant - start));
            (node, bounds.map(|bounds| RemoteClock::new(instant, bounds)))
        }))
        .await
    }
}

/// Returns `None` if `clocks` has no second clock, unless `may_use_local_clock` is set.
fn combine_clocks(clocks: &[NodeClock], may_use_local_clock: bool) -> Option<RemoteClock> {
    let (instant, local_time) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
    let mut readings = ClockReadings::new(local_time);
    for (node, clock) in clocks {
        readings.add_node(
            &node.ndn_address,
            clock
                .as_ref()
                .ok()
                .map(|clock| clock.get_bounds_at(instant)),
        );
    }
    // The local clock may be that of the only known host, so it confirms nothing. It has to suffice
    // for nodes of releases up to 0.5.0, which do not report their clocks.
    let has_old_node = clocks.iter().any(|(_, clock)| matches!(clock, Err(AdminError::Refused { status, .. }) if *status == StatusCode::NOT_FOUND));
    let is_confirmed = readings.has_second_clock() || has_old_node;
    if !readings.has_second_clock() {
        if !may_use_local_clock {
            return None;
        }
        readings.add_node(
            "",
            Some(TimeBounds::from_reading(local_time, Duration::ZERO)),
        );
    }
    let bounds = readings.compute_bounds()?;
    Some(RemoteClock {
        instant,
        bounds,
        is_confirmed,
    })
}
