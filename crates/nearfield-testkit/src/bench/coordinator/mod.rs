//! Conducts a run: starts the load processes together, injects faults, and collects the records.

mod plan;
mod processes;

use std::collections::BTreeMap;
use std::path::Path;
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use nearfield_transport::read_clock;

use self::plan::RunPlan;
use self::processes::LoadProcesses;
use crate::bench::arguments::BenchArguments;
use crate::bench::clock::{get_time_until, get_unix_us};
use crate::bench::executions::ExecutionLogs;
use crate::bench::floor::FloorSampler;
use crate::bench::host::HostMonitor;
use crate::bench::load::protocol::{Counters, LoadMessage, StartTime};
use crate::bench::recording::Recording;
use crate::bench::schedule::ScheduledFault;

/// Leaves the load processes time to read their start message.
const START_DELAY_US: u64 = 50_000;
const SAMPLE_INTERVAL_US: u64 = 1_000_000;

pub fn record_run(arguments: &BenchArguments) -> Result<Recording> {
    let cluster = arguments.cluster.load_config()?;
    let plan = RunPlan::new(arguments, &cluster)?;
    let data_directory = arguments.get_data_directory();
    // One part cannot judge executions, since the other parts request the same identities.
    let local_logs = (data_directory.is_some() && arguments.part.is_none())
        .then(|| cluster.get_executions_directory())
        .filter(|directory| directory.is_dir());
    let logs = arguments.executions.clone().or(local_logs);
    let mut logs = logs.map(ExecutionLogs::open).transpose()?;
    if arguments.seed.is_none() && arguments.trace.is_none() {
        logs.iter_mut()
            .try_for_each(ExecutionLogs::skip_existing_lines)?;
    }

    let mut processes = LoadProcesses::spawn(
        &plan.assignment,
        plan.choose_process_count(arguments.processes)?,
    )?;
    let (connected_count, device_count) = (processes.wait_until_ready()?, plan.count_own_devices());
    ensure!(
        connected_count > 0,
        "no device could connect to an edge router; is the cluster running?"
    );
    if connected_count < device_count {
        eprintln!(
            "warning: only {connected_count} of {device_count} devices reached their own edge router"
        );
    }

    let floor_sampler = match (plan.assignment.source.get_image_mix(), &data_directory) {
        (Some(mix), _) if !arguments.floor_servers.is_empty() => {
            Some(FloorSampler::connect(&arguments.floor_servers, mix)?)
        }
        (Some(mix), Some(directory)) => Some(FloorSampler::connect_locally(directory, mix)?),
        _ => None,
    };

    let start = choose_start_time(arguments.start_at)?;
    let mut recording = Recording::new(plan.describe_run(start.unix_us));
    if let Some(seed) = recording.run.seed {
        eprintln!("seed {seed}");
    }
    processes.send_start(start)?;
    let injectors = data_directory.as_ref().map_or_else(Vec::new, |directory| {
        spawn_fault_injectors(directory, &plan.summary.faults, start.unix_us)
    });
    let end_us = start.unix_us + recording.run.duration_us;
    let floor = floor_sampler.map(|sampler| sampler.spawn(start.unix_us, end_us));
    let mut monitor = HostMonitor::new(data_directory);
    collect_records(
        processes,
        plan.estimate_request_count(),
        &mut monitor,
        &mut recording,
    )?;
    if let Some(floor) = floor {
        recording.floor = floor.join().expect("the sampler does not panic");
    }
    for injector in injectors {
        injector.join().expect("an injector does not panic")?;
    }
    if let Some(logs) = &logs {
        recording.add_executions(logs, &monitor)?;
    }
    Ok(recording)
}

fn choose_start_time(start_at: Option<u32>) -> Result<StartTime> {
    let (now_us, now) = (get_unix_us(), read_clock());
    let unix_us = start_at.map_or(now_us + START_DELAY_US, |seconds| {
        u64::from(seconds) * 1_000_000
    });
    let delay_us = unix_us.checked_sub(now_us).with_context(|| {
        let seconds = (now_us - unix_us) as f64 / 1e6;
        format!("--start-at had passed {seconds:.1} s before the devices were connected")
    })?;
    Ok(StartTime {
        unix_us,
        boot_ns: now.as_nanos() + delay_us * 1000,
    })
}

/// Each node has its own thread, so that a slow restart does not delay the faults of other nodes.
fn spawn_fault_injectors(
    data_directory: &Path,
    faults: &[ScheduledFault],
    start_us: u64,
) -> Vec<JoinHandle<Result<()>>> {
    let mut faults_by_node: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for fault in faults {
        faults_by_node
            .entry(&fault.node)
            .or_default()
            .push(fault.clone());
    }
    let spawn_injector = |faults: Vec<ScheduledFault>| {
        let data_directory = data_directory.to_owned();
        std::thread::spawn(move || {
            faults.into_iter().try_for_each(
                |ScheduledFault {
                     at_us,
                     action,
                     node,
                 }| {
                    std::thread::sleep(get_time_until(start_us + at_us));
                    crate::local::apply_fault(&data_directory, action, &node)
                        .with_context(|| format!("the fault on {node} with at_us {at_us} failed"))
                },
            )
        })
    };
    faults_by_node.into_values().map(spawn_injector).collect()
}

fn collect_records(
    processes: LoadProcesses,
    request_count: u64,
    monitor: &mut HostMonitor,
    recording: &mut Recording,
) -> Result<()> {
    let Recording {
        run,
        history,
        images,
        ..
    } = recording;
    history.requests.reserve(request_count as usize);
    let style = ProgressStyle::with_template(
        "{elapsed_precise} {wide_bar} {human_pos}/{human_len} replies{msg}",
    )?;
    let bar = ProgressBar::new(request_count).with_style(style);
    let mut counters = vec![Counters::default(); processes.get_count()];
    let mut running_count = processes.get_count();
    std::thread::sleep(get_time_until(run.start_us));
    let (mut next_sample_us, end_us) = (run.start_us, run.start_us + run.duration_us);
    while running_count > 0 {
        // Usage covers the time of sending. Later samples only track which processes are alive.
        let now_us = get_unix_us();
        if now_us > end_us && run.hosts.is_empty() {
            run.hosts.push(monitor.sample_usage()?);
        } else if now_us >= next_sample_us {
            monitor.sample_usage()?;
            next_sample_us = now_us + SAMPLE_INTERVAL_US;
        }

        match processes.receive_message()? {
            (index, LoadMessage::Counters(latest)) => {
                counters[index] = latest;
                let sum =
                    |get_field: fn(&Counters) -> u64| counters.iter().map(get_field).sum::<u64>();
                let (pending, failed) = (
                    sum(|count| count.sent - count.replied),
                    sum(|count| count.failed),
                );
                bar.set_message(format!(", {pending} pending, {failed} busy or failed"));
                bar.set_position(sum(|count| count.replied));
            }
            (_, LoadMessage::Records(records)) => history.requests.extend(records),
            (_, LoadMessage::Images(records)) => images.extend(records),
            (
                _,
                LoadMessage::Finished {
                    plan_runtimes,
                    edge_failover_count,
                    device_timeout_count,
                },
            ) => {
                run.plan_runtimes.extend(plan_runtimes);
                run.edge_failover_count += edge_failover_count;
                run.device_timeout_count += device_timeout_count;
                running_count -= 1;
            }
            (_, LoadMessage::Ready { .. } | LoadMessage::Failed(_)) => {}
        }
    }
    bar.finish_and_clear();
    Ok(())
}
