# `reset` succeeded without its effect

**Found by** the audit, and reproduced by an independent tester (a model): on full disks, `reset --all` exited 0 and left 46 of 72 errors in
service. Other testers found that `reset --params` and `inspect` missed a canary's error, and that `reset` refused the digest that
`failures` prints.

**Causes.** A node reported any request that stayed pending for a second as running, and the command took every refusal to mean that no error
was left. A node that did not answer caused only a warning. A request without a version meant the active one, whatever a call would get. The
table of replies cut each digest to 16 digits.

**Fix.** Only a saved result counts as nothing left to clear. After any other refusal, or a node's silence, the command clears the rest and
exits 1. A node on which the request is pending answers `busy`, so the command tries the other nodes. Nodes select the default version by the
function that binds callees, which follows canaries. The table has whole digests: a prefix would have needed a new field in stored deletions.

**Cost.** `reset --all` now exits 1 while a compute node of the cluster file is down, or while a crashed request runs its second attempt.

**Tests.** These four failed before the fix: `reset_fails_if_a_node_refuses_to_clear_a_request`,
`reset_fails_and_names_a_node_that_did_not_answer`, `inspect_and_reset_find_the_error_of_a_canary` and
`failures_prints_the_digest_that_reset_takes`.
