//! Assembles the compute process, and feeds the state machine the events that are not frames.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_executor::{ComputeConfig, ComputeNode, ComputeSettings};
use nearfield_membership::{HostLockId, Launch, NodeDescriptor};
use nearfield_transport::{Reactor, create_work_spawner, http, spawn_task};
use nearfield_wire::Role;
use nearfield_worker::{Event, ExecutionResult, Runner, StartError};

use super::function_table::FunctionTable;
use super::hints::append_files_hint;
use super::package_relay::PackageRelay;
use super::result_copies::ResultCopies;
use super::worker_pools::report_workers;
use crate::cancelled_jobs::CancelledJobs;
use crate::node::administration::handle_request;
use crate::node::calls;
use crate::node::controller_links::maintain_controller_links;
use crate::node::driver::{Driver, exit_process, update_executor};
use crate::node::function_host::create_runner_options;
use crate::node::functions::FunctionHost;
use crate::node::kill_timer::KillTimer;
use crate::node::store::{SyncStatus, open_store};
use crate::node::systemd::extend_stop_timeout;
use crate::process::NodeContext;
use crate::topology::{connect_upstreams, watch_nodes};

const STORE_SIZE_INTERVAL: Duration = Duration::from_secs(5);

/// Serves until the state machine ends the process. It returns only if startup fails.
pub(crate) async fn run_process(
    context: Rc<NodeContext>,
    launch: Launch,
    dead_host_locks: Vec<HostLockId>,
) -> anyhow::Result<ExitCode> {
    let termination = context.watch_termination()?;
    let config = create_config(&context, launch, dead_host_locks);
    let (storage, syncs) = open_store(&context.directory, context.config.store.clone())
        .unwrap_or_else(|error| exit_process(&error.into(), &context.directory));
    let node = ComputeNode::new(nearfield_transport::read_clock(), config, storage)
        .unwrap_or_else(|reason| exit_process(&reason, &context.directory));

    let gateway = calls::create_gateway(&context)?;
    let runner_options = create_runner_options(&context, gateway.clone())?;
    let reactor_cell = Rc::new(OnceCell::<Reactor<Driver>>::new());
    let get_reactor = {
        let cell = reactor_cell.clone();
        move || {
            cell.get()
                .expect("no task runs before the reactor exists")
                .clone()
        }
    };
    let runner = Runner::new(runner_options, {
        let get_reactor = get_reactor.clone();
        move |event| handle_runner_event(&get_reactor(), event)
    });
    let copies = ResultCopies::new(context.clone());
    let on_result_copy = Box::new({
        let (copies, get_reactor) = (copies.clone(), get_reactor.clone());
        move |copy| copies.start_copy(get_reactor(), copy)
    });
    let on_task_output = Rc::new(move |output| {
        update_executor(&get_reactor(), |executor, now, links| {
            executor.handle_task_output(now, output, links)
        })
    });
    let CancelledJobs(restored_cancellations) = CancelledJobs::read_file(&context.config)
        .inspect_err(|error| {
            tracing::error!("jobs on an older disk may run although cancelled: {error:#}")
        })
        .unwrap_or_default();
    let driver = Driver {
        node,
        syncs: syncs.clone(),
        runner,
        gateway,
        functions: FunctionTable::default(),
        packages: PackageRelay::new(),
        on_task_output,
        on_result_copy,
        kill_timer: KillTimer::new()?,
        disk_growth: Default::default(),
        node_directory: context.directory.clone(),
        restored_cancellations,
        pending_resets: HashMap::new(),
    };
    let reactor = Reactor::listen(&context.local, driver)?;
    reactor_cell.get_or_init(|| reactor.clone());
    let export_reactor = reactor.clone();
    (context.local).accept_bulk_connections(async move |connection| {
        copies.serve_export(&export_reactor, connection).await
    });

    let functions = FunctionHost::start(context.clone(), reactor.clone());
    let (http_context, http_reactor) = (context.clone(), reactor.clone());
    http::serve(&context.local, move |request, _| {
        handle_request(
            http_context.clone(),
            http_reactor.clone(),
            functions.clone(),
            request,
        )
    })?;
    spawn_task(forward_syncs(context.clone(), reactor.clone(), syncs));
    spawn_task(maintain_controller_links(context.clone(), reactor.clone()));
    spawn_task(sample_store_size(reactor.clone()));
    let dialer = reactor.clone();
    let gateway = reactor.inspect(|driver| driver.gateway.clone());
    watch_nodes(context.clone(), move |context, view| {
        let nodes = &view.nodes;
        gateway.replace_edges(calls::select_edges(context, nodes));
        dialer.with(|_, _, links| connect_upstreams(context, nodes, links));
    });
    tracing::info!(
        node = context.node.name,
        launch = launch.sequence,
        "compute node started"
    );

    termination.await;
    tracing::info!("draining");
    extend_stop_timeout(reactor.inspect(|driver| driver.functions.find_max_runtime()));
    reactor.stop_io_threads().await;
    reactor.with(|driver, now, links| driver.node.start_drain(now, links));
    std::future::pending().await
}

