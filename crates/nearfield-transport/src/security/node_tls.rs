//! The TLS configurations of a node.

use std::sync::Arc;
use std::time::SystemTime;

use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use rcgen::{Issuer, KeyPair};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, ServerConfig};

use super::certificates::{create_authority, create_node_certificate};
use super::tls::{create_link_provider, load_roots, start_client_config};
use super::{NodeCertificate, SecurityError};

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
        let node_pem = create_node_certificate(&node, &[], &issuer, SystemTime::now())?;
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
                .with_protocol_versions(&[&TLS13])?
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
