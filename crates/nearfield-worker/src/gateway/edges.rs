//! The edge routers to which the gateway relays.

use std::io;
use std::time::Duration;

use nearfield_transport::{BoxedStream, DeviceCredentials, connect_device, connect_device_http};
use nearfield_wire::config::NodeConfig;
use tokio::time::timeout;

/// The time for one edge router's TCP and TLS handshakes, before the next is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Edges {
    /// In order of preference.
    pub nodes: Vec<NodeConfig>,
    /// With the node's worker token.
    pub credentials: Option<DeviceCredentials>,
}

impl Edges {
    /// Connects to the NDN listener of the first edge router of `indexes` that accepts.
    pub(crate) async fn connect_ndn(&self, indexes: Vec<usize>) -> Option<BoxedStream> {
        for index in indexes {
            let connecting =
                connect_device(&self.nodes[index].ndn_address, self.credentials.as_ref());
            if let Ok(Ok(stream)) = timeout(CONNECT_TIMEOUT, connecting).await {
                return Some(stream);
            }
        }
        None
    }

    pub(crate) async fn connect_http(&self, index: usize) -> io::Result<BoxedStream> {
        let connecting =
            connect_device_http(&self.nodes[index].http_address, self.credentials.as_ref());
        timeout(CONNECT_TIMEOUT, connecting).await?
    }
}
