//! TLS 1.3 configurations, and the certificate names that state a node's name and role.

use std::fmt::Display;
use std::sync::Arc;
use std::time::SystemTime;

use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use rcgen::{Issuer, KeyPair};
use rustls::client::WantsClientCert;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{CertificateError, ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};

use crate::security::certificates::{create_authority, create_node_certificate};
use crate::security::{NodeCertificate, SecurityError};

/// The TLS configurations of one node.
pub struct NodeTls {
    /// Dials other nodes with this node's certificate.
    pub node_client: Arc<ClientConfig>,
    /// Accepts only peers that have a node certificate.
    pub node_server: Arc<ServerConfig>,
    /// Accepts NDN devices, which have no certificate and then present a token.
    pub device_server: Arc<ServerConfig>,
    /// Accepts HTTPS clients in the same way, with any cipher suite.
    pub http_server: Arc<ServerConfig>,
    /// Also asks for an optional client certificate, which would make some browsers show a dialog.
    pub operator_server: Arc<ServerConfig>,
    pub certificate: NodeCertificate,
}

impl NodeTls {
    /// Creates an edge router's certificate for this host's loopback address, from a new authority
    /// whose key it discards. Also returns that authority's certificate, in PEM.
    pub fn generate_for_loopback() -> Result<(Self, String), SecurityError> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let authority_pem = create_authority(&key)?;
        let issuer = Issuer::from_ca_cert_pem(&authority_pem, key)?;
        let [name, zone, address, host_address] =
            ["gateway", "", "127.0.0.1:443", "localhost:443"].map(String::from);
        let node = NodeConfig::new(name, Role::Edge, zone, address, host_address);
        let node_pem = create_node_certificate(&node, &issuer, SystemTime::now())?;
        Ok((Self::from_pem(&authority_pem, &node_pem)?, authority_pem))
    }

    pub(crate) fn from_pem(authority_pem: &str, node_pem: &str) -> Result<Self, SecurityError> {
        let roots = load_roots(authority_pem)?;
        let certificate = CertificateDer::from_pem_slice(node_pem.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(node_pem.as_bytes())?;
        let builder =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), create_link_provider());
        let [verifier, optional_verifier] =
            [builder.clone(), builder.allow_unauthenticated()].map(|builder| {
                builder
                    .build()
                    .map_err(|_| rustls::Error::from(CertificateError::BadEncoding))
            });
        let create_server = |provider, verifier| {
            ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![certificate.clone()], key.clone_key())
        };
        let create_link_server = |verifier| {
            create_server(create_link_provider(), verifier).map(|mut config| {
                config.send_tls13_tickets = 0;
                Arc::new(config)
            })
        };
        let no_verifier = WebPkiClientVerifier::no_client_auth();
        let client = start_client_config(roots)?;
        Ok(Self {
            node_client: Arc::new(
                client.with_client_auth_cert(vec![certificate.clone()], key.clone_key())?,
            ),
            node_server: create_link_server(verifier?)?,
            device_server: create_link_server(no_verifier.clone())?,
            http_server: create_server(default_provider().into(), no_verifier)?.into(),
            operator_server: create_server(default_provider().into(), optional_verifier?)?.into(),
            certificate: NodeCertificate::parse(&certificate)?,
        })
    }
}

/// NDN links use the cipher suite that TLS 1.3 makes mandatory, which is also the fastest.
fn create_link_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..default_provider()
    })
}

fn load_roots(authority_pem: &str) -> Result<Arc<RootCertStore>, SecurityError> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority_pem.as_bytes())?)?;
    Ok(Arc::new(roots))
}

fn start_client_config(
    roots: Arc<RootCertStore>,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, rustls::Error> {
    let builder = ClientConfig::builder_with_provider(create_link_provider());
    Ok(builder
        .with_safe_default_protocol_versions()?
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
