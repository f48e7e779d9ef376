# `restore --offline` waited for a zone router that was off

## Symptom

An independent tester (a model) found it. With the edge routers stopped, as the manual says, `restore` failed twice
after 30 s each, and the superseded version served in between. Release 0.5.0 does the same.

## Cause

`--offline` reached only the steps for revocations and deletions. A change of versions took the silent zone router and a
stopped edge router for a pair behind a partition.

## Fix

The poll after each change omits the offline nodes. It also omits a zone router whose host refuses the connection, since
that one starts without versions.

## Cost

None is known. Nothing was timed.

## Tests

`restore_does_not_wait_for_offline_routers`.
