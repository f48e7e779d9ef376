//! A device's edge routers, and its connections to them.

use nearfield_wire::{FaceId, Outbox};

use super::connection::Connection;
use crate::Edge;

/// The part of the connections' state that decides where calls go. Masks have one bit per edge.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Routes {
    pub active_face: Option<FaceId>,
    pub serving_edges: u64,
    pub responsive_edges: u64,
}

pub(super) struct Pool {
    /// In order of preference. A sole edge router has a duplicate, for a second connection.
    pub edges: Vec<Edge>,
    /// The length of `edges` without the duplicate.
    distinct_edge_count: usize,
    /// One element for each dialed edge. Those are always a prefix of `edges`.
    pub connections: Vec<Option<Connection>>,
    /// The index of the edge that gets new Interests.
    pub active: usize,
}

impl Pool {
    pub fn new(mut edges: Vec<Edge>) -> Self {
        let distinct_edge_count = edges.len();
        if let [edge] = &edges[..] {
            edges.push(Edge {
                name: format!("{}#2", edge.name),
                address: edge.address.clone(),
            });
        }
        Self {
            edges,
            distinct_edge_count,
            connections: Vec::new(),
            active: 0,
        }
    }

    /// Returns the connection for new Interests. A silent edge still gets them, as it may only be slow.
    pub fn get_active(&self) -> Option<&Connection> {
        (self.get_connection(self.active)).filter(|open| open.accepts_calls())
    }

    pub fn get_connection(&self, edge: usize) -> Option<&Connection> {
        self.connections.get(edge)?.as_ref()
    }

    pub fn get_connection_mut(&mut self, edge: usize) -> Option<&mut Connection> {
        self.connections.get_mut(edge)?.as_mut()
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = (usize, &Connection)> {
        (self.connections.iter().enumerate())
            .filter_map(|(edge, entry)| Some((edge, entry.as_ref()?)))
    }

    pub fn find_edge(&self, face: FaceId) -> Option<usize> {
        (self.iter_connections()).find_map(|(edge, open)| (open.face == face).then_some(edge))
    }

    pub fn get_routes(&self) -> Routes {
        let mut routes = Routes {
            active_face: self.get_active().map(|open| open.face),
            ..Routes::default()
        };
        for (edge, open) in self.iter_connections() {
            routes.serving_edges |= u64::from(open.is_serving()) << edge;
            routes.responsive_edges |= u64::from(open.is_responsive()) << edge;
        }
        routes
    }

    /// Whether an edge after the active one is dialed.
    pub fn has_spares(&self) -> bool {
        self.connections.len() > self.active + 1
    }

    pub fn get_node_name(&self, edge: usize) -> &str {
        &self.edges[edge % self.distinct_edge_count].name
    }

    /// The duplicate does not count, as it cannot be faster or readier than its original.
    pub fn has_undialed_edge(&self) -> bool {
        self.connections.len() < self.distinct_edge_count
    }

    pub fn has_duplicate(&self) -> bool {
        self.edges.len() > self.distinct_edge_count
    }

    pub fn has_undialed_duplicate(&self) -> bool {
        self.has_duplicate() && self.connections.len() < self.edges.len()
    }

    /// Whether the device has one address, and every dial of it has reached a draining edge router.
    pub fn is_sole_edge_draining(&self) -> bool {
        let is_draining =
            |entry: &Option<Connection>| entry.as_ref().is_some_and(|open| open.is_draining);
        self.has_duplicate() && self.connections.iter().all(is_draining)
    }

    pub fn dial_next_edge(&mut self, out: &mut impl Outbox) {
        let edge = &self.edges[self.connections.len()];
        out.connect(&edge.name, &edge.address);
        self.connections.push(None);
    }

    pub fn close_spares(&mut self, out: &mut impl Outbox) {
        for edge in &self.edges[self.active + 1..self.connections.len()] {
            out.disconnect(&edge.name);
        }
        self.connections.truncate(self.active + 1);
    }
}
