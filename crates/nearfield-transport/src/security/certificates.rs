//! Creates the certificates of the authority, the nodes and the operators, and reads them.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nearfield_wire::Role;
use nearfield_wire::config::{NodeConfig, split_address};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;

use crate::security::{Access, Grant, SecurityError, get_role_name, get_server_name};

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(20 * 365);
/// Below the 825 days that Apple's TLS clients accept.
pub const NODE_CERTIFICATE_LIFETIME: Duration = DAY.saturating_mul(730);

/// Validity starts this long before the issue time, so that a host whose clock is behind accepts a
/// new certificate. Revocation derives the issue time from it, so it must never change.
const BACKDATING: Duration = DAY.saturating_mul(30);

/// An operator's certificate has one of these roles and its epoch as its organizational unit.
const OPERATOR_ROLES: [(&str, Access); 2] =
    [("admin", Access::Admin), ("monitor", Access::Monitor)];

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
    pub(crate) fn covers_node(&self, node: &NodeConfig) -> bool {
        let has_host =
            |host| ServerName::try_from(host).is_ok_and(|name| self.verify_name(&name).is_ok());
        self.verify_node(&node.name, node.role).is_ok() && list_hosts(node).all(has_host)
    }

    fn verify_name(&self, name: &ServerName) -> Result<(), rustls::Error> {
        rustls::client::verify_server_name(&ParsedCertificate::try_from(&self.der)?, name)
    }
}

/// Returns what the holder of the validated client certificate `der` may do over HTTP.
pub fn read_client_grant(der: &CertificateDer<'_>) -> Option<Grant> {
    let certificate = NodeCertificate::parse(der).ok()?;
    let (name, issued_unix_us) = (&certificate.name, certificate.issued_unix_us);
    let (_, parsed) = x509_parser::parse_x509_certificate(der).ok()?;
    // Only an operator's certificate has a unit. A node's host name could imitate a role's name.
    let Some(unit) = parsed.subject().iter_organizational_unit().next() else {
        // A controller polls the nodes for its dashboard.
        certificate.verify_node(name, Role::Controller).ok()?;
        return Some(Grant::for_node(name, Access::Monitor, issued_unix_us));
    };
    let (role, epoch) = unit.as_str().ok()?.split_once(' ')?;
    Some(Grant {
        name: name.clone(),
        access: OPERATOR_ROLES
            .into_iter()
            .find(|(label, _)| *label == role)?
            .1,
        issued_unix_us,
        epoch: epoch.parse().ok()?,
        rights: Default::default(),
        expiry_unix_seconds: Some(
            certificate
                .expiry
                .duration_since(UNIX_EPOCH)
                .ok()?
                .as_secs(),
        ),
    })
}

fn list_hosts(node: &NodeConfig) -> impl Iterator<Item = &str> {
    [&node.ndn_address, &node.http_address]
        .into_iter()
        .filter_map(|address| Some(split_address(address)?.0))
}

fn create_params(
    common_name: &str,
    names: Vec<String>,
    issued: SystemTime,
    lifetime: Duration,
) -> Result<CertificateParams, SecurityError> {
    let mut params = CertificateParams::new(names)?;
    params
        .distinguished_name
        .push(DnType::CommonName, common_name);
    params.not_before = (issued - BACKDATING).into();
    params.not_after = (issued + lifetime).into();
    Ok(params)
}

/// Returns the certificate of the authority that has `key`, in PEM.
pub(crate) fn create_authority(key: &KeyPair) -> Result<String, SecurityError> {
    let mut params = create_params(
        "Nearfield cluster authority",
        Vec::new(),
        SystemTime::now(),
        AUTHORITY_LIFETIME,
    )?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params.self_signed(key)?.pem())
}

/// Returns the certificate of `node` followed by its key, in PEM.
pub(crate) fn create_node_certificate(
    node: &NodeConfig,
    issuer: &Issuer<'_, KeyPair>,
    issued: SystemTime,
) -> Result<String, SecurityError> {
    let mut names = BTreeSet::from([
        get_server_name(&node.name, node.role)?
            .to_str()
            .into_owned(),
        get_role_name(node.role).to_str().into_owned(),
        get_role_name("node").to_str().into_owned(),
    ]);
    // curl and browsers verify the host that they connect to.
    names.extend(list_hosts(node).map(String::from));
    let mut params = create_params(
        &node.name,
        names.into_iter().collect(),
        issued,
        NODE_CERTIFICATE_LIFETIME,
    )?;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![
        ExtendedKeyUsagePurpose::ServerAuth,
        ExtendedKeyUsagePurpose::ClientAuth,
    ];
    sign_new_key(&params, issuer)
}

/// Returns a client certificate for an administrator's or monitor's `grant`, followed by its key.
///
/// It has no DNS name, so it is no node's. A node that sees it cannot replay it, unlike a token.
pub(crate) fn create_operator_certificate(
    grant: &Grant,
    issuer: &Issuer<'_, KeyPair>,
) -> Result<String, SecurityError> {
    let (role, _) = OPERATOR_ROLES
        .into_iter()
        .find(|(_, access)| *access == grant.access)
        .ok_or(SecurityError::DeviceCertificate)?;
    let lifetime = grant
        .get_remaining_lifetime()
        .unwrap_or(NODE_CERTIFICATE_LIFETIME);
    let mut params = create_params(
        &grant.name,
        Vec::new(),
        SystemTime::now(),
        lifetime.min(AUTHORITY_LIFETIME),
    )?;
    let unit = format!("{role} {}", grant.epoch);
    params
        .distinguished_name
        .push(DnType::OrganizationalUnitName, unit);
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    sign_new_key(&params, issuer)
}

fn sign_new_key(
    params: &CertificateParams,
    issuer: &Issuer<'_, KeyPair>,
) -> Result<String, SecurityError> {
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    Ok(params.signed_by(&key, issuer)?.pem() + &key.serialize_pem())
}
