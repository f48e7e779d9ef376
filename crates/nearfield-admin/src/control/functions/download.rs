//! Reads packages from the compute nodes that store them.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use hyper::{Method, StatusCode};
use nearfield_daemon::monitor::functions::CHUNKS_PATH;
use nearfield_membership::ClusterMap;
use nearfield_package::Manifest;
use nearfield_transport::AdminClient;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Failure, Sha256Digest, compute_sha256};

use super::{Catalog, ControllerClient};

/// Covers a chunk on a slow link.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

pub struct PackageDownloader<'a> {
    admin: AdminClient,
    /// The nodes that store each chunk or manifest.
    sources: HashMap<Sha256Digest, Vec<&'a NodeConfig>>,
}

impl<'a> PackageDownloader<'a> {
    /// Also reads from the nodes that `other` knows.
    pub fn merge_sources(mut self, other: Self) -> Self {
        for (digest, nodes) in other.sources {
            self.sources.entry(digest).or_default().extend(nodes);
        }
        self
    }

    /// Returns the manifests of the packages in `catalog`, and a downloader of their chunks.
    pub async fn fetch_manifests(
        client: &'a ControllerClient,
        map: &ClusterMap,
        catalog: &Catalog,
    ) -> anyhow::Result<(Self, Vec<Manifest>)> {
        let mut downloader = Self {
            admin: client.admin.clone().with_timeout(DOWNLOAD_TIMEOUT),
            sources: HashMap::new(),
        };
        let (statuses, mut manifests) = (client.poll_functions(map).await?, Vec::new());
        for (digest, description) in catalog.list_packages() {
            let name = hex::encode(digest);
            let holders =
                (statuses.iter()).filter(|(_, status)| status.stored_packages.contains(&name));
            let nodes = Vec::from_iter(holders.map(|(node, _)| *node));
            downloader.sources.insert(digest, nodes.clone());
            let encoded = (downloader.download_chunk(digest).await).with_context(|| {
                format!("cannot read the package of {description}; deploy it again, or retire it")
            })?;
            let manifest = Manifest::decode(&encoded)?;
            let chunks = manifest.locate_chunks(Path::new("")).into_iter();
            (downloader.sources).extend(chunks.map(|chunk| (chunk.digest, nodes.clone())));
            manifests.push(manifest);
        }
        Ok((downloader, manifests))
    }

    /// Returns the verified chunk from the first node that has it.
    pub async fn download_chunk(&self, digest: Sha256Digest) -> anyhow::Result<Bytes> {
        let (name, mut errors) = (hex::encode(digest), String::new());
        let path = format!("{CHUNKS_PATH}{name}");
        for node in self.sources.get(&digest).into_iter().flatten() {
            let request = (self.admin).send_request(node, Method::GET, &path, Vec::new());
            let error = match request.await {
                Ok((_, content)) if compute_sha256(&content) == digest => return Ok(content),
                Ok((StatusCode::NOT_FOUND, _)) => "its release has no `backup`; upgrade it".into(),
                Ok((_, body)) => Failure::from_json(&body).message,
                Err(error) => error.to_string(),
            };
            errors += &format!("\n{}: {error}", node.name);
        }
        bail!("no running compute node sent chunk {name}{errors}")
    }
}
