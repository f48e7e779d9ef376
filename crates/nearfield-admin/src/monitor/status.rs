//! `nearfield status`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::bail;
use bytesize::ByteSize;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::monitor::catch_up::CatchUpCheck;
use nearfield_daemon::monitor::overview::{NodeState, NodeSummary, Overview, Repair, Totals};
use nearfield_daemon::monitor::poll_nodes;
use nearfield_daemon::monitor::status::STATUS_PATH;
use nearfield_daemon::monitor::versions::VersionSummary;
use nearfield_daemon::topology::find_unused_zone_router;
use nearfield_membership::FaultTolerance;
use nearfield_transport::AdminClient;

use super::{CommonArguments, format_table};
use crate::sites::print_reports;

/// A larger cluster is summarized by zone and role.
const MAX_LISTED_NODES: usize = 40;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Once no problem remains, `--wait` gives the replicas at least this long to confirm their copies. They
/// need about 2 s, which may exceed the timeout.
const MIN_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How often `--wait` prints the repairs that it waits for.
const NOTICE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// List every node, even in a large cluster
    #[arg(long)]
    all: bool,
    /// Wait this long until every node is ready and every result, job, cancellation and package has
    /// its copies, or else fail
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    /// Restart the timeout of --wait whenever a repair, a join or a removal has copied more
    #[arg(long, requires = "wait")]
    await_repairs: bool,
    #[command(flatten)]
    common: CommonArguments,
}

pub(super) async fn print_report(arguments: Arguments) -> anyhow::Result<()> {
    let (sites, client) = arguments.common.load_sites()?;
    print_reports(&sites, arguments.common.json, async |site| {
        create_report(&arguments, site, &client).await
    })
    .await
}

/// Describes the site that `config` is the view of.
async fn create_report(
    arguments: &Arguments,
    config: &ClusterConfig,
    client: &AdminClient,
) -> anyhow::Result<String> {
    let &Arguments {
        all,
        wait,
        await_repairs,
        ref common,
    } = arguments;
    let (mut start, mut notice_time) = (Instant::now(), Instant::now() + NOTICE_INTERVAL);
    let mut copied_bytes = BTreeMap::new();
    let mut confirmation = None;
    let (responses, mut overview) = loop {
        let request_time = Instant::now();
        let responses = poll_nodes(client, &config.nodes, STATUS_PATH).await;
        let mut overview = Overview::new(&responses);
        overview
            .outages
            .extend(find_unused_zone_router(config, &responses));
        for repair in overview.repairs.iter().filter(|_| await_repairs) {
            let byte_count = repair.progress.copied_bytes;
            if copied_bytes.insert(repair.node.clone(), byte_count) != Some(byte_count) {
                start = Instant::now();
            }
        }
        let mut deadline = start + wait.unwrap_or_default();
        if wait.is_some() && is_healthy(&overview) {
            let (start_time, check) =
                confirmation.get_or_insert_with(|| (Instant::now(), CatchUpCheck::default()));
            deadline = deadline.max(*start_time + MIN_CONFIRMATION_TIMEOUT);
            overview.copy_waits =
                check.list_waits(&responses, &overview, request_time..Instant::now());
        } else {
            confirmation = None;
        }
        if is_healthy(&overview) || Instant::now() >= deadline {
            break (responses, overview);
        }
        if Instant::now() >= notice_time {
            notice_time = Instant::now() + NOTICE_INTERVAL;
            for repair in &overview.repairs {
                anstream::eprintln!("waiting for a repair: {}", format_repair(repair));
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    if responses.iter().all(|(_, response)| response.is_err())
        && let Some((_, Err(error))) = responses.first()
    {
        bail!(
            "no node in {} reported its status: {error}",
            common.sites.cluster.get_config_path().display()
        );
    }
    if let Some(wait) = wait.filter(|_| !is_healthy(&overview)) {
        bail!(
            "the cluster is not ready and fully replicated after {}\n{}",
            humantime::format_duration(wait),
            format_overview(&overview, all).trim_end()
        );
    }
    overview.fault_tolerance = FaultTolerance::evaluate_nodes(&config.nodes);
    common.format_report(&overview, |overview| format_overview(overview, all))
}

fn is_healthy(overview: &Overview) -> bool {
    count_ready_nodes(overview.nodes.iter()) == count_members(overview.nodes.iter())
        && overview.outages.is_empty()
        && overview.under_replicated_shards == Some(0)
        && overview.copy_waits.is_empty()
}

fn format_overview(overview: &Overview, list_all: bool) -> String {
    let list_all = list_all || overview.nodes.len() <= MAX_LISTED_NODES;
    let mut sections = Vec::new();
    if !list_all {
        sections.push(format_groups(&overview.nodes));
    }
    let listed_nodes = overview
        .nodes
        .iter()
        .filter(|node| list_all || node.state != NodeState::Ready);
    let rows = Vec::from_iter(listed_nodes.map(format_node));
    if !rows.is_empty() {
        sections.push(format_table(
            ["NODE", "ROLE", "ZONE", "PENDING", "SLOTS", "STATE"],
            rows,
        ));
    }
    if !overview.versions.is_empty() {
        sections.push(format_versions(&overview.versions));
    }
    sections.push(format_totals(overview));
    sections.extend(overview.fault_tolerance.iter().map(ToString::to_string));
    if !overview.repairs.is_empty() {
        let lines = overview
            .repairs
            .iter()
            .map(|repair| format!("  {}\n", format_repair(repair)));
        sections.push(format!("Repairs:\n{}", lines.collect::<String>()));
    }
    if !overview.copy_waits.is_empty() {
        sections.push(format!(
            "Missing copies:\n  {}\n",
            overview.copy_waits.join("\n  ")
        ));
    }
    sections.extend(
        overview
            .outages
            .iter()
            .chain(&overview.failing_versions)
            .map(|outage| format!("OUTAGE: {outage}\n")),
    );
    sections.join("\n")
}

fn format_repair(repair: &Repair) -> String {
    let Repair { node, progress, .. } = repair;
    let total_bytes = progress.copied_bytes + progress.remaining_bytes;
    let [copied, total, rate] = [
        progress.copied_bytes,
        total_bytes,
        progress.bytes_per_second,
    ]
    .map(|byte_count| ByteSize(byte_count).display().si());
    let time = (repair.remaining_seconds.map(Duration::from_secs)).map_or(String::new(), |time| {
        format!(", {} left", humantime::format_duration(time))
    });
    format!("{node} has copied {copied} of about {total} at {rate}/s{time}")
}

fn format_node(node: &NodeSummary) -> [String; 6] {
    let reason = node.reason.as_deref().unwrap_or_default();
    let state = match node.state {
        NodeState::Ready => "ready".into(),
        NodeState::Removed => "removed".into(),
        NodeState::NotReady => format!("not ready: {reason}"),
        NodeState::Unreachable => format!("unreachable: {reason}"),
    };
    [
        node.name.clone(),
        node.role.to_string(),
        node.zone.clone(),
        node.pending_entries.to_string(),
        format_slots(&[node]),
        state,
    ]
}

fn format_groups(nodes: &[NodeSummary]) -> String {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        groups
            .entry((&node.zone, node.role))
            .or_default()
            .push(node);
    }
    let rows = groups.into_iter().map(|((zone, role), nodes)| {
        let pending_entries: u64 = nodes.iter().map(|node| node.pending_entries).sum();
        let ready = format!(
            "{}/{}",
            count_ready_nodes(nodes.iter().copied()),
            count_members(nodes.iter().copied())
        );
        [
            zone.clone(),
            role.to_string(),
            ready,
            pending_entries.to_string(),
            format_slots(&nodes),
        ]
    });
    format_table(["ZONE", "ROLE", "READY", "PENDING", "SLOTS"], rows)
}

fn count_ready_nodes<'a>(nodes: impl Iterator<Item = &'a NodeSummary>) -> usize {
    nodes.filter(|node| node.state == NodeState::Ready).count()
}

fn count_members<'a>(nodes: impl Iterator<Item = &'a NodeSummary>) -> usize {
    nodes
        .filter(|node| node.state != NodeState::Removed)
        .count()
}

