//! Bounds the map, which every node stores with each version and receives in one message.

use nearfield_wire::{Channel, encode_message};
use serde::Serialize;

use super::{ClusterMap, Function};

/// The limit for all versions of all functions. Releases up to 0.5.0 cannot receive a map above 16 MiB.
const MAX_FUNCTIONS_BYTES: usize = 8 << 20;

/// Returns the size of `value` as a control message.
pub fn count_encoded_bytes(value: &impl Serialize) -> usize {
    let mut buffer = Vec::new();
    encode_message(&mut buffer, Channel::Control, value);
    buffer.len()
}

impl ClusterMap {
    /// Checks that `function` may replace the entry `name`. A change that adds no bytes always may.
    pub(crate) fn check_function_size(
        &self,
        name: &str,
        function: &Function,
    ) -> Result<(), String> {
        let current_bytes = self.functions.get(name).map_or(0, count_encoded_bytes);
        let added_bytes = count_encoded_bytes(function).saturating_sub(current_bytes);
        if added_bytes == 0 {
            return Ok(());
        }
        match count_encoded_bytes(&self.functions) + added_bytes {
            ..=MAX_FUNCTIONS_BYTES => Ok(()),
            total_bytes => Err(format!(
                "with this change to {name}, the cluster's declarations would have {total_bytes} bytes; \
                 the limit is {MAX_FUNCTIONS_BYTES}. Retire unused versions with `nearfield function retire`, \
                 or move large values into the function's files"
            )),
        }
    }
}
