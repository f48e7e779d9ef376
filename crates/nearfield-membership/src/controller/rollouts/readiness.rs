//! Decides from the compute nodes' reports whether a rollout may take its next step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nearfield_wire::Time;

use crate::map::*;
use crate::{HEARTBEAT_INTERVAL, RolloutReport, VersionReadiness};

/// A node repeats its reports with each heartbeat. One that is silent for this long delays no rollout.
const REPORT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
/// How long a shorter retention waits for a silent node.
const RETENTION_REPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// Nodes retry a published version, so their errors may predate the upload of its package.
const STALE_ERROR_TIMEOUT: Duration = Duration::from_secs(10);
/// The part of its workers that a version needs ready to take all requests. It is below 1, so that
/// a few broken nodes cannot block a rollback.
const MIN_READY_FRACTION: f64 = 0.75;

/// The leader's soft state for rollouts.
#[derive(Clone, Debug, Default)]
pub(in crate::controller) struct ReadinessReports {
    reports: BTreeMap<NodeId, NodeReports>,
    /// The commands whose rollouts were running at this leader's election.
    inherited_command_ids: Option<BTreeSet<u64>>,
    /// When this leader first saw each phase, by the rollout's identifier and `since_version`.
    phase_starts: BTreeMap<(u64, u64), Time>,
}

/// A node's latest reports.
#[derive(Clone, Debug)]
struct NodeReports {
    sender: Incarnation,
    first_map_version: u64,
    received_at: Time,
    reports: Vec<RolloutReport>,
}

/// What the active nodes have reported about one version.
type NodeReadiness<'a> = [(&'a str, &'a VersionReadiness)];

impl ReadinessReports {
    pub fn record_reports(
        &mut self,
        now: Time,
        sender: Incarnation,
        first_map_version: u64,
        reports: Vec<RolloutReport>,
    ) {
        let reports = NodeReports {
            sender,
            first_map_version,
            received_at: now,
            reports,
        };
        self.reports.insert(sender.node, reports);
    }

    pub(super) fn track_rollouts(&mut self, now: Time, draft: &Draft) {
        self.inherited_command_ids.get_or_insert_with(|| {
            let rollouts = draft.get_base().iter_running_rollouts();
            BTreeSet::from_iter(rollouts.flat_map(|rollout| rollout.command_ids.clone()))
        });
        let phases = (draft.iter_running_rollouts()).map(|rollout| {
            let phase = (rollout.get_id(), rollout.since_version);
            (phase, *self.phase_starts.get(&phase).unwrap_or(&now))
        });
        self.phase_starts = phases.collect();
    }

    /// Returns whether this leader or a reporting process has seen the start of the current phase of
    /// `rollout`. Otherwise it may come from copies of disks, and an operator may have stopped it since.
    fn has_seen_start(&self, rollout: &Rollout) -> bool {
        let is_new =
            |id| (self.inherited_command_ids.as_ref()).is_some_and(|ids| !ids.contains(id));
        rollout.command_ids.iter().any(is_new)
            || (self.reports.values()).any(|node| node.first_map_version <= rollout.since_version)
    }

    /// Describes what the current phase of `rollout` waits for, or fails with the reason to end it.
    pub fn list_waits(
        &self,
        now: Time,
        map: &ClusterMap,
        rollout: &Rollout,
    ) -> Result<Vec<String>, String> {
        let (plan, phase) = (&rollout.plan, (rollout.get_id(), rollout.since_version));
        let needs_workers = |activation: &Activation| !activation.force && activation.share_ppm > 0;
        if !rollout.is_deploying() && !plan.activations.iter().any(needs_workers) {
            return Ok(Vec::new());
        }
        let started_at = *self.phase_starts.get(&phase).unwrap_or(&now);
        let shortens_retention = plan.deployments.iter().any(Deployment::shortens_retention);
        let (mut active_reports, mut awaited_count, mut silent_names) = (Vec::new(), 0, Vec::new());
        for node in map.iter_compute_nodes() {
            let latest = (self.reports.get(&node.id))
                .filter(|latest| Some(latest.sender) == node.get_live_incarnation());
            let silence =
                now - latest.map_or(started_at, |latest| started_at.max(latest.received_at));
            let report = (latest.into_iter().flat_map(|latest| &latest.reports))
                .find(|report| (report.rollout_id, report.since_version) == phase)
                .filter(|_| silence < REPORT_TIMEOUT);
            // A node that is cut off would serve the old bytes beside those of a new run.
            let is_required = shortens_retention
                && !(plan.stopped_incarnations).contains(&node.get_latest_incarnation());
            match report {
                Some(report) if node.is_active() => active_reports.push((&*node.name, report)),
                Some(_) => {}
                None if is_required && silence >= RETENTION_REPORT_TIMEOUT => {
                    silent_names.push(node.name.clone());
                }
                None if is_required || node.is_active() && silence < REPORT_TIMEOUT => {
                    awaited_count += 1;
                }
                None => {}
            }
        }
        if !silent_names.is_empty() {
            return Err(describe_retention_refusal(&silent_names));
        }
        if awaited_count > 0 || active_reports.is_empty() {
            return Ok(vec![format!("waiting for {awaited_count} compute nodes")]);
        }
        if !self.has_seen_start(rollout) {
            return Err(
                "every compute node has restarted before the command has completed; repeat it"
                    .into(),
            );
        }
        let mut waits = Vec::new();
        for (index, (function, version)) in rollout.list_awaited_versions().into_iter().enumerate()
        {
            let nodes = (active_reports.iter())
                .filter_map(|(name, report)| Some((*name, report.versions.get(index)?)));
            let nodes = Vec::from_iter(nodes);
            let subject = format!("version {version} of {function}");
            let wait = match plan.deployments.get(index) {
                Some(deployment) => {
                    check_deployment(deployment, &subject, &nodes, now - started_at)?
                }
                None if needs_workers(&plan.activations[index]) => {
                    check_activation(plan.activations[index].share_ppm, &subject, &nodes)?
                }
                None => None,
            };
            waits.extend(wait.map(|wait| format!("{subject}: {wait}")));
        }
        Ok(waits)
    }
}

