# On two hosts, one wrong clock misdated results

**Found by** a developer (a model), while fixing `controller-clocks.md`.

**How it showed.** With all nodes on two hosts, a clock that stepped a day ahead postdated results, which outlived their
`retention`. Nodes that restarted with a slow clock while the other host was down saved results that expired at its return.

**Cause.** A node used only the current wall clocks. Two that disagree have no majority, and one has no check.

**Fix.** A node keeps the last time on which the clocks agreed, advances it by its monotonic clock, and sends it with each
clock reading. While the wall clocks disagree, these holdover times decide if they agree across hosts. One node's alone would
not do: a drifting wall clock takes the monotonic clock along, and would confirm itself. A disk also stores the cluster time
every 10 s, and a node without a second clock dates nothing before that time plus its uptime.

**Later.** `provisional-dates.md` covers clocks that have never agreed, and the downtime of a lone slow clock.

**Cost.** One field in the clock reading, which no release has yet, and one small write per disk every 10 s. Speed was not
measured.

**Tests.** `step_of_one_of_two_clocks_does_not_shift_retention` and
`only_reachable_clock_dates_no_result_before_the_stored_time` in `crates/nearfield-replication/tests/cluster/retention.rs`
fail without the fix.
