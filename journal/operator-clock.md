# The operator's clock decided what `delete` and `reset` selected

**Found by** a review of the promises against the docs (by a model), and reproduced by the test below.

**How it showed.** From a machine whose clock was a day ahead, `delete --older-than 1h` erased 5 of 5 results that were
seconds old. The same clock set the start of `reset --since`, and the logged time up to which `restore` repeats a deletion.

**Cause.** The commands compared their own clock with dates that compute nodes had written.

**Fix.** `delete`, `reset --since` and `backup` read the compute nodes' clocks, and take the
[same median](cluster-time.md) as the nodes. If those give no answer, the routers' and controllers' clocks vote too. The
command's own clock votes only when it finds no second one, as in a cluster of an earlier release.

**Alternative.** The controllers could date a deletion as they commit it, but the leader's clock is a single one too.

**Cost.** One more request to each compute node, and 2 s if one is silent. Deletions that are already logged keep
their times. With two compute hosts, results that were saved while one clock was ahead have that later date, so
`--older-than` and a restored deletion can miss them. The commands warn while the two clocks differ.

**Test.** `commands_use_the_cluster_time_instead_of_their_own_clock` in
`crates/nearfield/tests/operations/saved_outcomes.rs` fails without the fix.