fn create_config(
    context: &NodeContext,
    launch: Launch,
    dead_host_locks: Vec<HostLockId>,
) -> ComputeConfig {
    let (node, cluster) = (&context.node, &context.config);
    ComputeConfig {
        descriptor: NodeDescriptor::from(node),
        site: node.site.clone(),
        controllers: cluster
            .list_nodes(Role::Controller)
            .map(|controller| controller.name.clone())
            .collect(),
        launch,
        dead_host_locks,
        settings: ComputeSettings {
            slots: node.slots.unwrap_or(cluster.compute.slots),
            long_slots: node.long_slots.unwrap_or(cluster.compute.long_slots),
            ..cluster.compute.clone()
        },
        // `FunctionHost` installs them, once it has compared them with the map.
        functions: Vec::new(),
        seed: rand::random(),
        work_spawner: Some(create_work_spawner()),
    }
}

fn handle_runner_event(reactor: &Reactor<Driver>, event: Event) {
    match event {
        Event::Progress { id, fraction } => {
            update_executor(reactor, |executor, now, _| {
                executor.handle_execution_progress(now, id, fraction)
            });
        }
        Event::Checkpoint { id, content } => update_executor(reactor, |executor, now, _| {
            executor.handle_execution_checkpoint(now, id, content)
        }),
        Event::Started { id, function_index } => {
            reactor.with(|driver, now, _| driver.functions.record_start(now, id, function_index))
        }
        Event::Ended {
            id,
            execution_result,
        } => end_execution(reactor, id, execution_result),
        Event::Workers {
            function_index,
            status,
        } => reactor.with(|driver, _, _| report_workers(driver, function_index, status)),
    }
}

fn end_execution(reactor: &Reactor<Driver>, id: u64, execution_result: ExecutionResult) {
    reactor.with(|driver, now, links| {
        if execution_result == ExecutionResult::Cancelled {
            for child in driver.gateway.list_awaited_children(id) {
                nearfield_transport::spawn_task(calls::cancel_child(reactor.clone(), child));
            }
        }
        let execution_result = calls::end_execution(&driver.gateway, id, execution_result);
        driver.functions.record_end(now, id, &execution_result);
        if let Some(executor) = driver.node.get_executor_mut() {
            executor.handle_execution_ended(
                now,
                id,
                convert_execution_result(execution_result),
                links,
            );
        }
    });
}

fn convert_execution_result(
    execution_result: ExecutionResult,
) -> nearfield_executor::ExecutionResult {
    use nearfield_executor::ExecutionResult as Target;
    match execution_result {
        ExecutionResult::Result(content) => Target::Result(content),
        ExecutionResult::Error(message) => Target::Error(append_files_hint(message)),
        ExecutionResult::Transient(message) => Target::Transient(message),
        ExecutionResult::Crashed(message) => Target::Crashed(message),
        ExecutionResult::NotStarted(StartError::DiskFull) => Target::DiskFull,
        ExecutionResult::NotStarted(StartError::Other(message)) => Target::NotStarted(message),
        ExecutionResult::Cancelled => Target::Cancelled,
    }
}

async fn forward_syncs(context: Rc<NodeContext>, reactor: Reactor<Driver>, syncs: Arc<SyncStatus>) {
    loop {
        let result = syncs.wait_for_sync().await;
        let id = result.unwrap_or_else(|error| exit_process(&error.into(), &context.directory));
        update_executor(&reactor, |executor, now, _| {
            executor.handle_sync_completed(now, id)
        });
    }
}

async fn sample_store_size(reactor: Reactor<Driver>) {
    loop {
        // The first sample follows the store's initial allocations, which are no growth.
        tokio::time::sleep(STORE_SIZE_INTERVAL).await;
        reactor.with(|driver, now, _| {
            if let Some(storage) = driver.node.get_storage() {
                driver
                    .disk_growth
                    .record_size(now, storage.get_usage().used_bytes);
            }
        });
    }
}
