//! TLS 1.3 configurations, and the certificate names that state a node's name and role.

use std::fmt::Display;
use std::sync::Arc;

use nearfield_wire::Role;
use rustls::client::WantsClientCert;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};

use super::SecurityError;

/// NDN links use the cipher suite that TLS 1.3 makes mandatory, which is also the fastest.
pub(super) fn create_link_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..default_provider()
    })
}

pub(super) fn load_roots(authority_pem: &str) -> Result<Arc<RootCertStore>, SecurityError> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority_pem.as_bytes())?)?;
    Ok(Arc::new(roots))
}

pub(super) fn start_client_config(
    roots: Arc<RootCertStore>,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, rustls::Error> {
    let builder = ClientConfig::builder_with_provider(create_link_provider());
    Ok(builder
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots))
}

/// Creates the configuration of a client that trusts only the cluster's authority.
pub fn create_client_config(authority_pem: &str) -> Result<Arc<ClientConfig>, SecurityError> {
    Ok(Arc::new(
        start_client_config(load_roots(authority_pem)?)?.with_no_client_auth(),
    ))
}

/// Creates the configuration of a client that presents the certificate and key in `operator_pem`.
pub fn create_operator_config(
    authority_pem: &str,
    operator_pem: &str,
) -> Result<Arc<ClientConfig>, SecurityError> {
    let certificate = CertificateDer::from_pem_slice(operator_pem.as_bytes())?;
    let key = PrivateKeyDer::from_pem_slice(operator_pem.as_bytes())?;
    let builder = start_client_config(load_roots(authority_pem)?)?;
    Ok(Arc::new(
        builder.with_client_auth_cert(vec![certificate], key)?,
    ))
}

/// Returns whether `server_name` is one of the names below, rather than a host's.
pub fn is_cluster_name(server_name: &str) -> bool {
    server_name.ends_with(".nearfield.internal")
}

/// Returns the certificate name that every node of `role` has. Every node also has the role `node`.
pub fn get_role_name(role: impl Display) -> ServerName<'static> {
    ServerName::try_from(format!("{role}.nearfield.internal")).expect("a role is a DNS label")
}

/// Returns the certificate name that only the node `name` of `role` has.
pub fn get_server_name(name: &str, role: Role) -> Result<ServerName<'static>, SecurityError> {
    ServerName::try_from(format!("{name}.{}", get_role_name(role).to_str()))
        .ok()
        .filter(|_| nearfield_wire::config::is_valid_label(name))
        .ok_or_else(|| SecurityError::InvalidName(name.into()))
}
