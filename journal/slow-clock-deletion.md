# With a slow clock, `delete --older-than` deleted nothing and exited 0

**Found by** an independent tester (a model).

**How it showed.** Of three hosts, one was an hour behind and another was down. `delete --older-than 1s` succeeded, and
20 of 20 results were still served.

**Cause.** The command read two clocks that disagreed, and took the earlier.

**Fix.** `delete` fails, and deletes nothing, unless the clocks that answer determine the time. That covers every deletion,
since each is logged with its time: one that was logged an hour early let 20 of 20 results return after `restore`.

**Cost.** Deletion is unavailable until the clock is corrected or the stopped host returns.
`commands-and-cluster-time.md` narrows that, and covers `reset --since` and `backup`.

**Test.** `commands_that_need_the_time_fail_if_the_only_two_clocks_have_never_agreed` in
`crates/nearfield/tests/operations/saved_outcomes.rs`.
