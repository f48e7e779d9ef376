# The gateway lost failures, and counted dead calls as progress

**Found by** an independent tester (a model), by reading. Each was then reproduced by its test in `crates/nearfield-worker/tests/gateway`.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| An error after `busy` was saved | An identical call's result erased the record of the failure | No later reply clears a failure | `a_result_does_not_erase_an_identical_calls_failure` |
| A hung parent showed progress | After a failover, the call on the silent connection stayed pending | A call counts only until its deadline, its abandonment or a copy's reply | `a_call_is_no_progress_after_its_failover_or_its_deadline` |
| A truncated event stream looked complete | An upstream error ended the chunked body normally | The gateway closes the connection | `an_interrupted_event_stream_does_not_end_like_a_complete_one` |

**Cost.** A real error after a successful retry over NDN needs another run, as it already did over HTTP.
