//! Starts, advances and abandons the reconfigurations of copysets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::Time;

use super::balancer::ShardBalancer;
use super::drain::finish_drains;
use super::members::{choose_members, is_repair_obsolete};
use super::recovery::{Context, IncompleteMembers, RecoveryPlan, plan_recovery};
use crate::map::placement::compute_copyset_count;
use crate::map::*;
use crate::rules::Rule;

/// How long a working configuration may stay sealed before the change is abandoned, so that a
/// silent receiver does not keep it sealed until its eviction. It doubles with each retry.
const INITIAL_SEAL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SEAL_TIMEOUT_DOUBLINGS: u32 = 8;

/// The soft state of one copyset's reconfiguration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    number: ConfigurationNumber,
    steps: BTreeSet<(StepKind, Incarnation)>,
    seal_deadline: Option<Time>,
    seal_timeout_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Reconfigurator {
    progress: BTreeMap<CopysetId, Progress>,
    incomplete_members: IncompleteMembers,
    /// Each pending change of members, by its map version, with each node that has synced it.
    stored_member_changes: BTreeSet<(u64, NodeId)>,
}

impl Reconfigurator {
    pub fn record_steps(&mut self, reporter: Incarnation, steps: &[Step], map: &ClusterMap) {
        for step in steps.iter().filter(|step| map.is_pending(step)) {
            if step.kind == StepKind::MembersStored {
                self.stored_member_changes
                    .insert((step.number, reporter.node));
            } else {
                self.get_progress(step.copyset, step.number)
                    .steps
                    .insert((step.kind, reporter));
            }
        }
    }

    fn remove_superseded_members(&mut self, draft: &mut Draft) {
        let map = draft.get_base();
        let reports = &mut self.stored_member_changes;
        reports.retain(|(version, _)| {
            (map.get_former_members().iter()).any(|former| former.until_version == *version)
        });
        for former in map.get_former_members() {
            if former.is_superseded(map, |id| reports.contains(&(former.until_version, id))) {
                draft.remove_former_members(former.until_version);
            }
        }
    }

    pub fn plan_copysets(&mut self, context: &Context, draft: &mut Draft) {
        self.remove_superseded_members(draft);
        draft.track_missing_disks();
        // A copyset takes one step per version, so that replicas see each of its states.
        let (pending, idle): (Vec<_>, Vec<_>) = draft
            .get_base()
            .get_copysets()
            .iter()
            .partition(|copyset| copyset.next.is_some());
        for copyset in pending {
            self.advance_reconfiguration(context, copyset, draft);
        }

        // Repairs and drains come first, and get the moves that the throttle allows.
        let mut balancer = ShardBalancer::new(context, draft);
        let mut healthy = Vec::new();
        for copyset in idle {
            let Some(plan) = plan_recovery(context, copyset, draft) else {
                continue;
            };
            let needs_reconfiguration = |members: &Members| {
                members.len() != copyset.current.members.len()
                    || members
                        .iter()
                        .any(|member| !member.is_placeholder() && !copyset.has_member(*member))
                    || plan.missing_disks != copyset.missing_disks
                    || copyset.has_deferred_copy()
            };
            // A member with a full disk serves what it has until it would delay a reconfiguration.
            let current_members = &copyset.current.members;
            let members =
                choose_members(context, copyset, &plan, current_members, &balancer, draft);
            if needs_reconfiguration(&members) {
                let members = choose_members(context, copyset, &plan, &[], &balancer, draft);
                if needs_reconfiguration(&members) {
                    start_reconfiguration(copyset, members, plan, &mut balancer, draft);
                }
            } else if members.iter().all(|member| {
                let node = &draft[member.node];
                node.is_active() && context.get_working_incarnation(node).is_some()
            }) {
                healthy.push((copyset, plan));
            }
        }
        if !split_copysets(healthy.iter().map(|(copyset, _)| *copyset), draft) {
            start_improvements(&healthy, &mut balancer, draft);
        }
        finish_drains(context, &balancer, draft);
        self.incomplete_members.update_copysets(context, draft);
        draft.prune_absent_generations();
    }

