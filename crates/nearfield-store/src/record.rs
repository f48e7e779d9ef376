//! The encoding of one write, which the log and the write buffer share.

const DELETION_LENGTH: u32 = u32::MAX;

/// A stored key and its value, which is `None` for a deletion.
pub(crate) type Record<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) fn get_record_length(key: &[u8], value: Option<&[u8]>) -> usize {
    size_of::<u8>() + size_of::<u32>() + key.len() + value.map_or(0, <[u8]>::len)
}

pub(crate) fn encode_record(key: &[u8], value: Option<&[u8]>, frame: &mut Vec<u8>) {
    frame.push(u8::try_from(key.len()).expect("keys are at most 65 bytes long"));
    let value_length = value.map_or(DELETION_LENGTH, |value| value.len() as u32);
    frame.extend_from_slice(&value_length.to_le_bytes());
    frame.extend_from_slice(key);
    frame.extend_from_slice(value.unwrap_or_default());
}

/// Removes the first record from `payload`, and returns its key and value.
pub(crate) fn decode_record<'a>(payload: &mut &'a [u8]) -> Option<Record<'a>> {
    let key_length = usize::from(*payload.split_off_first()?);
    let value_length = u32::from_le_bytes(payload.split_off(..4)?.try_into().ok()?);
    let key = payload.split_off(..key_length)?;
    if value_length == DELETION_LENGTH {
        return Some((key, None));
    }
    Some((key, Some(payload.split_off(..value_length as usize)?)))
}
