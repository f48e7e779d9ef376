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
            let mut params = match BlobReference::decode(&self.params) {
                Some(_) => self.params[..].into(),
                None => canonicalize(&self.params).ok()?,
            };
            if params.len() > MAX_INLINE_PARAMS_BYTES {
                params = BlobReference::from_content(&params)
                    .encode()
                    .to_vec()
                    .into();
            }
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