/// Names the compute node whose disk will be full first.
fn format_disk_forecast(nodes: &[NodeSummary]) -> String {
    let forecasts = nodes
        .iter()
        .filter_map(|node| Some((node.disk_days_left?, &node.name)));
    match forecasts.min_by(|left, right| left.0.total_cmp(&right.0)) {
        Some((days, name)) => format!("{days:.1} days on {name}, the first to fill"),
        None => "no store has grown recently".into(),
    }
}

fn format_versions(versions: &[VersionSummary]) -> String {
    let rows = versions.iter().map(|summary| {
        [
            summary.function.clone(),
            format!("{} ({})", summary.version, summary.describe_role()),
            format!("{}/{}", summary.ready_workers, summary.expected_workers),
            summary.dead_workers.to_string(),
            summary.running.to_string(),
            summary.queued.to_string(),
        ]
    });
    format_table(
        [
            "FUNCTION", "VERSION", "WORKERS", "DEAD", "RUNNING", "QUEUED",
        ],
        rows,
    )
}

fn format_slots(nodes: &[&NodeSummary]) -> String {
    let used_slots: u64 = nodes.iter().map(|node| node.used_slots).sum();
    match nodes.iter().map(|node| node.total_slots).sum::<u64>() {
        0 => "-".into(),
        total_slots => format!("{used_slots}/{total_slots}"),
    }
}

fn format_totals(overview: &Overview) -> String {
    let Totals {
        requests,
        results,
        busy,
        failures,
        merged,
        cache_hits,
        storage_hits,
        executions,
    } = overview.totals;
    let shards = match overview
        .under_replicated_shards
        .zip(overview.unavailable_shards)
    {
        Some((under_replicated, unavailable)) => {
            let waits = overview
                .shard_waits
                .iter()
                .map(|wait| format!("\n  {wait}"));
            format!(
                "{under_replicated} ({unavailable} unavailable){}",
                String::from_iter(waits)
            )
        }
        None => format!(
            "unknown, because {}",
            if overview.map_problem.is_some() {
                "the cluster map is in doubt"
            } else {
                "no controller answered"
            }
        ),
    };
    let functions = overview
        .function_versions
        .iter()
        .map(|(name, version)| format!("{name} (version {version})"));
    format!(
        "Nodes ready: {} of {}\n\
         Controller leader: {}\n\
         Pending entries: {}\n\
         Under-replicated shards: {shards}\n\
         Functions: {}\n\
         Disk left: {}\n\
         Requests since the nodes started: {requests} ({results} results, {busy} busy, {failures} failures)\n\
         Executions since then: {executions} ({merged} requests merged, {cache_hits} answered from cache, {storage_hits} from storage)\n",
        count_ready_nodes(overview.nodes.iter()),
        count_members(overview.nodes.iter()),
        overview.leader.as_deref().unwrap_or("none"),
        overview.pending_entries,
        Vec::from_iter(functions).join(", "),
        format_disk_forecast(&overview.nodes),
    )
}
