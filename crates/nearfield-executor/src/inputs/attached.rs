//! Verifies and caches the inputs that came with an Interest. Each is hashed at most once.

use nearfield_wire::{Attachment, BlobCache, RetainedAttachments, compute_sha256};

/// Hashes `attachment` unless the driver or an earlier call has, and returns whether it matches its digest.
pub(super) fn verify_attachment(attachment: &mut Attachment) -> bool {
    let Attachment {
        digest,
        content,
        is_valid,
    } = attachment;
    *is_valid.get_or_insert_with(|| compute_sha256(content) == *digest)
}

/// Keeps the valid ones of `attached` for `owner`, so that no upload pulls them again.
pub(super) fn cache_attachments(
    cache: &mut BlobCache,
    owner: u64,
    attached: &mut RetainedAttachments,
) {
    let mut blobs = Vec::new();
    for attachment in &mut attached.inputs {
        if !cache.contains_blob(&(owner, attachment.digest)) && verify_attachment(attachment) {
            blobs.push((attachment.digest, attachment.content.clone().into()));
        }
    }
    cache.insert_group(owner, blobs, attached.frame_bytes);
}
