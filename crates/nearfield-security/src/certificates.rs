//! Creates the authority's and the nodes' certificates.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use nearfield_config::{NodeConfig, split_address};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::{SecurityError, get_role_name, get_server_name};

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(20 * 365);
/// Below the 825 days that Apple's TLS clients accept.
pub const NODE_CERTIFICATE_LIFETIME: Duration = DAY.saturating_mul(730);

fn create_params(
    common_name: &str,
    names: Vec<String>,
    lifetime: Duration,
) -> Result<CertificateParams, SecurityError> {
    let mut params = CertificateParams::new(names)?;
    params
        .distinguished_name
        .push(DnType::CommonName, common_name);
    // Backdated, so that a host whose clock is behind accepts a new certificate.
    params.not_before = (SystemTime::now() - 30 * DAY).into();
    params.not_after = (SystemTime::now() + lifetime).into();
    Ok(params)
}

/// Returns the certificate of the authority that has `key`, in PEM.
pub(crate) fn create_authority(key: &KeyPair) -> Result<String, SecurityError> {
    let mut params = create_params(
        "Nearfield cluster authority",
        Vec::new(),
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
) -> Result<String, SecurityError> {
    let mut names = BTreeSet::from([
        get_server_name(&node.name, node.role)?
            .to_str()
            .into_owned(),
        get_role_name(node.role).to_str().into_owned(),
        get_role_name("node").to_str().into_owned(),
    ]);
    // curl and browsers verify the host that they connect to.
    for address in [&node.ndn_address, &node.http_address] {
        names.extend(split_address(address).map(|(host, _)| host.to_owned()));
    }
    let mut params = create_params(
        &node.name,
        names.into_iter().collect(),
        NODE_CERTIFICATE_LIFETIME,
    )?;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![
        ExtendedKeyUsagePurpose::ServerAuth,
        ExtendedKeyUsagePurpose::ClientAuth,
    ];
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    Ok(params.signed_by(&key, issuer)?.pem() + &key.serialize_pem())
}
