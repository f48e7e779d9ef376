//! Waits until every router follows the map's versions of a function.

use std::fmt::Display;
use std::time::Duration;

use anyhow::{bail, ensure};
use nearfield_daemon::monitor::functions::{FUNCTIONS_PATH, FunctionsStatus};
use nearfield_daemon::monitor::poll_nodes;
use nearfield_daemon::monitor::status::{NodeStatus, RoleStatus, STATUS_PATH};
use nearfield_membership::{
    ActivationStatus, ActivationTracker, ClusterMap, VersionReport, VersionState,
};
use nearfield_transport::read_clock;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::link::FunctionRoute;
use nearfield_wire::{Role, UNCONFIRMED_REASON};

use super::ControllerClient;
use crate::control::client::Progress::{Done, Waiting};

/// How long the nodes may take to confirm a change.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Lists the qualified active version and then the others with their shares, as text that can be
/// compared.
fn describe_versions(
    name: impl Display,
    active: Option<String>,
    others: impl Iterator<Item = (String, u32)>,
) -> String {
    active.map_or_else(String::new, |active| {
        format!("{name} {active} {:?}", Vec::from_iter(others))
    })
}

fn describe_route(route: Option<&FunctionRoute>) -> String {
    route.map_or_else(String::new, |route| {
        let qualify = |label| route.get_qualified_version(label).to_owned();
        let others = route.other_versions.iter();
        describe_versions(
            &route.function,
            Some(qualify(&route.version)),
            others.map(|other| (qualify(&other.version), other.share_ppm)),
        )
    })
}

fn describe_map(map: &ClusterMap, name: &str) -> String {
    let function = map.get_functions().get(name).cloned().unwrap_or_default();
    let active = map.find_active_version(name);
    let others = (function.versions.iter())
        .filter(|other| other.state == VersionState::Published && Some(*other) != active)
        .map(|other| {
            (
                function.qualify_version(other),
                function.get_canary_share(&other.version),
            )
        });
    describe_versions(
        name,
        active.map(|active| function.qualify_version(active)),
        others,
    )
}

fn suggest_offline_options(reports: &[VersionReport]) -> String {
    let silent_nodes =
        (reports.iter()).filter(|report| report.version.is_none() && !report.is_stopped);
    let options = String::from_iter(silent_nodes.map(|node| format!(" --offline {}", node.name)));
    match options.is_empty() {
        true => options,
        false => format!("\nIf these nodes' machines are off, repeat the command with{options}"),
    }
}

impl ControllerClient {
    /// Waits until every edge router can reach the active version of each function that a compute
    /// node runs. An edge router is ready as soon as it can reach any one.
    pub async fn wait_for_routes(&self, timeout: Duration) -> anyhow::Result<()> {
        let statuses = self.poll_functions(&self.read_map().await?).await?;
        let routes = statuses.into_iter().flat_map(|(_, status)| status.routes);
        let expected = Vec::from_iter(routes.filter(|route| route.cost.is_some()));
        let has_route = |routes: &[FunctionRoute], expected: &FunctionRoute| {
            routes.iter().any(|route| {
                route.function == expected.function
                    && route.epoch >= expected.epoch
                    && route.cost.is_some()
            })
        };
        self.wait_until(async |elapsed| {
            for edge in self.config.list_nodes(Role::Edge) {
                let status: NodeStatus = self.admin.get_json(edge, STATUS_PATH).await?;
                if let RoleStatus::Router(status) = status.detail
                    && let Some(route) =
                        (expected.iter()).find(|route| !has_route(&status.functions, route))
                {
                    ensure!(
                        elapsed < timeout,
                        "{} has no route to {}",
                        edge.name,
                        route.function
                    );
                    return Ok(Waiting(String::new()));
                }
            }
            Ok(Done(()))
        })
        .await
    }

