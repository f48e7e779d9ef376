//! The files of a credentials directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::Ed25519KeyPair;
use nearfield_wire::Role;
use nearfield_wire::config::{NodeConfig, is_valid_label};
use rcgen::{Issuer, KeyPair};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::create_durable_directory;
use crate::security::node_certificate::BACKDATING;
use crate::security::tokens::get_unix_us;
use crate::security::{
    Access, Grant, NodeCertificate, NodeTls, RevocationList, RevokedNodes, Rights, SecurityError,
    TokenIssuer, TokenVerifier, certificates,
};

pub(super) const AUTHORITY_CERTIFICATE: &str = "authority.pem";
const AUTHORITY_KEY: &str = "authority.key";
pub(super) const TOKEN_PUBLIC_KEY: &str = "token.pub";
const TOKEN_KEY: &str = "token.key";
const ADMIN_TOKEN: &str = "admin.token";
const MONITOR_TOKEN: &str = "monitor.token";
const CALL_TOKEN: &str = "call.token";
const ADMIN_CERTIFICATE: &str = "admin.pem";
const ADMIN_CERTIFICATE_NAME: &str = "nearfield-admin";
const MONITOR_CERTIFICATE: &str = "monitor.pem";
const ADMIN_TOKEN_NAME: &str = "admin";
const MONITOR_TOKEN_NAME: &str = "monitor";
const CALL_TOKEN_NAME: &str = "nearfield-call";
const MONITOR_CERTIFICATE_NAME: &str = "nearfield-monitor";
/// The names of the credentials that every directory is created with.
const DEFAULT_NAMES: [&str; 5] = [
    ADMIN_TOKEN_NAME,
    MONITOR_TOKEN_NAME,
    CALL_TOKEN_NAME,
    ADMIN_CERTIFICATE_NAME,
    MONITOR_CERTIFICATE_NAME,
];
const REVOKED_NAMES: &str = "revoked-names.txt";
/// Exists only if it is as old as the token key.
const ISSUED_NAMES: &str = "issued-names.txt";
/// An incomplete list of issued names, for a directory without `ISSUED_NAMES` and for a backup.
const KNOWN_NAMES: &str = "known-names.txt";
/// The files that a backup holds, besides those of the nodes.
const CLUSTER_FILES: [&str; 10] = [
    AUTHORITY_CERTIFICATE,
    AUTHORITY_KEY,
    TOKEN_PUBLIC_KEY,
    TOKEN_KEY,
    ADMIN_TOKEN,
    MONITOR_TOKEN,
    CALL_TOKEN,
    ADMIN_CERTIFICATE,
    MONITOR_CERTIFICATE,
    REVOKED_NAMES,
];
const NODES_DIRECTORY: &str = "nodes";
/// Starts a line of a compute node's file, outside its PEM blocks.
const WORKER_TOKEN_PREFIX: &str = "Worker token: ";

/// The names that a directory has recorded as having a credential.
pub struct IssuedNames {
    pub names: BTreeSet<String>,
    /// False if a backup or an earlier release has supplied the directory's token key.
    is_complete: bool,
}

impl IssuedNames {
    /// Returns whether the directory has certainly issued only the credentials that it was created with.
    pub fn has_only_default_names(&self) -> bool {
        self.is_complete && self.names.len() == DEFAULT_NAMES.len()
    }

    fn format_lines(&self) -> String {
        String::from_iter(self.names.iter().map(|name| format!("{name}\n")))
    }
}

/// The directory that the cluster file's `credentials` key names. The operator's copy is complete;
/// a host needs only [`list_node_files`](Self::list_node_files).
#[derive(Clone, Debug)]
pub struct CredentialsDirectory(PathBuf);

