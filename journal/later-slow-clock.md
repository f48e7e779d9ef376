# A clock that was slow only after a reboot hid earlier results from deletions

**Found by** an independent tester (a model), as a regression of `time-mark-lags.md`.

**How it showed.** A lone host with a correct clock saved 30 results, rebooted with a clock that was a day slow, and was corrected 8 s later.
`delete --older-than` then missed all 30. So did a restored deletion, and deleted results were served.

**Cause.** A dead executor got the largest lag of its host's running processes, even of those that had started after the save.

**Fix.** A node reports the map version at which it began to measure its lag, and the mark lists it. Deletions ignore an estimated lag if the
outcome has a lower map version, and the lag would move its date over 10 s past the mark's time. That slow clock cannot have given the date.

**Alternatives.** Each condition alone lets one slow clock end a result early. The first does so if the clock is still slow after a reboot.
The second does so if the clock steps further back while another node keeps running.

**Still open.** A deletion by age, or a restored one, can miss a result by at most the clock's error in the first two cases.

- After the reboot the clock is slow by less than the result's age. The disks are the same as if it had always been slow, and the result saved
  that much later. The result is kept. `clock_that_is_slow_by_less_than_the_age_of_a_result_after_a_reboot_does_not_hide_it` is the expected failure.
- From reading: the clock steps back after the save, while a node that ran at the save keeps running. A lag is a maximum over a process's life.
- From reading: a slow clock that a reboot sets further back looks like a correct one that became slow. Its date stands, as it did before
  `time-mark-lags.md`, so a deletion by age can select the result too early.

**Cost.** A trailing heartbeat field, and a number per executor in a mark. Earlier marks are read as before.

**Tests.** `clock_that_is_slow_only_after_a_reboot_hides_no_earlier_result_from_a_deletion_by_age` fails without the fix. The two tests after it in
`crates/nearfield-replication/tests/cluster/provisional_dates.rs` cover the alternatives' cases.
