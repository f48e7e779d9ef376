//! Creates the certificates of the authority, the nodes and the operators, and reads them.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::CertificateDer;

use super::node_certificate::{BACKDATING, NodeCertificate, list_hosts};
use crate::security::{Access, Grant, SecurityError, get_role_name, get_server_name};

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(20 * 365);
/// Below the 825 days that Apple's TLS clients accept.
pub const NODE_CERTIFICATE_LIFETIME: Duration = DAY.saturating_mul(730);

/// An operator's certificate has one of these roles and its epoch as its organizational unit.
const OPERATOR_ROLES: [(&str, Access); 2] =
    [("admin", Access::Admin), ("monitor", Access::Monitor)];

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
    edge_names: &[String],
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
    names.extend(list_hosts(node, edge_names).map(String::from));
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
