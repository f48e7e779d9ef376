# Faults that a node cannot tell from a function's error

A function's own error must be saved after one run, and a fault must not be saved. The node decides from what it observes of that run: its calls,
their replies, and its ending. Where a fault and an own error give the same observations, no rule meets both requirements. This is an argument,
and no fix was built for these cases.

| Fault | An own error with the same observations |
|---|---|
| A client fails before it connects, and the parent exits with 1 | The parent refuses its input before any call |
| The parent's timer fires, and its client reads the reply | The parent reads the reply and refuses its content |
| A private timer leaves a reply unread in three runs | The parent reads only the status in every run. Any higher count moves the same limit. |
| A corrupt worker fails a request, and is replaced later | A device sends bad inputs until the worker is replaced, and then good ones |

Only the function can disclose the difference, with exit code 75 or a transient error. Clearing a replaced worker's errors would rerun the
bad inputs, and change outcomes that callers have seen.

The same limit applies to a hung batch with `progress = "reported"`. One call of the handler has all members, so nothing identifies the hung one.
Its callers must get `progress-timeout` after 3 s, and so do the others'. Killing the batch then would rerun work that may only be slow.

The expected failures in `crates/nearfield/tests/calls/known_issues.rs` stay.
