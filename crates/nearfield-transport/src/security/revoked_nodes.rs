//! The nodes whose certificates are revoked.

use std::collections::BTreeMap;

use rustls::pki_types::CertificateDer;

use crate::security::NodeCertificate;
use crate::security::SecurityError;

/// Starts a line of `authority.pem`. Other PEM readers skip text outside a block (RFC 7468).
const LINE_PREFIX: &str = "Revoked node: ";

/// Maps a node's name to a time in Unix microseconds. Every certificate issued to the node up to
/// that time is revoked, including those that a renewal has replaced.
#[derive(Clone, Debug, Default)]
pub struct RevokedNodes(BTreeMap<String, u64>);

impl RevokedNodes {
    /// The lines need no signature, because whoever can change the file can replace the authority.
    pub fn from_authority_pem(authority_pem: &str) -> Result<Self, SecurityError> {
        let mut nodes = Self::default();
        for line in authority_pem.lines() {
            if let Some(fields) = line.trim().strip_prefix(LINE_PREFIX) {
                let (name, unix_us) = fields
                    .split_once(' ')
                    .and_then(|(name, time)| Some((name, time.parse().ok()?)))
                    .ok_or_else(|| SecurityError::InvalidRevokedNode(line.into()))?;
                nodes.insert(name, unix_us);
            }
        }
        Ok(nodes)
    }

    pub(crate) fn format_line(name: &str, unix_us: u64) -> String {
        format!("{LINE_PREFIX}{name} {unix_us}\n")
    }

    pub(crate) fn insert(&mut self, name: &str, unix_us: u64) {
        let latest = self.0.entry(name.into()).or_default();
        *latest = unix_us.max(*latest);
    }

    pub(crate) fn get_revocation_time(&self, name: &str) -> Option<u64> {
        self.0.get(name).copied()
    }

    pub fn list_times(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(name, unix_us)| (&**name, *unix_us))
    }

    pub fn check_certificate(&self, certificate: &NodeCertificate) -> Result<(), SecurityError> {
        if self.get_revocation_time(&certificate.name) >= Some(certificate.issued_unix_us) {
            return Err(SecurityError::RevokedCertificate(certificate.name.clone()));
        }
        Ok(())
    }

    /// Checks the `chain` that a handshake has validated, and returns the peer's certificate.
    pub fn check_chain(
        &self,
        chain: Option<&[CertificateDer<'_>]>,
    ) -> Result<NodeCertificate, SecurityError> {
        let certificate = NodeCertificate::parse(
            chain
                .and_then(<[_]>::first)
                .ok_or(rustls::Error::NoCertificatesPresented)?,
        )?;
        self.check_certificate(&certificate)?;
        Ok(certificate)
    }
}