    fn get_progress(&mut self, id: CopysetId, number: ConfigurationNumber) -> &mut Progress {
        let progress = self.progress.entry(id).or_default();
        if progress.number != number {
            *progress = Progress {
                number,
                seal_timeout_count: progress.seal_timeout_count,
                ..Progress::default()
            };
        }
        progress
    }

    fn advance_reconfiguration(&mut self, context: &Context, copyset: &Copyset, draft: &mut Draft) {
        let Some(next) = &copyset.next else { return };
        // A lost version of the map may have opened it, and only the receivers have its outcomes.
        let may_have_newer_map = |receiver: &Incarnation| {
            (context.verification).may_have_newer_map(draft, receiver.node)
        };
        if copyset.is_sealed()
            && next.receivers.iter().any(may_have_newer_map)
            && Rule::KeepSealOfUnheardReceivers.is_enforced()
        {
            return;
        }
        let now = context.now;
        let progress = self.get_progress(copyset.id, next.configuration.number);
        let seal_timeout = INITIAL_SEAL_TIMEOUT
            * (1 << progress.seal_timeout_count.min(MAX_SEAL_TIMEOUT_DOUBLINGS));
        let seal_deadline = progress.seal_deadline.take().unwrap_or(now + seal_timeout);
        let has_reported =
            |kind, incarnation: &Incarnation| progress.steps.contains(&(kind, *incarnation));
        let have_receivers_reported = |kind| {
            next.receivers
                .iter()
                .all(|receiver| has_reported(kind, receiver))
        };
        // An evicting executor may still be running, so its claims are awaited until it is dead.
        let are_claims_complete = next.recovery == Recovery::Quorum
            || draft
                .get_base()
                .iter_records()
                .all(|record| has_reported(StepKind::Reasserted, &record.incarnation));
        // The lost members may still be running. If every controller lost the opening, and heard only
        // from nodes without the seal, it would let those members serve again.
        let is_seal_stored = !copyset.needs_stored_seal()
            || !Rule::StoreSealOnHalf.is_enforced()
            || (!draft.has_former_members() || !Rule::AwaitFormerMembers.is_enforced())
                && draft.is_half_of_members(|node| {
                    has_reported(StepKind::SealStored, &node.get_latest_incarnation())
                });
        let checked_sources = copyset.list_checked_sources();
        let incomplete_survivor = next
            .sources
            .iter()
            .find(|source| has_reported(StepKind::SurvivorIncomplete, source));
        let mut participants = next
            .sources
            .iter()
            .chain(&next.returned_disks)
            .chain(&next.receivers);

        if incomplete_survivor.is_some()
            || (next.receivers.iter())
                .any(|receiver| context.observations.is_copy_stalled(*receiver))
            || is_repair_obsolete(context, copyset, draft)
            || !participants.all(|participant| draft.is_live(*participant))
        {
            let copyset = draft.edit_copyset(copyset.id);
            copyset
                .incomplete_members
                .retain(|member| copyset.current.members.contains(member));
            copyset
                .incomplete_members
                .extend(incomplete_survivor.copied());
            copyset.next = None;
        } else if next.phase == Phase::Copying {
            if have_receivers_reported(StepKind::Copied)
                && checked_sources
                    .iter()
                    .all(|source| has_reported(StepKind::Copied, source))
            {
                draft.edit_copyset(copyset.id).next = Some(Reconfiguration {
                    phase: Phase::Sealing,
                    ..next.clone()
                });
            }
        } else if are_claims_complete && is_seal_stored && have_receivers_reported(StepKind::Merged)
        {
            self.progress.remove(&copyset.id);
            *draft.edit_copyset(copyset.id) = Copyset {
                id: copyset.id,
                shards: copyset.shards.clone(),
                current: next.configuration.clone(),
                next: None,
                missing_disks: next.missing_disks.clone(),
                incomplete_members: next
                    .receivers
                    .iter()
                    .copied()
                    .filter(|receiver| copyset.may_defer_copy(*receiver))
                    .collect(),
            };
        } else if next.recovery == Recovery::Quorum {
            if now < seal_deadline {
                progress.seal_deadline = Some(seal_deadline);
            } else {
                progress.seal_timeout_count += 1;
                draft.edit_copyset(copyset.id).next = None;
            }
        }
    }
}

