//! The files of a credentials directory.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use nearfield_config::{NodeConfig, is_valid_label};
use rcgen::KeyPair;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::tokens::get_unix_us;
use crate::{
    Access, NodeCertificate, NodeTls, RevokedNodes, SecurityError, TokenIssuer, TokenVerifier,
    certificates,
};

const AUTHORITY_CERTIFICATE: &str = "authority.pem";
const AUTHORITY_KEY: &str = "authority.key";
const TOKEN_PUBLIC_KEY: &str = "token.pub";
const TOKEN_KEY: &str = "token.key";
const ADMIN_TOKEN: &str = "admin.token";

/// The directory that the cluster file's `credentials` key names. The operator's copy is complete;
/// a host needs only [`list_node_files`](Self::list_node_files).
#[derive(Clone, Debug)]
pub struct CredentialsDirectory(PathBuf);

impl CredentialsDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Creates whichever is missing of the authority, the token key, the administrator's token and
    /// the certificates of `nodes`. It replaces a certificate that is revoked or lacks its node's
    /// host, and with `renew` every node certificate.
    pub fn create(&self, nodes: &[NodeConfig], renew: bool) -> Result<(), SecurityError> {
        // Each public file is written after its key, so an interrupted run can be repeated.
        if !self.0.join(AUTHORITY_CERTIFICATE).exists() {
            let key = self.load_or_create_key(AUTHORITY_KEY, &rcgen::PKCS_ECDSA_P256_SHA256)?;
            self.write(
                AUTHORITY_CERTIFICATE,
                &certificates::create_authority(&key)?,
            )?;
        }
        if !self.0.join(TOKEN_PUBLIC_KEY).exists() {
            let key = self.load_or_create_key(TOKEN_KEY, &rcgen::PKCS_ED25519)?;
            self.write(TOKEN_PUBLIC_KEY, &key.public_key_pem())?;
        }
        if !self.0.join(ADMIN_TOKEN).exists() {
            self.write(
                ADMIN_TOKEN,
                &self
                    .load_token_issuer()?
                    .issue_token("admin", Access::Admin)?,
            )?;
        }
        let authority_key = KeyPair::from_pem(&self.read(AUTHORITY_KEY)?)?;
        let authority = self.read_authority()?;
        let issuer = rcgen::Issuer::from_ca_cert_pem(&authority, authority_key)?;
        let revoked_nodes = RevokedNodes::from_authority_pem(&authority)?;
        for node in nodes {
            let is_usable = self.load_certificate(&node.name).is_ok_and(|certificate| {
                certificate.covers_node(node)
                    && revoked_nodes.check_certificate(&certificate).is_ok()
            });
            if renew || !is_usable {
                // A certificate's times are truncated to seconds, and it must follow the revocation.
                let revoked_unix_us = revoked_nodes.get_revocation_time(&node.name).unwrap_or(0);
                let issued_unix_us = get_unix_us().max(revoked_unix_us.saturating_add(1_000_000));
                let issued = UNIX_EPOCH + Duration::from_micros(issued_unix_us);
                self.write(
                    &get_node_file_name(&node.name),
                    &certificates::create_node_certificate(node, &issuer, issued)?,
                )?;
            }
        }
        Ok(())
    }

    /// Revokes every certificate issued to the node `name` so far. Records that in `authority.pem`,
    /// and returns the signed revocation for the running nodes.
    pub fn revoke_node(&self, name: &str) -> Result<String, SecurityError> {
        let unix_us = get_unix_us().max(self.load_certificate(name)?.issued_unix_us);
        let signed = self
            .load_token_issuer()?
            .issue_node_revocation(name, unix_us)?;
        let line = RevokedNodes::format_line(name, unix_us);
        let authority = format!("{}\n{line}", self.read_authority()?.trim_end());
        self.write(AUTHORITY_CERTIFICATE, &authority)?;
        Ok(signed)
    }

    pub fn load_certificate(&self, name: &str) -> Result<NodeCertificate, SecurityError> {
        let file_name = get_node_file_name(name);
        if !is_valid_label(name) || !self.0.join(&file_name).exists() {
            return Err(SecurityError::UnknownNode(name.into()));
        }
        let pem = self.read(&file_name)?;
        NodeCertificate::parse(&CertificateDer::from_pem_slice(pem.as_bytes())?)
    }

    /// Returns the relative paths of the files that the node `name` needs.
    pub fn list_node_files(name: &str) -> [String; 3] {
        [
            AUTHORITY_CERTIFICATE.into(),
            TOKEN_PUBLIC_KEY.into(),
            get_node_file_name(name),
        ]
    }

    /// Returns the authority's certificate in PEM.
    pub fn get_authority_path(&self) -> PathBuf {
        self.0.join(AUTHORITY_CERTIFICATE)
    }

    pub fn read_authority(&self) -> Result<String, SecurityError> {
        self.read(AUTHORITY_CERTIFICATE)
    }

    pub fn read_admin_token(&self) -> Result<String, SecurityError> {
        Ok(self.read(ADMIN_TOKEN)?.trim().into())
    }

    pub fn load_token_issuer(&self) -> Result<TokenIssuer, SecurityError> {
        TokenIssuer::from_pem(&self.read(TOKEN_KEY)?)
    }

    pub fn load_token_verifier(&self) -> Result<TokenVerifier, SecurityError> {
        TokenVerifier::from_pem(&self.read(TOKEN_PUBLIC_KEY)?)
    }

    pub fn load_node_tls(&self, name: &str) -> Result<NodeTls, SecurityError> {
        NodeTls::from_pem(
            &self.read_authority()?,
            &self.read(&get_node_file_name(name))?,
        )
    }

    /// Never replaces a key, which would invalidate everything that it has signed.
    fn load_or_create_key(
        &self,
        file_name: &str,
        algorithm: &'static rcgen::SignatureAlgorithm,
    ) -> Result<KeyPair, SecurityError> {
        if !self.0.join(file_name).exists() {
            self.write(
                file_name,
                &KeyPair::generate_for(algorithm)?.serialize_pem(),
            )?;
        }
        Ok(KeyPair::from_pem(&self.read(file_name)?)?)
    }

    fn read(&self, file_name: &str) -> Result<String, SecurityError> {
        let path = self.0.join(file_name);
        std::fs::read_to_string(&path).map_err(|error| SecurityError::File { path, error })
    }

    fn write(&self, file_name: &str, content: &str) -> Result<(), SecurityError> {
        write_private_file(&self.0.join(file_name), content)
    }
}

/// The certificate and its key share a file, so that a renewal replaces both atomically.
fn get_node_file_name(name: &str) -> String {
    format!("nodes/{name}.pem")
}

/// Atomically writes a file that only its owner can read, creating its directory.
pub fn write_private_file(path: &Path, content: &str) -> Result<(), SecurityError> {
    let write = || {
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(content.as_bytes())?;
        file.as_file().sync_data()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|error| SecurityError::File {
        path: path.into(),
        error,
    })
}
