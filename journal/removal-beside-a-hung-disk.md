# `node remove` waited for a hung disk without naming it

**Found by** an independent tester (a model). With one disk frozen, the removal of another node listed healthy nodes' cancellations for as long
as it ran.

**Cause.** Those records waited for their copy on the hung node, which remained a replica. The message named only the holders.

**Fix.** A wait for copies also names each node that is not ready, with its reason. The command still waits until that disk recovers or its node
is removed.

**Test.** `a_wait_for_copies_names_the_node_that_is_not_ready` failed before the fix.
