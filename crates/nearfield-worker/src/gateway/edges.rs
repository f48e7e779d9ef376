//! The edge routers to which the gateway relays.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use nearfield_transport::{BoxedStream, DeviceCredentials, connect_device, connect_device_http};
use nearfield_wire::config::{Listener, NodeConfig};
use tokio::time::timeout;

use crate::gateway::websocket::open_websocket;

/// The time for one edge router's TCP and TLS handshakes, before the next is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A node uses at most this many edge routers.
pub const MAX_EDGE_COUNT: usize = 8;

/// The current edge routers. After a replacement, an earlier index may name another router or none.
pub(crate) struct SharedEdges(RefCell<Rc<Edges>>);

impl SharedEdges {
    pub fn new(edges: Edges) -> Rc<Self> {
        Rc::new(Self(RefCell::new(Rc::new(edges))))
    }

    pub fn get_current(&self) -> Rc<Edges> {
        self.0.borrow().clone()
    }

    pub fn count_nodes(&self) -> usize {
        self.0.borrow().nodes.len().min(MAX_EDGE_COUNT)
    }

    pub fn replace_nodes(&self, nodes: Vec<NodeConfig>) {
        let credentials = self.get_current().credentials.clone();
        self.0.replace(Rc::new(Edges { nodes, credentials }));
    }
}

pub struct Edges {
    /// In order of preference.
    pub nodes: Vec<NodeConfig>,
    /// With the node's worker token.
    pub credentials: Option<DeviceCredentials>,
}

impl Edges {
    pub(crate) fn get_node(&self, index: usize) -> io::Result<&NodeConfig> {
        (self.nodes.get(index))
            .ok_or_else(|| io::Error::other("the cluster file no longer has the edge router"))
    }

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
        let node = self.get_node(index)?;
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
        let connecting = connect_device_http(
            &self.get_node(index)?.http_address,
            self.credentials.as_ref(),
        );
        timeout(CONNECT_TIMEOUT, connecting).await?
    }
}
