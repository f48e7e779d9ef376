//! The credentials of a cluster: its certificate authority, node certificates, bearer tokens and
//! revocations.
//!
//! This crate reads and writes the credentials directory and opens no socket.

mod certificates;
mod directory;
mod revocations;
mod revoked_nodes;
mod tls;
mod tokens;

pub use certificates::{NODE_CERTIFICATE_LIFETIME, NodeCertificate};
pub use directory::{CredentialsDirectory, write_private_file};
pub use revocations::RevocationList;
pub use revoked_nodes::RevokedNodes;
pub use tls::{NodeTls, create_client_config, get_role_name, get_server_name};
pub use tokens::{Access, Grant, TokenIssuer, TokenVerifier};

use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum SecurityError {
    #[error("cannot access {}: {error}", path.display())]
    File {
        path: PathBuf,
        error: std::io::Error,
    },
    #[error("cannot create a certificate: {0}")]
    Generation(#[from] rcgen::Error),
    #[error("invalid PEM file: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("the token is malformed or was not issued by this cluster")]
    Token(#[from] jsonwebtoken::errors::Error),
    #[error("the credential of {0:?} is revoked")]
    Revoked(String),
    #[error("the certificate of node {0:?} is revoked")]
    RevokedCertificate(String),
    #[error("no certificate was issued to a node named {0:?}")]
    UnknownNode(String),
    #[error("the authority's line {0:?} must be `Revoked node: NAME UNIX_MICROSECONDS`")]
    InvalidRevokedNode(String),
    #[error("name {0:?} must be 1 to 64 ASCII letters, digits, '-', '_' or '.'")]
    InvalidName(String),
}
