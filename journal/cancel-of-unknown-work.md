# A cancel of unknown work failed beside one lost node

**Found by** an independent tester (a model). With one of three nodes killed, such a cancel got `unavailable` for 10 s, while a lookup got `not-found`.

**Cause.** One silent node made the first round's answer `Silent`, which skipped the test for a quorum.

**The obvious fix is wrong.** A silent node may have the call in its queue, and would run it after `not-found`. Even without a silent node, a call that is between two nodes did.

**Fix.** A cancel that finds no work is confirmed, and commits its fence, like any other. It skips the job's register, so it still stores nothing. An earlier call then gets `cancelled`.
In 1 of 1,000 simulator seeds, a replica that had just restarted missed the first round, and ran a call before the commit, so the cancel failed. Replicas now pass their
locks on ahead of every vote, and not only to nodes that register a job. At first that renewed a lock, and in 1 of 3,000 seeds two replicas kept each other's for ever.
Another seed showed that a second device's cancel replaced the fence, so a node that had missed both spared the first device's detached call. A node that has missed a fence now
spares no unconfirmed call: see `detached_call_on_a_silent_node_stays_cancelled_after_another_devices_cancel`.

**Cost.** Such a cancel takes a round trip to its device and one more to the replicas. The identity's next call is confirmed. The fence is only in memory, so it does not outlast a restart
of two replicas.

**Limit.** A token without `--cancel-running` ends only its own calls. If a silent node has another device's detached call, the reply is `not-found` instead of `forbidden`, and that call
still runs. The simulator's check of `not-found` therefore omits requests with a detached call. Release 0.7.0 answered `unavailable` there.

**Tests.** `cancel_of_unknown_work_is_not_found_beside_a_lost_node` and `call_on_a_silent_node_does_not_run_after_its_cancel_was_not_found`. The simulator now forbids a run after such a
cancel, and allows `cancelled` for the calls that precede its reply.
