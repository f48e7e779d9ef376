//! Finds the leading controller and sends it administration requests.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{bail, ensure};
use futures_util::future::select_ok;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::controller::{
    BOOTSTRAP_PATH, BootstrapResponse, CONFIRMED_MAP_QUERY, MAP_PATH, OPERATIONS_PATH,
    RECOVER_PATH, VOTERS_PATH,
};
use nearfield_membership::{ClusterMap, Operation, RecoveryOptions};
use nearfield_transport::{AdminClient, AdminError};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{ErrorCode, Role};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use self::Progress::{Done, Waiting};
use crate::sites::label_lines;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers a restart of the controllers, their catch-up and an election.
const LEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// Covers the start of compute nodes, which open their stores before they connect.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The result of one check in [`ControllerClient::wait_until`].
pub(super) enum Progress<T> {
    Done(T),
    /// Says what the command waits for, unless it is empty.
    Waiting(String),
}

/// Administers one site through its controllers.
pub struct ControllerClient {
    pub(super) config: ClusterConfig,
    pub(super) admin: AdminClient,
    /// The nodes whose machines the operator has confirmed to be off.
    pub(super) offline_nodes: Vec<String>,
    /// The index of the controller to ask first.
    leader_index: Cell<usize>,
    last_progress: RefCell<String>,
}

impl AsRef<ClusterConfig> for ControllerClient {
    fn as_ref(&self) -> &ClusterConfig {
        &self.config
    }
}

impl ControllerClient {
    /// Creates the client of the one site that `config` has or is the view of.
    pub fn new(config: ClusterConfig) -> anyhow::Result<Self> {
        ensure!(
            (config.nodes.iter()).all(|node| node.site == config.get_site()),
            "a client needs the view of one site"
        );
        ensure!(
            config.list_nodes(Role::Controller).next().is_some(),
            label_lines(&config, "the cluster file has no controller")
        );
        let admin = config.create_admin_client()?.with_timeout(REQUEST_TIMEOUT);
        Ok(Self {
            config,
            admin,
            offline_nodes: Vec::new(),
            leader_index: Cell::new(0),
            last_progress: RefCell::default(),
        })
    }

    /// Prints `line`, with this site's name if there are several.
    pub fn print_line(&self, line: impl std::fmt::Display) {
        println!("{}", label_lines(&self.config, line));
    }

    /// Exempts `offline_nodes`, whose machines are off, from confirming changes.
    pub fn with_offline_nodes(mut self, offline_nodes: &[String]) -> Self {
        self.offline_nodes = offline_nodes.into();
        self
    }

    /// Creates the cluster unless it exists. It waits for the controllers to start.
    pub async fn bootstrap_cluster(&self) -> anyhow::Result<BootstrapResponse> {
        self.query_leader(async |controller| {
            self.admin.post_json(controller, BOOTSTRAP_PATH, &()).await
        })
        .await
    }

    /// Rebuilds a lost or stale map from the compute nodes, and returns the map in effect.
    pub async fn recover_cluster(&self, options: &RecoveryOptions) -> anyhow::Result<ClusterMap> {
        self.wait_until(async |elapsed| {
            let step = self.query_leader::<Option<String>>(async |controller| {
                (self.admin.post_json(controller, RECOVER_PATH, options)).await
            });
            let Some(progress) = step.await? else {
                return Ok(Done(()));
            };
            ensure!(
                elapsed < RECOVERY_TIMEOUT,
                "the map is not recovered after {RECOVERY_TIMEOUT:?}: {progress}\n\
                 Start every compute node, or name those whose machines are off with --offline"
            );
            Ok(Waiting(progress))
        })
        .await?;
        self.read_map().await
    }

    /// Returns whether any controller accepts a connection.
    pub async fn has_listening_controller(&self) -> bool {
        let connections = (self.config.list_nodes(Role::Controller))
            .map(|node| Box::pin(TcpStream::connect(&node.http_address)));
        matches!(
            timeout(REQUEST_TIMEOUT, select_ok(connections)).await,
            Ok(Ok(_))
        )
    }

