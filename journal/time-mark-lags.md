# A time mark had one lag for all clocks

**Found by** a developer (a model), from reading, as the open cases of `provisional-dates.md`. Another reproduced them on two hosts with real processes.

**How it showed.** Each case had 30 results that were under two minutes old, and one clock that was wrong by a day and then corrected.

| The clock | Then | Before | Now |
|---|---|---|---|
| Slow and alone | Its compute nodes are down when other outcomes cause a mark. The retention is an hour. | 30 expired | 0 |
| Slow and alone | One of its two nodes restarts. `delete --older-than 30m` follows the mark. | 30 deleted | 0 |
| Slow and alone | That command directly follows the correction. | 30 deleted | 0 |
| Fast, one of two | `delete --older-than 35s`, over 40 s after the save | 0 deleted | 30 |
| Fast, one of two | Likewise, after every node has restarted | 0 deleted | 30 |

**Cause.** A mark's lag applied to executors that had not measured it, and one dead executor discarded all measurements. A command reads a corrected
clock before the nodes do, so its deletion could precede the mark. An outcome kept only the later of two clocks.

**Fix.** A mark lists each executor's lag, or an estimate from the running nodes for a dead one. The leader delays a deletion by age until every
node knows the time. An outcome also records the earlier of two clocks. If its date is after the mark, the later clock was wrong, so the earlier
one dates it, plus any lag that a running node has measured on its own clock.

**Later.** `later-slow-clock.md` and `delete-count-before-time-mark.md` describe two regressions.

**Still open.** In the first two, two histories leave the same disks and need opposite answers.

- All nodes of a lone host restart, and its clock is then right. Either it was slow, or the host was down for that long. Retention assumes the
  first, and deletions the second, so a deletion by age can select a result too early.
- Two clocks disagreed, and both dates have passed by the mark. Either clock may have been the wrong one. The later date stands, so the result
  counts as younger by the error, as it does while the clocks disagree. If the executor has kept running, its monotonic clock could decide,
  beyond 10% of drift. That needs more heartbeat fields, and was not finished in time.
- A fast lone clock's result counts as saved at the mark. The same fields would correct it.
- While the only other host runs a release up to 0.5.0, no mark is added, so an unconfirmed result does not expire until that host is upgraded.
  A mark by the lone clock would make a slow date final, and a leader of that release adds none.

**Cost.** A header variant that is stripped for releases up to 0.5.0. A mark grows by about 12 bytes per executor. `delete --older-than` waits up
to 15 s while a node lacks the time. If both of two clocks were wrong in opposite directions, and no running compute node has had the slow one, a
result can now expire early by that one's error. Speed was not measured.

**Tests.** Seven in `crates/nearfield-replication/tests/cluster/provisional_dates.rs`, from
`time_mark_for_another_outcome_ends_no_result_of_a_stopped_slow_host_early` on, fail without the fix. Its `known_issues` has the open cases.
