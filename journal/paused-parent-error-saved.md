# A pause became a parent's saved error

**Found by** an independent tester (a model). After a 4.5 s pause of their node, 12 of 12 programs that waited for a callee had
`progress-timeout` as their saved error.

**Cause.** On resuming, the client's timer fired while the gateway read the reply and settled the call.

**Fix.** The watchdog already observes each running process every 200 ms. If a run of a function with `calls` has a gap of 1 s
between two such observations, its error is not saved. That covers a paused node, a stopped process, and a call that failed before the
gateway read it. Shorter delays fall under [the rules for timeouts](call-timeout-saved.md).

**Cost.** A real error of a paused parent needs another run.

**Tests.** `an_error_after_a_pause_is_not_saved_although_no_call_has_arrived` in `crates/nearfield-worker/tests/gateway`, and
`an_error_is_saved_after_https_calls_and_a_long_run_but_not_after_a_stop` in `crates/nearfield/tests/calls`. The tester's case gives 0 of 12.
