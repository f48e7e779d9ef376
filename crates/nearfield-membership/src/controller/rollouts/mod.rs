//! Starts, completes and reverts [`Rollout`]s. See `journal/rollouts-in-the-controller.md`.
//!
//! A rollout stages its deployments, publishes them once the nodes have reported their workers ready,
//! and then activates in the same way. A failure before the publication restores every entry.

mod readiness;

use nearfield_wire::Time;

pub(super) use self::readiness::ReadinessReports;
pub use self::readiness::describe_retention_refusal;
use super::{FunctionChange, Traffic};
use crate::map::*;

/// How long commands can read the outcome of a rollout.
const OUTCOME_RETENTION_SECONDS: u64 = 120;

/// Returns why `plan` cannot start on `map`.
pub(super) fn validate_plan(map: &ClusterMap, plan: &RolloutPlan) -> Result<(), String> {
    let running = (map.iter_running_rollouts()).flat_map(|rollout| &rollout.plan.deployments);
    let running = Vec::from_iter(running);
    for deployment in &plan.deployments {
        let (name, target) = (&deployment.function, &deployment.target);
        FunctionChange::Deploy(target.clone().into()).apply_to(map, name)?;
        let entry = map.find_version(name, &target.version);
        let is_unchanged = entry == deployment.previous.as_ref()
            || entry == Some(target)
            || (running.iter()).any(|other| {
                has_same_version(other, deployment) && other.previous == deployment.previous
            });
        if !is_unchanged {
            return Err(describe_replacement(deployment));
        }
    }
    for activation in &plan.activations {
        let is_deployed = plan.deployments.iter().any(|deployment| {
            (&deployment.function, &deployment.target.version)
                == (&activation.function, &activation.version)
        });
        if !is_deployed {
            create_traffic_change(map, activation)?;
        }
    }
    Ok(())
}

/// Starts `plan` for the command `command_id`, and ends the rollouts that it supersedes. A command
/// that repeats a running rollout joins it.
pub(super) fn start_rollout(draft: &mut Draft, command_id: u64, plan: &RolloutPlan) {
    if draft.find_rollout(command_id).is_some() {
        return;
    }
    let now_seconds = read_age_seconds(draft);
    draft.edit_rollouts().retain(|rollout| {
        (rollout.ended_at_seconds).is_none_or(|end| now_seconds < end + OUTCOME_RETENTION_SECONDS)
    });
    let mut rollouts = draft.edit_rollouts().iter_mut();
    if let Some(same) =
        rollouts.find(|other| other.is_running() && is_repetition(plan, &other.plan))
    {
        return same.command_ids.push(command_id);
    }
    let mut rollout = Rollout {
        command_ids: vec![command_id],
        since_version: draft.get_version(),
        plan: RolloutPlan::default(),
        failure: None,
        ended_at_seconds: None,
    };
    if let Err(failure) = stage_plan(draft, plan, &mut rollout.plan) {
        end_rollout(draft, &mut rollout, Some(failure));
    }
    draft.edit_rollouts().push(rollout);
}

/// Copies to `staged_plan` the part of `plan` that it has started.
fn stage_plan(
    draft: &mut Draft,
    plan: &RolloutPlan,
    staged_plan: &mut RolloutPlan,
) -> Result<(), String> {
    validate_plan(draft, plan)?;
    update_rollouts(draft, |_, earlier| {
        describe_conflict(&earlier.plan, plan).map_or(Ok(()), Err)
    });
    for deployment in &plan.deployments {
        let name = &deployment.function;
        let deployment = Deployment {
            previous: (draft.find_version(name, &deployment.target.version)).cloned(),
            ..deployment.clone()
        };
        let change = FunctionChange::Deploy(deployment.create_staged_entry().into());
        change.apply_to_draft(draft, name)?;
        staged_plan.deployments.push(deployment);
    }
    staged_plan.activations.clone_from(&plan.activations);
    (staged_plan.stopped_incarnations).clone_from(&plan.stopped_incarnations);
    Ok(())
}

/// Takes the next step of each rollout for which `reports` allow it.
pub(super) fn advance_rollouts(now: Time, reports: &mut ReadinessReports, draft: &mut Draft) {
    reports.track_rollouts(now, draft);
    update_rollouts(draft, |draft, rollout| {
        for deployment in &rollout.plan.deployments {
            if !is_staged(draft, deployment) {
                return Err(describe_replacement(deployment));
            }
        }
        let activations = rollout.plan.activations.iter();
        let changes = (activations.filter(|_| !rollout.is_deploying()))
            .map(|activation| {
                Ok((
                    &activation.function,
                    create_traffic_change(draft, activation)?,
                ))
            })
            .collect::<Result<Vec<_>, String>>()?;
        if !reports.list_waits(now, draft, rollout)?.is_empty() {
            return Ok(());
        }
        if rollout.is_deploying() {
            return publish_deployments(draft, rollout);
        }
        for (name, change) in changes {
            change.apply_to_draft(draft, name)?;
        }
        rollout.plan.activations.clear();
        Ok(())
    });
}