    /// Returns the latest committed map.
    pub async fn read_map(&self) -> anyhow::Result<ClusterMap> {
        self.query_leader(async |controller| self.admin.get_json(controller, MAP_PATH).await)
            .await
    }

    /// Like [`Self::read_map`], but fails if the compute nodes may have a newer map.
    pub async fn read_confirmed_map(&self) -> anyhow::Result<ClusterMap> {
        let path = format!("{MAP_PATH}?{CONFIRMED_MAP_QUERY}");
        self.query_leader(async |controller| self.admin.get_json(controller, &path).await)
            .await
    }

    /// Submits `operation` until a map satisfies `has_committed`.
    pub(super) async fn commit_operation(
        &self,
        operation: &Operation,
        has_committed: impl Fn(&ClusterMap) -> bool,
    ) -> anyhow::Result<()> {
        while !has_committed(&self.read_map().await?) {
            self.submit_operation(operation).await?;
        }
        Ok(())
    }

    /// Submits `operation` once, and leaves it time to commit.
    pub(super) async fn submit_operation(&self, operation: &Operation) -> anyhow::Result<()> {
        self.query_leader::<()>(async |controller| {
            self.admin
                .post_json(controller, OPERATIONS_PATH, operation)
                .await
        })
        .await?;
        sleep(POLL_INTERVAL).await;
        Ok(())
    }

    /// Makes the cluster file's controllers the voters, and waits until the map publishes them.
    pub async fn update_controllers(&self) -> anyhow::Result<Vec<String>> {
        let controllers = self.config.list_nodes(Role::Controller);
        let mut names = Vec::from_iter(controllers.map(|node| node.name.clone()));
        names.sort_unstable();
        self.query_leader::<()>(async |controller| {
            self.admin
                .clone()
                .with_timeout(LEADER_TIMEOUT)
                .post_json(controller, VOTERS_PATH, &names)
                .await
        })
        .await?;
        self.wait_until(async |_| {
            let map = self.read_map().await?;
            Ok(match map.get_controllers().addresses.keys().eq(&names) {
                true => Done(()),
                false => Waiting("waiting for the map to publish the controllers".into()),
            })
        })
        .await?;
        Ok(names)
    }

    /// Repeats `check` until it is done or fails, and prints each change of what it waits for. It gets
    /// the time since the first check.
    pub(super) async fn wait_until<T>(
        &self,
        mut check: impl AsyncFnMut(Duration) -> anyhow::Result<Progress<T>>,
    ) -> anyhow::Result<T> {
        let started_at = Instant::now();
        loop {
            match check(started_at.elapsed()).await? {
                Done(value) => return Ok(value),
                Waiting(progress)
                    if !progress.is_empty() && *self.last_progress.borrow() != progress =>
                {
                    eprintln!("{}", label_lines(&self.config, &progress));
                    self.last_progress.replace(progress);
                }
                Waiting(_) => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn query_leader<T>(
        &self,
        send_request: impl AsyncFn(&NodeConfig) -> Result<T, AdminError>,
    ) -> anyhow::Result<T> {
        let controllers: Vec<_> = self.config.list_nodes(Role::Controller).collect();
        let deadline = Instant::now() + LEADER_TIMEOUT;
        loop {
            let mut errors = Vec::new();
            for _ in 0..controllers.len() {
                match send_request(controllers[self.leader_index.get()]).await {
                    Ok(response) => return Ok(response),
                    Err(AdminError::Refused { failure, .. })
                        if failure.code != ErrorCode::Unavailable =>
                    {
                        bail!(failure.message)
                    }
                    Err(error) => errors.push(error.to_string()),
                }
                self.leader_index
                    .update(|index| (index + 1) % controllers.len());
            }
            ensure!(
                Instant::now() < deadline,
                "found no leading controller within {LEADER_TIMEOUT:?}:\n  {}",
                errors.join("\n  ")
            );
            sleep(POLL_INTERVAL).await;
        }
    }
}
