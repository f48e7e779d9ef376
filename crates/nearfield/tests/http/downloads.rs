//! The memory of large results that callers read slowly.

use std::io::Read;

use anyhow::Result;

use crate::support::*;

#[test]
fn unread_results_share_one_copy_and_count_against_the_limit() -> Result<()> {
    let cluster = start_cluster(&["--set", "router.limits.max_transfer_bytes=50000000"])?;
    let mut streams = Vec::new();
    // Two results would exceed the limit, and each exceeds the sockets' buffers.
    for (key, expected_status) in [(1, "200"), (1, "200"), (1, "200"), (2, "429")] {
        let params = format!(r#"{{"result_bytes":30000000,"key":{key}}}"#);
        let mut stream = send_call(&cluster, FAULT_FUNCTION, &[], params)?;
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line)?;
        assert_eq!(str::from_utf8(&status_line[9..])?, expected_status);
        streams.push(stream);
    }
    Ok(())
}