/// Rebalances the `healthy` copysets in order of priority. In map order, returning nodes would
/// take the same copysets in every zone, until each node had only two peers.
fn start_improvements(
    healthy: &[(&Arc<Copyset>, RecoveryPlan)],
    balancer: &mut ShardBalancer,
    draft: &mut Draft,
) {
    let mut queue: BinaryHeap<_> = healthy
        .iter()
        .enumerate()
        .filter_map(|(index, (copyset, _))| {
            Some((balancer.find_improvement(copyset)?.0, Reverse(index)))
        })
        .collect();
    while let Some((queued_priority, Reverse(index))) = queue.pop() {
        let (copyset, plan) = &healthy[index];
        // The moves started since this one was queued may have lowered its priority.
        match balancer.find_improvement(copyset) {
            Some((priority, _)) if priority < queued_priority => {
                queue.push((priority, Reverse(index)))
            }
            Some((_, members)) => {
                start_reconfiguration(copyset, members, plan.clone(), balancer, draft)
            }
            None => {}
        }
    }
}

/// Does nothing unless `members` has a quorum of live incarnations.
fn start_reconfiguration(
    copyset: &Copyset,
    members: Members,
    plan: RecoveryPlan,
    balancer: &mut ShardBalancer,
    draft: &mut Draft,
) {
    let receivers: Members = members
        .iter()
        .copied()
        .filter(|member| !member.is_placeholder())
        .collect();
    if receivers.len() < QUORUM {
        return;
    }
    balancer.record_reconfiguration(copyset, &members);
    let configuration = Configuration {
        number: draft.get_version(),
        members,
    };
    if plan.defers_copy(copyset, draft) {
        let new_member = receivers
            .iter()
            .find(|receiver| !copyset.has_member(**receiver));
        draft
            .edit_copyset(copyset.id)
            .incomplete_members
            .extend(new_member.copied());
    }
    let RecoveryPlan {
        recovery,
        sources,
        returned_disks,
        missing_disks,
    } = plan;
    draft.edit_copyset(copyset.id).next = Some(Reconfiguration {
        configuration,
        phase: Phase::Copying,
        recovery,
        sources,
        returned_disks,
        receivers,
        missing_disks,
    });
}

/// Splits the largest of the `healthy` copysets if the cluster has outgrown their number, so that
/// new nodes can take an even share. Returns whether it split any.
fn split_copysets<'a>(healthy: impl Iterator<Item = &'a Arc<Copyset>>, draft: &mut Draft) -> bool {
    let active_count = draft
        .iter_compute_nodes()
        .filter(|node| node.is_active())
        .count();
    let initial_count = draft.get_copysets().len();
    let split_count = compute_copyset_count(active_count, draft.get_copyset_width())
        .saturating_sub(initial_count);
    let largest_size = draft
        .get_copysets()
        .iter()
        .map(|copyset| copyset.shards.len())
        .max()
        .unwrap_or(0);
    let is_large = |copyset: &&Arc<Copyset>| copyset.shards.len() > (largest_size * 3 / 4).max(1);
    healthy
        .filter(is_large)
        .take(split_count)
        .for_each(|copyset| draft.split_copyset(copyset.id));
    draft.get_copysets().len() > initial_count
}
