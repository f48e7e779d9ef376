//! A load process: runs one share of the devices and returns their records.

mod fleet;
mod inputs;
pub mod protocol;
mod recorder;
mod send_timer;
mod timers;

use std::io::{stdin, stdout};
use std::time::Duration;

use anyhow::{Context, Result};
use nearfield_client::DeviceCredentials;
use nearfield_transport::security::{Access, CredentialsDirectory};
use nearfield_transport::{Dialer, Reactor, create_runtime, request_short_time_slice};
use tokio::time::{Instant, sleep};

use self::fleet::{Fleet, parse_device_position};
use self::protocol::{Assignment, LoadMessage, StartTime, read_message, write_message};
use self::send_timer::send_on_schedule;

pub const COMMAND_NAME: &str = "bench-load";
/// The run starts without the remaining devices when none has connected for this long.
const CONNECT_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Devices dial in batches, so that they do not overflow the edge routers' accept queues.
const DIAL_BATCH_SIZE: usize = 128;
const DIAL_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const RECORDS_PER_MESSAGE: usize = 4096;

pub fn run_load_process() -> Result<()> {
    let assignment = read_message(&mut stdin()).context("`nearfield bench` starts this command")?;
    // The client library's threads do the same. Otherwise every node that a send wakes preempts it.
    request_short_time_slice();
    match create_runtime()?.block_on(run_devices(assignment)) {
        Ok(()) => Ok(()),
        Err(error) => send_message(&LoadMessage::Failed(format!("{error:#}"))),
    }
}

/// Fails once the coordinator has gone, which ends this process too.
fn send_message(message: &LoadMessage) -> Result<()> {
    write_message(&mut stdout().lock(), message)
}

async fn run_devices(assignment: Assignment) -> Result<()> {
    let reactor = Reactor::new(Fleet::new(&assignment)?, build_dialer(&assignment)?);
    let connected_count = connect_devices(&reactor).await;
    send_message(&LoadMessage::Ready { connected_count })?;

    let start: StartTime = tokio::task::spawn_blocking(|| read_message(&mut stdin())).await??;
    reactor.with(|fleet, _, _| fleet.recorder.set_start(start));
    tokio::select! {
        Err(error) = send_on_schedule(&reactor) => return Err(error).context("the send timer failed"),
        outcome = report_until_finished(&reactor) => outcome?,
    }

    for records in reactor
        .with(|fleet, _, _| fleet.recorder.take_records())
        .chunks(RECORDS_PER_MESSAGE)
    {
        send_message(&LoadMessage::Records(records.to_vec()))?;
    }
    send_message(&LoadMessage::Images(
        reactor.with(|fleet, _, _| fleet.recorder.take_images()),
    ))?;
    send_message(
        &reactor.inspect(|Fleet { recorder, .. }| LoadMessage::Finished {
            plan_runtimes: recorder.plan_runtimes.clone().into_iter().collect(),
            edge_failover_count: recorder.resend_count,
            device_timeout_count: recorder.device_timeout_count,
        }),
    )
}

async fn report_until_finished(reactor: &Reactor<Fleet>) -> Result<()> {
    let mut is_finished = false;
    while !is_finished {
        // One more interval after the last reply gives a duplicate of it time to arrive.
        is_finished = reactor.inspect(Fleet::is_finished);
        sleep(POLL_INTERVAL).await;
        send_message(&LoadMessage::Counters(
            reactor.inspect(|fleet| fleet.recorder.counters),
        ))?;
    }
    Ok(())
}

/// Returns how many devices have reached their own edge router.
async fn connect_devices(reactor: &Reactor<Fleet>) -> usize {
    let device_count = reactor.inspect(Fleet::get_device_count);
    let (mut dialed_count, mut connected_count) = (0, 0);
    let mut last_change = Instant::now();
    while dialed_count < device_count
        || (connected_count < device_count && last_change.elapsed() < CONNECT_STALL_TIMEOUT)
    {
        let batch = dialed_count..device_count.min(dialed_count + DIAL_BATCH_SIZE);
        dialed_count = batch.end;
        reactor.with(|fleet, now, out| fleet.start_devices(now, batch, out));
        sleep(DIAL_BATCH_INTERVAL).await;
        let previous_count = std::mem::replace(
            &mut connected_count,
            reactor.inspect(Fleet::count_connected),
        );
        if connected_count > previous_count {
            last_change = Instant::now();
        }
    }
    connected_count
}

/// On a cluster with credentials, every device gets its own token, as in production.
fn build_dialer(assignment: &Assignment) -> Result<Dialer> {
    let mut credentials = Vec::new();
    if let Some(path) = &assignment.credentials_directory {
        let directory = CredentialsDirectory::new(path);
        let issuer = directory
            .load_token_issuer()
            .context("cannot issue tokens for the devices")?;
        let template = DeviceCredentials::new(&directory.read_authority()?, "")?;
        for device in assignment.share.list_devices(assignment.device_count) {
            let access = Access::Device(assignment.functions.clone());
            credentials.push(
                template.with_token(&issuer.issue_token(&format!("bench-{device}"), access)?),
            );
        }
    }
    Ok(Dialer::Device(Box::new(move |name| {
        credentials.get(parse_device_position(name)).cloned()
    })))
}
