//! Refusals that happen before a request reaches the node's handler or endpoint.

use std::net::IpAddr;

use nearfield_wire::Failure;

/// A refusal for a token or an origin.
pub struct Refusal {
    /// The name in an authentic token. Otherwise the IP address, so that the failure log's limit
    /// per device also applies to a host that reconnects.
    pub device: String,
    pub failure: Failure,
}

impl Refusal {
    pub(crate) fn new_anonymous(ip: IpAddr, failure: Failure) -> Self {
        let device = ip.to_string();
        Self { device, failure }
    }
}
