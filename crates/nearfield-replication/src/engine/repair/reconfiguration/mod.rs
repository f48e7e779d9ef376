//! This node's part in the reconfigurations that the map announces.
//!
//! The controllers decide who copies from whom. Each step here ends in one report to them.

mod messages;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nearfield_membership::{
    ClusterMap, Copyset, FormerMembers, Incarnation, NodeId, NodeState, Phase, Reconfiguration,
    Recovery, Step, StepKind,
};
use nearfield_wire::{Key, Time};

use super::{Context, Repair};
use crate::ballot::Reassertion;
use crate::claim_record::ClaimRecord;
use crate::database::StorageResult;
use crate::engine::gaps::SurvivorCheck;
use crate::listing::LogPosition;
use crate::message::{Message, StepMessage};
use crate::topology::has_enough_sources;
use crate::{Event, Storage, SyncId};

enum Work {
    /// A survivor first checks that it has missed no claim.
    Copy(Option<SurvivorCheck>),
    Merge {
        /// The end of each source's change log at the time of its snapshot.
        positions: BTreeMap<Incarnation, LogPosition>,
        /// The sync that makes the complete merge durable.
        sync: Option<SyncId>,
        /// This disk's claim records from before the snapshots, except those that a snapshot has.
        stale_records: BTreeMap<Key, ClaimRecord>,
    },
    Reassert(Vec<(Key, Reassertion)>),
    /// The sync that makes the map with a seal or a change of members durable.
    StoreMap(Option<SyncId>),
}

struct Task {
    work: Work,
    /// The peers that have not answered the task's request.
    awaited_peers: BTreeSet<Incarnation>,
    send_time: Time,
}

impl Task {
    fn create_request(&self, step: Step) -> Message {
        let request = match &self.work {
            Work::Copy(Some(check)) => StepMessage::QueryGaps(check.member, check.shards.clone()),
            Work::Copy(None) | Work::StoreMap(_) => unreachable!("{step:?} awaits no peer"),
            Work::Merge { .. } => StepMessage::FetchSnapshot,
            Work::Reassert(claims) => StepMessage::Reassert(claims.clone()),
        };
        Message::Step(step, request)
    }
}

#[derive(Default)]
pub(super) struct Steps {
    /// The steps that this node has yet to report.
    tasks: BTreeMap<Step, Task>,
    /// Requests for snapshots of a seal that this node's map does not show yet.
    early_requests: BTreeSet<(Step, NodeId)>,
}

impl Steps {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn fail_survivor_checks(&mut self) {
        for task in self.tasks.values_mut() {
            if let Work::Copy(Some(check)) = &mut task.work {
                check.record_local_gap();
            }
        }
    }
}

/// Returns the reconfiguration of `map` that is in the phase to which `step` belongs.
fn find_reconfiguration(map: &ClusterMap, step: Step) -> Option<(&Copyset, &Reconfiguration)> {
    let copyset = map.get_copyset(step.copyset)?;
    let phase = if step.kind == StepKind::Copied {
        Phase::Copying
    } else {
        Phase::Sealing
    };
    let next = copyset.next.as_ref()?;
    (next.configuration.number == step.number && next.phase == phase).then_some((copyset, next))
}

/// Returns this disk's claim records, if `next` takes all state from a quorum of other members, as
/// it would for an empty disk.
///
/// That quorum has each claim that was granted, or an outcome that ends it. So a record that it lacks
/// was never granted, or its outcome has expired or been deleted, and it must not count as an attempt.
fn list_stale_records(
    context: &Context<impl Storage>,
    copyset: &Copyset,
    next: &Reconfiguration,
) -> BTreeMap<Key, ClaimRecord> {
    let local = context.shared.topology.local;
    let is_disk_needed = next.recovery != Recovery::Quorum
        || copyset.has_member(local)
        || copyset.may_defer_copy(local)
        || !copyset.missing_disks.is_empty()
        || !next.returned_disks.is_empty();
    if is_disk_needed {
        return BTreeMap::new();
    }
    let records = context.replica.iter_records(&copyset.shards);
    records.map(|(key, record)| (key, record.clone())).collect()
}

