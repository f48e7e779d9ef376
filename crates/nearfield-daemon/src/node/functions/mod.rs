//! Keeps the functions that this node runs equal to those that the cluster map gives it.

mod download;
mod installation;
mod packages;
mod readiness;
mod redirections;
mod requirements;
mod sandboxed_command;
mod standby;
mod storage;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::ClusterMap;
use nearfield_package::{
    Assignment, FileScanner, FunctionPlan, LocalDeclaration, Origin, plan_functions,
};
use nearfield_transport::{Reactor, spawn_task};
use tokio::sync::oneshot;

pub(crate) use self::download::handle_download;
use self::packages::Packages;
use self::readiness::ReadinessReporter;
pub(crate) use self::upload::handle_upload;
use crate::node::driver::Driver;
use crate::process::NodeContext;

/// How often a node that differs from the map reads its files again.
const RESCAN_INTERVAL: Duration = Duration::from_secs(2);

/// What the tasks of this module share.
pub(crate) struct FunctionHost {
    context: Rc<NodeContext>,
    reactor: Reactor<Driver>,
    scanner: Arc<FileScanner>,
    packages: Packages,
}

/// An installation that the map asks for. Dropping it drains the version's workers.
struct ActiveInstallation {
    assignment: Assignment,
    _stop: oneshot::Sender<()>,
}

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work)
        .await
        .expect("file operations do not panic")
}

impl FunctionHost {
    pub fn start(context: Rc<NodeContext>, reactor: Reactor<Driver>) -> Rc<Self> {
        let host = Rc::new(Self {
            packages: Packages::new(storage::create_store(&context)),
            scanner: Arc::new(
                FileScanner::new(context.config.credentials.as_deref())
                    .with_secrets_directory(context.config.compute.secrets_directory.clone()),
            ),
            context,
            reactor,
        });
        let reader = host.clone();
        let on_read_chunk = Box::new(move |digest| {
            spawn_task(reader.clone().read_chunk(digest));
        });
        (host.reactor).with(|driver, _, _| driver.packages.on_read_chunk = Some(on_read_chunk));
        spawn_task(host.clone().follow_map());
        spawn_task(host.clone().clean_up_packages());
        host
    }

    async fn follow_map(self: Rc<Self>) {
        let changed = self
            .reactor
            .inspect(|driver| driver.functions.changed.clone());
        // The scan skips work for the versions in the map.
        while self.get_map().is_none() {
            changed.notified().await;
        }
        let mut declarations = Arc::new(self.scan_declarations().await);
        let (mut installations, mut reporter) = (BTreeMap::new(), ReadinessReporter::default());
        loop {
            let map = self.get_map().expect("the node keeps its last map");
            let plan = self.compute_plan(map.clone(), declarations.clone()).await;
            let differs = self.apply_plan(&map, plan, &mut installations);
            let change = reporter.report_until_change(&self, &changed);
            if !differs {
                change.await;
            } else if tokio::time::timeout(RESCAN_INTERVAL, change).await.is_err() {
                // An edit must not stop the workers of a version that matched when they started.
                let scans = self.scan_declarations().await;
                for (known, scanned) in Arc::make_mut(&mut declarations).iter_mut().zip(scans) {
                    let is_running =
                        |installation: &ActiveInstallation| installation.assignment.is_from(known);
                    if !installations.values().any(is_running) {
                        *known = scanned;
                    }
                }
            }
        }
    }

    fn get_map(&self) -> Option<Arc<ClusterMap>> {
        self.reactor
            .inspect(|driver| driver.node.get_agent().get_map().cloned())
    }

    async fn scan_declarations(&self) -> Vec<LocalDeclaration> {
        let (scanner, node) = (self.scanner.clone(), self.context.node.clone());
        let (functions, map) = (self.context.config.functions.clone(), self.get_map());
        run_blocking(move || {
            let scan = |config: nearfield_membership::function::FunctionConfig| {
                let function = (map.as_ref())
                    .and_then(|map| map.get_functions().get(&config.name.to_string()));
                let versions = function.map_or(&[][..], |function| &function.versions);
                let config = config.with_pinned_home(versions);
                match config.is_placed_on(&node) {
                    true => LocalDeclaration::rescan(config, &scanner, versions),
                    false => LocalDeclaration::without_files(config),
                }
            };
            functions.into_iter().map(scan).collect()
        })
        .await
    }

    /// Decoding the declarations of 60 functions takes milliseconds, and a deployment changes the map
    /// several times.
    async fn compute_plan(
        &self,
        map: Arc<ClusterMap>,
        declarations: Arc<Vec<LocalDeclaration>>,
    ) -> FunctionPlan {
        let (node, nodes) = (self.context.node.clone(), self.context.config.nodes.clone());
        run_blocking(move || {
            let mut plan = plan_functions(&map, &node, &declarations);
            plan.restrict_unconfirmed_placements(&map, &nodes);
            plan
        })
        .await
    }

    /// Starts and stops installations, by ID. Returns whether the node differs from `map`.
    fn apply_plan(
        self: &Rc<Self>,
        map: &ClusterMap,
        plan: FunctionPlan,
        installations: &mut BTreeMap<u64, ActiveInstallation>,
    ) -> bool {
        installations.retain(|id, ActiveInstallation { assignment, .. }| {
            let newest_offer =
                (self.reactor).inspect(|driver| driver.functions.find_newest_offer(*id));
            let is_assigned =
                (plan.assignments.iter()).any(|other| other.is_same_version(assignment));
            // After a change of settings, the old workers serve until the new ones do.
            plan.assignments.contains(assignment)
                || is_assigned && newest_offer == Some(*id)
                || plan.fallbacks.contains(assignment) && (!is_assigned || newest_offer.is_none())
        });
        for fallback in &plan.fallbacks {
            if !(installations.values()).any(|other| other.assignment.is_same_version(fallback)) {
                installations.extend([self.start_installation(fallback)]);
            }
        }
        for assignment in &plan.assignments {
            if (installations.values()).all(|other| other.assignment != *assignment) {
                installations.extend([self.start_installation(assignment)]);
            }
        }
        let packages =
            plan.assignments.iter().chain(&plan.fallbacks).filter_map(
                |assignment| match assignment.origin {
                    Origin::Package(digest) => digest,
                    Origin::Installed(_) => None,
                },
            );
        self.hold_packages(map, BTreeSet::from_iter(packages));
        let differs = !plan.differences.is_empty();
        self.reactor.with(|driver, _, _| {
            driver
                .functions
                .record_plan(map.get_version(), plan.differences, plan.awaits_pinning);
            driver.node.set_proposals(plan.proposals);
            for (id, ActiveInstallation { assignment, .. }) in installations.iter() {
                let entry = driver.functions.edit_entry(*id);
                entry.awaits_confirmation = plan.unconfirmed_placements.contains(assignment);
                entry.status.is_fallback =
                    plan.fallbacks.contains(assignment) && !plan.assignments.contains(assignment);
            }
        });
        differs
    }

    fn start_installation(self: &Rc<Self>, assignment: &Assignment) -> (u64, ActiveInstallation) {
        let (stop, stopped) = oneshot::channel();
        let id = (self.reactor).with(|driver, _, _| driver.functions.add_entry(assignment));
        spawn_task((self.clone()).run_installation(id, assignment.clone(), stopped));
        let installation = ActiveInstallation {
            assignment: assignment.clone(),
            _stop: stop,
        };
        (id, installation)
    }
}
