//! Sends a package to the first of its seed nodes that takes it. The other nodes pull it from there.

use std::collections::HashMap;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use nearfield_daemon::monitor::functions::{FUNCTIONS_PATH, FunctionsStatus, PACKAGES_PATH};
use nearfield_membership::ClusterMap;
use nearfield_package::{ChunkLocation, Manifest, format_short_digest, list_seed_nodes};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Failure, Sha256Digest};

use super::ControllerClient;

const CONCURRENT_UPLOADS: usize = 8;
/// Covers a chunk on a slow uplink, and the node's check of the files that it has.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);

impl ControllerClient {
    pub(super) async fn upload_package(
        &self,
        map: &ClusterMap,
        manifest: &Manifest,
        chunks: &[ChunkLocation],
    ) -> anyhow::Result<()> {
        let Some(digest) = manifest.compute_digest() else {
            return Ok(());
        };
        let mut errors = Vec::new();
        for seed_node in list_seed_nodes(map, &digest) {
            let upload = async {
                let node = self
                    .config
                    .find_node(&seed_node.name)
                    .context("it is not in the cluster file")?;
                // A silent node costs the short timeout of this request, and not `UPLOAD_TIMEOUT`.
                self.admin
                    .get_json::<FunctionsStatus>(node, FUNCTIONS_PATH)
                    .await?;
                self.upload_to_node(node, &digest, manifest, chunks).await
            };
            match upload.await {
                Ok(()) => return Ok(()),
                Err(error) => errors.push(format!("{}: {error:#}", seed_node.name)),
            }
        }
        bail!(
            "no compute node took package {}\n{}",
            format_short_digest(&digest),
            errors.join("\n")
        )
    }

    async fn upload_to_node(
        &self,
        node: &NodeConfig,
        digest: &Sha256Digest,
        manifest: &Manifest,
        chunks: &[ChunkLocation],
    ) -> anyhow::Result<()> {
        let missing_chunks = self
            .post_content(node, PACKAGES_PATH, manifest.encode())
            .await?;
        let locations: HashMap<_, _> = chunks
            .iter()
            .map(|location| (hex::encode(location.digest), location))
            .collect();
        let missing = Vec::from_iter(
            missing_chunks
                .iter()
                .filter_map(|digest| locations.get(digest).copied().cloned()),
        );
        eprintln!(
            "package {}: {} files, {:.1} MB; uploading {:.1} MB to {}",
            format_short_digest(digest),
            manifest.files.len(),
            manifest.get_total_length() as f64 / 1e6,
            missing.iter().map(|location| location.length).sum::<u64>() as f64 / 1e6,
            node.name
        );
        let path = format!("{PACKAGES_PATH}/{}", hex::encode(digest));
        stream::iter(missing)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_UPLOADS, async |location| {
                let content = tokio::task::spawn_blocking(move || location.read_chunk()).await??;
                self.post_content(node, &path, content).await.map(drop)
            })
            .await
    }

    async fn post_content(
        &self,
        node: &NodeConfig,
        path: &str,
        content: Vec<u8>,
    ) -> anyhow::Result<Vec<String>> {
        let admin = self.admin.clone().with_timeout(UPLOAD_TIMEOUT);
        let (status, body) = admin
            .send_request(node, Method::POST, path, content)
            .await?;
        ensure!(status.is_success(), Failure::from_json(&body).message);
        Ok(serde_json::from_slice(&body)?)
    }
}