impl Repair {
    /// Drops the tasks that the map has made obsolete, and creates those that are new in it.
    pub(super) fn update_steps(
        &mut self,
        context: &mut Context<impl Storage>,
        previous: Option<&ClusterMap>,
    ) {
        let map = Arc::clone(&context.shared.topology.map);
        self.steps.tasks.retain(|step, _| match step.kind {
            StepKind::MembersStored => map.awaits_members_step(*step),
            _ => find_reconfiguration(&map, *step).is_some(),
        });
        for step in map
            .get_former_members()
            .iter()
            .map(FormerMembers::create_step)
        {
            if previous.is_none_or(|previous| !previous.awaits_members_step(step)) {
                let task = Task {
                    work: Work::StoreMap(None),
                    awaited_peers: BTreeSet::new(),
                    send_time: context.shared.now,
                };
                self.steps.tasks.insert(step, task);
            }
        }
        for (copyset, next) in map
            .get_copysets()
            .iter()
            .filter_map(|copyset| Some((copyset, copyset.next.as_ref()?)))
        {
            for kind in [
                StepKind::Copied,
                StepKind::Merged,
                StepKind::Reasserted,
                StepKind::SealStored,
            ] {
                let step = Step {
                    copyset: copyset.id,
                    number: next.configuration.number,
                    kind,
                };
                if find_reconfiguration(&map, step).is_some()
                    && previous
                        .is_none_or(|previous| find_reconfiguration(previous, step).is_none())
                    && let Some((work, awaited_peers)) =
                        self.plan_step(context, copyset, next, kind)
                {
                    self.steps.tasks.insert(
                        step,
                        Task {
                            work,
                            awaited_peers,
                            send_time: context.shared.now,
                        },
                    );
                }
            }
        }
        for (step, receiver) in std::mem::take(&mut self.steps.early_requests) {
            self.send_snapshot(context, receiver, step);
        }
    }

    /// Reports the steps that are complete, and sends or repeats the requests of the others.
    pub fn advance_steps(&mut self, context: &mut Context<impl Storage>) -> StorageResult {
        for (step, mut task) in std::mem::take(&mut self.steps.tasks) {
            if let Some(kind) = self.check_completion(context, step, &mut task)? {
                tracing::debug!(
                    copyset = step.copyset.0,
                    number = step.number,
                    ?kind,
                    "completed a reconfiguration step"
                );
                context
                    .shared
                    .events
                    .push_back(Event::Step(Step { kind, ..step }));
                continue;
            }
            if context
                .shared
                .wakeup
                .check_deadline(context.shared.now, task.send_time)
            {
                task.send_time = context
                    .shared
                    .wakeup
                    .schedule_retransmission(context.shared.now);
                for peer in &task.awaited_peers {
                    context
                        .shared
                        .links
                        .send(peer.node, task.create_request(step));
                }
            }
            self.steps.tasks.insert(step, task);
        }
        Ok(())
    }

    pub(super) fn retransmit_steps(&mut self, context: &mut Context<impl Storage>, node: NodeId) {
        for (step, task) in &self.steps.tasks {
            if task.awaited_peers.iter().any(|peer| peer.node == node) {
                context.shared.links.send(node, task.create_request(*step));
            }
        }
    }

