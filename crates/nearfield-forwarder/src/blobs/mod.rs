//! Supplies compute nodes with blobs, from devices or from an edge router's blob store.

mod relay;
mod store;

pub use self::relay::BlobRelay;
pub use self::store::Inputs;
