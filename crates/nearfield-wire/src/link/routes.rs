//! The functions and nodes that a neighbour announces.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::FunctionName;

/// A router trusts the active versions that it knows for this long after a round trip to a next
/// hop.
pub const VERSION_TTL: Duration = Duration::from_secs(5);

/// The functions that a compute node or router can reach.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// Every function that the sender knows, including those that it cannot reach.
    pub functions: Vec<FunctionRoute>,
    /// The shards that a compute node replicates. Empty from a router.
    pub shards: Vec<u16>,
    /// A compute node's total slots for short functions.
    pub short_slots: u32,
    /// A compute node's total slots for long functions.
    pub long_slots: u32,
    /// The sender is about to stop. It finishes its pending work; new Interests should go
    /// elsewhere.
    pub draining: bool,
    /// The address at which edge routers dial a compute node. Empty from a router.
    pub address: String,
    /// From a zone router to its edge routers: the compute nodes of the zone.
    pub next_hops: Vec<NodeAddress>,
}

impl Announcement {
    /// Returns the fields that follow the message, where devices ignore them, unless all
    /// have their defaults.
    pub(super) fn create_trailer(&self) -> Option<impl Serialize> {
        let (calls, states): (Vec<_>, Vec<_>) = (self.functions.iter())
            .map(|route| {
                (
                    &route.calls,
                    (
                        route.deletion_number,
                        route.is_unconfirmed,
                        route.was_confirmed,
                    ),
                )
            })
            .unzip();
        let versions = Vec::from_iter(self.functions.iter().map(|route| &route.qualified_versions));
        let is_default = calls.iter().all(|calls| calls.is_empty())
            && versions.iter().all(|versions| versions.is_empty())
            && states.iter().all(|state| *state == (0, false, false));
        (!is_default).then_some((calls, states, versions))
    }

    pub(super) fn decode_trailer(&mut self, trailer: &[u8]) -> postcard::Result<()> {
        let (calls, trailer) = take_list(trailer)?;
        let (states, trailer) = take_list(trailer)?;
        let (versions, _) = take_list(trailer)?;
        for (route, versions) in self.functions.iter_mut().zip(versions) {
            route.qualified_versions = versions;
        }
        for (route, calls) in self.functions.iter_mut().zip(calls) {
            route.calls = calls;
        }
        for (route, state) in self.functions.iter_mut().zip(states) {
            (
                route.deletion_number,
                route.is_unconfirmed,
                route.was_confirmed,
            ) = state;
        }
        Ok(())
    }
}

/// Decodes a list that the sender may have omitted, and returns the bytes after it.
fn take_list<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(Vec<T>, &[u8])> {
    match bytes {
        [] => Ok((Vec::new(), bytes)),
        _ => postcard::take_from_bytes(bytes),
    }
}

/// A node that the receiver of an [`Announcement`] may dial.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeAddress {
    /// The node's name.
    pub name: String,
    /// Its `HOST:PORT`.
    pub address: String,
}

/// One function in an [`Announcement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionRoute {
    /// The function's name, such as `/port/ocr-container-id`.
    pub function: FunctionName,
    /// The active version.
    pub version: String,
    /// An epoch of the cluster map in which `version` is active. Routers adopt the version with the
    /// highest epoch.
    pub epoch: u64,
    /// The slots that the function uses.
    pub class: FunctionClass,
    /// Router hops to a node that runs the function: 0 from that node, `None` if the sender has no
    /// route.
    pub cost: Option<u8>,
    /// How long compute nodes retain a result, if an operator limits it.
    pub retention: Option<Duration>,
    /// The deployed versions other than `version`.
    pub other_versions: Vec<VersionRoute>,
    /// It follows the announcement's other fields, where devices ignore it.
    #[serde(skip)]
    pub calls: CallsByVersion,
    /// The map version of the latest deletion of any of its outcomes, or 0. It is in the trailer too.
    #[serde(skip)]
    pub deletion_number: u64,
    /// The sender has it only from compute nodes whose leases have expired, for which an activation
    /// does not wait. It is in the trailer too.
    #[serde(skip)]
    pub is_unconfirmed: bool,
    /// With `is_unconfirmed`: the sender is a zone router that has had a confirmed route for the
    /// function since it started. It is in the trailer too.
    #[serde(skip)]
    pub was_confirmed: bool,
    /// The [qualified version](crate::binding::qualify_label) of each deployed label that is not bare.
    /// It is in the trailer too.
    #[serde(skip)]
    pub qualified_versions: BTreeMap<String, String>,
}

impl FunctionRoute {
    /// Describes a short function that the sender runs, in epoch 1.
    pub fn new(function: FunctionName, version: impl Into<String>) -> Self {
        Self {
            function,
            version: version.into(),
            epoch: 1,
            class: FunctionClass::Short,
            cost: Some(0),
            retention: None,
            other_versions: Vec::new(),
            calls: CallsByVersion::new(),
            deletion_number: 0,
            is_unconfirmed: false,
            was_confirmed: false,
            qualified_versions: BTreeMap::new(),
        }
    }
}

/// The `calls` of each deployed version that has any.
pub type CallsByVersion = BTreeMap<String, Vec<FunctionName>>;

/// A deployed version that is not the active one. A caller may name it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRoute {
    /// The version.
    pub version: String,
    /// The slots that it uses.
    pub class: FunctionClass,
    /// As [`FunctionRoute::cost`].
    pub cost: Option<u8>,
    /// Its share, in parts per million, of the requests that name no version.
    pub share_ppm: u32,
}

/// Short and long functions have separate slots and queues.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum FunctionClass {
    /// Runs for milliseconds.
    #[default]
    Short,
    /// Runs for seconds or minutes.
    Long,
}
