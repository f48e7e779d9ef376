//! The files of a credentials directory.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use nearfield_config::NodeConfig;
use rcgen::KeyPair;

use crate::{Access, NodeTls, SecurityError, TokenIssuer, TokenVerifier, certificates};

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
    /// the certificates of `nodes`. With `renew`, it also replaces existing node certificates.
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
        let issuer = rcgen::Issuer::from_ca_cert_pem(&self.read_authority()?, authority_key)?;
        for node in nodes {
            let file_name = get_node_file_name(&node.name);
            if renew || !self.0.join(&file_name).exists() {
                self.write(
                    &file_name,
                    &certificates::create_node_certificate(node, &issuer)?,
                )?;
            }
        }
        Ok(())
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
