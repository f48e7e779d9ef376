# Retiring a version ended its accepted jobs

## Symptom

An independent tester (a model) found it in release 0.5.0. `function retire` exited 0 without `--force`, and 12 of 12 retrying jobs never finished.

## Cause

Holders end a job whose version, or whose callee, is retired. The command did not look for such jobs.

## Fix

Without `--force` the command counts them on every live node, and fails with their number. The same request is a lease of 60 s, during
which that node accepts no such job, as its first holder or as a replica. So none is accepted between the count and the commit, even if one node
restarts. Finishing the jobs instead was rejected: the map drops a retired version's declaration, so a restarted node could not run them.

## Cost

The command needs `--force` while a shard is unavailable or a compute node runs an earlier release. After an interrupted command, `submit` to
that version gets `unavailable` for up to 60 s. `restore` and `nearfield up` still retire without the check.

## Tests

`version_is_not_retired_until_its_jobs_have_finished` and `no_job_is_accepted_during_a_retirement_lease`.
