//! A large signed Data packet that is encoded as its connection accepts it.

use bytes::Bytes;
use sha2::{Digest, Sha256};

use super::{Content, Data, Signature};
use crate::tlv::{self, types};

const CHUNK_BYTES: usize = 64 << 10;

/// The encoding of a Data with [`Signature::DigestSha256`], a chunk at a time. Copying and hashing
/// the whole content at once would delay every other request.
#[derive(Debug)]
pub struct ChunkedData {
    /// Everything before the content. The first chunk takes it.
    head: Vec<u8>,
    /// The part of the content that no chunk has taken.
    content: Bytes,
    hasher: Sha256,
    remaining_bytes: usize,
}

impl ChunkedData {
    /// Encodes `data` with `content` in place of its own.
    pub fn new(data: Data<'_>, content: Bytes) -> Self {
        let mut head = Vec::new();
        let data = Data {
            content: Content::Inline(&content),
            ..data
        };
        let signed_start = data.encode_head(&mut head, content.len(), Signature::DigestSha256);
        Self {
            hasher: Sha256::new_with_prefix(&head[signed_start..]),
            remaining_bytes: tlv::get_frame_length(&head).expect("the head starts the frame"),
            head,
            content,
        }
    }

    pub fn get_remaining_bytes(&self) -> usize {
        self.remaining_bytes
    }

    /// Appends the next chunk to `buffer`. Bytes must remain.
    pub fn write_chunk(&mut self, buffer: &mut Vec<u8>) {
        let chunk_start = buffer.len();
        buffer.append(&mut self.head);
        let unhashed_start = buffer.len();
        buffer.extend_from_slice(&self.content.split_to(self.content.len().min(CHUNK_BYTES)));
        if self.content.is_empty() {
            Signature::DigestSha256.encode_info(buffer);
        }
        self.hasher.update(&buffer[unhashed_start..]);
        if self.content.is_empty() {
            tlv::write_element(
                buffer,
                types::SIGNATURE_VALUE,
                &self.hasher.finalize_reset(),
            );
        }
        self.remaining_bytes -= buffer.len() - chunk_start;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IdentityRef;

    #[test]
    fn chunks_join_to_the_encoding_of_the_whole_packet() {
        for length in [0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, 300_000] {
            let content = Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
            for token in [&[][..], b"token"] {
                let data = Data {
                    token,
                    load: None,
                    trace: None,
                    name: b"\x08\x01f",
                    identity: IdentityRef {
                        function: b"\x08\x01f",
                        version: b"1",
                        params: b"\xa0",
                    },
                    content: Content::Inline(&content),
                };
                let (mut expected, mut chunks) = (Vec::new(), Vec::new());
                data.encode(&mut expected, Signature::DigestSha256);
                let mut chunked = ChunkedData::new(data, content.clone());
                while chunked.get_remaining_bytes() > 0 {
                    chunked.write_chunk(&mut chunks);
                }
                assert!(chunks == expected, "content of {length} bytes");
            }
        }
    }
}
