//! Reads a node's certificate.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nearfield_wire::Role;
use nearfield_wire::config::{NodeConfig, split_address};
use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;

use super::{SecurityError, get_server_name};

/// Validity starts this long before the issue time, so that a host whose clock is behind accepts a
/// new certificate. Revocation derives the issue time from it, so it must never change.
pub(super) const BACKDATING: Duration = Duration::from_hours(30 * 24);

/// A node's certificate, without its key.
#[derive(Clone, Debug)]
pub struct NodeCertificate {
    der: CertificateDer<'static>,
    pub(crate) name: String,
    /// A whole second.
    pub(crate) issued_unix_us: u64,
    pub expiry: SystemTime,
}

impl NodeCertificate {
    pub(crate) fn parse(der: &CertificateDer<'_>) -> Result<Self, SecurityError> {
        let parse_fields = || {
            let (_, parsed) = x509_parser::parse_x509_certificate(der).ok()?;
            let validity = parsed.validity();
            let issued = SystemTime::from(validity.not_before.to_datetime()) + BACKDATING;
            let name = parsed.subject().iter_common_name().next()?.as_str().ok()?;
            Some(Self {
                der: der.clone().into_owned(),
                name: name.into(),
                issued_unix_us: issued.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64,
                expiry: validity.not_after.to_datetime().into(),
            })
        };
        Ok(parse_fields().ok_or(rustls::Error::from(CertificateError::BadEncoding))?)
    }

    /// Checks that the certificate belongs to the node `name` of `role`.
    pub fn verify_node(&self, name: &str, role: Role) -> Result<(), SecurityError> {
        Ok(self.verify_name(&get_server_name(name, role)?)?)
    }

    /// Returns whether the certificate has the name, role and hosts of `node`.
    pub(crate) fn covers_node(&self, node: &NodeConfig, edge_names: &[String]) -> bool {
        let has_host =
            |host| ServerName::try_from(host).is_ok_and(|name| self.verify_name(&name).is_ok());
        self.verify_node(&node.name, node.role).is_ok()
            && list_hosts(node, edge_names).all(has_host)
    }

    fn verify_name(&self, name: &ServerName) -> Result<(), rustls::Error> {
        rustls::client::verify_server_name(&ParsedCertificate::try_from(&self.der)?, name)
    }
}

/// Only an edge router has the `edge_names`.
pub(super) fn list_hosts<'a>(
    node: &'a NodeConfig,
    edge_names: &'a [String],
) -> impl Iterator<Item = &'a str> {
    let edge_names = edge_names.iter().filter(|_| node.role == Role::Edge);
    [&node.ndn_address, &node.http_address]
        .into_iter()
        .filter_map(|address| Some(split_address(address)?.0))
        .chain(edge_names.map(String::as_str))
}
