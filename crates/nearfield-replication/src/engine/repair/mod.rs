//! Repair: keeps this replica's disk complete, and takes part in the moves of shards.

pub(super) mod catch_up;
mod reconfiguration;
mod removal;

use nearfield_membership::{ClusterMap, Incarnation, NodeId};
use nearfield_wire::Time;

pub use self::catch_up::RepairProgress;
use self::catch_up::{CatchUp, Pacer};
use self::reconfiguration::Steps;
use self::removal::Removal;
use super::coordinator::Coordinator;
use super::downloads::Downloads;
use super::gaps::Polls;
use super::shared::Shared;
use crate::Storage;
use crate::database::StorageResult;
use crate::message::Gap;
use crate::replica::Replica;

/// The other parts of the engine that repair uses.
pub(super) struct Context<'a, S> {
    pub shared: &'a mut Shared,
    pub replica: &'a mut Replica<S>,
    pub downloads: &'a mut Downloads,
    /// Its claims are reasserted in a recovery.
    pub coordinator: &'a Coordinator,
}

pub(super) struct Repair {
    catch_up: CatchUp,
    pub pacer: Pacer,
    steps: Steps,
    pub polls: Polls,
    removal: Removal,
}

impl Repair {
    pub fn new(local: Incarnation, polls: Polls) -> Self {
        Self {
            catch_up: CatchUp::new(local),
            pacer: Pacer::default(),
            steps: Steps::default(),
            polls,
            removal: Removal::default(),
        }
    }

    pub fn handle_map_change(
        &mut self,
        context: &mut Context<impl Storage>,
        previous: Option<&ClusterMap>,
    ) -> StorageResult {
        self.refetch_live_outcomes(context)?;
        let map = &context.shared.topology.map;
        if let Some(previous) = previous {
            if self
                .polls
                .handle_map_change(context.shared.now, previous, map)
            {
                self.catch_up.request_polls(|_| true);
            }
            self.polls
                .store_polled_shards(map, &mut context.replica.database)?;
        }
        self.update_sources(context)?;
        self.update_steps(context, previous);
        self.update_unused_shards(context);
        self.advance_pulls(context);
        self.advance_steps(context)
    }

    /// Starts over as if this node had just joined its shards, if it may have expired an outcome that
    /// is live. It must precede the steps of a new map.
    fn refetch_live_outcomes(&mut self, context: &mut Context<impl Storage>) -> StorageResult {
        if !context.replica.may_lack_live_outcomes() {
            return Ok(());
        }
        self.polls
            .discard_polls(&context.shared.topology.map, &mut context.replica.database)?;
        self.steps.fail_survivor_checks();
        self.restart_catch_up(context)?;
        context.replica.record_refetch()
    }

    pub fn handle_reconnection(&mut self, context: &mut Context<impl Storage>, node: NodeId) {
        self.retransmit_pulls(context, node);
        self.retransmit_steps(context, node);
    }

    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Makes the next [`advance_pulls`](Self::advance_pulls) poll every peer, and refetch damaged shards.
    pub fn run_maintenance(&mut self, context: &mut Context<impl Storage>) -> StorageResult {
        self.catch_up.request_polls(|_| true);
        self.catch_up.reset_finished_tally();
        self.refetch_damaged_shards(context)
    }

    pub fn estimate_progress(&self, now: Time) -> Option<RepairProgress> {
        self.catch_up.estimate_progress(now)
    }

    /// Polls the other members, now that report `number` no longer allows a bypass of this one.
    pub fn handle_gap_ended(&mut self, context: &mut Context<impl Storage>, gap: Gap, number: u64) {
        let topology = &context.shared.topology;
        if gap.replica == topology.local && self.polls.end_gap(context.shared.now, gap, number) {
            let members = &topology.get_configuration(gap.first_shard).members;
            self.catch_up
                .request_polls(|node| members.iter().any(|member| member.node == node));
            self.advance_pulls(context);
        }
    }
}
