//! Bounds the map, which every node stores with each version and receives in one message.

use serde::Serialize;

use super::{ClusterMap, Function};

/// The limit for all versions of all functions.
const MAX_FUNCTIONS_BYTES: usize = 8 << 20;

/// Returns the size of `value` without its fields' names, so that no limit depends on those.
pub fn count_encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("map types have sequences of known length")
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
