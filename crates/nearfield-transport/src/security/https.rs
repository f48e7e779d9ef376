//! What an edge router offers to HTTPS devices: the `[router.https]` table of the cluster file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use nearfield_wire::config::{InvalidKey, require};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{InconsistentKeys, ServerConfig};
use serde::{Deserialize, Serialize};

use super::{NodeTls, SecurityError, is_cluster_name};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpsSettings {
    /// The operator's own certificate and then its intermediates, in PEM.
    pub certificate_file: Option<PathBuf>,
    pub key_file: Option<PathBuf>,
    pub min_tls_version: TlsVersion,
    /// Further names in the certificate that the cluster's authority issues to each edge router.
    pub edge_names: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "TlsVersionValue")]
pub enum TlsVersion {
    #[serde(rename = "1.2")]
    Tls12,
    #[default]
    #[serde(rename = "1.3")]
    Tls13,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "must be \"1.2\" or \"1.3\"")]
enum TlsVersionValue {
    Text(String),
    Number(f64),
}

impl TryFrom<TlsVersionValue> for TlsVersion {
    type Error = String;

    fn try_from(value: TlsVersionValue) -> Result<Self, String> {
        let text = match value {
            TlsVersionValue::Text(text) => text,
            TlsVersionValue::Number(number) => number.to_string(),
        };
        match &*text {
            "1.2" => Ok(Self::Tls12),
            "1.3" => Ok(Self::Tls13),
            _ => Err(format!("{text:?} must be \"1.2\" or \"1.3\"")),
        }
    }
}

impl HttpsSettings {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn validate(&self) -> Result<(), InvalidKey> {
        let (certificate, key) = (&self.certificate_file, &self.key_file);
        require(
            certificate.is_none() || key.is_some(),
            "certificate_file",
            "needs key_file",
        )?;
        require(
            key.is_none() || certificate.is_some(),
            "key_file",
            "needs certificate_file",
        )?;
        for (index, name) in self.edge_names.iter().enumerate() {
            parse_edge_name(name).map_err(|message| InvalidKey {
                key: format!("edge_names[{index}]"),
                message: format!("{name:?} {message}"),
            })?;
        }
        Ok(())
    }

    /// Reads the operator's certificate chain and its key, if they are set.
    pub fn load_certificate(&self) -> Result<Option<CertifiedKey>, SecurityError> {
        let paths = self.certificate_file.as_ref().zip(self.key_file.as_ref());
        let Some((chain_path, key_path)) = paths else {
            return Ok(None);
        };
        let (chain, key) = (read_chain(chain_path)?, read_key(key_path)?);
        let certified_key = CertifiedKey::from_der(chain, key, &default_provider());
        certified_key.map(Some).map_err(|error| match error {
            rustls::Error::InconsistentKeys(InconsistentKeys::KeyMismatch) => {
                let cause = format!(
                    "is not the key of the first certificate in {}; the server's certificate must precede its intermediates",
                    chain_path.display()
                );
                refuse_file(key_path, cause)
            }
            rustls::Error::InvalidCertificate(error) => {
                refuse_file(chain_path, format!("has an unusable certificate: {error}"))
            }
            _ => refuse_file(
                key_path,
                "has an unsupported key; use RSA of at least 2048 bits, ECDSA or Ed25519",
            ),
        })
    }
}

/// Accepts a DNS name or an IP address. A name of the cluster would give edge routers another role.
pub fn parse_edge_name(name: &str) -> Result<String, String> {
    if ServerName::try_from(name).is_err() || name.ends_with('.') {
        return Err(
            "must be a DNS name or an IP address, without a port, a wildcard or a final dot".into(),
        );
    }
    let name = name.to_ascii_lowercase();
    if is_cluster_name(&name) {
        return Err("must not end in .nearfield.internal".into());
    }
    Ok(name)
}

fn refuse_file(path: &Path, cause: impl Into<String>) -> SecurityError {
    SecurityError::InvalidFile {
        path: path.into(),
        cause: cause.into(),
    }
}

