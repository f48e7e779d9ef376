//! The inputs of a job, as the content of its record.

use bytes::Bytes;
use nearfield_wire::Sha256Digest;

/// The blobs in order, and then the parameters if the identity has only a reference to them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct JobInputs(pub Vec<(Sha256Digest, Bytes)>);

impl JobInputs {
    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|(_, content)| content.len() as u64).sum()
    }

    /// Returns the parts of the encoding: the digests and lengths, and then each input. Concatenating
    /// them would copy up to 80 MiB on the event loop.
    pub(crate) fn encode(&self) -> Vec<Bytes> {
        let index =
            Vec::from_iter((self.0.iter()).map(|(digest, content)| (digest, content.len())));
        let index = postcard::to_stdvec(&index).expect("a vector has a known length");
        let contents = self.0.iter().map(|(_, content)| content.clone());
        std::iter::once(index.into()).chain(contents).collect()
    }

    pub(crate) fn decode(content: &Bytes) -> Option<Self> {
        let (index, rest) = postcard::take_from_bytes::<Vec<(_, usize)>>(content).ok()?;
        let mut rest = content.slice_ref(rest);
        let inputs = index.into_iter().map(|(digest, length)| {
            (length <= rest.len()).then(|| (digest, rest.split_to(length)))
        });
        inputs.collect::<Option<_>>().map(Self)
    }
}

impl std::fmt::Debug for JobInputs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (count, byte_count) = (self.0.len(), self.count_bytes());
        write!(formatter, "{count} inputs of {byte_count} bytes")
    }
}
