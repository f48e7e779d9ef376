//! The edge routers that a device may use.

/// The most edge routers in one device's failover list.
pub const MAX_EDGE_COUNT: usize = u64::BITS as usize;

/// An edge router's NDN listener.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edge {
    pub name: String,
    /// `HOST:PORT`.
    pub address: String,
}

/// Returns the indexes of a device's failover list among `edge_count` edge routers: `preferred`,
/// its neighbour, then distant ones. Consecutive edge routers share a zone, so the distant ones
/// cover the loss of a whole zone.
pub fn select_edges(preferred: usize, edge_count: usize) -> Vec<usize> {
    let mut indexes = Vec::new();
    for offset in [0, 1, edge_count / 2, edge_count / 4, edge_count * 3 / 4] {
        let Some(index) = (preferred + offset).checked_rem(edge_count) else {
            break;
        };
        if !indexes.contains(&index) {
            indexes.push(index);
        }
    }
    indexes
}
