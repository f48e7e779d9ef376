# A timeout before the gateway's accept became a saved error

**Found by** a model, which wrote an expected failure for it. An HTTP client connected and timed out while the node's event loop was busy.

**Cause.** A connection counted as [a call without a reply](unsent-call-error-saved.md) only once its task had run, and the run could end first.

**Fix.** A connection counts from its accept, and the listener's backlog is checked when the run ends or the listener closes.

**Not changed.** An unread request on a connection that has already delivered one, and NDN connections, do not count.

**Cost.** One or two `poll` calls for each run of a function with `calls`, which were not measured.

**Test.** `an_error_is_not_saved_after_a_timeout_that_precedes_the_accept`.
