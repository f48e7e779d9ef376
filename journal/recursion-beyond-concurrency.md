# A recursive call waited until its deadline for a slot that its parents held

**Found in** the list of known issues.

**How it showed.** A function with `concurrency = 1` on one node called itself. The child stayed queued and reported progress, and the caller got
`deadline-exceeded` without a reason.

**Cause.** Children may exceed a node's slots, but not the function's `concurrency`, which is its number of workers or a limit on a resource.

**Fix.** If every run that the function may have, on every node, has waited 2 s for a call of the function, no run can end. The deepest queued child
then gets `busy` with that reason, which its parents' unsaved failures repeat. A call's depth proves nothing, since its ancestors may be other
functions or submitters that have ended. Nor can the gateway refuse the call, since a saved result needs no slot.

**Cost.** A blocked node sends each peer four queries a second, which earlier releases ignore.

**Still open.** The recursion does not finish, and a client that retries `busy` keeps its slot until its deadline. A code that is not retryable would also
reach devices whose calls have merged with the child. Cycles through other functions are not detected, and nothing is while a node that may run the
function is down. Expected failure: `recursion_deeper_than_concurrency_finishes`.

**Tests.** `recursive_call_that_cannot_start_fails_without_saving_an_error` and `recursive_call_waits_while_another_node_has_a_run_that_can_end` in
`crates/nearfield/tests/calls/scheduling.rs`.
