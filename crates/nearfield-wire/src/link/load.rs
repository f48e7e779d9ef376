//! The load that compute nodes and zone routers report.

use serde::{Deserialize, Serialize};

use crate::FunctionName;

/// The expected delay of a node that can start no run of a function at present. It still answers
/// from saved outcomes.
pub const CANNOT_SERVE: u32 = u32::MAX;

/// The expected delay of a node that has no worker for a function, but would start one or hand the
/// request to a node that has one.
pub const STARTS_ON_DEMAND: u32 = CANNOT_SERVE - 1;

/// The expected delays of a compute node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// One entry for each version that the node runs.
    pub functions: Vec<FunctionLoad>,
}

/// One version in a [`LoadReport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionLoad {
    /// The function's name.
    pub function: FunctionName,
    /// The version.
    pub version: String,
    /// The time that a new request would spend in the queue, its claim and its store, or
    /// [`STARTS_ON_DEMAND`] or [`CANNOT_SERVE`].
    pub delay_ms: u32,
}

/// What a zone router concludes from the [`LoadReport`]s of its zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneLoad {
    /// At least half of the zone's compute nodes can start work.
    pub can_serve: bool,
    /// The versions for which some node has less than its full share.
    pub functions: Vec<FunctionShares>,
}

impl Default for ZoneLoad {
    fn default() -> Self {
        Self {
            can_serve: true,
            functions: Vec::new(),
        }
    }
}

/// One version in a [`ZoneLoad`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionShares {
    /// The function's name.
    pub function: FunctionName,
    /// The version.
    pub version: String,
    /// Some node of the zone can start it.
    pub is_served: bool,
    /// The first eight bytes of the SHA-256 of a node's name, little-endian, and how many in 255 of
    /// its identities it takes. A node that is not listed takes all, and one with 0 cannot serve.
    pub shares: Vec<(u64, u8)>,
}
