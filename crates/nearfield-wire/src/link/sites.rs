//! What routers and devices tell each other about sites.

use serde::{Deserialize, Serialize};

use crate::config::DEFAULT_SITE;

/// Where a version runs and stores its outcomes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionScope {
    /// In the site that lists it, for the devices of every site.
    #[default]
    Home,
    /// In each site that lists it, for that site's devices. The site is part of the identity.
    Site,
    /// Like `Site`, but a call may move to another site.
    Failover,
}

/// The part of a zone router's [`Announcement`](super::Announcement) that concerns sites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteStatus {
    /// The sender's site.
    pub site: String,
    /// The sites whose functions the sender does not know at present, its own included. It is empty in a
    /// cluster of one site.
    pub unknown_sites: Vec<String>,
}

impl Default for SiteStatus {
    fn default() -> Self {
        Self {
            site: DEFAULT_SITE.into(),
            unknown_sites: Vec::new(),
        }
    }
}

/// What an edge router of a cluster with several sites tells a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeSite<'a> {
    /// The edge router's site.
    pub site: &'a str,
    /// The device has stated an origin in another site.
    pub is_remote: bool,
    /// It can neither serve requests in its zone nor pass them to a zone router.
    pub is_isolated: bool,
}

/// Tells an edge router the site of a device, which is that of the device's first edge router. Between
/// routers, it states the site of an edge router's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceOrigin<'a> {
    /// `None` until the first edge router has stated it.
    pub site: Option<&'a str>,
    /// The `HOST:PORT` or URL of the first edge router, which the receiver looks up in its cluster file.
    pub first_edge_address: &'a str,
}
