# Replacing disks one at a time lost accepted jobs

## Symptom

An independent tester (a model) found it in release 0.5.0. Three replacements, each after a successful `status --wait`, lost 4 of 56 jobs.

## Cause

A device's share of `submission_memory_bytes` also applied to repairs. It depends on the order of arrival, so a new disk refused part of
the set that the old one had held. `status` did not count the copies.

## Fix

A job that a second node has is announced as a repair, to which only a total limit applies: twice that of admission. Without any limit,
a shrinking cluster could run out of memory. Beyond it, [`status` and removal wait](removal-drops-jobs.md). A node fetches two repairs
at a time, because a stalled fetch starts again from nothing, and many would stall each other on a slow link.

## Cost

Copies may take twice `submission_memory_bytes`. The message needs the capability `SUBMISSION_REPAIR`. On loopback links limited to 20 Mbit/s,
`status --wait` succeeded 11 s after the replacement of a disk with 12 jobs of 2 MB (one run).

## Tests

`new_disk_takes_the_accepted_jobs_in_any_order`.
