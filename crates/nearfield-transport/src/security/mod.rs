//! The credentials of a cluster: its certificate authority, node and operator certificates, bearer tokens and
//! revocations.
//!
//! This module reads and writes the credentials directory and opens no socket.

#[cfg(feature = "server")]
mod certificates;
#[cfg(feature = "server")]
mod directory;
#[cfg(feature = "server")]
mod https;
#[cfg(feature = "server")]
mod issuer;
mod node_certificate;
#[cfg(feature = "server")]
mod node_tls;
#[cfg(feature = "server")]
mod recorded_revocations;
#[cfg(feature = "server")]
mod revocations;
mod revoked_nodes;
mod tls;
#[cfg(feature = "server")]
mod tokens;

use std::path::PathBuf;

#[cfg(feature = "server")]
pub use certificates::{NODE_CERTIFICATE_LIFETIME, read_client_grant};
#[cfg(feature = "server")]
pub use directory::{CredentialsDirectory, IssuedNames, write_private_file};
#[cfg(feature = "server")]
pub(crate) use https::EdgeHttps;
#[cfg(feature = "server")]
pub use https::{HttpsSettings, TlsVersion, parse_edge_name};
#[cfg(feature = "server")]
pub use issuer::TokenIssuer;
pub use node_certificate::NodeCertificate;
#[cfg(feature = "server")]
pub use node_tls::NodeTls;
#[cfg(feature = "server")]
pub use recorded_revocations::{
    load_installed_revocations, merge_recorded_revocations, record_revocations,
};
#[cfg(feature = "server")]
pub use revocations::RevocationList;
pub use revoked_nodes::RevokedNodes;
pub use tls::{
    create_client_config, create_operator_config, get_role_name, get_server_name, is_cluster_name,
};
#[cfg(feature = "server")]
pub use tokens::{Access, Grant, Rights, TokenVerifier};

#[derive(Debug, thiserror::Error)]
pub enum SecurityError {
    #[error("cannot access {}: {error}", path.display())]
    File {
        path: PathBuf,
        error: std::io::Error,
    },
    #[error("{} {cause}", path.display())]
    InvalidFile { path: PathBuf, cause: String },
    #[cfg(feature = "server")]
    #[error("cannot create a certificate: {0}")]
    Generation(#[from] rcgen::Error),
    #[error("invalid PEM file: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[cfg(feature = "server")]
    #[error("the token is malformed or was not issued by this cluster")]
    Token(#[from] jsonwebtoken::errors::Error),
    #[error("the credential of {0:?} is revoked")]
    Revoked(String),
    #[error("only an administrator or a monitor can have a certificate")]
    DeviceCertificate,
    #[error(
        "a new certificate of {0} would not be valid yet, because its last certificate or revocation is dated over 30 days \
         ahead of this host's clock; correct the clock, or if it is correct, delete nodes/{0}.pem, or give a revoked node a new name"
    )]
    FutureCertificate(String),
    #[error("the token of {0:?} has expired")]
    Expired(String),
    #[error("{} does not exist; run `nearfield credentials create` where the authority's key is, and copy it from there", .0.display())]
    NotCreated(PathBuf),
    #[error("line {0:?} of revoked-names.txt must be `NAME NUMBER`")]
    InvalidRevokedName(String),
    #[error("the certificate of node {0:?} is revoked")]
    RevokedCertificate(String),
    #[error("no certificate was issued to a node named {0:?}")]
    UnknownNode(String),
    #[error("the authority's line {0:?} must be `Revoked node: NAME UNIX_MICROSECONDS`")]
    InvalidRevokedNode(String),
    #[error("name {0:?} must be 1 to 64 ASCII letters, digits, '-', '_' or '.'")]
    InvalidName(String),
}
