//! Small inputs that travel with an Interest.

use bytes::Bytes;

use crate::limits::{MAX_ATTACHED_BYTES, MAX_ATTACHMENT_COUNT};
use crate::packet_error::PacketError;
use crate::{Frame, MIN_SHARED_BYTES, Payload, Sha256Digest, compute_sha256};

/// Small inputs that travel with an Interest: blobs, and parameters that it names by reference.
///
/// Each digest is only the sender's statement. Whoever uses the bytes verifies them, and pulls any
/// input that is absent or wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attachments<'a> {
    /// From a frame: for each input its digest, a four-byte big-endian length, and its bytes.
    encoded: &'a [u8],
    /// The frame that contains `encoded`.
    frame: Option<&'a Frame>,
    inputs: &'a [(Sha256Digest, Bytes)],
    /// Of both kinds.
    input_count: usize,
    byte_count: usize,
}

/// One input of an Interest. Its digest is only the sender's statement.
#[derive(Clone, Debug)]
pub struct Attachment {
    pub digest: Sha256Digest,
    pub content: Bytes,
    /// Whether `content` matches `digest`, once this process has hashed it.
    pub is_valid: Option<bool>,
}

/// [`Attachments`] that outlive their frame's handler.
#[derive(Clone, Debug, Default)]
pub struct RetainedAttachments {
    pub inputs: Vec<Attachment>,
    /// The length of the frame that `inputs` are slices of, or zero if they own their buffers.
    pub frame_bytes: usize,
}

impl RetainedAttachments {
    /// Returns the bytes that `inputs` retain besides their contents.
    pub fn count_slack_bytes(&self) -> usize {
        let lengths = self.inputs.iter().map(|input| input.content.len());
        self.frame_bytes.saturating_sub(lengths.sum())
    }
}

const ATTACHMENT_HEADER_BYTES: usize = size_of::<Sha256Digest>() + size_of::<u32>();

impl<'a> Attachments<'a> {
    /// Returns `None` if `inputs` exceed [`MAX_ATTACHED_BYTES`] or [`MAX_ATTACHMENT_COUNT`].
    pub fn new(inputs: &'a [(Sha256Digest, Bytes)]) -> Option<Self> {
        let attachments = Self {
            inputs,
            ..Self::default()
        };
        attachments.count_inputs()
    }

    pub(super) fn parse(encoded: &'a [u8]) -> Result<Self, PacketError> {
        let attachments = Self {
            encoded,
            ..Self::default()
        };
        (attachments.count_inputs())
            .filter(|parsed| parsed.get_encoded_length() == encoded.len())
            .ok_or(PacketError::InvalidAttachments)
    }

    /// Sets the counts. Returns `None` if they exceed the limits.
    fn count_inputs(mut self) -> Option<Self> {
        for (_, content) in self.iter().take(MAX_ATTACHMENT_COUNT + 1) {
            self.input_count += 1;
            self.byte_count += content.len();
        }
        (self.input_count <= MAX_ATTACHMENT_COUNT && self.byte_count <= MAX_ATTACHED_BYTES)
            .then_some(self)
    }

    pub(super) fn set_frame(&mut self, frame: &'a Frame) {
        self.frame = Some(frame);
    }

    /// Returns the inputs as slices of their frame, or as copies if they are small or a minor part of it.
    pub fn retain_inputs(&self) -> RetainedAttachments {
        let min_bytes = |frame: &Frame| MIN_SHARED_BYTES.max(frame.len() / 2);
        let shared_frame = (self.frame).filter(|frame| self.encoded.len() >= min_bytes(frame));
        let inputs = (self.iter().enumerate()).map(|(index, (digest, content))| Attachment {
            digest: *digest,
            content: match shared_frame {
                Some(frame) => frame.get_bytes().slice_ref(content),
                None => Bytes::copy_from_slice(content),
            },
            is_valid: (self.frame).and_then(|frame| frame.is_attachment_valid(index)),
        });
        RetainedAttachments {
            inputs: inputs.collect(),
            frame_bytes: shared_frame.map_or(0, |frame| frame.len()),
        }
    }

    /// Whether a device has left out the content of the input `digest`, for its edge router to
    /// supply. If the router lacks it, the reply is `missing-blob`.
    pub fn is_offer(digest: &Sha256Digest, content: &[u8]) -> bool {
        content.is_empty() && *digest != compute_sha256(&[])
    }

    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty() && self.inputs.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'a Sha256Digest, &'a [u8])> + use<'a> {
        let inputs = self.inputs.iter();
        (self.iter_encoded()).chain(inputs.map(|(digest, content)| (digest, &content[..])))
    }

    pub(super) fn iter_payloads(&self) -> impl Iterator<Item = (&'a Sha256Digest, Payload<'a>)> {
        let parsed = (self.iter_encoded()).map(|(digest, content)| (digest, content.into()));
        parsed.chain((self.inputs.iter()).map(|(digest, content)| (digest, content.into())))
    }

    fn iter_encoded(&self) -> impl Iterator<Item = (&'a Sha256Digest, &'a [u8])> + use<'a> {
        let mut encoded = self.encoded;
        std::iter::from_fn(move || {
            let (digest, rest) = encoded.split_first_chunk()?;
            let (length, rest) = rest.split_first_chunk()?;
            let (content, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
            encoded = rest;
            Some((digest, content))
        })
    }

    /// Returns the total length of the inputs' contents.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub(super) fn get_encoded_length(&self) -> usize {
        self.input_count * ATTACHMENT_HEADER_BYTES + self.byte_count
    }
}

impl PartialEq for Attachments<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Attachments<'_> {}