    /// Returns what this node must do for the step of `kind`, and whom it must ask.
    fn plan_step(
        &self,
        context: &Context<impl Storage>,
        copyset: &Copyset,
        next: &Reconfiguration,
        kind: StepKind,
    ) -> Option<(Work, BTreeSet<Incarnation>)> {
        let local = context.shared.topology.local;
        let is_receiver = next.receivers.contains(&local);
        match kind {
            StepKind::Copied if copyset.list_checked_sources().contains(&local) => {
                let (check, observers) = SurvivorCheck::start(
                    &self.polls,
                    &context.shared.topology.map,
                    copyset,
                    next,
                    local,
                );
                Some((Work::Copy(Some(check)), observers))
            }
            StepKind::Copied if is_receiver => Some((Work::Copy(None), BTreeSet::new())),
            StepKind::Merged if is_receiver => {
                let sources = next
                    .sources
                    .iter()
                    .chain(&next.returned_disks)
                    .copied()
                    .filter(|source| *source != local);
                Some((
                    Work::Merge {
                        positions: BTreeMap::new(),
                        sync: None,
                        stale_records: list_stale_records(context, copyset, next),
                    },
                    sources.collect(),
                ))
            }
            StepKind::Reasserted if next.recovery != Recovery::Quorum => {
                let claims = context.coordinator.list_reassertions(&copyset.shards);
                let receivers = next
                    .receivers
                    .iter()
                    .copied()
                    .filter(|_| !claims.is_empty())
                    .collect();
                Some((Work::Reassert(claims), receivers))
            }
            StepKind::SealStored if copyset.needs_stored_seal() => {
                Some((Work::StoreMap(None), BTreeSet::new()))
            }
            _ => None,
        }
    }

    /// Returns the report to make if `task` is complete.
    fn check_completion(
        &mut self,
        context: &mut Context<impl Storage>,
        step: Step,
        task: &mut Task,
    ) -> StorageResult<Option<StepKind>> {
        if let Work::StoreMap(sync) = &mut task.work {
            let database = &mut context.replica.database;
            let sync = *sync.get_or_insert_with(|| database.schedule_sync());
            return Ok(database.is_synced(sync).then_some(step.kind));
        }
        let Some((copyset, next)) = find_reconfiguration(&context.shared.topology.map, step) else {
            return Ok(None);
        };
        let local = context.shared.topology.local;
        if let Work::Copy(Some(check)) = &task.work {
            match check.get_decision(
                task.awaited_peers
                    .iter()
                    .any(|observer| context.shared.topology.map.is_live(*observer)),
            ) {
                None => return Ok(None),
                Some(false) => {
                    tracing::warn!(
                        ?check,
                        "this replica may have missed outcomes, so its shards wait for a lost disk"
                    );
                    return Ok(Some(StepKind::SurvivorIncomplete));
                }
                Some(true) => {}
            }
        }
        // Each of two voters has stored every outcome, so one continues without a check for gaps.
        if next.recovery == Recovery::Disks
            && next.sources.contains(&local)
            && self.polls.awaits_refetch(&copyset.shards)
            && (copyset.iter_omitted_voters()).any(|voter| {
                context.shared.topology.map[voter.node].state != NodeState::ForceRemoved
            })
        {
            tracing::warn!(
                shards = ?copyset.shards,
                "this replica may have expired live outcomes, so its shards wait for a lost disk"
            );
            return Ok(Some(StepKind::SurvivorIncomplete));
        }
        let may_defer_copy = copyset.may_defer_copy(local);
        let is_complete = match &mut task.work {
            Work::StoreMap(_) => unreachable!("{step:?} is checked above"),
            Work::Reassert(_) => task.awaited_peers.is_empty(),
            Work::Copy(_) => has_enough_sources(next, |peer| {
                peer == local
                    || may_defer_copy
                    || self
                        .catch_up
                        .get_source(peer)
                        .is_some_and(|source| source.has_copied(&copyset.shards))
            }),
            Work::Merge {
                sync: Some(sync), ..
            } => context.replica.database.is_synced(*sync),
            Work::Merge {
                positions,
                sync,
                stale_records,
            } => {
                let is_merged = has_enough_sources(next, |peer| {
                    let progress = self.catch_up.get_source(peer).zip(positions.get(&peer));
                    peer == local
                        || progress.is_some_and(|(source, position)| {
                            may_defer_copy || source.has_reached(&copyset.shards, *position)
                        })
                });
                if is_merged {
                    (context.replica).discard_records(std::mem::take(stale_records))?;
                    if next.recovery == Recovery::Survivor {
                        context
                            .replica
                            .mark_in_doubt(&copyset.shards, step.number)?;
                    }
                    task.awaited_peers.clear();
                    *sync = Some(context.replica.database.schedule_sync());
                }
                false
            }
        };
        Ok(is_complete.then_some(step.kind))
    }
}
