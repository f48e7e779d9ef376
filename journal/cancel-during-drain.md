# A cancel failed during a drain

**Found by** an independent tester (a model). While compute nodes were restarted with SIGTERM, 3 of 2,190 cancels got `unavailable`.

**Cause.** No router moves a confirmed cancel, since a second copy could kill a later run. A drained node exited without regard to the cancellations
that it coordinated.

**Fix.** The node stays until they end. Once it has no other work it refuses new ones, before their confirmation, so routers take them elsewhere. Without
that refusal a cancel could start between the decision to leave and the exit. A draining node that still runs work accepts cancels, because it may be the only
node with the function.

**Cost.** An exit waits for the rounds' timeouts at most, about 5 s. Not measured.

**Test.** `draining_node_finishes_its_cancellation_and_starts_no_other` in the executor's `redundancy.rs`.

## A second cause

One run in eight of the same load still had failures, 11 of 1,197. That burst did not recur in 66 restarts. With runs of 20 ms, 2 of 23,564
cancels failed on 0.6.0, each as the drained node exited, while its call got a result.

Between that exit and the map that shows it, the node counted as silent, and a silent node outranked "no job here". So a cancel that found nothing to stop
replied `unavailable` instead of `not-found`. A loaded controller prolongs that interval.

Now a node without a link that the map shows as drained counts as having no job, since it makes no further claim. In the stop round, so does any silent
node without a grant. Two tests in `redundancy.rs` and the simulator's `cancellations` suite check it.

## A third cause

The simulator found it in one of 4,800 seeds. A drained node exited 12 ms after it had answered a confirmed cancel. The exit discarded that reply, which was still
in flight, so the router answered `unavailable`. The node now stays for 300 ms after such a reply. Other replies need no delay, since routers send those requests elsewhere.
Waiting for TCP's acknowledgement would be exact, but needs a wake-up from the transport and a timeout of its own.