/// Activations need a later map version. Otherwise the first node to announce the publication would
/// get every request.
fn publish_deployments(draft: &mut Draft, rollout: &mut Rollout) -> Result<(), String> {
    // No retention may be shortened by a rollout that fails.
    let mut published = draft.clone();
    for deployment in &rollout.plan.deployments {
        let (name, target) = (&deployment.function, &deployment.target);
        FunctionChange::Deploy(target.clone().into()).apply_to_draft(&mut published, name)?;
        if deployment.is_default && published.find_active_version(name).is_none() {
            published.set_active_version(name, &target.version);
        }
    }
    *draft = published;
    rollout.plan.deployments.clear();
    rollout.since_version = draft.get_version();
    Ok(())
}

/// Calls `update` for each running rollout, and ends those for which it fails or leaves nothing to do.
fn update_rollouts(
    draft: &mut Draft,
    update: impl Fn(&mut Draft, &mut Rollout) -> Result<(), String>,
) {
    let mut rollouts = std::mem::take(draft.edit_rollouts());
    for rollout in rollouts.iter_mut().filter(|rollout| rollout.is_running()) {
        let failure = update(draft, rollout).err();
        if failure.is_some() || rollout.list_awaited_versions().is_empty() {
            end_rollout(draft, rollout, failure);
        }
    }
    *draft.edit_rollouts() = rollouts;
}

/// Reverts the entries that are still staged. Another command owns the others.
fn end_rollout(draft: &mut Draft, rollout: &mut Rollout, failure: Option<String>) {
    for deployment in std::mem::take(&mut rollout.plan).deployments {
        if is_staged(draft, &deployment) {
            let mut function = Function::clone(&draft.get_functions()[&deployment.function]);
            match deployment.previous {
                Some(previous) => function.set_version(previous),
                None => {
                    (function.versions).retain(|other| other.version != deployment.target.version)
                }
            }
            draft.set_function(&deployment.function, function);
        }
    }
    tracing::info!(id = rollout.get_id(), failure, "a rollout has ended");
    (rollout.failure, rollout.ended_at_seconds) = (failure, Some(read_age_seconds(draft)));
}

/// Returns the change that carries out `activation`, or why `map` refuses it.
fn create_traffic_change(
    map: &ClusterMap,
    activation: &Activation,
) -> Result<FunctionChange, String> {
    let (name, version) = (&activation.function, activation.version.clone());
    map.require_published(name, &version)?;
    let traffic = Traffic::from_map(map, name);
    let change = match activation.share_ppm {
        FULL_SHARE_PPM.. => FunctionChange::Activate { version },
        0 if traffic.active.as_ref() == Some(&version) => {
            return Err(format!(
                "version {version:?} of {name} is active; activate another"
            ));
        }
        0 => FunctionChange::SetCanary(traffic.canary.filter(|other| other.version != version)),
        share_ppm => FunctionChange::SetCanary(Some(Canary { version, share_ppm })),
    };
    if !change.is_applied(map, name)?
        && let Some(expected) = &activation.expected_traffic
    {
        expected.check_unchanged(map, name)?;
    }
    Ok(change)
}

fn is_repetition(plan: &RolloutPlan, running: &RolloutPlan) -> bool {
    let [targets, running_targets] = [plan, running].map(|plan| {
        Vec::from_iter(plan.deployments.iter().map(|deployment| {
            (
                &deployment.function,
                &deployment.target,
                deployment.is_default,
            )
        }))
    });
    targets == running_targets && plan.activations == running.activations
}

/// Returns why `later` supersedes `earlier`, if it does.
fn describe_conflict(earlier: &RolloutPlan, later: &RolloutPlan) -> Option<String> {
    let deployment = (earlier.deployments.iter())
        .find(|old| (later.deployments.iter()).any(|new| has_same_version(old, new)));
    let activation = earlier.activations.iter().find(|old| {
        later.activations.iter().any(|new| {
            // A share of 0 contradicts no activation of another version.
            new.function == old.function
                && new.expected_traffic.is_none()
                && (&new.version, new.share_ppm) != (&old.version, old.share_ppm)
                && (new.share_ppm > 0 || new.version == old.version)
        })
    });
    deployment
        .map(describe_replacement)
        .or(activation.map(|old| {
            format!(
                "a later activation of {} has superseded this one",
                old.function
            )
        }))
}

fn has_same_version(first: &Deployment, second: &Deployment) -> bool {
    (&first.function, &first.target.version) == (&second.function, &second.target.version)
}

fn is_staged(map: &ClusterMap, deployment: &Deployment) -> bool {
    map.find_version(&deployment.function, &deployment.target.version)
        == Some(&deployment.create_staged_entry())
}

fn describe_replacement(deployment: &Deployment) -> String {
    format!(
        "another command has replaced or retired version {:?} of {}",
        deployment.target.version, deployment.function
    )
}

fn read_age_seconds(map: &ClusterMap) -> u64 {
    map.get_age().map_or(0, |counter| counter.seconds)
}