impl CredentialsDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Creates whichever is missing of the authority, the token key, the operators' credentials and
    /// the certificates of `nodes`. It replaces a certificate that is revoked or lacks its node's
    /// host, and with `renew` every certificate but the authority's.
    pub fn create(&self, nodes: &[NodeConfig], renew: bool) -> Result<(), SecurityError> {
        self.create_with_edge_names(nodes, &[], renew)
    }

    /// Like [`create`](Self::create), and each edge router's certificate also has `edge_names`.
    pub fn create_with_edge_names(
        &self,
        nodes: &[NodeConfig],
        edge_names: &[String],
        renew: bool,
    ) -> Result<(), SecurityError> {
        // Each public file is written after its key, so an interrupted run can be repeated.
        if !self.0.join(AUTHORITY_CERTIFICATE).exists() {
            let key = self.load_or_create_key(AUTHORITY_KEY, || {
                KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
            })?;
            self.write(
                AUTHORITY_CERTIFICATE,
                &certificates::create_authority(&key)?,
            )?;
        }
        if !self.0.join(TOKEN_PUBLIC_KEY).exists() {
            if !self.0.join(TOKEN_KEY).exists() {
                self.write(ISSUED_NAMES, "")?;
            }
            let key = self.load_or_create_key(TOKEN_KEY, generate_token_key)?;
            self.write(TOKEN_PUBLIC_KEY, &key.public_key_pem())?;
        }
        let tokens = self.load_token_issuer()?;
        let any_function = Access::Device(vec!["/".parse().expect("the root is a name")]);
        for (file_name, name, access) in [
            (ADMIN_TOKEN, ADMIN_TOKEN_NAME, Access::Admin),
            (MONITOR_TOKEN, MONITOR_TOKEN_NAME, Access::Monitor),
            (CALL_TOKEN, CALL_TOKEN_NAME, any_function),
        ] {
            if !self.0.join(file_name).exists() {
                let grant = tokens.create_grant(name, access, Rights::ALL, None)?;
                self.write(file_name, &tokens.sign_grant(&grant)?)?;
            }
        }
        for (file_name, name, access) in [
            (ADMIN_CERTIFICATE, ADMIN_CERTIFICATE_NAME, Access::Admin),
            (
                MONITOR_CERTIFICATE,
                MONITOR_CERTIFICATE_NAME,
                Access::Monitor,
            ),
        ] {
            if renew || !self.0.join(file_name).exists() {
                let grant = tokens.create_grant(name, access, Rights::default(), None)?;
                self.write(file_name, &self.issue_certificate(&grant)?)?;
            }
        }
        let issuer = self.load_authority()?;
        let revoked_nodes = RevokedNodes::from_authority_pem(&self.read_authority()?)?;
        for node in nodes {
            let previous = self.load_certificate(&node.name).ok();
            let has_workers = node.role == Role::Compute;
            let is_usable = previous.as_ref().is_some_and(|certificate| {
                certificate.covers_node(node, edge_names)
                    && revoked_nodes.check_certificate(certificate).is_ok()
                    && (!has_workers || self.read_worker_token(&node.name).is_some())
            });
            if renew || !is_usable {
                // A certificate's times are truncated to seconds, and it must follow the revocation.
                // It must not precede the previous one, or a revocation of it could miss that one.
                let revoked_unix_us = revoked_nodes.get_revocation_time(&node.name).unwrap_or(0);
                let issued_unix_us = get_unix_us()
                    .max(revoked_unix_us.saturating_add(1_000_000))
                    .max(previous.map_or(0, |certificate| certificate.issued_unix_us));
                if issued_unix_us > get_unix_us() + BACKDATING.as_micros() as u64 {
                    return Err(SecurityError::FutureCertificate(node.name.clone()));
                }
                let issued = Duration::from_secs(issued_unix_us / 1_000_000);
                let mut content = certificates::create_node_certificate(
                    node,
                    edge_names,
                    &issuer,
                    UNIX_EPOCH + issued,
                )?;
                if has_workers {
                    let grant =
                        Grant::for_node(&node.name, Access::Worker, issued.as_micros() as u64);
                    content += &format!("{WORKER_TOKEN_PREFIX}{}\n", tokens.sign_grant(&grant)?);
                }
                self.write(&get_node_file_name(&node.name), &content)?;
            }
        }
        Ok(())
    }

    /// Returns a client certificate and its key for an administrator's or a monitor's `grant`.
    pub fn issue_certificate(&self, grant: &Grant) -> Result<String, SecurityError> {
        certificates::create_operator_certificate(grant, &self.load_authority()?)
    }

    fn load_authority(&self) -> Result<Issuer<'static, KeyPair>, SecurityError> {
        let key = KeyPair::from_pem(&self.read(AUTHORITY_KEY)?)?;
        Ok(Issuer::from_ca_cert_pem(&self.read_authority()?, key)?)
    }

    /// Revokes every certificate issued to the node `name` so far. Records that in `authority.pem`,
    /// and returns the signed revocation for the running nodes.
    pub fn revoke_node(&self, name: &str) -> Result<String, SecurityError> {
        let _lock = self.lock_revocations()?;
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

    /// Returns the certificate and key with which commands authenticate, in PEM.
    pub fn read_admin_certificate(&self) -> Result<String, SecurityError> {
        self.read_created(ADMIN_CERTIFICATE)
    }

    /// Returns the token of `nearfield call`, which can only call functions.
    pub fn read_call_token(&self) -> Result<String, SecurityError> {
        Ok(self.read_created(CALL_TOKEN)?.trim().into())
    }

    /// Returns the token with which the functions on the compute node `name` call others. A file of
    /// release 0.3.0 has none.
    pub fn read_worker_token(&self, name: &str) -> Option<String> {
        let content = self.read(&get_node_file_name(name)).ok()?;
        let mut lines = content.lines();
        lines.find_map(|line| line.strip_prefix(WORKER_TOKEN_PREFIX).map(String::from))
    }

    fn read_admin_grant(&self) -> Option<Grant> {
        let pem = self.read(ADMIN_CERTIFICATE).ok()?;
        certificates::read_client_grant(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
    }

    /// Replaces `admin.pem` if `revocations`, which the directory must have recorded, cover it. Returns
    /// whether it did.
    pub fn replace_revoked_admin_certificate(
        &self,
        revocations: &RevocationList,
    ) -> Result<bool, SecurityError> {
        let result = self
            .read_admin_grant()
            .map(|grant| revocations.check_grant(&grant));
        let is_revoked = matches!(result, Some(Err(SecurityError::Revoked(_))));
        if is_revoked {
            let issuer = self.load_token_issuer()?;
            let grant = issuer.create_grant(
                ADMIN_CERTIFICATE_NAME,
                Access::Admin,
                Rights::default(),
                None,
            )?;
            self.write(ADMIN_CERTIFICATE, &self.issue_certificate(&grant)?)?;
        }
        Ok(is_revoked)
    }

    /// Returns each file that has an administrator's credential, with the name in that.
    pub fn list_admin_names(&self) -> Vec<(&'static str, String)> {
        let token = || {
            self.load_token_verifier()
                .ok()?
                .verify_token(&self.read_admin_token().ok()?)
                .ok()
        };
        [
            (ADMIN_CERTIFICATE, self.read_admin_grant()),
            (ADMIN_TOKEN, token()),
        ]
        .into_iter()
        .filter_map(|(file_name, grant)| Some((file_name, grant?.name)))
        .collect()
    }

    /// Excludes other commands until the result is dropped. It must cover both the read and the
    /// write of a file that records revocations.
    pub fn lock_revocations(&self) -> Result<File, SecurityError> {
        let lock = File::open(&self.0).and_then(|file| file.lock().map(|()| file));
        lock.map_err(|error| SecurityError::File {
            path: self.0.clone(),
            error,
        })
    }

    pub fn load_token_issuer(&self) -> Result<TokenIssuer, SecurityError> {
        let has_revoked = self.0.join(REVOKED_NAMES).exists();
        let revoked_names = has_revoked.then(|| self.read(REVOKED_NAMES)).transpose()?;
        TokenIssuer::new(&self.read(TOKEN_KEY)?, &revoked_names.unwrap_or_default())
    }

    /// Records the revocations of `issuer`, so that they do not cover later tokens.
    pub fn save_revoked_names(&self, issuer: &TokenIssuer) -> Result<(), SecurityError> {
        self.write(REVOKED_NAMES, &issuer.format_revoked_names())
    }

    pub fn read_issued_names(&self) -> Result<IssuedNames, SecurityError> {
        let mut names = BTreeSet::from(DEFAULT_NAMES.map(String::from));
        for file_name in [ISSUED_NAMES, KNOWN_NAMES] {
            if self.0.join(file_name).exists() {
                names.extend(self.read(file_name)?.lines().map(String::from));
            }
        }
        let is_complete = self.0.join(ISSUED_NAMES).exists();
        Ok(IssuedNames { names, is_complete })
    }

    /// Adds `names` to the list of issued names. It takes the lock of
    /// [`lock_revocations`](Self::lock_revocations).
    pub fn record_issued_names(
        &self,
        names: impl IntoIterator<Item = String>,
    ) -> Result<(), SecurityError> {
        let _lock = self.lock_revocations()?;
        let mut issued = self.read_issued_names()?;
        issued.names.extend(names);
        let file_name = match issued.is_complete {
            true => ISSUED_NAMES,
            false => KNOWN_NAMES,
        };
        self.write(file_name, &issued.format_lines())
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

    /// Returns the content of each credentials file, by relative path. The private keys must exist.
    pub fn read_files(&self) -> Result<BTreeMap<PathBuf, String>, SecurityError> {
        let path = self.0.join(NODES_DIRECTORY);
        let entries = (path
            .read_dir()
            .and_then(Iterator::collect::<Result<Vec<_>, _>>))
        .map_err(|error| SecurityError::File { path, error })?;
        let node_files = entries.iter().filter_map(|entry| {
            Some(get_node_file_name(
                entry.file_name().to_str()?.strip_suffix(".pem")?,
            ))
        });
        let known_names = (KNOWN_NAMES.into(), self.read_issued_names()?.format_lines());
        (node_files.chain(CLUSTER_FILES.map(String::from)))
            .filter(|name| {
                matches!(&**name, AUTHORITY_KEY | TOKEN_KEY) || self.0.join(name).exists()
            })
            .map(|name| Ok((PathBuf::from(&name), self.read(&name)?)))
            .chain([Ok(known_names)])
            .collect()
    }

    /// Returns whether the directory has another cluster's keys than `files`, which is a result of
    /// [`read_files`](Self::read_files).
    pub fn has_other_keys(&self, files: &BTreeMap<PathBuf, String>) -> Result<bool, SecurityError> {
        if !self.get_authority_path().exists() {
            return Ok(false);
        }
        let other = files.get(Path::new(AUTHORITY_CERTIFICATE));
        let parse = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes());
        Ok(parse(&self.read_authority()?)? != parse(other.map_or("", String::as_str))?)
    }

    /// Never replaces a key, which would invalidate everything that it has signed.
    fn load_or_create_key(
        &self,
        file_name: &str,
        generate_key: impl FnOnce() -> Result<KeyPair, rcgen::Error>,
    ) -> Result<KeyPair, SecurityError> {
        if !self.0.join(file_name).exists() {
            self.write(file_name, &generate_key()?.serialize_pem())?;
        }
        Ok(KeyPair::from_pem(&self.read(file_name)?)?)
    }

    /// Reads a file that release 0.3.0 did not create.
    fn read_created(&self, file_name: &str) -> Result<String, SecurityError> {
        self.read(file_name).map_err(|error| match error {
            SecurityError::File { path, error } if error.kind() == ErrorKind::NotFound => {
                SecurityError::NotCreated(path)
            }
            error => error,
        })
    }

    pub(super) fn read(&self, file_name: &str) -> Result<String, SecurityError> {
        let path = self.0.join(file_name);
        std::fs::read_to_string(&path).map_err(|error| SecurityError::File { path, error })
    }

    pub(super) fn write(&self, file_name: &str, content: &str) -> Result<(), SecurityError> {
        write_private_file(&self.0.join(file_name), content)
    }
}

/// Generates PKCS #8 version 1, because OpenSSL cannot read rcgen's version 2.
fn generate_token_key() -> Result<KeyPair, rcgen::Error> {
    let document = Ed25519KeyPair::generate_pkcs8v1(&SystemRandom::new())
        .map_err(|_| rcgen::Error::KeyGenerationUnavailable)?;
    KeyPair::try_from(document.as_ref())
}

/// The certificate and its key share a file, so that a renewal replaces both atomically.
fn get_node_file_name(name: &str) -> String {
    format!("{NODES_DIRECTORY}/{name}.pem")
}

/// Atomically writes a file that only its owner can read, creating its directory.
pub fn write_private_file(path: &Path, content: &str) -> Result<(), SecurityError> {
    let write = || {
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        create_durable_directory(&directory, 0o700)?;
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