/// Explains why a deployment may not shorten a retention while the nodes `names` do not answer.
pub fn describe_retention_refusal(names: &[String]) -> String {
    format!(
        "nothing is deployed and no retention is shortened, because these nodes do not answer and would serve expired results: {}\n\
         Reconnect, stop or remove them, and repeat the command",
        names.join(", ")
    )
}

fn check_deployment(
    deployment: &Deployment,
    subject: &str,
    nodes: &NodeReadiness,
    elapsed: Duration,
) -> Result<Option<String>, String> {
    let (mut installing_count, mut ready_workers, mut expected_workers) = (0, 0, 0);
    for (name, node) in nodes {
        if let Some(error) = &node.error
            && (!deployment.was_published() || elapsed > STALE_ERROR_TIMEOUT)
        {
            return Err(format!("{subject} failed on {name}: {error}"));
        }
        installing_count += usize::from(node.is_installing);
        ready_workers += u64::from(node.ready_workers);
        expected_workers += u64::from(node.expected_workers);
    }
    let holder_count = nodes.iter().filter(|(_, node)| node.has_package).count();
    if installing_count > 0 || ready_workers < expected_workers {
        Ok(Some(format!(
            "{installing_count} nodes installing, {ready_workers} of {expected_workers} workers ready"
        )))
    } else if expected_workers == 0 {
        Err(format!(
            "no running compute node satisfies the `nodes`, `labels` and `gpus` of {subject}; nodes read their labels and GPUs when they start"
        ))
    } else if deployment.target.files_digest.is_some() && holder_count < QUORUM {
        Ok(Some(format!(
            "waiting for {QUORUM} nodes to sync the package"
        )))
    } else {
        Ok(None)
    }
}

/// Each node that should run the version counts with the fraction of its workers that is ready.
fn check_activation(
    share_ppm: u32,
    subject: &str,
    nodes: &NodeReadiness,
) -> Result<Option<String>, String> {
    let placed_nodes = Vec::from_iter(nodes.iter().filter(|(_, node)| node.expected_workers > 0));
    let fractions = (placed_nodes.iter())
        .map(|(_, node)| f64::from(node.ready_workers) / f64::from(node.expected_workers));
    let ready_fraction = fractions.sum::<f64>() / placed_nodes.len().max(1) as f64;
    let required_fraction = MIN_READY_FRACTION * f64::from(share_ppm) / f64::from(FULL_SHARE_PPM);
    let is_ready = ready_fraction >= required_fraction;
    let starting_nodes = nodes.iter().filter(|(_, node)| {
        (node.is_installing || node.ready_workers < node.expected_workers)
            && node.error.is_none()
            && (node.was_stopped || !is_ready)
    });
    match starting_nodes.count() {
        0 if is_ready => Ok(None),
        0 => Err(format!(
            "only {:.0}% of the workers of {subject} are ready, and it needs {:.0}%; --force overrides this\n{}",
            (100.0 * ready_fraction).floor().abs(),
            (100.0 * required_fraction).ceil(),
            (placed_nodes.iter())
                .find_map(|(name, node)| Some(format!("{name}: {}", node.error.as_ref()?)))
                .unwrap_or(
                    "no running compute node satisfies its `nodes`, `labels` and `gpus`".into()
                )
        )),
        node_count => Ok(Some(format!("starting the workers on {node_count} nodes"))),
    }
}
