//! The edge routers to which the gateway relays.

use std::io;
use std::time::Duration;

use nearfield_transport::{BoxedStream, DeviceCredentials, connect_device, connect_device_http};
use nearfield_wire::config::{Listener, NodeConfig};
use tokio::time::timeout;

use crate::gateway::websocket::open_websocket;

/// The time for one edge router's TCP and TLS handshakes, before the next is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Edges {
    /// In order of preference.
    pub nodes: Vec<NodeConfig>,
    /// With the node's worker token.
    pub credentials: Option<DeviceCredentials>,
}

impl Edges {
    /// Opens an NDN connection to the first edge router of `indexes` that accepts.
    pub(crate) async fn connect_ndn(&self, indexes: Vec<usize>) -> Option<BoxedStream> {
        for index in indexes {
            let connecting = self.connect_face(index);
            if let Ok(Ok(stream)) = timeout(CONNECT_TIMEOUT, connecting).await {
                return Some(stream);
            }
        }
        None
    }

    async fn connect_face(&self, index: usize) -> io::Result<BoxedStream> {
        let node = &self.nodes[index];
        match &self.credentials {
            // An open listener has no TLS and takes no token.
            Some(credentials) if node.open_listeners.contains(&Listener::Ndn) => {
                let stream = self.connect_http(index).await?;
                open_websocket(stream, &node.http_address, credentials.get_token()).await
            }
            credentials => connect_device(&node.ndn_address, credentials.as_ref()).await,
        }
    }

    pub(crate) async fn connect_http(&self, index: usize) -> io::Result<BoxedStream> {
        let connecting =
            connect_device_http(&self.nodes[index].http_address, self.credentials.as_ref());
        timeout(CONNECT_TIMEOUT, connecting).await?
    }
}
