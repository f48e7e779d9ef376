//! One `[[node]]` table of the cluster file.

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::config::{InvalidKey, require};
use crate::{FunctionName, Peer, Role};

/// The site of a node without the key `site`.
pub const DEFAULT_SITE: &str = "main";

/// One of a node's two listeners.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Listener {
    Ndn,
    Http,
}

impl Listener {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Ndn => "ndn",
            Self::Http => "http",
        }
    }
}

/// A device, as `CUDA_VISIBLE_DEVICES` names it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "must be a GPU's index or its UUID")]
pub enum GpuId {
    Index(u32),
    Name(String),
}

impl fmt::Display for GpuId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Index(index) => index.fmt(formatter),
            Self::Name(name) => name.fmt(formatter),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    pub role: Role,
    #[serde(default = "get_default_site", skip_serializing_if = "is_default_site")]
    pub site: String,
    /// Zones of different sites are unrelated, even if they have the same name.
    pub zone: String,
    /// `HOST:PORT` for devices on an edge router, and for other nodes elsewhere.
    pub ndn_address: String,
    pub http_address: String,
    /// The local address that both listeners bind, in place of the hosts of the two addresses.
    pub listen_ip: Option<IpAddr>,
    /// The local address of outgoing connections.
    pub source_ip: Option<IpAddr>,
    /// Overrides `compute.slots`.
    pub slots: Option<u32>,
    /// Overrides `compute.long_slots`.
    pub long_slots: Option<u32>,
    /// What a compute node offers to functions, such as `gpu`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub labels: Vec<String>,
    /// The devices that a compute node divides among functions with the key `gpus`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gpus: Vec<GpuId>,
    /// The listeners that accept anyone, without TLS, even off loopback.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub open_listeners: Vec<Listener>,
    /// The name prefixes that devices without a credential may request. The default is every name.
    pub open_prefixes: Option<Vec<FunctionName>>,
}

fn get_default_site() -> String {
    DEFAULT_SITE.into()
}

fn is_default_site(site: &str) -> bool {
    site == DEFAULT_SITE
}

impl NodeConfig {
    pub fn new(
        name: String,
        role: Role,
        zone: String,
        ndn_address: String,
        http_address: String,
    ) -> Self {
        Self {
            name,
            role,
            site: get_default_site(),
            zone,
            ndn_address,
            http_address,
            listen_ip: None,
            source_ip: None,
            slots: None,
            long_slots: None,
            labels: Vec::new(),
            gpus: Vec::new(),
            open_listeners: Vec::new(),
            open_prefixes: None,
        }
    }

    pub fn to_peer(&self) -> Peer {
        Peer::new_node(&self.name, self.role, &self.zone)
    }

    pub fn get_address(&self, listener: Listener) -> &str {
        match listener {
            Listener::Ndn => &self.ndn_address,
            Listener::Http => &self.http_address,
        }
    }

    pub fn validate(&self, has_credentials: bool) -> Result<(), InvalidKey> {
        for (key, label) in [
            ("name", &self.name),
            ("site", &self.site),
            ("zone", &self.zone),
        ] {
            require(
                is_valid_label(label),
                key,
                format_args!(
                    "{label:?} must be 1 to 63 lowercase ASCII letters, digits and inner hyphens"
                ),
            )?;
        }
        require(
            !matches!(self.role, Role::Device | Role::Admin),
            "role",
            "must be edge, zone-router, compute, controller or witness",
        )?;
        for (key, address) in [
            ("ndn_address", &self.ndn_address),
            ("http_address", &self.http_address),
        ] {
            require(
                split_address(address).is_some(),
                key,
                format_args!("{address:?} must be HOST:PORT, with a port from 1 to 65535"),
            )?;
        }
        for (key, slots) in [("slots", self.slots), ("long_slots", self.long_slots)] {
            require(
                slots.is_none() || self.role == Role::Compute,
                key,
                "applies only to compute nodes",
            )?;
            require(slots != Some(0), key, "must be at least 1")?;
        }
        for (key, is_empty) in [
            ("labels", self.labels.is_empty()),
            ("gpus", self.gpus.is_empty()),
        ] {
            require(
                is_empty || self.role == Role::Compute,
                key,
                "applies only to compute nodes",
            )?;
        }
        let gpus = Vec::from_iter(self.gpus.iter().map(GpuId::to_string));
        for (index, gpu) in gpus.iter().enumerate() {
            let is_valid_byte = |byte: u8| byte.is_ascii_graphic() && byte != b',';
            require(
                !gpu.is_empty() && gpu.bytes().all(is_valid_byte) && !gpus[..index].contains(gpu),
                format!("gpus[{index}]"),
                format_args!("{gpu:?} must be one GPU's index or UUID, and be listed once"),
            )?;
        }
        let opens_only_device_listener = self
            .open_listeners
            .iter()
            .all(|&listener| (self.role, listener) == (Role::Edge, Listener::Ndn));
        require(
            !has_credentials || opens_only_device_listener,
            "open_listeners",
            "a cluster with credentials can open only the \"ndn\" listener of an edge router",
        )
    }
}

/// Returns whether `text` is a lowercase DNS label, which is also safe in paths and unit names.
pub fn is_valid_label(text: &str) -> bool {
    (1..=63).contains(&text.len())
        && text
            .bytes()
            .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
        && !text.starts_with('-')
        && !text.ends_with('-')
}

/// Splits `HOST:PORT` or `[IPV6]:PORT`.
pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok().filter(|&port| port != 0)?;
    match host
        .strip_prefix('[')
        .and_then(|host| host.strip_suffix(']'))
    {
        Some(literal) => literal
            .parse::<std::net::Ipv6Addr>()
            .is_ok()
            .then_some((literal, port)),
        None => {
            let is_host_name = host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
            (is_host_name && !host.is_empty()).then_some((host, port))
        }
    }
}
