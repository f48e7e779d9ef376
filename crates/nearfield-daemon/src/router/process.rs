//! The state that a router's tasks share, and its start, status and drain.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_forwarder::{Forwarder, ForwarderConfig};
use nearfield_transport::{
    Reactor, create_work_spawner, read_clock, wait_until_output_acknowledged,
};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Failure, Role, Traceparent};
use tokio::time::sleep;

use super::downloads::DownloadTable;
use super::upload_budget::UploadBudget;
use crate::config::ClusterConfig;
use crate::monitor::status::{NodeStatus, RoleStatus, RouterCounters, RouterStatus};
use crate::process::NodeContext;
use crate::router::endpoint::RouterEndpoint;
use crate::router::recorder::ReplyRecorder;
use crate::router::request_log::RequestLogs;
use crate::topology::{connect_upstreams, watch_nodes};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time for the last replies to reach the tasks of their connections.
const FLUSH_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Router {
    pub context: Rc<NodeContext>,
    pub reactor: Reactor<RouterEndpoint>,
    pub upload_budget: UploadBudget,
    pub downloads: DownloadTable,
    pub logs: RequestLogs,
    /// Each HTTP call holds a clone until its response is written.
    pub drain_guard: Arc<()>,
    pub is_draining: Cell<bool>,
}

impl Router {
    pub fn start(context: Rc<NodeContext>) -> anyhow::Result<Rc<Self>> {
        let NodeContext {
            config,
            node,
            directory,
            ..
        } = &*context;
        let logs = RequestLogs::open(directory, config.router.result_log_bytes);
        let recorder = ReplyRecorder::new(node.name.clone(), logs.clone());
        let forwarder = Forwarder::new(
            ForwarderConfig {
                neighbour_count: count_neighbours(config, node),
                zone_node_count: (config.list_nodes(Role::Compute))
                    .filter(|other| other.zone == node.zone)
                    .count(),
                work_spawner: Some(create_work_spawner()),
                ..config.router.to_forwarder_config(node, rand::random())
            },
            recorder,
        );
        let reactor = Reactor::listen(&context.local, RouterEndpoint::new(forwarder))?;
        let dialer = reactor.clone();
        watch_nodes(context.clone(), move |context, view| {
            dialer.with(|endpoint, now, links| {
                (endpoint.forwarder).set_sites(now, view.list_file_nodes(), links);
                connect_upstreams(context, &view.nodes, links);
            });
        });
        let router = Rc::new(Self {
            reactor,
            upload_budget: UploadBudget::new(&config.router.limits),
            downloads: DownloadTable::new(config.router.limits.max_transfer_bytes),
            logs,
            drain_guard: Arc::default(),
            is_draining: Cell::new(false),
            context,
        });
        let observer = router.clone();
        router
            .context
            .local
            .observe_handshake_refusals(move |refusal| {
                observer.record_early_refusal(&refusal.device, "", None, &refusal.failure)
            });
        Ok(router)
    }

    /// Counts and logs a refusal that the forwarder did not see. For a connection, `function` is empty.
    pub fn record_early_refusal(
        &self,
        device: &str,
        function: &str,
        traceparent: Option<Traceparent>,
        failure: &Failure,
    ) {
        self.reactor.with(|endpoint, _, _| {
            let recorder = endpoint.forwarder.get_observer_mut();
            recorder.record_early_refusal(device, function, traceparent, failure);
        });
    }

    pub fn get_status(&self) -> NodeStatus {
        self.reactor.inspect(|RouterEndpoint { forwarder, .. }| {
            let statistics = forwarder.get_statistics();
            let mut status = RouterStatus {
                pit_entries: statistics.pit_entries,
                content_store_bytes: statistics.content_store_bytes,
                blob_store_bytes: statistics.blob_store_bytes,
                device_connections: statistics.device_faces,
                next_hops: statistics.next_hops,
                upstream_names: self.context.upstream_names.borrow().clone(),
                functions: forwarder.list_functions(),
                counters: RouterCounters {
                    requests: statistics.requests,
                    results: statistics.results,
                    busy: statistics.busy,
                    failures: statistics.failures,
                    merged: statistics.merged,
                    cache_hits: statistics.cache_hits,
                    identity_mismatches: statistics.identity_mismatches,
                    failovers: statistics.failovers,
                    denied_retries: statistics.denied_retries,
                    shed: statistics.shed,
                    ..RouterCounters::default()
                },
                ..RouterStatus::default()
            };
            forwarder.get_observer().add_to_status(&mut status);
            NodeStatus {
                name: self.context.node.name.clone(),
                not_ready_reason: forwarder
                    .find_not_ready_reason(read_clock())
                    .map(String::from),
                detail: RoleStatus::Router(status),
            }
        })
    }

    /// Waits for pending requests, and for the delivery of their replies. After `drain_timeout` or a
    /// second signal, it fails the rest.
    pub async fn drain(&self) -> std::io::Result<()> {
        tracing::info!("drain started");
        self.reactor.stop_io_threads().await;
        self.is_draining.set(true);
        self.reactor
            .with(|endpoint, now, links| endpoint.forwarder.start_drain(now, links));
        let deliver_replies = async {
            self.wait_until_drained().await;
            self.shut_down().await;
            tracing::info!("waiting for peers to acknowledge the last replies");
            wait_until_output_acknowledged().await;
        };
        tokio::select! {
            () = deliver_replies => tracing::info!("drain completed"),
            () = sleep(self.context.config.router.drain_timeout) => {
                tracing::warn!("drain timed out");
                self.shut_down().await;
            }
            () = self.context.watch_termination()? => {
                tracing::warn!("drain interrupted by a signal");
                self.shut_down().await;
            }
        }
        self.logs.list_logs().for_each(|log| log.write_batch());
        Ok(())
    }

    async fn shut_down(&self) {
        (self.reactor).with(|endpoint, now, links| endpoint.shut_down(now, links));
        sleep(FLUSH_DELAY).await;
    }

    async fn wait_until_drained(&self) {
        while Arc::strong_count(&self.drain_guard) > 1
            || self
                .reactor
                .with(|_, _, links| links.has_unwritten_output())
            || !self
                .reactor
                .inspect(|endpoint| endpoint.forwarder.is_drained(read_clock()))
        {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    }
}

/// Counts the nodes of the cluster file that have a link to `router`.
fn count_neighbours(config: &ClusterConfig, router: &NodeConfig) -> usize {
    let is_neighbour = |node: &&NodeConfig| match (router.role, node.role) {
        (Role::ZoneRouter, Role::ZoneRouter) => node.name != router.name,
        (Role::ZoneRouter, Role::Edge | Role::Compute) | (Role::Edge, Role::ZoneRouter) => {
            node.zone == router.zone
        }
        _ => false,
    };
    config.nodes.iter().filter(is_neighbour).count()
}
