# A call that was never sent became its parent's saved error

**Found by** a developer (a model), by reading, and later reproduced. With credentials, a Python program's 20 ms deadline can end during
its TLS handshake. 5 of 10 requests had "no edge router is reachable" as their saved error.

**Cause.** The gateway records only the calls that reach it.

**Fix.** Inside a function, `Client.from_environment` makes an uncaught retryable `CallError` exit with status 75, as `nearfield call`
does. For HTTP clients in any language, a connection that has delivered no request counts as a call without a reply.

**Rejected.** Counting unfinished NDN handshakes. The clients connect before any call, so a program that refuses its input at once
would never have its error saved.

**Cost.** A parent that opens an HTTP connection to the gateway and never uses it needs [more runs](parent-error-never-saved.md) to have its error saved. A Rust program, or a Python program
that catches the exception, must still exit with 75 itself.

**Tests.** `python/tests/test_exit_status.py`, and `an_error_is_not_saved_after_a_connection_that_delivered_no_request` in
`crates/nearfield-worker/tests/gateway`.