    /// Waits until no edge router serves other versions of the functions `names` than the map has.
    pub(super) async fn wait_for_propagation(&self, names: &[&String]) -> anyhow::Result<()> {
        let mut tracker = ActivationTracker::default();
        self.wait_until(async |elapsed| {
            // Another operator may change the functions meanwhile.
            let map = self.read_map().await?;
            let expected = String::from_iter(names.iter().map(|name| describe_map(&map, name)));
            let reports = self.poll_versions(&map, names, expected.is_empty()).await;
            let problem = match tracker.handle_reports(read_clock(), &expected, &reports) {
                ActivationStatus::Complete => return Ok(Done(())),
                ActivationStatus::AwaitingVersionTtl => None,
                ActivationStatus::StaleNode(name) => Some(format!(
                    "{name} still has the previous versions; check its links"
                )),
                ActivationStatus::AwaitingLeaseExpiry(name) => Some(format!(
                    "{name} neither answers nor is dead in the map, so it may still confirm the \
                     previous versions to routers; if its machine is off, run `node confirm-dead`"
                )),
                ActivationStatus::SilentZone(zone) => Some(format!(
                    "most compute nodes and zone routers of zone {zone} do not answer; if they are running \
                     behind a partition, the zone serves the previous versions until it heals"
                )),
            };
            if let Some(problem) = problem.filter(|_| elapsed >= PROPAGATION_TIMEOUT) {
                bail!(
                    "the change is in the cluster map, but after {PROPAGATION_TIMEOUT:?} {problem}{}",
                    suggest_offline_options(&reports)
                );
            }
            let unconfirmed = reports
                .iter()
                .filter(|report| report.version.as_ref() != Some(&expected));
            Ok(Waiting(format!("waiting for {} nodes", unconfirmed.count())))
        })
        .await
    }

    /// A node without any route has yet to learn them, unless `is_removed` says that `names` have
    /// none either.
    async fn poll_versions<'a>(
        &'a self,
        map: &ClusterMap,
        names: &[&String],
        is_removed: bool,
    ) -> Vec<VersionReport<'a>> {
        let list_nodes = |role| {
            (self.config.list_nodes(role)).filter(|node| !self.offline_nodes.contains(&node.name))
        };
        let routers = list_nodes(Role::Edge).chain(list_nodes(Role::ZoneRouter));
        let (routers, compute_nodes) = tokio::join!(
            poll_nodes::<NodeStatus>(&self.admin, routers, STATUS_PATH),
            poll_nodes::<FunctionsStatus>(&self.admin, list_nodes(Role::Compute), FUNCTIONS_PATH),
        );
        let routers = routers.into_iter().map(|(node, status)| {
            let routes = status.map(|status| match status.detail {
                // It serves no version until it has been confirmed, and then it has the new one.
                _ if status.not_ready_reason.as_deref() == Some(UNCONFIRMED_REASON) => None,
                RoleStatus::Router(status) => Some(status.functions),
                _ => None,
            });
            (node, routes)
        });
        let compute_nodes = (compute_nodes.into_iter())
            .map(|(node, status)| (node, status.map(|status| Some(status.routes))));
        let create_report = |node: &'a NodeConfig, is_stopped| VersionReport {
            name: &node.name,
            role: node.role,
            zone: &node.zone,
            version: None,
            is_stopped,
            may_hold_lease: false,
        };
        let reports = routers
            .chain(compute_nodes)
            .map(|(node, routes)| match routes {
                Ok(routes) => VersionReport {
                    version: (routes.filter(|routes| is_removed || !routes.is_empty())).map(
                        |routes| {
                            String::from_iter(names.iter().map(|name| {
                                describe_route(
                                    (routes.iter())
                                        .find(|route| route.function.to_string() == **name),
                                )
                            }))
                        },
                    ),
                    ..create_report(node, false)
                },
                Err(error) => VersionReport {
                    may_hold_lease: (map.find_node(&node.name))
                        .is_some_and(|node| !node.records.is_empty()),
                    ..create_report(node, error.is_stopped())
                },
            });
        let offline_nodes = ([Role::ZoneRouter, Role::Compute].into_iter())
            .flat_map(|role| self.config.list_nodes(role))
            .filter(|node| self.offline_nodes.contains(&node.name));
        Vec::from_iter(reports.chain(offline_nodes.map(|node| create_report(node, true))))
    }
}
