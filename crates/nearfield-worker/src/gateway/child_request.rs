//! Names the work that a call waits for, so that it can be cancelled with its parent.

use bytes::Bytes;
use nearfield_transport::offload_if_large;
use nearfield_wire::canonical::canonicalize;
use nearfield_wire::limits::MAX_INLINE_PARAMS_BYTES;
use nearfield_wire::{BlobReference, Identity, IdentityRef};

#[derive(Clone, Debug)]
pub struct ChildRequest {
    /// Encoded name components.
    pub(crate) function: Vec<u8>,
    pub(crate) version: String,
    /// As the function sent them: JSON, CBOR or a reference.
    pub(crate) params: Bytes,
}

impl ChildRequest {
    /// Returns `None` if the parameters are invalid.
    pub async fn compute_identity(self) -> Option<Identity> {
        offload_if_large(self.params.len(), move || {
            let params = convert_params(&self.params)?;
            let identity = IdentityRef {
                function: &self.function,
                version: self.version.as_bytes(),
                params: &params,
            };
            Some(identity.to_identity())
        })
        .await
    }
}

/// Returns `params` as an identity has them: canonical, or a reference if they are large.
pub(crate) fn convert_params(params: &[u8]) -> Option<Vec<u8>> {
    if BlobReference::decode(params).is_some() {
        return Some(params.into());
    }
    let params = canonicalize(params).ok()?;
    Some(match params.len() {
        0..=MAX_INLINE_PARAMS_BYTES => params.into(),
        _ => BlobReference::from_content(&params).encode().into(),
    })
}
