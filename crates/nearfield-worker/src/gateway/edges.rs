//! The edge routers to which the gateway relays.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use nearfield_transport::{
    BoxedStream, DeviceCredentials, connect_device, connect_device_http, resolve_address,
    spawn_task,
};
use nearfield_wire::config::{Listener, NodeConfig};
use tokio::time::timeout;

use crate::gateway::http_pool::HttpPool;
use crate::gateway::websocket::open_websocket;

/// The time for one edge router's TCP and TLS handshakes, before the next is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A node uses at most this many edge routers.
pub const MAX_EDGE_COUNT: usize = 8;

pub struct Edges {
    /// In order of preference.
    pub nodes: Vec<NodeConfig>,
    /// With the node's worker token.
    pub credentials: Option<DeviceCredentials>,
}

/// The edge routers that new connections use, in order of preference.
pub(crate) struct EdgeList {
    edges: RefCell<Vec<Rc<Edge>>>,
    credentials: Option<DeviceCredentials>,
}

/// One edge router, with its connections and its health. Pending calls keep it after it has left the list.
pub(crate) struct Edge {
    pub node: NodeConfig,
    pub credentials: Option<DeviceCredentials>,
    pub call_pool: Rc<HttpPool>,
    /// Apart from that of calls: an edge router soon closes a connection that has made none.
    pub probe_pool: Rc<HttpPool>,
    /// For how long its probe has had no reply, while it has a probe.
    pub silence: Cell<Option<Duration>>,
    /// It has announced a drain, and has not been ready since.
    pub is_draining: Cell<bool>,
}

impl EdgeList {
    pub fn new(Edges { nodes, credentials }: Edges) -> Self {
        let edges = RefCell::default();
        let list = Self { edges, credentials };
        list.replace_nodes(nodes);
        list
    }

    pub fn list_edges(&self) -> Vec<Rc<Edge>> {
        self.edges.borrow().clone()
    }

    /// An unchanged edge router keeps its state.
    pub fn replace_nodes(&self, nodes: Vec<NodeConfig>) {
        let previous_edges = self.edges.take();
        let edges = nodes.into_iter().take(MAX_EDGE_COUNT).map(|node| {
            let previous_edge = previous_edges.iter().find(|edge| edge.node == node);
            previous_edge.cloned().unwrap_or_else(|| {
                // A name server may be silent at the first call, which could not wait for it.
                for address in [node.ndn_address.clone(), node.http_address.clone()] {
                    spawn_task(async move { resolve_address(&address).await });
                }
                Rc::new(Edge {
                    node,
                    credentials: self.credentials.clone(),
                    call_pool: Rc::default(),
                    probe_pool: Rc::default(),
                    silence: Cell::default(),
                    is_draining: Cell::default(),
                })
            })
        });
        self.edges.replace(edges.collect());
    }

    /// Opens an NDN connection to the first edge router that accepts, starting at `first_index`, with
    /// suspected ones last, before them draining ones, and before those `avoided_edge`.
    pub async fn connect_ndn(
        &self,
        first_index: usize,
        avoided_edge: Weak<Edge>,
    ) -> Option<(Rc<Edge>, BoxedStream)> {
        let mut edges = self.list_edges();
        let first_index = first_index.checked_rem(edges.len())?;
        edges.rotate_left(first_index);
        edges.sort_by_key(|edge| {
            let is_avoided = Rc::as_ptr(edge) == avoided_edge.as_ptr();
            (edge.is_suspected(), edge.is_draining.get(), is_avoided)
        });
        for edge in edges {
            if let Ok(Ok(stream)) = timeout(CONNECT_TIMEOUT, edge.connect_face()).await {
                return Some((edge, stream));
            }
        }
        None
    }
}

impl Edge {
    async fn connect_face(&self) -> io::Result<BoxedStream> {
        let node = &self.node;
        match &self.credentials {
            // An open listener has no TLS and takes no token.
            Some(credentials) if node.open_listeners.contains(&Listener::Ndn) => {
                let stream = self.connect_http().await?;
                open_websocket(stream, &node.http_address, credentials.get_token()).await
            }
            credentials => connect_device(&node.ndn_address, credentials.as_ref()).await,
        }
    }

    pub async fn connect_http(&self) -> io::Result<BoxedStream> {
        let connecting = connect_device_http(&self.node.http_address, self.credentials.as_ref());
        timeout(CONNECT_TIMEOUT, connecting).await?
    }
}
