# With a slow clock, `delete --older-than` deleted nothing and exited 0

**Found by** an independent tester (a model).

**How it showed.** Of three hosts, one was an hour behind and another was down. `delete --older-than 1s` succeeded, and
20 of 20 results were still served.

**Cause.** The command read two clocks that disagreed, and took the earlier.

**Fix.** `--older-than` fails, and deletes nothing, unless the clocks that answer determine the time.

**Cost.** Deletion by age is unavailable until the clock is corrected or the stopped host returns.

**Still open.** In that state, other deletions are logged with the earlier clock, so `restore` can miss their results.
`reset --since` and `backup` take that clock too. They should read the compute nodes' cluster time, which keeps a stopped
host's vote.

**Test.** `deletion_by_age_fails_if_the_only_two_clocks_disagree` in `crates/nearfield/tests/operations/saved_outcomes.rs`.
