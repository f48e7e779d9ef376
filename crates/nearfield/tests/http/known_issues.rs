//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use std::net::Shutdown;

use crate::support::*;

#[test]
#[should_panic(expected = "the connection ended without a reply")]
fn client_that_half_closes_gets_its_reply() {
    let cluster = start_cluster(&[]).unwrap();
    let stream = send_call(&cluster, FAULT_FUNCTION, &[], r#"{"run_ms":10000}"#).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    let byte_count = stream.peek(&mut [0]).unwrap();
    assert_ne!(byte_count, 0, "the connection ended without a reply");
}
