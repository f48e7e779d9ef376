//! The revocations that a node knows. The list only grows, so any two lists merge.

use std::collections::BTreeMap;

use nearfield_wire::{Sha256Digest, compute_sha256};

use crate::security::tokens::{NODE_NAME_PREFIX, Revocation};
use crate::security::{Grant, RevokedNodes, SecurityError, TokenVerifier};

pub struct RevocationList {
    /// The epoch and time, and the signed text, of the latest revocation of each name.
    latest: BTreeMap<String, ((u64, u64), String)>,
    /// The XOR of the SHA-256 of every signed text in `latest`.
    digest: Sha256Digest,
    nodes: RevokedNodes,
}

impl RevocationList {
    /// Creates a list without signed revocations, which already refuses `nodes`.
    pub fn new(nodes: RevokedNodes) -> Self {
        Self {
            latest: BTreeMap::new(),
            digest: Sha256Digest::default(),
            nodes,
        }
    }

    /// Verifies and adds a `signed` revocation. Returns the revoked name if the list changed.
    pub fn insert(
        &mut self,
        verifier: &TokenVerifier,
        signed: &str,
    ) -> Result<Option<String>, SecurityError> {
        // Every neighbour relays the same revocation, so a repeat must not cost a signature check.
        let Revocation {
            revoked_name,
            revoked_unix_us,
            epoch,
        } = jsonwebtoken::dangerous::insecure_decode(signed)?.claims;
        let order = (epoch, revoked_unix_us);
        if self
            .latest
            .get(&revoked_name)
            .is_some_and(|(latest, _)| order <= *latest)
        {
            return Ok(None);
        }
        verifier.verify::<Revocation>(signed)?;
        let replaced = self
            .latest
            .insert(revoked_name.clone(), (order, signed.into()));
        for text in replaced
            .iter()
            .map(|(_, text)| text.as_str())
            .chain([signed])
        {
            for (byte, mask) in self.digest.iter_mut().zip(compute_sha256(text.as_bytes())) {
                *byte ^= mask;
            }
        }
        if let Some(name) = revoked_name.strip_prefix(NODE_NAME_PREFIX) {
            self.nodes.insert(name, revoked_unix_us);
        }
        Ok(Some(revoked_name))
    }

    pub fn get_revoked_nodes(&self) -> &RevokedNodes {
        &self.nodes
    }

    /// Fails if `grant` is revoked or has expired.
    pub fn check_grant(&self, grant: &Grant) -> Result<(), SecurityError> {
        let is_revoked = match (
            grant.name.strip_prefix(NODE_NAME_PREFIX),
            self.latest.get(&grant.name),
        ) {
            (Some(node), _) => self.nodes.get_revocation_time(node) >= Some(grant.issued_unix_us),
            (None, Some(((0, unix_us), _))) => grant.issued_unix_us <= *unix_us,
            (None, Some(((epoch, _), _))) => grant.epoch < *epoch,
            (None, None) => false,
        };
        if is_revoked {
            Err(SecurityError::Revoked(grant.name.clone()))
        } else if grant
            .get_remaining_lifetime()
            .is_some_and(|lifetime| lifetime.is_zero())
        {
            Err(SecurityError::Expired(grant.name.clone()))
        } else {
            Ok(())
        }
    }

    /// Returns a value that is equal for equal lists.
    pub fn get_digest(&self) -> Sha256Digest {
        self.digest
    }

    /// Lists each revoked name, with the epoch and the Unix microseconds of its latest revocation.
    pub fn list_epochs_and_times(&self) -> impl Iterator<Item = (&str, u64, u64)> {
        (self.latest.iter()).map(|(name, ((epoch, unix_us), _))| (&**name, *epoch, *unix_us))
    }

    pub fn list_signed(&self) -> impl Iterator<Item = &str> {
        self.latest.values().map(|(_, signed)| signed.as_str())
    }
}
