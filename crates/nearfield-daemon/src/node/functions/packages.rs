//! Gets the packages that the node runs or keeps from other nodes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{ClusterMap, FunctionVersion, VersionState};
use nearfield_package::{Package, PackageStore, SourceTree, format_short_digest, list_seed_nodes};
use nearfield_transport::{Task, spawn_scoped_task};
use nearfield_wire::Sha256Digest;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{FunctionHost, run_blocking};

/// The chunks in flight. Each waits for several levels of its tree, so a few would idle the link.
const CONCURRENT_CHUNKS: usize = 16;
const MAX_ROUNDS_PER_CHUNK: usize = 5;
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// `None` until the first download has ended.
type Acquisition = Option<Result<Arc<Package>, String>>;

struct HeldPackage {
    acquisition: watch::Receiver<Acquisition>,
    _task: Task<()>,
}

pub(super) struct Packages {
    pub store: Arc<PackageStore>,
    held: RefCell<BTreeMap<Sha256Digest, HeldPackage>>,
    /// The packages that were on the disk when the process started.
    initial_digests: BTreeSet<Sha256Digest>,
}

impl Packages {
    pub fn new(store: PackageStore) -> Self {
        Self {
            initial_digests: store.iter_packages().map(|(digest, _)| digest).collect(),
            store: Arc::new(store),
            held: RefCell::default(),
        }
    }
}

pub(super) fn iter_live_versions(map: &ClusterMap) -> impl Iterator<Item = &FunctionVersion> {
    let versions = map
        .get_functions()
        .values()
        .flat_map(|function| &function.versions);
    versions.filter(|version| version.state != VersionState::Retired)
}

impl FunctionHost {
    /// Holds the packages in `digests`, those of which this node is a seed node, and those of other
    /// live versions that are on its disk, since their seed nodes may have yet to fetch them.
    pub(super) fn hold_packages(
        self: &Rc<Self>,
        map: &ClusterMap,
        mut digests: BTreeSet<Sha256Digest>,
    ) {
        let packages = iter_live_versions(map).filter(|version| version.is_package());
        digests.extend(
            packages
                .filter_map(|version| version.files_digest)
                .filter(|digest| {
                    self.packages.held.borrow().contains_key(digest)
                        || self.packages.initial_digests.contains(digest)
                        || (list_seed_nodes(map, digest).iter())
                            .any(|seed_node| seed_node.name == self.context.node.name)
                }),
        );
        let mut held = self.packages.held.borrow_mut();
        for (digest, _) in held.extract_if(.., |digest, _| !digests.contains(digest)) {
            (self.reactor).with(|driver, _, _| driver.packages.set_expected(&digest, false));
            self.set_package_stored(digest, false);
        }
        for digest in digests {
            held.entry(digest).or_insert_with(|| {
                let (sender, acquisition) = watch::channel(None);
                HeldPackage {
                    acquisition,
                    _task: spawn_scoped_task(self.clone().hold_package(digest, sender)),
                }
            });
        }
    }

    fn set_package_stored(&self, digest: Sha256Digest, is_stored: bool) {
        self.reactor.with(|driver, _, links| {
            match is_stored {
                true => driver.functions.stored_packages.insert(digest),
                false => driver.functions.stored_packages.remove(&digest),
            };
            if let Some(executor) = driver.node.get_executor_mut() {
                executor.set_package_stored(digest, is_stored, links);
            }
        });
    }

    /// Waits for a held package. It fails if the latest download of the package has.
    pub(super) async fn acquire_package(
        &self,
        digest: Sha256Digest,
    ) -> anyhow::Result<Arc<Package>> {
        let receiver = self
            .packages
            .held
            .borrow()
            .get(&digest)
            .map(|held| held.acquisition.clone());
        let mut receiver = receiver.context("the package is no longer deployed")?;
        let acquisition = receiver.wait_for(Option::is_some).await?.clone();
        acquisition
            .expect("it was awaited")
            .map_err(anyhow::Error::msg)
    }

