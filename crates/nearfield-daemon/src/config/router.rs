//! The `[router]` table of the cluster file.

use std::time::Duration;

use nearfield_forwarder::{ForwarderConfig, Limits};
use nearfield_transport::security::HttpsSettings;
use nearfield_wire::config::{InvalidKey, NodeConfig, require};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RouterSettings {
    /// Has no effect. Cluster files of release 0.4.0 contain it.
    #[serde(skip_serializing)]
    placement: IgnoredAny,
    /// In a zone with more compute nodes, edge routers forward only through zone routers.
    pub max_direct_links: usize,
    /// After SIGTERM, how long a router waits for its pending requests before it fails them.
    #[serde(with = "humantime_serde")]
    pub drain_timeout: Duration,
    /// The disk space of an edge router's log of results. 0 turns that log off.
    pub result_log_bytes: u64,
    pub limits: Limits,
    #[serde(skip_serializing_if = "HttpsSettings::is_default")]
    pub https: HttpsSettings,
}

impl Default for RouterSettings {
    fn default() -> Self {
        Self {
            placement: IgnoredAny,
            max_direct_links: nearfield_forwarder::DEFAULT_MAX_DIRECT_LINKS,
            drain_timeout: nearfield_wire::limits::DEFAULT_DEADLINE,
            result_log_bytes: 1 << 30,
            limits: Limits::default(),
            https: HttpsSettings::default(),
        }
    }
}

impl RouterSettings {
    /// Returns the forwarder settings of the router `node`.
    pub fn to_forwarder_config(&self, node: &NodeConfig, seed: u64) -> ForwarderConfig {
        ForwarderConfig {
            site: node.site.clone(),
            seed,
            max_direct_links: self.max_direct_links,
            limits: self.limits.clone(),
            ..ForwarderConfig::new(&node.name, &node.zone, node.role)
        }
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidKey> {
        let limits = &self.limits;
        for (key, value, range) in [
            (
                "max_pending_requests",
                limits.max_pending_requests,
                1..=1 << 30,
            ),
            ("max_pending_bytes", limits.max_pending_bytes, 1..=1 << 40),
            (
                "max_device_requests",
                limits.max_device_requests,
                1..=1 << 30,
            ),
            ("max_device_bytes", limits.max_device_bytes, 1..=1 << 40),
            (
                "max_device_queue_bytes",
                limits.max_device_queue_bytes,
                1 << 20..=1 << 40,
            ),
            ("max_transfer_bytes", limits.max_transfer_bytes, 1..=1 << 40),
            (
                "content_store_bytes",
                limits.content_store_bytes,
                0..=1 << 36,
            ),
            (
                "max_stock_packet_bytes",
                limits.max_stock_packet_bytes.unwrap_or(1 << 30),
                1280..=1 << 30,
            ),
        ] {
            require(
                range.contains(&value),
                format_args!("limits.{key}"),
                format_args!(
                    "{value} must be between {} and {}",
                    range.start(),
                    range.end()
                ),
            )?;
        }
        (self.https.validate()).map_err(|invalid| invalid.prefix_key("https"))
    }
}