/// Starts each block on a new line. The parser would skip one that follows a byte order mark, or
/// that `cat` has appended to a file without a final newline.
fn read_pem(path: &Path) -> Result<String, SecurityError> {
    let content = std::fs::read(path).map_err(|error| SecurityError::File {
        path: path.into(),
        error,
    })?;
    Ok(String::from_utf8_lossy(&content).replace("-----BEGIN", "\n-----BEGIN"))
}

fn refuse_pem(path: &Path, subject: &str, error: pem::Error) -> SecurityError {
    let cause = match error {
        pem::Error::NoItemsFound => {
            format!("has no {subject} in PEM; convert a DER, PKCS #12 or UTF-16 file first")
        }
        pem::Error::MissingSectionEnd { .. } => "is truncated: a block has no END line".into(),
        error => format!("is not valid PEM: {error}"),
    };
    refuse_file(path, cause)
}

fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, SecurityError> {
    let chain = CertificateDer::pem_slice_iter(read_pem(path)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .and_then(|chain| match chain.is_empty() {
            true => Err(pem::Error::NoItemsFound),
            false => Ok(chain),
        })
        .map_err(|error| refuse_pem(path, "certificate", error))?;
    for (number, der) in (1..).zip(&chain) {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).map_err(|_| {
            refuse_file(path, format!("has a damaged certificate, number {number}"))
        })?;
        if number == 1 && !matches!(certificate.subject_alternative_name(), Ok(Some(_))) {
            let cause = "starts with a certificate that has no subject alternative name; \
                the server's certificate needs one, and must precede its intermediates";
            return Err(refuse_file(path, cause));
        }
        // An error would also stop the service of the devices that use the cluster's authority.
        if !certificate.validity().is_valid() {
            tracing::warn!(path = %path.display(), number, "a certificate has expired or is not valid yet");
        }
    }
    Ok(chain)
}

fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>, SecurityError> {
    let text = read_pem(path)?;
    if text.contains("BEGIN ENCRYPTED") || text.contains("Proc-Type: 4,ENCRYPTED") {
        let cause = "has an encrypted key; remove its password with `openssl pkey`";
        return Err(refuse_file(path, cause));
    }
    PrivateKeyDer::from_pem_slice(text.as_bytes())
        .map_err(|error| refuse_pem(path, "private key", error))
}

/// The configurations with which an edge router accepts HTTPS devices.
pub(crate) struct EdgeHttps {
    node_server: Arc<ServerConfig>,
    /// The operator's certificate, and the configuration that presents it.
    custom_server: Option<(CertificateDer<'static>, Arc<ServerConfig>)>,
}

impl EdgeHttps {
    pub fn load(settings: &HttpsSettings, tls: &NodeTls) -> Result<Self, SecurityError> {
        let versions = match settings.min_tls_version {
            TlsVersion::Tls12 => &[&TLS13, &TLS12][..],
            TlsVersion::Tls13 => &[&TLS13],
        };
        let builder = ServerConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(versions)?
            .with_no_client_auth();
        let create_server = |resolver: Arc<dyn ResolvesServerCert>| {
            let mut config = builder.clone().with_cert_resolver(resolver);
            config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
            Arc::new(config)
        };
        Ok(Self {
            node_server: create_server(tls.http_server.cert_resolver.clone()),
            custom_server: settings.load_certificate()?.map(|key| {
                let certificate = key.cert[0].clone();
                (
                    certificate,
                    create_server(Arc::new(SingleCertAndKey::from(key))),
                )
            }),
        })
    }

    /// The operator's certificate serves only the names that it has, so that devices which trust the
    /// cluster's authority keep the others.
    pub fn select_server(&self, name: Option<ServerName<'_>>) -> &Arc<ServerConfig> {
        let has_name = |der, name| {
            ParsedCertificate::try_from(der)
                .and_then(|certificate| rustls::client::verify_server_name(&certificate, name))
                .is_ok()
        };
        match (&self.custom_server, &name) {
            (Some((certificate, server)), Some(name)) if has_name(certificate, name) => server,
            _ => &self.node_server,
        }
    }
}
