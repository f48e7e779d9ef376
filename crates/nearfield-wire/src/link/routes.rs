//! The functions and nodes that a neighbour announces.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::lineage::{self, RouteLineage};
use super::{SiteStatus, VersionScope};
use crate::FunctionName;
use crate::config::DEFAULT_SITE;

/// A router trusts the active versions that it knows for this long after a compute node with a
/// lease, or most of its zone, has confirmed them.
pub const VERSION_TTL: Duration = Duration::from_secs(5);

/// The functions that a compute node or router can reach.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// Every function that the sender knows, including those that it cannot reach. Empty for a device,
    /// whose release may differ.
    #[serde(with = "lineage")]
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
    /// From a zone router to its edge routers: the compute nodes of the zone. From a compute node: the names
    /// of those in its map.
    pub next_hops: Vec<NodeAddress>,
    /// From a zone router. Devices decode the other fields, so it follows the message, unless it is the
    /// default.
    #[serde(skip)]
    pub sites: SiteStatus,
    /// Follows `sites`, unless it is the default. Routers of release 0.7.0 ignore it.
    #[serde(skip)]
    pub unlisted: UnlistedState,
}

/// What the sender of an [`Announcement`] knows, but has no route to express.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnlistedState {
    /// From a compute node without functions. Otherwise see [`FunctionRoute::is_unconfirmed`].
    pub has_lease: bool,
    /// From a zone router to its edge routers: each silent site and function that last had a version with that home.
    pub silent_homes: Vec<(String, FunctionName)>,
}

impl Announcement {
    /// Returns whether the compute node that has sent it has a lease.
    pub fn has_lease(&self) -> bool {
        self.unlisted.has_lease || self.functions.iter().any(|route| !route.is_unconfirmed)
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
    /// The site whose cluster map this route describes. The versions, epochs and deletion numbers of two
    /// sites are unrelated.
    pub site: String,
    /// The active version.
    pub version: String,
    /// An epoch of the cluster map in which `version` is active. Routers adopt the version with the
    /// highest epoch.
    pub epoch: u64,
    /// The history of `epoch`. An [`Announcement`] encodes it once for consecutive routes.
    #[serde(skip)]
    pub lineage: RouteLineage,
    /// The slots that the function uses.
    pub class: FunctionClass,
    /// Router hops to a node that runs the function: 0 from that node, `None` if the sender has no
    /// route.
    pub cost: Option<u8>,
    /// How long compute nodes retain a result, if an operator limits it.
    pub retention: Option<Duration>,
    /// The deployed versions other than `version`.
    pub other_versions: Vec<VersionRoute>,
    /// The functions that each version calls.
    pub calls: CallsByVersion,
    /// The map version of the latest deletion of any of its outcomes, or 0.
    pub deletion_number: u64,
    /// The sender has it only from compute nodes whose leases have expired, for which an activation
    /// does not wait.
    pub is_unconfirmed: bool,
    /// The [qualified version](crate::binding::qualify_label) of each deployed label that is not bare.
    pub qualified_versions: BTreeMap<String, String>,
    /// The scope of each deployed label, unless it is [`VersionScope::Home`]. If that leaves none, it has a
    /// retired label with `scope = "site"`, if any. It is thus empty only if no site has its own version.
    pub scopes: BTreeMap<String, VersionScope>,
    /// From a zone router, if `version` has [`VersionScope::Failover`]: no node of `site` can start it.
    pub is_unserved: bool,
}

impl FunctionRoute {
    /// Describes a short function that the sender runs, in epoch 1.
    pub fn new(function: FunctionName, version: impl Into<String>) -> Self {
        Self {
            function,
            site: DEFAULT_SITE.into(),
            version: version.into(),
            epoch: 1,
            lineage: RouteLineage::default(),
            class: FunctionClass::Short,
            cost: Some(0),
            retention: None,
            other_versions: Vec::new(),
            calls: CallsByVersion::new(),
            deletion_number: 0,
            is_unconfirmed: false,
            qualified_versions: BTreeMap::new(),
            scopes: BTreeMap::new(),
            is_unserved: false,
        }
    }

    pub fn get_key(&self) -> RouteKey<'_> {
        (&self.site, &self.function)
    }
}

/// The site and the function of a [`FunctionRoute`]. Only routes with one key describe the same thing.
pub type RouteKey<'a> = (&'a str, &'a FunctionName);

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
