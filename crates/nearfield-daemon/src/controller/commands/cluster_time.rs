//! Reads the time by which compute nodes date outcomes, since the operator's clock may be wrong.

use std::time::{Duration, UNIX_EPOCH};

use anstream::eprintln;
use futures_util::future::join_all;
use nearfield_replication::{ClockReadings, TimeBounds};
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use tokio::time::Instant;

use super::ControllerClient;
use crate::monitor::search::WALL_CLOCK_PATH;

/// A remote time, which the local monotonic clock advances.
#[derive(Clone, Copy)]
pub struct RemoteClock {
    instant: Instant,
    bounds: TimeBounds,
}

impl RemoteClock {
    pub fn get_bounds(self) -> TimeBounds {
        self.get_bounds_at(Instant::now())
    }

    /// Returns the Unix second to log for a deletion that has committed. Of two clocks that
    /// disagree it takes the earlier, so that a restored deletion never covers later results.
    pub fn get_deletion_seconds(self) -> u64 {
        let bounds = self.get_bounds();
        let unix_time = if bounds.is_precise() {
            bounds.latest
        } else {
            bounds.earliest
        };
        unix_time.as_secs()
    }

    fn get_bounds_at(self, instant: Instant) -> TimeBounds {
        self.bounds.advance_by(instant - self.instant)
    }
}

impl ControllerClient {
    /// Reads the clocks of compute nodes and controllers. If those leave the time open, routers vote
    /// too. The local clock votes only if there is no second one, as with nodes of release 0.5.0.
    pub async fn read_cluster_clock(&self) -> RemoteClock {
        let is_voter = |role| matches!(role, Role::Compute | Role::Controller);
        let mut clocks = self.read_clocks(is_voter).await;
        match combine_clocks(&clocks, false) {
            Some(clock) if clock.bounds.is_precise() => return clock,
            Some(RemoteClock { bounds, .. }) => eprintln!(
                "warning: the hosts' clocks differ by {} s and none has a majority, so outcomes may be dated too late",
                (bounds.latest - bounds.earliest).as_secs()
            ),
            None => {}
        }
        clocks.extend(self.read_clocks(|role| !is_voter(role)).await);
        combine_clocks(&clocks, true).expect("the local clock is known")
    }

    /// Fails if the clocks leave the time open. A deletion selects by it, and is logged with it.
    pub(super) async fn read_precise_clock(&self) -> anyhow::Result<RemoteClock> {
        let clock = self.read_cluster_clock().await;
        anyhow::ensure!(
            clock.get_bounds().is_precise(),
            "nothing was deleted: `delete` needs the cluster time; correct the hosts' clocks, or start the stopped hosts"
        );
        Ok(clock)
    }

    async fn read_clocks(
        &self,
        is_selected: impl Fn(Role) -> bool,
    ) -> Vec<(&NodeConfig, Option<RemoteClock>)> {
        let nodes = self
            .config
            .nodes
            .iter()
            .filter(|node| is_selected(node.role));
        join_all(nodes.map(async |node| {
            let start = Instant::now();
            let unix_time = self.admin.get_json(node, WALL_CLOCK_PATH).await.ok();
            let instant = Instant::now();
            let bounds = unix_time.map(|time| TimeBounds::from_reading(time, instant - start));
            (node, bounds.map(|bounds| RemoteClock { instant, bounds }))
        }))
        .await
    }
}

/// Returns `None` if `clocks` has no second clock, unless `may_use_local_clock` is set.
fn combine_clocks(
    clocks: &[(&NodeConfig, Option<RemoteClock>)],
    may_use_local_clock: bool,
) -> Option<RemoteClock> {
    let (instant, local_time) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
    let mut readings = ClockReadings::new(local_time);
    for (node, clock) in clocks {
        readings.add_node(
            &node.ndn_address,
            clock.map(|clock| clock.get_bounds_at(instant)),
        );
    }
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
    Some(RemoteClock { instant, bounds })
}
