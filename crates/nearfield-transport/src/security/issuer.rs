//! Signs tokens and revocations.

use std::collections::BTreeMap;
use std::time::Duration;

use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde::Serialize;

use crate::security::tokens::{NODE_NAME_PREFIX, Revocation, get_unix_us};
use crate::security::{Access, Grant, RevokedNodes, Rights, SecurityError};

pub struct TokenIssuer {
    key: EncodingKey,
    /// The number of the latest revocation of each name.
    epochs: BTreeMap<String, u64>,
}

impl TokenIssuer {
    /// `revoked_names` is a result of [`format_revoked_names`](Self::format_revoked_names).
    pub(crate) fn new(private_key_pem: &str, revoked_names: &str) -> Result<Self, SecurityError> {
        let parse_line = |line: &str| {
            line.split_once(' ')
                .and_then(|(name, epoch)| Some((name.to_owned(), epoch.parse().ok()?)))
                .ok_or_else(|| SecurityError::InvalidRevokedName(line.into()))
        };
        Ok(Self {
            key: EncodingKey::from_ed_pem(private_key_pem.as_bytes())?,
            epochs: revoked_names
                .lines()
                .map(parse_line)
                .collect::<Result<_, _>>()?,
        })
    }

    pub(crate) fn format_revoked_names(&self) -> String {
        let lines = self
            .epochs
            .iter()
            .map(|(name, epoch)| format!("{name} {epoch}\n"));
        lines.collect()
    }

    /// Creates a grant that the revocations of `name` so far do not cover.
    pub fn create_grant(
        &self,
        name: &str,
        access: Access,
        rights: Rights,
        lifetime: Option<Duration>,
    ) -> Result<Grant, SecurityError> {
        let issued_unix_us = get_unix_us();
        let issued = Duration::from_micros(issued_unix_us);
        Ok(Grant {
            name: validate_name(name)?,
            access,
            issued_unix_us,
            epoch: self.epochs.get(name).copied().unwrap_or(0),
            rights,
            expiry_unix_seconds: lifetime.map(|lifetime| issued.saturating_add(lifetime).as_secs()),
        })
    }

    pub fn sign_grant(&self, grant: &Grant) -> Result<String, SecurityError> {
        self.sign(grant)
    }

    /// Issues a token that has no further rights and never expires.
    pub fn issue_token(&self, name: &str, access: Access) -> Result<String, SecurityError> {
        self.sign(&self.create_grant(name, access, Rights::default(), None)?)
    }

    /// Signs a revocation of every token issued to `name` so far. Later tokens work only after
    /// [`save_revoked_names`](crate::security::CredentialsDirectory::save_revoked_names).
    pub fn issue_revocation(&mut self, name: &str) -> Result<String, SecurityError> {
        let (revoked_name, revoked_unix_us) = (validate_name(name)?, get_unix_us());
        // The clock covers a lost list of names, and the list covers a wrong clock.
        let epoch = self.epochs.entry(revoked_name.clone()).or_default();
        *epoch = revoked_unix_us.max(*epoch + 1);
        let epoch = *epoch;
        self.sign(&Revocation {
            revoked_name,
            revoked_unix_us,
            epoch,
        })
    }

    /// Signs the latest revocation of each name again, and that of each of `nodes`.
    pub(crate) fn reissue_revocations(
        &self,
        nodes: &RevokedNodes,
    ) -> Result<Vec<String>, SecurityError> {
        // An epoch is its revocation's time, unless the clock had stepped back.
        let names = self.epochs.iter().map(|(name, &epoch)| {
            self.sign(&Revocation {
                revoked_name: name.clone(),
                revoked_unix_us: epoch,
                epoch,
            })
        });
        let nodes =
            (nodes.list_times()).map(|(name, unix_us)| self.issue_node_revocation(name, unix_us));
        names.chain(nodes).collect()
    }

    /// Makes later grants of `name` survive a revocation with `epoch`. Release 0.3.0's have epoch 0.
    pub(crate) fn raise_epoch(&mut self, name: &str, epoch: u64) {
        if epoch > self.epochs.get(name).copied().unwrap_or(0) {
            self.epochs.insert(name.into(), epoch);
        }
    }

    pub(crate) fn issue_node_revocation(
        &self,
        name: &str,
        revoked_unix_us: u64,
    ) -> Result<String, SecurityError> {
        self.sign(&Revocation {
            revoked_name: format!("{NODE_NAME_PREFIX}{name}"),
            revoked_unix_us,
            epoch: 0,
        })
    }

    fn sign(&self, claims: &impl Serialize) -> Result<String, SecurityError> {
        let header = Header::new(Algorithm::EdDSA);
        Ok(jsonwebtoken::encode(&header, claims, &self.key)?)
    }
}

fn validate_name(name: &str) -> Result<String, SecurityError> {
    let is_valid = (1..=64).contains(&name.len())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_valid {
        Ok(name.into())
    } else {
        Err(SecurityError::InvalidName(name.into()))
    }
}
