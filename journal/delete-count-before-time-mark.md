# `delete --older-than` counted before the time mark

**Found by** an independent tester (a model), as a regression of `time-mark-lags.md`.

**How it showed.** Directly after a slow clock's correction, the command reported 30 deletions and rightly made none. After a fast clock's, it
reported none and made five.

**Cause.** The leader delayed the deletion until the mark had corrected the dates, but the command had already counted.

**Fix.** While a running compute node lacks the time or the current map, the command waits, and then two more heartbeat intervals for the mark.
A mark can still follow the count, for example if the nodes learned the time just before the command. The command then says that the count may
be wrong. The prompt cannot say so.

**Cost.** Up to 15 s more while such a node exists. Otherwise two requests per compute node, and one more read of the map.

**Test.** `deletion_by_age_directly_after_the_correction_of_a_clock_reports_what_it_deletes` fails without the fix.
