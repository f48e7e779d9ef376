# Dates that no majority of clocks confirmed were final

**Found by** a developer (a model), as the cases that `holdover-time.md` left open.

**How it showed.** A host with two replicas started with a slow clock while the only other host was down. Its results expired when
that host returned. With two hosts whose clocks had never agreed, a fast one postdated results by its whole error, even after its
correction. A time that the disks had stored during a forward step postdated a lone host's results likewise.

**Cause.** The executor's date was final, although it knew that the time was open.

**Fix.** Such an outcome's header says that its date is provisional, and an unconfirmed one does not expire. Once every running node
knows the time, the leader adds a time mark to the map: the current time, and the largest lag that an executor has measured with its
monotonic clock. Each replica derives the date from the header and the first later mark, so one that was down agrees with the others.
That was the obstacle to correcting dates afterwards.

**Alternatives.** A mark without the lag is simpler, but a lone clock that was right would then lengthen retention by the other
host's downtime. A field in the map would be lost by controllers of 0.5.0, so a mark is a deletion that selects nothing.

**Regressions.** An independent tester (a model) found two, with correct clocks. An unconfirmed result had the age 0 before its mark, so
routers cached it for a whole retention from each read; its age now counts from the provisional date. And a restored deletion missed
results whose mark had no lag; deletions now use the provisional date unless the lag is known. So a deletion by age can still select
too much if a lone clock was slow and its executor has restarted. `reported_age_counts_before_the_time_mark` and
`deletion_by_age_uses_the_provisional_date_if_its_lag_is_unknown` fail without these fixes.

**Still open.** An outcome can count as younger than it is, by at most the time for which the cluster time was open.

- While two clocks disagree, no fix is possible. Take "A is a day ahead" and "B is a day behind", and let the nodes restart, which
  resets their monotonic clocks. If both clocks then show a day more, either a day has passed, or B was corrected and A has stepped
  ahead at once. The states are equal, and expiring by the difference would lose a new result in the second history.
- After the correction of a fast clock, an executor that has kept running could measure the error and subtract it. That was not built:
  a clock that drifted had a smaller error earlier, so those results would expire early.

`retention_counts_while_one_of_two_clocks_is_fast` is the expected failure.

**Later.** `time-mark-lags.md` gives each executor its own lag, and corrects a fast clock's dates.

**Cost.** A header variant that is stripped for releases up to 0.5.0, a trailing heartbeat field, and a metadata key. Each period of
open time in which an outcome is saved adds one entry to the map's deletions, and one sweep of every store. No mark is added while any
node that is not dead lacks the time. Between a clock's correction and the mark, reading such a result takes two replicas. Speed was
not measured.

**Tests.** Six in `crates/nearfield-replication/tests/cluster/provisional_dates.rs` fail if no date is marked as provisional.
