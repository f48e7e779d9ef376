# With a slow clock, `delete --older-than` deleted nothing and exited 0

**Found by** an independent tester (a model).

**How it showed.** Of three hosts, one was an hour behind and another was down. `delete --older-than 1s` succeeded, and
20 of 20 results were still served.

**Cause.** The command read two clocks that disagreed, and took the earlier.

**Fix.** `delete` fails, and deletes nothing, unless the clocks that answer determine the time. That covers every deletion,
since each is logged with its time: one that was logged an hour early let 20 of 20 results return after `restore`.

**Cost.** Deletion is unavailable until the clock is corrected or the stopped host returns. Reading the compute nodes'
cluster time, which keeps a stopped host's vote, would avoid that. `reset --since` and `backup` still take the earlier clock.

**Test.** `deletion_by_age_fails_if_the_only_two_clocks_disagree` in `crates/nearfield/tests/operations/saved_outcomes.rs`.
