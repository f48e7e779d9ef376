# `restore` and `nearfield up` ended accepted jobs

**Found by** a developer (a model), from reading, and then reproduced with real processes.

**How it showed.** `restore` retired a version that had an accepted job, and exited with 0. So did a start of
`nearfield up` after an edit of the function's files.

**Cause.** Only `function retire` counted a version's jobs.

**Fix.** Both use that check. `restore` restores the rest, names the version and fails. `up` activates the new version,
warns, and leaves the old one published. Its jobs run at a start with the previous files.

**Cost.** Such a retirement needs every shard available and every compute node upgraded. `up` starts 4 s later for each
version that it keeps.

**Tests.** `restore_does_not_retire_a_version_until_its_jobs_have_finished` in `crates/nearfield/tests/calls` and
`an_edit_under_up_keeps_the_accepted_jobs_of_the_previous_version` in `crates/nearfield/tests/catalog` fail without the fix.
