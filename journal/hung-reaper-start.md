# A program's start stayed pending while the binary's disk hung

**Found by** a developer (a model), as a limit of [the earlier fix](hung-program-start.md).

**Cause.** Spawning the reaper was never abandoned, since its program could then have run beside the next attempt.

**Fix.** A program's reaper reads one byte from stdin before it starts anything, and the node sends it only once the spawn has
returned in time. An abandoned reaper reads end of file and exits. So the timeout of the preparation now covers the spawn.

**Not changed.** A hang after `exec` has returned, while the reaper's pages load, counts as the program's runtime.

**Test.** `a_program_whose_reaper_cannot_be_loaded_ends_and_never_runs` blocks `exec` with a file lease.
