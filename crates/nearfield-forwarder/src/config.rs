//! The settings of one forwarder.

use nearfield_wire::Role;
use nearfield_wire::config::DEFAULT_SITE;
use nearfield_wire::transfer::WorkSpawner;
use serde::{Deserialize, Serialize};

/// See [`ForwarderConfig::max_direct_links`] and `journal/direct-forwarding.md`.
pub const DEFAULT_MAX_DIRECT_LINKS: usize = 128;

/// What a [`Forwarder`](crate::Forwarder) is created from.
#[derive(Clone, Debug)]
pub struct ForwarderConfig {
    pub name: String,
    pub site: String,
    pub zone: String,
    /// [`Role::Edge`] or [`Role::ZoneRouter`].
    pub role: Role,
    /// Seeds the short hash that locates PIT entries and cached results. A router process passes a
    /// random value, so that devices cannot construct collisions.
    pub seed: u64,
    /// The bits of the short hash that are used. Tests set it to zero, which makes every identity
    /// collide.
    pub short_hash_mask: u32,
    /// The number of routers and compute nodes that should have a link to this router.
    pub neighbour_count: usize,
    /// The number of compute nodes that the router's zone should have.
    pub zone_node_count: usize,
    /// The number of those and of its zone routers. More than half of them can confirm its versions.
    pub zone_size: usize,
    /// An edge router connects to the compute nodes of its zone, unless they are more than this.
    pub max_direct_links: usize,
    pub limits: Limits,
    /// Without it, the forwarder assembles and hashes large content itself.
    pub work_spawner: Option<WorkSpawner>,
}

impl ForwarderConfig {
    /// Returns the default settings for the router `name`.
    pub fn new(name: impl Into<String>, zone: impl Into<String>, role: Role) -> Self {
        Self {
            name: name.into(),
            site: DEFAULT_SITE.into(),
            zone: zone.into(),
            role,
            seed: 0,
            short_hash_mask: u32::MAX,
            neighbour_count: 0,
            zone_node_count: 0,
            zone_size: 0,
            max_direct_links: DEFAULT_MAX_DIRECT_LINKS,
            limits: Limits::default(),
            work_spawner: None,
        }
    }
}

/// The bounds on a router's tables. A request that would exceed one gets a busy reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Pending requests from all peers. It also bounds the number of PIT entries.
    pub max_pending_requests: usize,
    /// Bytes of parameters and blobs that pending requests hold.
    pub max_pending_bytes: usize,
    /// Pending requests of one device, over all its connections.
    pub max_device_requests: usize,
    /// Bytes of parameters and blobs that one device's pending requests hold.
    pub max_device_bytes: usize,
    /// Bytes of replies that one connection may leave unread, besides one large result. The router
    /// closes a connection that sends more requests past this limit.
    pub max_device_queue_bytes: usize,
    /// Bytes of large results in each stage of a transfer: being fetched, awaiting their readers,
    /// and in send queues.
    pub max_transfer_bytes: usize,
    /// Bytes of cached results. Zero disables the content store.
    pub content_store_bytes: usize,
    /// Bytes of recent blobs on an edge router. One blob may take a quarter of them.
    pub blob_store_bytes: usize,
    /// Bytes of one reply to a stock NDN client. A larger result becomes `too-large`.
    ///
    /// Unset, it is 8800 for a peer that may be NDNd, which closes its face on a larger packet, and
    /// unlimited for the others. Set it to 8800 behind NFD, whose Interests look like those of a
    /// directly connected client. See `journal/conformance.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_stock_packet_bytes: Option<usize>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_pending_requests: 4_000_000,
            max_pending_bytes: 1280 << 20,
            max_device_requests: 16_384,
            max_device_bytes: 256 << 20,
            max_device_queue_bytes: 32 << 20,
            max_transfer_bytes: 256 << 20,
            content_store_bytes: 16 << 20,
            blob_store_bytes: 64 << 20,
            max_stock_packet_bytes: None,
        }
    }
}