    async fn hold_package(
        self: Rc<Self>,
        digest: Sha256Digest,
        sender: watch::Sender<Acquisition>,
    ) {
        loop {
            let download = async {
                self.reactor
                    .with(|driver, _, _| driver.packages.set_expected(&digest, true));
                let package = self.fetch_package(digest).await;
                self.reactor
                    .with(|driver, _, _| driver.packages.set_expected(&digest, false));
                sender.send_replace(Some(Ok(package?)));
                anyhow::Ok(())
            };
            let Err(error) = download.await else { break };
            let message = format!("package {}: {error:#}", format_short_digest(&digest));
            tracing::warn!("cannot get {message}");
            sender.send_replace(Some(Err(message)));
            sleep(RETRY_INTERVAL).await;
        }
        self.set_package_stored(digest, true);
        // Dropping `sender` would fail later calls of `acquire_package`.
        std::future::pending().await
    }

    async fn fetch_package(&self, digest: Sha256Digest) -> anyhow::Result<Arc<Package>> {
        let map = self.get_map().context("the node has no map")?;
        let tree = self.build_source_tree(&map, &digest);
        let store = self.packages.store.clone();
        let manifest = match run_blocking(move || store.read_manifest(&digest)).await {
            Some(manifest) => manifest,
            None => self.fetch_chunk(&map, &tree, &digest, digest).await?.into(),
        };
        let package = self.open_package(manifest).await?;
        package.set_uploading(false);
        stream::iter(package.list_missing_chunks())
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_CHUNKS, async |chunk| {
                let content = self.fetch_chunk(&map, &tree, &digest, chunk).await?;
                let package = package.clone();
                anyhow::Ok(run_blocking(move || package.write_chunk(&chunk, &content)).await?)
            })
            .await?;
        run_blocking(move || Ok(package.seal_files().map(|()| package)?)).await
    }

    fn build_source_tree(&self, map: &ClusterMap, digest: &Sha256Digest) -> SourceTree {
        let configs = iter_live_versions(map)
            .filter(|version| version.is_package() && version.files_digest == Some(*digest))
            .filter_map(|version| FunctionConfig::from_declaration(&version.declaration).ok());
        let configs = Vec::from_iter(configs);
        SourceTree::new(map, digest, &self.context.node.name, |name| {
            let node = self.context.config.find_node(name);
            node.is_some_and(|node| configs.iter().any(|config| config.is_placed_on(node)))
        })
    }

    async fn fetch_chunk(
        &self,
        map: &ClusterMap,
        tree: &SourceTree,
        package: &Sha256Digest,
        chunk: Sha256Digest,
    ) -> anyhow::Result<Bytes> {
        let mut round = 0;
        loop {
            let holders = self.reactor.inspect(|driver| {
                let executor = driver.node.get_executor();
                executor.map_or(Vec::new(), |executor| {
                    executor.list_package_holders(package)
                })
            });
            let sources = tree.list_sources(&chunk, round, &holders);
            let sources =
                Vec::from_iter(sources.into_iter().filter_map(|name| map.find_node(name)));
            let result = (self.reactor).with(|driver, now, links| {
                driver
                    .packages
                    .fetch_chunk(now, package, chunk, &sources, links)
            });
            round += 1;
            match result
                .await
                .unwrap_or(Err(nearfield_wire::transfer::FetchError::Missing))
            {
                Ok(content) => return Ok(content),
                Err(error) if round == MAX_ROUNDS_PER_CHUNK => {
                    anyhow::bail!(
                        "{error}; if every copy is lost, run `nearfield function deploy` again"
                    )
                }
                Err(_) => sleep(ROUND_INTERVAL).await,
            }
        }
    }

    /// Answers the relay's request for a chunk on disk.
    pub(super) async fn read_chunk(self: Rc<Self>, digest: Sha256Digest) {
        let store = self.packages.store.clone();
        let content = run_blocking(move || store.read_chunk(&digest)).await;
        (self.reactor).with(|driver, now, links| {
            driver
                .packages
                .handle_chunk_read(now, digest, content.map(Bytes::from), links)
        });
    }
}
