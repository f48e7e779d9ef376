//! The edge routers to which the gateway relays.

use std::io;
use std::time::Duration;

use nearfield_transport::{BoxedStream, DeviceCredentials, connect_device, connect_device_http};
use nearfield_wire::config::NodeConfig;

/// The time for one edge router's TCP and TLS handshakes, before the next is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Edges {
    /// In order of preference.
    pub nodes: Vec<NodeConfig>,
    /// With the node's worker token.
    pub credentials: Option<DeviceCredentials>,
}

impl Edges {
    /// Connects to the NDN listener of the edge router `first_index`, or else of a later one.
    pub(crate) async fn connect_ndn(&self, first_index: usize) -> io::Result<BoxedStream> {
        let connect = async |node: &NodeConfig| {
            connect_device(&node.ndn_address, self.credentials.as_ref()).await
        };
        Ok(self.connect_any(first_index, connect).await?.0)
    }

    /// Connects likewise to an HTTP listener, and also returns the index of its edge router.
    pub(crate) async fn connect_http(
        &self,
        first_index: usize,
    ) -> io::Result<(BoxedStream, usize)> {
        let connect = async |node: &NodeConfig| {
            connect_device_http(&node.http_address, self.credentials.as_ref()).await
        };
        self.connect_any(first_index, connect).await
    }

    async fn connect_any(
        &self,
        first_index: usize,
        connect: impl AsyncFn(&NodeConfig) -> io::Result<BoxedStream>,
    ) -> io::Result<(BoxedStream, usize)> {
        let mut last_error = io::Error::other("the cluster file has no edge router");
        let nodes = self.nodes.iter().enumerate().cycle().skip(first_index);
        for (index, node) in nodes.take(self.nodes.len()) {
            match tokio::time::timeout(CONNECT_TIMEOUT, connect(node)).await {
                Ok(Ok(stream)) => return Ok((stream, index)),
                Ok(Err(error)) => last_error = error,
                Err(elapsed) => last_error = elapsed.into(),
            }
        }
        Err(last_error)
    }
}
