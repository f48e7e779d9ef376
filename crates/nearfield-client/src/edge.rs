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
/// a near one, then distant ones. Consecutive edge routers share a machine and a zone, so the near
/// one covers the loss of a machine, and the distant ones that of a zone.
pub fn select_edges(preferred: usize, edge_count: usize) -> Vec<usize> {
    let mut indexes = Vec::new();
    for eighths in [0, 1, 4, 2, 6] {
        let offset = (edge_count * eighths).div_ceil(8);
        let Some(index) = (preferred + offset).checked_rem(edge_count) else {
            break;
        };
        if !indexes.contains(&index) {
            indexes.push(index);
        }
    }
    indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failover_list_is_spread_and_has_no_duplicate() {
        assert_eq!(select_edges(390, 400), [390, 40, 190, 90, 290]);
        assert_eq!(select_edges(1, 3), [1, 2, 0]);
        assert!(select_edges(0, 0).is_empty());
    }
}
